#pragma once

#include <sys/types.h>

#include "io/stream.h"

namespace fhv {

// Returns the owner of the other end of a TCP connection within this network namespace; see sock_diag(7). Fails once
// that end is closed, since the kernel then reports root.
Result<uid_t> find_peer_user(const Stream& stream);

// Whether the numeric address `host` belongs to this network namespace, even if no interface has it.
Result<bool> has_local_route(const std::string& host);

}  // namespace fhv
