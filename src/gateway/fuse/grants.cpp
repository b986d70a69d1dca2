#include "gateway/fuse/grants.h"

#include "gateway/fuse/attribute_sync.h"
#include "gateway/fuse/page_cache.h"
#include "gateway/fuse/size_callers.h"

namespace fhv::file {
namespace {

// Saves the next open its round trip. A mount that dies meanwhile delays the file's writers for its session timeout.
constexpr Duration kIdleReleaseDelay = 50ms;
// Lets a page fault use its page before another mount's recall drops it.
constexpr Duration kMinPageLifetime = 2ms;
// A recall can overtake the reply that carries its grant. That reply can also be lost, and its resend be queued behind
// the request that has caused the recall.
constexpr Duration kGrantTimeout = 100ms;

void queue_release(MountState& mount, ReleaseCapabilities::Release release) {
  if (mount.session.get_client().is_snapshot()) return;
  mount.queued_releases.push_back(release);
  mount.releases_changed.notify_all();
}

// Yields 0 or an errno value.
Task<int> send_acquisition(MountState& mount, InodePointer file, CapabilityRequest request) {
  const std::uint64_t epoch = mount.session.get_grant_epoch();
  const auto reply = co_await mount.session.execute_in_epoch(epoch, {}, AcquireCapability{file->inode, request});
  if (epoch != mount.session.get_grant_epoch()) co_return 0;
  // A grant that the mount does not know of is released at its first recall.
  if (!reply) co_return reply.error() == kOutcomeUnknown ? kRefused : reply.error();
  record_attributes(mount, reply->attributes);
  record_grant(mount, file, reply->grant);
  co_return 0;
}

Task<> run_acquisition(MountState& mount, InodePointer file, Capability required) {
  file->is_acquiring_in_background = true;
  FileResult<void> acquired;
  for (RetryDelay delay; file->is_open(); co_await delay.wait()) {
    acquired = co_await acquire_capability(mount, file, required);
    if (acquired || acquired.error() != kRefused) break;
  }
  file->is_acquiring_in_background = false;
  file->changed.notify_all();
  if (acquired) request_sync(mount, file);
}

Task<> wait_for_first_page(InodePointer file) {
  const Instant deadline = get_time() + kGrantTimeout;
  while (file->page_read_count > 0 && !file->first_page_time && file->has_capability(file->get_page_capability()) &&
         get_time() < deadline) {
    co_await file->changed.wait_until(deadline);
  }
  // It suspends in any case, so that the requests which have waited for the grant can start.
  co_await sleep_until(file->first_page_time ? *file->first_page_time + kMinPageLifetime : get_time());
}

// True if a write may have further parts, or a caller may have yet to apply a size.
bool needs_barrier(const CachedInode& file) {
  return file.held_barrier_count == 0 &&
         (file.size.has_pending_reply() ||
          (file.grant.capability == Capability::write && file.writable_handle_count > 0));
}

// Yields false if it gives up. The lock's holder can be a write from a mapping of another file, whose page another
// mount keeps for the same reason.
Task<bool> take_inode_lock(MountState& mount, InodePointer file) {
  Instant deadline = get_time() + kStalledReadTimeout;
  start_barrier(mount, file);
  const Future<int> barrier = *file->barrier;
  while (needs_barrier(*file) && !barrier.is_ready()) {
    if (get_time() >= deadline) {
      if (mount.stalled_read_count > 0 && file->locking_request_count == 0) co_return false;
      deadline = get_time() + kGrantTimeout;
    }
    co_await file->changed.wait_until(deadline);
  }
  co_return !needs_barrier(*file);
}

// Yields once nothing depends on more than Capability::attributes, or `grant` has been replaced.
Task<> stop_using_grant(MountState& mount, InodePointer file, GrantId grant) {
  co_await wait_for_first_page(file);
  std::optional<PageBlock> block;
  for (bool can_lock = true; file->grant.id == grant && file->grant.capability > Capability::attributes;) {
    if (can_lock && needs_barrier(*file)) {
      block.reset();  // The lock's holder may need a page.
      can_lock = co_await take_inode_lock(mount, file);
    } else if (file->size.pending_setattr) {
      block.reset();
      co_await wait_for_setattr_caller(mount, file);
    } else if (file->is_probing || file->running_change_count > 0 || file->size.awaited_caller_count > 0) {
      block.reset();
      co_await file->changed.wait();
    } else if (!block || !file->cached_pages.empty()) {
      block.emplace(file, get_all_pages());
      co_await drop_pages(mount, *block);
    } else {
      break;
    }
  }
}

Task<> release_grant(MountState& mount, InodePointer file, GrantId grant) {
  while (file->is_releasing) co_await file->changed.wait();
  file->is_releasing = true;
  co_await stop_using_grant(mount, file, grant);
  file->is_releasing = false;
  if (file->grant.id == grant) {
    lower_grant(mount, *file);
  } else {
    queue_release(mount, {file->inode, grant});  // The owner then recalls the later grant.
  }
  file->changed.notify_all();
  if (file->is_open()) request_sync(mount, file);
}

Task<> replace_lost_grant(MountState& mount, InodePointer file) {
  co_await drop_stale_pages(mount, file);
  request_sync(mount, file);
  start_acquisition(mount, file, Capability::attributes);
}

Task<> run_idle_release(MountState& mount, InodePointer file) {
  file->is_idle_release_scheduled = true;
  // Aligned, so that the files which were closed at about the same time share a command.
  const Instant time = get_time() + kIdleReleaseDelay;
  co_await sleep_until(time - time.time_since_epoch() % (kIdleReleaseDelay / 4));
  file->is_idle_release_scheduled = false;
  if (file->is_open() || file->locking_request_count > 0) co_return;
  if (file->grant.capability != Capability::none) co_await release_grant(mount, file, file->grant.id);
  if (!file->is_open()) file->mount_clone.reset();
}

}  // namespace

CapabilityRequest make_capability_request(const MountState& mount, Capability required, Capability preferred) {
  return {required, preferred, mount.options.cache_timeout > 0s};
}

void record_grant(MountState& mount, const InodePointer& file, Grant grant) {
  if (grant.id <= file->grant.id) return;  // Its recall has arrived first.
  file->grant = grant;
  file->has_unknown_change = false;
  file->first_page_time.reset();
  if (mount.options.cache_timeout > 0s) mount.channel.invalidate_attributes(file->inode);
  if (!file->mount_clone) file->mount_clone = mount.channel.hold_mount_clone();
  file->changed.notify_all();
  if (file->is_open()) request_sync(mount, file);
  schedule_idle_release(mount, file);
}

Task<FileResult<void>> acquire_capability(MountState& mount, InodePointer file, Capability required,
                                          Capability preferred) {
  if (mount.session.get_client().is_snapshot()) file->grant.capability = Capability::write;  // Nothing changes it.
  while (!file->has_capability(required)) {
    if (!file->acquisition || file->acquisition->is_ready()) {
      file->acquisition = start_task(
          mount.handlers, send_acquisition(mount, file, make_capability_request(mount, required, preferred)));
    }
    const Future<int> acquisition = *file->acquisition;
    if (const int error_number = co_await acquisition; error_number != 0) co_return std::unexpected(error_number);
  }
  co_return FileResult<void>{};
}

void start_acquisition(MountState& mount, const InodePointer& file, Capability required) {
  if (file->has_capability(required) || file->is_acquiring_in_background) return;
  mount.handlers.spawn(run_acquisition(mount, file, required));
}

Task<> handle_recall(MountState& mount, Recall recall) {
  const InodePointer file = mount.inodes.get_inode(recall.inode);
  const Instant deadline = get_time() + kGrantTimeout;
  while (file->grant.id < recall.grant && file->acquisition && !file->acquisition->is_ready() &&
         get_time() < deadline) {
    co_await file->changed.wait_until(deadline);
  }
  file->grant.id = std::max(file->grant.id, recall.grant);
  co_await release_grant(mount, file, recall.grant);
}

void lower_grant(MountState& mount, CachedInode& file) {
  const bool keeps_attributes = file.is_open() && file.grant.capability != Capability::none;
  file.grant.capability = keeps_attributes ? Capability::attributes : Capability::none;
  queue_release(mount, {file.inode, file.grant.id, keeps_attributes});
}

void schedule_idle_release(MountState& mount, const InodePointer& file) {
  if (!file->is_open() && !file->is_idle_release_scheduled) mount.handlers.spawn(run_idle_release(mount, file));
}

void discard_grants(MountState& mount) {
  const bool is_fenced = mount.session.get_id() == 0;
  const std::vector<InodePointer> files = mount.inodes.list_inodes();
  for (const InodePointer& file : files) {
    if (file->stale_drop_count == 0) file->stale_page_time = file->latest.change_time;
    if (!is_fenced) file->stale_page_time.reset();  // The pages can hold lost writes.
    file->grant = {};
    file->may_be_lost = true;
    file->changed.notify_all();
  }
  for (const InodePointer& file : files) {
    if (!file->is_open()) continue;
    mount.handlers.spawn(replace_lost_grant(mount, file));
  }
}

Task<> run_releases(MountState& mount) {
  std::deque<ReleaseCapabilities::Release>& queue = mount.queued_releases;
  std::size_t max_count = kMaxReleaseCount;
  for (RetryDelay delay;;) {
    while (queue.empty()) co_await mount.releases_changed.wait();
    co_await defer_until_idle();
    const auto count = static_cast<std::ptrdiff_t>(std::min(queue.size(), max_count));
    const ReleaseCapabilities command{{queue.begin(), queue.begin() + count}};
    const FileResult<EmptyReply> released = co_await mount.session.execute({}, command);
    // A full node admits only small mutations.
    max_count = !released && released.error() == ENOSPC ? 1 : kMaxReleaseCount;
    if (!released && released.error() != ESTALE) {
      co_await delay.wait();
      continue;
    }
    delay = {};
    queue.erase(queue.begin(), queue.begin() + count);
    mount.releases_changed.notify_all();
  }
}

}  // namespace fhv::file
