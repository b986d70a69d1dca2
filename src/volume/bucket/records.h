#pragma once

// A bucket's stored keys and values. Numbers in keys are 64-bit big endian, so that they sort by value.

#include <string>
#include <string_view>

#include "store/store.h"
#include "volume/bucket/commands.h"

namespace fhv::bucket {

inline constexpr std::uint8_t kFormatVersion = 1;

// The first byte of a key.
enum class Table : char {
  available_shards = 'a',  // shard index -> empty, for each data shard that holds less than the shard size
  blobs = 'b',             // blob id -> BlobRecord
  settings = 'c',          // name -> value
  shard_blobs = 'd',       // generation, sequence -> ShardBlobRecord. For a pinned blob: extent object, offset
  expirations = 'e',       // expiry time, blob id -> empty
  lifecycle = 'f',         // -> LifecycleRecord
  ranges = 'g',            // shard index -> DirectoryRecord
  shard_usage = 'h',       // shard index -> ShardUsageRecord
  verdicts = 'i',          // donor's shard index -> VerdictRecord
  keys = 'k',              // key id -> KeyRecord
  locations = 'l',         // extent object, end offset -> LocationRecord
  manifests = 'm',         // blob id -> ManifestRecord
  range = 'n',             // -> RangeRecord
  objects = 'o',           // object key -> ObjectRecord
  parts = 'p',             // upload id, part number -> PartRecord
  allowances = 'q',        // In a key volume: volume id -> AllowanceRecord
  releases = 'r',          // shard index, generation, sequence -> LocationRecord
  state = 's',             // -> StateRecord
  transient_blobs = 't',   // object key, NUL, blob id -> empty, for each staged or retired blob with an object_key
  uploads = 'u',           // object key, NUL, upload id -> UploadRecord
  versions = 'v',       // object key, NUL, inverted ordinal -> ObjectRecord, of a noncurrent version or a delete marker
  null_versions = 'w',  // object key -> NullVersionRecord, if `versions` has its null version
  tenant = 'z',         // In a key volume: -> TenantRecord
};

// The keys of these are an object key, alone or followed by NUL. A slice consists of their rows and of the blobs that
// those refer to, so whatever else belongs to an object needs a table of this form. Ascending.
inline constexpr Table kKeyedTables[] = {Table::objects, Table::transient_blobs, Table::uploads, Table::versions,
                                         Table::null_versions};
// The values of these are ObjectRecords. Ascending.
inline constexpr Table kObjectTables[] = {Table::objects, Table::versions};
// A range shard has copies of the root's. Ascending.
inline constexpr Table kSettingsTables[] = {Table::settings, Table::keys};

inline std::string format_number(std::uint64_t number) {
  std::string bytes(sizeof number, '\0');
  for (auto byte = bytes.rbegin(); byte != bytes.rend(); ++byte, number >>= 8) *byte = static_cast<char>(number);
  return bytes;
}

inline std::uint64_t parse_number(std::string_view bytes) {
  std::uint64_t number = 0;
  for (const char byte : bytes.substr(0, sizeof number)) number = number << 8 | static_cast<std::uint8_t>(byte);
  return number;
}

inline std::string make_key(Table table, std::string_view suffix = {}) {
  return std::string(1, static_cast<char>(table)).append(suffix);
}
inline std::string make_key(Table table, std::uint64_t id) { return make_key(table, format_number(id)); }
inline std::string make_key(Table table, std::uint64_t id, std::uint64_t second_id) {
  return make_key(table, id) + format_number(second_id);
}
inline std::string make_upload_key(std::string_view object_key, BlobId upload) {
  return make_key(Table::uploads, object_key) + '\0' + format_number(upload);
}
inline std::string make_version_key(std::string_view object_key, std::uint64_t ordinal) {
  return make_key(Table::versions, object_key) + '\0' + format_number(~ordinal);
}
inline std::string make_transient_key(std::string_view object_key, BlobId blob) {
  return make_key(Table::transient_blobs, object_key) + '\0' + format_number(blob);
}
inline std::string make_location_key(const ExtentRange& range) {
  return make_key(Table::locations, range.object, range.offset + range.length);
}
inline std::string make_shard_blob_key(ShardBlobId id) {
  return make_key(Table::shard_blobs, id.generation, id.sequence);
}
inline Table get_table(std::string_view key) { return static_cast<Table>(key.empty() ? '\0' : key.front()); }
inline bool is_object_table(Table table) { return std::ranges::count(kObjectTables, table) != 0; }
// Precondition: `key` is of one of kKeyedTables.
inline std::string_view get_object_key(std::string_view key) { return key.substr(1, key.find('\0') - 1); }

// Returns the lowest key above all keys that start with `prefix`. Precondition: `prefix` starts with a Table.
inline std::string get_prefix_end(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<std::uint8_t>(prefix.back()) + 1);
  return prefix;
}

