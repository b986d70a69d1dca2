#include "rpc/transport.h"

namespace fhv {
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

}  // namespace fhv
