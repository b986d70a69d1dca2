#pragma once

#include "node/volume_table.h"

namespace fhv {

// Verifies the checksums of a node's copies, and repairs what fails from the other copy (R14). It reads every complete
// copy once per NodeOptions::scrub_period, at an even pace, and reported damage at once.
class Scrubber {
 public:
  Scrubber(NodeContext& node, VolumeTable& volumes);
  ~Scrubber();

  // Scrubs [start, end) of `volume` without pacing. It retries while the copy is incomplete or the other one is
  // unavailable. The request does not survive a restart.
  void report_damage(VolumeId volume, const Address& start, const Address& end = {.space = Address::Space::end});

 private:
  struct PendingRange {
    Address start;       // Of its unverified part.
    Instant retry_time;  // After a failure.
  };
  using Ranges = std::map<Address, PendingRange>;  // By their ends.

  static PendingRange& add_range(Ranges& ranges, const Address& start, const Address& end);
  Task<> run_periodic_scrub();
  Task<> scrub_volume(VolumeId id, std::uint64_t total_bytes);
  Task<> repair_reported_ranges(VolumeId id, Ranges& ranges);

  NodeContext& node_;
  VolumeTable& volumes_;
  std::map<VolumeId, Ranges> reported_ranges_;  // Each entry has one running repair_reported_ranges.
  TaskScope scope_;
};

}  // namespace fhv