struct Overhead {
  std::uint64_t retained_bytes = 0;    // The sum of BlobRecord::retained_bytes.
  std::uint64_t tombstone_period = 0;  // The Unix time of tombstone_bytes, in units of kTombstonePeriodMs.
  std::uint64_t tombstone_bytes = 0;
  std::uint64_t previous_tombstone_bytes = 0;
  std::uint64_t admitted_bytes = 0;  // What the tenant's key volume has accepted.
  bool operator==(const Overhead&) const = default;
};

// The clock that dates objects, at its last reading.
struct ObjectClock {
  std::uint64_t time_ms = 0;
  std::uint64_t lead_ms = 0;  // Over the wall clock of the owner of `generation`.
  Generation generation = 0;
  bool operator==(const ObjectClock&) const = default;
};

// A count of the blobs and objects in progress.
struct Recount {
  Generation loss_generation = 0;
  std::string cursor;  // The totals cover the lower keys.
  std::uint64_t object_count = 0;
  std::uint64_t used_bytes = 0;
  std::optional<std::uint64_t> movable_bytes;  // An owner of release 0.4 drops it.
  bool operator==(const Recount&) const = default;
};

struct SplitState {
  // What has left in slices, less what has arrived. With these, no transfer changes the totals of any range.
  std::int64_t departed_bytes = 0;
  std::int64_t departed_object_count = 0;
  std::uint64_t local_id_count = 0;
  std::uint64_t arrival_ms = 0;  // Of the latest slice.
  std::optional<SettingsEpoch> closing_attempt;
  // The following are of a root.
  std::uint64_t closing_ms = 0;
  SettingsEpoch published_settings_epoch;
  // The quota at the latest recall. If it is absent, reserved_bytes may not cover what the range shards use.
  std::optional<std::uint64_t> recalled_quota;
  bool operator==(const SplitState&) const = default;
};

// Of a range that has had a named setting or a version id.
struct FeatureState {
  SettingsEpoch named_settings_epoch;
  Generation grant_generation = 0;  // Of the latest PutSetting with resumes_grants.
  // The lead of the volume's clock over the retention clock, and the former's time when it was found.
  std::uint64_t clock_lead_ms = 0;
  std::uint64_t clock_lead_time_ms = 0;
  bool has_imported_suspension = false;  // An import or a range shard's loss has suspended the grants.
  // The lead of the retention clock over the volume's at clock_lead_time_ms. Only one of the two leads is not 0.
  std::uint64_t clock_lag_ms = 0;
  std::uint64_t compliance_until_ms = 0;        // The latest end of a retention in compliance mode, since release 0.6.
  std::optional<bool> copied_grant_suspension;  // Of a range shard: SettingsPage::are_grants_suspended.
  bool operator==(const FeatureState&) const = default;
};

