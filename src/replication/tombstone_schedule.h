#pragma once

#include "io/scheduler.h"
#include "ownership/configuration.h"

namespace fhv {

// Decides when an owner raises its volume's tombstone horizon. The timing affects only cost: a copy that missed a
// removed tombstone starts again from nothing. It can therefore use the wall-clock times of earlier generations.
class TombstoneSchedule {
 public:
  explicit TombstoneSchedule(Duration retention) : retention_(retention) {}

  // `applied` and `horizon` are those of the owner's copy at the start of `configuration`.
  void start_generation(const Configuration& configuration, Sequence applied, Sequence horizon, Instant now,
                        std::uint64_t unix_ms);
  // Returns the new horizon, at most `committed`, if one is due. Precondition: no copy in use needs any tombstone.
  std::optional<Sequence> take_due_horizon(Sequence committed, Instant now);

 private:
  Duration retention_;
  Sequence next_horizon_ = 0;
  Instant next_time_;
};

}  // namespace fhv
