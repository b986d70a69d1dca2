#include "simulation/shared_tree.h"

#include <sys/stat.h>

#include "simulation/nfs_client.h"

namespace fhv::simulation {

using namespace file;

namespace {

constexpr const char* kTreeName = "modelled-tree";
constexpr std::size_t kMountCount = 3;
constexpr std::uint32_t kTimeoutCountPerRun = 20;
constexpr int kRenewalsPerTimeout = 4;

Bytes encode_number(std::uint64_t value) { return Bytes::copy_from(fmt::format("{:020}", value)); }

}  // namespace

struct SharedTree::Session {
  // Repeats a command that was refused. Yields nothing once the session has ended, and after a violation.
  template <typename Command>
  Task<std::optional<typename Command::Reply>> execute(Command command, Bytes data = {}) {
    for (; !has_ended; co_await sleep_for(kRetryDelay)) {
      co_await sleep_until(resume_time);
      const Caller caller{.session = id};
      FileResult<typename Command::Reply> reply = co_await tree.execute(caller, command, data);
      if (reply) co_return std::move(*reply);
      const int error_number = reply.error();
      if (error_number == kRefused || error_number == ENOSPC || (error_number == EIO && !Command::kIsMutation))
        continue;
      has_ended = true;
      if (error_number == kSessionFenced)
        report.increment_counter("sessions.fenced_requests");
      else
        report.record_violation("command fails in a session: {} with errno {}", typeid(Command).name(), error_number);
    }
    co_return std::nullopt;
  }

  // As in a frozen process, requests that were sent continue.
  void pause_sometimes(Simulator& random) {
    if (random.draw_chance(0.05)) resume_time = get_time() + random.draw_duration(timeout / 2, 3 * timeout);
  }

  const FileClient tree;
  Report& report;
  const Duration timeout{};
  SessionId id = 0;
  bool has_ended = false;
  Instant resume_time = Instant::min();
  GrantId grant = 0;
  GrantId recalled_grant = 0;
  std::optional<std::uint64_t> cached_value;
  bool has_stale_cache = false;  // The session must then have ended.
  std::vector<InodeNumber> open_inodes;
};

VolumeProperties SharedTree::get_properties() const { return {.name = kTreeName, .kind = VolumeKind::file}; }

Task<> SharedTree::run_clients() {
  const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {1s});
  Session setup{FileClient(co_await open_until_success(*client, kTreeName)).require_known_outcome(), report_};
  const Create create{{kRootInode, "counter"}, S_IFREG};
  const SetExportRules rules{{make_nfs_export_rule()}};
  const std::optional<EntryReply> counter = co_await setup.execute(create);
  if (!counter || !co_await setup.execute(rules)) co_return;
  counter_inode_ = counter->attributes.inode;
  co_await setup.execute(Write{counter_inode_, 0}, encode_number(0));
  TaskScope clients;
  for (std::size_t index = 0; index < kMountCount; ++index) clients.spawn(run_mount());
  clients.spawn(run_nfs_client(caller_->get_transport(), random_, report_, setup.tree.get_volume().get_configuration(),
                               scenario_.fault_phase_duration / 100, is_stopping_));
  co_await clients.join();
}

Task<> SharedTree::run_mount() {
  const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {1s});
  const FileClient tree = FileClient(co_await open_until_success(*client, kTreeName)).require_known_outcome();
  while (!is_stopping_ && report_.violation.empty()) {
    Session session{tree, report_, std::min<Duration>(scenario_.fault_phase_duration / kTimeoutCountPerRun, 8s)};
    const OpenSession open{static_cast<std::uint32_t>(session.timeout / 1ms), SessionId{0}, /*polls_notices=*/true};
    session.id = (co_await session.execute(open)).value_or(0);
    sessions_.push_back(&session);
    TaskScope background;
    background.spawn(run_renewals(session));
    background.spawn(run_notices(session));
    while (!is_stopping_ && !session.has_ended) {
      co_await sleep_for(draw_jitter(scenario_.fault_phase_duration / 100));
      const std::array steps{&SharedTree::increment_counter, &SharedTree::cache_counter, &SharedTree::use_open_file,
                             &SharedTree::remove_open_file};
      co_await (this->*random_.draw_element(steps))(session);
      session.pause_sometimes(random_);
    }
    std::erase(sessions_, &session);
    co_await session.execute(CloseSession{});
  }
}

Task<> SharedTree::run_renewals(Session& session) {
  for (std::uint64_t observed_sequence = 0;; co_await sleep_for(session.timeout / kRenewalsPerTimeout)) {
    const bool must_fail = session.has_stale_cache;
    const RenewSession command{session.open_inodes, observed_sequence};
    const std::optional<RenewSession::Reply> reply = co_await session.execute(command);
    if (!reply) co_return;
    if (must_fail) report_.record_violation("stale cache in a live session: {}", session.id);
    observed_sequence = reply->sequence;
  }
}

