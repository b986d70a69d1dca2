#pragma once

// One volume whose two nodes return with earlier images of their data disks, any number of times, while their position
// files stay (R28). The witness hears of no write, the choice of a successor is one step, and nobody accepts a loss, so
// the writes form one sequence.

#include "basic_protocol.h"

namespace fhv::model {

// One bit for each sync of a node, in the order of time. A boot, a write and a backfill are one sync each.
using SyncSet = std::uint8_t;

struct DiskImage {
  SyncSet held_syncs;  // 0 is no image.
  SyncSet lost_syncs;  // The positions that the node has found missing on this disk.
  std::uint8_t write_count;
};

struct ImagedNode {
  DiskImage disk;
  std::array<DiskImage, 2> images;
  SyncSet position, boot, listed_boot;    // One bit each.
  SyncSet recorded_boot, recorded_syncs;  // Its LostLog in the stopped configuration.
  SyncSet served_syncs;                   // What its disk held when the volume last served.
};

struct OldDiskState {
  std::array<ImagedNode, 2> nodes;
  std::uint8_t write_count, restart_count;
  std::uint8_t is_stopped;
  std::uint8_t awaited_write_count;  // Only for the switches.
  Violation violation;
};

class OldDiskProtocol : public BasicProtocol<OldDiskState> {
 public:
  using BasicProtocol::BasicProtocol;
  OldDiskState make_initial_state() const;

 private:
  void add_transitions() override;
  void expand_images(int node);
  void expand_recovery();
  bool can_resume(const OldDiskState& state) const;
  bool covers_recorded_syncs(const ImagedNode& node) const;
};

}  // namespace fhv::model
