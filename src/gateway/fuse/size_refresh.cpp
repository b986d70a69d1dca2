#include "gateway/fuse/size_refresh.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/uio.h>

#include <atomic>
#include <thread>

namespace fhv::file {
namespace {

constexpr Duration kMinPollInterval = 20us;
constexpr Duration kMaxPollInterval = 1ms;
// Replaces the inspection of a thread that /proc does not show.
constexpr Duration kMaxUninspectedWait = 100ms;

// FUSE_NOTIFY_STORE of a file's last byte, on a thread of its own.
//
// The kernel first raises its size, then locks that byte's page, and then copies the byte. The copy could undo a store
// through a mapping, so the notification has no readable data, and ends with EFAULT. The page lock can belong to a
// request that awaits this notification, so it counts as complete once its thread sleeps.
class SizeNotification {
 public:
  SizeNotification(int device, InodeNumber inode, std::uint64_t size)
      : device_(::fcntl(device, F_DUPFD_CLOEXEC, 0)), inode_(inode), size_(size) {}

  void send(bool invalidates_pages) {
    if (invalidates_pages) write_message(FUSE_NOTIFY_INVAL_INODE, fuse_notify_inval_inode_out{.ino = inode_}, 0);
    thread_status_ = UniqueDescriptor(::open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC));
    store_time_ = std::chrono::steady_clock::now();
    phase_ = Phase::storing;
    write_message(FUSE_NOTIFY_STORE, fuse_notify_store_out{.nodeid = inode_, .offset = size_ - 1, .size = 1}, 1);
    phase_ = Phase::done;
  }

  // Thread-safe.
  bool is_complete() const {
    if (const Phase phase = phase_; phase != Phase::storing) return phase == Phase::done;
    if (!thread_status_) return std::chrono::steady_clock::now() - store_time_ > kMaxUninspectedWait;
    std::array<char, 64> text{};
    return ::pread(thread_status_.get(), text.data(), text.size() - 1, 0) > 0 &&
           std::string_view(text.data()).contains(") D ");
  }

 private:
  enum class Phase : std::uint8_t { starting, storing, done };

  template <typename Body>
  void write_message(int code, Body body, std::uint32_t data_size) const {
    fuse_out_header header{.len = static_cast<std::uint32_t>(sizeof header + sizeof body + data_size), .error = code};
    const std::array<iovec, 3> parts{{{&header, sizeof header}, {&body, sizeof body}, {nullptr, data_size}}};
    std::ignore = ::writev(device_.get(), parts.data(), parts.size());
  }

  const UniqueDescriptor device_;
  const InodeNumber inode_;
  const std::uint64_t size_;
  UniqueDescriptor thread_status_;
  Instant store_time_;
  std::atomic<Phase> phase_ = Phase::starting;
};

Task<> poll_until(std::function<bool()> predicate) {
  for (Duration interval = kMinPollInterval; !predicate(); interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await sleep_for(interval);
  }
}

}  // namespace

Task<> raise_kernel_size(MountState& mount, Attributes file, CachedPages cached_pages) {
  const bool has_pages = mount.kernel_sizes.may_have_cached_pages(file.inode);
  if (has_pages && cached_pages == CachedPages::skip_file) co_return;
  // Opens and page reads need the size at once, and do not wait for an extending write's lock.
  const bool trusts_extensions = cached_pages != CachedPages::ignore;
  const std::optional<std::uint64_t> size = mount.kernel_sizes.begin_raise(file, trusts_extensions);
  if (!size) co_return;
  const auto notification = std::make_shared<SizeNotification>(mount.device, file.inode, *size);
  // The loop's workers cannot be used, since the page reads for which this thread may wait need them.
  std::thread(&SizeNotification::send, notification, has_pages && cached_pages == CachedPages::invalidate).detach();
  co_await poll_until([&notification] { return notification->is_complete(); });
  mount.kernel_sizes.end_raise(file.inode, *size);
}

Task<> complete_data_change(MountState& mount, Attributes file, std::uint64_t end) {
  mount.kernel_sizes.record_extension(file.inode, end);
  co_await raise_kernel_size(mount, file, CachedPages::skip_file);
  mount.kernel_sizes.discard_earlier_sizes(file);
}

Task<> complete_attribute_change(MountState& mount, Attributes file) {
  mount.kernel_sizes.record_size(file);
  co_await poll_until([&] { return !mount.kernel_sizes.is_raising(file.inode); });
  mount.kernel_sizes.record_possible_zeroing(file, KernelSizes::kLockHolder, get_time());
  mount.kernel_sizes.record_exact_size(file);
}

}  // namespace fhv::file
