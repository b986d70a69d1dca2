#include "rpc/transport.h"

namespace fhv {

// No volume name has an '@'.
std::string bind_volume_name(std::string_view name, VolumeId id) { return fmt::format("{}@{:016x}", name, id.value); }

bool Identity::may_access(std::string_view volume_name, VolumeId id) const {
  return role == Role::administrator || std::ranges::any_of(volumes, [&](std::string_view granted) {
           if (!granted.starts_with(volume_name)) return false;
           if (granted.size() == volume_name.size()) return true;
           return granted[volume_name.size()] == '@' && (!id || granted == bind_volume_name(volume_name, id));
         });
}
namespace {

Task<Result<ByteChain>> reject_request(std::unexpected<Error> error) { co_return error; }

}  // namespace

Task<Result<ByteChain>> Dispatcher::dispatch(std::uint16_t method, Bytes body, const Identity& identity) const {
  const auto route = routes_.find(method);
  if (route == routes_.end()) return reject_request(make_error(ErrorCode::unsupported, "unknown method {}", method));
  if (route->second.required_role == Identity::Role::administrator && identity.role != Identity::Role::administrator) {
    return reject_request(make_error(ErrorCode::permission_denied,
                                     "credential '{}' lacks the administrator role for method {}", identity.name,
                                     method));
  }
  return route->second.run(std::move(body), identity);
}

Status check_node_level(FeatureLevel level, FeatureLevel common_level) {
  if (level >= common_level) return {};
  return make_error(ErrorCode::permission_denied,
                    "the node has feature level {}, but its cluster was upgraded to level {}: upgrade fhv on that node",
                    std::to_underlying(level), std::to_underlying(common_level));
}

}  // namespace fhv
