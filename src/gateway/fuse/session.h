#pragma once

#include <functional>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "client/file_client.h"
#include "io/scoped_amount.h"
#include "volume/request_class.h"

namespace fhv::file {

// The reply to a thread's previous request. The next request can use it if both must belong to one system call.
struct ThreadReply {
  enum class Type : std::uint8_t { lookup, getattr };
  Type type = Type::lookup;
  Attributes attributes;
};

// A mount's session in the volume. It renews the session, reports the open files, and replaces a fenced session.
// The mount of a snapshot has none.
class MountSession {
 public:
  // `handle_fence` is called at each change of get_grant_epoch.
  MountSession(FileClient client, Duration timeout, std::function<void()> handle_fence);

  Task<FileResult<void>> start();
  Task<> close();

  // Changes when the session turns out to have ended, and with it its locks and grants, or when an accepted loss may
  // have changed the files under those grants.
  std::uint64_t get_grant_epoch() const { return grant_epoch_; }

  // Fails with kSessionFenced, and has no effect, if `epoch` has ended. `awaits_outcome` is as in IoCall.
  template <typename Request>
  Task<FileResult<typename Request::Reply>> execute_in_epoch(std::uint64_t epoch, Caller caller, Request command,
                                                             Bytes payload = {}, bool awaits_outcome = false) {
    constexpr bool kChangesGrant =
        std::is_same_v<Request, AcquireCapability> || std::is_same_v<Request, ReleaseCapabilities>;
    constexpr bool kMayRelyOnLocks = (Request::kIsMutation && !kChangesGrant) || std::is_same_v<Request, Read>;
    std::optional<ScopedAmount> acquisition;
    if constexpr (std::is_same_v<Request, AcquireCapability>) {
      while (acquisition_count_ == kMaxAcquisitionCount) co_await acquisition_ended_.wait();
      acquisition.emplace(acquisition_count_, 1, acquisition_ended_);
    }
    if (const FileResult<void> opened = co_await ensure_open(); !opened) co_return std::unexpected(opened.error());
    if (epoch != grant_epoch_) co_return std::unexpected(kSessionFenced);
    if (kMayRelyOnLocks && has_lost_locks_) co_return std::unexpected(EIO);
    if constexpr (requires { command.inode; }) {
      // Attributes stay readable, so that the file's path still resolves.
      const bool uses_content = !std::is_same_v<Request, GetAttributes>;
      if (uses_content && stale_inodes_.contains(command.inode)) co_return std::unexpected(ESTALE);
    }
    caller.session = id_;
    caller.first_session = ended_first_id_;
    if (id_ != 0) caller.loss_generation = loss_generation_;
    auto reply = co_await (awaits_outcome ? resending_client_ : client_).execute(caller, std::move(command), payload);
    if (!reply && reply.error() == kChangesLost) {
      request_renewal();  // Its reply starts the next epoch.
      if (epoch == grant_epoch_) co_await renewal_ended_.wait();
      co_return std::unexpected(kSessionFenced);
    }
    if (!reply && reply.error() == kSessionFenced) record_fence(caller.session);
    co_return reply;
  }

  // Runs `command` in the current epoch, and again in the next one if that has ended.
  template <typename Request>
  Task<FileResult<typename Request::Reply>> execute(Caller caller, Request command) {
    while (true) {
      const std::uint64_t epoch = grant_epoch_;
      auto reply = co_await execute_in_epoch(epoch, caller, command);
      const bool may_be_lost = !Request::kIsMutation && epoch != grant_epoch_;
      if (reply ? !may_be_lost : reply.error() != kSessionFenced) co_return reply;
    }
  }

  // Frees the file at once unless it is open, here or possibly on another mount.
  Task<FileResult<Remove::Reply>> execute_remove(Caller caller, Remove command);
  // Arranges for the release of a file that a Remove or a Rename retained.
  void add_orphan(InodeNumber inode);

  SessionId get_id() const { return id_; }
  const FileClient& get_client() const { return client_; }
  Generation get_generation() const { return client_.get_volume().get_configuration().generation; }
  // While set, reads and mutations fail with EIO, since a lock on one file may protect any other.
  void set_lost_locks(bool has_lost_locks) { has_lost_locks_ = has_lost_locks; }

  bool can_open_file() const { return open_counts_.size() + pending_creates_.size() < kMaxOpenInodeCount; }
  // Call it before the command that opens the file, so that no later report omits it.
  void add_open_file(InodeNumber inode) { ++open_counts_[inode]; }
  void remove_open_file(InodeNumber inode);
  // Call it after add_open_file. Fails with ESTALE unless the volume keeps `inode` for as long as it is open.
  Task<FileResult<Attributes>> confirm_open_file(InodeNumber inode);
  // Runs `command`, and on success calls add_open_file.
  Task<FileResult<EntryReply>> create_open_file(Caller caller, Create command);

  // The kernel checks a file's permissions in the same system call just before it opens it, so the open needs no round
  // trip of its own, provided that the open files have not been reported since that read began.
  std::uint64_t get_lookup_epoch() const { return lookup_epoch_; }
  void record_reply(pid_t thread, std::uint64_t start_epoch, ThreadReply reply);
  // Call it for every request of `thread`.
  std::optional<ThreadReply> take_reply(pid_t thread);

 private:
  static constexpr std::size_t kMaxListedInodeCount = 256;
  // An acquisition keeps its slot until another mount has written back and released the file. The remaining slots let
  // this mount do the same for that one.
  static constexpr std::size_t kMaxAcquisitionCount = kMaxDataMutationCount - 512;

  Task<FileResult<void>> ensure_open();
  Task<Done> open_session();
  void record_fence(SessionId session);
  void request_renewal();
  Task<> run_renewals();
  Task<> renew();
  std::vector<InodeNumber> list_open_inodes();
  void invalidate_lookups();

  const FileClient client_;
  const FileClient resending_client_ = client_.require_known_outcome();
  const Duration timeout_;
  const std::function<void()> handle_fence_;
  SessionId id_ = 0;
  SessionId previous_id_ = 0;     // As in OpenSession.
  SessionId ended_first_id_ = 0;  // For Caller::first_session.
  std::optional<Future<Done>> opening_;
  int open_error_ = 0;
  bool has_lost_locks_ = false;
  std::uint64_t grant_epoch_ = 0;
  Generation loss_generation_ = 0;
  std::size_t acquisition_count_ = 0;
  Signal acquisition_ended_;

  std::unordered_map<InodeNumber, std::size_t> open_counts_;
  std::unordered_set<InodeNumber> open_orphans_;
  // The files that were open during a restore. Their offsets and cached pages belong to the discarded content, and the
  // kernel shares those pages between handles, so each is unusable until its last handle is closed.
  std::unordered_set<InodeNumber> stale_inodes_;
  std::uint64_t observed_sequence_ = 0;
  std::multiset<std::uint64_t> pending_creates_;  // `observed_sequence_` at the start of each.
  std::vector<SessionId> ended_sessions_;         // As in RenewSession.
  InodeNumber next_orphan_ = 0;
  Duration shortest_timeout_ = timeout_;  // Of the volume's sessions.
  bool is_renewing_ = false;
  bool is_renewal_refused_ = false;  // For lack of space.
  Signal renewal_ended_;
  bool is_renewal_due_ = false;
  Signal renewal_requested_;

  std::unordered_map<pid_t, ThreadReply> replies_;
  std::uint64_t lookup_epoch_ = 0;
  std::set<std::uint64_t> pending_removals_;  // Each is identified by the lookup epoch that it started.
  Signal removal_ended_;
  TaskScope scope_;
};

}  // namespace fhv::file
