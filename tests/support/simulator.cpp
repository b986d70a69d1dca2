#include "support/simulator.h"

#include <algorithm>
#include <bit>

#include "base/log.h"

namespace fhv {
namespace {

constexpr auto kWallClockOffset = std::chrono::seconds(1'800'000'000);
// Virtual time passes even while a process polls with zero-length sleeps.
constexpr Duration kStepCost = 1us;

thread_local const Simulator* current_simulator = nullptr;
thread_local const SimulatedProcess* current_process = nullptr;

std::string format_log_prefix() {
  const std::chrono::duration<double> elapsed = current_simulator->get_time().time_since_epoch() - 1h;
  return fmt::format("{:11.6f} {:<4}", elapsed.count(), current_process != nullptr ? current_process->get_name() : "-");
}

}  // namespace

Simulator::Simulator(std::uint64_t seed) : random_(seed) {
  FHV_CHECK(current_simulator == nullptr);
  current_simulator = this;
  set_log_prefix_source(format_log_prefix);
}

Simulator::~Simulator() {
  set_log_prefix_source(nullptr);
  current_simulator = nullptr;
}

Duration Simulator::draw_duration(Duration minimum, Duration maximum) {
  const int octave_count = std::max<int>(1, std::bit_width(static_cast<std::uint64_t>((maximum - 1ns) / minimum)));
  const Duration low = minimum * (1LL << draw_below(octave_count));
  return low + Duration(draw_below((std::min(2 * low, maximum) - low).count() + 1));
}

void Simulator::schedule(Duration delay, Callback callback) { events_.emplace(time_ + delay, std::move(callback)); }

bool Simulator::run_step(Instant end_time) {
  Instant next_time = events_.empty() ? Instant::max() : events_.begin()->first;
  SimulatedProcess* next_process = nullptr;
  for (SimulatedProcess* process : processes_) {
    if (const Instant run_time = process->get_next_run_time(); run_time < next_time) {
      next_time = run_time;
      next_process = process;
    }
  }
  if (next_time > end_time) return false;
  time_ = std::max(time_, next_time);
  ++step_count_;
  trace_hash_ = std::rotl(trace_hash_, 7) * 0x9e3779b97f4a7c15 + time_.time_since_epoch().count();
  if (next_process != nullptr) {
    next_process->run_step();
    time_ += kStepCost;
  } else {
    events_.extract(events_.begin()).mapped()();
  }
  return true;
}

bool Simulator::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const Instant end_time = time_ + timeout;
  while (!is_done()) {
    if (!run_step(end_time)) {
      time_ = std::max(time_, end_time);
      return false;
    }
  }
  return true;
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

// The clocks of two machines are unrelated, so each process starts with its own lag.
SimulatedProcess::SimulatedProcess(Simulator& simulator, std::string name)
    : simulator_(simulator), name_(std::move(name)), clock_lag_(simulator.draw_duration(1ms, 30min)) {
  simulator_.processes_.push_back(this);
  if (const Duration skew = simulator_.wall_clock_skew_; skew > Duration())
    wall_clock_error_ = Duration(simulator_.draw_below(2 * skew.count())) - skew;
}

SimulatedProcess::~SimulatedProcess() { std::erase(simulator_.processes_, this); }

std::chrono::system_clock::time_point SimulatedProcess::get_wall_time() {
  return std::chrono::system_clock::time_point(get_time().time_since_epoch() + kWallClockOffset + wall_clock_error_);
}

void SimulatedProcess::post_after(Duration delay, Simulator::Callback callback) {
  if (delay == 0s && delayed_completions_.empty()) return post(std::move(callback));
  delayed_completions_.emplace_back(simulator_.get_time() + delay, std::move(callback));
}

void SimulatedProcess::freeze(bool stops_clock) {
  if (is_frozen()) return;
  freeze_time_ = simulator_.get_time();
  stops_clock_ = stops_clock;
}

void SimulatedProcess::resume() {
  if (is_frozen() && stops_clock_) clock_lag_ += simulator_.get_time() - *freeze_time_;
  freeze_time_.reset();
}

Instant SimulatedProcess::get_next_run_time() const {
  if (is_frozen()) return Instant::max();
  if (has_ready() || !completions_.empty()) return simulator_.get_time();
  const std::optional<Instant> deadline = get_next_deadline();
  return std::min(deadline ? *deadline + clock_lag_ : Instant::max(),
                  delayed_completions_.empty() ? Instant::max() : delayed_completions_.front().first);
}

void SimulatedProcess::run_step() {
  const ProcessContext context(*this);
  for (; !delayed_completions_.empty() && delayed_completions_.front().first <= simulator_.get_time();
       delayed_completions_.pop_front())
    post(std::move(delayed_completions_.front().second));
  // After a freeze, expired timers and received messages are both pending, and either may come first.
  if (!completions_.empty() && simulator_.draw_below(2) == 0) run_ready();
  for (std::size_t count = completions_.size(); count > 0 && !is_frozen(); --count) {
    completions_.front()();
    completions_.pop_front();
  }
  if (!is_frozen()) run_ready();
}

ProcessContext::ProcessContext(SimulatedProcess& process)
    : previous_scheduler_(Scheduler::set_current(&process)),
      previous_process_(std::exchange(current_process, &process)) {}

ProcessContext::~ProcessContext() {
  Scheduler::set_current(previous_scheduler_);
  current_process = previous_process_;
}

}  // namespace fhv
