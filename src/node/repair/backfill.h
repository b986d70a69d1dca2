#pragma once

#include <optional>

#include "io/task.h"
#include "node/repair/backfill_schedule.h"
#include "store/store.h"

namespace fhv {

class Volume;
struct TransferJob;

// Fills the gaps of a volume's copy: when that may start, from which sources, and what no source can supply.
class Backfill {
 public:
  explicit Backfill(Volume& volume) : volume_(volume), schedule_(volume) {}

  // For spawned tasks: fills the gaps of the copy, from the other copy or a backfill source.
  Task<> fill_gaps();
  // The same for a mirror that lacks the old data, whose transfer follows the schedule.
  Task<> fill_new_mirror();
  BackfillSchedule& get_schedule() { return schedule_; }

  // What an owner lacks under this generation, and may discard only if an operator accepts the loss (R18).
  std::optional<Gap>& get_lost_range() { return lost_range_; }
  const std::optional<Gap>& get_lost_range() const { return lost_range_; }

 private:
  Task<> run_job(TransferJob& job);

  Volume& volume_;
  BackfillSchedule schedule_;
  std::optional<Gap> lost_range_;
};

}  // namespace fhv
