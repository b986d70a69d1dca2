// Opening, closing and locking files.

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "gateway/fuse/attribute_sync.h"
#include "gateway/fuse/grants.h"
#include "gateway/fuse/size_callers.h"
#include "io/scoped_amount.h"

namespace fhv::file {
namespace {

constexpr int kExecuteFlag = 040;  // The kernel's __FMODE_EXEC, which marks an open by execve.
constexpr Duration kMinLockPollInterval = 500us;
constexpr Duration kMaxLockPollInterval = 50ms;

std::uint32_t get_access_mask(int flags) {
  if ((flags & kExecuteFlag) != 0) return X_OK;
  const int mode = flags & O_ACCMODE;
  return (mode != O_WRONLY ? R_OK : 0) | (mode != O_RDONLY || (flags & O_TRUNC) != 0 ? W_OK : 0);
}

// With it, the first write needs no round trip of its own.
Capability get_preferred_capability(int flags) {
  return (flags & O_ACCMODE) == O_RDONLY ? Capability::attributes : Capability::write;
}

// Call it while `file` counts as opening. On success, the kernel has its attributes, and the owner sends their updates.
Task<FileResult<void>> prepare_open(MountState& mount, InodePointer file, int flags) {
  if (file->handles.empty() && (file->size.has_changed || file->is_unreachable)) file->size.needs_confirmation = true;
  const auto acquired =
      co_await acquire_capability(mount, file, GrantPurpose::attributes, get_preferred_capability(flags));
  // A tree without room for the grant stays readable.
  if (!acquired && acquired.error() != ENOSPC) co_return acquired;
  co_await wait_for_attributes(mount, file);
  while (file->is_probing) co_await file->changed.wait();  // It depends on the kinds of the handles.
  co_return FileResult<void>{};
}

// The caller must reply with `handle` before it suspends.
void add_handle(MountState& mount, const InodePointer& file, fuse_file_info& handle) {
  const int mode = handle.flags & O_ACCMODE;
  const FileHandle state{mode != O_WRONLY, mode != O_RDONLY, mode == O_RDWR && mount.has_shared_mappings};
  handle.fh = ++mount.last_handle;
  handle.direct_io = 1;
  // An earlier open has dropped the outdated pages. Another drop would lose direct I/O into a mapping, and wait for
  // each page read.
  handle.keep_cache = file->has_page_reads ? 1 : 0;
  file->handles[handle.fh] = state;
  file->readable_handle_count += state.is_readable ? 1 : 0;
  file->writable_handle_count += state.is_writable ? 1 : 0;
  file->dirtying_handle_count += state.may_dirty_pages ? 1 : 0;
  request_sync(mount, file);
  mount.is_next_reply_an_open = true;
}

void remove_handle(MountState& mount, const InodePointer& file, const fuse_file_info& handle) {
  const FileHandle state = file->handles.extract(handle.fh).mapped();
  file->readable_handle_count -= state.is_readable ? 1 : 0;
  file->writable_handle_count -= state.is_writable ? 1 : 0;
  file->dirtying_handle_count -= state.may_dirty_pages ? 1 : 0;
  if (file->dirtying_handle_count == 0 && std::exchange(file->may_be_mapped, false))
    mount.mapping_registry->remove_file();
  file->may_continue_change &= file->writable_handle_count > 0;
  file->may_lose_stores &= file->dirtying_handle_count > 0;
  file->changed.notify_all();
  mount.session.remove_open_file(file->inode);
  if (!file->handles.empty()) return;
  KernelSize& size = file->size;
  if (std::exchange(size.has_pending_extension, false))
    size.lower_bound = std::min(size.upper_bound, file->latest.size);
  size.has_pending_resize = file->has_page_reads = false;
  size.former_values.clear();
  size.unconfirmed_setattr_size = size.unconfirmed_getattr_size = KernelSize::kNone;
  size.max_truncated_size = 0;
  file->unrequested_pages.clear();
  file->cached_pages.clear();  // The next open drops them.
  mount.created_files.erase(mount.created_files.lower_bound({file->inode, 0}),
                            mount.created_files.lower_bound({file->inode + 1, 0}));
  schedule_idle_release(mount, file);
}

Task<> open_file(FuseRequest request, InodeNumber inode, fuse_file_info handle) {
  MountState& mount = request.mount;
  if (!mount.session.can_open_file()) co_return request.reply_status(ENFILE);
  mount.session.add_open_file(inode);
  mount.kernel_inodes.add_reference(inode);
  const InodePointer file = mount.inodes.get_inode(inode);
  const FileResult<Attributes> checked = co_await check_open(request, inode, get_access_mask(handle.flags));
  FileResult<void> prepared = std::unexpected(checked ? 0 : checked.error());
  if (checked) {
    const ScopedAmount opening(file->opening_count, 1, file->changed);
    record_attributes(mount, *checked);
    prepared = co_await prepare_open(mount, file, handle.flags);
  }
  if (!prepared) {
    mount.session.remove_open_file(inode);
    schedule_idle_release(mount, file);
    co_return request.reply_status(prepared);
  }
  add_handle(mount, file, handle);
  if (fuse_reply_open(request.release(), &handle) != 0) remove_handle(mount, file, handle);
}

Task<> create_file(FuseRequest request, InodeNumber directory, std::string name, mode_t mode, fuse_file_info handle) {
  MountState& mount = request.mount;
  if (!mount.session.can_open_file()) co_return request.reply_status(ENFILE);
  const Caller caller = request.get_caller(KernelCheck::write_access, {directory});
  Create command{{directory, std::move(name)}, mode};
  const bool is_exclusive = (handle.flags & O_EXCL) != 0;
  if (!is_exclusive) command.existing_file_access = get_access_mask(handle.flags);
  if ((handle.flags & O_TRUNC) != 0) command.changes.size = 0;
  command.capability = make_capability_request(mount, Capability::attributes, get_preferred_capability(handle.flags));
  const auto get_notice_state = [&] {
    return std::pair(mount.session.get_grant_epoch(), mount.closed_file_notice_count);
  };
  const auto notice_state = get_notice_state();
  const auto reply = co_await mount.session.create_open_file(caller, std::move(command));
  // If another mount has just created a link or a directory there, ESTALE makes the kernel resolve the path again.
  if (!reply) co_return request.reply_status(reply.error() == EEXIST && !is_exclusive ? ESTALE : reply.error());

  const InodePointer file = record_attributes(mount, reply->attributes);
  const ScopedAmount opening(file->opening_count, 1, file->changed);
  if (reply->grant && get_notice_state() == notice_state) record_grant(mount, file, *reply->grant);
  // The create may have taken effect, so it cannot be refused. The grant then follows.
  const FileResult<void> prepared = co_await prepare_open(mount, file, handle.flags);
  if (!prepared) start_acquisition(mount, file, GrantPurpose::attributes);
  const fuse_entry_param entry = issue_entry(request, file);
  add_handle(mount, file, handle);
  if (mount.options.cache_timeout == 0s) mount.created_files.emplace(file->inode, request.get_thread());
  if (fuse_reply_create(request.release(), &entry, &handle) != 0) remove_handle(mount, file, handle);
}

Task<> flush_file(FuseRequest request, InodeNumber inode, fuse_file_info handle) {
  const InodePointer file = request.mount.inodes.get_inode(inode);
  if (request.get_thread() != 0 && file->size.pending_setattr &&
      file->size.pending_setattr->thread == request.get_thread()) {
    record_setattr_end(request.mount, file);
  }
  co_await request.mount.locks.release_owner({inode, false, handle.lock_owner});
  const FileHandle& state = file->handles.at(handle.fh);
  request.reply_status(state.may_dirty_pages && file->may_lose_stores ? EIO : state.writeback_error);
}

Task<> release_file(FuseRequest request, InodeNumber inode, fuse_file_info handle) {
  MountState& mount = request.mount;
  co_await mount.locks.release_handle(inode, handle.fh);
  remove_handle(mount, mount.inodes.get_inode(inode), handle);
  mount.kernel_inodes.schedule_pruning(inode);
  request.reply_status(0);
}

Lock convert_lock(const struct flock& range) {
  return {.type = range.l_type == F_WRLCK   ? Lock::Type::exclusive
                  : range.l_type == F_RDLCK ? Lock::Type::shared
                                            : Lock::Type::unlocked,
          .first_byte = static_cast<std::uint64_t>(range.l_start),
          .last_byte = range.l_len == 0 ? kMaxFileSize : static_cast<std::uint64_t>(range.l_start) + range.l_len - 1,
          .pid = static_cast<std::uint32_t>(range.l_pid)};
}

Task<> get_lock(FuseRequest request, InodeNumber inode, fuse_file_info file, struct flock range) {
  const auto reply = co_await request.mount.locks.test_lock({inode, false, file.lock_owner}, convert_lock(range));
  if (!reply) co_return request.reply_status(reply);
  range.l_type = F_UNLCK;
  if (const std::optional<Lock>& held = reply->conflict) {
    range.l_type = held->type == Lock::Type::exclusive ? F_WRLCK : F_RDLCK;
    range.l_start = static_cast<off_t>(held->first_byte);
    range.l_len = held->last_byte == kMaxFileSize ? 0 : static_cast<off_t>(held->last_byte - held->first_byte + 1);
    range.l_pid = held->session == request.mount.session.get_id() ? static_cast<pid_t>(held->pid) : 0;
  }
  fuse_reply_lock(request.release(), &range);
}

Task<> acquire_lock(FuseRequest request, LockOwner owner, std::uint64_t handle, Lock lock, bool may_wait) {
  LockTable& locks = request.mount.locks;
  FileResult<LockReply> reply = co_await locks.set_lock(owner, handle, lock);
  // A waiter polls with reads, which cost no disk write.
  for (Duration interval = kMinLockPollInterval; may_wait && reply && reply->conflict;
       interval = std::min(2 * interval, kMaxLockPollInterval)) {
    co_await sleep_for(draw_jitter(interval));
    if (fuse_req_interrupted(request.get()) != 0) co_return request.reply_status(EINTR);
    reply = co_await locks.test_lock(owner, lock);
    if (reply && !reply->conflict) reply = co_await locks.set_lock(owner, handle, lock);
  }
  if (!reply) co_return request.reply_status(reply);
  // An update can lag if its client has version 0.4, or if this mount was fenced.
  if (reply->attributes)
    co_await wait_for_attributes(request.mount, record_attributes(request.mount, *reply->attributes));
  request.reply_status(reply->conflict ? EAGAIN : 0);
}

Task<> set_lock(FuseRequest request, InodeNumber inode, fuse_file_info file, struct flock range, int may_wait) {
  return acquire_lock(std::move(request), {inode, false, file.lock_owner}, file.fh, convert_lock(range), may_wait != 0);
}

Task<> set_flock(FuseRequest request, InodeNumber inode, fuse_file_info file, int operation) {
  const Lock lock{.type = (operation & LOCK_EX) != 0   ? Lock::Type::exclusive
                          : (operation & LOCK_SH) != 0 ? Lock::Type::shared
                                                       : Lock::Type::unlocked,
                  .is_flock = true};
  return acquire_lock(std::move(request), {inode, true, file.lock_owner}, file.fh, lock, (operation & LOCK_NB) == 0);
}

}  // namespace

void add_file_handlers(fuse_lowlevel_ops& operations) {
  operations.open = start_handler<open_file>;
  operations.create = start_handler<create_file>;
  operations.flush = start_handler<flush_file>;
  operations.release = start_handler<release_file>;
  operations.getlk = start_handler<get_lock>;
  operations.setlk = start_handler<set_lock>;
  operations.flock = start_handler<set_flock>;
}

}  // namespace fhv::file
