#pragma once

#include <optional>

#include "io/scheduler.h"
#include "io/task.h"
#include "ownership/configuration.h"

namespace fhv {

class Volume;
struct TransferJob;

// Decides when a new mirror copies the old data, and when it waits for the displaced node, which needs only what has
// changed (journal/decisions/repair-start.md). No safety rule depends on it, so its state is in memory.
class BackfillSchedule {
 public:
  explicit BackfillSchedule(Volume& volume) : volume_(volume) {}

  // To be called before the volume installs `next`.
  void observe_successor(const Configuration& next);
  // For a backfill that the other copy's damage needs, or that follows a slow mark. Nothing delays it during the
  // current displacement.
  void end_grace();

  Task<> wait_for_start();
  // Pauses `job` while the displaced node is expected to take its role back, and keeps it from filling this node.
  Task<> follow_displaced_node(TransferJob& job);

 private:
  struct Absence {
    Instant start_time = get_time();
    std::optional<Instant> return_time;  // When the displaced node first answered.
    bool has_lost_witness_role = false;  // A planner has stopped waiting for that node.
    bool is_backfill_urgent = false;
  };

  const Member* find_awaited_node() const;
  Instant get_grace_end() const;
  Task<bool> is_node_returning(const Member& displaced);
  Task<bool> is_mirror_being_replaced() const;

  Volume& volume_;
  Absence absence_;
};

}  // namespace fhv
