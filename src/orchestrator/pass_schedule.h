#pragma once

#include <optional>

#include "io/scheduler.h"

namespace fhv {

// When a command that waits for moves polls them next. It polls seldom in the middle, where polls only take bandwidth,
// and often around the expected end, where each interval adds to the command's time.
class PassSchedule {
 public:
  // Call it after each pass, with the volumes that are still pending and the bytes that they have yet to receive.
  Duration choose_interval(Instant now, std::size_t pending_count, std::uint64_t remaining_bytes);

 private:
  std::optional<Instant> start_time_;  // Of the first pass, or of the last that added bytes.
  Instant progress_time_;              // Of the last pass that saw a change.
  Instant end_time_;                   // As expected from that change.
  std::size_t pending_count_ = 0;
  std::uint64_t remaining_bytes_ = 0;
  std::uint64_t copied_bytes_ = 0;  // Since start_time_.
};

}  // namespace fhv
