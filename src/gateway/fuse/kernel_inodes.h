#pragma once

#include <unordered_map>
#include <vector>

#include "io/task.h"
#include "volume/file/commands.h"

namespace fhv::file {

// Tracks the inodes that the kernel holds for files other than directories, to save a round trip of a stat or an open.
//
// Each sends a lookup and then a getattr. So do an O_PATH open and a later fstat, whose answer must be newer than the
// lookup. But a system call reaches a file without a lookup only through a reference that an earlier call has left,
// such as a descriptor or a bind mount. A stat leaves none, and an open leaves none before it has asked the mount. So
// while the kernel has received an inode only in such transient lookups, each getattr of it follows a lookup in the
// same call, whose attributes are recent enough. See journal/decisions/file-coherence.md.
class KernelInodes {
 public:
  // Call it before each reply that gives `inode` to the kernel, and returns the generation for that reply. An inode
  // that the kernel has dropped returns with a new generation, so that open_by_handle_at cannot reach it.
  std::uint64_t add_lookup(InodeNumber inode, bool is_transient);
  // Call it before the reply to an open.
  void add_reference(InodeNumber inode);
  void remove_lookups(InodeNumber inode, std::uint64_t lookup_count);
  // True if a reference to `inode` may exist. It stays true until the kernel drops the inode.
  bool may_be_referenced(InodeNumber inode) const;
  bool is_reached_only_by_lookup(InodeNumber inode) const;
  std::uint32_t get_generation(InodeNumber inode) const;  // 0 for an inode that is not tracked.

  // Lets run_pruning ask the kernel to drop `inode`, which it does only if the inode has no reference.
  void schedule_pruning(InodeNumber inode);
  // `descriptor` is the mount's /dev/fuse. Ends on a kernel before Linux 6.18, which drops inodes only to free memory.
  Task<> run_pruning(int descriptor);

 private:
  struct Entry {
    std::uint64_t lookup_count = 0;
    std::uint32_t generation = 0;
    bool may_be_referenced = false;
  };

  std::unordered_map<InodeNumber, Entry> entries_;
  std::uint32_t last_generation_ = 0;
  bool can_prune_ = true;
  std::vector<InodeNumber> pruning_queue_;
  Signal pruning_scheduled_;
};

}  // namespace fhv::file
