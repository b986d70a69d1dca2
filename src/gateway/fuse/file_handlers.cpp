// Opening, closing and locking files.

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "gateway/fuse/attribute_refresh.h"
#include "gateway/fuse/size_refresh.h"

namespace fhv::file {
namespace {

constexpr int kExecuteFlag = 040;  // The kernel's __FMODE_EXEC, which marks an open by execve.
constexpr Duration kMinLockPollInterval = 500us;
constexpr Duration kMaxLockPollInterval = 50ms;
// Every SQLite process locks exactly this range of the lock-byte page before it reads a database.
constexpr OffsetRange kSqliteSharedLockRange{0x4000'0002, 0x4000'01ff};

std::uint32_t get_access_mask(int flags) {
  if ((flags & kExecuteFlag) != 0) return X_OK;
  const int mode = flags & O_ACCMODE;
  return (mode != O_WRONLY ? R_OK : 0) | (mode != O_RDONLY || (flags & O_TRUNC) != 0 ? W_OK : 0);
}

// The caller must reply with `file` before it suspends.
void assign_handle(const FuseRequest& request, InodeNumber inode, fuse_file_info& file) {
  MountState& mount = request.mount;
  file.fh = ++mount.last_handle;
  mount.opening_threads[{inode, file.fh}] = request.get_thread();
  mount.kernel_sizes.add_handle(inode);
  if ((file.flags & O_ACCMODE) == O_RDWR) mount.page_snapshots.add_handle(inode, file.fh);
  file.direct_io = 1;
  mount.is_next_reply_an_open = true;
}

void discard_handle(MountState& mount, InodeNumber inode, const fuse_file_info& file) {
  mount.opening_threads.erase({inode, file.fh});
  mount.kernel_sizes.remove_handle(inode);
  mount.page_snapshots.remove_handle(inode, file.fh);
  if (mount.kernel_sizes.is_open(inode)) return;
  mount.truncation_intents.remove_file(inode);
  mount.created_files.erase(mount.created_files.lower_bound({inode, 0}),
                            mount.created_files.lower_bound({inode + 1, 0}));
}

Task<> open_file(FuseRequest request, InodeNumber inode, fuse_file_info file) {
  MountSession& session = request.mount.session;
  if (!session.can_open_file()) co_return request.reply_status(ENFILE);
  session.add_open_file(inode);
  request.mount.kernel_inodes.add_reference(inode);
  if (const auto attributes = co_await check_open(request, inode, get_access_mask(file.flags)); attributes) {
    co_await raise_kernel_size(request.mount, *attributes, CachedPages::ignore);
    assign_handle(request, inode, file);
    if (fuse_reply_open(request.release(), &file) == 0) co_return;
    discard_handle(request.mount, inode, file);
  } else {
    request.reply_status(attributes);
  }
  session.remove_open_file(inode);
}

Task<> create_file(FuseRequest request, InodeNumber directory, std::string name, mode_t mode, fuse_file_info file) {
  MountSession& session = request.mount.session;
  if (!session.can_open_file()) co_return request.reply_status(ENFILE);
  const Caller caller = request.get_caller(KernelCheck::write_access, {directory});
  Create command{{directory, std::move(name)}, mode};
  const bool is_exclusive = (file.flags & O_EXCL) != 0;
  if (!is_exclusive) command.existing_file_access = get_access_mask(file.flags);
  if ((file.flags & O_TRUNC) != 0) command.changes.size = 0;
  const auto reply = co_await session.create_open_file(caller, std::move(command));
  // If another mount has just created a link or a directory there, ESTALE makes the kernel resolve the path again.
  if (!reply) co_return request.reply_status(reply.error() == EEXIST && !is_exclusive ? ESTALE : reply.error());

  const fuse_entry_param entry = issue_entry(request, reply->attributes);
  assign_handle(request, entry.ino, file);
  if (request.mount.options.cache_timeout == 0s) {
    request.mount.created_files[{entry.ino, request.get_thread()}] = reply->attributes;
  }
  if (fuse_reply_create(request.release(), &entry, &file) == 0) co_return;
  discard_handle(request.mount, entry.ino, file);
  session.remove_open_file(entry.ino);
}

Task<> flush_file(FuseRequest request, InodeNumber inode, fuse_file_info file) {
  request.mount.kernel_sizes.record_request(inode, request.get_thread());
  co_await request.mount.locks.release_owner({inode, false, file.lock_owner});
  request.reply_status(request.mount.page_snapshots.get_writeback_error(inode, file.fh));
}

Task<> release_file(FuseRequest request, InodeNumber inode, fuse_file_info file) {
  co_await request.mount.locks.release_handle(inode, file.fh);
  request.mount.session.remove_open_file(inode);
  discard_handle(request.mount, inode, file);
  request.mount.kernel_inodes.schedule_pruning(inode);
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
  const auto conflict = co_await request.mount.locks.test_lock({inode, false, file.lock_owner}, convert_lock(range));
  if (!conflict) co_return request.reply_status(conflict);
  range.l_type = F_UNLCK;
  if (const std::optional<Lock>& held = *conflict) {
    range.l_type = held->type == Lock::Type::exclusive ? F_WRLCK : F_RDLCK;
    range.l_start = static_cast<off_t>(held->first_byte);
    range.l_len = held->last_byte == kMaxFileSize ? 0 : static_cast<off_t>(held->last_byte - held->first_byte + 1);
    range.l_pid = held->session == request.mount.session.get_id() ? static_cast<pid_t>(held->pid) : 0;
  }
  fuse_reply_lock(request.release(), &range);
}

// The lock has taken effect, so it cannot report a refusal. If `inode` has cached pages, it waits as a page fault
// would.
Task<FileResult<Attributes>> refresh_locked_file(const FuseRequest& request, InodeNumber inode) {
  for (Duration interval = kMinLockPollInterval;; interval = std::min(2 * interval, kMaxLockPollInterval)) {
    const FileResult<Attributes> file = co_await drop_outdated_pages(request.mount, inode, request.get_thread());
    if (file || file.error() != kRefused || !request.mount.kernel_sizes.may_have_cached_pages(inode) ||
        fuse_req_interrupted(request.get()) != 0) {
      co_return file;
    }
    co_await sleep_for(draw_jitter(interval));
  }
}

Task<> acquire_lock(FuseRequest request, LockOwner owner, std::uint64_t handle, Lock lock, bool may_wait) {
  request.mount.kernel_sizes.record_request(owner.inode, request.get_thread());
  if (OffsetRange{lock.first_byte, lock.last_byte} == kSqliteSharedLockRange) {
    request.mount.kernel_sizes.mark_sqlite_database(owner.inode);
    request.mount.page_snapshots.clear_dropped_stores(owner.inode);
  }
  LockTable& locks = request.mount.locks;
  auto conflict = co_await locks.set_lock(owner, handle, lock);
  // A waiter polls with reads, which cost no disk write.
  for (Duration interval = kMinLockPollInterval; may_wait && conflict && *conflict;
       interval = std::min(2 * interval, kMaxLockPollInterval)) {
    co_await sleep_for(draw_jitter(interval));
    if (fuse_req_interrupted(request.get()) != 0) co_return request.reply_status(EINTR);
    conflict = co_await locks.test_lock(owner, lock);
    if (conflict && !*conflict) conflict = co_await locks.set_lock(owner, handle, lock);
  }
  if (conflict && !*conflict && lock.type != Lock::Type::unlocked) {
    const FileResult<Attributes> file = co_await refresh_locked_file(request, owner.inode);
    if (file && may_overtake_setattr(request.mount, *file)) {
      co_await wait_for_setattr(request.mount, *file, request.get_thread());
    }
    if (file) co_await wait_for_truncating_callers(request.mount, *file);
  }
  request.reply_status(!conflict ? conflict.error() : *conflict ? EAGAIN : 0);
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
