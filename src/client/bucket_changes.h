#pragma once

// Compares the versions of a bucket at two cuts, whichever ranges had them. The references must outlive each task.

#include <deque>

#include "client/bucket_client.h"
#include "io/future.h"
#include "volume/bucket/import_commands.h"
#include "volume/snapshot/commands.h"

namespace fhv::bucket {

// Which range has each key at a cut.
struct CutLayout {
  snapshot::CutNumber cut = 0;     // 0 is the empty bucket, which has no ranges.
  std::vector<RangeEntry> ranges;  // From list_snapshot_ranges.

  std::uint32_t find_range(std::string_view key) const;
};

// `shard_count` is that of the SnapshotInfo. `cut` can also be the number of an import that has locked every shard.
Task<Result<CutLayout>> read_cut_layout(VolumeClient& root, snapshot::CutNumber cut, std::uint32_t shard_count);

// One version that exists at only one of the cuts, or differs between them.
struct VersionDifference {
  std::string key;
  std::optional<ObjectRecord> earlier;
  std::optional<ObjectRecord> later;

  // True if both exist, and have the same bytes.
  bool has_same_content() const;
};

// Where one range had a key at both cuts, it reads only the rows that were written in between. Elsewhere it reads all.
class VersionComparison {
 public:
  VersionComparison(VolumeClient& root, CutLayout earlier, CutLayout later)
      : root_(root), earlier_(std::move(earlier)), later_(std::move(later)) {}

  // Yields the next differences by ascending key and descending ordinal, or none at the end.
  Task<Result<std::vector<VersionDifference>>> read_differences();

 private:
  struct Entry {
    std::string key;
    bool is_later = false;
    ObjectRecord record;
  };
  // Reads one table of one range.
  struct Cursor {
    std::uint32_t range = 0;
    snapshot::ListObjectChanges command;
    bool reads_earlier_cut = false;  // As the command's later one.
    std::deque<Entry> entries;
    // The reply to `command`, unless that is at its end. The range lists it while the previous page is compared.
    Future<Result<snapshot::ObjectChanges>> next_page;
  };

  void open_next_cursors();
  void request_page(Cursor& cursor);
  Task<Status> fill_cursor(Cursor& cursor);
  // Returns nullopt if no cursor has an entry.
  std::optional<VersionDifference> take_lowest_entries();

  VolumeClient& root_;
  const CutLayout earlier_;
  const CutLayout later_;
  std::string next_key_;  // The cursors cover keys below it.
  std::vector<Cursor> cursors_;
  TaskScope scope_;
};

// Yields false only if the bucket still has the objects and the settings that it had at `snapshot`.
Task<Result<bool>> find_bucket_change(VolumeClient& root, snapshot::SnapshotInfo snapshot);

// Yields about the bytes of those objects at the cut that can be in data shards.
Task<Result<std::uint64_t>> estimate_large_object_bytes(VolumeClient& root, const CutLayout& layout);

}  // namespace fhv::bucket
