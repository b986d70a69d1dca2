#pragma once

// What the handlers of FUSE requests share.

#include <fuse3/fuse_lowlevel.h>

#include <deque>

#include "gateway/fuse/call_inspector.h"
#include "gateway/fuse/kernel_channel.h"
#include "gateway/fuse/kernel_inodes.h"
#include "gateway/fuse/kernel_names.h"
#include "gateway/fuse/lock_table.h"
#include "gateway/fuse/mapping_registry.h"
#include "gateway/fuse/mount.h"
#include "gateway/fuse/read_buffer.h"
#include "gateway/fuse/reply_router.h"

namespace fhv::file {

inline constexpr std::size_t kMaxFuseWriteSize = kMiB;
inline constexpr std::size_t kMessageBufferSize = kMaxFuseWriteSize + 4 * kKiB;

// The delays between the attempts of a command that must eventually succeed.
class RetryDelay {
 public:
  WaitOperation wait() { return sleep_for(draw_jitter(std::exchange(delay_, std::min<Duration>(2 * delay_, 200ms)))); }

 private:
  Duration delay_ = 1ms;
};

// The libfuse session's user data.
struct MountState {
  MountState(FileClient client, MountOptions mount_options);

  const MountOptions options;
  MountSession session;
  LockTable locks{session};
  CallInspector call_inspector;
  KernelInodes kernel_inodes;  // Empty with a cache timeout, since the kernel then skips lookups.
  KernelNames kernel_names;
  InodeTable inodes;
  KernelChannel channel;
  std::shared_ptr<MappingRegistry> mapping_registry;
  std::unordered_map<pid_t, SubmissionCursor> submission_cursors;
  bool has_shared_mappings = false;  // The kernel supports them.
  bool has_reported_probe_failure = false;
  std::deque<ReleaseCapabilities::Release> queued_releases;  // Until the owner has answered.
  Signal releases_changed;
  bool may_keep_change_locks = false;  // The owner supports them.
  std::size_t stalled_read_count = 0;
  std::uint64_t last_page_read_id = 0;
  std::map<std::uint64_t, pid_t> page_read_threads;  // Of the page reads in progress, by id.
  std::size_t directory_rename_count = 0;            // Of those in progress.
  // Such a notice can concern a file whose create is in progress, and whose grant is then out of date.
  std::uint64_t closed_file_notice_count = 0;
  std::uint64_t last_handle = 0;
  std::unordered_map<std::uint64_t, ListDirectory::Reply> directory_pages;  // The latest page of each handle.
  // FIFOs, directories and the like that this mount has removed, and that the kernel may still have open.
  std::unordered_map<InodeNumber, Attributes> removed_special_files;
  // The inode and thread of each create whose open has yet to send its getattr.
  std::set<std::pair<InodeNumber, pid_t>> created_files;
  Bytes message;  // The kernel message that is being dispatched. A large write shares it.
  bool is_message_shared = false;
  bool is_initializing = true;         // The first message is FUSE_INIT.
  bool is_next_reply_an_open = false;  // It then ends with a fuse_open_out.
  bool is_stopping = false;            // No task may start.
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

// Runs the `handler` of `request`, and cancels it if the caller is killed: the kernel lets that exit only after a
// reply. The handler must be safe to cancel at each suspension, and must end with its reply.
Task<> run_until_killed(fuse_req_t request, Task<> handler);

template <auto kHandler, typename... Arguments>
void start_killable_handler(fuse_req_t raw_request, Arguments... arguments) {
  FuseRequest request(raw_request);
  TaskScope& handlers = request.mount.handlers;
  handlers.spawn(run_until_killed(raw_request, kHandler(std::move(request), copy_argument(arguments)...)));
}

struct stat convert_attributes(const Attributes& attributes);
// The caller must reply with the result, since it counts as one of the kernel's lookups of the inode.
fuse_entry_param issue_entry(const FuseRequest& request, const InodePointer& file, bool is_lookup = false);
void reply_attributes(FuseRequest& request, const Attributes& attributes);
inline double get_cache_seconds(const MountState& mount) {
  return std::chrono::duration<double>(mount.options.cache_timeout).count();
}

// Checks that `inode` exists and grants the access mask `mask`, without a round trip if the same system call read its
// attributes.
Task<FileResult<Attributes>> check_open(const FuseRequest& request, InodeNumber inode, std::uint32_t mask);

void add_attribute_handlers(fuse_lowlevel_ops& operations);
void add_data_handlers(fuse_lowlevel_ops& operations);
void add_directory_handlers(fuse_lowlevel_ops& operations);
void add_file_handlers(fuse_lowlevel_ops& operations);
void add_setattr_handler(fuse_lowlevel_ops& operations);

}  // namespace fhv::file
