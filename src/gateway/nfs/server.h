#pragma once

#include "gateway/nfs/local_users.h"
#include "gateway/nfs/service.h"
#include "io/stream.h"

namespace fhv::file {

// Serves the connections of `listener` until it is cancelled.
Task<> serve_nfs(const NfsService& service, Listener& listener, TrustedLocalClients trusted);

}  // namespace fhv::file
