#pragma once

#include "store/checkpointer.h"
#include "store/index_loader.h"
#include "store/live_extents.h"
#include "store/recovery.h"

namespace fhv::store {

// Frees space in the background: moves the live data out of sparse segments, deletes dropped copies and layers, and
// removes tombstones. None of this is logged. It changes no content, and is redone if its checkpoint is lost.
class Reclaimer {
 public:
  // `damaged_ranges` are reported to the first damage observer.
  Reclaimer(Components components, Checkpointer& checkpointer, IndexLoader& loader,
            std::vector<DamagedRange> damaged_ranges);
  void set_damage_observer(const Store::DamageObserver& observer) { damage_observer_ = observer; }

 private:
  // Rises from 0, where space becomes low, to 1 on a full disk. It is negative above that.
  double get_space_shortage() const;
  double get_max_live_fraction() const;
  Task<> run_collector();
  Task<Status> collect_segment(SegmentId segment);
  Task<Status> relocate_extents(std::span<const LiveExtent> batch);
  // Replaces the parent of each of `extents`, which are in one segment, with a checksum. The index gets the same for
  // their siblings in other segments, since a parent is unverifiable once any of its segments is freed.
  Task<> add_part_checksums(std::span<LiveExtent> extents);
  Task<std::vector<LiveExtent>> find_outer_siblings(std::span<const LiveExtent> extents);
  IoClass get_io_class() const;
  // Loads the index pages of `extents`.
  Task<> load_pages(std::span<const LiveExtent> extents);
  Task<Status> relocate_damaged_extents(std::span<const LiveExtent> extents, Error error);
  Task<Status> handle_damaged_frame(LiveExtent live);
  void report_damage(const LiveExtent& live, const Error& error);
  Task<> return_victim_later(SegmentId segment);
  Task<> report_recovered_damage(std::vector<DamagedRange> ranges);
  Task<> run_copy_deletion();
  Task<> run_tombstone_removal();
  Task<> run_deferred_punches();
  Task<> run_layer_merges();
  Task<> run_layer_checkpoints();

  Components components_;
  Checkpointer& checkpointer_;
  IndexLoader& loader_;
  Store::DamageObserver damage_observer_;
  std::set<SegmentId> unreadable_segments_;  // Those that return_victim_later waits for.
  TaskScope scope_;
};

}  // namespace fhv::store
