#pragma once

#include <list>
#include <map>
#include <unordered_map>

#include "base/bytes.h"
#include "gateway/fuse/kernel_sizes.h"
#include "volume/file/commands.h"

namespace fhv::file {

// A page of the kernel's cache as it was before any store through a mapping that has not been written back.
struct PageSnapshot {
  Timestamp change_time = 0;  // The file's, when the page was read.
  std::uint64_t hash = 0;
  Bytes content;  // Empty if only the hash is left.
  // Offsets within the page from which the kernel may have zeroed it to its end.
  std::vector<OffsetRange> zeroing_offsets;
};

std::size_t get_page_size();
// Both pad `content` with zeros to a page, as in the kernel's cache.
Bytes pad_page(std::string_view content);
std::uint64_t hash_page(std::string_view content);

// The snapshots of the files that can have a writable shared mapping. The kernel writes whole pages back, and only a
// snapshot tells the bytes that were stored from those that are out of date.
class PageSnapshots {
 public:
  // The kernel reports no eviction, so beyond this size the oldest snapshots keep only their hashes.
  static constexpr std::size_t kMaxContentSize = 256 * kMiB;

  // For a handle that is open for reading and writing. Its open has emptied the kernel's cache of the file, and its
  // mappings end before its release.
  void add_handle(InodeNumber inode, std::uint64_t handle) { files_[inode].handles.try_emplace(handle); }
  void remove_handle(InodeNumber inode, std::uint64_t handle);
  bool may_be_mapped(InodeNumber inode) const { return files_.contains(inode); }

  // For close. The kernel keeps one such error for the whole file, which any process's read or write consumes.
  void record_writeback_error(InodeNumber inode, int error_number);
  int get_writeback_error(InodeNumber inode, std::uint64_t handle) const;
  // Like a writeback error of EIO, for stores that the kernel may drop without knowing of an error.
  void record_dropped_stores(InodeNumber inode);
  void clear_dropped_stores(InodeNumber inode);
  // For fsync. Returns the error that the kernel has not reported itself, or 0.
  int clear_writeback_error(InodeNumber inode, std::uint64_t handle);

  // Call it before the reply to a read of `length` bytes into the page cache, which starts at a page.
  void record_read(std::uint64_t offset, std::uint64_t length, const Read::Reply& reply,
                   const std::vector<PendingZeroing>& zeroings);
  // `data` starts at a page.
  void record_writeback(InodeNumber inode, std::uint64_t offset, std::string_view data);
  // True if the snapshot of the page that starts at `offset` has only its hash.
  bool is_evicted(InodeNumber inode, std::uint64_t offset) const;
  // Undoes that eviction if `content` matches the hash.
  void restore_content(InodeNumber inode, std::uint64_t offset, std::string_view content);
  // The kernel zeroes the cached bytes in [start, end) after a truncation or a hole punch. Skips evicted snapshots.
  void record_zeroing(InodeNumber inode, std::uint64_t start, std::uint64_t end);
  // The kernel may zero the cached page at `position` from there to its end.
  void record_possible_zeroing(InodeNumber inode, std::uint64_t position);

  // One for each page of the range. A page that was never read has a default snapshot.
  std::vector<PageSnapshot> get_snapshots(InodeNumber inode, std::uint64_t offset, std::uint64_t length) const;

 private:
  struct Page {
    PageSnapshot snapshot;
    std::optional<std::list<Page*>::iterator> queue_position;
  };
  // The events since the handle's last fsync.
  struct Handle {
    int writeback_error = 0;
    bool has_dropped_stores = false;
  };
  struct File {
    std::unordered_map<std::uint64_t, Handle> handles;
    std::map<std::uint64_t, Page> pages;  // By offset.
  };

  bool has_handle(InodeNumber inode, std::uint64_t handle) const {
    return may_be_mapped(inode) && files_.at(inode).handles.contains(handle);
  }
  void set_content(Page& page, std::string_view content);
  void remove_from_queue(Page& page);

  std::unordered_map<InodeNumber, File> files_;
  // The pages whose content may be dropped, oldest first. The last page of a file, which any append changes, is exempt.
  std::list<Page*> eviction_queue_;
};

}  // namespace fhv::file
