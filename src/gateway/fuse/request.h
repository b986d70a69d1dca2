#pragma once

// What the handlers of FUSE requests share.

#include <fuse3/fuse_lowlevel.h>

#include "gateway/fuse/attribute_probe.h"
#include "gateway/fuse/call_inspector.h"
#include "gateway/fuse/cleanup_process.h"
#include "gateway/fuse/kernel_inodes.h"
#include "gateway/fuse/kernel_names.h"
#include "gateway/fuse/kernel_permissions.h"
#include "gateway/fuse/kernel_sizes.h"
#include "gateway/fuse/lock_table.h"
#include "gateway/fuse/mount.h"
#include "gateway/fuse/page_snapshots.h"
#include "gateway/fuse/reply_router.h"
#include "gateway/fuse/truncation_intents.h"

namespace fhv::file {

inline constexpr std::size_t kMaxFuseWriteSize = kMiB;
inline constexpr std::size_t kMessageBufferSize = kMaxFuseWriteSize + 4 * kKiB;

// A call of refresh_kernel_attributes in progress.
struct AttributeRefresh {
  std::shared_ptr<AttributeProbe> probe;
  FileResult<Attributes> last_reply = std::unexpected(EOPNOTSUPP);
};

// The libfuse session's user data.
struct MountState {
  MountState(FileClient client, MountOptions mount_options)
      : options(std::move(mount_options)),
        session(std::move(client), options.session_timeout, [this] { locks.update_lost_locks(); }) {}

  // True if the kernel's cache of `inode` can hold stores through a mapping.
  bool may_have_stores(InodeNumber inode) const {
    return page_snapshots.may_be_mapped(inode) && kernel_sizes.may_have_cached_pages(inode);
  }

  const MountOptions options;
  MountSession session;
  LockTable locks{session};
  CallInspector call_inspector;
  KernelInodes kernel_inodes;  // Empty with a cache timeout, since the kernel then skips lookups.
  KernelNames kernel_names;
  KernelPermissions kernel_permissions;
  KernelSizes kernel_sizes;
  TruncationIntents truncation_intents;
  PageSnapshots page_snapshots;
  CleanupProcess cleanup_process;
  std::map<int, std::size_t> notification_counts;  // Of those in progress, by FUSE_NOTIFY_ code.
  std::unordered_map<InodeNumber, AttributeRefresh> attribute_refreshes;
  bool may_open_by_handle = true;  // False once an AttributeProbe has failed because the kernel denies that.
  dev_t file_system = 0;           // The st_dev of the mount's files.
  // If true, cached pages can lack this mount's own writes too. Such a kernel has no shared mappings.
  bool writes_keep_cached_pages = false;
  std::uint64_t last_handle = 0;
  std::map<std::pair<InodeNumber, std::uint64_t>, pid_t> opening_threads;   // By inode and handle.
  std::unordered_map<std::uint64_t, ListDirectory::Reply> directory_pages;  // The latest page of each handle.
  // FIFOs, directories and the like that this mount has removed, and that the kernel may still have open.
  std::unordered_map<InodeNumber, Attributes> removed_special_files;
  // By inode and thread, the replies to the creates whose open has yet to send its getattr.
  std::map<std::pair<InodeNumber, pid_t>, Attributes> created_files;
  int device = -1;  // The mount's /dev/fuse.
  Bytes message;    // The kernel message that is being dispatched. A large write shares it.
  bool is_message_shared = false;
  bool is_initializing = true;         // The first message is FUSE_INIT.
  bool is_next_reply_an_open = false;  // It then ends with a fuse_open_out.
  std::optional<ReplyRouter> reply_router;
  TaskScope handlers;
};

// A check that the kernel makes before it sends a request. It first fetches the attributes, except for `ownership`.
enum class KernelCheck : std::uint8_t { read_access, write_access, ownership };

// A request that has not been answered. It is answered exactly once: with EIO if its handler is cancelled.
class FuseRequest {
 public:
  explicit FuseRequest(fuse_req_t request);
  FuseRequest(FuseRequest&& other) noexcept
      : mount(other.mount),
        previous_reply(other.previous_reply),
        previous_step(std::move(other.previous_step)),
        request_(other.release()) {}
  ~FuseRequest() {
    if (request_ != nullptr) reply_status(EIO);
  }

  fuse_req_t get() const { return request_; }
  // For a fuse_reply function.
  fuse_req_t release() { return std::exchange(request_, nullptr); }
  pid_t get_thread() const { return fuse_req_ctx(request_)->pid; }
  // True if the thread's previous request returned the attributes of `inode`.
  bool follows_reply_for(InodeNumber inode) const {
    return previous_reply && previous_reply->attributes.inode == inode;
  }
  // Reads the supplementary groups from /proc, unless the caller is root.
  Caller get_caller() const;
  // The same, with those `inodes` as Caller::checked_inodes on which the kernel's `check` is reliable.
  Caller get_caller(KernelCheck check, std::initializer_list<InodeNumber> inodes) const;
  // For Caller::keeps_privilege_bits.
  std::optional<bool> may_keep_privilege_bits() const;

  // `error_number` is 0 for success.
  void reply_status(int error_number) {
    fuse_reply_err(release(), error_number == kOutcomeUnknown ? EIO : error_number);
  }
  template <typename T>
  void reply_status(const FileResult<T>& result) {
    reply_status(result ? 0 : result.error());
  }

  MountState& mount;
  const std::optional<ThreadReply> previous_reply;
  KernelNames::Step previous_step;

 private:
  fuse_req_t request_;
};

// libfuse's pointer arguments are valid only during the callback, so a handler receives copies.
inline std::string copy_argument(const char* text) { return text; }
template <typename T>
T copy_argument(T* pointer) {
  return pointer != nullptr ? *pointer : T{};
}
template <typename T>
  requires std::is_integral_v<T>
T copy_argument(T value) {
  return value;
}

// The libfuse callback that starts the coroutine `kHandler(FuseRequest, arguments...)`. A null fuse_file_info becomes
// one with handle 0.
template <auto kHandler, typename... Arguments>
void start_handler(fuse_req_t raw_request, Arguments... arguments) {
  FuseRequest request(raw_request);
  TaskScope& handlers = request.mount.handlers;
  handlers.spawn(kHandler(std::move(request), copy_argument(arguments)...));
}

struct stat convert_attributes(const Attributes& attributes);
// The caller must reply with the result, since it counts as one of the kernel's lookups of the inode.
fuse_entry_param issue_entry(const FuseRequest& request, const Attributes& attributes, bool is_lookup = false);
inline double get_cache_seconds(const MountState& mount) {
  return std::chrono::duration<double>(mount.options.cache_timeout).count();
}

// Checks that `inode` exists and grants the access mask `mask`, without a round trip if the same system call read its
// attributes. The kernel's own check can use an old mode, since it ignores attributes that arrive during a write.
Task<FileResult<Attributes>> check_open(const FuseRequest& request, InodeNumber inode, std::uint32_t mask);

void add_attribute_handlers(fuse_lowlevel_ops& operations);
void add_data_handlers(fuse_lowlevel_ops& operations);
void add_directory_handlers(fuse_lowlevel_ops& operations);
void add_file_handlers(fuse_lowlevel_ops& operations);

}  // namespace fhv::file
