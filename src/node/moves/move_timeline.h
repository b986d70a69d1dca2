#pragma once

#include <array>
#include <optional>
#include <string>
#include <utility>

#include "io/scheduler.h"

namespace fhv {

// Divides the duration of a move on its destination among its steps, for the log (docs/internals/drain-benchmark.md).
// A step that is repeated adds up. It records nothing for a move that an earlier boot began.
class MoveTimeline {
 public:
  enum class Step : std::uint8_t { subscription, queue, transfer, comparison, sync, admission, handoff };

  void start_move();
  // Attributes the time since the previous call to `step`.
  void end_step(Step step);
  // Ends Step::transfer, of which `queued_time` belongs to Step::queue.
  void end_transfer(Duration queued_time);
  // Ends Step::handoff. Returns the steps as "NAME MICROSECONDS us, ...", or nullopt if no move was started.
  std::optional<std::string> finish_move();

 private:
  std::optional<Instant> step_start_time_;
  std::array<Duration, std::to_underlying(Step::handoff) + 1> durations_{};
};

}  // namespace fhv
