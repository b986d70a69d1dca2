#include "gateway/fuse/request.h"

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

}  // namespace

FuseRequest::FuseRequest(fuse_req_t request)
    : mount(*static_cast<MountState*>(fuse_req_userdata(request))),
      previous_reply(mount.session.take_reply(fuse_req_ctx(request)->pid)),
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
  if (S_ISREG(attributes.mode)) mount.kernel_sizes.add_lookup(attributes.inode, attributes.size);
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
          .attr = convert_attributes(attributes),
          .attr_timeout = get_cache_seconds(mount),
          .entry_timeout = get_cache_seconds(mount)};
}

Task<FileResult<void>> check_open(const FuseRequest& request, InodeNumber inode, std::uint32_t mask) {
  const Caller caller = request.get_caller();
  // With a cache_timeout, the reply can belong to an earlier system call, so only current attributes deny access.
  if (request.follows_reply_for(inode) && has_access(caller, request.previous_reply->attributes, mask)) {
    co_return FileResult<void>{};
  }
  co_await request.mount.session.wait_for_removals();
  const auto reply = co_await request.mount.session.execute(caller, GetAttributes{inode, true});
  if (!reply) co_return std::unexpected(reply.error());
  co_return has_access(caller, reply->attributes, mask) ? FileResult<void>{} : std::unexpected(EACCES);
}

}  // namespace fhv::file
