#include "gateway/fuse/page_cache.h"

#include <algorithm>

#include "base/log.h"
#include "gateway/fuse/attribute_sync.h"
#include "gateway/fuse/grants.h"
#include "gateway/fuse/size_callers.h"
#include "io/scoped_amount.h"

namespace fhv::file {
namespace {

constexpr Duration kQueueCheckInterval = 20us;
constexpr Duration kInitialReplyTimeout = 500ms;
constexpr Duration kLateReplyCheckInterval = 100ms;
// A page read that has waited for this long counts in MountState::stalled_read_count.
constexpr Duration kStalledReadTimeout = 1s;
// The capability excludes other writers, so a writeback needs no condition.
constexpr Timestamp kUnconditional = std::numeric_limits<Timestamp>::max();

// True if the kernel's size agrees with the data below `end`. The kernel zeroes the bytes of a page that lie beyond its
// size, and takes the padding of a short read for data if its size is larger.
bool is_size_ready(const CachedInode& file, std::uint64_t end) {
  if (file.stale_probe_size && end > *file.stale_probe_size) return true;
  const KernelSize& size = file.size;
  if (size.lower_bound < std::min(end, file.latest.size)) return false;
  if (end <= file.latest.size) return true;
  // The caller that has yet to apply a reply can be waiting for these pages.
  return !size.has_pending_shrink && (size.upper_bound == file.latest.size || size.has_pending_reply());
}

bool is_blocked(const CachedInode& file, PageRange pages) {
  return std::ranges::any_of(file.blocked_pages, [&](PageRange blocked) { return intersects(blocked, pages); });
}

bool may_supply_pages(const CachedInode& file, PageRange pages, std::uint64_t end) {
  return file.has_grant_for(GrantPurpose::pages) && is_size_ready(file, end) && !is_blocked(file, pages);
}

Task<> count_stalled_read(MountState& mount, InodePointer file) {
  co_await sleep_for(kStalledReadTimeout);
  const ScopedAmount stalled(mount.stalled_read_count, 1, file->changed);
  co_await sleep_until(Instant::max());
}

// Marks the pages of a read as locked and empty for its lifetime. An invalidation must not wait for them, and need not.
class PageWait {
 public:
  PageWait(CachedInode& file, PageRange pages) : file_(file), pages_(pages) {
    file.cached_pages -= pages;
    file.waiting_pages += pages;
    file.changed.notify_all();
  }
  PageWait(const PageWait&) = delete;
  ~PageWait() { file_.waiting_pages -= pages_; }

 private:
  CachedInode& file_;
  const PageRange pages_;
  const ScopedAmount waiting_{file_.waiting_read_count, 1, file_.changed};
};

Task<FileResult<void>> wait_until_suppliable(MountState& mount, InodePointer file, PageRange pages, std::uint64_t end) {
  const PageWait wait(*file, pages);
  TaskScope scope;
  scope.spawn(count_stalled_read(mount, file));
  request_sync(mount, file);
  while (!may_supply_pages(*file, pages, end)) {
    if (file->size.has_pending_shrink) {
      co_await wait_for_pending_shrink(mount, file);
      continue;
    }
    if (file->has_grant_for(GrantPurpose::pages) || is_blocked(*file, pages)) {
      co_await file->changed.wait();
      continue;
    }
    const FileResult<void> acquired = co_await acquire_capability(mount, file, GrantPurpose::pages);
    if (!acquired) co_return acquired;
  }
  co_return FileResult<void>{};
}

// One request of the kernel.
struct PageRead {
  Read command;
  pid_t thread = 0;
  // For how long an invalidation waits for the reply to `command`.
  Duration reply_timeout = kInitialReplyTimeout;

