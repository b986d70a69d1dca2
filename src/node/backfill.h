#pragma once

#include <optional>

#include "io/task.h"
#include "store/store.h"

namespace fhv {

class Volume;

// Fills the gaps of a volume's copy: when that may start, from which sources, and what no source can supply.
class Backfill {
 public:
  explicit Backfill(Volume& volume) : volume_(volume), displacement_time_(get_time()) {}

  // For spawned tasks: fills the gaps of the copy, from the other copy or a backfill source.
  Task<> fill_gaps();

  // The end of the wait for a displaced copy, during which its replacement does not backfill.
  Instant get_grace_end() const;
  void start_grace() { displacement_time_ = get_time(); }
  void end_grace();

  // What an owner lacks under this generation, and may discard only if an operator accepts the loss (R18).
  std::optional<Gap>& get_lost_range() { return lost_range_; }
  const std::optional<Gap>& get_lost_range() const { return lost_range_; }

 private:
  Volume& volume_;
  Instant displacement_time_;
  std::optional<Gap> lost_range_;
};

}  // namespace fhv
