#include "gateway/fuse/size_callers.h"

#include <thread>

#include "base/log.h"
#include "gateway/fuse/attribute_sync.h"
#include "gateway/fuse/grants.h"
#include "io/scoped_amount.h"

namespace fhv::file {
namespace {

constexpr Duration kCheckInterval = 1ms;
constexpr Duration kReturnTimeout = 10s;
// One tick can come from rounding.
constexpr std::uint64_t kMinUserTickCount = 2;

bool has_later_page_read(const MountState& mount, const SizeCaller& caller) {
  return std::any_of(mount.page_read_threads.upper_bound(caller.last_page_read_id), mount.page_read_threads.end(),
                     [&](const auto& read) { return read.second == caller.thread; });
}

// Between its reply and its return, a caller neither sleeps interruptibly nor runs in user mode.
int watch_thread(pid_t thread, const std::atomic<bool>& is_stopped) {
  ThreadActivity activity = read_thread_activity(thread);
  const std::uint64_t tick_count = activity.user_tick_count + kMinUserTickCount;
  while (!activity.is_idle && activity.user_tick_count < tick_count && !is_stopped) {
    std::this_thread::sleep_for(kCheckInterval);
    activity = read_thread_activity(thread);
  }
  return 0;
}

// Yields false if it cannot tell. `is_confirmed` reports other evidence.
Task<bool> wait_for_return(MountState& mount, InodePointer file, SizeCaller caller,
                           std::function<bool()> is_confirmed) {
  if (!mount.call_inspector.can_identify(caller.thread)) co_return false;
  const ScopedAmount awaited(file->size.awaited_caller_count, 1, file->changed);
  const Instant deadline = get_time() + kReturnTimeout;
  const auto is_stopped = std::make_shared<std::atomic<bool>>(false);
  const Future<int> result =
      mount.channel.start_thread(file, [caller, is_stopped] { return watch_thread(caller.thread, *is_stopped); });
  const auto has_returned = [&] { return result.is_ready() || has_later_page_read(mount, caller) || is_confirmed(); };
  while (!has_returned() && get_time() < deadline) co_await result.wait_for(kCheckInterval);
  *is_stopped = true;
  co_return has_returned();
}

Task<> wait_for_getattr_caller(MountState& mount, InodePointer file, SizeCaller caller) {
  const ScopedAmount awaited(file->size.awaited_caller_count, 1, file->changed);
  co_await sleep_for(0s);  // The reply wakes the caller first.
  Task<bool> wait = wait_for_return(mount, file, caller, [] { return false; });
  const bool has_returned = co_await wait;
  if (!has_returned) file->size.unconfirmed_getattr_size = std::min(file->size.unconfirmed_getattr_size, caller.size);
}

}  // namespace

SizeCaller record_size_caller(const FuseRequest& request, std::uint64_t size) {
  request.mount.reply_router->write_next_reply_directly();  // Otherwise a sleeping caller could still be awaiting it.
  return {request.get_thread(), size, request.mount.last_page_read_id};
}

Task<> wait_for_setattr_caller(MountState& mount, InodePointer file) {
  KernelSize& size = file->size;
  if (!size.pending_setattr) co_return;
  const SizeCaller caller = *size.pending_setattr;
  Task<bool> wait = wait_for_return(mount, file, caller, [&size] { return !size.pending_setattr; });
  const bool has_returned = co_await wait;
  if (!has_returned) size.unconfirmed_setattr_size = caller.size;
  record_setattr_end(mount, file);
}

Task<bool> delegate_shrink(const FuseRequest& request, InodePointer file) {
  MountState& mount = request.mount;
  while (file->is_releasing) co_await file->changed.wait();
  const FileResult<void> acquired = co_await acquire_capability(mount, file, GrantPurpose::pages);
  if (!acquired || file->is_probing || file->size.is_raising || file->locking_request_count > 0) co_return false;
  mount.handlers.spawn(wait_for_getattr_caller(mount, file, record_size_caller(request, file->latest.size)));
  co_return true;
}

void check_supplied_pages(CachedInode& file, std::uint64_t end) {
  const std::uint64_t size = std::min(file.size.unconfirmed_setattr_size, file.size.unconfirmed_getattr_size);
  if (file.dirtying_handle_count == 0 || std::min(end, file.latest.size) <= size) return;
  if (std::exchange(file.may_lose_stores, true)) return;
  log_message(LogLevel::error,
              "msync, fsync and close of inode {} fail until it is closed: a caller that the mount cannot observe may "
              "still discard the stores beyond offset {}; keep the mount point reachable, and repeat the stores",
              file.inode, size);
}

}  // namespace fhv::file
