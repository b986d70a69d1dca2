#include "gateway/fuse/attribute_probe.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <thread>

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

int take_inode_lock(int descriptor) {
  const std::string path = "/proc/thread-self/fd/" + std::to_string(descriptor);
  return ::removexattr(path.c_str(), "system.fhv") == 0 || errno == EOPNOTSUPP ? 0 : errno;
}

// It opens and closes by raw system calls, because the sanitizers assume one descriptor table per process.
int probe_inode(AttributeProbe::Action action, const std::string& mountpoint, const FuseFileHandle& handle,
                const std::atomic<std::uint64_t>& raised_size) {
  // A thread that waits for a reply cannot be killed. If it shared /dev/fuse, a killed mount would never close that.
  if (::syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0 || ::unshare(CLONE_FS) != 0 ||
      ::chdir(mountpoint.c_str()) != 0) {
    return errno;
  }
  const auto descriptor = static_cast<int>(::syscall(SYS_open_by_handle_at, AT_FDCWD, &handle, O_PATH | O_CLOEXEC));
  const auto run_action = [&] {
    return action == AttributeProbe::Action::fetch_attributes ? fetch_until_applied(descriptor, raised_size)
                                                              : take_inode_lock(descriptor);
  };
  const int error_number = descriptor < 0 ? errno : run_action();
  if (descriptor >= 0) ::syscall(SYS_close, descriptor);
  std::ignore = ::chdir("/");
  return error_number;
}

}  // namespace

std::shared_ptr<AttributeProbe> AttributeProbe::start(Action action, std::string mountpoint, InodeNumber inode,
                                                      std::uint32_t generation) {
  const FuseFileHandle handle{.inode_high = static_cast<std::uint32_t>(inode >> 32),
                              .inode_low = static_cast<std::uint32_t>(inode),
                              .generation = generation};
  auto probe = std::make_shared<AttributeProbe>();
  std::thread([probe, action, handle, path = std::move(mountpoint)] {
    probe->thread_ = ::gettid();
    probe->error_number_ = probe_inode(action, path, handle, probe->raised_size_);
  }).detach();
  return probe;
}

}  // namespace fhv::file
