#include "gateway/fuse/mount.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>

#include "base/try.h"
#include "gateway/fuse/grants.h"
#include "gateway/fuse/notices.h"
#include "io/event_loop.h"
#include "io/threads.h"

namespace fhv::file {
namespace {

// The maximum. Page reads that wait for a capability count, and must not hold up the writebacks of a recall.
constexpr unsigned kMaxBackgroundRequestCount = 65535;
constexpr unsigned kCongestionThreshold = 256;
// The commands of a pass leave together at its end. A short pass lets the owner work while the mount reads further
// messages and wakes their callers (journal/decisions/file-throughput.md).
constexpr int kMaxMessagesPerPass = 8;
// FUSE_DIRECT_IO_ALLOW_MMAP, of Linux 6.6, as a bit of fuse_init_out::flags2. Older kernels ignore it.
constexpr std::uint32_t kAllowSharedMappings = 1U << (36 - 32);
// FOPEN_PARALLEL_DIRECT_WRITES, of Linux 6.2. Without it, a file has one write in progress at a time.
constexpr std::uint32_t kParallelDirectWrites = 1U << 6;
constexpr unsigned kSharedMappingVersion = 39;                    // The minor FUSE version of Linux 6.6.
constexpr const char* kThreadDirectory = "/proc/thread-self/fd";  // For probes.

void configure_connection(void* user_data, fuse_conn_info* connection) {
  static_cast<MountState*>(user_data)->has_shared_mappings = connection->proto_minor >= kSharedMappingVersion;
  // Only recalls and changes drop pages, and no new size or time does.
  connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
  connection->want |= connection->capable & FUSE_CAP_EXPLICIT_INVAL_DATA;
  connection->want &= ~FUSE_CAP_SPLICE_READ;
  // With it, the parts of an asynchronous write run in any order, without the inode's lock, and one part's error
  // becomes that of the whole call.
  connection->want &= ~FUSE_CAP_ASYNC_DIO;
  // With it, an open truncates the file before the kernel's last checks, which can still fail the call.
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
  connection->max_write = kMaxFuseWriteSize;
  connection->max_background = kMaxBackgroundRequestCount;
  connection->congestion_threshold = kCongestionThreshold;
}

// libfuse 3.14 cannot request these capabilities, so they are added to its replies.
ssize_t write_reply(int, iovec* parts, int part_count, void* user_data) {
  MountState& mount = *static_cast<MountState*>(user_data);
  if (std::exchange(mount.is_next_reply_an_open, false)) {
    const iovec& body = parts[part_count - 1];
    char* end = static_cast<char*>(body.iov_base) + body.iov_len;
    reinterpret_cast<fuse_open_out*>(end - sizeof(fuse_open_out))->open_flags |= kParallelDirectWrites;
  }
  if (mount.is_initializing && part_count == 2 && parts[1].iov_len == sizeof(fuse_init_out)) {
    auto& reply = *static_cast<fuse_init_out*>(parts[1].iov_base);
    reply.flags |= FUSE_INIT_EXT | FUSE_HANDLE_KILLPRIV | FUSE_PARALLEL_DIROPS;
    reply.flags2 |= kAllowSharedMappings;
  }
  return mount.reply_router->write_reply({parts, static_cast<std::size_t>(part_count)});
}

ssize_t read_request(int descriptor, void* buffer, std::size_t size, void*) { return ::read(descriptor, buffer, size); }

class KernelMount final : public FuseMount {
 public:
  KernelMount(FileClient client, MountOptions options) : state_(std::move(client), std::move(options)) {}
  ~KernelMount() override { unmount(); }

  Task<Status> start() {
    if (const FileResult<void> started = co_await state_.session.start(); !started) {
      co_return describe_failure(get_volume_name(), started.error());
    }
    const Status mounted = mount_in_kernel();
    if (!mounted) co_await state_.session.close();
    co_return mounted;
  }

  Task<Status> serve() override {
    const Future<Status> result;
    {
      TaskScope scope;
      scope.spawn(dispatch_requests(result));
      scope.spawn(state_.kernel_inodes.run_pruning(fuse_session_fd(session_)));
      scope.spawn(run_releases(state_));
      if (!state_.session.get_client().is_snapshot()) scope.spawn(run_notice_polls(state_));
      scope.spawn(complete_at_termination(result));
      co_await result.wait_until(Instant::max());
    }
    unmount();
    co_await state_.session.close();
    co_return result.get_value();
  }

 private:
  std::string get_volume_name() const { return state_.session.get_client().get_name(); }

