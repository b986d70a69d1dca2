#include "gateway/fuse/cached_inode.h"

#include <unistd.h>

#include "volume/file/permissions.h"

namespace fhv::file {

std::size_t get_page_size() {
  static const auto page_size = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  return page_size;
}

Capability CachedInode::get_required_capability(GrantPurpose purpose) const {
  if (purpose == GrantPurpose::pages) return get_page_capability();
  return purpose == GrantPurpose::change ? Capability::write : Capability::attributes;
}

bool CachedInode::has_grant_for(GrantPurpose purpose) const {
  return grant.capability >= get_required_capability(purpose) && !has_unknown_change &&
         (purpose != GrantPurpose::change || !grant.is_change_locked);
}

bool CachedInode::may_lower_size() const {
  return has_grant_for(GrantPurpose::pages) && blocked_pages.empty() && !size.has_pending_reply();
}

bool CachedInode::needs_probe() const {
  if (lookup_count == 0) return false;
  if (permissions.is_outdated || size.needs_confirmation) return true;
  if (!is_regular()) return false;
  if (handles.empty()) return size.lower_bound != latest.size || size.upper_bound != latest.size;
  return size.upper_bound > latest.size && may_lower_size();
}

bool CachedInode::is_stale_size(std::uint64_t value) const {
  return value != latest.size && (value == size.upper_bound || size.former_values.contains(value));
}

void CachedInode::replace_upper_bound(std::uint64_t value) {
  if (value != size.upper_bound && writable_handle_count > 0) size.former_values.insert(size.upper_bound);
  size.upper_bound = value;
}

void CachedInode::forget_former_sizes() {
  if (size.upper_bound == latest.size) size.former_values.clear();
}

PageRange CachedInode::get_unrequested_pages() const {
  const auto count_pages = [](std::uint64_t byte_count) {
    return (byte_count + get_page_size() - 1) / get_page_size();
  };
  const std::uint64_t end = readable_handle_count > 0 ? std::min(latest.size, size.max_truncated_size) : 0;
  return PageRange::right_open(count_pages(std::min(size.lower_bound, end)), count_pages(end));
}

InodeTable::InodeTable() { add_lookup(get_inode(kRootInode)); }

InodePointer InodeTable::get_inode(InodeNumber inode) {
  if (InodePointer file = find_inode(inode)) return file;
  InodePointer file(new CachedInode{inode}, [this](CachedInode* unused) {
    entries_.erase(unused->inode);
    delete unused;
  });
  entries_[inode] = file;
  return file;
}

InodePointer InodeTable::find_inode(InodeNumber inode) const {
  const auto entry = entries_.find(inode);
  return entry != entries_.end() ? entry->second.lock() : nullptr;
}

std::vector<InodePointer> InodeTable::list_inodes() const {
  std::vector<InodePointer> files;
  files.reserve(entries_.size());
  for (const auto& [inode, file] : entries_) files.push_back(file.lock());
  return files;
}

void InodeTable::add_lookup(const InodePointer& file) {
  if (file->lookup_count++ > 0) return;
  kernel_references_[file->inode] = file;
  file->size = {.lower_bound = file->latest.size, .upper_bound = file->latest.size};
  file->permissions = {get_permissions(file->latest)};
}

void InodeTable::remove_lookups(InodeNumber inode, std::uint64_t lookup_count) {
  const InodePointer file = find_inode(inode);
  if (!file || inode == kRootInode) return;
  file->lookup_count -= lookup_count;
  if (file->lookup_count > 0) return;
  file->size.pending_setattr.reset();
  file->changed.notify_all();
  kernel_references_.erase(inode);
}

}  // namespace fhv::file
