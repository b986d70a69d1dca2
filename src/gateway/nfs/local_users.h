#pragma once

#include <set>

#include "io/stream.h"

namespace fhv::file {

// A client states its own uid. On the gateway's machine, it must therefore be root, the gateway's user, who can read
// the credential anyway, or one of `allowed_uids`. Succeeds for a client on another machine.
Status check_local_user(const Stream& stream, const std::set<std::uint64_t>& allowed_uids);

}  // namespace fhv::file
