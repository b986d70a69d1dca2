#include "node/roles/background_pacer.h"

#include "base/metrics.h"

namespace fhv {
namespace {

// The event loop's time for a request, and for each KiB of its reply. Most of the latter follows the request's end,
// when the reply is encrypted and sent, so a timer around the request would miss it.
constexpr Duration kRequestCost = 10us;
constexpr Duration kReplyCost = 1us;
// A listing bounds its work to about this, so any further time was a wait.
constexpr Duration kMaxListingCost = 3ms;
constexpr int kLoopShareDivisor = 10;
// Small requests start in bursts of this length, which saves a timer for each.
constexpr Duration kBurstDuration = 1ms;
// A request that waits for its volume's limit or for a handoff delays the next one by at most this.
constexpr Duration kMaxTurnDuration = 10ms;

// A read of extents mostly waits for the disk. A listing computes, however little it finds.
Duration estimate_cost(const Result<IoReply>& reply, Duration elapsed) {
  if (!reply) return kRequestCost;
  const std::size_t byte_count = reply->result.size() + get_total_size(reply->data);
  return (reply->data.empty() ? std::clamp(elapsed, kRequestCost, kMaxListingCost) : kRequestCost) +
         kReplyCost * static_cast<std::int64_t>(byte_count / kKiB);
}

}  // namespace

Task<> BackgroundPacer::wait_for_turn() {
  static Metric& yield_count = get_metric(MetricType::counter, "fhv_io_yielded_requests_total",
                                          "Reads of backups that were paced because tenants used the node.");
  QueuePosition position(waiters_);
  while (!position.is_first()) co_await position.wait_for_advance();
  if (!neighbours_.has_foreground_traffic()) co_return;
  ++yield_count;
  const Future<Done> previous_end = last_request_end_;
  co_await previous_end.wait_for(kMaxTurnDuration);
  if (next_start_time_ > get_time() + kBurstDuration) co_await sleep_until(next_start_time_);
}

Task<Result<IoReply>> BackgroundPacer::run_request(Task<Result<IoReply>> request) {
  if (!waiters_.empty() || neighbours_.has_foreground_traffic()) co_await wait_for_turn();
  const Future<Done> end = last_request_end_ = {};
  // The requests that were in progress when the tenants arrived leave no debt.
  const bool is_paced = neighbours_.has_foreground_traffic();
  const Instant start_time = get_time();
  Result<IoReply> reply = co_await request;
  const Duration cost = estimate_cost(reply, get_time() - start_time);
  if (is_paced) next_start_time_ = std::max(next_start_time_, get_time()) + kLoopShareDivisor * cost;
  end.set_value({});
  co_return reply;
}

}  // namespace fhv
