#pragma once

#include "node/volume.h"

namespace fhv {

// Decides when a node that a failover has displaced takes its role back, and when it gives that role up. The return
// itself is a move.
class RoleReturn {
 public:
  explicit RoleReturn(Volume& volume) : volume_(volume), node_(volume.get_node()) {}

  // Forgets the returns of a displacement that has ended.
  void reset();
  // Yields the plan of the return once the owner has answered promptly for the hold-down time, and the node has
  // admitted the return for the lifetime of `admitted_return`. Yields nullopt if the node is not displaced or refuses
  // copies. `has_disk_stalled` refers to the node's last move of the volume.
  Task<std::optional<MovePlan>> wait_for_turn(TaskScope& admitted_return, bool has_disk_stalled);
  // Ends a displacement that only delays the backfill, and that planners and `maintenance --end` would wait for.
  // Precondition: the node is displaced.
  Task<> run_displacement_watch();

  // For a call to the owner. Yields false if the node is displaced, and `round_trip` shows that it cannot serve yet.
  Task<bool> check_round_trip(Duration round_trip);
  // For each subscription of a repair. Defers a return whose growth does not fit, which would otherwise fill the node.
  void check_space(TransferJob& job);
  void record_transfer_failure(const Error& error, Duration idle_time);
  // True if a return has failed for lack of space during the current displacement.
  bool has_failed() const { return has_failed_; }
  // Returns the sequence up to which a displaced node has kept its own data, or 0 for any other node.
  Sequence find_retained_sequence() const;

 private:
  bool can_reclaim_role() const;
  Duration compute_hold_down() const;
  Task<Result<ExchangeReply>> check_contact(TaskScope& admitted_check);
  Task<bool> wait_for_stable_contact(Duration hold_down, Duration probation);

  Volume& volume_;
  NodeContext& node_;
  bool has_failed_ = false;
  bool has_started_ = false;
  bool is_overloaded_ = false;            // By the last round trip.
  std::optional<Instant> deferral_time_;  // Since when the return has waited for space.
  int stalled_count_ = 0;                 // The returns of the current displacement that ended while the disk stalled.
};

}  // namespace fhv
