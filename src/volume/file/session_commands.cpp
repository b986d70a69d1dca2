// Mount sessions, and the unlinked files (orphans) that they may have open.
//
// Deleting a session's record is its fence: every later command of the session fails, and only then do other sessions
// disregard its locks. The clock therefore decides when a session ends, but no safety rule depends on it (R8).
//
// Opening a file writes nothing. Instead, an unlink retains the file for every session, and each session releases it
// with a later renewal.

#include <algorithm>

#include "volume/file/tree.h"

namespace fhv::file {
namespace {

constexpr std::size_t kOrphanPageSize = 256;
constexpr std::int64_t kMaxClockStepMs = kMaxRenewalIntervalMs + 1000;

struct Session {
  SessionId id = 0;
  std::uint32_t timeout_ms = 0;
  std::uint64_t renewed_at_ms = 0;  // On the service clock.
};

// Advances only while commands run, so a detached volume or a new owner's wrong clock expires no session.
struct ServiceClock {
  std::uint64_t elapsed_ms = 0;
  std::int64_t last_unix_ms = 0;
  Sequence last_renewal = 0;
  Sequence tree_version = 0;  // As of `last_renewal`.
};

struct Orphan {
  InodeNumber inode = 0;
  Sequence unlink_sequence = 0;
  std::vector<SessionId> holders;
};

bool contains(const std::vector<std::uint64_t>& values, std::uint64_t value) {
  return std::ranges::find(values, value) != values.end();
}

template <typename Record>
std::vector<Record> scan_from(Tree& tree, KeyType type, std::uint64_t first_number, std::size_t max_count) {
  const std::string end = make_key(type, std::numeric_limits<std::uint64_t>::max());
  return tree.scan_records<Record>(std::min(make_key(type, first_number), end), end, max_count);
}

std::vector<Session> load_sessions(Tree& tree) {
  return scan_from<Session>(tree, KeyType::session, 0, kMaxSessionCount);
}

std::uint64_t advance_service_clock(Tree& tree, bool is_renewal = false) {
  const std::string key = make_key(KeyType::service_clock);
  ServiceClock clock = tree.load_record<ServiceClock>(key).value_or(ServiceClock{});
  const std::int64_t unix_ms = tree.current_time / 1'000'000;
  clock.elapsed_ms += std::clamp<std::int64_t>(unix_ms - clock.last_unix_ms, 0, kMaxClockStepMs);
  clock.last_unix_ms = unix_ms;
  if (is_renewal) {
    clock.tree_version = get_tree_version(tree);
    clock.last_renewal = tree.transaction.get_sequence();
  }
  tree.store_record(key, clock);
  return clock.elapsed_ms;
}

// Ends the expired `sessions`, except the caller's. Returns the remaining ones.
std::vector<SessionId> end_expired_sessions(Tree& tree, const std::vector<Session>& sessions, std::uint64_t clock_ms) {
  std::vector<SessionId> remaining;
  for (const Session& session : sessions) {
    if (session.id != tree.caller.session && clock_ms - session.renewed_at_ms > session.timeout_ms) {
      tree.transaction.delete_key(make_key(KeyType::session, session.id));
    } else {
      remaining.push_back(session.id);
    }
  }
  return remaining;
}

// Removes the holders for which `is_released(orphan, holder)` is true, and frees the files that have none left.
// Returns the first orphan of the next page, or 0.
template <typename Predicate>
InodeNumber release_orphan_page(Tree& tree, InodeNumber first_orphan, Predicate is_released) {
  std::vector<Orphan> orphans = scan_from<Orphan>(tree, KeyType::orphan, first_orphan, kOrphanPageSize);
  for (Orphan& orphan : orphans) {
    if (std::erase_if(orphan.holders, [&](SessionId holder) { return is_released(orphan, holder); }) == 0) continue;
    if (!orphan.holders.empty()) {
      tree.store_record(make_key(KeyType::orphan, orphan.inode), orphan);
      continue;
    }
    tree.transaction.delete_key(make_key(KeyType::orphan, orphan.inode));
    if (const FileResult<Inode> inode = tree.load_inode(orphan.inode)) tree.free_inode(*inode);
  }
  return orphans.size() == kOrphanPageSize ? orphans.back().inode + 1 : 0;
}

}  // namespace

Sequence get_tree_version(Tree& tree) {
  const Sequence last_sequence = tree.transaction.get_sequence() - 1;
  const auto clock = tree.load_record<ServiceClock>(make_key(KeyType::service_clock));
  return clock && clock->last_renewal == last_sequence ? clock->tree_version : last_sequence;
}

bool is_session_open(Tree& tree, SessionId session) {
  return tree.transaction.get_value(make_key(KeyType::session, session)).has_value();
}

bool release_unlinked_file(Tree& tree, const Inode& inode, const OpenInodes& open_inodes) {
  const InodeNumber number = inode.attributes.inode;
  const std::vector<Session> sessions = load_sessions(tree);
  std::vector<SessionId> holders;
  if (tree.caller.session != 0) {
    for (const Session& session : sessions) holders.push_back(session.id);
    if (open_inodes && !contains(*open_inodes, number)) std::erase(holders, tree.caller.session);
  } else {
    // NFS clients renew nothing, so their unlinks clean up after a mount that crashed.
    if (!sessions.empty()) holders = end_expired_sessions(tree, sessions, advance_service_clock(tree));
    if (holders.empty()) release_orphan_page(tree, 0, [](const Orphan&, SessionId) { return true; });
  }
  if (holders.empty()) {
    tree.free_inode(inode);
    return false;
  }
  tree.store_inode(inode);
  tree.store_record(make_key(KeyType::orphan, number), Orphan{number, tree.transaction.get_sequence(), holders});
  return true;
}

bool is_orphan_held_by_caller(Tree& tree, InodeNumber inode) {
  const std::optional<Orphan> orphan = tree.load_record<Orphan>(make_key(KeyType::orphan, inode));
  return orphan && contains(orphan->holders, tree.caller.session);
}

FileResult<SessionId> run_command(Tree& tree, const OpenSession& command) {
  if (command.timeout_ms < kMinSessionTimeoutMs || command.timeout_ms > kMaxSessionTimeoutMs) {
    return std::unexpected(EINVAL);
  }
  if (command.previous_session != SessionId{0} && get_restore_sequence(tree) > command.previous_session.value_or(0)) {
    return std::unexpected(kTreeRestored);
  }
  const Session session{tree.transaction.get_sequence(), command.timeout_ms, advance_service_clock(tree)};
  if (end_expired_sessions(tree, load_sessions(tree), session.renewed_at_ms).size() >= kMaxSessionCount) {
    return std::unexpected(EUSERS);
  }
  tree.store_record(make_key(KeyType::session, session.id), session);
  return session.id;
}

FileResult<RenewSession::Reply> run_command(Tree& tree, const RenewSession& command) {
  const std::vector<Session> sessions = load_sessions(tree);
  const auto own = std::ranges::find(sessions, tree.caller.session, &Session::id);
  if (own == sessions.end() || command.open_inodes.size() > kMaxOpenInodeCount) return std::unexpected(EINVAL);
  const std::uint64_t clock_ms = advance_service_clock(tree, /*is_renewal=*/true);
  tree.store_record(make_key(KeyType::session, own->id), Session{own->id, own->timeout_ms, clock_ms});
  const std::vector<SessionId> remaining = end_expired_sessions(tree, sessions, clock_ms);

  std::vector<InodeNumber> open_inodes = command.open_inodes;
  std::ranges::sort(open_inodes);
  RenewSession::Reply reply{.sequence = tree.transaction.get_sequence()};
  reply.next_orphan = release_orphan_page(tree, command.first_orphan, [&](const Orphan& orphan, SessionId holder) {
    if (holder != own->id) return !std::ranges::binary_search(remaining, holder);
    if (std::ranges::binary_search(open_inodes, orphan.inode)) return false;
    // The session may have opened the file after it collected `open_inodes` and before the unlink.
    const bool is_recent = orphan.unlink_sequence > command.observed_sequence;
    reply.has_recent_orphans |= is_recent;
    return !is_recent;
  });
  return reply;
}

FileResult<EmptyReply> run_command(Tree& tree, const CloseSession&) {
  if (tree.caller.session == 0) return std::unexpected(EINVAL);
  tree.transaction.delete_key(make_key(KeyType::session, tree.caller.session));
  release_orphan_page(tree, 0, [&](const Orphan&, SessionId holder) { return holder == tree.caller.session; });
  return EmptyReply{};
}

}  // namespace fhv::file
