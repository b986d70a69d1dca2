// Advisory locks. A lock counts for as long as its session's record exists.

#include <algorithm>
#include <map>

#include "volume/file/tree.h"

namespace fhv::file {
namespace {

bool has_same_owner(const Lock& left, const Lock& right) {
  return left.session == right.session && left.owner == right.owner && left.is_flock == right.is_flock;
}

bool overlaps(const Lock& left, const Lock& right) {
  return left.first_byte <= right.last_byte && right.first_byte <= left.last_byte;
}

FileResult<Lock> validate_lock(Tree& tree, InodeNumber inode, Lock lock) {
  if (tree.caller.session == 0 || lock.type > Lock::Type::exclusive || lock.first_byte > lock.last_byte ||
      lock.last_byte > kMaxFileSize) {
    return std::unexpected(EINVAL);
  }
  FHV_RETURN_IF_ERROR(tree.load_inode(inode));
  lock.session = tree.caller.session;
  return lock;
}

// Omits the locks of ended sessions.
std::vector<Lock> load_locks(Tree& tree, InodeNumber inode) {
  auto locks = tree.load_record<std::vector<Lock>>(make_key(KeyType::locks, inode)).value_or(std::vector<Lock>{});
  std::map<SessionId, bool> is_open{{tree.caller.session, true}};
  std::erase_if(locks, [&](const Lock& lock) {
    const auto [entry, is_new] = is_open.try_emplace(lock.session);
    if (is_new) entry->second = is_session_open(tree, lock.session);
    return !entry->second;
  });
  return locks;
}

std::optional<Lock> find_conflict(const std::vector<Lock>& locks, const Lock& requested) {
  if (requested.type == Lock::Type::unlocked) return std::nullopt;
  for (const Lock& held : locks) {
    const bool is_exclusive = held.type == Lock::Type::exclusive || requested.type == Lock::Type::exclusive;
    const bool is_competing = held.is_flock == requested.is_flock && !has_same_owner(held, requested);
    if (is_exclusive && is_competing && overlaps(held, requested)) return held;
  }
  return std::nullopt;
}

// Replaces the owner's locks in the requested range, and coalesces adjacent ranges of one type.
std::vector<Lock> replace_range(const std::vector<Lock>& locks, const Lock& requested) {
  std::vector<Lock> result;
  Lock merged = requested;
  for (const Lock& held : locks) {
    const bool touches = held.first_byte <= requested.last_byte + 1 && requested.first_byte <= held.last_byte + 1;
    if (!has_same_owner(held, requested) || !touches) {
      result.push_back(held);
    } else if (held.type == requested.type) {
      merged.first_byte = std::min(merged.first_byte, held.first_byte);
      merged.last_byte = std::max(merged.last_byte, held.last_byte);
    } else {
      if (held.first_byte < requested.first_byte) result.emplace_back(held).last_byte = requested.first_byte - 1;
      if (held.last_byte > requested.last_byte) result.emplace_back(held).first_byte = requested.last_byte + 1;
    }
  }
  if (requested.type != Lock::Type::unlocked) result.push_back(merged);
  return result;
}

LockReply make_reply(const std::optional<Lock>& conflict, const std::vector<Lock>& locks, const Lock& requested) {
  const bool holds_lock = std::ranges::any_of(locks, [&](const Lock& held) { return has_same_owner(held, requested); });
  return {conflict, holds_lock ? requested.session : 0};
}

}  // namespace

FileResult<LockReply> run_command(Tree& tree, const TestLock& command) {
  const FileResult<Lock> requested = validate_lock(tree, command.inode, command.lock);
  FHV_RETURN_IF_ERROR(requested);
  const std::vector<Lock> locks = load_locks(tree, command.inode);
  return make_reply(find_conflict(locks, *requested), locks, *requested);
}

FileResult<LockReply> run_command(Tree& tree, const SetLock& command) {
  FileResult<Lock> requested = validate_lock(tree, command.inode, command.lock);
  FHV_RETURN_IF_ERROR(requested);
  std::vector<Lock> locks = load_locks(tree, command.inode);
  const std::optional<Lock> conflict = find_conflict(locks, *requested);
  if (conflict) {
    if (!requested->is_flock) return make_reply(conflict, locks, *requested);
    requested->type = Lock::Type::unlocked;  // Otherwise two upgrades of shared locks would wait for each other.
  }
  locks = replace_range(locks, *requested);
  if (locks.size() > kMaxLockCount) return std::unexpected(ENOLCK);
  if (std::string key = make_key(KeyType::locks, command.inode); locks.empty()) {
    tree.transaction.delete_key(std::move(key));
  } else {
    tree.store_record(std::move(key), locks);
  }
  return make_reply(conflict, locks, *requested);
}

}  // namespace fhv::file
