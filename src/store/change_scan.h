#pragma once

#include "store/content_index.h"
#include "store/streams.h"
#include "store/versions.h"

namespace fhv::store {

// Such a chunk can be read, encoded and compressed without a pause, at about 1 µs of the event loop per key.
inline constexpr std::size_t kMaxScannedChunkKeyCount = 1024;

// A ChangeBatch whose write_extent operations have `length` instead of `data`, and where that data is stored.
struct ChangePlan {
  ChangeBatch batch;
  std::vector<ReadPiece> pieces;  // One per write_extent, with consecutive output offsets.
  std::uint64_t extent_bytes = 0;
  // The extents that have a parent, and the index of each one's change.
  std::vector<Extent> parts;
  std::vector<std::size_t> part_indexes;

  // Removes the pieces of the extents that `filter` rejects.
  void select_pieces(const ExtentFilter& filter);
};

// These implement Store::read_changes, list_changes and split_changes on the index.
Result<ChangePlan> plan_changes(ContentIndex& index, const ContentSummary& copy, const Layers& layers,
                                const ChangeRange& range, std::size_t max_bytes);
Result<ChangeBatch> list_changes(ContentIndex& index, const ContentSummary& copy, const Layers& layers,
                                 const ChangeRange& range, std::size_t max_bytes);
Result<std::vector<ChangeChunk>> split_changes(ContentIndex& index, const ContentSummary& copy, const Layers& layers,
                                               const ChangeRange& range, std::size_t chunk_bytes,
                                               std::size_t max_count);

// Sets `versions` to a prefix of `range` in the head or layer `content`, of about `max_bytes`, and returns its end.
// Extents count only if `counts_extents`. Subtracts the time that it takes, in units of about 50 ns, from `budget`.
Result<Address> collect_versions(ContentIndex& index, const ContentSummary& content, const ChangeRange& range,
                                 std::uint64_t max_bytes, bool counts_extents, std::int64_t& budget,
                                 Versions& versions);

// The error for reading an extent whose position is Extent::kLost.
std::unexpected<Error> make_lost_extent_error(const ExtentRange& range);

}  // namespace fhv::store
