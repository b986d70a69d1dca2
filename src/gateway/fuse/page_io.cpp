#include "gateway/fuse/page_io.h"

#include <algorithm>
#include <array>

#include "base/log.h"

namespace fhv::file {
namespace {

constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;
// Writing each run of stored bytes by itself cannot conflict, but fragments the file. It is used for few runs, and when
// other writers change the file too often for a merge. Each failed merge admits this many more runs.
constexpr std::size_t kMaxPreferredRunCount = 16;
constexpr int kMaxMergeCount = 16;
constexpr std::size_t kMaxConcurrentWriteCount = 256;
constexpr Timestamp kUnconditional = std::numeric_limits<Timestamp>::max();

struct Run {
  std::size_t start = 0;
  std::size_t length = 0;
};

template <typename Request>
Task<FileResult<typename Request::Reply>> execute_until_answered(MountSession& session, Request command,
                                                                 Bytes data = {}) {
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    auto reply = co_await session.execute({}, command, data, /*awaits_outcome=*/true);
    if (reply || reply.error() != kRefused) co_return reply;
    co_await sleep_for(draw_jitter(delay));
  }
}

// Returns the first zeroing offset from which `page` has lost nonzero bytes and kept none before `end`, or else its
// size.
std::size_t find_zeroed_range(const PageSnapshot& snapshot, std::string_view page, std::size_t end) {
  const std::string_view original = snapshot.content.view();
  std::size_t start = std::min({end, page.size(), original.size()});
  std::size_t zeroed_end = 0;
  for (; start > 0; --start) {
    if (original[start - 1] == 0) continue;
    if (page[start - 1] == original[start - 1]) break;
    if (page[start - 1] == 0) zeroed_end = std::max(zeroed_end, start);
  }
  std::size_t first_index = page.size();
  for (const OffsetRange& offsets : snapshot.zeroing_offsets) {
    const std::size_t index = std::max<std::size_t>(offsets.first, start);
    if (index <= offsets.last && index < zeroed_end) first_index = std::min(first_index, index);
  }
  return first_index;
}

// Returns the index from which the kernel, and not a program, may have zeroed the bytes of `page`, or else its size.
std::size_t find_zeroed_tail(const PageSnapshot& snapshot, std::string_view page) {
  if (snapshot.zeroing_offsets.empty()) return page.size();
  std::size_t first_index = find_zeroed_range(snapshot, page, page.size());
  // A setattr zeroes up to its new size first, and a writeback can precede its second step.
  for (const OffsetRange& offsets : snapshot.zeroing_offsets) {
    first_index = std::min(first_index, find_zeroed_range(snapshot, page, offsets.first));
  }
  return first_index;
}

// One write request of the page cache.
class Writeback {
 public:
  Writeback(MountState& mount, InodeNumber inode, std::uint64_t offset, Bytes data)
      : mount_(mount),
        inode_(inode),
        offset_(offset),
        data_(std::move(data)),
        snapshots_(mount.page_snapshots.get_snapshots(inode, offset, data_.size())) {}

  Task<FileResult<void>> run() {
    const Timestamp read_time = std::ranges::min(snapshots_, {}, &PageSnapshot::change_time).change_time;
    bool has_zeroed_tail = false;
    for (std::size_t start = 0; start < data_.size(); start += get_page_size()) {
      const std::string_view page = data_.view().substr(start, get_page_size());
      const PageSnapshot& snapshot = snapshots_[start / get_page_size()];
      has_zeroed_tail |=
          snapshot.content.empty() ? !snapshot.zeroing_offsets.empty() : find_zeroed_tail(snapshot, page) < page.size();
    }
    FileResult<void> written = std::unexpected(ECANCELED);
    if (!has_zeroed_tail) written = co_await write_range(0, data_, read_time);
    for (int merge_count = 0; !written && written.error() == ECANCELED; ++merge_count) {
      if (merge_count > 1) co_await sleep_for(draw_jitter(merge_count * kMinRetryDelay));
      const auto current = co_await read_pages(mount_, inode_, offset_, snapshots_.size() * get_page_size());
      if (!current) co_return std::unexpected(current.error());
      const std::vector<Run> runs = find_stored_runs(*current);
      if (runs.size() <= kMaxPreferredRunCount * (merge_count + 1) || merge_count == kMaxMergeCount) {
        written = co_await write_runs(runs);
        break;
      }
      written = co_await write_range(0, merge_runs(runs, current->data.view()), current->attributes.change_time);
    }
    if (!written) co_return written;
    // Also after a conflict, or the next writeback would repeat these stores.
    mount_.page_snapshots.record_writeback(inode_, offset_, (has_zeroed_tail ? restore_zeroed_tails() : data_).view());
    co_return has_lost_page_ ? std::unexpected(EIO) : written;
  }

 private:
  // Returns `data_` without the zeros that may be the kernel's, which the next writeback must recognize again.
  Bytes restore_zeroed_tails() const {
    Bytes restored = Bytes::copy_from(data_.view());
    for (std::size_t start = 0; start < data_.size(); start += get_page_size()) {
      const PageSnapshot& snapshot = snapshots_[start / get_page_size()];
      const std::string_view page = data_.view().substr(start, get_page_size());
      for (std::size_t index = find_zeroed_tail(snapshot, page); index < page.size(); ++index) {
        if (page[index] == 0) restored.mutable_data()[start + index] = snapshot.content.data()[index];
      }
    }
    return restored;
  }

