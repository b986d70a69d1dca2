// Mount sessions, and the unlinked files (orphans) that they may have open.
//
// Deleting a session's record is its fence: every later command of the session fails, and only then do other sessions
// disregard its locks. The clock therefore decides when a session ends, but no safety rule depends on it (R8).
//
// Opening a file writes nothing. Instead, an unlink retains the file for every session, and each session releases it
// with a later renewal. A mount whose session has expired may only be paused or cut off, so the files that it is known
// to have open are retained for kRetentionMs, in which its next session can take them over.

#include <algorithm>
#include <ranges>
#include <set>

#include "volume/file/tree.h"

namespace fhv::file {
namespace {

constexpr std::size_t kOrphanPageSize = 256;
constexpr std::int64_t kMaxClockStepMs = kMaxRenewalIntervalMs + 1000;
// One step of the clock can be an outage of the volume, so it uses at most this fraction of a session's timeout.
constexpr std::uint32_t kMinStepsPerTimeout = 3;
constexpr std::uint64_t kRetentionMs = 3'600'000;
constexpr std::size_t kMaxStoredInodeCount = 1024;
// Sessions are exempt from the space check, so they have these lower limits below kAmpleFreeBytes: the stored inodes
// of all sessions together, and the sessions in one stored result of ExpireSessions.
constexpr std::uint64_t kAmpleFreeBytes = 64 * kKiB;
constexpr std::size_t kMaxExemptInodeCount = 16 * kMaxStoredInodeCount;
constexpr std::size_t kMaxExemptEndedSessionCount = 32;

struct Session {
  SessionId id = 0;
  std::uint32_t timeout_ms = 0;
  std::uint64_t renewed_at_ms = 0;  // On the service clock.
  // From the latest RenewSession. Only the first kMaxStoredInodeCount inodes are stored, in ascending order.
  Sequence observed_sequence = 0;
  std::vector<InodeNumber> open_inodes;
  bool polls_notices = false;
};

// Advances only while commands run, so a detached volume or a new owner's wrong clock expires no session.
struct ServiceClock {
  std::uint64_t elapsed_ms = 0;
  std::int64_t last_unix_ms = 0;
  Sequence last_renewal = 0;
  Sequence tree_version = 0;  // Version 0.3 takes it for the latest change before `last_renewal`.
  InodeNumber next_locked_inode =
      kRootInode;  // For delete_obsolete_locks; 0 if no session has ended since its last pass.
  InodeNumber next_held_inode = kRootInode;  // The same for delete_obsolete_capabilities.
};

struct Orphan {
  InodeNumber inode = 0;
  Sequence unlink_sequence = 0;
  std::vector<SessionId> holders;
  SessionId remover = 0;
};

bool contains(const std::vector<std::uint64_t>& values, std::uint64_t value) {
  return std::ranges::find(values, value) != values.end();
}

template <typename Record>
std::vector<Record> scan_from(Tree& tree, KeyType type, std::uint64_t first_number, std::size_t max_count) {
  const std::string end = make_key(type, std::numeric_limits<std::uint64_t>::max());
  return tree.scan_records<Record>(std::min(make_key(type, first_number), end), end, max_count);
}

std::vector<Session> load_sessions(Tree& tree, KeyType type = KeyType::session) {
  return scan_from<Session>(tree, type, 0, kMaxSessionCount);
}

ServiceClock load_clock(Tree& tree) {
  return tree.load_record<ServiceClock>(make_key(KeyType::service_clock)).value_or(ServiceClock{});
}

bool has_ample_space(Tree& tree) { return tree.transaction.get_free_bytes() >= kAmpleFreeBytes; }

void store_clock(Tree& tree, const ServiceClock& clock) { tree.store_record(make_key(KeyType::service_clock), clock); }

// Deletes one page of the locks and of the capabilities of ended sessions. Returns true if more may be left.
bool delete_obsolete_records(Tree& tree, ServiceClock& clock) {
  clock.next_locked_inode = delete_obsolete_locks(tree, clock.next_locked_inode);
  clock.next_held_inode = delete_obsolete_capabilities(tree, clock.next_held_inode);
  return clock.next_locked_inode != 0 || clock.next_held_inode != 0;
}

// The open sessions, and the expired ones that still retain files.
class SessionTable {
 public:
  explicit SessionTable(Tree& tree)
      : tree_(tree), open_(load_sessions(tree)), expired_(load_sessions(tree, KeyType::expired_session)) {}

  const std::vector<Session>& get_open_sessions() const { return open_; }

  // Returns how many open inodes `session` may store. That is never fewer than it has.
  std::size_t get_inode_limit(const Session& session) const {
    if (has_ample_space(tree_)) return kMaxStoredInodeCount;
    std::size_t unused_count = kMaxExemptInodeCount;
    for (const std::vector<Session>* sessions : {&open_, &expired_}) {
      for (const Session& other : *sessions) unused_count -= std::min(unused_count, other.open_inodes.size());
    }
    return std::min(session.open_inodes.size() + unused_count, kMaxStoredInodeCount);
  }

