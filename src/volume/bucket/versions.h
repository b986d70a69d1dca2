#pragma once

// The handlers of versions, locks and lifecycle rules. Internal to this directory.

#include "volume/bucket/bucket.h"

namespace fhv::bucket {

struct StoredVersion {
  std::string row_key;  // In Table::objects or Table::versions.
  ObjectRecord record;

  bool is_current() const { return record.noncurrent_unix_ms == 0; }
};

// versions.cpp. `current` is the row of `key` in Table::objects.
// Stores and charges `record` as the row `row_key`, which holds no charge.
void store_row(Bucket& bucket, std::string row_key, const ObjectRecord& record);
// Without `id`, returns the current version, which can be a delete marker.
std::optional<StoredVersion> find_version(Bucket& bucket, std::string_view key, std::optional<VersionId> id);
// Returns the newest version that is older than `id`.
std::optional<StoredVersion> find_previous_version(Bucket& bucket, std::string_view key, VersionId id);
// The quota that a new version of `key` returns.
std::uint64_t get_replaced_charge(Bucket& bucket, std::string_view key, const std::optional<ObjectRecord>& current);
// Gives `record` its version id, and stores it as the current version. A null version replaces the key's null version.
void push_version(Bucket& bucket, std::string_view key, ObjectRecord& record,
                  const std::optional<ObjectRecord>& current);
// Returns the id of the delete marker, if the bucket keeps versions.
std::optional<VersionId> delete_current_version(Bucket& bucket, std::string_view key,
                                                const std::optional<ObjectRecord>& current);
// Returns false, without a write, if `version` is locked.
bool delete_version(Bucket& bucket, const StoredVersion& version, const LockAuthority& authority);
Handled<DeleteObjects::Reply> handle_command(Bucket& bucket, DeleteObjects& command);
Handled<UpdateObject::Reply> handle_command(Bucket& bucket, UpdateObject& command);

// version_listing.cpp
// Adds the versions of the keys in [start, end) to `reply`. Both are keys of Table::objects.
void list_versions(Bucket& bucket, const ListEntries& command, const std::string& start, const std::string& end,
                   ListReply& reply);

// object_lock.cpp
// The clock of retentions and lifecycle rules (R39): the volume's clock, less any lead that another clock has revealed.
std::uint64_t get_retention_time_ms(Bucket& bucket);
// Sets that clock back to `unix_ms`, if it is clearly ahead of it.
void limit_retention_time(Bucket& bucket, std::uint64_t unix_ms);
// The latest time that the retention clock, the owner's wall clock and the sender's have all reached.
std::uint64_t get_agreed_time_ms(Bucket& bucket, std::uint64_t sender_unix_ms);
bool is_locked(Bucket& bucket, const ObjectInfo& info, const LockAuthority& authority);
// Adds the bucket's default retention to a new version that has none. It starts at the gateway's time, which the
// request's signature has confirmed to 15 minutes, and which nothing confirms for the owner's.
void apply_default_retention(Bucket& bucket, Attributes& attributes, std::uint64_t sender_unix_ms);
Handled<void> change_lock(Bucket& bucket, ObjectInfo& info, const UpdateObject& command);

// lifecycle.cpp
// The time until ApplyLifecycle has work for a new runner, if the bucket has rules.
std::optional<std::uint64_t> get_lifecycle_delay_ms(Bucket& bucket);
Handled<ApplyLifecycle::Reply> handle_command(Bucket& bucket, ApplyLifecycle& command);

}  // namespace fhv::bucket
