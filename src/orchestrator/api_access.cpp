#include "orchestrator/api_access.h"

#include <strings.h>

#include "io/socket_address.h"
#include "rpc/crypto.h"

namespace fhv {
namespace {

// A web page whose DNS name resolves to a loopback address reaches a local listener, but sends that name as the host.
bool is_loopback_host(std::string_view host) {
  const std::size_t colon = host.rfind(':');
  if (colon != std::string_view::npos && !host.ends_with(']')) host = host.substr(0, colon);
  if (host == "localhost") return true;
  const Result<std::vector<SocketAddress>> addresses = resolve_address(fmt::format("{}:1", host), false);
  return addresses && !addresses->front().is_unix() && addresses->front().is_local();
}

}  // namespace

std::string derive_api_token(const std::string& cluster_secret, Access access) {
  return format_secret(compute_mac(compute_digest(cluster_secret), "orchestrator api token",
                                   access == Access::write ? "write" : "read"));
}

Access authenticate_request(const HttpRequest& request, const std::string& cluster_secret, bool is_local_listener) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string authorization(request.find_header("authorization").value_or(""));
  if (strncasecmp(authorization.c_str(), kScheme.data(), kScheme.size()) == 0) {
    const Block256 digest = compute_digest(authorization.substr(kScheme.size()));
    for (const Access access : {Access::write, Access::read}) {
      if (is_same_secret(digest, compute_digest(derive_api_token(cluster_secret, access)))) return access;
    }
  }
  return is_local_listener && is_loopback_host(request.find_header("host").value_or("")) ? Access::monitor
                                                                                         : Access::anonymous;
}

}  // namespace fhv