  // Ends the sessions that have expired by now, except the caller's. The caller stores the result.
  ServiceClock advance_clock() {
    ServiceClock clock = load_clock(tree_);
    const std::int64_t unix_ms = tree_.current_time / 1'000'000;
    const std::uint64_t step_ms = std::clamp<std::int64_t>(unix_ms - clock.last_unix_ms, 0, kMaxClockStepMs);
    clock.elapsed_ms += step_ms;
    clock.last_unix_ms = unix_ms;
    for (Session& session : std::exchange(open_, {})) {
      const std::uint64_t excess_ms =
          step_ms - std::min<std::uint64_t>(step_ms, session.timeout_ms / kMinStepsPerTimeout);
      session.renewed_at_ms += excess_ms;
      if (session.id != tree_.caller.session && clock.elapsed_ms - session.renewed_at_ms > session.timeout_ms &&
          !tree_.is_cleanup_limit_reached()) {
        tree_.transaction.delete_key(make_key(KeyType::session, session.id));
        tree_.store_record(make_key(KeyType::expired_session, session.id), session);
        expired_.push_back(std::move(session));
        clock.next_locked_inode = clock.next_held_inode = kRootInode;
      } else {
        if (excess_ms > 0) tree_.store_record(make_key(KeyType::session, session.id), session);
        open_.push_back(std::move(session));
      }
    }
    std::ranges::sort(expired_, std::greater{}, &Session::renewed_at_ms);
    for (Session& session : std::exchange(expired_, {})) {
      if (expired_.size() < kMaxSessionCount &&
          clock.elapsed_ms - session.renewed_at_ms <= session.timeout_ms + kRetentionMs) {
        expired_.push_back(std::move(session));
      } else {
        tree_.transaction.delete_key(make_key(KeyType::expired_session, session.id));
      }
    }
    return clock;
  }

  // The sessions that may have `inode` open when it is unlinked.
  std::vector<SessionId> list_holders(InodeNumber inode) const {
    std::vector<SessionId> holders(open_.size());
    std::ranges::transform(open_, holders.begin(), &Session::id);
    for (const Session& session : expired_) {
      if (std::ranges::binary_search(session.open_inodes, inode)) holders.push_back(session.id);
    }
    return holders;
  }

  // Removes the holders that have ended, except the expired ones that are known to have had the file open.
  void remove_ended_holders(Orphan& orphan) const {
    std::erase_if(orphan.holders, [&](SessionId holder) {
      if (std::ranges::binary_search(open_, holder, {}, &Session::id)) return false;
      const auto session = std::ranges::find(expired_, holder, &Session::id);
      if (session == expired_.end()) return true;
      const bool was_reported =
          std::ranges::binary_search(session->open_inodes, orphan.inode) ||
          (session->open_inodes.size() == kMaxStoredInodeCount && orphan.unlink_sequence <= session->observed_sequence);
      return !was_reported && orphan.remover != holder;
    });
  }

