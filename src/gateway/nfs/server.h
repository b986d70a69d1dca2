#pragma once

#include "gateway/nfs/service.h"
#include "io/stream.h"

namespace fhv::file {

// Serves the connections of `listener` until it is cancelled. `allowed_uids` is as in check_local_user.
Task<> serve_nfs(const NfsService& service, Listener& listener, std::set<std::uint64_t> allowed_uids);

}  // namespace fhv::file
