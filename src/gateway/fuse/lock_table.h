#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>

#include "gateway/fuse/session.h"

namespace fhv::file {

// The kernel's name for a holder of locks on one file: a process, or an open file description.
struct LockOwner {
  InodeNumber inode = 0;
  bool is_flock = false;
  std::uint64_t kernel_id = 0;
  auto operator<=>(const LockOwner&) const = default;
};

// Tracks which owners may hold locks in the volume, so that closing any other file needs no round trip.
class LockTable {
 public:
  explicit LockTable(MountSession& session) : session_(session) {}

  // `handle` is the open file through which the lock is set.
  Task<FileResult<LockReply>> test_lock(LockOwner owner, Lock lock);
  Task<FileResult<LockReply>> set_lock(LockOwner owner, std::uint64_t handle, Lock lock);

  // Both yield after one attempt to unlock, and retry in the background if it is refused.
  Task<> release_owner(LockOwner owner);
  Task<> release_handle(InodeNumber inode, std::uint64_t handle);

  // Call it when the session was fenced. A lost lock blocks the mount's I/O until its owner releases it.
  void update_lost_locks();

 private:
  struct Entry {
    // Lock::owner. A new value after each release keeps a retried unlock from dropping a later lock.
    std::uint64_t token = 0;
    std::uint64_t handle = 0;
    SessionId session = 0;                           // In which it may hold locks, or 0.
    bool is_busy = false;                            // One command per owner is in progress at a time.
    boost::icl::interval_set<std::uint64_t> ranges;  // The bytes that its process knows to be locked.
  };

  Task<> wait_until_idle(LockOwner owner);
  Task<> unlock_removed_entry(LockOwner owner, Entry entry);
  Task<bool> try_unlock(SessionId session, SetLock command);
  Task<> retry_unlock(SessionId session, SetLock command);

  MountSession& session_;
  std::map<LockOwner, Entry> entries_;
  std::uint64_t last_token_ = 0;
  bool has_lost_locks_ = false;
  Signal entry_idle_;
  TaskScope scope_;
};

}  // namespace fhv::file