// An empty volume has no StateRecord, which equals make_empty_state.
struct StateRecord {
  std::uint8_t version = kFormatVersion;
  bool is_closed = false;
  std::uint64_t object_count = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t next_expiry_ms = 0;  // No entry of Table::expirations is earlier; 0 if there is none.
  std::uint64_t shard_bytes = 0;     // The sum of Table::shard_usage, or of a data shard's blobs since release 0.5.
  std::uint64_t release_count = 0;
  std::uint32_t known_data_shard_count = 0;  // Later shards have yet to enter Table::available_shards.
  ShardBlobId highest_freed_id;              // Of a data shard.
  std::optional<Allowance> allowance;        // Absent until the bucket's tenant has a quota.
  bool is_allowance_suspended = false;
  std::uint64_t tenant_quota = 0;    // Of a key volume.
  std::uint64_t reserved_bytes = 0;  // The sum of Table::allowances.
  Overhead overhead;
  // The following five are of a key volume, and the first also of the root of a split bucket.
  std::uint64_t tenant_overhead_bytes = 0;          // The sum of Table::allowances.
  std::optional<std::uint64_t> shortage_ms;         // When an allowance was last refused for lack of free quota.
  std::optional<std::uint64_t> bucket_count_bound;  // The last count, plus the creations since.
  std::uint64_t creation_debt_ms = 0;               // kCreationIntervalMs per creation, less the time since.
  std::uint64_t last_creation_ms = 0;
  ObjectClock object_clock;
  // The loss generation for which object_count and used_bytes are exact. An owner before release 0.4 drops it.
  std::optional<Generation> counted_generation;
  std::optional<Recount> recount;
  std::uint64_t deleted_unix_ms = 0;  // The latest time at which a deleted object was modified or copied.
  // The sum of get_movable_bytes. An owner of release 0.4 drops it, like the following fields.
  std::optional<std::uint64_t> movable_bytes;
  bool is_paced = false;  // It has had no need to move keys, unlike a large bucket of release 0.4.
  SettingsEpoch settings_epoch;
  std::optional<SplitState> split;
  std::optional<FeatureState> features;
  std::uint64_t last_restore = 0;   // The number of the latest restore of a snapshot.
  bool is_clock_confirmed = false;  // A sender's clock has shown that the retention clock is not fast.
  // No upload expires before it. UINT64_MAX while the latest mutation has found the tenant suspended.
  std::uint64_t min_upload_expiry_ms = 0;
  std::uint64_t rollback_unix_ms = 0;  // Of the latest restore or accepted loss, which can have changed any key.
  bool operator==(const StateRecord&) const = default;
};

inline StateRecord make_empty_state() { return {.counted_generation = 0, .movable_bytes = 0}; }

// Objects above kMaxInlineSize are in the extents of info.blob. Only those that need more than one command to read,
// or that have parts, have a BlobRecord.
struct ObjectRecord {
  std::uint8_t version = kFormatVersion;
  ObjectInfo info;
  Bytes inline_data;
  // Of the latest RecordCopy of it or a predecessor, to the second, or the date of a deleted successor.
  std::uint64_t copied_unix_ms = 0;
  // Unless 0, the extents of an object without a BlobRecord are in this one, and info.blob only names the version.
  std::uint64_t extent_object = 0;
  std::uint64_t noncurrent_unix_ms = 0;  // When a successor was stored; 0 for the current version.
  std::uint64_t rollback_unix_ms = 0;    // When it last became current other than by its publication.

  ExtentRange get_extent() const { return {extent_object != 0 ? extent_object : info.blob, 0, info.size}; }
};

struct NullVersionRecord {
  std::uint8_t version = kFormatVersion;
  std::uint64_t ordinal = 0;
};

// The newest noncurrent versions of one key, as far as a pass has counted them.
struct VersionCount {
  std::string cursor;                   // The key's rows in Table::versions below it are counted.
  std::vector<std::uint64_t> ordinals;  // Of those that are no delete markers.
};

// The latest pass of the lifecycle rules.
struct LifecycleRecord {
  std::uint8_t version = kFormatVersion;
  SettingsEpoch settings_epoch;  // At its start.
  std::uint64_t next_pass_unix_ms = 0;
  std::string cursor;  // The next stored key; empty once the pass has ended.
  std::uint64_t runner = 0;
  std::uint64_t lease_expiry_ms = 0;
  VersionCount version_count;
  bool has_skipped_slice = false;         // A step ran while a slice was detached, which can return.
  std::vector<std::uint32_t> recipients;  // For the next ApplyLifecycle::Reply.
};

