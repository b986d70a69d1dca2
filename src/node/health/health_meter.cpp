#include "node/health/health_meter.h"

#include <cmath>

#include "node/node_context.h"

namespace fhv {
namespace {

constexpr Duration kMinPeriod = 1s;
constexpr Duration kSampleDuration = 1s;
constexpr Duration kTimerInterval = 10ms;
constexpr std::uint64_t kMinSyncRate = 5, kMaxSyncRate = 1000;
constexpr std::uint64_t kMaxAddedCpuUsPerSecond = 500'000;
// A starved node would use more CPU time than it gets, and is assumed to need at most this multiple.
constexpr double kMaxCpuDemandFactor = 2;
constexpr int kLoopPassesPerSync = 4;
constexpr std::uint64_t kBytesPerWorkUnit = 64 * kKiB;
constexpr double kUsualRateWeight = 0.2;  // Of one period.
constexpr Duration kVerdictTimeout = 10s;
constexpr Duration kMinVerdictInterval = 10min;

// Returns microseconds per second.
std::uint64_t estimate_cpu_demand(const HealthSample& sample) {
  const auto duration_us = static_cast<double>(sample.duration_us);
  const double unstarved_us =
      std::max(duration_us - static_cast<double>(sample.starved_time_us), duration_us / kMaxCpuDemandFactor);
  return static_cast<std::uint64_t>(1e6 * static_cast<double>(sample.cpu_time_us) / unstarved_us);
}

}  // namespace

void HealthMeter::add_handler(Dispatcher& dispatcher) {
  dispatcher.add_handler<SampleHealthRequest>(
      Identity::Role::administrator,
      [this](SampleHealthRequest request, const Identity&) { return take_sample(request.load); });
}

HealthMeter::Totals HealthMeter::get_totals() const {
  const Traffic traffic = node_.transport.get_foreground_traffic();
  return {.sent_bytes = traffic.sent_bytes + node_.transfers.get_source().get_sent_bytes(),
          .received_bytes = traffic.received_bytes + traffic.bulk_received_bytes,
          .request_count = request_count_};
}

HealthSample HealthMeter::measure_rates(const Totals& start) const {
  const Totals end = get_totals();
  HealthSample sample{.duration_us = std::max<std::uint64_t>((end.time - start.time) / 1us, 1)};
  const auto get_rate = [&](std::uint64_t Totals::* total) {
    return static_cast<std::uint64_t>(static_cast<double>(end.*total - start.*total) * 1e6 /
                                      static_cast<double>(sample.duration_us));
  };
  sample.sent_byte_rate = get_rate(&Totals::sent_bytes);
  sample.received_byte_rate = get_rate(&Totals::received_bytes);
  sample.work_rate =
      get_rate(&Totals::request_count) + (sample.sent_byte_rate + sample.received_byte_rate) / kBytesPerWorkUnit;
  sample.usual_work_rate = static_cast<std::uint64_t>(usual_work_rate_);
  return sample;
}

Duration HealthMeter::get_recent_latency() {
  if (get_time() < period_start_.time + kMinPeriod) return recent_latency_;
  const auto count = static_cast<double>(std::max<std::uint64_t>(request_count_ - period_start_.request_count, 1));
  const std::chrono::duration<double> seconds(std::sqrt(std::exchange(squared_seconds_, 0) / count));
  recent_latency_ = std::chrono::duration_cast<Duration>(seconds);
  if (recent_latency_ < kSuspectLatencyUs * 1us) {
    const auto work_rate = static_cast<double>(measure_rates(period_start_).work_rate);
    usual_work_rate_ = std::lerp(usual_work_rate_, work_rate, kUsualRateWeight);
  }
  slowest_mirror_name_ = std::exchange(slowest_request_, {}).second;
  period_start_ = get_totals();
  return recent_latency_;
}

Task<std::optional<Duration>> HealthMeter::measure_sync_latency() {
  if (node_.store.get_usage().free_bytes == 0) co_return std::nullopt;
  save_scrub_state(node_.store, load_scrub_state(node_.store));  // A record that changes nothing.
  const Instant start_time = get_time();
  co_await node_.store.sync();
  co_return get_time() - start_time;
}

Task<Duration> HealthMeter::run_timed_sync() {
  const Instant start_time = get_time();
  co_await node_.store.sync();
  const Duration latency = get_time() - start_time;
  record_latency(latency);
  co_return latency;
}

Task<bool> HealthMeter::should_await_verdict(Duration sync_latency, Duration commit_latency) {
  // Once one volume has raised the suspicion, the others wait too, also those that have not been written recently.
  const bool is_waiting = get_time() < verdict_deadline_;
  const Duration limit =
      is_waiting ? verdict_limit_ : std::max<Duration>(kSlownessFactor * commit_latency, kGrossSyncLatencyUs * 1us);
  const bool may_start_wait = commit_latency > 0s && get_time() >= verdict_deadline_ + kMinVerdictInterval;
  if (sync_latency < limit || !(is_waiting || may_start_wait)) co_return false;
  sync_latency = (co_await measure_sync_latency()).value_or(0s);
  if (sync_latency < limit) co_return false;
  record_latency(sync_latency);
  if (may_start_wait) {
    verdict_deadline_ = get_time() + kVerdictTimeout;
    verdict_limit_ = limit;
  }
  co_return true;
}

Task<> HealthMeter::collect_sync_latencies(std::vector<Duration>& latencies, Duration interval, Instant deadline) {
  for (Instant time = get_time(); time < deadline; time = std::max(time + interval, get_time())) {
    co_await sleep_until(time);
    if (const std::optional<Duration> latency = co_await measure_sync_latency()) latencies.push_back(*latency);
  }
}

Task<Result<HealthSample>> HealthMeter::take_sample(SampleLoad load) {
  const NodeOptions& options = node_.options;
  const auto get_cpu_time = [&] { return options.get_cpu_time ? options.get_cpu_time() : Duration(); };
  const auto get_wait_time = [&] { return options.get_disk_wait_time ? options.get_disk_wait_time() : Duration(); };
  const bool is_marked = is_slow(node_.intent);
  if (is_marked) load = tenant_load_;
  const Duration added_cpu_time =
      kTimerInterval * static_cast<std::int64_t>(std::min(load.cpu_us_per_second, kMaxAddedCpuUsPerSecond)) / 1'000'000;
  const Totals start = get_totals();
  const Duration initial_cpu_time = get_cpu_time();
  std::vector<Duration> sync_latencies;
  TaskScope syncs;
  const Duration sync_interval = Duration(1s) / std::clamp(load.sync_rate, kMinSyncRate, kMaxSyncRate);
  syncs.spawn(collect_sync_latencies(sync_latencies, sync_interval, start.time + kSampleDuration));
  Duration starved_time{}, total_delay{}, max_delay{};
  int timer_count = 0;
  Duration cpu_time = initial_cpu_time, wait_time = get_wait_time();
  for (Instant time = start.time; time < start.time + kSampleDuration; ++timer_count) {
    const Instant due_time = time + kTimerInterval;
    if (added_cpu_time > 0s && options.consume_cpu_time) options.consume_cpu_time(added_cpu_time);
    co_await sleep_until(due_time);
    time = get_time();
    const Duration previous_cpu_time = std::exchange(cpu_time, get_cpu_time());
    const Duration previous_wait_time = std::exchange(wait_time, get_wait_time());
    const Duration cpu_delay = std::max(time - due_time - (wait_time - previous_wait_time), Duration());
    starved_time += std::max(cpu_delay - (cpu_time - previous_cpu_time), Duration());
    total_delay += cpu_delay;
    max_delay = std::max(max_delay, time - due_time);
  }
  HealthSample sample = measure_rates(start);
  sample.cpu_time_us = (cpu_time - initial_cpu_time) / 1us;
  sample.starved_time_us = starved_time / 1us;
  sample.max_loop_delay_us = max_delay / 1us;
  sample.added_load = load;
  if (!is_marked && !is_slow(node_.intent) && load == SampleLoad())
    tenant_load_ = {estimate_cpu_demand(sample), sample.work_rate};
  co_await syncs.join();
  if (sync_latencies.empty()) co_return sample;
  std::ranges::sort(sync_latencies);
  const Duration loop_delay = kLoopPassesPerSync * total_delay / std::max(timer_count, 1);
  sample.sync_latency_us = std::max(sync_latencies[sync_latencies.size() / 2] - loop_delay, Duration()) / 1us;
  co_return sample;
}

}  // namespace fhv
