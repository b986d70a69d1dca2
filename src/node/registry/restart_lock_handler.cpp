#include "node/registry/restart_lock_handler.h"

#include "protocol/restart_lock_messages.h"

namespace fhv {
namespace {

struct Holder {
  std::uint64_t id = 0;
  std::string name;
  Instant expiry_time = Instant::min();
};

Task<Result<RestartLockReply>> handle_lock(Holder& holder, RestartLockRequest request) {
  const bool was_held = holder.id == request.holder_id;
  if (request.is_release) {
    if (was_held) holder = {};
    co_return RestartLockReply{};
  }
  const bool is_granted = was_held || get_time() >= holder.expiry_time;
  if (is_granted) holder = {request.holder_id, std::move(request.holder_name), get_time() + kRestartLockLifetime};
  co_return RestartLockReply{is_granted, was_held, holder.name};
}

}  // namespace

void add_restart_lock_handler(Dispatcher& dispatcher) {
  dispatcher.add_handler<RestartLockRequest>(
      Identity::Role::administrator,
      [holder = std::make_shared<Holder>()](RestartLockRequest request, const Identity&) {
        return handle_lock(*holder, std::move(request));
      });
}

}  // namespace fhv
