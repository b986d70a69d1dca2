#include "replication/transfer/link_pacer.h"

#include <algorithm>
#include <cmath>

namespace fhv {
namespace {

// Lost time is made up to this extent, which covers late timers.
constexpr Duration kMaximumCatchUp = 2ms;
// Bulk traffic yields fully to a foreground burst of this size, between these times. It yields no more than this share
// of a longer period, so that a transfer finishes beside a tenant that fills the link (F31).
constexpr std::size_t kYieldBytes = 768 * kKiB;
constexpr Duration kMinimumYieldLimit = 100ms;
constexpr Duration kMaximumYieldLimit = 700ms;
constexpr double kMaximumYieldShare = 0.6;
constexpr Duration kForegroundAveragingTime = 2s;
// TCP's slow start stretches a burst beyond its transmission time.
constexpr double kBurstFactor = 1.3;
constexpr Duration kMinimumBurst = 2ms;
constexpr std::size_t kMinimumBurstBytes = 24 * kKiB;
constexpr Duration kRefreshInterval = 50ms;
constexpr Duration kFlowLifetime = 500ms;
// Weights follow the remaining bytes, so that all flows on a link finish together, which no other order beats. They
// also grow with this power of the part of the transfer that remains, so that one that has fallen behind catches up.
constexpr double kLagExponent = 3;
constexpr double kMaximumWeightRatio = 64;  // The floor lets small flows finish early.
constexpr double kMaximumCreditFragments = 4;
constexpr double kRepairWeightFactor = 16;
constexpr double kRepairSizeFactor = 8;  // Among repairs, the largest gets up to 9 times the smallest's share.

double get_demand(const TransferFlow& flow) {
  return static_cast<double>(flow.remaining_bytes + 1) *
         std::pow(std::clamp(flow.remaining_permille, 1U, 1000U), kLagExponent);
}

Duration convert_seconds(double seconds) { return Duration(static_cast<std::int64_t>(std::min(1e9 * seconds, 1e18))); }

}  // namespace

Task<> LinkPacer::acquire(TransferFlow flow, std::size_t byte_count) {
  refresh_flows();
  FlowState& state = flows_[flow.id];
  struct Registration {
    FlowState& state;
    ~Registration() {
      --state.waiter_count;
      state.last_use = get_time();
    }
  };
  ++state.waiter_count;
  const Registration registration{state};
  state.remaining_bytes = flow.remaining_bytes;
  state.demand = get_demand(flow);
  largest_demand_ = std::max(largest_demand_, state.demand);
  // Tags count bytes of the largest flow, so they keep their precision whatever the weights are.
  const double cost = static_cast<double>(byte_count) / get_weight(flow, state.demand / largest_demand_);
  // A flow also waits at the other end of its path. Without credit for that time, the two waits would add up.
  state.finish_tag = std::max(state.finish_tag, virtual_time_ - kMaximumCreditFragments * cost) + cost;
  Request request;
  request.finish_tag = state.finish_tag;
  request.byte_count = byte_count;
  request.flow = &state;
  requests_.insert(request);
  request_added_.notify_all();
  if (scope_.is_empty()) scope_.spawn(run_dispatcher());
  while (request.is_linked()) co_await request.released.wait();
}

double LinkPacer::get_weight(const TransferFlow& flow, double relative_demand) {
  if (flow.is_repair) return kRepairWeightFactor * (1 + kRepairSizeFactor * relative_demand);
  // Every write is forwarded until such a flow ends.
  if (flow.is_catching_up) return 1;
  return std::max(relative_demand, 1 / kMaximumWeightRatio);
}

void LinkPacer::hold_flow(std::uint64_t flow_id, Duration duration) {
  if (const auto flow = flows_.find(flow_id); flow != flows_.end())
    flow->second.hold_end = get_time() + std::min(duration, kMaximumYieldLimit);
}

const RateEstimator& LinkPacer::get_estimator() {
  refresh_flows();
  return estimator_;
}

Duration LinkPacer::get_backlog() {
  refresh_flows();
  const double rate = estimator_.get_capacity() * (1 - std::min(foreground_share_, kMaximumYieldShare));
  return convert_seconds(static_cast<double>(backlog_bytes_) / rate);
}

double LinkPacer::get_share(const TransferFlow& flow) {
  refresh_flows();
  return std::min(1.0, get_demand(flow) / (total_demand_ + 1));
}

void LinkPacer::refresh_flows() {
  const Instant now = get_time();
  if (now < next_refresh_) return;
  next_refresh_ = now + kRefreshInterval;
  std::erase_if(flows_, [&](const auto& entry) {
    return entry.second.waiter_count == 0 && now - entry.second.last_use > kFlowLifetime;
  });
  backlog_bytes_ = 0;
  largest_demand_ = total_demand_ = 0;
  for (const auto& [id, state] : flows_) {
    backlog_bytes_ += state.remaining_bytes;
    total_demand_ += state.demand;
    largest_demand_ = std::max(largest_demand_, state.demand);
  }
  if (!flows_.empty()) return;
  virtual_time_ = 0;
  estimator_.restart_if_idle(now);
}

Duration LinkPacer::get_cost(std::size_t byte_count) const {
  return convert_seconds(static_cast<double>(byte_count) / estimator_.get_rate());
}

void LinkPacer::charge_foreground() {
  const Instant now = get_time();
  const std::uint64_t total = get_foreground_bytes_();
  const std::uint64_t byte_count = total - std::exchange(charged_foreground_bytes_, total);
  const Instant previous = std::exchange(last_charge_, now);
  yield_budget_ = std::min(std::clamp(get_cost(kYieldBytes), kMinimumYieldLimit, kMaximumYieldLimit),
                           yield_budget_ + std::chrono::duration_cast<Duration>((now - previous) * kMaximumYieldShare));
  Duration cost = convert_seconds(static_cast<double>(byte_count) / estimator_.get_capacity());
  const bool is_burst = cost >= kMinimumBurst && byte_count >= kMinimumBurstBytes;
  if (is_burst) cost = std::chrono::duration_cast<Duration>(cost * kBurstFactor);
  cost = std::min(cost, yield_budget_);
  yield_budget_ -= cost;
  const double decay = std::min(1.0, std::chrono::duration<double>(now - previous) / kForegroundAveragingTime);
  foreground_share_ = foreground_share_ * (1 - decay) + std::chrono::duration<double>(cost) / kForegroundAveragingTime;
  estimator_.add_foreground_bytes(byte_count);
  next_release_ = std::max(std::max(next_release_, previous - kMaximumCatchUp) + cost, now - kMaximumCatchUp);
  if (on_burst_ && is_burst && next_release_ - now >= kMinimumBurst) on_burst_(next_release_ - now);
}

Task<> LinkPacer::run_dispatcher() {
  estimator_.add_idle_time(std::max(Duration(), get_time() - idle_start_));
  while (!requests_.empty()) {
    charge_foreground();
    if (next_release_ > last_charge_) {
      co_await sleep_until(next_release_);
      continue;
    }
    const auto get_hold_end = [](const Request& queued) { return queued.flow->hold_end; };
    const auto first = std::find_if(requests_.begin(), requests_.end(),
                                    [&](const Request& queued) { return get_hold_end(queued) <= last_charge_; });
    if (first == requests_.end()) {
      co_await request_added_.wait_until(get_hold_end(*std::ranges::min_element(requests_, {}, get_hold_end)));
      estimator_.add_idle_time(get_time() - last_charge_);
      continue;
    }
    Request& request = *first;
    request.unlink();
    request.released.notify_all();
    virtual_time_ = std::max(virtual_time_, request.finish_tag);
    next_release_ += get_cost(request.byte_count);
    // The released flow queues its next fragment before the next choice is made.
    co_await defer_until_idle();
  }
  idle_start_ = std::max(next_release_, get_time());
}

}  // namespace fhv
