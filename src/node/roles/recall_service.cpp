#include "node/roles/recall_service.h"

#include <list>

#include "base/metrics.h"
#include "node/roles/owner_role.h"
#include "node/volume_table.h"
#include "volume/file/capabilities.h"

namespace fhv {
namespace {

// While a request waits for a mount, the owner ends the expired sessions this often.
constexpr Duration kExpiryInterval = 500ms;
// A connection stops reading at 128 MiB of running requests, so those that wait for mounts must not use all of that.
// Each tree may take half of what the other trees leave.
constexpr std::size_t kMaxDelayedBytes = 112 * kMiB;
// Beyond this many delayed bytes of its tree, a write that has run leaves the wait for its updates to the client.
constexpr std::size_t kMaxUpdateDelayedBytes = 16 * kMiB;
constexpr std::size_t kMaxNoticesPerReply = 1024;

}  // namespace

// One generation of a tree.
struct RecallService::TreeState {
  struct Mailbox {
    std::map<std::uint64_t, std::pair<file::Notice, FileCall*>> notices;  // By id, each with its sender.
    Signal posted;
  };

  TreeState(RecallService& service, const Target& target) : service(service), target(target) {}
  ~TreeState() { service.trees_.erase({target.volume, target.generation}); }

  Task<> watch_generation() {
    while (true) {
      Volume* volume = service.volumes_.find_volume(target.volume);
      if (volume == nullptr || volume->get_configuration().generation != target.generation) break;
      if (volume->get_owner() == nullptr || !volume->get_owner()->is_serving()) break;
      co_await volume->get_change_signal().wait_for(file::kNoticePollDurationMs * 1ms);
    }
    has_ended = true;
    for (auto& [session, mailbox] : mailboxes) mailbox.posted.notify_all();
    progress.notify_all();
  }

  RecallService& service;
  const Target target;
  bool has_ended = false;
  std::map<file::SessionId, Mailbox> mailboxes;
  // The calls that conflict with a capability, by inode and in order of arrival. Only the first one recalls.
  std::map<file::InodeNumber, std::list<FileCall*>> queues;
  std::size_t delayed_bytes = 0;  // Its part of RecallService::delayed_bytes_.
  Instant next_expiry_time;
  RequestId expiry_id{draw_id<ClientId>()};
  Signal progress;
  TaskScope scope;
};

// One request for a file tree.
class RecallService::FileCall {
 public:
  FileCall(RecallService& service, IoRequest request, file::SessionId session, Executor execute)
      : service_(service), request_(std::move(request)), session_(session), execute_(std::move(execute)) {}
  FileCall(const FileCall&) = delete;
  ~FileCall() {
    withdraw_notices();
    leave_queue();
    end_delay();
  }

  template <typename Command>
  static Task<Result<IoReply>> serve_command(RecallService& service, IoRequest request, file::SessionId session,
                                             Command command, Executor execute) {
    FileCall call(service, std::move(request), session, std::move(execute));
    call.prepare_command(command);
    Result<IoReply> reply = co_await call.execute_after_recalls();
    if (!reply) co_return reply;
    auto response = decode<file::FileResponse<typename Command::Reply>>(reply->result);
    if (!response || !response->reply) co_return reply;
    call.observe_command(command);
    if constexpr (std::is_same_v<Command, file::PollNotices>) {
      response->reply->notices = co_await call.wait_for_notices(command);
      reply->result = encode(*response);
    } else if (!response->pending_updates.empty() && call.start_delay(kMaxUpdateDelayedBytes)) {
      const bool is_delivered = co_await call.deliver_updates(response->pending_updates);
      if (is_delivered) response->pending_updates.clear();
      reply->result = encode(*response);
    }
    co_return reply;
  }

 private:
  void prepare_command(const auto&) {}
  // Otherwise readers could take turns in acquiring, and starve a writer.
  void prepare_command(const file::AcquireCapability& command) {
    const std::shared_ptr<TreeState> tree = service_.find_tree(request_.target);
    if (tree && command.request.required >= file::Capability::read && tree->queues.contains(command.inode)) {
      join_queue(command.inode);
    }
  }

  void observe_command(const auto&) {}
  void observe_command(const file::ReleaseCapabilities& command) {
    for (const auto& release : command.releases) {
      complete_notices(session_, [&](const file::Notice& notice) {
        const auto* recall = std::get_if<file::Recall>(&notice.event);
        return recall != nullptr && recall->inode == release.inode && recall->grant <= release.grant;
      });
    }
  }
  void observe_command(const file::AcknowledgeUpdate& command) {
    if (command.generation != request_.target.generation) return;
    complete_notices(session_, [&](const file::Notice& notice) { return notice.id == command.notice_id; });
  }
  void observe_command(const file::CloseSession&) {
    complete_notices(session_, [](const file::Notice&) { return true; });
  }