  std::uint64_t get_end() const { return command.offset + command.length; }
  PageRange get_pages() const { return get_page_range(command.offset, get_end()); }
};

// On success, the pages of `read` count as cached, so recalls and changes wait for its reply.
Task<FileResult<void>> claim_pages(MountState& mount, InodePointer file, const PageRead& read) {
  const std::uint64_t end = read.get_end();
  const PageRange pages = read.get_pages();
  // The caller with the pending reply has usually returned. The size is then lowered first, so no padding shows.
  if (end > file->latest.size && file->size.upper_bound > file->latest.size && file->size.has_pending_reply())
    co_await wait_for_barrier(mount, file);
  if (!may_supply_pages(*file, pages, end)) {
    const FileResult<void> ready = co_await wait_until_suppliable(mount, file, pages, end);
    if (!ready) co_return ready;
  }
  file->cached_pages += pages;
  file->unrequested_pages -= pages;
  co_return FileResult<void>{};
}

// Waits for `result` without the claim, since a data shard can be down while the tree accepts changes. Fails with
// kRefused if the read must be repeated.
Task<FileResult<void>> wait_for_late_reply(MountState& mount, InodePointer file, PageRead& read,
                                           Future<FileResult<Read::Reply>> result) {
  const std::uint64_t expected_end = std::min(read.get_end(), file->latest.size);
  for (const PageWait wait(*file, read.get_pages()); !result.is_ready();) {
    // The caller of a truncation waits for these pages, and a new read may need no data shard.
    if (file->latest.size < expected_end || mount.call_inspector.is_killed_or_gone(read.thread))
      co_return std::unexpected(kRefused);
    co_await result.wait_for(kLateReplyCheckInterval);
  }
  if (!result.get_value()) co_return std::unexpected(result.get_value().error());
  const FileResult<void> claimed = co_await claim_pages(mount, file, read);
  if (!claimed || result.get_value()->attributes.change_time == file->latest.change_time) co_return claimed;
  read.reply_timeout *= 4;  // Otherwise frequent changes could starve a slow read.
  co_return std::unexpected(kRefused);
}

Task<FileResult<Read::Reply>> fetch_pages(MountState& mount, InodePointer file, PageRead& read) {
  const Read& command = read.command;
  const std::uint64_t end = read.get_end();
  const PageRange pages = read.get_pages();
  const FileResult<void> claimed = co_await claim_pages(mount, file, read);
  if (!claimed) co_return std::unexpected(claimed.error());
  const std::uint64_t epoch = mount.session.get_grant_epoch();
  const std::uint64_t expected_end = std::min(end, file->latest.size);
  TaskScope scope;
  const Future<FileResult<Read::Reply>> result = start_task(scope, mount.session.execute_in_epoch(epoch, {}, command));
  co_await result.wait_for(read.reply_timeout);
  FileResult<void> awaited;
  if (!result.is_ready()) awaited = co_await wait_for_late_reply(mount, file, read, result);
  FileResult<Read::Reply> reply = awaited ? std::move(result.get_value()) : std::unexpected(awaited.error());
  if (epoch != mount.session.get_grant_epoch()) co_return std::unexpected(kRefused);
  // This mount's truncation has overtaken the read. The kernel would take the padding for data until its reply.
  if (reply && command.offset + reply->data.size() < expected_end &&
      (file->resize_count > 0 || !may_supply_pages(*file, pages, end))) {
    co_return std::unexpected(kRefused);
  }
  // The kernel lowers its size to the end of a short read, which is the read's offset if that is beyond the file's end.
  if (reply && reply->data.empty() && command.offset < file->size.upper_bound && file->writable_handle_count > 0)
    file->size.former_values.insert(command.offset);
  if (reply && !file->first_page_time) file->first_page_time = get_time();
  co_return reply;
}

// Returns the Write::writeback_base under which the file's dirty pages can overwrite no other client's change.
std::optional<Timestamp> find_writeback_base(const CachedInode& file) {
  if (file.stale_drop_count > 0) return file.stale_page_time;
  return file.grant.capability == Capability::write ? std::optional(kUnconditional) : std::nullopt;
}

// Yields 0 or an errno value.
Task<int> send_writeback(MountState& mount, InodePointer file, std::uint64_t offset, Bytes data) {
  if (intersects(file->unrequested_pages, get_page_range(offset, offset + data.size()))) {
    log_message(LogLevel::error,
                "failing the writeback of {} bytes at offset {} of inode {}: the kernel filled that page with zeros "
                "during a truncation, and the file has grown since; repeat the stores",
                data.size(), offset, file->inode);
    co_return EIO;
  }
  for (RetryDelay delay; find_writeback_base(*file); co_await delay.wait()) {
    const Write command{file->inode, offset, DataAccess::opened, find_writeback_base(*file)};
    const std::uint64_t epoch = mount.session.get_grant_epoch();
    const auto reply = co_await mount.session.execute_in_epoch(epoch, {}, command, data, /*awaits_outcome=*/true);
    if (reply && epoch == mount.session.get_grant_epoch()) {
      record_attributes(mount, *reply);
    } else if (reply && file->stale_page_time) {
      file->stale_page_time = std::max(*file->stale_page_time, reply->change_time);  // It ran before the fence.
    }
    if (reply) co_return 0;
    if (reply.error() == ECANCELED) break;
    if (reply.error() != kRefused && reply.error() != kSessionFenced) co_return reply.error();
  }
  log_message(LogLevel::error,
              "failing the writeback of {} bytes at offset {} of inode {}: the file has changed since the mount lost "
              "its capability; repeat the stores",
              data.size(), offset, file->inode);
  co_return EIO;
}

}  // namespace

PageRange get_page_range(std::uint64_t start, std::uint64_t end) {
  return PageRange::right_open(start / get_page_size(), (end + get_page_size() - 1) / get_page_size());
}

PageRange get_all_pages() { return get_page_range(0, kMaxFileSize); }

Task<> invalidate_pages(MountState& mount, const PageBlock& block) {
  CachedInode& file = *block.file;
  for (PageRanges pages; !(pages = file.cached_pages & block.get_range()).empty();) {
    const Future<int> result = mount.channel.invalidate_pages(block.file, pages);
    // The notification can be waiting for a page that a new read has locked. Another one then takes the rest.
    while (!result.is_ready() && contains(file.cached_pages, pages)) co_await file.changed.wait();
    if (result.is_ready()) file.cached_pages -= pages;
  }
}

Task<> drop_pages(MountState& mount, const PageBlock& block) {
  CachedInode& file = *block.file;
  if (!intersects(file.cached_pages, block.get_range()) && file.writeback_count == 0) co_return;
  co_await invalidate_pages(mount, block);
  // Before Linux 6.16 a writeback uses a copy of its page, so the invalidation does not wait for it.
  while (file.dirtying_handle_count > 0 && (file.writeback_count > 0 || mount.channel.has_unread_request())) {
    co_await file.changed.wait_until(file.writeback_count > 0 ? Instant::max() : get_time() + kQueueCheckInterval);
  }
}

Task<> drop_stale_pages(MountState& mount, InodePointer file) {
  const ScopedAmount stale(file->stale_drop_count, 1, file->changed);
  const PageBlock block(file, get_all_pages());
  co_await drop_pages(mount, block);
}

Task<> read_pages(FuseRequest request, InodeNumber inode, std::uint64_t offset, std::uint32_t length) {
  MountState& mount = request.mount;
  const InodePointer file = mount.inodes.get_inode(inode);
  const ScopedAmount reading(file->page_read_count, 1, file->changed);
  mount.channel.prepare_for_cached_pages();
  const auto entry = mount.page_read_threads.emplace(++mount.last_page_read_id, request.get_thread()).first;
  file->has_page_reads = true;
  PageRead read{{inode, offset, length, DataAccess::opened}, request.get_thread()};
  for (RetryDelay delay;;) {
    const auto reply = co_await fetch_pages(mount, file, read);
    const bool is_refused = !reply && reply.error() == kRefused;
    // Only the thread that has caused a read gets its error. Any other one that waits for these pages sends its own.
    if (is_refused && !mount.call_inspector.is_killed_or_gone(read.thread)) {
      const PageWait wait(*file, read.get_pages());
      co_await delay.wait();
      continue;
    }
    mount.page_read_threads.erase(entry);
    if (!reply) co_return request.reply_status(is_refused ? EIO : reply.error());
    check_supplied_pages(*file, offset + length);
    if (file->dirtying_handle_count > 0 && !std::exchange(file->may_be_mapped, true))
      mount.mapping_registry->add_file();
    fuse_reply_buf(request.release(), reply->data.data(), reply->data.size());
    co_return;
  }
}

Task<> write_back_pages(FuseRequest request, InodeNumber inode, std::uint64_t offset, Bytes data) {
  MountState& mount = request.mount;
  const InodePointer file = mount.inodes.get_inode(inode);
  const ScopedAmount writing(file->writeback_count, 1, file->changed);
  const int error_number = co_await send_writeback(mount, file, offset, data);
  // The reply can release a further writeback of the same page, which drop_pages must find in the queue.
  mount.reply_router->write_next_reply_directly();
  if (error_number == 0) {
    fuse_reply_write(request.release(), data.size());
    co_return;
  }
  // For close. The kernel keeps one such error for the whole file, which any process's read or write consumes.
  for (auto& [id, handle] : file->handles) {
    if (handle.may_dirty_pages) handle.writeback_error = error_number;
  }
  request.reply_status(error_number);
}

}  // namespace fhv::file
