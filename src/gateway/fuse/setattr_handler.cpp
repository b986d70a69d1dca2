// The kernel never ignores the reply to a setattr, and takes its size for a truncation. So the mount answers it under a
// capability that keeps other clients from changing the size, until the caller has returned.

#include "gateway/fuse/file_change.h"
#include "gateway/fuse/grants.h"
#include "gateway/fuse/size_callers.h"
#include "volume/file/permissions.h"

namespace fhv::file {
namespace {

// Clamps `time` to the range of Timestamp.
TimeChange convert_time_change(const timespec& time, bool uses_current_time) {
  constexpr std::int64_t kMaxSeconds = Duration::max() / 1s - 1;
  return {uses_current_time, std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds) * (1s / 1ns) + time.tv_nsec};
}

AttributeChanges convert_changes(const struct stat& status, int fields) {
  AttributeChanges changes;
  if ((fields & FUSE_SET_ATTR_MODE) != 0) changes.mode = status.st_mode;
  if ((fields & FUSE_SET_ATTR_UID) != 0) changes.uid = status.st_uid;
  if ((fields & FUSE_SET_ATTR_GID) != 0) changes.gid = status.st_gid;
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) changes.size = status.st_size;
  if ((fields & FUSE_SET_ATTR_ATIME) != 0) {
    changes.access_time = convert_time_change(status.st_atim, (fields & FUSE_SET_ATTR_ATIME_NOW) != 0);
  }
  if ((fields & FUSE_SET_ATTR_MTIME) != 0) {
    changes.modify_time = convert_time_change(status.st_mtim, (fields & FUSE_SET_ATTR_MTIME_NOW) != 0);
  }
  return changes;
}

void reply_changed_attributes(FuseRequest& request, CachedInode& file) {
  file.permissions = {get_permissions(file.latest)};
  file.changed.notify_all();
  reply_attributes(request, file.latest);
}

// Another mount needs a capability to lower its kernel's size, so this one lends its own. With cached pages it cannot:
// the kernel delays their writebacks until the reply, and the other mounts lower their sizes afterwards.
// Yields false if the mount has not got its capability back.
Task<bool> let_other_mounts_shrink(MountState& mount, FileChange& change) {
  CachedInode& file = *change.file;
  if (!file.cached_pages.empty()) co_return true;
  const auto reply = co_await mount.session.execute({}, AwaitUpdates{file.inode});
  if (!reply || !reply->is_shared || !file.cached_pages.empty()) co_return true;
  const PageBlock block(change.file, get_all_pages());
  change.pause();
  lower_grant(mount, file);
  const Instant deadline = get_time() + kHandoffTimeout;
  while (!mount.queued_releases.empty() && get_time() < deadline) co_await mount.releases_changed.wait_until(deadline);
  std::ignore = co_await mount.session.execute({}, AwaitUpdates{file.inode});
  for (RetryDelay delay;; co_await delay.wait()) {
    const FileResult<void> begun = co_await change.begin(GrantPurpose::pages);
    if (begun || begun.error() != kRefused) co_return begun.has_value();
    const Status attached = co_await mount.session.get_client().get_volume().wait_until_attached(kHandoffTimeout);
    if (!attached) co_return false;
  }
}

// After a failed asynchronous write beyond its size, the kernel truncates the open file to that size, and ignores the
// result. Yields true if `command` may be such a request, and would undo another client's change.
Task<bool> check_stale_rollback(const FuseRequest& request, const CachedInode& file, SetAttributes command) {
  if (command.access != DataAccess::opened || !command.changes.size || !file.is_stale_size(*command.changes.size)) {
    co_return false;
  }
  const SystemCall call = co_await request.mount.call_inspector.wait_for_call(request.get_thread());
  co_return !call.is_truncation();
}

Task<> change_regular_file(FuseRequest request, Caller caller, SetAttributes command) {
  MountState& mount = request.mount;
  FileChange change(mount, command.inode, FileChange::Type::resize);
  const InodePointer& file = change.file;
  FileResult<Attributes> reply = std::unexpected(kSessionFenced);
  std::uint64_t previous_size = 0;
  while (!reply && reply.error() == kSessionFenced) {
    const GrantPurpose purpose = command.changes.size ? GrantPurpose::change : GrantPurpose::pages;
    const FileResult<void> begun = co_await change.begin(purpose);
    if (!begun) co_return request.reply_status(begun);
    const bool may_be_rollback = co_await check_stale_rollback(request, *file, command);
    if (may_be_rollback) {
      co_await wait_for_sync(mount, file);
      file->forget_former_sizes();
      co_return request.reply_status(EINTR);
    }
    previous_size = file->latest.size;
    reply = co_await change.execute(caller, command);
  }
  if (!reply) co_return request.reply_status(reply);
  if (reply->size < previous_size) {
    const bool has_capability = co_await let_other_mounts_shrink(mount, change);
    if (!has_capability) co_return request.reply_status(EIO);
  }
  // Recent kernels drop the pages between their old size and a larger one, with any concurrent store.
  if (file->dirtying_handle_count > 0 || !boost::icl::is_empty(file->get_unrequested_pages()))
    co_await wait_for_sync(mount, file);
  while (file->size.is_raising) co_await file->changed.wait();

  KernelSize& size = file->size;
  size.has_failed_shrink = false;
  size.has_pending_shrink = size.upper_bound > file->latest.size;
  size.has_changed |= size.upper_bound != file->latest.size;
  size.lower_bound = size.upper_bound = file->latest.size;
  size.pending_setattr = record_size_caller(request, file->latest.size);
  file->forget_former_sizes();
  reply_changed_attributes(request, *file);
}

Task<> change_other_file(FuseRequest request, Caller caller, SetAttributes command) {
  const FileResult<Attributes> reply = co_await request.mount.session.execute(caller, command);
  if (!reply) co_return request.reply_status(reply);
  const InodePointer file = record_attributes(request.mount, *reply);
  while (file->is_probing) co_await file->changed.wait();
  reply_changed_attributes(request, *file);
}

Task<> set_attributes(FuseRequest request, InodeNumber inode, struct stat status, int fields, fuse_file_info file) {
  const SetAttributes command{inode, convert_changes(status, fields),
                              file.fh != 0 ? DataAccess::opened : DataAccess::by_mode};
  Caller caller =
      request.get_caller(command.changes.size ? KernelCheck::write_access : KernelCheck::ownership, {inode});
  if (command.changes.size) caller.keeps_privilege_bits = request.may_keep_privilege_bits();
  const bool is_regular = request.mount.inodes.get_inode(inode)->is_regular();
  return (is_regular ? change_regular_file : change_other_file)(std::move(request), std::move(caller), command);
}

}  // namespace

void add_setattr_handler(fuse_lowlevel_ops& operations) { operations.setattr = start_killable_handler<set_attributes>; }

}  // namespace fhv::file
