#pragma once

#include <functional>
#include <vector>

#include "store/disk_store.h"
#include "store/file.h"
#include "store/frame.h"

namespace fhv::store {

struct SegmentFile {
  std::shared_ptr<File> file;
  bool is_prewritten = false;  // Every block was written before, so a write changes no file system metadata.
};

// The locked data directory. Its methods block, and are thread-safe.
class Directory {
 public:
  // Creates the initial index in the given directory.
  using IndexFormatter = std::function<Status(const std::filesystem::path&)>;
  static Result<Directory> open(const DiskStoreOptions& options, const IndexFormatter& format_index);

  const Layout& get_layout() const { return layout_; }
  // The alignment of a read's file offset and length.
  std::uint64_t get_read_alignment() const { return read_alignment_; }
  // Whether the file system is a tmpfs, where every read and write is a copy.
  bool is_in_memory() const { return is_in_memory_; }
  // Whether a request of `size` bytes is only a copy, which costs the event loop less than waking a thread of io_uring.
  bool prefers_blocking_io(std::uint64_t size) const { return is_in_memory_ && size <= 512 * kKiB; }
  // Whether open formatted the directory.
  bool is_new() const { return is_new_; }
  // These paths are valid only while this object or a copy of it exists.
  std::filesystem::path get_index_path() const;
  std::filesystem::path get_segment_path(SegmentId segment) const;
  // Returns 0 if the file system does not answer.
  std::uint64_t get_available_bytes() const;
  std::uint64_t get_file_system_size() const;  // 0 if it is unknown.
  // Fails with `io_error` if the device cannot read the format file either, so that other read errors prove no damage.
  Status check_device() const;

  // Returns the ids in ascending order.
  Result<std::vector<SegmentId>> list_segments() const;
  Result<std::shared_ptr<File>> open_segment(SegmentId segment) const;
  // Durably creates the file of `segment`, by renaming that of `recycled` if it is given.
  Result<SegmentFile> create_segment(SegmentId segment, std::optional<SegmentId> recycled, bool should_allocate) const;
  // Truncates the file to `size`, and removes it if that is 0.
  Status shrink_segment(SegmentId segment, std::uint64_t size) const;

  // Frees the blocks of a part of the file, which then reads as zeros.
  Status punch_segment(SegmentId segment, std::uint64_t offset, std::uint64_t length) const;

  // Sets the size of the ReserveFile. After `no_space`, it keeps what the file system had.
  Status resize_reserve_file(std::uint64_t size) const;
  std::uint64_t get_reserve_size() const;

 private:
  Status lock();
  Status format(const DiskStoreOptions& options, const IndexFormatter& format_index) const;
  Status load_format_file();
  void probe_direct_io();
  // Releases the reserved inodes if the file system lacks others, and restores them if it has many.
  void adjust_inode_reserve() const;

  std::filesystem::path path_;  // Once locked, the descriptor path of root_.
  std::shared_ptr<File> root_;
  std::shared_ptr<File> segments_;
  Layout layout_;
  bool is_new_ = false;
  bool is_in_memory_ = false;
  int segment_flags_ = 0;
  std::uint64_t read_alignment_ = kFrameSize;
};

}  // namespace fhv::store
