#include <sys/syscall.h>
#include <sys/xattr.h>

#include <algorithm>

#include "base/metrics.h"
#include "gateway/fuse/attribute_refresh.h"
#include "gateway/fuse/page_io.h"
#include "gateway/fuse/size_refresh.h"
#include "volume/file/permissions.h"

namespace fhv::file {
namespace {

constexpr std::uint64_t kStatfsBlockSize = 4 * kKiB;

void send_attributes(FuseRequest& request, const Attributes& attributes) {
  const struct stat status = convert_attributes(attributes);
  fuse_reply_attr(request.release(), &status, get_cache_seconds(request.mount));
}

// For a getattr.
void reply_attributes(FuseRequest& request, const Attributes& attributes) {
  prepare_attribute_reply(request.mount, attributes, request.get_thread());
  request.mount.kernel_sizes.record_size(attributes);
  request.mount.kernel_permissions.record_attributes(attributes);
  request.mount.kernel_permissions.record_possible_check(attributes.inode);
  send_attributes(request, attributes);
}

// Clamps `time` to the range of Timestamp.
TimeChange convert_time_change(const timespec& time, bool uses_current_time) {
  constexpr std::int64_t kMaxSeconds = Duration::max() / 1s - 1;
  return {uses_current_time, std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds) * (1s / 1ns) + time.tv_nsec};
}

// True if the thread's previous request returned the attributes of `inode` in the same system call.
bool has_current_attributes(const FuseRequest& request, InodeNumber inode) {
  if (request.mount.options.cache_timeout > 0s || !request.follows_reply_for(inode)) return false;
  return request.previous_reply->type == ThreadReply::Type::lookup &&
         request.mount.kernel_inodes.is_reached_only_by_lookup(inode);
}

// True if the kernel's size may be from before a truncation that precedes `file`. `previous_upper_bound` is from before
// the fetch of `file`.
bool may_exceed_size(const KernelSizes& sizes, const Attributes& file, std::uint64_t previous_upper_bound) {
  const std::uint64_t latest_size = sizes.has_grown_since(file) ? sizes.get_latest_size(file.inode) : file.size;
  return previous_upper_bound > file.size || sizes.get_upper_bound(file.inode) > latest_size;
}

Task<> get_attributes(FuseRequest request, InodeNumber inode, fuse_file_info file) {
  static Metric& reuse_count =
      get_metric(MetricType::counter, "fhv_mount_reused_lookups_total",
                 "Stats and opens that were answered with the attributes of their own lookup.");
  MountState& mount = request.mount;
  if (const auto removed = mount.removed_special_files.find(inode); removed != mount.removed_special_files.end()) {
    co_return reply_attributes(request, removed->second);
  }
  if (is_probe_request(request)) co_return co_await answer_probe(std::move(request), inode);
  // The kernel resolves ".." from its own entries, so this getattr follows that of a directory which another mount has
  // moved away from `inode`. If two system calls have caused the sequence, the kernel repeats the second one.
  if (request.previous_step.former_parent == inode) {
    const SystemCall call = co_await mount.call_inspector.wait_for_call(request.get_thread(), /*is_synchronous=*/true);
    if (call.resolves_one_path()) co_return request.reply_status(ESTALE);
  }
  // After a create, the kernel checks the new file's permissions. An error would fail an open that has taken effect.
  // A getattr of thread 0 can also be another caller's, which needs the current attributes.
  const auto created = mount.created_files.extract({inode, request.get_thread()});
  if (created && request.get_thread() != 0) co_return reply_attributes(request, created.mapped());

  const std::uint64_t previous_upper_bound = mount.kernel_sizes.get_upper_bound(inode);
  const std::uint64_t epoch = mount.session.get_lookup_epoch();
  ThreadReply current{ThreadReply::Type::getattr};
  if (has_current_attributes(request, inode)) {
    ++reuse_count;
    current.attributes = request.previous_reply->attributes;
  } else {
    const auto reply = co_await fetch_current_state(mount, GetAttributes{inode});
    if (!reply) co_return created ? reply_attributes(request, created.mapped()) : request.reply_status(reply);
    current.attributes = reply->attributes;
    const InodeNumber former_parent = mount.kernel_names.find_former_parent(inode, reply->parent);
    if (former_parent != 0 && mount.options.cache_timeout == 0s) {
      mount.kernel_names.record_step(request.get_thread(), {.inode = inode, .former_parent = former_parent});
    }
  }
  mount.kernel_sizes.record_request(inode, request.get_thread());
  // Only SEEK_END names a handle. It uses the kernel's size even if the kernel ignores this reply.
  const bool is_seek = file.fh != 0;
  const bool must_lower_size = is_seek && may_exceed_size(mount.kernel_sizes, current.attributes, previous_upper_bound);
  const auto refreshed =
      co_await (must_lower_size ? lower_kernel_size(mount, inode, request.get_thread())
                                : refresh_outdated_attributes(mount, current.attributes, request.get_thread()));
  if (refreshed) current.attributes = *refreshed;
  if (!refreshed && refreshed.error() != EOPNOTSUPP && !created) co_return request.reply_status(refreshed);
  if (is_seek) {
    mount.kernel_sizes.record_inode_lock(inode);
    co_await raise_kernel_size(mount, current.attributes, CachedPages::invalidate);
    mount.kernel_sizes.discard_earlier_sizes(current.attributes);
  } else if (mount.kernel_sizes.is_open(inode) && !mount.kernel_sizes.has_shrunk(current.attributes)) {
    if (mount.kernel_sizes.may_have_pages_before(inode, current.attributes.change_time)) {
      co_await drop_outdated_pages(mount, inode, request.get_thread());
    }
    // The caller may map this size, and a page beyond the kernel's gives SIGBUS.
    if (!must_apply_reply(mount, current.attributes)) {
      co_await raise_kernel_size(mount, current.attributes, CachedPages::invalidate);
    }
    if (may_overtake_setattr(mount, current.attributes)) {
      // The permission check of another call can hold the inode's lock.
      const SystemCall call =
          co_await mount.call_inspector.wait_for_call(request.get_thread(), /*is_synchronous=*/true);
      const bool may_hold_inode_lock = !call.is_stat() && call.number != SYS_fstat && !call.is_checked_open();
      co_await wait_for_setattr(mount, current.attributes, request.get_thread(), may_hold_inode_lock);
    }
  }
  if (mount.may_have_stores(inode)) co_await wait_for_truncating_callers(mount, current.attributes);
  if (current.attributes.link_count > 0) mount.session.record_reply(request.get_thread(), epoch, current);
  reply_attributes(request, current.attributes);
}

// Raises the kernel's size, and yields the error on which the caller repeats its ftruncate. That then no longer looks
// like a rollback.
Task<int> prepare_truncation_retry(MountState& mount, InodeNumber inode) {
  const auto current = co_await fetch_current_state(mount, GetAttributes{inode});
  if (!current) co_return current.error();
  mount.kernel_sizes.record_inode_lock(inode);
  co_await raise_kernel_size(mount, current->attributes, CachedPages::ignore);  // A truncation blocks writebacks.
  mount.kernel_sizes.discard_earlier_sizes(current->attributes);
  co_return EINTR;
}

Task<> set_attributes(FuseRequest request, InodeNumber inode, struct stat status, int fields, fuse_file_info file) {
  MountState& mount = request.mount;
  const bool has_intent = (fields & (FUSE_SET_ATTR_SIZE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID)) != 0 &&
                          mount.truncation_intents.take_intent(inode, request.get_thread());
  // After a failed asynchronous write beyond its size, the kernel truncates the open file to that size, which would
  // delete what other clients have appended. It ignores the result.
  bool may_be_rollback = false;
  if (fields == FUSE_SET_ATTR_SIZE && file.fh != 0) {
    const SystemCall call = co_await mount.call_inspector.wait_for_call(request.get_thread(), /*is_synchronous=*/true);
    if (has_intent ? call.is_asynchronous_submission() : !call.is_truncation()) co_return request.reply_status(EINTR);
    // The intent can be from the program's own getxattr.
    may_be_rollback = !call.is_truncation() && mount.kernel_sizes.may_be_append_offset(inode, status.st_size);
  }
  if (may_be_rollback && mount.session.may_have_outdated_owner()) {
    const auto current = co_await fetch_current_state(mount, GetAttributes{inode});
    if (!current) co_return request.reply_status(current);
    if (std::cmp_greater(current->attributes.size, status.st_size)) {
      co_return request.reply_status(co_await prepare_truncation_retry(mount, inode));
    }
  }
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
  const DataAccess access = file.fh != 0 ? DataAccess::opened : DataAccess::by_mode;
  Caller caller = request.get_caller(changes.size ? KernelCheck::write_access : KernelCheck::ownership, {inode});
  if (changes.size) {
    caller.keeps_privilege_bits = request.may_keep_privilege_bits();
    const auto restored = co_await restore_boundary_snapshots(mount, inode, *changes.size, kMaxFileSize + 1);
    if (!restored) co_return request.reply_status(restored);
  }
  std::vector<PreviousAttributes> previous;
  const SetAttributes command{.inode = inode, .changes = changes, .access = access, .must_not_shrink = may_be_rollback};
  const auto reply = co_await mount.session.execute(caller, command, {}, /*awaits_outcome=*/false, &previous);
  if (!reply && reply.error() == kWouldOverwrite) {
    co_return request.reply_status(co_await prepare_truncation_retry(mount, inode));
  }
  if (!reply) co_return request.reply_status(reply);
  if (!changes.size) co_await apply_truncation(mount, *reply, request.get_thread());
  std::uint64_t previous_size = changes.size ? kMaxFileSize : reply->size;  // An owner of version 0.3 reports none.
  if (!previous.empty()) previous_size = previous.front().size;
  const Attributes result = co_await complete_attribute_change(mount, *reply, request.get_thread(), previous_size);
  mount.kernel_permissions.record_exact_attributes(result);
  if (changes.size) {
    mount.kernel_sizes.record_truncation(result);
    mount.page_snapshots.record_zeroing(inode, result.size, kMaxFileSize + 1);
  }
  send_attributes(request, result);
}

Task<> get_usage(FuseRequest request, InodeNumber) {
  const auto usage = co_await request.mount.session.execute({}, GetUsage{});
  if (!usage) co_return request.reply_status(usage);
  const struct statvfs status{.f_bsize = kStatfsBlockSize,
                              .f_frsize = kStatfsBlockSize,
                              .f_blocks = usage->total_bytes / kStatfsBlockSize,
                              .f_bfree = (usage->free_bytes + usage->unavailable_bytes) / kStatfsBlockSize,
                              .f_bavail = usage->free_bytes / kStatfsBlockSize,
                              .f_namemax = kMaxNameLength};
  fuse_reply_statfs(request.release(), &status);
}

// A `capacity` of 0 asks for the size.
void reply_xattr_bytes(FuseRequest& request, const std::string& bytes, std::size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request.release(), bytes.size());
  } else if (bytes.size() > capacity) {
    request.reply_status(ERANGE);
  } else {
    fuse_reply_buf(request.release(), bytes.data(), bytes.size());
  }
}

