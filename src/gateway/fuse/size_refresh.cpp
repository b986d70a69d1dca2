#include "gateway/fuse/size_refresh.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <atomic>
#include <thread>

#include "gateway/fuse/attribute_refresh.h"
#include "volume/file/permissions.h"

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

// Returns the start of a file in /proc, or nothing after an error.
std::string read_thread_file(const UniqueDescriptor& file) {
  std::array<char, 256> text{};
  std::ignore = ::pread(file.get(), text.data(), text.size() - 1, 0);
  return text.data();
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
    thread_call_ = UniqueDescriptor(::open("/proc/thread-self/syscall", O_RDONLY | O_CLOEXEC));
    phase_ = Phase::storing;
    write_notification(device_.get(), FUSE_NOTIFY_STORE,
                       fuse_notify_store_out{.nodeid = inode_, .offset = size - 1, .size = 1}, 1);
    phase_ = Phase::done;
  }

  // These two are thread-safe.
  bool is_done() const { return phase_ == Phase::done; }
  bool is_store_blocked() const {
    if (phase_ != Phase::storing) return false;
    // The thread can also sleep in a page fault before its system call. Not every mount may read its own calls.
    const std::string call = read_thread_file(thread_call_);
    return (call.empty() || parse_system_call(call).number == SYS_writev) &&
           read_thread_file(thread_status_).contains(") D ");
  }

 private:
  enum class Phase : std::uint8_t { starting, storing, done };

  const UniqueDescriptor device_;
  const InodeNumber inode_;
  UniqueDescriptor thread_status_;
  UniqueDescriptor thread_call_;
  std::atomic<Phase> phase_ = Phase::starting;
};

// `size` is for FUSE_NOTIFY_STORE.
Task<> notify_kernel(MountState& mount, int code, InodeNumber inode, std::uint64_t size = 0) {
  std::size_t& count = mount.notification_counts[code];
  while (count >= kMaxNotificationCount) co_await sleep_for(kMaxPollInterval);
  ++count;
  // Returns true if the notification can wait for a page.
  const auto prepare_for_blocking = [&] {
    const bool may_block = mount.kernel_sizes.may_have_cached_pages(inode);
    if (may_block) mount.cleanup_process.ensure_started(mount.device);
    return may_block;
  };
  prepare_for_blocking();
  const auto notification = std::make_shared<Notification>(mount.device, inode);
  if (code == FUSE_NOTIFY_STORE) {
    std::thread(&Notification::send_size, notification, size).detach();
  } else {
    std::thread(&Notification::send_invalidation, notification).detach();
  }
  // A blocked store has raised the size, and the page's lock can belong to a request that awaits this function.
  co_await poll_until(
      [&] { return notification->is_done() || (prepare_for_blocking() && notification->is_store_blocked()); });
  --count;
}

// Returns the time of the file's last change for which the kernel may not have dropped its pages.
Timestamp get_min_page_time(const MountState& mount, const Read::Reply& current) {
  const Timestamp change_time = current.attributes.change_time;
  return mount.writes_keep_cached_pages ? change_time : std::min(current.foreign_change_time, change_time);
}

}  // namespace

bool follows_truncation(const KernelSizes& sizes, const Attributes& file) {
  if (!sizes.is_open(file.inode) || !sizes.may_have_shrunk(file) || sizes.has_grown_since(file)) return false;
  // has_shrunk does not count a growth that only a reply has passed on.
  return sizes.has_shrunk(file) || file.size < sizes.get_latest_size(file.inode);
}

Task<> poll_until(std::function<bool()> predicate) {
  for (Duration interval = kMinPollInterval; !predicate(); interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await sleep_for(interval);
  }
}

void invalidate_replies(const MountState& mount, InodeNumber inode) {
  // With a negative offset, the notification touches no page and cannot block.
  write_notification(mount.device, FUSE_NOTIFY_INVAL_INODE, fuse_notify_inval_inode_out{.ino = inode, .off = -1});
}

Task<> invalidate_pages(MountState& mount, InodeNumber inode) {
  return notify_kernel(mount, FUSE_NOTIFY_INVAL_INODE, inode);
}