Task<> SharedTree::run_notices(Session& session) {
  PollNotices poll;
  while (const std::optional<PollNotices::Reply> reply = co_await session.execute(poll)) {
    if (reply->generation != poll.generation) poll = {reply->generation};
    for (const Notice& notice : reply->notices) {
      poll.last_notice_id = notice.id;
      if (const Recall* recall = std::get_if<Recall>(&notice.event)) {
        session.recalled_grant = std::max(session.recalled_grant, recall->grant);
        if (session.grant <= session.recalled_grant) session.cached_value.reset();
        const ReleaseCapabilities release{{{recall->inode, recall->grant, /*keeps_attributes=*/true}}};
        if (co_await session.execute(release)) report_.increment_counter("sessions.recalls");
      } else {
        co_await session.execute(AcknowledgeUpdate{reply->generation, notice.id});
      }
    }
  }
}

Task<std::optional<std::uint64_t>> SharedTree::read_counter(Session& session) {
  const std::uint64_t min_value = *written_values_.rbegin();
  const std::optional<Read::Reply> reply = co_await session.execute(Read{counter_inode_, 0, kKiB});
  if (!reply) co_return std::nullopt;
  const std::uint64_t value = std::stoull(std::string(reply->data.view()));
  if (value < min_value) report_.record_violation("stale read in a session: {} after {}", value, min_value);
  co_return value;
}

Task<> SharedTree::increment_counter(Session& session) {
  const std::optional<LockReply> lock = co_await session.execute(SetLock{counter_inode_, {Lock::Type::exclusive}});
  if (!lock || lock->conflict) co_return;
  const std::optional<std::uint64_t> previous = co_await read_counter(session);
  if (!previous) co_return;
  session.pause_sometimes(random_);
  session.cached_value.reset();
  const std::uint64_t value = *previous + 1;
  if (!co_await session.execute(Write{counter_inode_, 0}, encode_number(value))) co_return;
  if (!written_values_.insert(value).second) report_.record_violation("lock held twice: two writes of {}", value);
  for (Session* other : sessions_) other->has_stale_cache |= other->cached_value.value_or(value) < value;
  report_.increment_counter("sessions.locked_writes");
  co_await session.execute(SetLock{counter_inode_, {Lock::Type::unlocked}});
}

Task<> SharedTree::cache_counter(Session& session) {
  session.cached_value.reset();
  const auto reply = co_await session.execute(AcquireCapability{counter_inode_, {Capability::read, Capability::read}});
  if (!reply) co_return;
  session.grant = reply->grant.id;
  const std::optional<std::uint64_t> value = co_await read_counter(session);
  if (session.grant > session.recalled_grant) session.cached_value = value;
}

// Opens a new file, or reads and perhaps closes the open one.
Task<> SharedTree::use_open_file(Session& session) {
  if (session.open_inodes.empty()) {
    const Create create{{kRootInode, fmt::format("open{}", ++file_count_)}, S_IFREG};
    const std::optional<EntryReply> created = co_await session.execute(create);
    if (!created) co_return;
    const InodeNumber inode = session.open_inodes.emplace_back(created->attributes.inode);
    co_await session.execute(Write{inode, 0}, encode_number(inode));
    removable_names_.push_back(create.entry.name);
    co_return;
  }
  const InodeNumber inode = session.open_inodes.front();
  const std::optional<Read::Reply> reply = co_await session.execute(Read{inode, 0, kKiB, DataAccess::opened});
  if (!reply) co_return;
  if (reply->data != encode_number(inode)) report_.record_violation("wrong content of an open file: inode {}", inode);
  if (reply->attributes.link_count == 0) report_.increment_counter("sessions.reads_of_unlinked_files");
  if (random_.draw_chance(0.3)) session.open_inodes.clear();
}

Task<> SharedTree::remove_open_file(Session& session) {
  if (removable_names_.empty()) co_return;
  const Remove command{{kRootInode, removable_names_.front()}};
  removable_names_.pop_front();
  co_await session.execute(command);
}

Task<> SharedTree::compare_content() {
  const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {1s});
  Session reader{FileClient(co_await open_until_success(*client, kTreeName)), report_};
  const std::optional<std::uint64_t> value = co_await read_counter(reader);
  if (value != written_values_.size() - 1) {
    report_.record_violation("wrong counter: {} after {} acknowledged increments", value.value_or(0),
                             written_values_.size() - 1);
  }
}

}  // namespace fhv::simulation
