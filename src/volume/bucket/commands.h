#pragma once

// The commands of a bucket volume. Each is one transaction on the owner. The encoding is append-only (base/codec.h).
//
// An object of at most kChunkSize bytes is written by one PutObject and read by one GetObject. A larger one is a blob:
// StageBlob reserves a range that no reader can see, WriteChunk fills it, and PutObject or PutPart publishes it. The
// bytes of a published blob never change, and blob ids are never reused, so a reader cannot mix two versions.
//
// Once the root holds a shard's size, StageBlob assigns the bytes to a data shard. The root keeps the blob's record and
// alone decides its state, and it admits each chunk, so it enforces access keys and limits for all shards. The caller
// runs OpenShardBlob, WriteShardChunk and SealShardBlob before it publishes. Bytes that the root gives up stay in its
// list of releases until a caller has run FreeShardBlobs and ConfirmReleases (journal/decisions/bucket-shards.md).
//
// In a split bucket, a command that names an object key goes to the range with that key (range_commands.h), which takes
// the root's place above. Only the choice of a data shard stays with the root.

#include <algorithm>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "ownership/configuration.h"
#include "volume/bucket/range_commands.h"
#include "volume/bucket/read_conditions.h"
#include "volume/bucket/settings_commands.h"
#include "volume/bucket/tenant_commands.h"
#include "volume/bucket/versioning.h"

namespace fhv::bucket {

inline constexpr std::size_t kMaxObjectKeySize = 1024;
inline constexpr std::size_t kMaxAttributesSize = 12 * kKiB;  // The names and values of an object's headers.
inline constexpr std::size_t kMaxTagsSize = 16 * kKiB;
inline constexpr std::size_t kMaxInlineSize = kKiB;  // Objects up to this size are stored in the index.
inline constexpr std::size_t kChunkSize = kMiB;
inline constexpr std::size_t kMaxRootOnlySize = 128 * kKiB;  // Objects up to this size stay in their range.
inline constexpr std::uint64_t kMaxBlobSize = 5 * kGiB;      // One put or one part.
inline constexpr std::uint32_t kMaxPartCount = 10'000;
inline constexpr std::uint32_t kMaxPageSize = 1000;
inline constexpr std::size_t kMaxDeleteCount = 100;
inline constexpr std::size_t kMaxCheckCount = 128;
inline constexpr std::size_t kMaxReleaseCount = 128;
inline constexpr std::uint64_t kMinimumCharge = kKiB;  // An object, part or upload uses at least this much quota.

// The lifetimes of blobs that no object refers to.
inline constexpr std::uint64_t kLeaseMs = 60'000;             // From StageBlob, or from RenewBlob.
inline constexpr std::uint64_t kRetirementGraceMs = 17'000;   // From the object's deletion, for a reader to renew it.
inline constexpr std::uint64_t kMinRetirementGraceMs = 4000;  // The same if the copies are short of space.
inline constexpr std::uint64_t kReaderLeaseMs = 10'000;       // A reader's RenewBlob lasts two such periods.
inline constexpr std::uint64_t kMaxRetirementMs = 3'600'000;  // From the object's deletion, however often renewed.
inline constexpr std::uint64_t kUploadIdleMs = 7 * 86'400'000ULL;  // From a multipart upload's last part.

// Overhead is what the nodes store beside the used bytes: replaced objects that gets keep, and the tombstones of keys.
// A bucket or tenant with a quota takes no new data while that exceeds both the quota and this.
inline constexpr std::uint64_t kMinOverheadLimit = 64 * kMiB;
inline constexpr std::uint64_t kTombstonePeriodMs = 600'000;  // A tombstone counts in its own period and the next.

// Each bucket leaves records on some nodes for good, so a tenant's rate of creations is limited.
inline constexpr std::uint64_t kCreationIntervalMs = 10'000;
inline constexpr std::uint64_t kCreationBurstCount = 20'000;

using KeyId = StrongId<struct KeyIdTag>;
using BlobId = std::uint64_t;  // Derived from the mutation that created it; 0 is none. Also names an upload.

// A command with any outcome but `ok` had no effect.
enum class Outcome : std::uint8_t {
  ok,
  bucket_closed,
  bucket_not_empty,
  key_unknown,  // The access key was never added to this bucket, or must be added again.
  key_revoked,
  no_such_object,
  no_such_upload,
  no_such_part,
  precondition_failed,
  quota_exceeded,
  blob_expired,
  upload_changed,       // A part was stored after the caller listed the parts.
  shards_full,          // The caller adds a shard, or sets may_overfill.
  allowance_exhausted,  // The caller gets more of the tenant's quota.
  overhead_exceeded,
  wrong_range,       // The receiver does not serve the object key.
  range_full,        // The caller waits for a split, or clears may_wait.
  bucket_closing,    // The caller asks the root for the result.
  settings_changed,  // The caller prepares another attempt to close the bucket.
  settings_differ,   // The caller reads the settings again. If they are the same, it copies them to the range shard.
  no_such_version,
  object_locked,
  lock_disabled,       // The bucket has no object lock.
  invalid_versioning,  // Object lock and versioning that is not enabled exclude each other.
  has_snapshots,       // The bucket cannot be closed.
  restored,            // A restore has intervened. The caller lists the blobs again.
  version_outdated,    // PutObject::version cannot be the key's newest version any more.
};

// True if the reclamation of expired data can change `outcome`.
inline bool is_quota_refusal(Outcome outcome) {
  return outcome == Outcome::quota_exceeded || outcome == Outcome::allowance_exhausted ||
         outcome == Outcome::overhead_exceeded;
}

// A gateway repeats a command after the other outcomes, or refuses its request.
inline bool is_billed_outcome(Outcome outcome) {
  return outcome == Outcome::ok || outcome == Outcome::no_such_object || outcome == Outcome::no_such_version;
}

struct Header {
  std::string name;
  std::string value;
  bool operator==(const Header&) const = default;
};

enum class ChecksumAlgorithm : std::uint8_t { none, crc32, crc32c, crc64nvme, sha1, sha256 };

struct Checksum {
  ChecksumAlgorithm algorithm = ChecksumAlgorithm::none;
  std::string digest;         // Binary, big endian.
  bool is_composite = false;  // A digest of the parts' digests, not of the object's bytes.
  bool operator==(const Checksum&) const = default;
};

enum class CannedAcl : std::uint8_t { owner_only, public_read, public_read_write, authenticated_read };

// What the writer of an object chooses. The node interprets only `etag`, `tags` and `lock`.
struct Attributes {
  std::string etag;  // Without quotes.
  std::vector<Header> headers;
  Checksum checksum;
  std::string part_list_digest;  // Of the request that completed the upload. Empty before release 0.3.
  // The following three need FeatureLevel::release_0_5.
  std::vector<Header> tags;
  CannedAcl acl = CannedAcl::owner_only;
  std::optional<ObjectLock> lock;
  bool operator==(const Attributes&) const = default;
};

struct ObjectInfo {
  Attributes attributes;
  std::uint64_t size = 0;
  std::uint64_t modified_unix_ms = 0;
  BlobId blob = 0;
  std::uint32_t part_count = 0;         // 0 unless a multipart upload created the object.
  bool is_small_shard_blob = false;     // The object has at most kChunkSize bytes, but was staged for a data shard.
  std::uint64_t published_unix_ms = 0;  // When it became visible, which starts its age; 0 before release 0.4.
  std::optional<VersionId> version;     // Absent if the bucket never had versioning when the object was stored.
  bool is_delete_marker = false;
  std::uint64_t revision = 0;  // Changes with each UpdateObject.

