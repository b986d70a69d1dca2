#include "gateway/fuse/attribute_sync.h"

#include <cstring>

#include "base/log.h"
#include "gateway/fuse/directory_paths.h"
#include "gateway/fuse/grants.h"
#include "gateway/fuse/page_cache.h"
#include "gateway/fuse/size_callers.h"
#include "io/scoped_amount.h"
#include "volume/file/permissions.h"

namespace fhv::file {
namespace {

constexpr Duration kCheckInterval = 200us;
// A probe without a file handle can wait for the lock of a directory, whose holder can be waiting for the probe.
constexpr Duration kProbeTimeout = 5s;
// If no probe can confirm it, a notification that has not returned is assumed to have raised the size after this long.
constexpr Duration kUnobservedRaiseTimeout = 100ms;
// A truncation delays the writeback of a dirty page, and can be waiting for the raise. The drop continues afterwards.
constexpr Duration kUnrequestedDropTimeout = 1s;
// A missed barrier costs at most an EINTR or a check by the owner, and only for a caller that cannot be inspected.
constexpr Duration kBarrierTimeout = 200ms;

std::shared_ptr<Probe> make_probe(const MountState& mount, Probe::Action action, const Attributes& attributes) {
  return std::make_shared<Probe>(action, attributes, mount.kernel_inodes.get_generation(attributes.inode),
                                 get_kernel_path(mount, attributes.inode));
}

bool is_size_exact(const CachedInode& file) {
  return !file.is_regular() ||
         (file.size.lower_bound == file.latest.size && file.size.upper_bound == file.latest.size &&
          !file.size.needs_confirmation && !file.size.is_raising);
}

bool is_current(const CachedInode& file) {
  return file.lookup_count == 0 || (is_size_exact(file) && !file.permissions.is_outdated);
}

// Yields 0 if the kernel's size of `file` has reached `size`.
Task<int> check_size(MountState& mount, InodePointer file, Probe::Action action, std::uint64_t size) {
  Attributes expected = file->latest;
  expected.size = size;
  const Future<int> result = mount.channel.start_probe(file, make_probe(mount, action, expected));
  co_return co_await result;
}

Task<Done> drop_unrequested_pages(MountState& mount, const PageBlock& block) {
  block.file->cached_pages += PageRanges(block.get_range()) - block.file->waiting_pages;
  co_await invalidate_pages(mount, block);
  co_return Done{};
}

Task<> notify_raised_size(MountState& mount, InodePointer file, std::uint64_t raised_size) {
  const Instant start_time = get_time();
  auto monitor = std::make_shared<ThreadMonitor>();
  Future<int> result = mount.channel.raise_size(file, raised_size, monitor);
  while (true) {
    co_await result.wait_for(kCheckInterval);
    if (result.is_ready()) {
      if (result.get_value() == 0 || file->handles.empty()) break;
      co_await sleep_for(kCheckInterval);  // The kernel has yet to process the reply to a create.
      monitor = std::make_shared<ThreadMonitor>();
      result = mount.channel.raise_size(file, raised_size, monitor);
    } else if (monitor->may_be_blocked()) {
      // The holder of the last page's lock can be waiting for this function. The size alone proves nothing: it may have
      // been larger before, and a notification that has yet to run would undo the next shrink.
      const int error_number = co_await check_size(mount, file, Probe::Action::check_raised_size, raised_size);
      if (error_number == 0 || (error_number != EAGAIN && get_time() > start_time + kUnobservedRaiseTimeout)) break;
    }
  }
}

Task<> raise_size(MountState& mount, InodePointer file) {
  KernelSize& size = file->size;
  std::uint64_t raised_size = file->latest.size;
  size.is_raising = size.has_changed = true;
  std::optional<PageBlock> block;
  if (const PageRange pages = file->get_unrequested_pages(); !boost::icl::is_empty(pages)) {
    block.emplace(file, pages);
    file->unrequested_pages += pages;
    co_await await_with_timeout(drop_unrequested_pages(mount, *block), kUnrequestedDropTimeout);
  }
  raised_size = std::min(raised_size, file->latest.size);
  if (raised_size > 0) co_await notify_raised_size(mount, file, raised_size);
  // A delayed reader can have added such a page until the raise.
  if (block) co_await await_with_timeout(drop_unrequested_pages(mount, *block), kUnrequestedDropTimeout);
  size.is_raising = false;
  size.lower_bound = std::max(size.lower_bound, std::min(raised_size, file->latest.size));
  file->replace_upper_bound(std::max(size.upper_bound, raised_size));
}

void record_applied_size(CachedInode& file, std::uint64_t size) {
  file.size.lower_bound = std::min(size, file.latest.size);
  if (size < file.size.upper_bound && !file.handles.empty())
    file.size.max_truncated_size = std::max(file.size.max_truncated_size, file.size.upper_bound);
  file.replace_upper_bound(size);
  file.changed.notify_all();
}

void record_probe_failure(MountState& mount, CachedInode& file, int error_number) {
  // After ESTALE, the kernel takes its next reply for a new inode.
  if (error_number != ESTALE && !std::exchange(mount.has_reported_probe_failure, true)) {
    log_message(LogLevel::warning,
                "the mount cannot open its own inode {} through '{}' ({}), so calls can miss another client's "
                "truncation or chmod; keep the mount point reachable",
                file.inode, mount.options.mountpoint.string(), ::strerrordesc_np(error_number));
  }
  file.size.has_failed_shrink |=
      error_number != ESTALE && file.is_regular() && file.size.upper_bound > file.latest.size;
  file.size.upper_bound = std::min(file.size.upper_bound, file.latest.size);
}

Task<> apply_attributes(MountState& mount, InodePointer file) {
  Attributes attributes = file->latest;
  if (!file->handles.empty()) {
    attributes.size =
        file->may_lower_size() ? std::min(attributes.size, file->size.upper_bound) : file->size.upper_bound;
  }
  file->size.has_changed |= attributes.size != file->size.upper_bound;
  // A write or a short read can have changed the kernel's size within its bounds.
  const bool keeps_size =
      file->is_regular() && !file->handles.empty() && !file->may_lower_size() && !file->size.has_failed_shrink;
  const std::shared_ptr<Probe> probe =
      make_probe(mount, keeps_size ? Probe::Action::apply_permissions : Probe::Action::apply_attributes, attributes);
  const Instant deadline = get_time() + kProbeTimeout;
  const std::uint64_t epoch = mount.session.get_grant_epoch();
  file->is_probing = true;
  const Future<int> result = mount.channel.start_probe(file, probe);
  while (!result.is_ready() && (file->is_probe_answered || get_time() < deadline)) {
    co_await result.wait_for(kCheckInterval);
    if (result.is_ready() || keeps_size || !file->is_probe_answered) continue;
    const bool lacks_grant = epoch != mount.session.get_grant_epoch() ||
                             (get_time() > deadline && !file->has_grant_for(GrantPurpose::pages));
    if (lacks_grant && !std::exchange(file->stale_probe_size, attributes.size)) file->changed.notify_all();
    if (file->waiting_read_count == 0) continue;
    // The probe then drops the pages beyond the size, and such a read holds their locks until it learns of that size.
    const int error_number = co_await check_size(mount, file, Probe::Action::check_lowered_size, attributes.size);
    if (error_number == 0) record_applied_size(*file, attributes.size);
  }
  probe->is_abandoned = true;
  if (file->stale_probe_size) {
    const PageBlock block(file, get_page_range(attributes.size, kMaxFileSize));
    co_await drop_pages(mount, block);
    file->stale_probe_size.reset();
  }
  file->is_probing = file->is_probe_answered = false;
  file->changed.notify_all();
  const int error_number = result.is_ready() ? result.get_value() : ETIMEDOUT;
  if (error_number == EAGAIN) {
    co_await sleep_for(kCheckInterval);
    co_return;
  }
  if (error_number == 0) {
    file->size.has_failed_shrink = false;
    if (!keeps_size) record_applied_size(*file, attributes.size);
  } else {
    record_probe_failure(mount, *file, error_number);
  }
  ++file->applied_probe_count;
  file->is_unreachable = error_number != 0;
  file->size.needs_confirmation = false;
  KernelPermissions& permissions = file->permissions;
  permissions.confirmed = get_permissions(attributes);
  permissions.is_outdated = permissions.confirmed != get_permissions(file->latest);
  if (permissions.has_recent_change && !file->is_unreachable) start_barrier(mount, file);
}

bool needs_raise(const CachedInode& file) {
  return file.is_regular() && file.size.lower_bound < file.latest.size &&
         (!file.handles.empty() || file.is_unreachable);
}

Task<> run_possible_steps(MountState& mount, InodePointer file) {
  const std::uint64_t probe_count = file->applied_probe_count;
  if (needs_raise(*file)) co_await raise_size(mount, file);
  while (file->applied_probe_count == probe_count && file->needs_probe() && file->running_change_count == 0 &&
         file->resize_count == 0) {
    co_await apply_attributes(mount, file);
    if (needs_raise(*file)) co_await raise_size(mount, file);
  }
  if (file->handles.empty() || file->resize_count > 0 || file->size.upper_bound <= file->latest.size) co_return;
  if (file->size.has_pending_reply()) start_barrier(mount, file);
  start_acquisition(mount, file, GrantPurpose::pages);
}

Task<> run_sync(MountState& mount, InodePointer file) {
  file->is_syncing = true;
  while (std::exchange(file->is_sync_requested, false)) {
    ++file->started_sync_count;
    if (!is_current(*file)) co_await run_possible_steps(mount, file);
    ++file->finished_sync_count;
    file->changed.notify_all();
    if (file->is_sync_requested) co_await sleep_for(0s);  // Lets the requests run that await the end of a probe.
  }
  file->is_syncing = false;
}

Task<Done> poll_lowered_size(MountState& mount, InodePointer file) {
  while (file->size.has_pending_shrink) {
    const int error_number = co_await check_size(mount, file, Probe::Action::check_lowered_size, file->latest.size);
    if (error_number != EAGAIN) break;
    co_await sleep_for(kCheckInterval);
  }
  co_return Done{};
}

void record_reply_ends(MountState& mount, const InodePointer& file) {
  KernelSize& size = file->size;
  if (!size.has_pending_reply()) return;
  size.has_pending_resize = false;
  if (std::exchange(size.has_pending_extension, false))
    size.lower_bound = std::min(size.upper_bound, file->latest.size);
  record_setattr_end(mount, file);
}

// A stale probe can be waiting for another client.
Task<> wait_for_sync_pass(MountState& mount, InodePointer file, bool awaits_stale_probe) {
  const std::uint64_t sync_count = file->started_sync_count + 1;
  request_sync(mount, file);
  while (file->is_syncing && file->finished_sync_count < sync_count && !is_current(*file) &&
         (awaits_stale_probe || !file->stale_probe_size)) {
    co_await file->changed.wait();
  }
}

Task<> run_barrier(MountState& mount, InodePointer file, Future<int> result) {
  const int error_number = co_await result;
  if (error_number == 0) co_return;
  // No request would ever confirm the replies.
  co_await wait_for_setattr_caller(mount, file);
  record_reply_ends(mount, file);
}

}  // namespace

InodePointer record_attributes(MountState& mount, const Attributes& attributes) {
  InodePointer file = mount.inodes.get_inode(attributes.inode);
  const bool is_comparable = !std::exchange(file->may_be_lost, false) && file->latest.inode != 0;
  if (is_comparable && attributes.change_time < file->latest.change_time) return file;
  const Attributes previous = std::exchange(file->latest, attributes);
  if (previous.inode == 0) {
    file->permissions.confirmed = get_permissions(attributes);
    return file;
  }
  const bool has_new_permissions = get_permissions(previous) != get_permissions(attributes);
  if (has_new_permissions) {
    file->permissions.is_outdated = file->permissions.has_recent_change = true;
    file->permissions.has_recent_owner_change |= previous.uid != attributes.uid || previous.gid != attributes.gid;
  }
  if (previous.size == attributes.size && !has_new_permissions) return file;
  if (previous.size != attributes.size && file->writable_handle_count > 0)
    file->size.former_values.insert(previous.size);
  if (attributes.size < previous.size && file->is_open())
    file->size.max_truncated_size = std::max({file->size.max_truncated_size, previous.size, file->size.upper_bound});
  file->size.lower_bound = std::min(file->size.lower_bound, attributes.size);  // A short page read lowers the size too.
  // A change of this mount requests that when it ends.
  if (file->is_syncing || (file->is_open() && file->running_change_count == 0)) request_sync(mount, file);
  return file;
}

void request_sync(MountState& mount, const InodePointer& file) {
  if (is_current(*file)) return;
  file->is_sync_requested = true;
  if (!file->is_syncing) mount.handlers.spawn(run_sync(mount, file));
}

Task<> wait_for_sync(MountState& mount, InodePointer file) {
  return wait_for_sync_pass(mount, std::move(file), /*awaits_stale_probe=*/true);
}

Task<> wait_for_attributes(MountState& mount, InodePointer file) {
  const std::uint64_t probe_count = file->applied_probe_count + (file->is_probing ? 2 : 1);
  co_await wait_for_sync(mount, file);
  const auto lacks_probe = [&] {
    return file->lookup_count > 0 && file->applied_probe_count < probe_count &&
           (file->permissions.is_outdated || file->size.needs_confirmation);
  };
  while (lacks_probe() || file->stale_drop_count > 0) co_await file->changed.wait();
}

Task<> wait_for_exact_size(MountState& mount, InodePointer file, Instant deadline) {
  const std::uint64_t size = file->latest.size;
  co_await wait_for_sync_pass(mount, file, /*awaits_stale_probe=*/deadline == Instant::max());
  // An acquisition that has failed for good leaves nothing to wait for.
  const auto may_progress = [&] {
    return file->has_grant_for(GrantPurpose::pages) || file->is_acquiring_in_background;
  };
  while (file->size.upper_bound > std::max(size, file->latest.size) && !file->handles.empty() &&
         file->resize_count == 0 && (file->is_syncing || may_progress()) && get_time() < deadline) {
    co_await file->changed.wait_until(deadline);
  }
}

Task<> wait_for_pending_shrink(MountState& mount, InodePointer file) {
  const std::uint64_t size = file->latest.size;
  co_await await_with_timeout(poll_lowered_size(mount, file), kProbeTimeout);
  if (file->latest.size >= size) file->size.has_pending_shrink = false;
}

Task<> wait_for_probe(InodePointer file) {
  while (file->is_probe_answered) co_await file->changed.wait();
}

bool prepare_attribute_reply(const MountState& mount, const CachedInode& file) {
  if (is_size_exact(file) && !file.size.pending_setattr && !file.size.has_failed_shrink) return true;
  mount.channel.invalidate_attributes(file.inode);
  return false;
}

void start_barrier(MountState& mount, const InodePointer& file) {
  if (file->barrier && !file->barrier->is_ready()) return;
  file->barrier = mount.channel.start_probe(file, make_probe(mount, Probe::Action::take_inode_lock, file->latest));
  mount.handlers.spawn(run_barrier(mount, file, *file->barrier));
}

Task<> wait_for_barrier(MountState& mount, InodePointer file) {
  const Instant deadline = get_time() + kBarrierTimeout;
  start_barrier(mount, file);
  const Future<int> barrier = *file->barrier;
  // The lock's holder can be such a request, or be waiting for the page of such a read.
  while (!barrier.is_ready() && file->held_barrier_count == 0 && file->locking_request_count == 0 &&
         file->waiting_read_count == 0 && get_time() < deadline) {
    co_await file->changed.wait_until(deadline);
  }
}

void record_inode_lock(MountState& mount, const InodePointer& file) {
  file->size.unconfirmed_setattr_size = KernelSize::kNone;
  record_reply_ends(mount, file);
}

void record_setattr_end(MountState& mount, const InodePointer& file) {
  file->size.has_pending_shrink = false;
  // Its reply may have replaced another client's later permissions.
  if (std::exchange(file->size.pending_setattr, std::nullopt)) {
    file->permissions.is_outdated |= file->permissions.has_recent_change;
  }
  file->changed.notify_all();
  request_sync(mount, file);
}

void answer_probe(FuseRequest& request, const Probe& probe, InodeNumber inode) {
  const InodePointer file = request.mount.inodes.find_inode(inode);
  if (!file || probe.is_abandoned) return request.reply_status(EIO);
  const bool keeps_size = probe.action == Probe::Action::apply_permissions;
  const bool is_target =
      (keeps_size || probe.action == Probe::Action::apply_attributes) && probe.attributes.inode == inode;
  file->is_probe_answered |= is_target;
  // Any other getattr is the permission check of a directory.
  Attributes attributes = is_target ? probe.attributes : file->latest;
  if (is_target && keeps_size) {
    // The kernel ignores the reply if its size changes after the request, so only a size from after that will do.
    const std::optional<std::uint64_t> size = probe.read_kernel_size();
    if (!size) return request.reply_status(EIO);
    attributes.size = *size;
  }
  const struct stat status = convert_attributes(attributes);
  fuse_reply_attr(request.release(), &status, /*attr_timeout=*/0);
}

Task<> answer_barrier(FuseRequest request, InodeNumber inode) {
  const InodePointer file = request.mount.inodes.get_inode(inode);
  const ScopedAmount held(file->held_barrier_count, 1, file->changed);
  record_inode_lock(request.mount, file);
  file->may_continue_change = false;
  file->changed.notify_all();
  while (file->is_releasing) co_await file->changed.wait();
  file->forget_former_sizes();
  if (KernelPermissions& permissions = file->permissions; !permissions.is_outdated) {
    permissions.has_recent_change = permissions.has_recent_owner_change = false;
  }
  file->barrier.reset();  // It proves nothing about later requests.
  request.reply_status(EOPNOTSUPP);
}

}  // namespace fhv::file
