#pragma once

#include "protocol/health_messages.h"
#include "rpc/transport.h"

namespace fhv {

struct NodeContext;

// Measures a node's latency and load, by which an orchestrator finds slow hosts. It has no timer between samples.
class HealthMeter {
 public:
  explicit HealthMeter(NodeContext& node) : node_(node) {}
  void add_handler(Dispatcher& dispatcher);

  // Reports how long an owner has waited for both copies.
  void record_latency(Duration latency, const std::string& mirror_name) {
    record_latency(latency);
    if (latency > slowest_request_.first) slowest_request_ = {latency, mirror_name};
  }
  // Reports how long a mirror or a destination has waited for its disk.
  void record_latency(Duration latency) {
    const std::chrono::duration<double> seconds = latency;
    ++request_count_;
    squared_seconds_ += seconds.count() * seconds.count();
  }
  // The root mean square of those in the last complete period, which shows a rare long delay as well as a constant one.
  // A period ends with the first call after a second. Zero without requests.
  Duration get_recent_latency();
  // A mirror cannot see that its link or its CPU delays requests, so its owners name it.
  const std::string& get_slowest_mirror_name() const { return slowest_mirror_name_; }
  // Syncs the store, records the latency of that, and yields it.
  Task<Duration> run_timed_sync();
  // Yields true if a handoff should wait for an orchestrator's verdict on the disk, because it is much slower than the
  // volume's `commit_latency`. `sync_latency` is that of a recent sync. The wait is bounded for all volumes together,
  // since no verdict may come.
  Task<bool> should_await_verdict(Duration sync_latency, Duration commit_latency);

 private:
  struct Totals {
    Instant time = get_time();
    std::uint64_t sent_bytes = 0;
    std::uint64_t received_bytes = 0;
    std::uint64_t request_count = 0;
  };

  Totals get_totals() const;
  HealthSample measure_rates(const Totals& start) const;
  // Yields the time of one small durable write, or nullopt if the disk is full.
  Task<std::optional<Duration>> measure_sync_latency();
  Task<> collect_sync_latencies(std::vector<Duration>& latencies, Duration interval, Instant deadline);
  Task<Result<HealthSample>> take_sample(SampleLoad load);

  NodeContext& node_;
  std::uint64_t request_count_ = 0;
  double squared_seconds_ = 0;  // Since period_start_.
  Totals period_start_;
  std::pair<Duration, std::string> slowest_request_;  // Since period_start_.
  Duration recent_latency_{};
  std::string slowest_mirror_name_;
  double usual_work_rate_ = 0;
  SampleLoad tenant_load_;  // By the last sample without a mark.
  Instant verdict_deadline_ = Instant::min();
  Duration verdict_limit_{};  // The sync latency from which handoffs wait until then.
};

}  // namespace fhv
