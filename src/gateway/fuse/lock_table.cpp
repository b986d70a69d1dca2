#include "gateway/fuse/lock_table.h"

#include <algorithm>

namespace fhv::file {
namespace {

constexpr Duration kUnlockRetryInterval = 20ms;

}  // namespace

Task<FileResult<LockReply>> LockTable::test_lock(LockOwner owner, Lock lock) {
  const auto entry = entries_.find(owner);
  lock.owner = entry == entries_.end() ? 0 : entry->second.token;
  return session_.execute({}, TestLock{owner.inode, lock});
}

Task<FileResult<LockReply>> LockTable::set_lock(LockOwner owner, std::uint64_t handle, Lock lock) {
  if (lock.type == Lock::Type::unlocked && lock.first_byte == 0 && lock.last_byte == kMaxFileSize) {
    co_await release_owner(owner);
    co_return LockReply{};
  }
  co_await wait_until_idle(owner);
  Entry& entry = entries_.try_emplace(owner, Entry{++last_token_}).first->second;
  entry.handle = handle;
  entry.is_busy = true;
  lock.owner = entry.token;
  const SessionId first_session = session_.get_id();
  const bool is_unlock = lock.type == Lock::Type::unlocked;
  FileResult<LockReply> reply = co_await session_.execute({}, SetLock{owner.inode, lock});
  // The volume has no lock of an ended session, so only this table has one to release.
  const bool is_local_unlock = is_unlock && (entry.session == 0 || entry.session != session_.get_id());
  const auto range = boost::icl::interval<std::uint64_t>::closed(lock.first_byte, lock.last_byte);
  if (is_unlock && (reply || is_local_unlock)) entry.ranges -= range;
  if (!is_unlock && reply && !reply->conflict) entry.ranges += range;
  if (is_local_unlock) reply = LockReply{.holding_session = entry.ranges.empty() ? 0 : entry.session};
  if (reply) {
    entry.session = reply->holding_session;
  } else if (reply.error() == kOutcomeUnknown && entry.session == 0) {
    entry.session = std::max(first_session, session_.get_id());
  }
  entry.is_busy = false;
  entry_idle_.notify_all();
  // Another command may have found the fence before this reply arrived.
  const bool is_lost = entry.session != 0 && entry.session != session_.get_id();
  if (entry.session == 0) entries_.erase(owner);
  if (is_lost || has_lost_locks_) update_lost_locks();
  co_return reply;
}

Task<> LockTable::release_owner(LockOwner owner) {
  co_await wait_until_idle(owner);
  const auto node = entries_.extract(owner);
  if (node) co_await unlock_removed_entry(owner, node.mapped());
}

Task<> LockTable::unlock_removed_entry(LockOwner owner, Entry entry) {
  if (has_lost_locks_) update_lost_locks();
  const SetLock command{owner.inode, {.is_flock = owner.is_flock, .owner = entry.token}};
  if (!co_await try_unlock(entry.session, command)) scope_.spawn(retry_unlock(entry.session, command));
}

Task<> LockTable::release_handle(InodeNumber inode, std::uint64_t handle) {
  std::vector<Task<>> releases;
  // All entries of `handle` are removed before the first suspension, because the next open can reuse their kernel_id.
  // None is busy: the kernel releases a file only after its lock requests have been answered.
  for (auto entry = entries_.lower_bound({inode}); entry != entries_.end() && entry->first.inode == inode;) {
    if (entry->second.handle != handle) {
      ++entry;
      continue;
    }
    releases.push_back(unlock_removed_entry(entry->first, entry->second));
    entry = entries_.erase(entry);
  }
  for (Task<>& release : releases) co_await release;
}

void LockTable::update_lost_locks() {
  has_lost_locks_ = std::ranges::any_of(entries_, [this](const auto& pair) {
    return pair.second.session != 0 && pair.second.session != session_.get_id();
  });
  session_.set_lost_locks(has_lost_locks_);
}

Task<> LockTable::wait_until_idle(LockOwner owner) {
  for (auto entry = entries_.find(owner); entry != entries_.end() && entry->second.is_busy;
       entry = entries_.find(owner)) {
    co_await entry_idle_.wait();
  }
}

// Yields false if the lock may still be held.
Task<bool> LockTable::try_unlock(SessionId session, SetLock command) {
  const FileResult<LockReply> reply = co_await session_.get_client().execute({.session = session}, command);
  co_return reply || reply.error() == kSessionFenced || reply.error() == ESTALE;
}

Task<> LockTable::retry_unlock(SessionId session, SetLock command) {
  do {
    co_await sleep_for(kUnlockRetryInterval);
  } while (!co_await try_unlock(session, command));
}

}  // namespace fhv::file
