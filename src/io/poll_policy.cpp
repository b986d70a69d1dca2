#include "io/poll_policy.h"

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <utility>

#include "io/file.h"
#include "io/threads.h"

namespace fhv {
namespace {

// Covers a replicated write: two round trips and one durable disk write.
constexpr Duration kShortWaitDuration = 500us;
// Once polling has started, waits count as short up to this long, so that slower writes do not keep stopping it.
constexpr Duration kPollDuration = 1ms;
// A short wait adds 1 to the score and any other subtracts kLongWaitPenalty. Polling therefore needs four short waits
// in five, and it stops after a few long ones.
constexpr int kLongWaitPenalty = 4;
constexpr int kPollingScore = 16;
constexpr int kMaxScore = 32;
constexpr Duration kLoadCheckInterval = 10ms;
constexpr Duration kDeepQueueSuspension = 10ms;

// Returns the fourth field of /proc/loadavg, which is current rather than an average.
std::size_t count_runnable_threads() {
  const std::string text = read_small_file("/proc/loadavg", kKiB).value_or("");
  std::size_t count = SIZE_MAX;
  std::from_chars(text.data() + (text.rfind(' ', text.find('/')) + 1), text.data() + text.size(), count);
  return count;
}

}  // namespace

PollPolicy PollPolicy::create() {
  const char* setting = std::getenv("FHV_POLLING");
  const bool is_disabled = setting != nullptr && std::string_view(setting) == "off";
  return {is_disabled ? 0 : count_available_cpus(), count_runnable_threads};
}

Duration PollPolicy::get_poll_duration(Instant now) {
  if (std::exchange(has_deep_queue_, false)) suspension_end_ = now + kDeepQueueSuspension;
  if (short_wait_scores_[std::to_underlying(last_event_)] < kPollingScore || idle_time_ >= kPollDuration) return 0s;
  return now >= suspension_end_ && has_spare_cpus(now) ? kPollDuration - idle_time_ : 0s;
}

bool PollPolicy::has_spare_cpus(Instant now) {
  if (runnable_limit_ <= 1) return false;
  if (now >= next_load_check_time_) {
    next_load_check_time_ = now + kLoadCheckInterval;
    has_spare_cpus_ = count_runnable_threads_() < runnable_limit_;
  }
  return has_spare_cpus_;
}

void PollPolicy::record_foreground_message(MessageEvent event) {
  int& score = short_wait_scores_[std::to_underlying(std::exchange(last_event_, event))];
  const Duration duration = std::exchange(idle_time_, 0s);
  if (duration > (score < kPollingScore ? kShortWaitDuration : kPollDuration)) {
    score = std::max(score - kLongWaitPenalty, 0);
  } else if (duration > 0s) {
    score = std::min(score + 1, kMaxScore);
  }
}

}  // namespace fhv
