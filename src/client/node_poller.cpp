#include "client/node_poller.h"

#include "base/metrics.h"
#include "io/scoped_amount.h"

namespace fhv {
namespace {

constexpr Duration kMinCallInterval = 20ms;
constexpr Duration kMaxCongestionPause = 1s;
constexpr Duration kMinFailureBackoff = 50ms, kMaxFailureBackoff = 2s;
constexpr Duration kMinOverdueLimit = 800ms, kMaxOverdueLimit = 3s;
constexpr Duration kPeakLatencyLifetime = 10s;
constexpr Duration kIdleTimeout = 4s;  // Exceeds any interval between a volume's polls, so the backoff lasts.

}  // namespace

Instant NodePoller::align_deadline(const std::string& node_name, Duration interval) {
  if (!phase_seed_) phase_seed_ = draw_random();
  const Duration phase((std::hash<std::string>{}(node_name) ^ *phase_seed_) % Duration(1min).count());
  const Instant earliest = get_time() + interval / 4;
  return earliest + interval - (earliest.time_since_epoch() + phase) % interval;
}

Future<Result<VolumeStatus>> NodePoller::start_poll(const std::string& node_name, VolumePoll poll, Instant deadline) {
  const auto [entry, is_new] = nodes_.try_emplace(node_name);
  const Future<Result<VolumeStatus>> result;
  entry->second.queue.push_back({poll, deadline, result});
  entry->second.changed.notify_all();
  if (is_new) scope_.spawn(run_calls(node_name));
  return result;
}

bool NodePoller::is_unresponsive(const std::string& node_name) const {
  const auto entry = nodes_.find(node_name);
  if (entry == nodes_.end()) return false;
  const NodeState& node = entry->second;
  if (node.failure_backoff != Duration()) return true;
  return !node.call_deadlines.empty() && get_time() - *node.call_deadlines.begin() >
                                             std::min(kMinOverdueLimit + 4 * get_peak_latency(), kMaxOverdueLimit);
}

Duration NodePoller::get_latency(const std::string& node_name) const {
  const auto entry = nodes_.find(node_name);
  return entry == nodes_.end() ? Duration() : entry->second.latency;
}

Task<std::shared_ptr<void>> NodePoller::acquire_relay_slot(std::string owner_name) {
  constexpr std::size_t kSlotCount = 4;
  RelaySlots& slots = relay_slots_[std::move(owner_name)];
  while (slots.used_count >= kSlotCount) co_await slots.released.wait();
  co_return std::make_shared<ScopedAmount>(slots.used_count, 1, slots.released);
}

Task<> NodePoller::run_calls(std::string node_name) {
  NodeState& node = nodes_.at(node_name);
  TaskScope calls;
  while (true) {
    co_await defer_until_idle();  // Lets the polls of this scheduler pass share a call.
    const Instant now = get_time();
    const bool has_overdue_call = !node.call_deadlines.empty() && *node.call_deadlines.begin() <= now;
    if (node.queue.empty() || has_overdue_call) {
      if (!co_await node.changed.wait_for(kIdleTimeout) && node.queue.empty() && calls.is_empty()) break;
    } else if (now < node.next_call_time) {
      co_await sleep_until(node.next_call_time);
    } else {
      node.next_call_time = now + kMinCallInterval;
      std::deque<QueuedPoll> polls = std::exchange(node.queue, {});
      while (!polls.empty()) {
        const std::size_t count = std::min(polls.size(), kMaxPollBatchSize);
        const auto end = polls.begin() + static_cast<std::ptrdiff_t>(count);
        calls.spawn(run_call(node_name, node, {polls.begin(), end}));
        polls.erase(polls.begin(), end);
      }
    }
  }
  nodes_.erase(node_name);
}

Task<> NodePoller::run_call(std::string node_name, NodeState& node, std::vector<QueuedPoll> batch) {
  static Metric& report_count = get_metric(MetricType::counter, "fhv_client_silence_reports_total",
                                           "Reports of an unresponsive owner sent to a mirror.");
  const Instant start_time = get_time();
  PollVolumesRequest request;
  Duration shortest_wait = Duration::max();
  for (const QueuedPoll& queued : batch) {
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(std::max(queued.deadline - start_time, Duration()));
    shortest_wait = std::min<Duration>(shortest_wait, wait);
    request.polls.emplace_back(queued.poll).wait_ms = static_cast<std::uint32_t>(wait.count());
    if (queued.poll.report) ++report_count;
  }
  const auto call_deadline = node.call_deadlines.insert(start_time + shortest_wait);
  Result<PollVolumesReply> reply =
      co_await transport_.call(node_name, request, {.timeout = shortest_wait + CallOptions().timeout});
  node.call_deadlines.erase(call_deadline);
  node.changed.notify_all();

  if (reply) {
    node.failure_backoff = {};
    record_latency(node, get_time() - start_time - reply->waited_ms * 1ms);
    for (PollAnswer& answer : reply->answers) {
      if (answer.index >= batch.size()) continue;
      const Future<Result<VolumeStatus>>& result = batch[answer.index].result;
      if (answer.status) {
        result.set_value(std::move(*answer.status));
      } else {
        result.set_value(make_error(ErrorCode::not_found, "node {} has no record of the polled volume", node_name));
      }
    }
    for (QueuedPoll& queued : batch) queued.poll.report.reset();
  } else {
    // Calls that fail together count as one failure.
    if (node.failure_backoff == Duration() || node.call_deadlines.empty()) {
      node.failure_backoff = std::clamp(2 * node.failure_backoff, kMinFailureBackoff, kMaxFailureBackoff);
      node.next_call_time = get_time() + draw_jitter(node.failure_backoff);
    }
    for (const QueuedPoll& queued : batch) queued.result.set_value(std::unexpected(reply.error()));
  }
  std::ranges::copy_if(batch, std::back_inserter(node.queue),
                       [](const QueuedPoll& queued) { return !queued.result.is_ready(); });
}

void NodePoller::record_latency(NodeState& node, Duration latency) {
  const Instant now = get_time();
  node.latency = std::max(latency, Duration());
  if (latency >= peak_latency_ || now >= peak_latency_expiry_) {
    peak_latency_ = node.latency;
    peak_latency_expiry_ = now + kPeakLatencyLifetime;
  }
  if (latency > kMinCallInterval)
    node.next_call_time = std::max(node.next_call_time, now + draw_jitter(std::min(latency, kMaxCongestionPause)));
}

}  // namespace fhv
