#include "io/thread_load.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <ctime>
#include <utility>

#include "io/file.h"

namespace fhv {
namespace {

// A thread gives tasks away above the first load, and takes them from later threads below the second.
constexpr double kHighLoad = 0.85;
constexpr double kLowLoad = 0.6;
// A move must lower the higher of the two loads by this much.
constexpr double kMinimumGain = 0.1;
constexpr double kMaxWaitPerRunTime = 0.25;

}  // namespace

void ThreadLoads::record_load(std::size_t thread_index, double load, Instant now) {
  const std::lock_guard lock(mutex_);
  entries_[thread_index] = {load, now};
}

std::optional<std::size_t> ThreadLoads::move_task(std::size_t thread_index, double task_load, Instant now) {
  const std::lock_guard lock(mutex_);
  for (Entry& entry : entries_) {
    if (now > entry.time + 3 * kInterval) entry.load = 0;
  }
  const auto source = entries_.begin() + thread_index;
  auto target = std::ranges::find_if(entries_, [&](const Entry& entry) { return entry.load + task_load < kLowLoad; });
  if (source->load > kHighLoad) {
    if (target == entries_.end()) target = std::ranges::min_element(entries_, {}, &Entry::load);
    if (target->load + task_load + kMinimumGain > source->load) return std::nullopt;
  } else if (target >= source) {
    return std::nullopt;
  }
  source->load -= task_load;
  *target = {target->load + task_load, now};
  return target - entries_.begin();
}

Duration get_thread_cpu_time() {
  timespec run_time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &run_time);
  return 1s * run_time.tv_sec + 1ns * run_time.tv_nsec;
}

void consume_thread_cpu_time(Duration duration) {
  const Duration end_time = get_thread_cpu_time() + duration;
  while (get_thread_cpu_time() < end_time) continue;
}

double compute_thread_load(Duration run_time, Duration wait_time, Duration elapsed) {
  return (run_time + std::min(wait_time * 1.0, run_time * kMaxWaitPerRunTime)) / elapsed;
}

double ThreadLoadMeter::measure_load(Instant now) {
  std::int64_t wait_ns = 0;  // Stays 0 on a kernel without scheduler statistics.
  std::sscanf(read_small_file("/proc/thread-self/schedstat", kKiB).value_or("").c_str(), "%*s %" SCNd64, &wait_ns);
  const Duration run_time = get_thread_cpu_time(), wait_time = 1ns * wait_ns;
  return compute_thread_load(run_time - std::exchange(run_time_, run_time),
                             wait_time - std::exchange(wait_time_, wait_time), now - std::exchange(time_, now));
}

}  // namespace fhv
