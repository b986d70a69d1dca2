#pragma once

// Who may call what on the orchestrator's HTTP server.

#include "http/server.h"
#include "rpc/cluster_secret.h"

namespace fhv {

// Each level includes the previous ones.
enum class Access : std::uint8_t {
  anonymous,  // The dashboard's static files.
  monitor,    // The metrics and the dashboard's data. A caller on the same machine has this without a token.
  read,
  write,
};

// The name of a token that was created without one. It is not part of that token's text.
inline constexpr std::string_view kDefaultTokenName = "default";

struct ApiCaller {
  Access access = Access::anonymous;
  std::string token_name;
  std::string tenant;  // Unless empty, the only tenant whose resources the caller may read and change.
};

// The refusal of `subject` to a token that is limited to one tenant.
std::unexpected<Error> make_tenant_refusal(const ApiCaller& caller, std::string_view subject);
// Tells that from a node's refusal of the orchestrator's own credential.
bool is_tenant_refusal(const Error& error);

// A name has 1 to 64 ASCII letters, digits, '_' and '-'.
Status validate_token_name(std::string_view name);
// Returns the bearer token of `caller`, whose access is `read` or `write`. Every orchestrator of a cluster derives the
// same one.
std::string derive_api_token(const std::string& secret, const ApiCaller& caller);
// `is_local_listener` says that the server listens only on loopback or a Unix socket.
ApiCaller authenticate_request(const HttpRequest& request, const ClusterSecret& cluster_secret, bool is_local_listener);

}  // namespace fhv
