#include "gateway/fuse/request.h"

#include <linux/capability.h>

#include "gateway/fuse/size_refresh.h"
#include "volume/file/permissions.h"

namespace fhv::file {
namespace {

constexpr std::uint64_t kStatBlockSize = 512;
// Programs size their buffers by st_blksize, and each write is a durable round trip.
constexpr blksize_t kPreferredIoSize = kMiB;

timespec convert_time(Timestamp time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(time));
  return {seconds.count(), (Duration(time) % 1s + 1s) % 1s / 1ns};
}

bool is_check_reliable(const FuseRequest& request, KernelCheck check, const KernelPermissions::Entry& entry) {
  if (!entry.is_uncertain) return true;
  const MountState& mount = request.mount;
  const pid_t thread = request.get_thread();
  // With these capabilities, the result does not depend on the attributes.
  if (check == KernelCheck::ownership) return mount.call_inspector.has_capability(thread, {CAP_FOWNER, CAP_CHOWN});
  return mount.call_inspector.has_capability(
      thread, {CAP_DAC_OVERRIDE, check == KernelCheck::read_access ? CAP_DAC_READ_SEARCH : CAP_DAC_OVERRIDE});
}

}  // namespace

FuseRequest::FuseRequest(fuse_req_t request)
    : mount(*static_cast<MountState*>(fuse_req_userdata(request))),
      previous_reply(mount.session.take_reply(fuse_req_ctx(request)->pid)),
      previous_step(mount.kernel_names.take_previous_step(fuse_req_ctx(request)->pid)),
      request_(request) {}

Caller FuseRequest::get_caller() const {
  constexpr int kUsualGroupCount = 32;
  const fuse_ctx& context = *fuse_req_ctx(request_);
  Caller caller{context.uid, context.gid};
  if (is_root(caller)) return caller;
  for (int count = kUsualGroupCount; std::cmp_greater(count, caller.groups.size());) {
    caller.groups.resize(count);
    count = std::max(0, fuse_req_getgroups(request_, count, caller.groups.data()));
    if (std::cmp_less(count, caller.groups.size())) caller.groups.resize(count);
  }
  return caller;
}

Caller FuseRequest::get_caller(KernelCheck check, std::initializer_list<InodeNumber> inodes) const {
  Caller caller = get_caller();
  if (is_root(caller)) return caller;
  for (const InodeNumber inode : inodes) {
    const KernelPermissions::Entry* entry = mount.kernel_permissions.find_entry(inode);
    if (entry != nullptr && is_check_reliable(*this, check, *entry))
      caller.checked_inodes.push_back(entry->permissions);
  }
  return caller;
}

std::optional<bool> FuseRequest::may_keep_privilege_bits() const {
  if (!mount.call_inspector.can_identify(get_thread())) return std::nullopt;
  return mount.call_inspector.has_capability(get_thread(), {CAP_FSETID});
}

struct stat convert_attributes(const Attributes& attributes) {
  struct stat status{};
  status.st_ino = attributes.inode;
  status.st_mode = attributes.mode;
  status.st_nlink = attributes.link_count;
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  status.st_rdev = attributes.device;
  status.st_size = static_cast<off_t>(attributes.size);
  status.st_blksize = kPreferredIoSize;
  status.st_blocks = static_cast<blkcnt_t>((attributes.allocated_bytes + kStatBlockSize - 1) / kStatBlockSize);
  status.st_atim = convert_time(attributes.access_time);
  status.st_mtim = convert_time(attributes.modify_time);
  status.st_ctim = convert_time(attributes.change_time);
  return status;
}

fuse_entry_param issue_entry(const FuseRequest& request, const Attributes& attributes, bool is_lookup) {
  MountState& mount = request.mount;
  struct stat status = convert_attributes(attributes);
  // Without a cache timeout, a stat takes no size from this reply. With the kernel's own size it needs no cancellation,
  // and so still passes on the permissions.
  const std::optional<std::uint64_t> kernel_size = mount.kernel_sizes.find_exact_size(attributes.inode);
  if (mount.options.cache_timeout == 0s && kernel_size && *kernel_size < attributes.size) {
    status.st_size = static_cast<off_t>(*kernel_size);
  } else {
    prepare_attribute_reply(mount, attributes, request.get_thread());
  }
  if (S_ISREG(attributes.mode)) mount.kernel_sizes.add_lookup(attributes);
  mount.kernel_permissions.add_lookup(attributes);
  std::uint64_t generation = 0;
  if (mount.options.cache_timeout == 0s && !S_ISDIR(attributes.mode)) {
    const SystemCall call = is_lookup && !mount.kernel_inodes.may_be_referenced(attributes.inode)
                                ? mount.call_inspector.read_call(request.get_thread())
                                : SystemCall{};
    const bool is_transient = call.is_stat() || (call.is_checked_open() && S_ISREG(attributes.mode));
    generation = mount.kernel_inodes.add_lookup(attributes.inode, is_transient);
  }
  return {.ino = attributes.inode,
          .generation = generation,
          .attr = status,
          .attr_timeout = get_cache_seconds(mount),
          .entry_timeout = get_cache_seconds(mount)};
}

Task<FileResult<Attributes>> check_open(const FuseRequest& request, InodeNumber inode, std::uint32_t mask) {
  Caller caller = request.get_caller(mask == R_OK ? KernelCheck::read_access : KernelCheck::write_access, {inode});
  // The groups of thread 0 are unknown. The kernel's check holds if it has used permissions from within this call,
  // since a local open also survives a chmod that follows its check.
  const KernelPermissions::Entry* entry = request.mount.kernel_permissions.find_entry(inode);
  if (request.get_thread() == 0 && request.mount.options.cache_timeout == 0s && entry != nullptr &&
      !entry->is_unconfirmed && !entry->has_unconfirmed_check) {
    caller.checked_inodes = {entry->permissions};
  }
  // With a cache_timeout, the reply can belong to an earlier system call, so only current attributes deny access.
  if (request.follows_reply_for(inode) && has_access(caller, request.previous_reply->attributes, mask)) {
    co_return request.previous_reply->attributes;
  }
  const FileResult<Attributes> file = co_await request.mount.session.confirm_open_file(inode);
  co_return !file || has_access(caller, *file, mask) ? file : std::unexpected(EACCES);
}

}  // namespace fhv::file
