#pragma once

// The commands that divide a bucket's keys among its root and its range shards, which are both called ranges here
// (R31, journal/decisions/bucket-splits.md). Except for FindBounds, they take no access key.
//
// Each range is the only authority for its own bounds. Keys change ranges in slices of one page of records, at
// either end of the bounds. The donor stops serving a slice with DetachSlice. The recipient then decides once, in
// AttachSlice, whether it takes the slice, and FinishSlice makes the donor delete the slice or serve it again.
//
// An accepted loss can rewind a range's bounds, so that range serves nothing until a repair: FenceRange stops all
// transfers, and SetBounds gives each key to the range that had it last (R32).

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "ownership/configuration.h"
#include "volume/bucket/key_bounds.h"

namespace fhv::bucket {

// The objects at which a range splits. A move of that many keys takes about as long as one of half the shard size.
inline std::uint64_t get_split_object_count(std::uint64_t shard_size) {
  return std::max<std::uint64_t>(shard_size / (16 * kKiB), 65'536);
}

// A logical clock. Of two ranges that have held one key, the later one has the higher version.
struct BoundsVersion {
  HistoryPosition epoch;  // The root's position at the start of the latest repair.
  std::uint64_t count = 0;
  auto operator<=>(const BoundsVersion&) const = default;
};

struct RangeState {
  KeyBounds bounds;  // Empty in a spare shard.
  BoundsVersion version;
  HistoryPosition fence;                          // The epoch of the latest repair that has begun.
  Generation loss_generation = 0;                 // The accepted loss after which the bounds were last set.
  KeyBounds outgoing;                             // The detached slice.
  std::uint32_t recipient = 0;                    // Of the latest slice.
  bool is_splitting = false;                      // The recipient is to get further slices.
  KeyBounds incoming;                             // A slice of which only some pages have arrived.
  std::uint32_t donor = 0;                        // Of `incoming`.
  std::vector<KeyBounds> stale;                   // Keys outside the bounds that may still have records.
  std::string trim_cursor;                        // In the last of `stale`.
  bool are_stale_keys_charged = false;            // Another range has taken their charges over as part of a slice.
  bool is_published = false;                      // The root's directory has `version`.
  std::uint32_t requested_range_shard_count = 0;  // Of a root.
  bool is_deleted = false;                        // The bucket is being deleted with its objects, for good.

  bool is_fenced() const { return fence > version.epoch; }
  bool operator==(const RangeState&) const = default;
};

struct RangeStatus {
  RangeState state;
  HistoryPosition position;  // Of the command.
  Generation loss_generation = 0;
  std::uint64_t object_count = 0;
  std::uint64_t fill_percent = 0;      // Of the bytes or the objects at which it splits.
  std::uint64_t ms_since_arrival = 0;  // Of the latest slice.
  bool needs_recount = false;
  bool has_space = false;  // For the slices of a split.
  std::optional<HistoryPosition> closing_attempt;
  bool is_closed = false;
  // The following are of a root.
  bool is_closing_abandoned = false;
  bool has_unpublished_settings = false;
  bool is_metered = false;    // The range shards need allowances.
  bool needs_recall = false;  // Their allowances may not fit the quota.
  // The following are of any range.
  bool needs_evacuation = false;  // Its snapshots fill its shard, so it gives all keys away and takes none.
  bool is_reusable = false;       // Its snapshots and pinned blobs leave room for the slices of a split.

  bool is_confirmed() const { return state.loss_generation == loss_generation; }
  bool serves_key(std::string_view key) const { return is_confirmed() && state.bounds.contains(key); }
  // False from a loss until the records that the repair has taken from the range are deleted.
  bool is_repaired() const {
    return is_confirmed() && !state.is_fenced() && (state.stale.empty() || state.are_stale_keys_charged);
  }
  // True if it can give or take a slice.
  bool is_idle() const {
    return is_confirmed() && !state.is_fenced() && state.outgoing.is_empty() && state.incoming.is_empty() &&
           state.stale.empty() && !closing_attempt && !is_closed;
  }
};

// The keys just below `start` have left the range for `recipient`.
struct SliceHint {
  std::string start;
  std::uint32_t recipient = 0;
};

struct DescribeRange {
  static constexpr bool kIsMutation = false;
  using Reply = RangeStatus;
};

// Yields the bounds of the range that serves `key`.
struct FindBounds {
  static constexpr bool kIsMutation = false;
  using Reply = KeyBounds;
  std::string key;
};

inline constexpr std::uint32_t kMaxAppendedCount = 256;

struct FindLastKey {
  static constexpr bool kIsMutation = false;
  struct Reply {
    std::string key;                   // Empty if the bounds hold no object.
    std::uint32_t appended_count = 0;  // The objects above `previous_key`, up to kMaxAppendedCount.
  };
  std::string previous_key;
};

// Stops serving a slice. It has no effect unless the range is idle and has `version`.
struct DetachSlice {
  static constexpr bool kIsMutation = true;
  using Reply = RangeStatus;
  BoundsVersion version;
  std::uint32_t recipient = 0;
  std::optional<std::string> start;  // Selects all keys from this one on, instead of one page of the lowest keys.
  bool is_split = false;             // The range keeps at least one object, and sets RangeState::is_splitting.
  std::uint64_t record_count = 0;    // Of the lowest keys. At least one object and at most one page are selected.
};

struct Slice {
  std::uint32_t donor = 0;
  BoundsVersion version;  // The donor's, after DetachSlice.
  KeyBounds bounds;
};

// Returns one page of the outgoing slice, and attaches the data of its small objects.
struct ReadSlice {
  static constexpr bool kIsMutation = false;
  struct Reply {
    Bytes records;
    std::string next_cursor;     // Empty at the end.
    bool needs_pinning = false;  // Nothing is returned. The caller runs PinSlice first.
  };
  BoundsVersion version;
  std::string cursor;
};

// The bytes of a blob do not move with its key. This makes the donor their data shard, for one page of the outgoing
// slice.
struct PinSlice {
  static constexpr bool kIsMutation = true;
  using Reply = RangeStatus;
  BoundsVersion version;
  std::string cursor;
  bool includes_small_objects = false;  // For a page with a lost sector, or of a slice that takes too long.
};

// Stores one page of a slice. With the last page, the receiver serves the slice.
struct AttachSlice {
  static constexpr bool kIsMutation = true;
  enum class Verdict : std::uint8_t {
    undecided,  // Further pages must follow, or a repair decides.
    accepted,
    refused,
  };
  struct Reply {
    Verdict verdict = Verdict::undecided;
    std::uint64_t fill_percent = 0;
  };
  Slice slice;
  Bytes records;  // If this is empty, the slice is refused unless it has been accepted.
  Bytes data;
  bool is_first = false;
  bool is_last = false;
};

// Applies the recipient's verdict on the outgoing slice. It includes one TrimRange.
struct FinishSlice {
  static constexpr bool kIsMutation = true;
  using Reply = RangeStatus;
  BoundsVersion version;
  bool is_accepted = false;
};

// Deletes one page of stale records. It releases no blob.
struct TrimRange {
  static constexpr bool kIsMutation = true;
  using Reply = RangeStatus;
};

// Makes the range refuse every transfer until SetBounds. A root issues the epoch: without `restarts`, only if it is not
// fenced. Its owner then runs the repair.
struct FenceRange {
  static constexpr bool kIsMutation = true;
  using Reply = RangeStatus;
  HistoryPosition epoch;
  bool restarts = false;
};

// Has no effect unless `epoch` is the range's fence, and it has accepted no loss after `loss_generation`.
struct SetBounds {
  static constexpr bool kIsMutation = true;
  using Reply = RangeStatus;
  HistoryPosition epoch;
  Generation loss_generation = 0;
  KeyBounds bounds;
};

// The root's directory of bounds is a hint for routing, which lags.
struct RangeEntry {
  std::uint32_t shard = 0;
  KeyBounds bounds;
  BoundsVersion version;
};

struct PublishRange {
  static constexpr bool kIsMutation = true;
  using Reply = RangeStatus;
  RangeEntry entry;
};

struct ListRanges {
  static constexpr bool kIsMutation = false;
  struct Reply {
    std::vector<RangeEntry> entries;  // At most kMaxPageSize, by shard.
  };
  std::uint32_t first_shard = 0;
};

// Every range shard has returned its unused allowance, after the root had these.
struct Recall {
  HistoryPosition epoch;
  std::uint64_t quota = 0;
};

// Records background work that is finished or needed. Each field is optional.
struct RecordProgress {
  static constexpr bool kIsMutation = true;
  using Reply = RangeStatus;
  std::optional<BoundsVersion> published_version;
  bool ends_split = false;
  std::uint32_t requested_range_shard_count = 0;
  HistoryPosition published_settings_epoch;
  std::optional<Recall> recall;
  bool suspends_grants = false;  // To a root: a range shard has lost writes, such as an object's ACL or tags.
};

}  // namespace fhv::bucket
