#pragma once

#include "io/stream.h"
#include "volume/block/commands.h"

namespace fhv::nbd {

// The client at the other end of a socket. Both ids outlast its connection and a restart of the gateway.
struct PeerIdentity {
  block::ProcessId process;  // Only on a Unix socket, for a process in the gateway's PID namespace.
  block::WriterId writer;    // None for a stream without a socket.
};

// Fails with `busy` if /proc cannot be read for lack of descriptors or memory, since another id would pass a fence.
Result<PeerIdentity> identify_peer(const Stream& stream);

}  // namespace fhv::nbd
