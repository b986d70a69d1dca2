#include "orchestrator/restart_lock.h"

#include "naming/spread_nodes.h"

namespace fhv {
namespace {

constexpr std::size_t kLockNodeCount = 9;
constexpr Duration kRenewalInterval = 1s;
constexpr CallOptions kLockCall{.timeout = 2s};

}  // namespace

RestartLock::RestartLock(Transport& transport, std::string holder_name)
    : transport_(transport),
      holder_name_(std::move(holder_name)),
      nodes_(select_spread_nodes(transport.list_nodes(), 0, kLockNodeCount)) {}

Task<RestartLock::Round> RestartLock::send_requests(bool is_release) {
  std::vector<Task<Result<RestartLockReply>>> calls;
  calls.reserve(nodes_.size());
  for (const NodeEntry& node : nodes_)
    calls.push_back(transport_.call(node.name, RestartLockRequest{holder_id_, holder_name_, is_release}, kLockCall));
  const std::vector<Result<RestartLockReply>> replies = co_await await_all(std::move(calls));
  Round round;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const Result<RestartLockReply>& reply = replies[index];
    // The upgrade of a fleet of version 0.5 begins without a node that keeps the lock.
    if (reply ? reply->is_granted : reply.error().code == ErrorCode::unsupported)
      round.granting_names.insert(nodes_[index].name);
    if (!reply) continue;
    round.was_held |= reply->was_held;
    if (!reply->is_granted) round.other_holder_name = reply->holder_name;
  }
  co_return round;
}

Task<Status> RestartLock::acquire_lock() {
  const Instant start_time = get_time();
  Round round = co_await send_requests(false);
  if (!round.other_holder_name.empty()) {
    // Two processes that begin together could otherwise each keep a part of the nodes.
    if (!renewals_ && !round.granting_names.empty()) co_await send_requests(true);
    co_return make_error(ErrorCode::busy, "another 'fhv node restart' is running: {}", round.other_holder_name);
  }
  if (round.granting_names.empty()) {
    co_return make_error(ErrorCode::unreachable, "none of the {} nodes that keep the lock of restarts answers",
                         nodes_.size());
  }
  if (renewals_) co_return Status();
  granting_names_ = std::move(round.granting_names);
  renewal_time_ = start_time;
  renewals_.emplace().spawn(run_renewals());
  co_return Status();
}

// A waiting process briefly gets the lock of a restarted node, so one refusal does not show that the lock is lost.
Task<> RestartLock::run_renewals() {
  while (successor_name_.empty()) {
    co_await sleep_for(kRenewalInterval);
    const Instant start_time = get_time();
    Round round = co_await send_requests(false);
    if (!round.was_held && !round.other_holder_name.empty()) {
      successor_name_ = std::move(round.other_holder_name);
    } else if (!round.granting_names.empty()) {
      granting_names_ = std::move(round.granting_names);
      renewal_time_ = start_time;
    } else if (std::ranges::includes(restarting_names_, granting_names_)) {
      renewal_time_ = start_time;
    }
  }
}

Task<> RestartLock::release_lock() {
  if (!renewals_) co_return;
  renewals_.reset();
  co_await send_requests(true);
}

Status RestartLock::check_ownership() const {
  if (!successor_name_.empty())
    return make_error(ErrorCode::busy, "another 'fhv node restart' has taken over: {}", successor_name_);
  if (get_time() < renewal_time_ + kRestartLockRenewalTimeout) return {};
  return make_error(ErrorCode::unreachable, "no node has renewed the lock of restarts for {} s",
                    kRestartLockRenewalTimeout / 1s);
}

}  // namespace fhv
