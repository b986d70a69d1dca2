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
// A recall keeps the change lock instead of waiting any longer for an inode's lock whose holder runs no change.
constexpr Duration kInodeLockTimeout = 100ms;

void queue_release(MountState& mount, ReleaseCapabilities::Release release) {
  if (mount.session.get_client().is_snapshot()) return;
  mount.queued_releases.push_back(release);
  mount.releases_changed.notify_all();
}

// Yields 0 or an errno value.
Task<int> send_acquisition(MountState& mount, InodePointer file, CapabilityRequest request) {
  const std::uint64_t epoch = mount.session.get_grant_epoch();
  const auto reply = co_await mount.session.execute_in_epoch(epoch, {}, AcquireCapability{file->inode, request});
  file->changed.notify_all();
  if (epoch != mount.session.get_grant_epoch()) co_return 0;
  // A grant that the mount does not know of is released at its first recall.
  if (!reply) co_return reply.error() == kOutcomeUnknown ? kRefused : reply.error();
  record_attributes(mount, reply->attributes);
  record_grant(mount, file, reply->grant);
  co_return 0;
}

// Returns the acquisition in progress for `purpose`, or starts one.
Future<int> join_acquisition(MountState& mount, const InodePointer& file, GrantPurpose purpose, Capability preferred) {
  // This only refreshes the attributes. The owner queues any other request, possibly behind the recall of this grant.
  if (file->has_unknown_change && file->grant.capability != Capability::none) purpose = GrantPurpose::attributes;
  std::optional<Future<int>>& acquisition = file->acquisitions.at(std::to_underlying(purpose));
  if (acquisition && !acquisition->is_ready()) return *acquisition;
  CapabilityRequest request = make_capability_request(mount, file->get_required_capability(purpose), preferred);
  request.is_for_pages = purpose == GrantPurpose::pages;
  acquisition = start_task(mount.handlers, send_acquisition(mount, file, request));
  return *acquisition;
}

bool is_acquiring(const CachedInode& file) {
  return std::ranges::any_of(file.acquisitions, [](const auto& result) { return result && !result->is_ready(); });
}

Task<> run_acquisition(MountState& mount, InodePointer file, GrantPurpose purpose) {
  file->is_acquiring_in_background = true;
  FileResult<void> acquired;
  for (RetryDelay delay; file->is_open(); co_await delay.wait()) {
    acquired = co_await acquire_capability(mount, file, purpose);
    if (acquired || acquired.error() != kRefused) break;
  }
  file->is_acquiring_in_background = false;
  file->changed.notify_all();
  if (acquired) request_sync(mount, file);
}

Task<> wait_for_first_page(InodePointer file) {
  const Instant deadline = get_time() + kGrantTimeout;
  while (file->page_read_count > 0 && !file->first_page_time && file->has_grant_for(GrantPurpose::pages) &&
         get_time() < deadline) {
    co_await file->changed.wait_until(deadline);
  }
  // It suspends in any case, so that the requests which have waited for the grant can start.
  co_await sleep_until(file->first_page_time ? *file->first_page_time + kMinPageLifetime : get_time());
}

// True if a change may have further parts, or a caller may have yet to apply a size.
bool needs_barrier(const CachedInode& file) {
  return file.held_barrier_count == 0 && (file.may_continue_change || file.size.has_pending_reply());
}

enum class BarrierResult : std::uint8_t {
  passed,
  failed,   // The mount does not wait for this barrier, and keeps no change lock.
  stalled,  // The change lock replaces it.
};

// The lock's holder can be waiting for anything, such as a page of its buffer that another mount keeps for the same
// reason.
Task<BarrierResult> take_inode_lock(MountState& mount, InodePointer file) {
  Instant deadline = get_time() + kInodeLockTimeout;
  start_barrier(mount, file);
  const Future<int> barrier = *file->barrier;
  while (needs_barrier(*file) && !barrier.is_ready()) {
    if (get_time() >= deadline) {
      if (mount.may_keep_change_locks) co_return BarrierResult::stalled;
      if (mount.stalled_read_count > 0 && file->locking_request_count == 0) break;
      deadline = get_time() + kInodeLockTimeout;
    }
    const bool was_changing = file->running_change_count > 0;
    co_await file->changed.wait_until(deadline);
    if (was_changing || file->running_change_count > 0) deadline = get_time() + kInodeLockTimeout;
  }
  co_return needs_barrier(*file) ? BarrierResult::failed : BarrierResult::passed;
}

