#include "gateway/fuse/kernel_sizes.h"

#include <algorithm>

namespace fhv::file {

void KernelSizes::add_handle(InodeNumber inode, std::uint64_t size) {
  ++files_.try_emplace(inode, File{{0, size}}).first->second.handle_count;
  record_size(inode, size);
}

void KernelSizes::remove_handle(InodeNumber inode) {
  if (--files_.at(inode).handle_count == 0) files_.erase(inode);
}

void KernelSizes::record_size(InodeNumber inode, std::uint64_t size) {
  if (const auto file = files_.find(inode); file != files_.end()) {
    Bounds& bounds = file->second.bounds;
    bounds = {std::min(bounds.lower, size), std::max(bounds.upper, size)};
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
  return file != files_.end() ? file->second.bounds : Bounds{};
}

}  // namespace fhv::file
