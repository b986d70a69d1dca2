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
// A call whose end the mount cannot observe counts as running for this long after it was reported.
constexpr Duration kReportedZeroingTimeout = 5s;
constexpr Duration kInodeLockTimeout = 2s;
// For a page read that waits for a blocked thread, which may itself be waiting for that page.
constexpr Duration kBlockedThreadTimeout = 100ms;
constexpr std::size_t kMaxSearchedThreadCount = 8;

// Returns the inode whose probe has sent `request`, or 0.
InodeNumber find_probed_inode(const FuseRequest& request) {
  for (const auto& [inode, refresh] : request.mount.attribute_refreshes) {
    if (request.get_thread() != 0 && refresh.probe->get_thread() == request.get_thread()) return inode;
  }
  return 0;
}

// The thread that applies a smaller size then drops the pages beyond it, with the stores that follow a later growth. If
// it is a probe, the requests that would pass that growth on wait for it. Without a writable mapping too,
// since one can be created while the thread drops many pages.
bool would_truncate_stores(const MountState& mount, const Attributes& file) {
  const KernelSizes& sizes = mount.kernel_sizes;
  return sizes.may_have_cached_pages(file.inode) &&
         (follows_truncation(sizes, file) || sizes.may_have_truncated_pages(file));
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

// `probe` must be done.
void record_probe_result(MountState& mount, const AttributeProbe& probe) {
  const int error_number = probe.get_error_number();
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
  co_await poll_until([&] { return probe->is_done(); });
  record_probe_result(mount, *probe);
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
  // No request shows whether a mapping is writable. That of SQLite is read-only, and the error would fail its commit.
  if (!mount.kernel_sizes.is_sqlite_database(inode)) mount.page_snapshots.record_dropped_stores(inode);
}

// Fails the next msync instead of awaiting `zeroing`. So does each page read beyond it until its assumed_end.
void report_zeroing(MountState& mount, InodeNumber inode, const PendingZeroing& zeroing) {
  mount.kernel_sizes.stop_awaiting_zeroing(inode, zeroing.id, get_time() + kReportedZeroingTimeout);
  fail_next_msync(mount, inode);
  if (mount.kernel_sizes.is_sqlite_database(inode)) return;
  log_message(LogLevel::error,
              "failing the next msync of inode {}: a caller may still be dropping its pages beyond an earlier size; "
              "repeat the stores; to avoid this, lock the file before accessing the mapping, and run the mount with "
              "CAP_DAC_READ_SEARCH in its callers' PID namespace",
              inode);
}

// Fails the next msync, unless only this mount has changed `inode` since the state in the reply of `zeroing`. The
// inode's lock then orders each truncation before the next growth.
Task<> report_unfinished_zeroing(MountState& mount, InodeNumber inode, PendingZeroing zeroing) {
  const auto current = co_await fetch_current_state(mount, Read{inode, 0, 0, DataAccess::opened});
  if (!mount.may_have_stores(inode)) co_return;
  if (!current || current->foreign_change_time >= zeroing.change_time) {
    report_zeroing(mount, inode, zeroing);
  } else {
    mount.kernel_sizes.stop_awaiting_zeroing(inode, zeroing.id);
  }
}

// Yields true if a page read that has waited for `thread` since `start_time` may be in a deadlock with it.
Task<bool> check_possible_deadlock(const MountState& mount, pid_t thread, Instant start_time) {
  if (get_time() < start_time + kBlockedThreadTimeout) co_return false;
  co_return co_await mount.call_inspector.check_blocked(thread);
}

// Returns the setattr that precedes the state `file`, and whose thread may have yet to drop pages below `end`.
std::optional<PendingZeroing> find_earlier_setattr(const MountState& mount, const Attributes& file, std::uint64_t end) {
  if (!mount.may_have_stores(file.inode)) return std::nullopt;
  for (const PendingZeroing& zeroing : mount.kernel_sizes.list_zeroings(file.inode)) {
    if (!zeroing.holds_inode_lock || !zeroing.is_awaited) continue;
    if (zeroing.offsets.first < std::min(end, file.size) && zeroing.change_time < file.change_time) return zeroing;
  }
  return std::nullopt;
}

// Yields once find_earlier_setattr finds nothing. Fails the next msync for a setattr whose end is unconfirmed.
Task<> wait_for_earlier_setattrs(MountState& mount, Attributes file, std::uint64_t end, pid_t caller) {
  const Instant start_time = get_time();
  std::shared_ptr<AttributeProbe> probe;
  while (find_earlier_setattr(mount, file, end)) {
    // The request of a probe that has the inode's lock removes the zeroing.
    if (!probe) probe = start_probe(mount, AttributeProbe::Action::take_inode_lock, file.inode, caller);
    co_await sleep_for(kTruncatingCallerPollInterval);
    bool has_failed = !probe || get_time() >= start_time + kTruncatingCallerTimeout;
    if (!has_failed) has_failed = co_await check_possible_deadlock(mount, probe->get_thread(), start_time);
    if (probe && probe->is_done()) {
      record_probe_result(mount, *probe);
      has_failed |= std::exchange(probe, nullptr)->get_error_number() != 0;
    }
    const std::optional<PendingZeroing> setattr = find_earlier_setattr(mount, file, end);
    if (has_failed && setattr) co_await report_unfinished_zeroing(mount, file.inode, *setattr);
  }
}

// On a mount that has been denied a probe, fails the next msync of `inode` if a caller that applies another client's
// truncation may still drop pages below `end`.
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
  if (probe && probe->is_done()) record_probe_result(mount, *probe);
  if ((!probe || probe->get_error_number() != 0) && setattr != zeroings.end()) {
    co_await report_unfinished_zeroing(mount, file.inode, *setattr);
  }
  co_await raise_kernel_size(mount, file, CachedPages::invalidate);
}