  VersionId get_version_id() const { return version.value_or(VersionId()); }
  bool operator==(const ObjectInfo&) const = default;
};

// True if ReadChunk can read the object, also for a while after it is replaced.
inline bool has_blob_record(const ObjectInfo& info) {
  return info.size > kChunkSize || info.part_count != 0 || info.is_small_shard_blob;
}

// A precondition on the current object. With if_match, a missing object is `no_such_object`; "*" matches any ETag.
struct Condition {
  bool requires_absence = false;
  std::optional<std::string> if_match;
  std::optional<ObjectInfo> if_unchanged;  // The current object must equal it. Requires if_match.
  // For a write: the version with its id, which need not be current, must equal it. An owner of release 0.5 ignores it.
  std::optional<ObjectInfo> if_version_unchanged;
};

// A byte range of a blob.
struct Segment {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

// The root's position at the StageBlob. A root that has lost writes reuses sequences, but never a generation (R19).
struct ShardBlobId {
  Generation generation = 0;
  std::uint64_t sequence = 0;
  auto operator<=>(const ShardBlobId&) const = default;
};

// The bytes of one staged object or part in a data shard.
struct ShardBlob {
  std::uint32_t shard = 0;  // The index.
  ShardBlobId id;
  bool operator==(const ShardBlob&) const = default;
};

// Bytes that the caller reads with ReadShardChunk, in place of attached data.
struct ShardSegment {
  ShardBlob blob;
  Segment segment;
};

struct NoReply {};

struct BucketInfo {
  std::uint64_t object_count = 0;
  std::uint64_t used_bytes = 0;          // What counts against the quota.
  std::uint64_t tenant_quota = 0;        // Of a key volume; 0 is unlimited.
  bool may_include_lost_writes = false;  // ReclaimSpace has yet to correct the totals after an accepted loss.
  std::optional<std::uint64_t> lifecycle_delay_ms;  // Until ApplyLifecycle has work, if the bucket has rules.
  std::uint64_t last_restore = 0;                   // Of the receiver, for FreeShardBlobs.
  std::uint64_t agreed_unix_ms = 0;  // The receiver's wall clock and retention clock have both reached it.
  std::uint64_t snapshot_bytes = 0;  // What only the snapshots of a data shard hold.
};

// The totals of a split bucket are the sums of its ranges' replies, modulo 2^64. A data shard reports what it holds.
struct GetBucket {
  static constexpr bool kIsMutation = false;
  using Reply = BucketInfo;
};

// Fails with `bucket_not_empty` or `has_snapshots`, or makes every later command except this one fail with
// `bucket_closed`.
struct CloseBucket {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  SettingsEpoch attempt;   // A split bucket needs the attempt for which every range shard is prepared.
  bool is_forced = false;  // Sets RangeState::is_deleted instead. It takes no access key.
  // With is_forced: a root with object lock needs the attempt during which no range had a compliance lock.
  bool keeps_compliance_locks = false;
};

struct StoredReply {
  std::uint64_t modified_unix_ms = 0;
  bool needs_shard = false;  // The data would have been staged for a data shard, if the bucket had one.
  std::optional<VersionId> version;
};

// Stores the request's data, of at most kChunkSize bytes, or else publishes the staged `blob`.
struct PutObject {
  static constexpr bool kIsMutation = true;
  using Reply = StoredReply;
  std::string key;
  Attributes attributes;
  Condition condition;
  BlobId blob = 0;
  std::uint64_t elapsed_ms = 0;  // Since the writer began to send the content.
  // That moment by the writer's wall clock, which also covers this command's own delay.
  std::optional<std::uint64_t> start_unix_ms;
  bool may_wait = false;              // Permits `range_full`.
  std::optional<std::uint64_t> size;  // Of the content, if `blob` was staged with an upper bound.
  std::optional<VersionId> version;   // BlobReply::reserved_version. An owner of release 0.5 ignores it.
};

// An HTTP byte range. Without `first`, `last` is the length of a suffix.
struct ByteRange {
  std::optional<std::uint64_t> first;
  std::optional<std::uint64_t> last;
};

// Identifies the bytes of an object that is not inline, across all buckets and all time.
struct ContentVersion {
  VolumeId volume;
  BlobId blob = 0;
  std::uint64_t modified_unix_ms = 0;  // A retirement that discards writes lets the volume issue their ids again.
  std::uint64_t revision = 0;
  bool operator==(const ContentVersion&) const = default;
};

inline ContentVersion get_content_version(VolumeId volume, const ObjectInfo& info) {
  return {volume, info.blob, info.modified_unix_ms, info.revision};
}

struct ObjectReply {
  ObjectInfo info;
  bool is_satisfiable = true;  // False if the range starts past the end of the object.
  Segment selection;           // The selected bytes, as offsets in the object.
  Bytes inline_data;
  std::vector<Segment> remainder;        // The selected bytes after those returned, as offsets in info.blob.
  bool is_cached = false;                // The object is the caller's cached_version, so no data is returned.
  Segment attached;                      // The attached data, as offsets in info.blob.
  std::optional<ShardSegment> redirect;  // Holds `attached`.
  struct PartSummary {
    std::uint64_t size = 0;
    std::string digest;  // Empty unless the object has a checksum, and was completed since release 0.5.
  };
  std::vector<PartSummary> parts;
  // Of GetObject::conditions, which an owner of release 0.5 ignores. No data is returned unless they are met.
  ReadVerdict verdict = ReadVerdict::met;
  bool is_range_ignored = false;
  // Unless 0, the key can have had other content until then, although `info` was published earlier.
  std::uint64_t rollback_unix_ms = 0;
  bool has_short_grace = false;  // A deletion would keep `remainder` for only kMinRetirementGraceMs.
};

// Returns at most the first kChunkSize selected bytes, as inline_data or as attached data. The version can be a
// delete marker.
struct GetObject {
  static constexpr bool kIsMutation = false;
  using Reply = ObjectReply;
  std::string key;
  bool includes_data = true;
  std::optional<ByteRange> range;
  std::uint32_t part_number = 0;  // If not 0, selects that part instead of `range`.
  ContentVersion cached_version;
  // Attaches nothing, so that the reply need not wait behind other transfers. `remainder` is the whole selection.
  bool defers_data = false;
  std::optional<VersionId> version;  // Absent for the current one. An owner of release 0.4 ignores it.
  // For ObjectReply::parts. The second is at most kMaxPageSize.
  std::uint32_t skipped_part_count = 0;
  std::uint32_t max_part_count = 0;
  bool is_access_check = false;  // The requester may yet be refused, so it is not billed.
  ReadConditions conditions;
};

// Precedes the read of a copy's source. The object that replaces it is then dated after the copy, even if its upload
// has already begun, so that a sync between buckets sees it as newer. A missing object is no error.
struct RecordCopy {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  std::string key;
};

// Compares at most kMaxCheckCount objects of the caller's cache with the current ones. A version fixes the whole
// ObjectInfo. No object is reported as current unless allows_version_checks.
struct CheckVersions {
  static constexpr bool kIsMutation = false;
  struct Object {
    std::string key;
    ContentVersion version;
  };
  struct Reply {
    std::vector<std::uint8_t> is_current;  // One boolean per object. A missing element is false.
    std::uint64_t current_bytes = 0;       // The sizes of the current ones, which the caller sends from its cache.
  };
  std::vector<Object> objects;
};

// A limit counts the owner's commands and the bytes that it sends, which a check of many cached objects would bypass.
inline bool allows_version_checks(const VolumeProperties& properties) {
  return properties.iops_limit == 0 && properties.bandwidth_limit == 0;
}

// Deletes at most kMaxDeleteCount objects or versions; a missing one is no error. `condition` requires exactly one key.
struct DeleteObjects {
  static constexpr bool kIsMutation = true;
  struct Result {
    std::optional<VersionId> version;  // The requested one, or that of the new delete marker.
    bool is_delete_marker = false;
    bool is_locked = false;  // Then the version still exists.
  };
  struct Reply {
    std::uint32_t skipped_count = 0;  // The last keys, which need another command, as those of another range do.
    std::vector<Result> results;      // By key. Missing elements have the default value.
  };
  std::vector<std::string> keys;
  Condition condition;
  // By key. A missing element deletes the current object. An owner of release 0.4 takes each for the null version.
  std::vector<std::optional<VersionId>> versions;
  LockAuthority authority;
};

// Changes the present attributes of a version, or fails with `precondition_failed` if that is not expected_info.
struct UpdateObject {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  std::string key;
  std::optional<VersionId> version;
  ObjectInfo expected_info;
  std::optional<std::vector<Header>> tags;
  std::optional<CannedAcl> acl;
  std::optional<Retention> retention;
  std::optional<bool> has_legal_hold;
  LockAuthority authority;
};

// Runs one step of a range's daily pass, unless that is not due, or another runner has sent a step recently. A
// range shard needs the Command::settings_epoch that its root had after sender_unix_ms (R38).
struct ApplyLifecycle {
  static constexpr bool kIsMutation = true;
  struct Reply {
    std::optional<std::uint64_t> delay_ms;  // Until this runner's next step; absent if the bucket has no rules.
    std::uint32_t expired_count = 0;
    std::vector<std::uint32_t> recipients;  // The shards that have taken keys since the last step. Each needs a step.
  };
  std::uint64_t runner = 0;  // A random id, not 0.
  std::uint64_t sender_unix_ms = 0;
};

// Searches one page of a range's versions for a retention in compliance mode that has not ended.
struct FindComplianceLock {
  static constexpr bool kIsMutation = false;
  struct Reply {
    bool has_object_lock = false;
    std::uint64_t until_unix_ms = 0;  // The end of such a retention, or 0.
    std::string next_cursor;          // Empty at the end.
  };
  std::uint64_t sender_unix_ms = 0;
  // Without it, only the retentions that owners since release 0.6 have stored are found, and no version is read.
  std::optional<std::string> cursor;
};

struct ListEntry {
  std::string name;
  bool is_prefix = false;
  std::uint64_t size = 0;
  std::uint64_t modified_unix_ms = 0;
  std::string etag;
  BlobId upload = 0;
  std::optional<VersionId> version;
  bool is_noncurrent = false;
  bool is_delete_marker = false;
};

struct ListReply {
  std::vector<ListEntry> entries;
  bool is_truncated = false;  // More entries follow. Then `entries` is not empty, but can be shorter than requested.
  std::string next_key;  // Without is_truncated: the ListEntries::from with which the listing continues, if it does.
};

// Lists objects, their versions from the newest on, or multipart uploads, and common prefixes that sort after `after`,
// in byte order.
struct ListEntries {
  static constexpr bool kIsMutation = false;
  using Reply = ListReply;
  std::string prefix;
  std::string delimiter;
  std::string after;
  std::uint32_t max_count = kMaxPageSize;  // From 1 to kMaxPageSize.
  bool lists_uploads = false;
  BlobId after_upload = 0;  // If not 0, the later uploads of the key `after` are included.
  std::string from;         // Lower object keys are skipped.
  bool lists_versions = false;
  std::optional<VersionId> after_version;  // The older versions of the key `after` are included.
};

// Returns the lowest object key that `command` can list.
std::string get_first_listed_key(const ListEntries& command);

struct BlobReply {
  BlobId blob = 0;
  std::optional<ShardBlob> shard_blob;
  std::uint64_t shard_size = 0;   // For OpenShardBlob.
  bool needs_assignment = false;  // Nothing was staged. The caller runs AssignShard, and sets may_overfill.
  bool counts_snapshots = false;  // For OpenShardBlob. A root of release 0.5 ignores the reports of their bytes.
  // An id that later puts of the key stay below, unless they have reserved theirs too. Absent for a null version.
  std::optional<VersionId> reserved_version;
};

// Reserves `size` bytes of quota for an object, or for a part of `upload`. `condition` is checked early for `key`.
// An object of at most kChunkSize bytes can use the quota of the one that it replaces. It is staged only for a data
// shard or with `is_required`. Otherwise the blob is 0, and nothing changes.
struct StageBlob {
  static constexpr bool kIsMutation = true;
  using Reply = BlobReply;
  std::string key;
  std::uint64_t size = 0;
  BlobId upload = 0;
  Condition condition;
  bool may_overfill = false;  // Instead of `shards_full`, a shard may exceed the shard size.
  std::vector<std::uint32_t> avoided_shards;
  bool is_required = false;
  std::optional<ShardBlob> assigned;  // From AssignShard. Without it, a range shard holds the bytes itself.
  bool reserves_version = false;
};

// To the root of a split bucket, before a StageBlob above kMaxRootOnlySize. The fields are as in that command.
struct AssignShard {
  static constexpr bool kIsMutation = true;
  using Reply = BlobReply;  // Without `blob`.
  bool may_overfill = false;
  std::vector<std::uint32_t> avoided_shards;
};

// Tells the root what a data shard holds. It learns of neither snapshots nor the blobs of range shards otherwise.
struct ReportShardUsage {
  static constexpr bool kIsMutation = true;
  struct Reply {
    bool has_room = false;
  };
  std::uint32_t shard = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t snapshot_bytes = 0;
};

// Yields, from one page of the data shards, those that only their snapshots filled at their last report.
struct ListRetainingShards {
  static constexpr bool kIsMutation = false;
  struct Reply {
    std::vector<std::uint32_t> shards;
    std::uint32_t next_shard = 0;  // 0 at the end.
  };
  std::uint32_t first_shard = 0;
};

// Writes the request's data, of at most kChunkSize bytes, to a staged blob.
struct WriteChunk {
  static constexpr bool kIsMutation = true;
  struct Reply {
    std::optional<ShardBlob> redirect;  // Nothing was written: the blob's key has left the range that has its bytes.
  };
  BlobId blob = 0;
  std::uint64_t offset = 0;
  std::string key;
};

struct ChunkReply {
  bool is_retired = false;  // The object was replaced or deleted, so the reader must renew the blob.
  std::optional<ShardSegment> redirect;
};

// Attaches at most kChunkSize bytes of a published blob. An empty `segment` only reports the blob's state.
struct ReadChunk {
  static constexpr bool kIsMutation = false;
  using Reply = ChunkReply;
  BlobId blob = 0;
  Segment segment;
  std::string key;
  // Of the object, or 0. A restore or an accepted loss lets an upload be completed again, with other bytes at the same
  // offsets. The readers of its undone completion then get `blob_expired`.
  std::uint64_t published_unix_ms = 0;
};

// Extends the lifetime of a staged or retired blob, or that which a published one has if it is retired soon.
struct RenewBlob {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  BlobId blob = 0;
  std::uint64_t reader = 0;  // A random id of the get; 0 if it will not release its lease.
  bool is_release = false;   // Ends the lease of `reader` instead.
  std::string key;
};

// Frees a staged blob. Has no effect on a published one.
struct DiscardBlob {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  BlobId blob = 0;
  std::string key;
};

// Reclaims a bounded amount of expired data. Every other mutation does that too. Only this one advances a recount of
// the totals.
struct ReclaimSpace {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
};

// `attributes` holds the future object's headers and checksum algorithm.
struct CreateUpload {
  static constexpr bool kIsMutation = true;
  using Reply = BlobReply;
  std::string key;
  Attributes attributes;
  std::uint64_t sender_unix_ms = 0;
};

// Publishes the staged `blob` as a part, replacing any part with that number.
struct PutPart {
  static constexpr bool kIsMutation = true;
  using Reply = StoredReply;
  std::string key;
  BlobId upload = 0;
  BlobId blob = 0;
  std::uint32_t number = 0;
  std::string etag;
  Checksum checksum;
};

struct Part {
  std::uint32_t number = 0;
  Segment segment;
  std::uint64_t modified_unix_ms = 0;
  std::string etag;
  Checksum checksum;
};

struct PartsReply {
  Attributes attributes;
  std::uint64_t revision = 0;  // Changes with each PutPart.
  std::vector<Part> parts;
  bool is_truncated = false;
};

struct ListParts {
  static constexpr bool kIsMutation = false;
  using Reply = PartsReply;
  std::string key;
  BlobId upload = 0;
  std::uint32_t after = 0;
  std::uint32_t max_count = kMaxPageSize;  // At most kMaxPageSize.
};

// Publishes `segments`, taken from ListParts at `revision`, as the object. The caller validates the parts page by page,
// so that this transaction does not read 10,000 records.
struct CompleteUpload {
  static constexpr bool kIsMutation = true;
  using Reply = StoredReply;
  std::string key;
  BlobId upload = 0;
  std::uint64_t revision = 0;
  std::vector<Segment> segments;
  Attributes attributes;
  Condition condition;
  Bytes part_digests;  // Empty, or those of the parts' checksums, concatenated.
  std::uint64_t sender_unix_ms = 0;
};

struct AbortUpload {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  std::string key;
  BlobId upload = 0;
};

// Only `active` admits requests. `revoking` marks a tenant key whose revocation may not have reached every bucket.
// `suspended` is never stored: ListKeys reports it for an active key that has not been put since an accepted loss.
enum class KeyState : std::uint8_t { active, revoking, revoked, suspended };

struct KeyEntry {
  KeyId id;
  std::string access_key;
  KeyState state = KeyState::active;
  std::uint64_t created_unix_ms = 0;
};

// Adds an access key or advances its state. A state never goes back, so a revocation wins over a delayed addition.
struct PutKey {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  KeyId id;
  std::string access_key;
  KeyState state = KeyState::active;
};

struct KeysReply {
  std::vector<KeyEntry> keys;  // At most kMaxPageSize, in id order; empty at the end.
};

struct ListKeys {
  static constexpr bool kIsMutation = false;
  using Reply = KeysReply;
  KeyId after;
};

// Charges the bucket's limits for `length` bytes that the caller then writes to the data shard of a staged blob.
struct AdmitChunk {
  static constexpr bool kIsMutation = false;
  using Reply = NoReply;
  BlobId blob = 0;
  std::uint64_t length = 0;
  std::string key;
};

struct Releases {
  std::uint32_t shard = 0;
  std::vector<ShardBlobId> ids;    // At most kMaxReleaseCount.
  std::uint64_t last_restore = 0;  // Of the range. ConfirmReleases has no effect after a later one.
};

// Lists blobs that the root has given up, from the first shard at or after `first_shard` that has any.
struct ListReleases {
  static constexpr bool kIsMutation = false;
  using Reply = Releases;
  std::uint32_t first_shard = 0;
};

// Forgets releases whose space the shard has freed. An unlisted one is no error.
struct ConfirmReleases {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  Releases releases;
};

// A bucket's part of its tenant's quota. The tenant's key volume raises granted_bytes, the bucket raises
// returned_bytes, and each keeps the highest value that it has seen of the other. So the bucket never has more than the
// key volume has set aside, whichever messages are lost or repeated.
//
// A root divides its own quota and allowance among its range shards in the same way. A slice stays charged to the range
// that stored it first, so the used bytes and the allowance of a range can be negative, in two's complement.
struct Allowance {
  std::uint64_t granted_bytes = 0;
  std::uint64_t returned_bytes = 0;
  std::int64_t get_size() const { return static_cast<std::int64_t>(granted_bytes - returned_bytes); }
  bool operator==(const Allowance&) const = default;
};

// Subjects the bucket to its allowance from now on.
struct SettleAllowance {
  static constexpr bool kIsMutation = true;
  struct Reply {
    std::uint64_t granted_bytes = 0;
    std::uint64_t returned_bytes = 0;
    std::uint64_t used_bytes = 0;
    std::uint64_t overhead_bytes = 0;
  };
  std::uint64_t granted_bytes = 0;
  // While suspended, the bucket cannot grow, and each settlement returns what it does not use. So deletions in a tenant
  // that is above its quota make no room. Absent means unchanged.
  std::optional<bool> is_suspended;
  bool admits_overhead = false;  // The key volume has accepted it. Ending a suspension implies that.
};

// The following four commands go to a key volume. RequestAllowance also goes to the root of a split bucket.

struct SetTenantQuota {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  std::uint64_t quota = 0;  // 0 is unlimited.
};

// Grants at least what `report` shows to be in use. Grants `missing_bytes` more, and a reserve, if the quota allows it.
struct RequestAllowance {
  static constexpr bool kIsMutation = true;
  struct Reply {
    std::uint64_t granted_bytes = 0;
    bool is_sufficient = false;
    bool is_overhead_exceeded = false;
    bool needs_tenant_allowance = false;  // What a root lacks is its own allowance, not quota.
  };
  VolumeId volume;
  std::optional<SettleAllowance::Reply> report;  // Absent if the bucket is deleted, which ends its allowance.
  std::uint64_t missing_bytes = 0;
  bool is_contended = false;  // The root cannot extend its own allowance, so a refusal starts a shortage.
};

// Lists the buckets that have an allowance.
struct ListAllowances {
  static constexpr bool kIsMutation = false;
  struct Reply {
    std::vector<VolumeId> volumes;  // At most kMaxPageSize, in id order; empty at the end.
  };
  VolumeId after;
};

// Counts the creation of a bucket against the tenant's limits.
struct AdmitCreation {
  static constexpr bool kIsMutation = true;
  // Without bucket_count, `too_many` rests on an upper bound, so the caller counts the buckets and asks again.
  enum class Verdict : std::uint8_t { admitted, too_many, too_frequent };
  struct Reply {
    Verdict verdict = Verdict::admitted;
  };
  std::uint64_t max_bucket_count = 0;
  std::optional<std::uint64_t> bucket_count;
};

// The following commands go to a data shard, without an access key. A range is the data shard of its pinned blobs.

// Makes a blob writable. Fails with `blob_expired` if this id or a higher one has been freed, so a delayed writer never
// recreates a freed blob. The caller can then stage again.
struct OpenShardBlob {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  ShardBlobId id;
  std::uint64_t size = 0;
  std::uint64_t shard_size = 0;  // Unless 0, a shard that holds this much answers `shards_full`.
  // That includes what only snapshots hold. A gateway of release 0.5 cannot report those bytes to the root.
  bool counts_snapshots = false;
};

// Writes the request's data to a blob that is open.
struct WriteShardChunk {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  ShardBlobId id;
  std::uint64_t offset = 0;
};

// Makes a blob readable and immutable, after all of its chunks were acknowledged.
struct SealShardBlob {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  ShardBlobId id;
};

// Attaches at most kChunkSize bytes of a sealed blob.
struct ReadShardChunk {
  static constexpr bool kIsMutation = false;
  using Reply = NoReply;
  ShardBlobId id;
  Segment segment;
};

// Ends blobs from ListReleases, opened or not. Their space is free once a result has no reclaim_delay_ms.
struct FreeShardBlobs {
  static constexpr bool kIsMutation = true;
  using Reply = NoReply;
  std::vector<ShardBlobId> ids;
  // From the shard's GetBucket, before `ids` were listed. A later restore can have brought their objects back, so the
  // command then fails with `restored` (R44).
  std::uint64_t last_restore = 0;
};

// Lists the blobs that a range has assigned to data shards and not released, or those that a data shard holds.
struct ListShardBlobs {
  static constexpr bool kIsMutation = false;
  struct Reply {
    std::vector<ShardBlob> blobs;  // At most kMaxPageSize.
    std::string next_cursor;       // Empty at the end.
  };
  std::string cursor;
  bool lists_pinned = false;  // A range answers as a data shard.
};

// How a command differs from one that is a client's whole request. Only an operator's credential is trusted with it.
struct Billing {
  bool omits_request = false;
  bool omits_bytes = false;
  std::uint64_t staged_bytes = 0;  // Received with earlier commands whose results had has_omitted_bytes.
};

inline constexpr Billing kUnbilled{true, true};

struct Command {
  // The access key on whose behalf the command runs. Absent for an administrator, which PutKey and ListKeys require.
  std::optional<KeyId> key;
  std::variant<GetBucket, CloseBucket, PutObject, GetObject, DeleteObjects, ListEntries, StageBlob, WriteChunk,
               ReadChunk, RenewBlob, DiscardBlob, ReclaimSpace, CreateUpload, PutPart, ListParts, CompleteUpload,
               AbortUpload, PutKey, ListKeys, CheckVersions, AdmitChunk, ListReleases, ConfirmReleases, OpenShardBlob,
               WriteShardChunk, SealShardBlob, ReadShardChunk, FreeShardBlobs, SettleAllowance, SetTenantQuota,
               RequestAllowance, ListAllowances, ListShardBlobs, AdmitCreation, RecordCopy, GetTenantQuota,
               UpdateTenantQuota, AssignShard, ReportShardUsage, DescribeRange, FindLastKey, DetachSlice, ReadSlice,
               PinSlice, AttachSlice, FinishSlice, TrimRange, FenceRange, SetBounds, PublishRange, ListRanges,
               RecordProgress, PutSetting, GetSettings, ReadSettings, ApplySettings, BeginClosing, CancelClosing,
               FindBounds, SetVersioning, UpdateObject, ApplyLifecycle, ListRetainingShards, FindComplianceLock>
      operation;
  bool supports_shards = true;  // Only an owner of release 0.4 reads it.
  // From GetSettings, or the default for a bucket that never had a named setting. Any other makes the command fail with
  // `settings_differ`. A command with `key` and without this has the default, since its gateway ignores the settings.
  std::optional<SettingsEpoch> settings_epoch;
  Billing billing;
};

template <typename Operation, typename... Candidates>
constexpr bool kIsOneOf = (std::is_same_v<Operation, Candidates> || ...);

// Each of these counts as one request of the tenant, unless its Billing omits that.
template <typename Operation>
constexpr bool kCountsAsRequest = kIsOneOf<Operation, GetObject, PutObject, DeleteObjects, UpdateObject, ListEntries,
                                           CreateUpload, PutPart, ListParts, CompleteUpload, AbortUpload>;

template <typename Operation>
concept HasObjectKey = std::is_same_v<decltype(Operation::key), std::string>;

// Returns the object key that selects the range for `operation`, or nullopt if its caller chooses the receiver.
template <typename Operation>
std::optional<std::string> find_routing_key(const Operation& operation) {
  if constexpr (HasObjectKey<Operation>) {
    return operation.key;
  } else if constexpr (std::is_same_v<Operation, ListEntries>) {
    return get_first_listed_key(operation);
  } else if constexpr (std::is_same_v<Operation, DeleteObjects>) {
    return operation.keys.empty() ? std::nullopt : std::optional(operation.keys.front());
  } else {
    return std::nullopt;
  }
}

// These serve no tenant's request, so they take no access key and are exempt from the bucket's limits.
template <typename Operation>
constexpr bool kManagesRanges =
    kIsOneOf<Operation, ReportShardUsage, ListRetainingShards, DescribeRange, FindLastKey, DetachSlice, ReadSlice,
             PinSlice, AttachSlice, FinishSlice, TrimRange, FenceRange, SetBounds, PublishRange, ListRanges,
             RecordProgress, ReadSettings, ApplySettings, CancelClosing, FindComplianceLock>;

// These neither read nor write objects or blobs, so they reclaim nothing, and can run during a restore.
template <typename Operation>
constexpr bool kIgnoresContent = kIsOneOf<Operation, DescribeRange, PutKey, ListKeys, GetSettings, ReadSettings,
                                          ApplySettings, BeginClosing, CancelClosing>;

inline bool manages_ranges(const Command& command) {
  return std::visit([]<typename Operation>(const Operation&) { return kManagesRanges<Operation>; }, command.operation);
}

template <typename Reply>
struct CommandResult {
  Outcome outcome = Outcome::ok;
  Reply reply;
  // The time until ReclaimSpace may have work. Set by mutations, quota refusals and GetBucket, if anything will expire.
  std::optional<std::uint64_t> reclaim_delay_ms;
  bool has_releases = false;            // ListReleases has work. Set by the same commands.
  std::uint64_t missing_bytes = 0;      // With `allowance_exhausted`: what the command would add to the used bytes.
  std::optional<SliceHint> slice_hint;  // With `wrong_range`, from a range that has given slices away.
  bool has_omitted_bytes = false;       // Billing::omits_bytes has applied. An owner of release 0.5 ignores it.
};

}  // namespace fhv::bucket
