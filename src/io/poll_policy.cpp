#include "io/poll_policy.h"

#include <algorithm>
#include <charconv>
#include <cstdlib>

#include "io/file.h"
#include "io/threads.h"

namespace fhv {
namespace {

// Covers a replicated write: two round trips and one durable disk write.
constexpr Duration kPollDuration = 500us;
// A wait that polling covers adds 1 to the score and any other subtracts kLongWaitPenalty. Polling therefore needs four
// short waits in five, and it stops after a few long ones.
constexpr int kLongWaitPenalty = 4;
constexpr int kPollingScore = 16;
constexpr int kMaxScore = 32;
constexpr Duration kLoadCheckInterval = 10ms;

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
  if (short_wait_score_ < kPollingScore || runnable_limit_ <= 1) return 0s;
  if (now >= next_load_check_time_) {
    next_load_check_time_ = now + kLoadCheckInterval;
    has_spare_cpus_ = count_runnable_threads_() < runnable_limit_;
  }
  return has_spare_cpus_ ? kPollDuration : 0s;
}

void PollPolicy::record_wait(Duration duration, bool has_event) {
  if (duration > kPollDuration) {
    short_wait_score_ = std::max(short_wait_score_ - kLongWaitPenalty, 0);
  } else if (has_event) {
    short_wait_score_ = std::min(short_wait_score_ + 1, kMaxScore);
  }
}

}  // namespace fhv
