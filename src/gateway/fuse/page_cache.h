#pragma once

// The kernel's page cache, which serves mappings, sendfile and splice. No program can repeat its reads and writes: the
// kernel discards a dirty page whose write failed, and sends SIGBUS after a failed read. They therefore wait until the
// tree answers.

#include "gateway/fuse/request.h"

namespace fhv::file {

// Returns the pages that hold the bytes in [start, end).
PageRange get_page_range(std::uint64_t start, std::uint64_t end);
PageRange get_all_pages();

// Delays the reads of a range of pages for its lifetime.
class PageBlock {
 public:
  PageBlock(InodePointer blocked_file, PageRange range)
      : file(std::move(blocked_file)), position_(file->blocked_pages.insert(file->blocked_pages.end(), range)) {}
  PageBlock(const PageBlock&) = delete;
  ~PageBlock() {
    file->blocked_pages.erase(position_);
    file->changed.notify_all();
  }
  PageRange get_range() const { return *position_; }

  const InodePointer file;

 private:
  const std::list<PageRange>::iterator position_;
};

// Yields once the kernel caches no page of `block`, and their stores are written. It waits for the end of a truncation,
// during which the kernel sends no writeback.
Task<> drop_pages(MountState& mount, const PageBlock& block);
// The same, but their writebacks can still be in progress.
Task<> invalidate_pages(MountState& mount, const PageBlock& block);
// Drops all pages after the loss of a grant. Their writebacks depend on CachedInode::stale_page_time.
Task<> drop_stale_pages(MountState& mount, InodePointer file);

Task<> read_pages(FuseRequest request, InodeNumber inode, std::uint64_t offset, std::uint32_t length);
Task<> write_back_pages(FuseRequest request, InodeNumber inode, std::uint64_t offset, Bytes data);

}  // namespace fhv::file
