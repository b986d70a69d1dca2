#pragma once

#include "io/scheduler.h"

namespace fhv {

class OwnerTransaction;

// The clock of a volume's deadlines (journal/decisions/volume-clock.md). It advances with the monotonic clock, and by
// up to 1% more or less in order to approach the owner's wall clock. So it shows the Unix time while the wall clocks
// are correct, and no wrong one shortens or lengthens an interval by more than 1%.
//
// Both copies keep it in memory and pass it on to the next owner. Mutations also store it, and it resumes from there
// if neither copy has it. It then lags by the time since, which only postpones deadlines.
class VolumeClock {
 public:
  // For the other copy. Returns 0 if the time is not known.
  std::uint64_t get_time_ms() const;
  // Adopts the other copy's time, unless that is 0.
  void set_time_ms(std::uint64_t time_ms);

  // Returns the time on the owner. The result is arbitrary if `transaction` has an error afterwards.
  std::uint64_t read_time_ms(OwnerTransaction& transaction);
  // Adds the time to the mutating `transaction`, unless a recent one is stored.
  void store_time(OwnerTransaction& transaction);
  // The same, except in a volume that has never stored it.
  void update_stored_time(OwnerTransaction& transaction);

 private:
  Duration time_{};  // At `reading_time_`; zero if it is not known.
  Instant reading_time_;
  std::uint64_t stored_time_ms_ = 0;  // As last read from the volume.
};

}  // namespace fhv
