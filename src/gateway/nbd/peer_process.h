#pragma once

#include "io/stream.h"
#include "volume/block/commands.h"

namespace fhv::nbd {

// Identifies the process at the other end of a Unix socket, across its connections and restarts of the gateway.
// Returns none for another kind of stream, and for a process outside the gateway's PID namespace.
block::ProcessId identify_peer_process(const Stream& stream);

}  // namespace fhv::nbd
