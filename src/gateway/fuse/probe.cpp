#include "gateway/fuse/probe.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <filesystem>
#include <ranges>
#include <set>
#include <utility>

namespace fhv::file {
namespace {

// The kernel ignores a reply during which a write or a notification has changed the inode.
constexpr int kMaxFetchCount = 4;

// A struct file_handle as fuse_encode_fh fills it.
struct FuseFileHandle {
  std::uint32_t size = 3 * sizeof(std::uint32_t);
  std::int32_t type = 0x81;  // FILEID_INO64_GEN.
  std::uint32_t inode_high = 0;
  std::uint32_t inode_low = 0;
  std::uint32_t generation = 0;
};

// Returns zeros after an error.
struct statx read_cached_status(int directory, const std::string& path = {}) {
  struct statx status{};
  ::statx(directory, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status);
  return status;
}

dev_t get_file_system(const struct statx& status) { return makedev(status.stx_dev_major, status.stx_dev_minor); }

// Descriptors are opened and closed by raw system calls, because the sanitizers assume one table per process.
FileResult<int> convert_descriptor(long descriptor) {
  if (descriptor < 0) return std::unexpected(errno);
  return static_cast<int>(descriptor);
}

FileResult<int> open_path(int directory, const std::string& path) {
  return convert_descriptor(::syscall(SYS_openat, directory, path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
}

FileResult<int> open_by_handle(const Probe& probe, int root) {
  // The call takes no O_PATH descriptor.
  if (::unshare(CLONE_FS) != 0 || ::fchdir(root) != 0) return std::unexpected(EPERM);
  const FuseFileHandle handle{.inode_high = static_cast<std::uint32_t>(probe.attributes.inode >> 32),
                              .inode_low = static_cast<std::uint32_t>(probe.attributes.inode),
                              .generation = probe.generation};
  const auto descriptor = convert_descriptor(::syscall(SYS_open_by_handle_at, AT_FDCWD, &handle, O_PATH | O_CLOEXEC));
  std::ignore = ::chdir("/");
  return descriptor;
}

FileResult<int> open_target(const Probe& probe, const MountLocation& location) {
  const InodeNumber inode = probe.attributes.inode;
  FileResult<int> current = probe.mount_clone >= 0 ? probe.mount_clone : open_path(AT_FDCWD, location.mountpoint);
  if (!current || !refers_to_inode(*current, {}, location.file_system, kRootInode)) return std::unexpected(EXDEV);
  if (inode == kRootInode) return current;
  if (probe.action != Probe::Action::resolve_path) {
    const FileResult<int> descriptor = open_by_handle(probe, *current);
    if (descriptor || descriptor.error() == ESTALE) return descriptor;
  }
  const std::vector<std::string> reserved_path{location.reserved_name, std::to_string(inode)};
  for (const std::string& name : S_ISDIR(probe.attributes.mode) ? probe.path : reserved_path) {
    const int directory = *std::exchange(current, open_path(*current, name));
    ::syscall(SYS_close, directory);
    if (!current) return current;
  }
  return refers_to_inode(*current, {}, location.file_system, inode) ? current : std::unexpected(ESTALE);
}

int fetch_until_applied(int descriptor, const Probe& probe) {
  const bool applies_size = probe.action == Probe::Action::apply_attributes && S_ISREG(probe.attributes.mode);
  for (int fetch_count = 0; fetch_count < kMaxFetchCount; ++fetch_count) {
    struct statx status{};
    if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) != 0) return errno;
    // The kernel maps the ids, so they are compared with those that it has just returned.
    const struct statx cached = read_cached_status(descriptor);
    if (cached.stx_mode == status.stx_mode && cached.stx_uid == status.stx_uid && cached.stx_gid == status.stx_gid &&
        (!applies_size || cached.stx_size == probe.attributes.size)) {
      return 0;
    }
  }
  return EAGAIN;
}

int run_action(Probe& probe, int descriptor) {
  switch (probe.action) {
    case Probe::Action::apply_attributes:
      return fetch_until_applied(descriptor, probe);
    case Probe::Action::apply_permissions: {
      std::error_code error;
      const std::string thread = std::filesystem::read_symlink("/proc/thread-self", error).filename();
      if (error) return error.value();
      probe.proc_thread = std::stoi(thread);
      probe.target_descriptor = descriptor;
      return fetch_until_applied(descriptor, probe);
    }
    case Probe::Action::check_raised_size:
      return read_cached_status(descriptor).stx_size >= probe.attributes.size ? 0 : EAGAIN;
    case Probe::Action::check_lowered_size:
      return read_cached_status(descriptor).stx_size <= probe.attributes.size ? 0 : EAGAIN;
    case Probe::Action::take_inode_lock: {
      const std::string path = "/proc/thread-self/fd/" + std::to_string(descriptor);
      return ::removexattr(path.c_str(), Probe::kBarrierName) == 0 || errno == EOPNOTSUPP ? 0 : errno;
    }
    case Probe::Action::resolve_path:
      break;
  }
  return 0;
}

// Gives the thread a descriptor table of its own, with only the `kept` descriptors. Returns false after an error.
bool close_other_descriptors(const std::set<int>& kept) {
  unsigned last = ~0U;
  for (const int descriptor : kept | std::views::reverse) {
    const unsigned first = descriptor + 1;
    if (first <= last && ::syscall(SYS_close_range, first, last, CLOSE_RANGE_UNSHARE) != 0) return false;
    if (descriptor <= 0) return true;
    last = descriptor - 1;
  }
  return ::syscall(SYS_close_range, 0, last, 0) == 0;
}

}  // namespace

dev_t find_file_system(const std::string& path) { return get_file_system(read_cached_status(AT_FDCWD, path)); }

bool refers_to_inode(int directory, const std::string& path, dev_t file_system, InodeNumber inode) {
  const struct statx status = read_cached_status(directory, path);
  return get_file_system(status) == file_system && status.stx_ino == inode;
}

std::optional<std::uint64_t> Probe::read_kernel_size() const {
  const struct statx status = read_cached_status(
      AT_FDCWD, fmt::format("/proc/self/task/{}/fd/{}", proc_thread.load(), target_descriptor.load()));
  return status.stx_ino == attributes.inode ? std::optional(status.stx_size) : std::nullopt;
}

int Probe::run(const MountLocation& location, int kept_descriptor) {
  thread = ::gettid();
  // A thread that waits for a reply cannot be killed. If it shared /dev/fuse, a killed mount would never close that.
  if (!close_other_descriptors({kept_descriptor, mount_clone})) return errno;
  const FileResult<int> descriptor = open_target(*this, location);
  const int error_number = descriptor ? run_action(*this, *descriptor) : descriptor.error();
  close_other_descriptors({kept_descriptor});
  return error_number;
}

}  // namespace fhv::file