  Task<Result<IoReply>> execute_after_recalls() {
    static Metric& recall_count =
        get_metric(MetricType::counter, "fhv_file_recalls_total", "Capabilities recalled from mounts of file trees.");
    for (bool has_recalled = false;;) {
      while (queued_inode_ != 0 && tree_->queues.at(queued_inode_).front() != this) co_await woken_.wait();
      Result<IoReply> reply = co_await execute_(request_);
      const auto conflict = reply ? std::nullopt : file::find_capability_conflict(reply.error());
      if (!conflict || conflict->inode != queued_inode_) leave_queue();
      if (!conflict) co_return reply;
      if (queued_inode_ == 0) {
        if (!start_delay(kMaxDelayedBytes)) {
          co_return make_error(ErrorCode::busy, "writes of {} bytes already wait for mounts to release their files",
                               service_.delayed_bytes_);
        }
        join_queue(conflict->inode);
      } else if (conflict->has_change_lock && has_recalled) {
        move_to_back();  // The lock's holder can be waiting for any call behind this one.
      }
      has_recalled = tree_->queues.at(queued_inode_).front() == this;
      if (!has_recalled) continue;
      recall_count += static_cast<std::int64_t>(conflict->holders.size());
      for (const auto& holder : conflict->holders) {
        post_notice(holder.session, {.event = file::Recall{conflict->inode, holder.grant}});
      }
      co_await wait_for_mounts();  // If the generation ends, the pipeline refuses the next attempt.
    }
  }

  // Yields false if the generation ends first.
  Task<bool> deliver_updates(const std::vector<file::PendingUpdate>& updates) {
    for (const file::PendingUpdate& pending : updates) {
      for (const file::SessionId session : pending.sessions) post_notice(session, {.event = pending.update});
    }
    return wait_for_mounts();
  }

  Task<std::vector<file::Notice>> wait_for_notices(file::PollNotices command) {
    const std::uint64_t last_id = command.generation == request_.target.generation ? command.last_notice_id : 0;
    TreeState::Mailbox& mailbox = get_tree().mailboxes[session_];
    const Instant deadline = get_time() + file::kNoticePollDurationMs * 1ms;
    // A mount learns of a new generation at once.
    while (command.generation == request_.target.generation && !tree_->has_ended && get_time() < deadline &&
           mailbox.notices.upper_bound(last_id) == mailbox.notices.end()) {
      co_await mailbox.posted.wait_until(deadline);
    }
    std::vector<file::Notice> notices;
    for (auto entry = mailbox.notices.upper_bound(last_id);
         entry != mailbox.notices.end() && notices.size() < kMaxNoticesPerReply; ++entry) {
      notices.push_back(entry->second.first);
    }
    co_return notices;
  }

  // Yields true once each notice is answered or its session has ended, and false if the generation ends first.
  Task<bool> wait_for_mounts() {
    Instant expiry_time = get_time() + kExpiryInterval;
    while (!posted_notices_.empty() && !tree_->has_ended) {
      co_await tree_->progress.wait_until(expiry_time);
      if (get_time() < expiry_time) continue;
      if (get_time() >= tree_->next_expiry_time) co_await expire_sessions();
      expiry_time = get_time() + kExpiryInterval;
    }
    const bool is_complete = posted_notices_.empty();
    withdraw_notices();
    co_return is_complete;
  }

  Task<> expire_sessions() {
    tree_->next_expiry_time = get_time() + kExpiryInterval;
    ++tree_->expiry_id.number;
    file::ExpireSessions command;
    for (const auto& [session, mailbox] : tree_->mailboxes) {
      if (!mailbox.notices.empty()) command.checked_sessions.push_back(session);
    }
    IoRequest request{.target = request_.target,
                      .client = tree_->expiry_id.client,
                      .request_id = tree_->expiry_id,
                      .command = encode(file::FileRequest{{}, std::move(command)})};
    const Result<IoReply> reply = co_await execute_(std::move(request));
    if (!reply) co_return;
    const auto response = decode<file::FileResponse<file::ExpireSessions::Reply>>(reply->result);
    if (!response || !response->reply) co_return;
    for (const file::SessionId session : response->reply->ended_sessions) {
      complete_notices(session, [](const file::Notice&) { return true; });
    }
  }

  TreeState& get_tree() {
    if (!tree_) tree_ = service_.get_tree(request_.target);
    return *tree_;
  }

