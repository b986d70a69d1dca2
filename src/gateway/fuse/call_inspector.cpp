#include "gateway/fuse/call_inspector.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <charconv>

#include "io/event_loop.h"
#include "io/file.h"

namespace fhv::file {
namespace {

constexpr std::size_t kMaxOpenFileCount = 256;
constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 200us;
// A thread that waits for a reply sleeps within microseconds of CPU time, however long it is preempted.
constexpr Duration kMaxCpuTimeBeforeSleep = 2ms;
constexpr Duration kMaxTimeBeforeSleep = 2s;
constexpr int kMaxDrainPassCount = 1024;
constexpr std::uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, of Linux 6.9.

// NSpid has one number for each PID namespace from that of /proc down to the process's own.
bool is_proc_of_own_namespace() {
  return read_small_file("/proc/self/status", 64 * kKiB).value_or("").contains(fmt::format("NSpid:\t{}\n", ::getpid()));
}

Duration read_cpu_time(pid_t thread) {
  const std::string text = read_small_file(fmt::format("/proc/{}/schedstat", thread), kKiB).value_or("");
  Duration::rep nanoseconds = 0;
  std::from_chars(text.data(), text.data() + text.size(), nanoseconds);
  return Duration(nanoseconds);
}

bool is_waiting_for_inode_lock(pid_t thread) {
  return read_small_file(fmt::format("/proc/{}/wchan", thread), kKiB).value_or("").contains("rwsem");
}

bool is_readable(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return ::poll(&request, 1, 0) > 0;
}

// Returns the kernel's copy of the file's size, if `descriptor` of `thread` refers to `inode`. Sends no FUSE request.
std::optional<std::uint64_t> read_kernel_size(pid_t thread, int descriptor, std::uint64_t inode) {
  struct statx status{};
  const std::string path = fmt::format("/proc/{}/fd/{}", thread, descriptor);
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO | STATX_SIZE, &status) != 0) return std::nullopt;
  return status.stx_ino == inode ? std::optional<std::uint64_t>(status.stx_size) : std::nullopt;
}

}  // namespace

bool SystemCall::is_stat() const {
#ifdef SYS_stat
  if (number == SYS_stat || number == SYS_lstat) return true;
#endif
  return number == SYS_newfstatat || number == SYS_statx;
}

bool SystemCall::is_checked_open() const { return number == SYS_openat && (arguments[2] & O_PATH) == 0; }

bool SystemCall::is_cached_read() const {
  return number == SYS_sendfile || number == SYS_splice || number == SYS_copy_file_range || number == SYS_readahead ||
         number == SYS_fadvise64;
}

SystemCall parse_system_call(std::string_view text) {
  if (text == "running\n") return {SystemCall::kRunning};
  // An io_uring worker shows the system call number of its creator, and a program counter of 0.
  if (!text.ends_with('\n') || text.ends_with(" 0x0\n")) return {};
  SystemCall call;
  const char* position = std::from_chars(text.begin(), text.end(), call.number).ptr;
  constexpr std::string_view kPrefix = " 0x";
  for (std::uint64_t& argument : call.arguments) {
    if (!std::string_view(position, text.end()).starts_with(kPrefix)) return {};
    position = std::from_chars(position + kPrefix.size(), text.end(), argument, 16).ptr;
  }
  return call;
}

CallInspector::CallInspector() : has_own_proc_(is_proc_of_own_namespace()) {}

SystemCall CallInspector::read_call(pid_t thread) {
  if (!has_own_proc_ || thread == 0) return {};
  if (threads_.size() >= kMaxOpenFileCount && !threads_.contains(thread)) threads_.clear();
  UniqueDescriptor& file = threads_[thread].file;
  std::array<char, 256> text;
  ssize_t size = ::pread(file.get(), text.data(), text.size(), 0);
  if (size < 0 && (errno == EBADF || errno == ESRCH)) {  // The id is new, or has passed to another thread.
    if (errno == ESRCH) threads_[thread].writes_asynchronously = false;
    file = UniqueDescriptor(::open(fmt::format("/proc/{}/syscall", thread).c_str(), O_RDONLY | O_CLOEXEC));
    size = ::pread(file.get(), text.data(), text.size(), 0);
  }
  return size > 0 ? parse_system_call({text.data(), static_cast<std::size_t>(size)}) : SystemCall{};
}

Task<SystemCall> CallInspector::fetch_call(pid_t thread, bool is_synchronous) {
  if (is_synchronous || !has_own_proc_ || thread == 0) co_return read_call(thread);
  const auto call = std::make_shared<SystemCall>();
  auto read_on_worker = [call, thread] {
    *call = parse_system_call(read_small_file(fmt::format("/proc/{}/syscall", thread), kKiB).value_or(""));
  };
  co_await EventLoop::get_current().run_blocking(std::move(read_on_worker));
  co_return *call;
}

Task<SystemCall> CallInspector::wait_for_call(pid_t thread, bool is_synchronous) {
  SystemCall call = co_await fetch_call(thread, is_synchronous);
  if (call.number != SystemCall::kRunning) co_return call;
  ::sched_yield();  // The wake-up for the request has often preempted its sender.
  call = co_await fetch_call(thread, is_synchronous);
  if (call.number != SystemCall::kRunning) co_return call;

  const Instant deadline = get_time() + kMaxTimeBeforeSleep;
  const Duration cpu_time_limit = read_cpu_time(thread) + kMaxCpuTimeBeforeSleep;
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await sleep_for(interval);
    const bool is_late = get_time() > deadline || read_cpu_time(thread) > cpu_time_limit;
    call = co_await fetch_call(thread, is_synchronous);
    if (call.number != SystemCall::kRunning || is_late) co_return call;
  }
}

Task<bool> CallInspector::is_append(pid_t thread, WriteRequest write) {
  if (threads_.size() >= kMaxOpenFileCount && !threads_.contains(thread)) threads_.clear();
  const std::uint64_t write_count = ++threads_[thread].write_count;
  // Waiting for a thread that polls for its completions would delay each of them.
  const bool may_wait = write.extends_file || !threads_[thread].writes_asynchronously;
  Task<SystemCall> inspection = may_wait ? wait_for_call(thread, write.extends_file) : fetch_call(thread, false);
  const SystemCall call = co_await inspection;
  if (call.number == SystemCall::kRunning) threads_[thread].writes_asynchronously = true;
  if (call.number != SYS_pwritev2) co_return write.has_append_flag;
  const std::uint64_t flags = call.arguments[5];
  if (write.has_append_flag) co_return (flags & kNoAppendFlag) == 0;
  if ((flags & RWF_APPEND) == 0) co_return false;
  if (write.extends_file) co_return true;

  // The request may be an asynchronous one that the thread sent before this call.
  const std::optional<std::uint64_t> size = read_kernel_size(thread, static_cast<int>(call.arguments[0]), write.inode);
  if (!size || write.offset >= *size) co_return size.has_value();
  // Either it is one, and the call's own request follows, or a getattr has raised the size meanwhile.
  if (is_waiting_for_inode_lock(thread)) co_return false;
  for (int count = 0; count < kMaxDrainPassCount && is_readable(device_); ++count) co_await sleep_for(kMinPollInterval);
  co_return threads_[thread].write_count <= write_count;
}

}  // namespace fhv::file
