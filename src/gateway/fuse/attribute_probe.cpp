#include "gateway/fuse/attribute_probe.h"

#include <dirent.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <thread>
#include <utility>

namespace fhv::file {
namespace {

constexpr std::chrono::microseconds kMinRetryDelay{20};
constexpr std::chrono::microseconds kMaxRetryDelay{20'000};
// About 30 s of delays. A count excludes the time for which a fetch waits for an unavailable volume.
constexpr int kMaxFetchCount = 1500;

// A struct file_handle as fuse_encode_fh fills it.
struct FuseFileHandle {
  std::uint32_t size = 3 * sizeof(std::uint32_t);
  std::int32_t type = 0x81;  // FILEID_INO64_GEN.
  std::uint32_t inode_high = 0;
  std::uint32_t inode_low = 0;
  std::uint32_t generation = 0;
};

Timestamp get_change_time(const struct statx& status) {
  return status.stx_ctime.tv_sec * std::nano::den + status.stx_ctime.tv_nsec;
}

// The functions below return 0 or an errno value.
int fetch_until_applied(int descriptor, const std::atomic<std::uint64_t>& raised_size) {
  std::optional<Timestamp> first_time;
  auto delay = kMinRetryDelay;
  for (int fetch_count = 0; fetch_count < kMaxFetchCount; ++fetch_count) {
    struct statx fetched{};
    struct statx cached{};
    if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &fetched) != 0 ||
        ::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &cached) != 0) {
      return errno;
    }
    // An accepted loss can lower the change time.
    if (!first_time || get_change_time(fetched) < *first_time) first_time = get_change_time(fetched);
    // The kernel writes the dirty pages back after it has applied a reply, and page reads raise its size meanwhile.
    const auto max_size = std::max<std::uint64_t>(fetched.stx_size, raised_size);
    if (get_change_time(cached) >= *first_time && cached.stx_size <= max_size && cached.stx_mode == fetched.stx_mode &&
        cached.stx_uid == fetched.stx_uid && cached.stx_gid == fetched.stx_gid) {
      return 0;
    }
    std::this_thread::sleep_for(delay);
    delay = std::min(2 * delay, kMaxRetryDelay);
  }
  return ETIMEDOUT;
}

std::string get_descriptor_path(int descriptor) { return "/proc/thread-self/fd/" + std::to_string(descriptor); }

int take_inode_lock(int descriptor) {
  return ::removexattr(get_descriptor_path(descriptor).c_str(), "system.fhv") == 0 || errno == EOPNOTSUPP ? 0 : errno;
}

// Returns zeros after an error.
std::pair<dev_t, InodeNumber> identify_file(const std::string& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) return {};
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

// The probe opens and closes by raw system calls, because the sanitizers assume one descriptor table per process.
// The functions that open return a descriptor, or -1.
int open_path(const std::string& path, int flags) {
  return static_cast<int>(::syscall(SYS_openat, AT_FDCWD, path.c_str(), flags | O_CLOEXEC));
}

int open_by_handle(const AttributeProbe::Target& target) {
  if (find_file_system(target.mountpoint) != target.file_system) {
    errno = EXDEV;
    return -1;
  }
  if (::unshare(CLONE_FS) != 0 || ::chdir(target.mountpoint.c_str()) != 0) return -1;
  const FuseFileHandle handle{.inode_high = static_cast<std::uint32_t>(target.inode >> 32),
                              .inode_low = static_cast<std::uint32_t>(target.inode),
                              .generation = target.generation};
  const auto descriptor = static_cast<int>(::syscall(SYS_open_by_handle_at, AT_FDCWD, &handle, O_PATH | O_CLOEXEC));
  std::ignore = ::chdir("/");
  return descriptor;
}

int open_through_thread(const AttributeProbe::Target& target, pid_t thread) {
  const std::string prefix = "/proc/" + std::to_string(thread) + "/fd/";
  const int directory = open_path(prefix, O_RDONLY | O_DIRECTORY);
  if (directory < 0) return -1;
  const std::pair expected(target.file_system, target.inode);
  alignas(dirent64) std::array<char, 4 * kKiB> entries{};
  int descriptor = -1;
  while (descriptor < 0) {
    const long size = ::syscall(SYS_getdents64, directory, entries.data(), entries.size());
    if (size <= 0) break;
    for (long offset = 0; offset < size && descriptor < 0;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries.data() + offset);
      offset += entry->d_reclen;
      if (identify_file(prefix + entry->d_name) != expected) continue;
      descriptor = open_path(prefix + entry->d_name, O_PATH);
      // The process can have reused the number meanwhile.
      if (descriptor >= 0 && identify_file(get_descriptor_path(descriptor)) != expected) {
        ::syscall(SYS_close, std::exchange(descriptor, -1));
      }
    }
  }
  ::syscall(SYS_close, directory);
  return descriptor;
}

// Returns 0 or an errno value.
int probe_inode(AttributeProbe::Action action, const AttributeProbe::Target& target,
                const std::atomic<std::uint64_t>& raised_size) {
  // A thread that waits for a reply cannot be killed. If it shared /dev/fuse, a killed mount would never close that.
  if (::syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return errno;
  int descriptor = open_by_handle(target);
  const int handle_error = errno;
  for (const pid_t thread : target.threads) {
    if (descriptor < 0) descriptor = open_through_thread(target, thread);
  }
  if (descriptor < 0) return handle_error;
  const int error_number = action == AttributeProbe::Action::fetch_attributes
                               ? fetch_until_applied(descriptor, raised_size)
                               : take_inode_lock(descriptor);
  ::syscall(SYS_close, descriptor);
  return error_number;
}

}  // namespace

dev_t find_file_system(const std::string& path) { return identify_file(path).first; }

std::shared_ptr<AttributeProbe> AttributeProbe::start(Action action, Target target) {
  auto probe = std::make_shared<AttributeProbe>();
  std::thread([probe, action, probed = std::move(target)] {
    probe->thread_ = ::gettid();
    probe->error_number_ = probe_inode(action, probed, probe->raised_size_);
  }).detach();
  return probe;
}

}  // namespace fhv::file