// Yields once nothing depends on more than Capability::attributes and the change lock, or `grant` has been replaced.
// Yields true if that lock is needed.
Task<bool> stop_using_grant(MountState& mount, InodePointer file, GrantId grant) {
  co_await wait_for_first_page(file);
  std::optional<PageBlock> block;
  BarrierResult barrier = BarrierResult::passed;
  while (file->grant.id == grant) {
    if (barrier == BarrierResult::passed && needs_barrier(*file)) {
      block.reset();  // The lock's holder may need a page.
      barrier = co_await take_inode_lock(mount, file);
      continue;
    }
    if (file->grant.capability <= Capability::attributes) break;
    if (file->size.pending_setattr && barrier != BarrierResult::stalled) {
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
  // A pending extension alone follows a lost grant, and another mount can have begun a change since.
  co_return barrier == BarrierResult::stalled && (file->may_continue_change || file->size.pending_setattr);
}

Task<> release_grant(MountState& mount, InodePointer file, GrantId grant) {
  while (file->is_releasing) co_await file->changed.wait();
  file->is_releasing = true;
  const bool keeps_change_lock = co_await stop_using_grant(mount, file, grant);
  file->is_releasing = false;
  if (file->grant.id == grant) {
    lower_grant(mount, *file, keeps_change_lock);
  } else {
    queue_release(mount, {file->inode, grant});  // The owner then recalls the later grant.
  }
  file->changed.notify_all();
  if (file->is_open()) request_sync(mount, file);
}

Task<> replace_lost_grant(MountState& mount, InodePointer file) {
  co_await drop_stale_pages(mount, file);
  request_sync(mount, file);
  start_acquisition(mount, file, GrantPurpose::attributes);
}

Task<> run_idle_release(MountState& mount, InodePointer file) {
  file->is_idle_release_scheduled = true;
  // Aligned, so that the files which were closed at about the same time share a command.
  const Instant time = get_time() + kIdleReleaseDelay;
  co_await sleep_until(time - time.time_since_epoch() % (kIdleReleaseDelay / 4));
  file->is_idle_release_scheduled = false;
  if (file->is_open() || file->locking_request_count > 0) co_return;
  if (file->grant.capability != Capability::none) co_await release_grant(mount, file, file->grant.id);
  if (file->grant.capability != Capability::none) co_return schedule_idle_release(mount, file);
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

Task<FileResult<void>> acquire_capability(MountState& mount, InodePointer file, GrantPurpose purpose,
                                          Capability preferred) {
  if (mount.session.get_client().is_snapshot()) file->grant.capability = Capability::write;  // Nothing changes it.
  while (!file->has_grant_for(purpose)) {
    const Future<int> acquisition = join_acquisition(mount, file, purpose, preferred);
    // If that for another purpose succeeds first, this one can be queued behind the recall of its grant.
    while (!acquisition.is_ready() && !file->has_grant_for(purpose)) co_await file->changed.wait();
    if (acquisition.is_ready() && acquisition.get_value() != 0) co_return std::unexpected(acquisition.get_value());
  }
  co_return FileResult<void>{};
}

void start_acquisition(MountState& mount, const InodePointer& file, GrantPurpose purpose) {
  if (file->has_grant_for(purpose) || file->is_acquiring_in_background) return;
  mount.handlers.spawn(run_acquisition(mount, file, purpose));
}

Task<> handle_recall(MountState& mount, Recall recall) {
  const InodePointer file = mount.inodes.get_inode(recall.inode);
  const Instant deadline = get_time() + kGrantTimeout;
  while (file->grant.id < recall.grant && is_acquiring(*file) && get_time() < deadline) {
    co_await file->changed.wait_until(deadline);
  }
  file->grant.id = std::max(file->grant.id, recall.grant);
  co_await release_grant(mount, file, recall.grant);
}

void lower_grant(MountState& mount, CachedInode& file, bool keeps_change_lock) {
  const bool keeps_attributes = keeps_change_lock || (file.is_open() && file.grant.capability != Capability::none);
  file.may_continue_change &= keeps_change_lock;
  file.grant.is_change_locked = false;
  file.grant.capability = keeps_attributes ? Capability::attributes : Capability::none;
  queue_release(mount, {file.inode, file.grant.id, keeps_attributes, keeps_change_lock});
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
    file->may_continue_change = false;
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
