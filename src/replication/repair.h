#pragma once

// Repairs damaged content of the local copy from another one (R14).

#include "protocol/peer_messages.h"
#include "rpc/transport.h"

namespace fhv {

// The node that supplies content of one volume.
struct RepairSource {
  Store* store = nullptr;
  Transport* transport = nullptr;
  Target target;
  std::string node_name;
  VolumeId quarantine_id;      // Unless 0, that quarantined copy supplies it.
  Duration comparison_time{};  // Of its last answer to a comparison of data.
};
RepairSource make_repair_source(Store& store, Transport& transport, const Configuration& configuration,
                                const Member& member);

struct RepairProgress {
  Address next;
  bool is_source_damaged = false;  // Somewhere in the range up to `next`.
};

enum class RepairedData : std::uint8_t {
  intact,          // Whatever the source can read.
  uncontradicted,  // The same, but no extent whose bytes differ from the checksum of their write.
  verified,        // Only the extents whose bytes have the checksum of their write.
};

// Rewrites a prefix of `range` with whatever is intact at `source`. It has no effect if the local copy is dropped
// meanwhile. Fails with `corrupt` if the indexes of both are damaged at the range's start, and with `no_space` if
// the local node cannot store the data.
Task<Result<RepairProgress>> repair_chunk(RepairSource source, AddressRange range,
                                          RepairedData data = RepairedData::intact);
// The same for all of `range`.
Task<Result<RepairProgress>> repair_range(RepairSource source, AddressRange range,
                                          RepairedData data = RepairedData::intact);

// Yields the parts of the lose_extent `lost` that are intact at `source` with the same stamp. Since nothing else is
// returned, the source may be outdated. Yields none if it does not hold that stamp.
Task<Result<std::vector<Change>>> fetch_lost_extent(RepairSource source, Change lost);
// Merges the tombstones that `source` has in a prefix of `range`, and yields the end of that prefix.
Task<Result<Address>> merge_tombstones(RepairSource source, ChangeRange range);
// Has `source` read all of `range`, and yields what is unreadable there.
Task<Result<std::vector<AddressRange>>> fetch_lost_ranges(RepairSource source, ChangeRange range);
// Replaces the unreadable sectors in `range` with those of the source's copy or of its quarantined ones.
Task<Status> salvage_range(RepairSource source, AddressRange range);

struct ScrubResult {
  Address next;
  std::uint64_t byte_count = 0;
  std::vector<AddressRange> lost_ranges;  // Unreadable on both copies.
  Status status;                          // `corrupt` if damage remains although the source supplied the range.
};

// Verifies the checksums of a prefix of `range` in the local copy, and repairs it from `source` if needed.
Task<ScrubResult> scrub_chunk(RepairSource source, AddressRange range);

}  // namespace fhv
