#include "node/identity/keeper.h"

#include "base/try.h"
#include "node/node_context.h"

namespace fhv {

void Keeper::start(Dispatcher& dispatcher, const std::vector<KeptPosition>& positions) {
  for (const KeptPosition& kept : positions) positions_.emplace(kept.node, kept);
  dispatcher.add_handler<KeepPositionRequest>(
      Identity::Role::administrator,
      [this](KeepPositionRequest request, const Identity&) { return handle_keep(std::move(request)); });
  scope_.spawn(run_announcements());
}

Task<Result<KeepPositionReply>> Keeper::handle_keep(KeepPositionRequest request) {
  FHV_TRY(co_return, node_.check_peer(request.sender));
  if (const std::string name = std::exchange(request.relayed_name, {}); !name.empty())
    co_return co_await node_.transport.call(name, request);
  KeepPositionReply reply{
      .node = node_.self, .is_draining = node_.intent.is_draining, .epoch = node_.intent.keeper_epoch};
  if (request.receiver != node_.self.id) {
    co_await node_.store.sync();  // A node with a hung disk must not be chosen.
    co_return reply;
  }
  KeptPosition& kept = positions_[request.sender.id];
  const bool is_later = kept.position.boot == request.position.boot ? request.position.offset > kept.position.offset
                                                                    : kept.position == request.replaced;
  if (is_later || !kept.position.boot) {
    kept = {request.sender.id, request.sender.name, request.position};
    save_kept_position(node_.store, kept);
    node_.disk_check.exempt_modification();
  }
  reply.position = kept.position;
  co_await node_.store.sync();
  co_return reply;
}

// A node that misses an announcement sees the change at its next periodic request.
Task<> Keeper::run_announcements() {
  while (true) {
    const bool was_draining = node_.intent.is_draining;
    for (const auto& [id, kept] : positions_) {
      if (!node_.is_banned(id))
        std::ignore = node_.transport.start_request(kept.name, AnnounceKeeperRequest{node_.self.id});
    }
    while (node_.intent.is_draining == was_draining) co_await node_.intent_changed.wait();
  }
}

}  // namespace fhv
