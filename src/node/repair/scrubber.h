#pragma once

#include "node/metadata.h"
#include "node/volume_table.h"
#include "replication/repair.h"

namespace fhv {

RepairSource make_repair_source(const Volume& volume, const Member& member);

// Verifies the checksums of a node's copies, and repairs what fails from the other copy (R14). It reads every complete
// copy once per NodeOptions::scrub_period, at an even pace, and reported damage at once. An owner also compares its
// copy with the mirror's. The position of the scrub, and what it could not repair, survive a restart.
class Scrubber {
 public:
  Scrubber(NodeContext& node, VolumeTable& volumes);
  ~Scrubber();

  // Scrubs [start, end) of `volume` without pacing. It retries while the copy is incomplete or the other one is
  // unavailable. The request does not survive a restart.
  void report_damage(VolumeId volume, const Address& start, const Address& end = {.space = Address::Space::end});

  // Takes from the copies on `superseded` the sectors that this one has lost. Fails while a reported range is
  // unverified. Precondition: `volume` is an active and complete copy.
  Task<Status> salvage_lost_ranges(Volume& volume, Member superseded);
  // The same, but a mirror that was backfilled in place of `superseded` is first compared with the owner.
  Task<Status> release_superseded_copy(Volume& volume, Member superseded);

 private:
  struct PendingRange {
    Address start;         // Of its unverified part.
    Instant retry_time;    // After a failure.
    bool is_lost = false;  // No other node had it either.
  };
  using Ranges = std::map<Address, PendingRange>;  // By their ends.
  struct MirrorComparison {
    Generation generation = 0;
    Address cursor;  // Up to here, the copies were equal in `generation`.
    std::optional<Future<Status>> result;
  };

  // In address order, with adjacent ranges joined.
  static std::vector<AddressRange> list_lost_ranges(const Ranges& pending_ranges);
  static PendingRange& add_range(Ranges& ranges, const AddressRange& range);
  PendingRange* queue_range(VolumeId id, const AddressRange& range);
  Task<> repair_reported_ranges(VolumeId id, Ranges& ranges);
  Task<> repair_next_chunk(Volume& volume, Ranges& ranges, Address end, Backoff& backoff);

  Task<> run_periodic_scrub();
  Task<> scrub_volume(std::uint64_t total_bytes);
  Task<std::optional<ScrubResult>> compare_next_chunk(Volume& volume);

  Status check_mirror(Volume& volume);
  Task<> compare_with_owner(Volume& volume, Future<Status> result);

  Task<> restore_state();
  void save_state();
  void publish_findings(VolumeId id);

  NodeContext& node_;
  VolumeTable& volumes_;
  std::map<VolumeId, Ranges> reported_ranges_;  // Each entry has one running repair_reported_ranges.
  std::map<VolumeId, Address> differences_;     // The first chunk in which the copies differ.
  std::map<VolumeId, MirrorComparison> mirror_comparisons_;
  ScrubPosition position_;
  Instant next_save_time_;
  TaskScope scope_;
};

}  // namespace fhv
