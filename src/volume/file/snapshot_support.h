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

// Stores `value`, or deletes the key. An inode gets a new change time, by which caches and backup tools detect changes.
Status restore_key(Transaction& transaction, const std::string& key, std::optional<Bytes> value);

// Fences every mount and releases its locks. Its open files become stale, as do the NFS handles of regular files.
void end_all_sessions(Transaction& transaction);

}  // namespace fhv::file
