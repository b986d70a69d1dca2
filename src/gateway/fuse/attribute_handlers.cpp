#include <sys/xattr.h>

#include "base/metrics.h"
#include "gateway/fuse/attribute_sync.h"
#include "gateway/fuse/directory_paths.h"
#include "gateway/fuse/file_change.h"
#include "gateway/fuse/size_callers.h"
#include "io/scoped_amount.h"

namespace fhv::file {
namespace {

constexpr std::uint64_t kStatfsBlockSize = 4 * kKiB;

// True if the thread's previous request returned the attributes of `inode` in the same system call.
bool has_current_attributes(const FuseRequest& request, InodeNumber inode) {
  if (request.mount.options.cache_timeout > 0s || !request.follows_reply_for(inode)) return false;
  return request.previous_reply->type == ThreadReply::Type::lookup &&
         request.mount.kernel_inodes.is_reached_only_by_lookup(inode);
}

// SEEK_END holds the inode's lock, and uses the kernel's size even if the kernel ignores the reply.
Task<> prepare_seek_to_end(MountState& mount, InodePointer file) {
  const ScopedAmount locking(file->locking_request_count, 1, file->changed);
  file->changed.notify_all();
  record_inode_lock(mount, file);
  co_await wait_for_exact_size(mount, file);
  file->forget_former_sizes();
}

Task<> get_attributes(FuseRequest request, InodeNumber inode, fuse_file_info handle) {
  static Metric& reuse_count =
      get_metric(MetricType::counter, "fhv_mount_reused_lookups_total",
                 "Stats and opens that were answered with the attributes of their own lookup.");
  MountState& mount = request.mount;
  // The kernel can discard the attributes of a lookup, as when it evicts another inode meanwhile.
  if (inode == KernelChannel::kReservedDirectory) {
    const struct stat status = convert_attributes(KernelChannel::get_reserved_attributes());
    fuse_reply_attr(request.release(), &status, KernelChannel::kReservedDirectoryCacheSeconds);
    co_return;
  }
  if (const Probe* probe = mount.channel.find_probe(request.get_thread()))
    co_return answer_probe(request, *probe, inode);
  if (const auto removed = mount.removed_special_files.find(inode); removed != mount.removed_special_files.end()) {
    co_return reply_attributes(request, removed->second);
  }
  // After a create, the kernel checks the new file's permissions. An error would fail an open that has taken effect.
  // A getattr of thread 0 can also be another caller's, which needs the current attributes.
  const bool follows_create = mount.created_files.erase({inode, request.get_thread()}) > 0;
  const InodePointer file = mount.inodes.get_inode(inode);
  const std::uint64_t epoch = mount.session.get_lookup_epoch();
  if (has_current_attributes(request, inode)) {
    ++reuse_count;
  } else if (!follows_create || request.get_thread() == 0) {
    const auto reply = co_await mount.session.execute({}, GetAttributes{inode});
    if (!reply && !follows_create) co_return request.reply_status(reply);
    if (reply) record_attributes(mount, reply->attributes);
    // The mount has missed the update, as it does while its session is fenced.
    if (reply && file->entry.directory != 0 && reply->parent != file->entry.directory && file->relocation_count == 0) {
      mount.handlers.spawn(relocate_directory(mount, file, {}));
    }
  }
  if (handle.fh != 0) {
    co_await prepare_seek_to_end(mount, file);
  } else {
    co_await wait_for_attributes(mount, file);
  }
  if (file->is_unreachable) co_await wait_for_setattr_caller(mount, file);
  bool is_delegated = false;
  if (file->size.has_failed_shrink) is_delegated = co_await delegate_shrink(request, file);
  co_await wait_for_probe(file);
  if (file->latest.link_count > 0 && !follows_create) {
    mount.session.record_reply(request.get_thread(), epoch, {ThreadReply::Type::getattr, file->latest});
  }
  if (!is_delegated) prepare_attribute_reply(mount, *file);
  reply_attributes(request, file->latest);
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
  // This precedes each fallocate, copy and truncation, so a loop of those would otherwise keep every probe out.
  if (name == "security.capability") {
    const InodePointer file = request.mount.inodes.get_inode(inode);
    co_await prepare_resize(request, file);
    co_await wait_for_sync(request.mount, file);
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
  if (request.mount.channel.find_probe(request.get_thread()) != nullptr)
    return answer_barrier(std::move(request), inode);
  return change_xattr(std::move(request), {inode, std::move(name)});
}

}  // namespace

void add_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.getattr = start_killable_handler<get_attributes>;
  operations.statfs = start_killable_handler<get_usage>;
  operations.getxattr = start_killable_handler<get_xattr>;
  operations.listxattr = start_killable_handler<list_xattrs>;
  operations.setxattr = set_xattr;
  operations.removexattr = start_handler<remove_xattr>;
}

}  // namespace fhv::file
