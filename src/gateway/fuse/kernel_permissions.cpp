#include "gateway/fuse/kernel_permissions.h"

#include "volume/file/permissions.h"

namespace fhv::file {

void KernelPermissions::add_lookup(const Attributes& file) {
  ++entries_[file.inode].lookup_count;
  record_attributes(file);
}

void KernelPermissions::remove_lookups(InodeNumber inode, std::uint64_t lookup_count) {
  const auto entry = entries_.find(inode);
  if (entry == entries_.end()) return;
  entry->second.lookup_count -= lookup_count;
  if (entry->second.lookup_count == 0) entries_.erase(entry);
}

void KernelPermissions::record_attributes(const Attributes& file) {
  const auto found = entries_.find(file.inode);
  if (found == entries_.end() || file.change_time < found->second.min_time) return;
  Entry& entry = found->second;
  if (entry.permissions.inode != 0 && entry.permissions != get_permissions(file)) {
    entry.is_uncertain = entry.is_unconfirmed = true;
  }
  entry.permissions = get_permissions(file);
}

void KernelPermissions::record_possible_check(InodeNumber inode) {
  const auto entry = entries_.find(inode);
  if (entry != entries_.end()) entry->second.has_unconfirmed_check |= entry->second.is_unconfirmed;
}

void KernelPermissions::record_exact_attributes(const Attributes& file) {
  if (const auto entry = entries_.find(file.inode); entry != entries_.end()) {
    entry->second = {
        .permissions = get_permissions(file), .min_time = file.change_time, .lookup_count = entry->second.lookup_count};
  }
}

void KernelPermissions::confirm_attributes(const Attributes& file) {
  const auto entry = entries_.find(file.inode);
  if (entry != entries_.end() && entry->second.permissions == get_permissions(file)) {
    entry->second.is_unconfirmed = false;
  }
}

void KernelPermissions::discard_lost_changes(const Attributes& file) {
  const auto entry = entries_.find(file.inode);
  if (entry != entries_.end() && file.change_time < entry->second.min_time) entry->second.min_time = file.change_time;
}

bool KernelPermissions::may_be_outdated(const Attributes& file) const {
  const Entry* entry = find_entry(file.inode);
  if (entry == nullptr || entry->permissions.inode == 0) return false;
  return entry->is_unconfirmed || (file.change_time >= entry->min_time && entry->permissions != get_permissions(file));
}

const KernelPermissions::Entry* KernelPermissions::find_entry(InodeNumber inode) const {
  const auto entry = entries_.find(inode);
  return entry != entries_.end() ? &entry->second : nullptr;
}

}  // namespace fhv::file
