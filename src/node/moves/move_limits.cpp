#include "node/moves/move_limits.h"

namespace fhv {
namespace {

constexpr Duration kMinUpdateInterval = 50ms;
constexpr Duration kUpdateInterval = 2s;
constexpr Duration kProbeTimeout = 300ms;

}  // namespace

void MoveLimits::begin_move(const MovePlan& plan) {
  job_.transfer_class = plan.is_repair ? TransferClass::repair : TransferClass::drain;
}

void MoveLimits::handle_subscription_reply(const SubscribeReply& reply) {
  if (const std::optional<MovePlan>& plan = volume_.get_record().incoming_move; plan && plan->is_repair)
    job_.transfer_class = reply.is_mirror_complete ? TransferClass::balance : TransferClass::repair;
  has_limits_from_owner_ = reply.source.has_value();
  if (reply.source) apply_limits(*reply.source);
}

Task<> MoveLimits::fetch_limits(bool claims_share) {
  const MovePlan plan = *volume_.get_record().incoming_move;
  const Result<ProbeReply> reply = co_await volume_.get_node().transport.call(
      plan.source_name, ProbeRequest{claims_share ? plan.id : MoveId{}}, {.timeout = kProbeTimeout});
  if (!is_copy(find_role(volume_.get_configuration(), plan.source))) {
    apply_limits({});
  } else if (reply && reply->node.name == plan.source_name) {
    apply_limits(*reply);
  }
}

void MoveLimits::apply_limits(const ProbeReply& source) {
  is_source_in_service_ = source.node.id && !source.is_cordoned;
  job_.is_paused = source.is_drain_paused;
  const std::optional<MovePlan>& plan = volume_.get_record().incoming_move;
  // The clients of an offline move wait.
  if (plan && !plan->is_repair && !plan->is_offline) {
    job_.transfer_class = is_source_in_service_ ? TransferClass::balance : TransferClass::drain;
    job_.is_redirectable = !is_source_in_service_;
  }
  const auto [lower, higher] = std::minmax({source.move_rate_limit, plan ? plan->rate_limit : 0});
  job_.rate_limit = lower != 0 ? lower : higher;
}

// The source divides its rate among the moves that have claimed a share so far, so the share of a move that has just
// started, or has left the queue, is soon too large.
Task<> MoveLimits::run_updates() {
  for (Duration interval = kMinUpdateInterval;; interval = std::min(2 * interval, kUpdateInterval)) {
    const Instant due_time = get_time() + draw_jitter(job_.rate_limit > 0 ? interval : kUpdateInterval);
    if (job_.rate_limit > 0 && !job_.is_running && !job_.is_paused) {
      while (!job_.is_running && get_time() < due_time) co_await sleep_for(kMinUpdateInterval);
      if (job_.is_running) interval = kMinUpdateInterval;
    } else {
      co_await sleep_until(due_time);
    }
    if (!has_limits_from_owner_ || (job_.rate_limit > 0 && interval < kUpdateInterval))
      co_await fetch_limits(job_.is_running);
  }
}

}  // namespace fhv
