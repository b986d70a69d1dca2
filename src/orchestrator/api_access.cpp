#include "orchestrator/api_access.h"

#include <strings.h>

#include <algorithm>

#include "io/socket_address.h"
#include "rpc/crypto.h"

namespace fhv {
namespace {

constexpr std::string_view kTenantRefusalDetail = "tenant token";

// A web page whose DNS name resolves to a loopback address reaches a local listener, but sends that name as the host.
bool is_loopback_host(std::string_view host) {
  const std::size_t colon = host.rfind(':');
  if (colon != std::string_view::npos && !host.ends_with(']')) host = host.substr(0, colon);
  if (host == "localhost") return true;
  const Result<std::vector<SocketAddress>> addresses = resolve_address(fmt::format("{}:1", host), false);
  return addresses && !addresses->front().is_unix() && addresses->front().is_local();
}

// A token is [NAME.[TENANT.]]MAC. Only the tenant can contain a '.'.
ApiCaller authenticate_token(std::string_view token, const ClusterSecret& cluster_secret) {
  const std::size_t first_dot = token.find('.');
  const std::size_t last_dot = token.rfind('.');
  ApiCaller caller{.token_name = std::string(token.contains('.') ? token.substr(0, first_dot) : kDefaultTokenName)};
  if (first_dot != last_dot) caller.tenant = token.substr(first_dot + 1, last_dot - first_dot - 1);
  if (std::ranges::count(cluster_secret.revoked_token_names, caller.token_name) > 0) return {};
  const Block256 digest = compute_digest(token);
  for (const std::string& secret : cluster_secret.secrets) {
    for (const Access access : {Access::write, Access::read}) {
      caller.access = access;
      if (is_same_secret(digest, compute_digest(derive_api_token(secret, caller)))) return caller;
    }
  }
  return {};
}

}  // namespace

std::unexpected<Error> make_tenant_refusal(const ApiCaller& caller, std::string_view subject) {
  return std::unexpected(
      Error{ErrorCode::permission_denied,
            fmt::format("the token is limited to tenant '{}', and {} needs an operator's", caller.tenant, subject),
            Bytes::copy_from(kTenantRefusalDetail)});
}

bool is_tenant_refusal(const Error& error) { return error.detail.view() == kTenantRefusalDetail; }

Status validate_token_name(std::string_view name) {
  constexpr std::size_t kMaxLength = 64;
  const auto is_allowed = [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '_' || byte == '-'; };
  if (!name.empty() && name.size() <= kMaxLength && std::ranges::all_of(name, is_allowed)) return {};
  return make_error(ErrorCode::invalid_argument, "token name '{}' must have 1 to {} ASCII letters, digits, '_' and '-'",
                    name, kMaxLength);
}

std::string derive_api_token(const std::string& secret, const ApiCaller& caller) {
  std::string prefix = caller.token_name == kDefaultTokenName && caller.tenant.empty() ? "" : caller.token_name + '.';
  if (!caller.tenant.empty()) prefix += caller.tenant + '.';
  return prefix + format_secret(compute_mac(compute_digest(secret), "orchestrator api token",
                                            prefix + (caller.access == Access::write ? "write" : "read")));
}

ApiCaller authenticate_request(const HttpRequest& request, const ClusterSecret& cluster_secret,
                               bool is_local_listener) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string authorization(request.find_header("authorization").value_or(""));
  if (strncasecmp(authorization.c_str(), kScheme.data(), kScheme.size()) == 0) {
    ApiCaller caller = authenticate_token(authorization.substr(kScheme.size()), cluster_secret);
    if (caller.access != Access::anonymous) return caller;
  }
  const bool is_local = is_local_listener && is_loopback_host(request.find_header("host").value_or(""));
  return {is_local ? Access::monitor : Access::anonymous};
}

}  // namespace fhv
