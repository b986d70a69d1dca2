#include "orchestrator/api_access.h"

#include <strings.h>

#include <algorithm>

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

Access authenticate_token(std::string_view token, const ClusterSecret& cluster_secret) {
  const std::string_view name = token.contains('.') ? token.substr(0, token.find('.')) : kDefaultTokenName;
  if (std::ranges::count(cluster_secret.revoked_token_names, name) > 0) return Access::anonymous;
  const Block256 digest = compute_digest(token);
  for (const std::string& secret : cluster_secret.secrets) {
    for (const Access access : {Access::write, Access::read}) {
      if (is_same_secret(digest, compute_digest(derive_api_token(secret, name, access)))) return access;
    }
  }
  return Access::anonymous;
}

}  // namespace

Status validate_token_name(std::string_view name) {
  constexpr std::size_t kMaxLength = 64;
  const auto is_allowed = [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '_' || byte == '-'; };
  if (!name.empty() && name.size() <= kMaxLength && std::ranges::all_of(name, is_allowed)) return {};
  return make_error(ErrorCode::invalid_argument, "token name '{}' must have 1 to {} ASCII letters, digits, '_' and '-'",
                    name, kMaxLength);
}

std::string derive_api_token(const std::string& secret, std::string_view name, Access access) {
  const std::string prefix = name == kDefaultTokenName ? "" : fmt::format("{}.", name);
  return prefix + format_secret(compute_mac(compute_digest(secret), "orchestrator api token",
                                            prefix + (access == Access::write ? "write" : "read")));
}

Access authenticate_request(const HttpRequest& request, const ClusterSecret& cluster_secret, bool is_local_listener) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string authorization(request.find_header("authorization").value_or(""));
  if (strncasecmp(authorization.c_str(), kScheme.data(), kScheme.size()) == 0) {
    const Access access = authenticate_token(authorization.substr(kScheme.size()), cluster_secret);
    if (access != Access::anonymous) return access;
  }
  return is_local_listener && is_loopback_host(request.find_header("host").value_or("")) ? Access::monitor
                                                                                         : Access::anonymous;
}

}  // namespace fhv
