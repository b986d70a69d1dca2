#include "gateway/fuse/session.h"

#include "base/log.h"

namespace fhv::file {
namespace {

constexpr int kRenewalsPerTimeout = 4;
// Lets one renewal release many files, and lets a system call that has looked up a replaced file finish with it.
constexpr Duration kMinRenewalInterval = 20ms;
constexpr Duration kCloseTimeout = 2s;

}  // namespace

MountSession::MountSession(FileClient client, Duration timeout, std::function<void()> handle_fence)
    : client_(std::move(client)), timeout_(timeout), handle_fence_(std::move(handle_fence)) {}

Task<FileResult<void>> MountSession::start() {
  const FileResult<void> opened = co_await ensure_open();
  if (!opened) co_return opened;
  co_await renew();
  scope_.spawn(run_renewals());
  co_return opened;
}

Task<> MountSession::close() {
  scope_.cancel();
  if (id_ != 0) co_await await_with_timeout(client_.execute({.session = id_}, CloseSession{}), kCloseTimeout);
}

Task<FileResult<void>> MountSession::ensure_open() {
  if (id_ != 0 || client_.is_snapshot()) co_return FileResult<void>{};
  if (!opening_ || opening_->is_ready()) opening_ = start_task(scope_, open_session());
  co_await *opening_;
  co_return id_ != 0 ? FileResult<void>{} : std::unexpected(open_error_);
}

Task<Done> MountSession::open_session() {
  const auto timeout_ms = static_cast<std::uint32_t>(timeout_ / 1ms);
  auto session = co_await client_.execute({}, OpenSession{timeout_ms, previous_id_, /*polls_notices=*/true});
  if (!session && session.error() == kTreeRestored) {
    for (const auto& [inode, count] : open_counts_) stale_inodes_.insert(inode);
    previous_id_ = 0;
    session = co_await client_.execute({}, OpenSession{timeout_ms, previous_id_, /*polls_notices=*/true});
  }
  id_ = session.value_or(0);
  // A session that was opened unknowingly expires, so to a waiting command this is a refusal.
  open_error_ = session || session.error() == kOutcomeUnknown ? kRefused : session.error();
  co_return Done{};
}

void MountSession::record_fence(SessionId session) {
  if (session != id_) return;
  log_message(LogLevel::warning,
              "mount session {} was fenced by a restore, or after {} ms without a renewal; starting a new session",
              session, timeout_ / 1ms);
  previous_id_ = std::exchange(id_, 0);
  if (ended_first_id_ == 0) ended_first_id_ = session;
  ended_sessions_.push_back(session);
  next_orphan_ = 0;
  ++grant_epoch_;
  handle_fence_();
}

void MountSession::request_renewal() {
  is_renewal_due_ = true;
  renewal_requested_.notify_all();
}

Task<> MountSession::run_renewals() {
  while (true) {
    const Duration interval = std::min<Duration>(shortest_timeout_ / kRenewalsPerTimeout, kMaxRenewalIntervalMs * 1ms);
    if (!is_renewal_due_) co_await renewal_requested_.wait_for(interval - kMinRenewalInterval);
    if (next_orphan_ == 0) co_await sleep_for(kMinRenewalInterval);
    is_renewal_due_ = false;
    if (co_await ensure_open()) co_await renew();
  }
}

Task<> MountSession::renew() {
  const Caller caller{.session = id_};
  invalidate_lookups();
  if (client_.is_snapshot()) co_return;
  // The list lacks the files of the creates in progress, so no file may be released that was unlinked after they began.
  const RenewSession command{list_open_inodes(),
                             pending_creates_.empty() ? observed_sequence_ : *pending_creates_.begin(), next_orphan_,
                             ended_sessions_};
  is_renewing_ = true;
  const auto reply = co_await resending_client_.execute(caller, command);
  is_renewing_ = false;
  renewal_ended_.notify_all();
  if (!reply && reply.error() == kSessionFenced) record_fence(caller.session);
  const bool was_refused = std::exchange(is_renewal_refused_, !reply && reply.error() == ENOSPC);
  if (is_renewal_refused_ && !was_refused) {
    log_message(LogLevel::warning, "mount session {} is not renewed: a node of file tree {} has exhausted its reserve",
                caller.session, client_.get_name());
  }
  if (!reply || caller.session != id_) co_return;
  observed_sequence_ = reply->sequence;
  next_orphan_ = reply->next_orphan;
  if (next_orphan_ == 0) ended_sessions_.clear();
  shortest_timeout_ = std::min<Duration>(timeout_, reply->shortest_timeout_ms * 1ms);
  is_renewal_due_ |= reply->has_recent_orphans || reply->has_obsolete_locks || next_orphan_ != 0;
  if (std::exchange(loss_generation_, reply->loss_generation) == reply->loss_generation) co_return;
  ++grant_epoch_;
  handle_fence_();
}

std::vector<InodeNumber> MountSession::list_open_inodes() {
  std::vector<InodeNumber> inodes;
  inodes.reserve(open_counts_.size());
  for (const auto& [inode, count] : open_counts_) inodes.push_back(inode);
  return inodes;
}

void MountSession::remove_open_file(InodeNumber inode) {
  if (--open_counts_.at(inode) > 0) return;
  open_counts_.erase(inode);
  stale_inodes_.erase(inode);
  if (open_orphans_.erase(inode) > 0) add_orphan(inode);
}

void MountSession::add_orphan(InodeNumber inode) {
  if (open_counts_.contains(inode)) {
    open_orphans_.insert(inode);
  } else {
    request_renewal();
  }
}

Task<FileResult<Remove::Reply>> MountSession::execute_remove(Caller caller, Remove command) {
  if (open_counts_.size() <= kMaxListedInodeCount) command.open_inodes = list_open_inodes();
  invalidate_lookups();
  const auto pending = pending_removals_.insert(lookup_epoch_).first;
  FileResult<Remove::Reply> reply = co_await execute(std::move(caller), std::move(command));
  pending_removals_.erase(pending);
  invalidate_lookups();
  removal_ended_.notify_all();
  // Any other orphan waits for the other mounts' periodic renewals anyway.
  if (reply && open_counts_.contains(reply->orphan)) add_orphan(reply->orphan);
  co_return reply;
}

Task<FileResult<Attributes>> MountSession::confirm_open_file(InodeNumber inode) {
  // The removals and the renewal in progress do not list the file, and a read can overtake them.
  const std::uint64_t epoch = lookup_epoch_;
  while (!pending_removals_.empty() && *pending_removals_.begin() <= epoch) co_await removal_ended_.wait();
  auto reply = co_await execute({}, GetAttributes{inode, /*is_opening=*/true});
  if (reply && reply->attributes.link_count == 0) {
    if (is_renewing_) co_await renewal_ended_.wait();
    reply = co_await execute({}, GetAttributes{inode, /*is_opening=*/true});
  }
  if (!reply) co_return std::unexpected(reply.error());
  co_return reply->attributes;
}

Task<FileResult<EntryReply>> MountSession::create_open_file(Caller caller, Create command) {
  const auto pending = pending_creates_.insert(observed_sequence_);
  FileResult<EntryReply> reply = co_await execute(std::move(caller), std::move(command));
  pending_creates_.erase(pending);
  if (reply) add_open_file(reply->attributes.inode);
  co_return reply;
}

void MountSession::invalidate_lookups() {
  ++lookup_epoch_;
  replies_.clear();
}

void MountSession::record_reply(pid_t thread, std::uint64_t start_epoch, ThreadReply reply) {
  // Thread 0 stands for every caller outside the mount's PID namespace.
  if (thread != 0 && start_epoch == lookup_epoch_ && pending_removals_.empty()) replies_[thread] = reply;
}

std::optional<ThreadReply> MountSession::take_reply(pid_t thread) {
  const auto node = replies_.extract(thread);
  return node ? std::optional(node.mapped()) : std::nullopt;
}

}  // namespace fhv::file
