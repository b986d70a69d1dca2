#include "rpc/loop_saturation.h"

#include "base/metrics.h"
#include "io/thread_load.h"

namespace fhv {
namespace {

// A pause starts below the first idle fraction, and ends above the second.
constexpr double kStartIdleFraction = 0.05, kEndIdleFraction = 0.15;
constexpr int kCreditDivisor = 4;

thread_local std::uint64_t tenant_message_count = 0;

}  // namespace

bool LoopSaturation::should_pause(const Sample& sample) {
  const Duration elapsed = sample.time - previous_.time;
  if (elapsed < kInterval) return is_paused_;
  pause_credit_ = std::clamp(pause_credit_ + (is_paused_ ? -elapsed : elapsed / kCreditDivisor), -kInterval, kMaxPause);
  const double idle_fraction = std::chrono::duration<double>(sample.idle_time - previous_.idle_time) / elapsed;
  is_paused_ = pause_credit_ > 0s && sample.tenant_message_count > previous_.tenant_message_count &&
               idle_fraction < (is_paused_ ? kEndIdleFraction : kStartIdleFraction);
  previous_ = sample;
  return is_paused_;
}

void count_tenant_message() { ++tenant_message_count; }

Task<> yield_to_tenants() {
  static Metric& delayed_count = get_metric(MetricType::counter, "fhv_transfer_delayed_steps_total",
                                            "Steps of transfers that waited because tenants saturated the event loop.");
  thread_local LoopSaturation saturation;
  const auto should_pause = [] {
    const std::optional<Duration> idle_time = get_loop_idle_time();
    return idle_time && saturation.should_pause({get_time(), *idle_time, tenant_message_count});
  };
  if (!should_pause()) co_return;
  ++delayed_count;
  do co_await sleep_for(LoopSaturation::kInterval);
  while (should_pause());
}

}  // namespace fhv