Task<> raise_kernel_size(MountState& mount, Attributes file, CachedPages cached_pages) {
  // Only a write can rely on an extension, which the kernel applies when that write's caller next runs.
  const bool trusts_extensions = cached_pages == CachedPages::skip_file;
  if (cached_pages != CachedPages::ignore && mount.kernel_sizes.may_have_cached_pages(file.inode)) {
    if (cached_pages == CachedPages::skip_file) co_return;
    // Before begin_raise, because a truncation waits for raises while it blocks the writebacks that this awaits.
    // It would cancel a reply that has to lower the size.
    if (mount.kernel_sizes.needs_raise(file) && !mount.kernel_sizes.may_have_shrunk(file)) {
      co_await invalidate_pages(mount, file.inode);
    }
  }
  // One raise at a time serves all requests that wait for its size.
  co_await poll_until([&] {
    return !mount.kernel_sizes.is_raising(file.inode) || !mount.kernel_sizes.needs_raise(file, trusts_extensions);
  });
  const bool must_lower_size = follows_truncation(mount.kernel_sizes, file);
  const std::optional<std::uint64_t> size = mount.kernel_sizes.begin_raise(file, trusts_extensions);
  if (!size) co_return;
  if (const auto refresh = mount.attribute_refreshes.find(file.inode); refresh != mount.attribute_refreshes.end()) {
    refresh->second.probe->record_raised_size(*size);
  }
  // While the kernel has yet to apply a smaller size, the store would change nothing, and that size would follow it.
  // The invalidation also cancels this request's reply, and only a reply can lower the size.
  if (!must_lower_size && mount.kernel_sizes.take_pending_shrink(file.inode)) invalidate_replies(mount, file.inode);
  co_await notify_kernel(mount, FUSE_NOTIFY_STORE, file.inode, *size);
  mount.kernel_sizes.end_raise(file.inode, *size);
}

void suppress_outdated_size(const MountState& mount, const Attributes& file) {
  if (mount.kernel_sizes.has_grown_since(file)) invalidate_replies(mount, file.inode);
}

bool must_apply_reply(const MountState& mount, const Attributes& file) {
  if (mount.kernel_sizes.has_shrunk(file)) return true;
  const KernelPermissions::Entry* entry = mount.kernel_permissions.find_entry(file.inode);
  if (entry == nullptr) return false;
  // The kernel may have ignored every reply since the permissions changed.
  return entry->permissions != get_permissions(file) || (entry->is_unconfirmed && !mount.may_have_stores(file.inode));
}

void prepare_attribute_reply(MountState& mount, const Attributes& file, pid_t thread) {
  KernelSizes& sizes = mount.kernel_sizes;
  sizes.record_request(file.inode, thread);
  const bool may_raise_size = sizes.is_open(file.inode) && !sizes.is_at_least(file.inode, file.size);
  if (sizes.has_grown_since(file) || (may_raise_size && !must_apply_reply(mount, file))) {
    invalidate_replies(mount, file.inode);
  } else {
    sizes.record_possible_zeroing(file, thread, /*precedes_mapping=*/!sizes.may_have_cached_pages(file.inode));
    mount.page_snapshots.record_possible_zeroing(file.inode, file.size);
  }
}

Task<> remove_finished_zeroings(MountState& mount, InodeNumber inode, std::uint64_t end) {
  if (!mount.page_snapshots.may_be_mapped(inode)) co_return;
  for (const PendingZeroing& zeroing : mount.kernel_sizes.list_zeroings(inode)) {
    // No raise cancels a setattr, whose thread may still be waiting for the reply.
    if (zeroing.holds_inode_lock || zeroing.offsets.last >= end) continue;
    const bool is_idle = co_await mount.call_inspector.check_idle(zeroing.thread);
    if (is_idle) mount.kernel_sizes.remove_zeroing(inode, zeroing.id);
  }
}

Task<FileResult<Attributes>> drop_outdated_pages(MountState& mount, InodeNumber inode, pid_t caller) {
  // Also without a cached page: a page fault beyond the kernel's size gives SIGBUS, and sends no request.
  const auto current = co_await fetch_current_state(mount, Read{inode, 0, 0, DataAccess::opened});
  if (current) std::ignore = co_await refresh_outdated_attributes(mount, current->attributes, caller);
  const Generation generation = mount.session.get_generation();
  if (!current || mount.kernel_sizes.may_have_pages_of_other_generation(inode, generation) ||
      mount.kernel_sizes.may_have_pages_before(inode, get_min_page_time(mount, *current))) {
    co_await invalidate_pages(mount, inode);
  }
  if (!current) co_return std::unexpected(current.error());
  mount.kernel_sizes.record_current_pages(current->attributes, generation);
  co_await raise_kernel_size(mount, current->attributes, CachedPages::invalidate);
  co_return current->attributes;
}

Task<> complete_data_change(MountState& mount, Attributes file, std::uint64_t end) {
  mount.kernel_sizes.record_inode_lock(file.inode);
  mount.kernel_sizes.record_extension(file.inode, end);
  co_await raise_kernel_size(mount, file, CachedPages::skip_file);
  mount.kernel_sizes.discard_earlier_sizes(file);
}

Task<Attributes> complete_attribute_change(MountState& mount, Attributes file, pid_t thread,
                                           std::uint64_t previous_size) {
  mount.kernel_sizes.record_size(file);
  co_await poll_until([&] { return !mount.kernel_sizes.is_raising(file.inode); });
  // The kernel never ignores this reply, and would take an outgrown size for a truncation.
  if (file.size >= previous_size && mount.kernel_sizes.has_grown_since(file)) {
    previous_size = file.size = mount.kernel_sizes.get_latest_size(file.inode);
  }
  mount.kernel_sizes.record_exact_size(file, thread, previous_size);
  mount.page_snapshots.record_possible_zeroing(file.inode, file.size);
  co_return file;
}

}  // namespace fhv::file