  Status mount_in_kernel() {
    fuse_lowlevel_ops operations{.init = configure_connection};
    add_attribute_handlers(operations);
    add_data_handlers(operations);
    add_directory_handlers(operations);
    add_file_handlers(operations);
    add_setattr_handler(operations);
    const bool is_snapshot = state_.session.get_client().is_snapshot();
    if (is_snapshot) {  // The kernel then keeps the locks.
      operations.getlk = nullptr;
      operations.setlk = nullptr;
      operations.flock = nullptr;
    }
    // Without default_permissions the kernel skips the checks that send no request, such as those of "..", of a FIFO's
    // open and of inotify.
    std::string program = "fhv";
    std::string options = fmt::format("-osubtype=fhv,noatime,default_permissions,fsname={}{}{}", get_volume_name(),
                                      is_snapshot ? ",ro" : "", ::geteuid() == 0 ? ",allow_other" : "");
    std::array<char*, 2> words{program.data(), options.data()};
    fuse_args arguments{static_cast<int>(words.size()), words.data(), 0};
    session_ = fuse_session_new(&arguments, &operations, sizeof operations, &state_);
    fuse_opt_free_args(&arguments);

    const std::string& path = state_.options.mountpoint;
    if (session_ == nullptr || fuse_session_mount(session_, path.c_str()) != 0) {
      return make_error(ErrorCode::io_error, "cannot mount on '{}'; this needs /dev/fuse, and root or fusermount3",
                        path);
    }
    const int descriptor = fuse_session_fd(session_);
    FHV_TRY(return, state_.channel.connect(descriptor, path));
    state_.mapping_registry = std::make_shared<MappingRegistry>(state_.channel.get_file_system());
    state_.reply_router.emplace(descriptor, count_available_cpus(), PollPolicy::create());
    const fuse_custom_io custom_io{.writev = write_reply, .read = read_request};
    if (fuse_session_custom_io(session_, &custom_io, descriptor) != 0 ||
        ::fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0) {
      return make_system_error(errno, "configuring /dev/fuse");
    }
    return {};
  }

  void unmount() {
    if (session_ == nullptr) return;
    if (state_.reply_router) state_.reply_router->stop();
    state_.is_stopping = true;
    state_.handlers.cancel();
    state_.channel.disconnect();
    EventLoop::get_current().forget_descriptor(fuse_session_fd(session_));
    fuse_session_unmount(session_);
    fuse_session_destroy(std::exchange(session_, nullptr));
  }

  static Task<> complete_at_termination(Future<Status> result) {
    co_await EventLoop::get_current().wait_for_termination();
    result.set_value({});
  }

  Task<> dispatch_requests(Future<Status> result) {
    const int descriptor = fuse_session_fd(session_);
    Readiness& readiness = EventLoop::get_current().watch_descriptor(descriptor);
    for (int count = 1; fuse_session_exited(session_) == 0; ++count) {
      if (state_.message.empty() || std::exchange(state_.is_message_shared, false)) {
        state_.message = Bytes::allocate(kMessageBufferSize, alignof(fuse_in_header));
      }
      const ssize_t size = ::read(descriptor, state_.message.mutable_data(), state_.message.size());
      if (size >= 0) {
        state_.reply_router->record_request(*reinterpret_cast<const fuse_in_header*>(state_.message.data()));
        const fuse_buf buffer{.size = static_cast<std::size_t>(size), .mem = state_.message.mutable_data()};
        fuse_session_process_buf(session_, &buffer);
        state_.is_initializing = false;
        // A large write leaves before the next one is copied, so that the mount and the owner work at the same time.
        if (state_.is_message_shared || count % kMaxMessagesPerPass == 0) co_await sleep_for(0s);
      } else if (errno == EAGAIN) {
        state_.reply_router->record_empty_queue();
        co_await readiness.readable.wait();
        count = 0;
      } else if (errno == ENODEV) {
        break;  // Unmounted.
      } else if (errno != EINTR && errno != ENOENT) {
        co_return result.set_value(make_system_error(errno, "reading /dev/fuse"));
      }
    }
    result.set_value({});
  }

  MountState state_;
  fuse_session* session_ = nullptr;
};

}  // namespace

Task<Result<std::unique_ptr<FuseMount>>> mount_file_tree(FileClient client, MountOptions options) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(options.mountpoint, error);
  if (error || !std::filesystem::is_directory(path, error)) {
    const char* hint = error == std::errc::not_connected ? "; an earlier mount ended, so run umount on it" : "";
    co_return make_error(ErrorCode::io_error, "mountpoint '{}': {}{}", options.mountpoint.string(),
                         error ? error.message() : "not a directory", hint);
  }
  if (!std::filesystem::exists(kThreadDirectory, error)) {
    co_return make_error(ErrorCode::io_error, "a mount needs {}; mount the /proc of its PID namespace",
                         kThreadDirectory);
  }
  options.mountpoint = path;
  auto mount = std::make_unique<KernelMount>(std::move(client), std::move(options));
  if (Status started = co_await mount->start(); !started) co_return std::unexpected(std::move(started.error()));
  co_return std::move(mount);
}

}  // namespace fhv::file
