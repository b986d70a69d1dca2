#include "gateway/fuse/call_inspector.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <sstream>

#include "io/event_loop.h"
#include "io/file.h"

namespace fhv::file {
namespace {

constexpr std::size_t kMaxOpenFileCount = 256;
constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 200us;

// NSpid has one number for each PID namespace from that of /proc down to the process's own.
bool is_proc_of_own_namespace() {
  return read_small_file("/proc/self/status", 64 * kKiB).value_or("").contains(fmt::format("NSpid:\t{}\n", ::getpid()));
}

// Returns the native number of a 32-bit program's call, if the mount needs to identify that call.
long convert_32_bit_number([[maybe_unused]] long number) {
#ifdef __x86_64__
  constexpr std::pair<long, long> kNumbers[] = {
      {3, SYS_read},       {4, SYS_write},      {93, SYS_ftruncate}, {145, SYS_readv},           {146, SYS_writev},
      {180, SYS_pread64},  {181, SYS_pwrite64}, {187, SYS_sendfile}, {194, SYS_ftruncate},       {239, SYS_sendfile},
      {313, SYS_splice},   {333, SYS_preadv},   {334, SYS_pwritev},  {377, SYS_copy_file_range}, {378, SYS_preadv2},
      {379, SYS_pwritev2}, {324, SYS_fallocate}};
  for (const auto& [i386_number, native_number] : kNumbers) {
    if (number == i386_number) return native_number;
  }
#endif
  return SystemCall::kUnknown;
}

}  // namespace

SystemCall parse_system_call(std::string_view text) {
  if (text == "running\n") return {SystemCall::kRunning};
  // An io_uring worker shows the system call number of its creator, and a program counter of 0.
  if (!text.ends_with('\n') || text.ends_with(" 0x0\n")) return {};
  SystemCall call;
  const char* position = std::from_chars(text.begin(), text.end(), call.number).ptr;
  constexpr std::string_view kPrefix = " 0x";
  std::array<std::uint64_t, 8> values{};  // The arguments, the stack pointer and the program counter.
  for (std::uint64_t& value : values) {
    if (!std::string_view(position, text.end()).starts_with(kPrefix)) return {};
    position = std::from_chars(position + kPrefix.size(), text.end(), value, 16).ptr;
  }
  std::copy_n(values.begin(), call.arguments.size(), call.arguments.begin());
  // /proc does not name the ABI. A 64-bit thread whose stack and code are both so low makes unknown calls.
  call.is_32_bit = std::ranges::max(values) <= UINT32_MAX;
  if (call.is_32_bit) call.number = convert_32_bit_number(call.number);
  return call;
}

bool SystemCall::is_stat() const {
#ifdef SYS_stat
  if (number == SYS_stat || number == SYS_lstat) return true;
#endif
  return number == SYS_newfstatat || number == SYS_statx;
}

bool SystemCall::is_checked_open() const { return number == SYS_openat && (arguments[2] & O_PATH) == 0; }

bool SystemCall::is_truncation() const {
#ifdef SYS_open
  if (number == SYS_open || number == SYS_creat) return true;
#endif
  return number == SYS_ftruncate || number == SYS_openat || number == SYS_openat2;
}

bool SystemCall::is_fallocate_or_copy() const { return number == SYS_fallocate || number == SYS_copy_file_range; }

std::optional<std::uint64_t> SystemCall::get_write_flags() const {
  if (number == SYS_pwritev2) return arguments[5];
  const bool has_no_flags = number == SYS_write || number == SYS_pwrite64 || number == SYS_writev ||
                            number == SYS_pwritev || number == SYS_sendfile || number == SYS_splice ||
                            number == SYS_copy_file_range;
  return has_no_flags ? std::optional<std::uint64_t>(0) : std::nullopt;
}

ThreadActivity read_thread_activity(pid_t thread) {
  constexpr int kFieldCountToUserTime = 11;
  const Result<std::string> text = read_small_file(fmt::format("/proc/{0}/task/{0}/stat", thread), 4 * kKiB);
  if (!text) return {.is_idle = ::sched_getscheduler(thread) < 0 && errno == ESRCH};
  std::istringstream fields(text->substr(text->rfind(')') + 1));
  std::string field;
  fields >> field;
  ThreadActivity activity{.is_idle = field != "R" && field != "D"};
  for (int count = 0; count < kFieldCountToUserTime; ++count) fields >> field;
  std::from_chars(field.data(), field.data() + field.size(), activity.user_tick_count);
  return activity;
}

void ThreadMonitor::attach_current_thread() {
  status_ = UniqueDescriptor(::open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC));
  is_attached_ = true;
}

bool ThreadMonitor::may_be_blocked() const {
  if (!is_attached_) return false;
  std::array<char, 64> text{};  // ID (NAME) STATE ...
  return ::pread(status_.get(), text.data(), text.size() - 1, 0) <= 0 || std::string_view(text.data()).contains(") D");
}

CallInspector::CallInspector() : has_own_proc_(is_proc_of_own_namespace()) {}

SystemCall CallInspector::read_call(pid_t thread) {
  if (!can_identify(thread)) return {};
  if (threads_.size() >= kMaxOpenFileCount && !threads_.contains(thread)) threads_.clear();
  UniqueDescriptor& file = threads_[thread];
  std::array<char, 256> text;
  ssize_t size = ::pread(file.get(), text.data(), text.size(), 0);
  if (size < 0 && (errno == EBADF || errno == ESRCH)) {  // The id is new, or has passed to another thread.
    file = UniqueDescriptor(::open(fmt::format("/proc/{}/syscall", thread).c_str(), O_RDONLY | O_CLOEXEC));
    size = ::pread(file.get(), text.data(), text.size(), 0);
  }
  return size > 0 ? parse_system_call({text.data(), static_cast<std::size_t>(size)}) : SystemCall{};
}

Task<SystemCall> CallInspector::wait_for_call(pid_t thread) {
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    if (const SystemCall call = read_call(thread); call.number != SystemCall::kRunning) co_return call;
    co_await sleep_for(interval);
  }
}

// The kernel adds SIGKILL to the pending signals of each thread whose process gets any fatal signal.
bool CallInspector::has_fatal_signal(pid_t thread) const {
  if (!can_identify(thread)) return false;
  constexpr std::string_view kField = "\nSigPnd:\t";
  const std::string status = read_small_file(fmt::format("/proc/{}/status", thread), 64 * kKiB).value_or("");
  const std::size_t index = status.find(kField);
  std::uint64_t signals = 0;
  if (index != std::string::npos)
    std::from_chars(&status[index + kField.size()], status.data() + status.size(), signals, 16);
  return (signals >> (SIGKILL - 1) & 1) != 0;
}

bool CallInspector::is_killed_or_gone(pid_t thread) const {
  if (!can_identify(thread)) return false;
  const Result<std::string> status = read_small_file(fmt::format("/proc/{}/status", thread), 64 * kKiB);
  if (!status) return ::sched_getscheduler(thread) < 0 && errno == ESRCH;
  return status->contains("\nState:\tZ") || has_fatal_signal(thread);
}

bool CallInspector::has_capability(pid_t thread, std::initializer_list<int> capabilities) const {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, thread};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (!can_identify(thread) || ::syscall(SYS_capget, &header, sets.data()) != 0) return false;
  std::error_code error;
  return std::ranges::any_of(capabilities,
                             [&](int capability) { return (sets[0].effective >> capability & 1) != 0; }) &&
         std::filesystem::equivalent(fmt::format("/proc/{}/ns/user", thread), "/proc/self/ns/user", error);
}

}  // namespace fhv::file
