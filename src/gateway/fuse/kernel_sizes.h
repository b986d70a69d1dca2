#pragma once

#include <unordered_map>

#include "volume/file/commands.h"

namespace fhv::file {

// Bounds the kernel's copy of the size of each regular file that it holds. It cannot be known exactly, since the kernel
// ignores some of the sizes that it receives.
class KernelSizes {
 public:
  struct Bounds {
    std::uint64_t lower = 0;
    std::uint64_t upper = kMaxFileSize;
  };

  // Call it before each reply that gives `inode` to the kernel, which takes the first such `size` unconditionally.
  void add_lookup(InodeNumber inode, std::uint64_t size);
  void remove_lookups(InodeNumber inode, std::uint64_t lookup_count);
  // `size` is the file's current size, or kMaxFileSize if that is unknown.
  void add_handle(InodeNumber inode, std::uint64_t size);
  void remove_handle(InodeNumber inode);
  // Call it before each reply that can set the kernel's size to `size`.
  void record_size(InodeNumber inode, std::uint64_t size);
  // Call it before each reply after which the kernel's size is at least `end`.
  void record_extension(InodeNumber inode, std::uint64_t end);
  Bounds get_bounds(InodeNumber inode) const;

 private:
  struct File {
    Bounds bounds;
    std::uint64_t min_size = 0;  // Of all that the kernel has received since it has held the inode.
    std::size_t handle_count = 0;
    std::uint64_t lookup_count = 0;
  };

  std::unordered_map<InodeNumber, File> files_;
};

}  // namespace fhv::file