Task<> wait_for_truncating_callers(MountState& mount, Attributes file, bool holds_page_lock) {
  const auto list_truncations = [&] {
    std::vector<PendingZeroing> zeroings = mount.kernel_sizes.list_zeroings(file.inode);
    std::erase_if(zeroings, [&](const PendingZeroing& zeroing) {
      return !zeroing.is_awaited || zeroing.holds_inode_lock || zeroing.offsets.last >= file.size ||
             !mount.call_inspector.can_identify(zeroing.thread) ||
             (holds_page_lock && zeroing.change_time >= file.change_time);
    });
    return zeroings;
  };
  const Instant start_time = get_time();
  bool may_be_deadlocked = false;
  std::map<std::uint64_t, Duration> first_cpu_times;  // By PendingZeroing::id.
  while (mount.may_have_stores(file.inode) && !list_truncations().empty()) {
    if (may_be_deadlocked || get_time() >= start_time + kTruncatingCallerTimeout) {
      for (const PendingZeroing& zeroing : list_truncations()) report_zeroing(mount, file.inode, zeroing);
      break;
    }
    co_await remove_finished_zeroings(mount, file.inode, file.size);
    for (const PendingZeroing& zeroing : list_truncations()) {
      if (holds_page_lock && !may_be_deadlocked) {
        may_be_deadlocked = co_await check_possible_deadlock(mount, zeroing.thread, start_time);
      }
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

Task<> prepare_page_reply(MountState& mount, Attributes file, std::uint64_t end, pid_t caller) {
  mount.kernel_sizes.record_page_data(file, end);
  do {
    // Before the raise, so that a futimens finds the kernel's size unchanged, and locks no page.
    co_await wait_for_earlier_setattrs(mount, file, end, caller);
    // The kernel zeroes the bytes of a page that lie beyond its size, and omits them from writebacks.
    if (!mount.kernel_sizes.is_at_least(file.inode, end)) co_await raise_kernel_size(mount, file, CachedPages::ignore);
  } while (find_earlier_setattr(mount, file, end));
  co_await remove_finished_zeroings(mount, file.inode, end);
  co_await report_unfinished_truncations(mount, file.inode, end);
  file.size = std::min(file.size, end);
  co_await wait_for_truncating_callers(mount, file, /*holds_page_lock=*/true);
  // For a handle that was opened after the report. Its open has emptied the cache, so a page read precedes its stores.
  if (get_time() < mount.kernel_sizes.get_assumed_zeroing_end(file.inode, file.size))
    fail_next_msync(mount, file.inode);
}

Task<> wait_for_reported_zeroings(MountState& mount, InodeNumber inode) {
  const Instant deadline = get_time() + kReportedZeroingTimeout;
  co_await poll_until(
      [&] { return get_time() >= std::min(deadline, mount.kernel_sizes.get_assumed_zeroing_end(inode)); });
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
  const bool may_truncate =
      sizes.may_have_cached_pages(inode) && sizes.may_have_shrunk(file) && !sizes.has_grown_since(file);
  if (sizes.may_have_truncated_pages(file)) {
    // The file can grow again before the kernel applies this size. A store then needs a page read, which notices that.
    // The invalidation cancels this reply, so the probe fetches again.
    sizes.record_page_invalidation(inode);
    co_await invalidate_pages(mount, inode);
  }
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
    sizes.record_possible_zeroing(file, request.get_thread(), /*precedes_mapping=*/false, may_truncate);
    mount.page_snapshots.record_possible_zeroing(inode, file.size);
  }
  sizes.record_size(file);
  mount.kernel_permissions.record_attributes(file);
  probe->clear_raised_size();
  fuse_reply_attr(request.release(), &status, /*attr_timeout=*/0);
}

}  // namespace fhv::file