  void post_notice(file::SessionId session, file::Notice notice) {
    const std::uint64_t id = notice.id = ++service_.last_notice_id_;
    TreeState::Mailbox& mailbox = get_tree().mailboxes[session];
    mailbox.notices.try_emplace(id, std::move(notice), this);
    mailbox.posted.notify_all();
    posted_notices_.emplace(id, session);
  }

  void complete_notices(file::SessionId session, const std::function<bool(const file::Notice&)>& is_complete) {
    const std::shared_ptr<TreeState> tree = service_.find_tree(request_.target);
    if (!tree || !tree->mailboxes.contains(session)) return;
    std::erase_if(tree->mailboxes.at(session).notices, [&](const auto& entry) {
      const auto& [notice, sender] = entry.second;
      if (!is_complete(notice)) return false;
      sender->posted_notices_.erase(notice.id);
      if (sender->posted_notices_.empty()) tree->progress.notify_all();
      return true;
    });
  }

  void withdraw_notices() {
    for (const auto& [id, session] : std::exchange(posted_notices_, {})) tree_->mailboxes.at(session).notices.erase(id);
  }

  // Counts the payload as delayed. Returns false instead if that would exceed the tree's share or `max_tree_bytes`.
  bool start_delay(std::size_t max_tree_bytes) {
    const std::size_t byte_count = request_.data.size();
    if (byte_count == 0) return true;
    const std::size_t tree_bytes = get_tree().delayed_bytes;
    if (tree_bytes + byte_count > max_tree_bytes ||
        service_.delayed_bytes_ + tree_bytes + byte_count > kMaxDelayedBytes)
      return false;
    delayed_bytes_ = byte_count;
    tree_->delayed_bytes += byte_count;
    service_.delayed_bytes_ += byte_count;
    return true;
  }

  void end_delay() {
    if (delayed_bytes_ == 0) return;
    tree_->delayed_bytes -= delayed_bytes_;
    service_.delayed_bytes_ -= std::exchange(delayed_bytes_, 0);
  }

  void join_queue(file::InodeNumber inode) {
    get_tree().queues[inode].push_back(this);
    queued_inode_ = inode;
  }

  // Precondition: this call is the first of its queue.
  void move_to_back() {
    std::list<FileCall*>& queue = tree_->queues.at(queued_inode_);
    queue.splice(queue.end(), queue, queue.begin());
    queue.front()->woken_.notify_all();
  }

  void leave_queue() {
    if (queued_inode_ == 0) return;
    const auto queue = tree_->queues.find(std::exchange(queued_inode_, 0));
    end_delay();
    queue->second.remove(this);
    if (queue->second.empty()) {
      tree_->queues.erase(queue);
    } else {
      queue->second.front()->woken_.notify_all();
    }
  }

  RecallService& service_;
  const IoRequest request_;
  const file::SessionId session_;
  const Executor execute_;
  std::shared_ptr<TreeState> tree_;
  file::InodeNumber queued_inode_ = 0;
  std::size_t delayed_bytes_ = 0;
  std::map<std::uint64_t, file::SessionId> posted_notices_;  // The receivers of the unanswered ones, by id.
  Signal woken_;
};

std::shared_ptr<RecallService::TreeState> RecallService::find_tree(const Target& target) const {
  const auto entry = trees_.find({target.volume, target.generation});
  return entry != trees_.end() ? entry->second.lock() : nullptr;
}

std::shared_ptr<RecallService::TreeState> RecallService::get_tree(const Target& target) {
  if (std::shared_ptr<TreeState> tree = find_tree(target)) return tree;
  auto tree = std::make_shared<TreeState>(*this, target);
  trees_[{target.volume, target.generation}] = tree;
  tree->scope.spawn(tree->watch_generation());
  return tree;
}

Task<Result<IoReply>> RecallService::serve_request(IoRequest request, Executor execute) {
  const Volume* volume = volumes_.find_volume(request.target.volume);
  if (volume == nullptr || volume->get_configuration().properties.kind != VolumeKind::file ||
      !request.snapshot_command.empty() || request.command.size() > file::kMaxCommandSize) {
    return execute(std::move(request));
  }
  Result<file::FileRequest> decoded = decode<file::FileRequest>(request.command);
  if (!decoded) return execute(std::move(request));
  return std::visit(
      [&]<typename Command>(Command& command) {
        if constexpr (Command::kIsMutation || file::kIsNoticeCommand<Command>) {
          return FileCall::serve_command(*this, std::move(request), decoded->caller.session, std::move(command),
                                         std::move(execute));
        } else {
          return execute(std::move(request));
        }
      },
      decoded->command);
}

}  // namespace fhv
