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
// Returns the current version of a key that has no row in Table::objects. Only after an accepted loss can that be
// other than a delete marker.
std::optional<StoredVersion> find_current_marker(Bucket& bucket, std::string_view key);
// As in BlobReply. It writes nothing.
std::optional<VersionId> reserve_version(Bucket& bucket, std::string_view key,
                                         const std::optional<ObjectRecord>& current);
bool can_use_reserved_version(Bucket& bucket, std::string_view key, const std::optional<ObjectRecord>& current,
                              VersionId id);
// Gives `record` a version id unless it has a reserved one, and stores it as the successor of `current`, or else of
// `marker`. A null version replaces the key's null version.
void push_version(Bucket& bucket, std::string_view key, ObjectRecord& record,
                  const std::optional<ObjectRecord>& current, std::optional<StoredVersion> marker);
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

// retention_clock.cpp. A `sender_unix_ms` of 0 is unknown.
// The clock of retentions and lifecycle rules (R39): the volume's clock, less any error that other clocks have
// revealed.
std::uint64_t get_retention_time_ms(Bucket& bucket);
// Precedes the start of an age or a retention. Confirms the retention clock, or sets it back if it is fast. It also
// sets Bucket::sender_unix_ms.
void compare_clocks(Bucket& bucket, std::uint64_t sender_unix_ms, bool sets_retention = false);
// Precedes the arrival of keys from a range whose retention clock showed `donor_unix_ms`.
void adopt_retention_time(Bucket& bucket, std::uint64_t donor_unix_ms);
// The start of an age that begins at `unix_ms` by the owner's clock. No slow wall clock shortens the age, and no
// single fast one extends it.
std::uint64_t get_age_start_ms(Bucket& bucket, std::uint64_t unix_ms);
// The median of the retention clock, the owner's wall clock and the sender's. It must not end a period.
std::uint64_t get_median_time_ms(Bucket& bucket, std::uint64_t sender_unix_ms);
// The latest time that those three have all reached.
std::uint64_t get_agreed_time_ms(Bucket& bucket, std::uint64_t sender_unix_ms);

// object_lock.cpp
bool is_locked(Bucket& bucket, const ObjectInfo& info, const LockAuthority& authority);
// Calls compare_clocks for a new version, and adds the bucket's default retention if it has none.
void start_retention(Bucket& bucket, Attributes& attributes, std::uint64_t sender_unix_ms);
Handled<void> change_lock(Bucket& bucket, ObjectInfo& info, const UpdateObject& command);
// Returns 0 unless `info` has a retention in compliance mode.
std::uint64_t get_compliance_end_ms(const ObjectInfo& info);
Handled<FindComplianceLock::Reply> handle_command(Bucket& bucket, FindComplianceLock& command);

// lifecycle.cpp
// The time until ApplyLifecycle has work for a new runner, if the bucket has rules.
std::optional<std::uint64_t> get_lifecycle_delay_ms(Bucket& bucket);
// When the rules must next be applied to the keys of the outgoing slice; 0 if that is due already.
std::uint64_t get_slice_pass_time_ms(Bucket& bucket);
// For arriving keys: makes a whole pass due by `unix_ms`, also if one is in progress.
void require_pass(Bucket& bucket, std::uint64_t unix_ms);
// Makes the next step name `recipient`, since no gateway knows that it has work.
void record_slice_recipient(Bucket& bucket, std::uint32_t recipient);
Handled<ApplyLifecycle::Reply> handle_command(Bucket& bucket, ApplyLifecycle& command);

}  // namespace fhv::bucket
