#pragma once

// What the restore of a snapshot needs of a file tree.

#include "volume/transaction.h"

namespace fhv::file {

// False for the sessions, their locks and capabilities, the export rules and the NFS mounts, which keep their current
// values.
//
// The records of unlinked open files are restored together with the inodes. A file that was open and unlinked in the
// snapshot returns with holders that have ended, so the next renewal frees it, and a file that has been unlinked since
// is not freed after it returns.
bool is_restored_key(std::string_view key);

// True for the keys of inodes, names, inline data, extended attributes and unlinked files, which a backup holds.
bool is_backup_key(std::string_view key);

// Compares two values of such a key, apart from what a restore changes.
bool is_equal_record(std::string_view key, const std::optional<Bytes>& first, const std::optional<Bytes>& second);

// Stores `value`, or deletes the key. An inode gets a new change time, by which caches and backup tools detect changes.
Status restore_key(Transaction& transaction, const std::string& key, std::optional<Bytes> value);

// Fences every mount and releases its locks. Its open files become stale, as do the NFS handles of regular files.
void end_all_sessions(Transaction& transaction);

// Returns a bound of the inode numbers and session ids that the tree has issued.
Result<std::uint64_t> get_id_bound(Transaction& transaction);
// Makes the tree issue only ids above `id_bound`, which is that of the tree that an import has copied.
Status raise_ids_above(Transaction& transaction, std::uint64_t id_bound);
// Returns the record that has the same effect in the new tree `volume`.
KeyValue make_initial_id_record(VolumeId volume, std::uint64_t id_bound);

std::string make_root_inode_key();
// For a new clone, which no client has mounted. Returns the value that replaces `root_inode`, if that is from a release
// that recorded no NFS export.
std::optional<Bytes> mark_exports_recorded(const std::optional<Bytes>& root_inode);

}  // namespace fhv::file
