#include "gateway/fuse/kernel_sizes.h"

#include <algorithm>

namespace fhv::file {

void KernelSizes::add_lookup(InodeNumber inode, std::uint64_t size) {
  ++files_.try_emplace(inode, File{.min_size = size}).first->second.lookup_count;
  record_size(inode, size);
}

void KernelSizes::remove_lookups(InodeNumber inode, std::uint64_t lookup_count) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  file->second.lookup_count -= lookup_count;
  if (file->second.lookup_count == 0 && file->second.handle_count == 0) files_.erase(file);
}

void KernelSizes::add_handle(InodeNumber inode, std::uint64_t size) {
  File& file = files_[inode];
  // Earlier extensions do not count, since the kernel may have rebuilt the inode from an older reply.
  if (file.handle_count++ == 0) file.bounds = {file.min_size, size};
  record_size(inode, size);
}

void KernelSizes::remove_handle(InodeNumber inode) {
  File& file = files_.at(inode);
  if (--file.handle_count == 0 && file.lookup_count == 0) files_.erase(inode);
}

void KernelSizes::record_size(InodeNumber inode, std::uint64_t size) {
  if (const auto file = files_.find(inode); file != files_.end()) {
    Bounds& bounds = file->second.bounds;
    bounds = {std::min(bounds.lower, size), std::max(bounds.upper, size)};
    file->second.min_size = std::min(file->second.min_size, size);
  }
}

void KernelSizes::record_extension(InodeNumber inode, std::uint64_t end) {
  if (const auto file = files_.find(inode); file != files_.end()) {
    Bounds& bounds = file->second.bounds;
    bounds = {std::max(bounds.lower, end), std::max(bounds.upper, end)};
  }
}

KernelSizes::Bounds KernelSizes::get_bounds(InodeNumber inode) const {
  const auto file = files_.find(inode);
  return file != files_.end() && file->second.handle_count > 0 ? file->second.bounds : Bounds{};
}

}  // namespace fhv::file
