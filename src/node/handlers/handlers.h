#pragma once

#include "node/repair/scrubber.h"
#include "node/volume_table.h"

namespace fhv {

class UsageMeter;

struct HandlerContext {
  NodeContext& node;
  VolumeTable& volumes;
  Scrubber& scrubber;
  UsageMeter& usage_meter;
  // The moves off this node that share its drain rate limit, with the time of their last probe.
  std::map<MoveId, Instant> active_moves;
};

template <typename Request>
using RequestHandler = Task<Result<typename Request::Reply>> (*)(HandlerContext&, Request);

template <typename Reply>
Task<Reply> run_pinned([[maybe_unused]] VolumeTable::Pin pin, Task<Reply> handler) {
  co_return co_await handler;
}

template <typename Request>
void add_administrator_handler(Dispatcher& dispatcher, HandlerContext& context, RequestHandler<Request> handler) {
  dispatcher.add_handler<Request>(Identity::Role::administrator, [&context, handler](Request request, const Identity&) {
    return run_pinned(context.volumes.get_pin(), handler(context, std::move(request)));
  });
}

void add_client_handlers(Dispatcher& dispatcher, HandlerContext& context);
void add_hint_handlers(Dispatcher& dispatcher, HandlerContext& context);
void add_lease_handlers(Dispatcher& dispatcher, HandlerContext& context);
void add_peer_handlers(Dispatcher& dispatcher, HandlerContext& context);
void add_admin_handlers(Dispatcher& dispatcher, HandlerContext& context);
void add_claim_handlers(Dispatcher& dispatcher, HandlerContext& context);
void add_verb_handlers(Dispatcher& dispatcher, HandlerContext& context);

// Returns the volume if this node has it at exactly target.generation (P2).
inline Result<Volume*> find_current_volume(HandlerContext& context, const Target& target) {
  Result<Volume*> volume = context.volumes.find_target(target);
  if (!volume) return volume;
  Status checked = (*volume)->check_generation(target.generation);
  if (!checked) return std::unexpected(std::move(checked.error()));
  return volume;
}

}  // namespace fhv
