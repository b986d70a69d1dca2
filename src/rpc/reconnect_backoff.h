#pragma once

#include <algorithm>
#include <optional>

#include "io/timeouts.h"

namespace fhv {

// Spaces the connection attempts on one channel to one node. The delay is a fraction of the time for which they have
// been failing, so it grows exponentially. Calls wait for the next attempt and share its result: a stored failure would
// make a node that has returned look dead.
class ReconnectBackoff {
 public:
  // A refusal is cheap and callers infer a crash from its speed, so its delay has a lower limit than that of a timeout.
  enum class Failure : std::uint8_t { refusal, timeout };

  void record_failure(Failure failure, Instant attempt_time) {
    const Instant now = get_time();
    if (!is_failing(attempt_time)) first_attempt_time_ = attempt_time;
    last_failure_ = failure;
    const Duration limit = failure == Failure::refusal ? kMaxRefusalDelay : kMaxReconnectDelay;
    next_attempt_time_ = now + draw_jitter(std::min(limit, (now - first_attempt_time_) / kDelayDivisor));
  }
  void record_success() { *this = {}; }

  Instant get_next_attempt_time() const { return next_attempt_time_; }
  bool follows_timeout() const { return last_failure_ == Failure::timeout && is_failing(get_time()); }

 private:
  static constexpr Duration kMaxRefusalDelay = 100ms;
  static constexpr Duration kFailureLifetime = 10s;
  static constexpr int kDelayDivisor = 4;

  bool is_failing(Instant time) const { return last_failure_ && time < next_attempt_time_ + kFailureLifetime; }

  std::optional<Failure> last_failure_;
  Instant first_attempt_time_;
  Instant next_attempt_time_ = Instant::min();
};

}  // namespace fhv
