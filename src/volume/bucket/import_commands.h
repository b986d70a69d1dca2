#pragma once

// The logical content of a bucket, and the commands that store it in a bucket that serves no client: one that an import
// has locked, or a claim. They need no lease and check no quota, since a failed import is discarded as a whole. The
// first three structures are also records of a backup stream. The encoding is append-only.

#include "volume/bucket/records.h"

namespace fhv {
class Transaction;
}

namespace fhv::bucket {

// An object, a noncurrent version or a delete marker, without its bytes and their location.
struct ObjectVersion {
  std::string key;
  std::optional<VersionId> id;  // As in ObjectInfo.
  bool is_delete_marker = false;
  std::uint64_t size = 0;
  Attributes attributes;
  std::uint64_t modified_unix_ms = 0;
  std::uint64_t published_unix_ms = 0;
  std::uint64_t noncurrent_unix_ms = 0;  // 0 for the current version.

  // Identifies the version among those of its key.
  std::uint64_t get_ordinal() const { return id.value_or(VersionId()).ordinal; }
  bool operator==(const ObjectVersion&) const = default;
};

ObjectVersion describe_version(std::string key, const ObjectRecord& record);

struct VersionChange {
  enum class Type : std::uint8_t {
    store,    // Replaces any version with the same key and ordinal.
    update,   // That version keeps its bytes.
    removal,  // Only the key and the id are set.
  };
  Type type = Type::store;
  ObjectVersion version;
  // The following are of a `store`.
  std::vector<std::uint64_t> part_sizes;  // Empty unless a multipart upload created the object.
  Bytes part_digests;
  Bytes data;  // All bytes of the object, unless has_chunks.

  // True if the bytes follow separately.
  bool has_chunks() const { return type == Type::store && (version.size > kMaxRootOnlySize || !part_sizes.empty()); }
  // True if the bytes need a blob id, of which a mutation issues only one.
  bool needs_blob_id() const { return has_chunks() || data.size() > kMaxInlineSize; }
  bool operator==(const VersionChange&) const = default;
};

// Fails with `invalid_argument` if a field exceeds its limit, or contradicts another.
Status validate_change(const VersionChange& change);
// Returns where an imported blob has each part, or the whole of an object without parts. Precondition: has_chunks.
std::vector<Segment> compute_blob_layout(const VersionChange& change);

// The values of kLifecyclePauseSetting: the bucket has got its content from an import, or a backup pass has only
// interrupted its running rules.
inline constexpr std::string_view kImportPause = "1";
inline constexpr std::string_view kInterruptionPause = "interrupted";

// Replaces the named settings of a root, and adds or revokes its own access keys. It never undoes a revocation.
struct ImportSettings {
  struct Key {
    KeyId id;
    std::string access_key;
    bool is_revoked = false;
    bool operator==(const Key&) const = default;
  };
  using Reply = NoReply;
  std::vector<Setting> settings;  // Ascending by name.
  std::vector<Key> keys;          // Those that name another bucket are ignored.
  bool are_grants_suspended = false;
  bool operator==(const ImportSettings&) const = default;
};

Status validate_settings(const ImportSettings& settings);

// To the range that has the keys. Changes of different versions commute, so commands can be in progress concurrently.
// Fails with `permission_denied` instead of removing a locked version, or shortening its retention.
struct ImportVersions {
  using Reply = BlobId;  // Of the one change that needs_blob_id, if there is one.
  std::vector<VersionChange> changes;
  LockAuthority authority;  // With bypasses_governance, a legal hold does not prevent a removal either.
};

// To the root. Chooses the data shard for an object or a part, unless the range is to hold it.
struct ImportAssignment {
  using Reply = std::optional<ShardBlob>;
  std::uint64_t size = 0;
};

// To the range, for an element of compute_blob_layout.
struct ImportLocation {
  using Reply = NoReply;
  ExtentRange range;
  ShardBlob blob;
};

// To a data shard.
struct ImportShardBlob {
  using Reply = std::uint64_t;  // The extent object for its bytes.
  ShardBlobId id;
  std::uint64_t size = 0;
};

// To a range or a data shard. Writes the request's data.
struct ImportChunk {
  using Reply = NoReply;
  std::uint64_t object = 0;
  std::uint64_t offset = 0;
};

using ImportCommand =
    std::variant<ImportSettings, ImportVersions, ImportAssignment, ImportLocation, ImportShardBlob, ImportChunk>;

// The codec is instantiated once, here.
Bytes encode_import_command(const ImportCommand& command);
// Each returns the encoded reply.
Result<Bytes> execute_import_command(Transaction& transaction, ImportCommand command, const Bytes& data);
Result<Bytes> execute_import_command(Transaction& transaction, const Bytes& command, const Bytes& data);

}  // namespace fhv::bucket
