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
// For each code, since an invalidation can wait for a page read, and that for a store.
constexpr std::size_t kMaxNotificationCount = 32;

// The `data_size` bytes after `body` are unreadable.
template <typename Body>
void write_notification(int device, int code, Body body, std::uint32_t data_size = 0) {
  fuse_out_header header{.len = static_cast<std::uint32_t>(sizeof header + sizeof body + data_size), .error = code};
  const std::array<iovec, 3> parts{{{&header, sizeof header}, {&body, sizeof body}, {nullptr, data_size}}};
  std::ignore = ::writev(device, parts.data(), parts.size());
}

// Makes the kernel ignore the attributes in the replies to all requests in progress. With a negative offset, the
// notification touches no page and cannot block.
void invalidate_replies(const MountState& mount, InodeNumber inode) {
  write_notification(mount.device, FUSE_NOTIFY_INVAL_INODE, fuse_notify_inval_inode_out{.ino = inode, .off = -1});
}

// A notification that can wait for a page's lock, and so needs a thread of its own. The loop's workers cannot be used,
// since the page read that holds the lock needs them.
class Notification {
 public:
  Notification(int device, InodeNumber inode) : device_(::fcntl(device, F_DUPFD_CLOEXEC, 0)), inode_(inode) {}

  // Writes the dirty pages back, and drops all pages.
  void send_invalidation() {
    write_notification(device_.get(), FUSE_NOTIFY_INVAL_INODE, fuse_notify_inval_inode_out{.ino = inode_});
    phase_ = Phase::done;
  }

  // Stores the last byte. The kernel first raises its size, then locks that byte's page, and then copies the byte. The
  // copy could undo a store through a mapping, so the notification has no readable data, and ends with EFAULT.
  void send_size(std::uint64_t size) {
    do {  // The descriptor table can be full.
      thread_status_ = UniqueDescriptor(::open(kThreadStatusPath, O_RDONLY | O_CLOEXEC));
      if (!thread_status_) std::this_thread::sleep_for(kMaxPollInterval);
    } while (!thread_status_);
    phase_ = Phase::storing;
    write_notification(device_.get(), FUSE_NOTIFY_STORE,
                       fuse_notify_store_out{.nodeid = inode_, .offset = size - 1, .size = 1}, 1);
    phase_ = Phase::done;
  }

  // These two are thread-safe.
  bool is_done() const { return phase_ == Phase::done; }
  bool is_store_blocked() const {
    if (phase_ != Phase::storing) return false;
    std::array<char, 64> text{};
    return ::pread(thread_status_.get(), text.data(), text.size() - 1, 0) > 0 &&
           std::string_view(text.data()).contains(") D ");
  }

 private:
  enum class Phase : std::uint8_t { starting, storing, done };

  const UniqueDescriptor device_;
  const InodeNumber inode_;
  UniqueDescriptor thread_status_;
  std::atomic<Phase> phase_ = Phase::starting;
};

Task<> poll_until(std::function<bool()> predicate) {
  for (Duration interval = kMinPollInterval; !predicate(); interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await sleep_for(interval);
  }
}

// `size` is for FUSE_NOTIFY_STORE.
Task<> notify_kernel(MountState& mount, int code, InodeNumber inode, std::uint64_t size = 0) {
  std::size_t& count = mount.notification_counts[code];
  while (count >= kMaxNotificationCount) co_await sleep_for(kMaxPollInterval);
  ++count;
  const auto notification = std::make_shared<Notification>(mount.device, inode);
  if (code == FUSE_NOTIFY_STORE) {
    std::thread(&Notification::send_size, notification, size).detach();
  } else {
    std::thread(&Notification::send_invalidation, notification).detach();
  }
  // A blocked store has raised the size, and the page's lock can belong to a request that awaits this function.
  co_await poll_until([&] {
    return notification->is_done() ||
           (mount.kernel_sizes.may_have_cached_pages(inode) && notification->is_store_blocked());
  });
  --count;
}

}  // namespace

Task<> raise_kernel_size(MountState& mount, Attributes file, CachedPages cached_pages) {
  // Opens and page reads need the size at once, and do not wait for an extending write's lock.
  const bool trusts_extensions = cached_pages != CachedPages::ignore;
  if (cached_pages != CachedPages::ignore && mount.kernel_sizes.may_have_cached_pages(file.inode)) {
    if (cached_pages == CachedPages::skip_file) co_return;
    // Before begin_raise, because a truncation waits for raises while it blocks the writebacks that this awaits.
    if (mount.kernel_sizes.needs_raise(file)) co_await notify_kernel(mount, FUSE_NOTIFY_INVAL_INODE, file.inode);
  }
  // One raise at a time serves all requests that wait for its size.
  co_await poll_until([&] {
    return !mount.kernel_sizes.is_raising(file.inode) || !mount.kernel_sizes.needs_raise(file, trusts_extensions);
  });
  const std::optional<std::uint64_t> size = mount.kernel_sizes.begin_raise(file, trusts_extensions);
  if (!size) co_return;
  // While the kernel has yet to apply a smaller size, the store would change nothing, and that size would follow it.
  if (mount.kernel_sizes.take_pending_shrink(file.inode)) invalidate_replies(mount, file.inode);
  co_await notify_kernel(mount, FUSE_NOTIFY_STORE, file.inode, *size);
  mount.kernel_sizes.end_raise(file.inode, *size);
}

void suppress_outdated_size(const MountState& mount, const Attributes& file) {
  if (mount.kernel_sizes.has_grown_since(file)) invalidate_replies(mount, file.inode);
}

Task<> drop_outdated_pages(MountState& mount, InodeNumber inode) {
  if (!mount.kernel_sizes.may_have_cached_pages(inode)) co_return;
  const auto current = co_await mount.session.execute({}, Read{inode, 0, 0, DataAccess::opened});
  if (!current || mount.kernel_sizes.may_have_pages_before(
                      inode, std::min(current->foreign_change_time, current->attributes.change_time))) {
    co_await notify_kernel(mount, FUSE_NOTIFY_INVAL_INODE, inode);
  }
  if (!current) co_return;
  mount.kernel_sizes.record_current_pages(current->attributes);
  co_await raise_kernel_size(mount, current->attributes, CachedPages::invalidate);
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