 private:
  Tree& tree_;
  std::vector<Session> open_;  // Sorted by id.
  std::vector<Session> expired_;
};

// Calls `update_holders(orphan)` for one page of orphans, and frees those that have no holder left. Returns the first
// orphan of the next page, or 0.
template <typename Function>
InodeNumber release_orphan_page(Tree& tree, InodeNumber first_orphan, Function update_holders) {
  std::vector<Orphan> orphans = scan_from<Orphan>(tree, KeyType::orphan, first_orphan, kOrphanPageSize);
  for (Orphan& orphan : orphans) {
    if (tree.is_cleanup_limit_reached()) return orphan.inode;
    const std::vector<SessionId> previous_holders = orphan.holders;
    update_holders(orphan);
    if (orphan.holders == previous_holders) continue;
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

bool is_session_open(Tree& tree, SessionId session) {
  return tree.transaction.get_value(make_key(KeyType::session, session)).has_value();
}

std::uint32_t get_longest_session_timeout_ms(Tree& tree) {
  std::uint32_t timeout_ms = 0;
  for (const Session& session : load_sessions(tree)) timeout_ms = std::max(timeout_ms, session.timeout_ms);
  return timeout_ms;
}

std::vector<SessionId> list_polling_sessions(Tree& tree) {
  std::vector<SessionId> ids;
  for (const Session& session : load_sessions(tree)) {
    if (session.polls_notices) ids.push_back(session.id);
  }
  return ids;
}

bool release_unlinked_file(Tree& tree, const Inode& inode, const OpenInodes& open_inodes) {
  const InodeNumber number = inode.attributes.inode;
  const SessionTable sessions(tree);
  std::vector<SessionId> holders = sessions.list_holders(number);
  if (open_inodes && !contains(*open_inodes, number)) std::erase(holders, tree.caller.session);
  // NFS clients renew nothing, so their unlinks clean up after the last mount.
  if (sessions.get_open_sessions().empty()) {
    release_orphan_page(tree, 0, [&](Orphan& orphan) { sessions.remove_ended_holders(orphan); });
  }
  if (holders.empty()) {
    tree.free_inode(inode);
    return false;
  }
  tree.store_inode(inode);
  tree.store_record(make_key(KeyType::orphan, number),
                    Orphan{number, tree.get_unique_sequence(), holders, tree.caller.session});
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
  SessionTable sessions(tree);
  const ServiceClock clock = sessions.advance_clock();
  store_clock(tree, clock);
  if (sessions.get_open_sessions().size() >= kMaxSessionCount) return std::unexpected(EUSERS);
  Session session{tree.get_unique_sequence(), command.timeout_ms, clock.elapsed_ms};
  session.polls_notices = command.polls_notices;
  tree.store_record(make_key(KeyType::session, session.id), session);
  return session.id;
}

FileResult<RenewSession::Reply> run_command(Tree& tree, const RenewSession& command) {
  const SessionId id = tree.caller.session;
  if (id == 0) return std::unexpected(EINVAL);
  std::vector<InodeNumber> open_inodes = command.open_inodes;
  std::ranges::sort(open_inodes);
  SessionTable sessions(tree);
  ServiceClock clock = sessions.advance_clock();
  RenewSession::Reply reply{.sequence = tree.get_unique_sequence(),
                            .feature_level = std::to_underlying(kFeatureLevel),
                            .loss_generation = tree.transaction.get_loss_generation()};
  for (const Session& session : sessions.get_open_sessions()) {
    reply.shortest_timeout_ms = std::min(reply.shortest_timeout_ms, session.timeout_ms);
    if (session.id != id) continue;
    Session renewed{id,          session.timeout_ms,   clock.elapsed_ms, command.observed_sequence,
                    open_inodes, session.polls_notices};
    renewed.open_inodes.resize(std::min(open_inodes.size(), sessions.get_inode_limit(session)));
    tree.store_record(make_key(KeyType::session, id), renewed);
  }

  std::set<SessionId> own_ids(command.ended_sessions.begin(), command.ended_sessions.end());
  own_ids.insert(id);
  reply.next_orphan = release_orphan_page(tree, command.first_orphan, [&](Orphan& orphan) {
    if (std::erase_if(orphan.holders, [&](SessionId holder) { return own_ids.contains(holder); }) > 0) {
      const bool is_open = std::ranges::binary_search(open_inodes, orphan.inode);
      // The session may have opened the file after it collected `open_inodes` and before the unlink.
      const bool is_recent = !is_open && orphan.unlink_sequence > command.observed_sequence;
      reply.has_recent_orphans |= is_recent;
      if (is_open || is_recent) orphan.holders.push_back(id);
      std::ranges::sort(orphan.holders);
    }
    sessions.remove_ended_holders(orphan);
  });
  if (reply.next_orphan == 0) {
    for (const SessionId ended : command.ended_sessions)
      tree.transaction.delete_key(make_key(KeyType::expired_session, ended));
  }

  reply.has_obsolete_locks = delete_obsolete_records(tree, clock);
  clock.last_renewal = clock.tree_version = reply.sequence;
  store_clock(tree, clock);
  return reply;
}

FileResult<ExpireSessions::Reply> run_command(Tree& tree, const ExpireSessions& command) {
  SessionTable sessions(tree);
  ServiceClock clock = sessions.advance_clock();
  const bool has_obsolete_records = delete_obsolete_records(tree, clock);
  store_clock(tree, clock);
  const InodeNumber next_orphan =
      release_orphan_page(tree, command.first_orphan, [&](Orphan& orphan) { sessions.remove_ended_holders(orphan); });
  const bool is_finished = sessions.get_open_sessions().empty() && !has_obsolete_records &&
                           scan_from<Orphan>(tree, KeyType::orphan, 0, 1).empty();
  ExpireSessions::Reply reply{next_orphan, is_finished, clock.last_renewal};
  for (const SessionId id : command.checked_sessions | std::views::take(kMaxSessionCount)) {
    if (!std::ranges::binary_search(sessions.get_open_sessions(), id, {}, &Session::id))
      reply.ended_sessions.push_back(id);
    if (reply.ended_sessions.size() == kMaxExemptEndedSessionCount && !has_ample_space(tree)) break;
  }
  return reply;
}

FileResult<EmptyReply> run_command(Tree& tree, const CloseSession&) {
  if (tree.caller.session == 0) return std::unexpected(EINVAL);
  tree.transaction.delete_key(make_key(KeyType::session, tree.caller.session));
  release_orphan_page(tree, 0, [&](Orphan& orphan) { std::erase(orphan.holders, tree.caller.session); });
  ServiceClock clock = load_clock(tree);
  clock.next_locked_inode = clock.next_held_inode = kRootInode;
  delete_obsolete_records(tree, clock);
  store_clock(tree, clock);
  return EmptyReply{};
}

}  // namespace fhv::file
