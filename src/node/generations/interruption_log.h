#pragma once

#include <optional>
#include <vector>

#include "io/task.h"
#include "protocol/status.h"

namespace fhv {

class Volume;

// Measures how long a volume refuses I/O when its owner ends a generation: from the detach until the successor's owner
// is known to serve. One node's clock takes both times, so a result can include half a round trip too much.
class InterruptionLog {
 public:
  void record_detach() { detach_time_ = detach_time_.value_or(get_time()); }
  // For the start of each generation of `volume`.
  void start_measurement(Volume& volume);
  // The last few of this boot, oldest first.
  const std::vector<Interruption>& get_entries() const { return entries_; }

 private:
  Task<> run_measurement(Volume& volume);

  std::optional<Instant> detach_time_;
  std::vector<Interruption> entries_;
};

}  // namespace fhv