Task<> get_xattr(FuseRequest request, InodeNumber inode, std::string name, std::size_t capacity) {
  if (name == TruncationIntents::kXattrName && request.mount.kernel_sizes.is_open(inode)) {
    request.mount.truncation_intents.add_intent(inode, request.get_thread());
    // This precedes a fallocate, a copy or a truncation, during which the kernel would ignore every reply to a probe.
    co_await wait_for_refresh(request.mount, inode);
  }
  // The kernel and ls ask for security.* and system.* attributes all the time.
  if (!is_supported_xattr(name)) co_return request.reply_status(EOPNOTSUPP);
  const Caller caller = request.get_caller(KernelCheck::read_access, {inode});
  const auto value = co_await request.mount.session.execute(caller, GetXattr{inode, name});
  if (!value) co_return request.reply_status(value);
  reply_xattr_bytes(request, *value, capacity);
}

Task<> list_xattrs(FuseRequest request, InodeNumber inode, std::size_t capacity) {
  const auto names = co_await request.mount.session.execute(request.get_caller(), ListXattrs{inode});
  if (!names) co_return request.reply_status(names);
  std::string bytes;
  for (const std::string& name : *names) bytes.append(name).push_back('\0');
  reply_xattr_bytes(request, bytes, capacity);
}

Task<> change_xattr(FuseRequest request, SetXattr command) {
  request.mount.kernel_sizes.record_inode_lock(command.inode);
  if (!is_supported_xattr(command.name)) co_return request.reply_status(EOPNOTSUPP);
  const bool is_removal = !command.value;
  const Caller caller = request.get_caller(KernelCheck::write_access, {command.inode});
  const auto reply = co_await request.mount.session.execute(caller, std::move(command));
  // The kernel turns the EAGAIN of a setxattr into EOPNOTSUPP, which programs take for a lack of support.
  if (!reply && reply.error() == kRefused && !is_removal) co_return request.reply_status(EBUSY);
  request.reply_status(reply);
}

void set_xattr(fuse_req_t raw_request, InodeNumber inode, const char* name, const char* value, std::size_t size,
               int flags) {
  FuseRequest request(raw_request);
  TaskScope& handlers = request.mount.handlers;
  handlers.spawn(change_xattr(std::move(request), {inode, name, std::string(value, size), (flags & XATTR_REPLACE) != 0,
                                                   (flags & XATTR_CREATE) != 0}));
}

Task<> remove_xattr(FuseRequest request, InodeNumber inode, std::string name) {
  return change_xattr(std::move(request), {inode, std::move(name)});
}

}  // namespace

void add_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.getattr = start_handler<get_attributes>;
  operations.setattr = start_handler<set_attributes>;
  operations.statfs = start_handler<get_usage>;
  operations.getxattr = start_handler<get_xattr>;
  operations.listxattr = start_handler<list_xattrs>;
  operations.setxattr = set_xattr;
  operations.removexattr = start_handler<remove_xattr>;
}

}  // namespace fhv::file
