#pragma once

#include <unordered_map>

#include "volume/file/commands.h"

namespace fhv::file {

// The mode and owner with which the kernel checks the permissions of each inode. Only the kernel knows all of a
// caller's capabilities and groups, but its copy of those attributes can be out of date once another client has changed
// them: it ignores a reply during which a write or another reply has changed the inode.
class KernelPermissions {
 public:
  struct Entry {
    InodePermissions permissions;
    // The kernel has received other permissions than before, so a request may follow a check with the earlier ones.
    // Only a setattr clears it, since the inode's lock orders that after every earlier check of the ownership.
    bool is_uncertain = false;
    bool is_unconfirmed = false;  // The kernel may have ignored every reply with `permissions`.
    // A getattr was answered while `is_unconfirmed`, so its check may have used permissions from before its call.
    bool has_unconfirmed_check = false;
    Timestamp min_time = std::numeric_limits<Timestamp>::min();  // The change time after this mount's last setattr.
    std::uint64_t lookup_count = 0;
  };

  // Call it before each reply that gives `file` to the kernel.
  void add_lookup(const Attributes& file);
  void remove_lookups(InodeNumber inode, std::uint64_t lookup_count);
  // Call it before the reply to a getattr.
  void record_attributes(const Attributes& file);
  // Call it after record_attributes, unless the getattr is a probe's.
  void record_possible_check(InodeNumber inode);
  // Call it before the reply to a setattr, which the kernel never ignores.
  void record_exact_attributes(const Attributes& file);
  // Call it once the kernel is known to hold the permissions of `file`, and to ignore all earlier replies.
  void confirm_attributes(const Attributes& file);
  // Call it if an accepted loss has removed the changes after `file`.
  void discard_lost_changes(const Attributes& file);
  // True if the kernel's permissions may predate those of `file`.
  bool may_be_outdated(const Attributes& file) const;
  const Entry* find_entry(InodeNumber inode) const;

 private:
  std::unordered_map<InodeNumber, Entry> entries_{{kRootInode, Entry{.lookup_count = 1}}};
};

}  // namespace fhv::file
