#include "gateway/fuse/call_inspector.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "io/file.h"
namespace fhv::file {
namespace {

constexpr std::size_t kMaxOpenFileCount = 256;

// NSpid has one number for each PID namespace from that of /proc down to the process's own.
bool is_proc_of_own_namespace() {
  return read_small_file("/proc/self/status", 64 * kKiB).value_or("").contains(fmt::format("NSpid:\t{}\n", ::getpid()));
}

}  // namespace

bool is_stat_call(std::string_view text) {
  // An io_uring worker shows the system call number of its creator, and a program counter of 0.
  if (!text.ends_with('\n') || text.ends_with(" 0x0\n")) return false;
  long number = -1;
  std::from_chars(text.begin(), text.end(), number);
#ifdef SYS_stat
  if (number == SYS_stat || number == SYS_lstat) return true;
#endif
  return number == SYS_newfstatat || number == SYS_statx;
}

CallInspector::CallInspector() : has_own_proc_(is_proc_of_own_namespace()) {}

bool CallInspector::is_in_stat(pid_t thread) {
  if (!has_own_proc_ || thread == 0) return false;
  if (files_.size() == kMaxOpenFileCount) files_.clear();
  const auto [file, is_new] = files_.try_emplace(thread);
  if (is_new) {
    file->second = UniqueDescriptor(::open(fmt::format("/proc/{}/syscall", thread).c_str(), O_RDONLY | O_CLOEXEC));
  }
  std::array<char, 256> text;
  const ssize_t size = ::pread(file->second.get(), text.data(), text.size(), 0);
  if (size < 0 && errno == ESRCH) files_.erase(file);  // The id has passed to another thread.
  return size > 0 && is_stat_call({text.data(), static_cast<std::size_t>(size)});
}

}  // namespace fhv::file
