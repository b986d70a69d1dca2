#include "gateway/fuse/notices.h"

#include "gateway/fuse/attribute_sync.h"
#include "gateway/fuse/directory_paths.h"
#include "gateway/fuse/grants.h"

namespace fhv::file {
namespace {

// Bounds the steps that can depend on the client which awaits the acknowledgement. They continue afterwards.
constexpr Duration kDependentStepTimeout = 2s;
constexpr Duration kRenameCheckInterval = 1ms;
constexpr Duration kAttachmentTimeout = 1s;

Task<> apply_file_update(MountState& mount, Update update) {
  const InodePointer file = record_attributes(mount, update.attributes);
  if (file->is_open()) {
    co_await wait_for_exact_size(mount, file, get_time() + (update.may_acquire ? kDependentStepTimeout : 0s));
    if (!file->size.former_values.empty()) co_await wait_for_barrier(mount, file);
  }
  if (mount.options.cache_timeout > 0s) mount.channel.invalidate_attributes(file->inode);
}

Task<Done> run_relocation(MountState& mount, InodePointer directory, std::string name) {
  co_await relocate_directory(mount, std::move(directory), std::move(name));
  co_return Done{};
}

Task<> apply_directory_update(MountState& mount, Update update) {
  const InodePointer directory = mount.inodes.find_inode(update.attributes.inode);
  if (!directory) co_return;
  const Future<Done> relocation = start_task(mount.handlers, run_relocation(mount, directory, update.name));
  const Instant deadline = get_time() + kDependentStepTimeout;
  // This mount's own rename blocks the probe, and can be waiting for the other client's acknowledgement.
  while (!relocation.is_ready() && mount.directory_rename_count == 0 && get_time() < deadline) {
    co_await relocation.wait_for(kRenameCheckInterval);
  }
}

Task<> handle_update(MountState& mount, Update update, AcknowledgeUpdate acknowledgement) {
  if (S_ISDIR(update.attributes.mode)) {
    co_await apply_directory_update(mount, update);
  } else {
    co_await apply_file_update(mount, update);
  }
  // The next generation sends a new notice.
  for (RetryDelay delay; mount.session.get_generation() == acknowledgement.generation; co_await delay.wait()) {
    const FileResult<EmptyReply> reply = co_await mount.session.execute({}, acknowledgement);
    if (reply) break;
  }
}

// A change whose client has ended together with the previous generation causes no update.
Task<> refresh_open_files(MountState& mount) {
  const std::vector<InodePointer> files = mount.inodes.list_inodes();
  for (const InodePointer& file : files) {
    if (!file->is_open()) continue;
    const auto reply = co_await mount.session.execute({}, GetAttributes{file->inode});
    if (reply) record_attributes(mount, reply->attributes);
  }
}

void dispatch_notice(MountState& mount, Generation generation, const Notice& notice) {
  const auto* recall = std::get_if<Recall>(&notice.event);
  const InodePointer file =
      mount.inodes.find_inode(recall != nullptr ? recall->inode : std::get<Update>(notice.event).attributes.inode);
  if (!file || !file->is_open()) ++mount.closed_file_notice_count;
  mount.handlers.spawn(recall != nullptr
                           ? handle_recall(mount, *recall)
                           : handle_update(mount, std::get<Update>(notice.event), {generation, notice.id}));
}

}  // namespace

Task<> run_notice_polls(MountState& mount) {
  PollNotices command;
  TaskScope refresh;
  for (RetryDelay delay;;) {
    const auto reply = co_await mount.session.execute({}, command);
    if (!reply) {
      co_await delay.wait();
      std::ignore = co_await mount.session.get_client().get_volume().wait_until_attached(kAttachmentTimeout);
      continue;
    }
    delay = {};
    mount.may_keep_change_locks = reply->supports_change_locks;
    if (reply->generation != command.generation) {
      command = {reply->generation};
      refresh.cancel();
      refresh.spawn(refresh_open_files(mount));
    }
    for (const Notice& notice : reply->notices) {
      command.last_notice_id = notice.id;
      dispatch_notice(mount, reply->generation, notice);
    }
  }
}

}  // namespace fhv::file
