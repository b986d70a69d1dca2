#include "node/moves/move_machine.h"

#include "base/log.h"

namespace fhv {
namespace {

// A competing move replaces one whose destination has been unresponsive for this long.
constexpr Duration kAbandonedMoveAge = 60s;

bool may_wait(const MovePlan& plan) { return plan.keeps_seed && !plan.is_repair && !plan.is_offline; }

}  // namespace

const OutgoingMove* MoveMachine::get_move() const {
  if (const auto* seeding = std::get_if<Seeding>(&state_)) return &seeding->move;
  if (const auto* ready = std::get_if<Ready>(&state_)) return &ready->move;
  if (const auto* handoff = std::get_if<HandingOff>(&state_)) return &handoff->move;
  return nullptr;
}

bool MoveMachine::has_move(MoveId move) const {
  const OutgoingMove* current = get_move();
  return current != nullptr && (!move || move == current->status.plan.id);
}

void MoveMachine::inherit_move(OutgoingMove move) {
  move.status.phase = std::min(move.status.phase, MovePhase::seeding);
  state_ = Seeding{std::move(move)};
}

SubscriptionEffects MoveMachine::handle_subscription(const SubscribeRequest& request,
                                                     const SubscriptionContext& context) {
  using Stream = SubscriptionContext::Stream;
  using Verdict = SubscriptionEffects::Verdict;
  const MovePlan& plan = request.move.plan;
  const bool is_handing_off = std::holds_alternative<HandingOff>(state_);
  SubscriptionEffects effects;
  const auto conclude = [&](Verdict verdict) {
    effects.verdict = verdict;
    return effects;
  };
  const OutgoingMove* current = get_move();
  const bool is_current =
      current != nullptr && current->status.plan.id == plan.id && current->destination.id == request.destination.id;
  if (!context.is_plan_valid && !is_handing_off) {
    // The destination ends its move on this verdict, and the volume could get no other one until the watch noticed.
    if (is_current && !context.is_operation_running) effects.aborted_move = abort_move().status.plan.id;
    return conclude(Verdict::invalid_plan);
  }
  if (current != nullptr && !is_current) {
    const bool is_abandoned =
        context.time - current->last_contact > kAbandonedMoveAge || context.stream == Stream::rejected;
    const bool is_preempting = is_return(plan) && !context.is_mirror_complete && may_wait(current->status.plan) &&
                               std::holds_alternative<Seeding>(state_);
    if (!(is_abandoned || is_preempting) || context.is_operation_running) {
      const bool must_wait = may_wait(plan) && is_return(current->status.plan);
      return conclude(must_wait ? Verdict::wrong_state : Verdict::other_move);
    }
    const MoveId replaced_move = abort_move().status.plan.id;
    if (is_abandoned) effects.aborted_move = replaced_move;
  }
  // Another offline move has detached the volume, and its destination may still subscribe to this owner.
  if (context.detaching_move && *context.detaching_move != plan.id && !effects.aborted_move)
    return conclude(Verdict::wrong_state);
  if (is_current && is_handing_off) return conclude(Verdict::unchanged);
  // After an abort, the next subscription detaches.
  const bool must_detach = plan.is_offline && !context.is_detached && !effects.aborted_move;
  if (must_detach && context.is_operation_running) return conclude(Verdict::wrong_state);

  effects.starts_watch = !is_current;
  effects.detaches = must_detach;
  const bool has_stream = is_current && context.stream != Stream::none && current->destination == request.destination;
  if (has_stream && request.stream_action == StreamAction::suspend) {
    effects.stream_action = StreamAction::suspend;
  } else if (!has_stream || context.stream != Stream::running || request.stream_action == StreamAction::restart) {
    effects.stream_action = StreamAction::restart;
  }
  OutgoingMove move{request.move, request.destination, context.time, is_current ? current->failed_handoff_count : 0};
  // The destination's readiness refers to the stream that it knows.
  if (move.status.phase == MovePhase::ready && effects.stream_action != StreamAction::restart) {
    state_ = Ready{std::move(move)};
  } else {
    inherit_move(std::move(move));
  }
  return effects;
}

void MoveMachine::begin_handoff() {
  FHV_CHECK(is_ready());
  OutgoingMove move = *get_move();
  move.status.phase = MovePhase::handing_off;
  state_ = HandingOff{.move = std::move(move)};
}

OutgoingMove MoveMachine::abort_move() {
  FHV_CHECK(get_move() != nullptr);
  OutgoingMove move = *get_move();
  state_ = Idle{};
  return move;
}

void MoveMachine::record_waiting_client(Instant time) {
  if (auto* handoff = std::get_if<HandingOff>(&state_); handoff != nullptr && !handoff->client_wait_start)
    handoff->client_wait_start = time;
}

std::optional<Instant> MoveMachine::get_client_wait_start() const {
  const auto* handoff = std::get_if<HandingOff>(&state_);
  return handoff != nullptr ? handoff->client_wait_start : std::nullopt;
}

bool is_move_obsolete(const MoveStatus& move, const Configuration& configuration) {
  return !move.plan.is_repair && move.disconnected_ms >= kMoveDisconnectionLimitMs &&
         find_role(configuration, move.plan.source) == Role::none;
}

}  // namespace fhv
