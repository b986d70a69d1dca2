#pragma once

#include "node/volume_table.h"

namespace fhv {

// Verifies the checksums of a node's copies, and repairs what fails from the other copy (R14). It reads every complete
// copy once per NodeOptions::scrub_period, at an even pace, and reported damage at once.
class Scrubber {
 public:
  Scrubber(NodeContext& node, const VolumeTable& volumes);
  ~Scrubber();

  // Scrubs [start, end) of `volume` without pacing. It retries while the copy is incomplete or the other one is
  // unavailable. The request does not survive a restart.
  void report_damage(VolumeId volume, const Address& start, const Address& end = {.space = Address::Space::end});

 private:
  // Maps the end of each range to its unverified start.
  using Ranges = std::map<Address, Address>;

  Task<> run_periodic_scrub();
  Task<> repair_reported_ranges(Volume& volume, Ranges& ranges);

  NodeContext& node_;
  const VolumeTable& volumes_;
  std::map<VolumeId, Ranges> reported_ranges_;  // Each entry has one running repair_reported_ranges.
  TaskScope scope_;
};

}  // namespace fhv
