#pragma once

// What the snapshot commands need of a bucket (R44, journal/decisions/bucket-snapshots.md). A snapshot cuts the root
// and every shard, and a restore returns each of them to its cut, so the records of all shards stay consistent.

#include "volume/transaction.h"

namespace fhv::bucket {

// Fails if the bucket is being deleted. For a root.
Status check_not_closing(Transaction& transaction);
// Fails with `busy` while the shard's bounds await their repair after an accepted loss.
Status check_bounds_confirmed(Transaction& transaction);
// For a root. An accepted loss can remove the setting of object lock, and leave locked versions.
Result<bool> may_have_locked_versions(Transaction& transaction);

// True if a restore gives `key` the value that it has in the snapshot.
bool is_restored_key(std::string_view key);
// True for the commands that concern only the settings or a forced deletion.
bool is_allowed_during_restore(Transaction& transaction, const Bytes& command);

// Follows the copy of the keys and extents. Takes the totals and the bounds from the snapshot `source`, where 0 is the
// empty shard. Without `source`, an accepted loss has interrupted the copy, and the totals are counted again.
Status restore_state(Transaction& transaction, std::optional<Sequence> source, std::uint64_t restore_number);
// Returns the shard's StateRecord, which restore_locked_state takes.
Bytes read_stored_state(Transaction& transaction);
// As restore_state, for the rollback of an import that has kept the bounds. It takes the totals from `locked_state`.
Status restore_locked_state(Transaction& transaction, const std::optional<Bytes>& locked_state,
                            std::uint64_t restore_number);
// For each shard that has got the content of a backup stream.
Status record_import(Transaction& transaction);
// Makes the writers from before the restore fail, since their chunks may have been undone. It handles one page of the
// unpublished blobs from `cursor` on, which starts empty. Returns the next cursor, or nullopt at the end.
Result<std::optional<std::string>> fence_writers(Transaction& transaction, const std::string& cursor);
// Makes the shard refuse the slices, repairs and new blobs that began before the root was at `root_position`. The
// root's owner then repairs the bounds (R32).
Status fence_shard(Transaction& transaction, HistoryPosition root_position);

}  // namespace fhv::bucket
