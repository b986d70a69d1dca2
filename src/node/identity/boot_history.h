#pragma once

// The boots that wrote a node's disk, and how much of each the disk holds (R28). These functions perform no I/O.

#include <optional>
#include <vector>

#include "ownership/configuration.h"
#include "ownership/disk_state.h"
#include "store/position_file.h"

namespace fhv {

inline constexpr std::size_t kMaxBootCount = 256;

struct BootRecord {
  BootId id;
  std::uint64_t end_offset = 0;  // What the next boot recovered.
  bool is_rolled_back = false;   // It is known to have synced more than that.
  bool is_unchecked = false;     // The node changed its keepers before they had confirmed that offset.
  std::uint64_t number = 0;      // Above that of every earlier boot, listed or lost, that it has heard of.
  // The highest that a rolled-back boot is known to have synced. Absent if version 0.5 or an eviction has marked it.
  std::optional<std::uint64_t> lost_offset;
};

// Oldest first. The last one is the running boot.
using BootHistory = std::vector<BootRecord>;

// Ends the previous boot at `recovered_offset`, and appends `boot`. An evicted boot passes its rollback to the next.
void add_boot(BootHistory& boots, BootId boot, std::uint64_t recovered_offset);

// `position` is one that this node has stored outside its disk. Returns true if it shows a loss that `boots` did not
// list, which it then does.
bool record_lost_position(BootHistory& boots, LogPosition position);

// Returns true if `position` is beyond the lost_offset of its boot, which it then replaces.
bool raise_lost_offset(BootHistory& boots, LogPosition position);

// Returns true if the running boot's number was not above that of the earlier boot of `position`.
bool raise_boot_number(BootHistory& boots, LogPosition position);

void mark_earlier_boots_unchecked(BootHistory& boots);

// Returns the state of what the node has synced from the start of `first_boot` on. `keeper_verdict` is the state of a
// boot that is neither rolled back nor unchecked.
DiskState get_disk_state(const BootHistory& boots, BootId first_boot, DiskState keeper_verdict);

// Returns a position for each boot that makes that state `rolled_back`.
std::vector<LostPosition> list_lost_positions(const BootHistory& boots, BootId first_boot);

// True if the disk holds everything from the start of the listed boot of `log` up to each of its positions.
bool covers_lost_positions(const BootHistory& boots, const LostLog& log);

}  // namespace fhv
