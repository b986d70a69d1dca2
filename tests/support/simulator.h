#pragma once

#include <deque>
#include <functional>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "io/future.h"

namespace fhv {

class SimulatedProcess;

// One virtual clock and one random stream for any number of processes. A run depends on the seed alone.
class Simulator {
 public:
  using Callback = std::move_only_function<void()>;

  // Log lines of this thread start with the virtual time and the process name for the simulator's lifetime.
  explicit Simulator(std::uint64_t seed);
  ~Simulator();

  Instant get_time() const { return time_; }
  std::uint64_t draw_random() { return random_(); }
  // Uniform in [0, limit).
  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  bool draw_chance(double probability) { return static_cast<double>(random_() >> 11) < probability * 0x1p53; }
  // Log-uniform in [minimum, maximum], so that every order of magnitude is equally likely. Precondition: minimum > 0.
  Duration draw_duration(Duration minimum, Duration maximum);
  template <typename Container>
  auto& draw_element(Container& elements) {
    return *std::next(std::begin(elements), draw_below(std::size(elements)));
  }

  // Runs `callback` outside every process, so it may destroy one.
  void schedule(Duration delay, Callback callback);
  // Runs events in time order until `is_done` holds or `timeout` of virtual time has passed. Returns is_done().
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration);

  std::uint64_t get_step_count() const { return step_count_; }
  // Each later process gets a wall clock that is off by up to `limit`, in either direction.
  void set_wall_clock_skew(Duration limit) { wall_clock_skew_ = limit; }
  // A hash of the time of every step and the random stream, to compare two runs.
  std::uint64_t get_trace_hash() const { return trace_hash_ ^ std::mt19937_64(random_)(); }

 private:
  friend class SimulatedProcess;

  bool run_step(Instant end_time);

  Instant time_{1h};
  std::mt19937_64 random_;
  std::multimap<Instant, Callback> events_;
  std::vector<SimulatedProcess*> processes_;
  std::uint64_t step_count_ = 0;
  Duration wall_clock_skew_{};
  std::uint64_t trace_hash_ = 0;
};

// The scheduler of one simulated process. Destroy its coroutines before it, under a ProcessContext.
class SimulatedProcess final : public Scheduler {
 public:
  SimulatedProcess(Simulator& simulator, std::string name);
  ~SimulatedProcess() override;

  Instant get_time() override { return simulator_.get_time() - clock_lag_; }
  std::chrono::system_clock::time_point get_wall_time() override;
  std::uint64_t draw_random() override { return simulator_.draw_random(); }

  const std::string& get_name() const { return name_; }
  // Runs `callback` in this process as an I/O completion. It is discarded if the process ends first.
  void post(Simulator::Callback callback) { completions_.push_back(std::move(callback)); }
  // The same, no earlier than after `delay`, and after the callbacks of earlier calls of this function.
  void post_after(Duration delay, Simulator::Callback callback);
  // Stops the process after its current step. With `stops_clock`, it later cannot tell that time has passed.
  void freeze(bool stops_clock);
  void resume();
  void step_wall_clock(Duration step) { wall_clock_error_ += step; }
  bool is_frozen() const { return freeze_time_.has_value(); }

 private:
  friend class Simulator;

  Instant get_next_run_time() const;
  void run_step();

  Simulator& simulator_;
  std::string name_;
  std::deque<Simulator::Callback> completions_;
  std::deque<std::pair<Instant, Simulator::Callback>> delayed_completions_;
  Duration clock_lag_;
  Duration wall_clock_error_{};
  std::optional<Instant> freeze_time_;
  bool stops_clock_ = false;
};

// Makes `process` the current scheduler for a scope.
class ProcessContext {
 public:
  explicit ProcessContext(SimulatedProcess& process);
  ProcessContext(const ProcessContext&) = delete;
  ProcessContext& operator=(const ProcessContext&) = delete;
  ~ProcessContext();

 private:
  Scheduler* previous_scheduler_;
  const SimulatedProcess* previous_process_;
};

}  // namespace fhv
