#include "gateway/fuse/attribute_refresh.h"

#include <algorithm>

#include "base/log.h"
#include "gateway/fuse/size_refresh.h"

namespace fhv::file {
namespace {

constexpr Duration kTruncatingCallerTimeout = 10s;
constexpr Duration kTruncatingCallerPollInterval = 1ms;
// Truncating an almost empty page cache takes microseconds of CPU time, however long its thread is preempted.
constexpr Duration kMaxShortTruncationCpuTime = 20ms;
constexpr Duration kInodeLockTimeout = 2s;
constexpr std::size_t kMaxSearchedThreadCount = 8;

// Returns the inode whose probe has sent `request`, or 0.
InodeNumber find_probed_inode(const FuseRequest& request) {
  for (const auto& [inode, refresh] : request.mount.attribute_refreshes) {
    if (request.get_thread() != 0 && refresh.probe->get_thread() == request.get_thread()) return inode;
  }
  return 0;
}

// The thread that applies a smaller size then drops the pages beyond it, with the stores that follow a later growth. If
// it is a probe, the requests that would pass that growth on wait for it.
bool would_truncate_stores(const MountState& mount, const Attributes& file) {
  return mount.may_have_stores(file.inode) && mount.kernel_sizes.has_shrunk(file);
}

// Returns `caller` and the threads that have opened `inode`, as far as they are identified.
std::vector<pid_t> list_descriptor_holders(const MountState& mount, InodeNumber inode, pid_t caller) {
  std::vector<pid_t> threads;
  const auto add_thread = [&](pid_t thread) {
    if (mount.call_inspector.can_identify(thread) && std::ranges::count(threads, thread) == 0) {
      threads.push_back(thread);
    }
  };
  if (mount.kernel_sizes.is_open(inode)) add_thread(caller);
  const auto end = mount.opening_threads.lower_bound({inode + 1, 0});
  auto entry = mount.opening_threads.lower_bound({inode, 0});
  for (; entry != end && threads.size() < kMaxSearchedThreadCount; ++entry) add_thread(entry->second);
  return threads;
}

// Returns null if no probe can reach `inode`.
std::shared_ptr<AttributeProbe> start_probe(const MountState& mount, AttributeProbe::Action action, InodeNumber inode,
                                            pid_t caller) {
  std::vector<pid_t> threads = list_descriptor_holders(mount, inode, caller);
  if (!mount.may_open_by_handle && threads.empty()) return nullptr;
  return AttributeProbe::start(action, {mount.options.mountpoint, mount.file_system, inode,
                                        mount.kernel_inodes.get_generation(inode), std::move(threads)});
}

Task<> wait_for_probe(MountState& mount, std::shared_ptr<AttributeProbe> probe) {
  co_await poll_until([&] { return probe->is_done(); });
  const int error_number = probe->get_error_number();
  if ((error_number == EPERM || error_number == ENOSYS) && std::exchange(mount.may_open_by_handle, false)) {
    log_message(LogLevel::warning,
                "the mount may not call open_by_handle_at, so concurrent calls can miss another client's truncation "
                "or chmod; run it with CAP_DAC_READ_SEARCH");
  }
}

// No refresh of `inode` may be in progress.
Task<FileResult<Attributes>> refresh_kernel_attributes(MountState& mount, InodeNumber inode, pid_t caller) {
  const std::shared_ptr<AttributeProbe> probe =
      start_probe(mount, AttributeProbe::Action::fetch_attributes, inode, caller);
  if (!probe) co_return std::unexpected(EOPNOTSUPP);
  mount.attribute_refreshes[inode].probe = probe;
  co_await wait_for_probe(mount, probe);
  const FileResult<Attributes> file = mount.attribute_refreshes.extract(inode).mapped().last_reply;
  mount.kernel_sizes.record_request(inode, probe->get_thread());
  if (!file) co_return file;
  if (probe->get_error_number() == ETIMEDOUT) {
    log_message(LogLevel::error, "failing a call on inode {}: the kernel keeps outdated attributes; repeat the call",
                inode);
    co_return std::unexpected(EIO);
  }
  if (probe->get_error_number() != 0) co_return std::unexpected(EOPNOTSUPP);
  mount.kernel_permissions.confirm_attributes(*file);
  co_return file;
}

void fail_next_msync(MountState& mount, InodeNumber inode) {
  log_message(LogLevel::error,
              "failing the next msync of inode {}: a caller may still be dropping its pages beyond an earlier size; "
              "repeat the stores, and run the mount with CAP_DAC_READ_SEARCH in its callers' PID namespace",
              inode);
  mount.page_snapshots.record_dropped_stores(inode);
}

// Fails the next msync, unless only this mount has changed `inode` since the state in the reply of `zeroing`. The
// inode's lock then orders each truncation before the next growth.
Task<> report_unfinished_zeroing(MountState& mount, InodeNumber inode, PendingZeroing zeroing) {
  const auto current = co_await fetch_current_state(mount, Read{inode, 0, 0, DataAccess::opened});
  if (!mount.may_have_stores(inode)) co_return;
  if (!current || current->foreign_change_time >= zeroing.change_time) fail_next_msync(mount, inode);
  mount.kernel_sizes.stop_awaiting_zeroing(inode, zeroing.id);
}

}  // namespace

Task<> wait_for_refresh(MountState& mount, InodeNumber inode) {
  const auto refresh = mount.attribute_refreshes.find(inode);
  if (refresh == mount.attribute_refreshes.end()) co_return;
  const std::shared_ptr<AttributeProbe> probe = refresh->second.probe;
  co_await poll_until([&] {
    const auto current = mount.attribute_refreshes.find(inode);
    return current == mount.attribute_refreshes.end() || current->second.probe != probe;
  });
}

Task<FileResult<Attributes>> refresh_outdated_attributes(MountState& mount, Attributes file, pid_t caller) {
  do {
    co_await wait_for_refresh(mount, file.inode);
    const bool overtakes_truncation =
        mount.may_have_stores(file.inode) && mount.kernel_sizes.overtakes_truncation(file);
    if (!overtakes_truncation && !would_truncate_stores(mount, file) &&
        !mount.kernel_permissions.may_be_outdated(file)) {
      co_return file;
    }
  } while (mount.attribute_refreshes.contains(file.inode));
  const FileResult<Attributes> refreshed = co_await refresh_kernel_attributes(mount, file.inode, caller);
  if (refreshed) mount.kernel_sizes.confirm_truncation(file);
  co_return refreshed;
}

Task<> apply_truncation(MountState& mount, Attributes file, pid_t caller) {
  if (would_truncate_stores(mount, file)) std::ignore = co_await refresh_outdated_attributes(mount, file, caller);
  co_await wait_for_refresh(mount, file.inode);
}

Task<FileResult<Attributes>> lower_kernel_size(MountState& mount, InodeNumber inode, pid_t caller) {
  while (mount.attribute_refreshes.contains(inode)) co_await wait_for_refresh(mount, inode);
  const std::uint64_t growth_count = mount.kernel_sizes.get_growth_count(inode);
  const FileResult<Attributes> file = co_await refresh_kernel_attributes(mount, inode, caller);
  if (file) mount.kernel_sizes.confirm_upper_bound(*file, growth_count);
  co_return file;
}

bool may_overtake_setattr(const MountState& mount, const Attributes& file) {
  return mount.may_have_stores(file.inode) && mount.kernel_sizes.overtakes_setattr(file);
}

Task<> wait_for_setattr(MountState& mount, Attributes file, pid_t caller, bool may_hold_inode_lock) {
  const std::vector<PendingZeroing> zeroings = mount.kernel_sizes.list_zeroings(file.inode);
  const auto setattr = std::ranges::find_if(zeroings, [&](const PendingZeroing& zeroing) {
    return zeroing.holds_inode_lock && zeroing.is_awaited && zeroing.offsets.last < file.size;
  });
  const auto probe = start_probe(mount, AttributeProbe::Action::take_inode_lock, file.inode, caller);
  const Instant deadline = may_hold_inode_lock ? get_time() + kInodeLockTimeout : Instant::max();
  co_await poll_until([&] { return !probe || probe->is_done() || get_time() >= deadline; });
  if ((!probe || probe->get_error_number() != 0) && setattr != zeroings.end()) {
    co_await report_unfinished_zeroing(mount, file.inode, *setattr);
  }
  co_await raise_kernel_size(mount, file, CachedPages::invalidate);
}

Task<> wait_for_truncating_callers(MountState& mount, Attributes file) {
  const auto list_truncations = [&] {
    std::vector<PendingZeroing> zeroings = mount.kernel_sizes.list_zeroings(file.inode);
    std::erase_if(zeroings, [&](const PendingZeroing& zeroing) {
      return !zeroing.is_awaited || zeroing.holds_inode_lock || zeroing.offsets.last >= file.size ||
             !mount.call_inspector.can_identify(zeroing.thread);
    });
    return zeroings;
  };
  const Instant deadline = get_time() + kTruncatingCallerTimeout;
  std::map<std::uint64_t, Duration> first_cpu_times;  // By PendingZeroing::id.
  while (mount.may_have_stores(file.inode) && !list_truncations().empty()) {
    if (get_time() >= deadline) {
      fail_next_msync(mount, file.inode);
      for (const PendingZeroing& zeroing : list_truncations()) {
        mount.kernel_sizes.stop_awaiting_zeroing(file.inode, zeroing.id);
      }
      break;
    }
    co_await remove_finished_zeroings(mount, file.inode, file.size);
    for (const PendingZeroing& zeroing : list_truncations()) {
      const Duration cpu_time = zeroing.precedes_mapping ? read_cpu_time(zeroing.thread) : 0s;
      if (cpu_time == 0s) continue;
      const Duration first_cpu_time = first_cpu_times.try_emplace(zeroing.id, cpu_time).first->second;
      if (cpu_time - first_cpu_time > kMaxShortTruncationCpuTime) {
        mount.kernel_sizes.remove_zeroing(file.inode, zeroing.id);
      }
    }
    co_await sleep_for(kTruncatingCallerPollInterval);
  }
  co_await report_unfinished_truncations(mount, file.inode, file.size);
}

Task<> report_unfinished_truncations(MountState& mount, InodeNumber inode, std::uint64_t end) {
  if (mount.may_open_by_handle || !mount.may_have_stores(inode)) co_return;
  const auto refresh = mount.attribute_refreshes.find(inode);
  const pid_t probe_thread = refresh != mount.attribute_refreshes.end() ? refresh->second.probe->get_thread() : 0;
  for (const PendingZeroing& zeroing : mount.kernel_sizes.list_zeroings(inode)) {
    if (!zeroing.is_awaited || zeroing.precedes_mapping || zeroing.offsets.last >= end) continue;
    if (zeroing.holds_inode_lock || (probe_thread != 0 && zeroing.thread == probe_thread)) continue;
    co_await report_unfinished_zeroing(mount, inode, zeroing);
  }
}

bool is_probe_request(const FuseRequest& request) { return find_probed_inode(request) != 0; }

Task<> answer_probe(FuseRequest request, InodeNumber inode) {
  MountState& mount = request.mount;
  KernelSizes& sizes = mount.kernel_sizes;
  const InodeNumber probed_inode = find_probed_inode(request);
  const std::shared_ptr<AttributeProbe> probe = mount.attribute_refreshes.at(probed_inode).probe;
  const auto reply = co_await fetch_current_state(mount, GetAttributes{inode});
  FileResult<Attributes>& last_reply = mount.attribute_refreshes.at(probed_inode).last_reply;
  if (!reply) {
    last_reply = std::unexpected(reply.error());
    co_return request.reply_status(reply);
  }
  const Attributes& file = reply->attributes;
  if (inode == probed_inode) last_reply = file;
  // Later raises use this size or a later one, but one in progress may predate a truncation.
  sizes.record_size(file);
  co_await poll_until([&] { return !sizes.is_raising(inode); });

  struct stat status = convert_attributes(file);
  sizes.record_request(inode, request.get_thread());
  if (const std::optional<std::uint64_t> kernel_size = sizes.find_exact_size(inode);
      kernel_size && *kernel_size <= file.size) {
    status.st_size = static_cast<off_t>(*kernel_size);  // A raise passes a growth on without zeroing any page.
  } else if (sizes.has_grown_since(file)) {
    invalidate_replies(mount, inode);
  } else {
    sizes.record_possible_zeroing(file, request.get_thread());
    mount.page_snapshots.record_possible_zeroing(inode, file.size);
  }
  sizes.record_size(file);
  mount.kernel_permissions.record_attributes(file);
  probe->clear_raised_size();
  fuse_reply_attr(request.release(), &status, /*attr_timeout=*/0);
}

}  // namespace fhv::file
