#include "gateway/fuse/name_filter.h"

#include <algorithm>

namespace fhv::file {

bool NameFilter::is_absent(const Attributes& directory, Generation generation, std::string_view name) {
  if (name.size() > kMaxNameLength || name == "." || name == "..") return false;
  if (directory.size == 0) {  // The size of a directory is its entry count.
    if (!directories_.contains(directory.inode)) bound_memory();
    directories_[directory.inode] = {generation, directory.change_time};
    return true;
  }
  const auto found = directories_.find(directory.inode);
  if (found == directories_.end()) return false;
  const Directory& known = found->second;
  return known.generation == generation && known.change_time == directory.change_time &&
         !known.name_hashes.contains(std::hash<std::string_view>{}(name));
}

void NameFilter::record_insertion(const Attributes& directory,
                                  const std::vector<PreviousAttributes>& previous_attributes, std::string_view name) {
  const auto found = directories_.find(directory.inode);
  if (found == directories_.end()) return;
  const auto previous = std::ranges::find(previous_attributes, directory.inode, &PreviousAttributes::inode);
  if (previous == previous_attributes.end() || previous->change_time != found->second.change_time) {
    directories_.erase(found);
    return;
  }
  found->second.change_time = directory.change_time;
  found->second.name_hashes.insert(std::hash<std::string_view>{}(name));
  bound_memory();
}

void NameFilter::bound_memory() {
  if (++insertion_count_ < kMaxInsertionCount) return;
  directories_.clear();
  insertion_count_ = 0;
}

}  // namespace fhv::file
