// Advisory locks. A lock counts for as long as its session's record exists.

#include <algorithm>
#include <map>

#include "volume/file/tree.h"

namespace fhv::file {
namespace {

constexpr std::size_t kLockedFilePageSize = 64;
// So many locks of a file are granted beyond the quota too, since programs take locks in order to delete data.
constexpr std::size_t kUnchargedLockCount = 16;
constexpr std::uint64_t kMaxEncodedLockSize = 64;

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

std::vector<Lock> load_stored_locks(Tree& tree, InodeNumber inode) {
  return tree.load_record<std::vector<Lock>>(make_key(KeyType::locks, inode)).value_or(std::vector<Lock>{});
}

// Returns true if `locks` had one of an ended session.
bool erase_obsolete_locks(Tree& tree, std::vector<Lock>& locks) {
  std::map<SessionId, bool> is_open;
  const auto is_obsolete = [&](const Lock& lock) {
    const auto [entry, is_new] = is_open.try_emplace(lock.session);
    if (is_new) entry->second = is_session_open(tree, lock.session);
    return !entry->second;
  };
  return std::erase_if(locks, is_obsolete) > 0;
}

// Omits the locks of ended sessions.
std::vector<Lock> load_locks(Tree& tree, InodeNumber inode) {
  std::vector<Lock> locks = load_stored_locks(tree, inode);
  erase_obsolete_locks(tree, locks);
  return locks;
}

void store_locks(Tree& tree, InodeNumber inode, const std::vector<Lock>& locks) {
  if (std::string key = make_key(KeyType::locks, inode); locks.empty()) {
    tree.transaction.delete_key(std::move(key));
  } else {
    tree.store_record(std::move(key), locks);
  }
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

InodeNumber delete_obsolete_locks(Tree& tree, InodeNumber first_inode) {
  if (first_inode == 0) return 0;
  const std::vector<KeyValue> rows = tree.transaction.scan_keys(
      make_key(KeyType::locks, first_inode), make_key(KeyType::locks, UINT64_MAX), kLockedFilePageSize);
  for (const KeyValue& row : rows) {
    const InodeNumber inode = parse_key_number(row.key);
    if (tree.is_cleanup_limit_reached()) return inode;
    std::vector<Lock> locks = load_stored_locks(tree, inode);
    if (erase_obsolete_locks(tree, locks)) store_locks(tree, inode, locks);
  }
  return rows.size() == kLockedFilePageSize ? parse_key_number(rows.back().key) + 1 : 0;
}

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
  const std::size_t previous_count = locks.size();
  locks = replace_range(locks, *requested);
  const bool needs_space = locks.size() > std::max(previous_count, kUnchargedLockCount);
  if (locks.size() > kMaxLockCount || (needs_space && !tree.check_quota(kMaxEncodedLockSize)))
    return std::unexpected(ENOLCK);
  store_locks(tree, command.inode, locks);
  LockReply reply = make_reply(conflict, locks, *requested);
  if (requested->type != Lock::Type::unlocked) {
    if (const FileResult<Inode> inode = tree.load_inode(command.inode)) reply.attributes = inode->attributes;
  }
  return reply;
}

}  // namespace fhv::file