  Task<FileResult<void>> write_range(std::size_t start, Bytes data, Timestamp base) {
    const auto reply =
        co_await execute_until_answered(mount_.session, Write{inode_, offset_ + start, DataAccess::opened, base}, data);
    co_return reply ? FileResult<void>{} : std::unexpected(reply.error());
  }

  // `reply` has the file's data from `offset_` on. Stores beyond its end were truncated.
  std::vector<Run> find_stored_runs(const Read::Reply& reply) {
    std::vector<Run> runs;
    const std::string_view current = reply.data.view();
    const std::size_t size = std::min(data_.size(), current.size());
    for (std::size_t start = 0; start < size; start += get_page_size()) {
      PageSnapshot& snapshot = snapshots_[start / get_page_size()];
      const std::string_view page = current.substr(start, get_page_size());
      const bool has_changed =
          snapshot.content.empty() ? hash_page(page) != snapshot.hash : !snapshot.content.view().starts_with(page);
      if (has_changed && snapshot.content.empty()) {
        report_lost_page(start, "its snapshot was evicted, so all stores to it are discarded");
        continue;
      }
      if (snapshot.content.empty()) snapshot.content = pad_page(page);
      // A write of this mount invalidates the page before it returns, so it is concurrent with every store to it.
      const bool has_conflict =
          reply.foreign_change_time > snapshot.change_time && (has_changed || start + page.size() > data_.size());
      if (has_conflict) report_lost_page(start, "stores to the bytes that it has changed or added may be lost");
      const std::string_view stored = data_.view().substr(start, get_page_size());
      const std::size_t zeroed_index = find_zeroed_tail(snapshot, stored);
      if (zeroed_index < stored.size()) report_lost_page(start, "zeros that were stored at its end are discarded");
      const std::string_view original = snapshot.content.view();
      for (std::size_t index = start; index < std::min(size, start + get_page_size()); ++index) {
        if (data_.data()[index] == original[index - start]) continue;
        // The kernel itself zeroes the end of a page when its size changes.
        const bool is_contested = has_conflict && current[index] != original[index - start];
        if (data_.data()[index] == 0 && (is_contested || index - start >= zeroed_index)) continue;
        if (runs.empty() || runs.back().start + runs.back().length != index) runs.push_back({index});
        ++runs.back().length;
      }
    }
    return runs;
  }

  void report_lost_page(std::size_t start, std::string_view consequence) {
    if (std::exchange(has_lost_page_, true)) return;
    log_message(
        LogLevel::error,
        "failing the writeback of the mapped page at offset {} of inode {}: another writer has changed the page, "
        "and {}; use pwrite, or lock the file before storing",
        offset_ + start, inode_, consequence);
  }

  Bytes merge_runs(const std::vector<Run>& runs, std::string_view current) const {
    Bytes merged = Bytes::copy_from(current.substr(0, data_.size()));
    for (const Run& run : runs) std::copy_n(data_.data() + run.start, run.length, merged.mutable_data() + run.start);
    return merged;
  }

  Task<FileResult<void>> write_runs(std::span<const Run> runs) {
    for (std::size_t first = 0; first < runs.size(); first += kMaxConcurrentWriteCount) {
      TaskScope scope;
      std::vector<Future<FileResult<void>>> writes;
      for (const Run& run : runs.subspan(first, std::min(kMaxConcurrentWriteCount, runs.size() - first))) {
        writes.push_back(start_task(scope, write_range(run.start, data_.slice(run.start, run.length), kUnconditional)));
      }
      for (const auto& write : writes) co_await write.wait_until(Instant::max());
      for (const auto& write : writes) {
        if (!write.get_value()) co_return write.get_value();
      }
    }
    co_return FileResult<void>{};
  }

  MountState& mount_;
  const InodeNumber inode_;
  const std::uint64_t offset_;
  const Bytes data_;
  std::vector<PageSnapshot> snapshots_;
  bool has_lost_page_ = false;
};

}  // namespace

Task<FileResult<Read::Reply>> read_pages(MountState& mount, InodeNumber inode, std::uint64_t offset,
                                         std::size_t length) {
  return execute_until_answered(mount.session,
                                Read{inode, offset, static_cast<std::uint32_t>(length), DataAccess::opened});
}

Task<FileResult<void>> write_back_pages(MountState& mount, InodeNumber inode, std::uint64_t offset, Bytes data) {
  Writeback writeback(mount, inode, offset, std::move(data));
  const FileResult<void> written = co_await writeback.run();
  if (!written) mount.page_snapshots.record_writeback_error(inode, written.error());
  co_return written;
}

Task<FileResult<void>> restore_boundary_snapshots(MountState& mount, InodeNumber inode, std::uint64_t start,
                                                  std::uint64_t end) {
  const std::array positions{start, end};
  for (const std::uint64_t position : positions) {
    const std::uint64_t offset = position - position % get_page_size();
    if (offset == position || !mount.page_snapshots.is_evicted(inode, offset)) continue;
    const Read command{inode, offset, static_cast<std::uint32_t>(get_page_size()), DataAccess::opened};
    const auto reply = co_await mount.session.execute({}, command);
    if (!reply && reply.error() == kRefused) co_return std::unexpected(kRefused);
    if (reply) mount.page_snapshots.restore_content(inode, offset, reply->data.view());
  }
  co_return FileResult<void>{};
}

}  // namespace fhv::file
