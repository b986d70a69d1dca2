#include "gateway/fuse/request.h"

#include <linux/capability.h>

#include "gateway/fuse/attribute_sync.h"
#include "gateway/fuse/grants.h"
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

// True if the owner may accept the kernel's `check` of `file`, provided that the confirmed permissions are current.
bool is_check_reliable(const FuseRequest& request, KernelCheck check, const CachedInode& file) {
  const KernelPermissions& permissions = file.permissions;
  if (!(check == KernelCheck::ownership ? permissions.has_recent_owner_change : permissions.has_recent_change))
    return true;
  const MountState& mount = request.mount;
  const pid_t thread = request.get_thread();
  // Only the kernel knows such a caller's groups. Its check has used permissions from within this call.
  if (!mount.call_inspector.can_identify(thread)) {
    return check != KernelCheck::ownership && mount.options.cache_timeout == 0s && !file.is_unreachable;
  }
  // With these capabilities, the result does not depend on the attributes.
  if (check == KernelCheck::ownership) return mount.call_inspector.has_capability(thread, {CAP_FOWNER, CAP_CHOWN});
  return mount.call_inspector.has_capability(
      thread, {CAP_DAC_OVERRIDE, check == KernelCheck::read_access ? CAP_DAC_READ_SEARCH : CAP_DAC_OVERRIDE});
}

struct HandlerState {
  bool is_interrupted = false;  // By any signal. The kernel reports only the first.
  bool is_finished = false;
  Signal changed;
};

void record_interrupt(fuse_req_t, void* data) {
  HandlerState& state = *static_cast<HandlerState*>(data);
  state.is_interrupted = true;
  state.changed.notify_all();
}

Task<> run_handler(Task<> handler, HandlerState& state) {
  co_await handler;
  state.is_finished = true;
  state.changed.notify_all();
}

}  // namespace

MountState::MountState(FileClient client, MountOptions mount_options)
    : options(std::move(mount_options)), session(std::move(client), options.session_timeout, [this] {
        locks.update_lost_locks();
        discard_grants(*this);
      }) {}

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
    const InodePointer file = mount.inodes.find_inode(inode);
    if (file && is_check_reliable(*this, check, *file)) {
      caller.checked_inodes.push_back(check == KernelCheck::ownership ? get_permissions(file->latest)
                                                                      : file->permissions.confirmed);
    }
  }
  return caller;
}

std::optional<bool> FuseRequest::may_keep_privilege_bits() const {
  if (!mount.call_inspector.can_identify(get_thread())) return std::nullopt;
  return mount.call_inspector.has_capability(get_thread(), {CAP_FSETID});
}

Task<> run_until_killed(fuse_req_t request, Task<> handler) {
  constexpr Duration kSignalCheckInterval = 100ms;
  const CallInspector& inspector = static_cast<MountState*>(fuse_req_userdata(request))->call_inspector;
  const pid_t thread = fuse_req_ctx(request)->pid;
  HandlerState state;
  fuse_req_interrupt_func(request, record_interrupt, &state);
  TaskScope scope;
  scope.spawn(run_handler(std::move(handler), state));
  while (!state.is_finished) {
    const bool has_changed =
        co_await state.changed.wait_until(state.is_interrupted ? get_time() + kSignalCheckInterval : Instant::max());
    if (!has_changed && !state.is_finished && inspector.has_fatal_signal(thread)) break;
  }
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

void reply_attributes(FuseRequest& request, const Attributes& attributes) {
  const struct stat status = convert_attributes(attributes);
  fuse_reply_attr(request.release(), &status, get_cache_seconds(request.mount));
}

fuse_entry_param issue_entry(const FuseRequest& request, const InodePointer& file, bool is_lookup) {
  MountState& mount = request.mount;
  mount.inodes.add_lookup(file);
  Attributes attributes = file->latest;
  const bool is_applicable = prepare_attribute_reply(mount, *file);
  // A kernel that has evicted the inode takes the attributes nevertheless.
  if (!is_applicable) attributes.size = file->size.upper_bound;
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
          .attr_timeout = is_applicable ? get_cache_seconds(mount) : 0,
          .entry_timeout = get_cache_seconds(mount)};
}

Task<FileResult<Attributes>> check_open(const FuseRequest& request, InodeNumber inode, std::uint32_t mask) {
  const Caller caller =
      request.get_caller(mask == R_OK ? KernelCheck::read_access : KernelCheck::write_access, {inode});
  // With a cache_timeout, the reply can belong to an earlier system call, so only current attributes deny access.
  if (request.follows_reply_for(inode) && has_access(caller, request.previous_reply->attributes, mask)) {
    co_return request.previous_reply->attributes;
  }
  const FileResult<Attributes> file = co_await request.mount.session.confirm_open_file(inode);
  co_return !file || has_access(caller, *file, mask) ? file : std::unexpected(EACCES);
}

}  // namespace fhv::file