struct BlobRecord {
  enum class State : std::uint8_t {
    staged,      // Being written.
    upload,      // The extents of an open multipart upload, in which each staged part gets the next free range.
    published,   // An object refers to it.
    retired,     // Its object is gone, and gets in progress can still read it.
    dead,        // Being punched.
    part_index,  // Stands for the PartRecords of the ended upload range.object, which are being deleted.
  };
  std::uint8_t version = kFormatVersion;
  State state = State::staged;
  ExtentRange range;
  std::uint64_t expiry_ms = 0;      // Its entry in Table::expirations; 0 if it has none.
  std::uint64_t charged_bytes = 0;  // The quota that a staged blob or an upload holds.
  std::uint64_t retired_ms = 0;
  std::string object_key;               // Of an upload, or of a blob in Table::transient_blobs.
  std::uint64_t revision = 0;           // Of an upload.
  std::uint64_t retained_bytes = 0;     // The overhead of a staged or retired blob.
  std::uint64_t reader_expiry_ms = 0;   // The end of the first period of a reader's lease; 0 in the second.
  std::uint64_t object_size = 0;        // Of a retired blob, whose range also covers unused parts.
  Generation lease_generation = 0;      // An owner of release 0.4 extends the lease of another generation once.
  std::vector<std::uint64_t> readers;   // That share the lease. 0 stands for any that will not release it.
  bool is_fenced = false;               // A restore may have undone chunks of this staged blob, so it can only expire.
  bool is_restored = false;             // A restore may have undone the completion of this upload.
  std::uint64_t completed_unix_ms = 0;  // ObjectInfo::published_unix_ms of a completed upload, since release 0.5.
  // The version that a published blob belongs to, since release 0.6.
  std::string version_key;
  std::uint64_t version_ordinal = 0;

  void set_version(std::string_view key, const std::optional<VersionId>& id) {
    version_key = key;
    version_ordinal = id.value_or(VersionId()).ordinal;
  }
};

// A range of the root's extents that is a hole, because a data shard holds its bytes. Manifests and parts thus address
// the root's extents wherever the bytes are.
struct LocationRecord {
  std::uint8_t version = kFormatVersion;
  ShardBlob blob;
  std::uint64_t length = 0;
};

struct ShardUsageRecord {
  std::uint8_t version = kFormatVersion;
  std::uint64_t assigned_bytes = 0;  // From StageBlob to ConfirmReleases.
  bool is_reported_full = false;     // With its snapshots, by the latest ReportShardUsage.
};

struct ShardBlobRecord {
  std::uint8_t version = kFormatVersion;
  ExtentRange range;
  bool is_sealed = false;
};

struct ManifestRecord {
  std::uint8_t version = kFormatVersion;
  std::vector<Segment> segments;  // One per part, in object order.
  Bytes part_digests;             // As in CompleteUpload.
};

struct UploadRecord {
  std::uint8_t version = kFormatVersion;
  Attributes attributes;
  std::uint64_t created_unix_ms = 0;
  std::uint64_t copied_unix_ms = 0;     // Of an object of its key that was deleted since.
  std::uint64_t age_start_unix_ms = 0;  // For lifecycle rules; 0 before release 0.6.
};

struct PartRecord {
  std::uint8_t version = kFormatVersion;
  Part part;
};

struct AllowanceRecord {
  std::uint8_t version = kFormatVersion;
  Allowance allowance;
  std::uint64_t overhead_bytes = 0;
};

// A root without this record has all keys, and a range shard none.
struct RangeRecord {
  std::uint8_t version = kFormatVersion;
  RangeState state;
};

// On the latest slice of one donor, which sends no other before it has learned this.
struct VerdictRecord {
  std::uint8_t version = kFormatVersion;
  BoundsVersion slice;
  bool is_accepted = false;
};

struct DirectoryRecord {
  std::uint8_t version = kFormatVersion;
  RangeEntry entry;
};

struct KeyRecord {
  std::uint8_t version = kFormatVersion;
  KeyEntry entry;
  Generation generation = 0;  // Of the last PutKey.
};

}  // namespace fhv::bucket
