#include "node/admission.h"

#include <algorithm>
#include <cmath>

#include "base/metrics.h"

namespace fhv {
namespace {

struct ClassProperties {
  std::string_view name;
  Duration max_start_interval;
};
constexpr std::array<ClassProperties, 4> kClasses{
    {{"repair", 500ms}, {"drain", 500ms}, {"return", 1s}, {"balance", 2s}}};

// An operation that lasts longer is moving data, which the transfers pace, or waits for another node.
constexpr Duration kMaxOperationTime = 1s;
constexpr double kMinWindow = 1.0 / 32;
// The window is stable if one request in eight is slow.
constexpr double kFastRequestFactor = 1.1, kSlowRequestFactor = 0.5;
// Few requests say little, so the window also doubles in this time while operations run.
constexpr Duration kDoublingTime = 1s;
// With jitter, a tenth of all requests exceed the usual latency by more than this, so half of that is tolerated too.
constexpr Duration kMinToleratedDelay = 1ms;
// After this long without a request a node has no tenant to protect, and without an operation no valid window.
constexpr Duration kIdleTime = 5s;
constexpr double kEstimateStep = 0.1;
// Operations raise the latency themselves, so meanwhile only a lasting change moves the estimate.
constexpr Duration kBusyEstimateTime = 60s;

double divide_durations(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) / static_cast<double>(divisor.count());
}

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

Task<Done> Admission::admit_operation(WorkClass work_class, TaskScope& operation) {
  const ClassProperties& properties = kClasses.at(std::to_underlying(work_class));
  Queue& queue = queues_.at(std::to_underlying(work_class));
  const Instant arrival_time = get_time();
  if (queue.waiters.empty()) queue.deadline = arrival_time + properties.max_start_interval;
  const auto granted = std::make_shared<Future<Ticket>>();
  queue.waiters.push_back(granted);
  changed_.notify_all();
  if (scope_.is_empty()) scope_.spawn(run_queues());
  operation.spawn(hold_ticket(co_await *granted));

  const std::string label = format_metric_label("class", properties.name);
  ++get_metric(MetricType::counter, "fhv_admitted_operations_total", "Paced operations that have started.", label);
  get_metric(MetricType::counter, "fhv_admission_wait_milliseconds_total", "The time that they waited.", label) +=
      (get_time() - arrival_time) / 1ms;
  co_return Done{};
}

Task<> Admission::hold_ticket([[maybe_unused]] Ticket ticket) { co_await sleep_for(kMaxOperationTime); }

void Admission::record_tenant_latency(Duration latency) {
  const Instant now = get_time();
  const Instant previous_time = std::exchange(last_latency_time_, now);
  if (previous_time == Instant::min()) {
    usual_latency_ = std::max<Duration>(2 * latency, 1us);
    return;
  }
  double step = kEstimateStep;
  if (now < last_start_time_ + kIdleTime) {
    step = std::min(step, divide_durations(now - previous_time, kBusyEstimateTime));
    const bool is_slow = latency > usual_latency_ + std::max(kMinToleratedDelay, usual_latency_ / 2);
    scale_window(is_slow ? kSlowRequestFactor : kFastRequestFactor);
    changed_.notify_all();
  }
  // A step up is nine times a step down, so a tenth of the requests stay above the estimate.
  const double factor = latency > usual_latency_ ? 1 + step : 1 - step / 9;
  usual_latency_ = std::max<Duration>(scale_duration(usual_latency_, factor), 1us);
}

void Admission::finish_operation(Duration duration) {
  const Instant now = get_time();
  if (now < last_end_time_ + kIdleTime) scale_window(std::exp2(divide_durations(now - last_end_time_, kDoublingTime)));
  --running_count_;
  last_end_time_ = now;
  last_duration_ = duration;
  changed_.notify_all();
}

void Admission::scale_window(double factor) { window_ = std::clamp(window_ * factor, kMinWindow, max_window_); }

// Returns the time from which the window admits an operation.
Instant Admission::get_next_start_time() const {
  const double window =
      get_time() < std::max(last_latency_time_, tenant_notice_time_) + kIdleTime ? window_ : max_window_;
  if (static_cast<double>(running_count_) >= window) return Instant::max();
  return last_end_time_ + scale_duration(last_duration_, std::max(1 / window - 1, 0.0));
}

// Returns when the next operation is due, or Instant::max() if none waits.
Instant Admission::start_due_operations() {
  const Instant now = get_time();
  if (now >= last_start_time_ + kIdleTime) window_ = kInitialWindow;
  Instant next_time = Instant::max();
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    for (Queue& queue = queues_[index]; !queue.waiters.empty(); queue.waiters.pop_front()) {
      const std::shared_ptr<Future<Ticket>> granted = queue.waiters.front().lock();
      if (!granted) continue;
      if (const Instant due_time = std::min(queue.deadline, get_next_start_time()); due_time > now) {
        next_time = std::min(next_time, due_time);
        break;
      }
      granted->set_value(Ticket(*this));
      last_start_time_ = now;
      queue.deadline = now + kClasses.at(index).max_start_interval;
    }
  }
  return next_time;
}

Task<> Admission::run_queues() {
  for (Instant time = start_due_operations(); time != Instant::max(); time = start_due_operations())
    co_await changed_.wait_until(time);
}

}  // namespace fhv
