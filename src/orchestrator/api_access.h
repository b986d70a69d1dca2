#pragma once

// Who may call what on the orchestrator's HTTP server.

#include "http/server.h"

namespace fhv {

// Each level includes the previous ones.
enum class Access : std::uint8_t {
  anonymous,  // The dashboard's static files.
  monitor,    // The metrics and the dashboard's data. A caller on the same machine has this without a token.
  read,
  write,
};

// Returns the bearer token for `read` or `write`. Every orchestrator of a cluster derives the same one.
std::string derive_api_token(const std::string& cluster_secret, Access access);
// `is_local_listener` says that the server listens only on loopback or a Unix socket.
Access authenticate_request(const HttpRequest& request, const std::string& cluster_secret, bool is_local_listener);

}  // namespace fhv
