#pragma once

#include <sys/types.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <string>

#include "volume/file/commands.h"

namespace fhv::file {

// Returns the st_dev of `path`, or 0 after an error. It sends no FUSE request for the last component.
dev_t find_file_system(const std::string& path);

// A thread of the mount that makes system calls on one of the mount's own inodes. It reaches the inode by
// open_by_handle_at, which needs CAP_DAC_READ_SEARCH and a mount point that leads to the mount, or else through a
// caller's descriptor. Neither takes an inode lock.
class AttributeProbe {
 public:
  enum class Action : std::uint8_t {
    // Calls statx until the kernel has applied attributes that are no older than the probe, has the mode and owner of
    // the last reply, and has no larger size than that reply or a later raise. Fails with ETIMEDOUT if the kernel keeps
    // ignoring the replies.
    fetch_attributes,
    // Removes an unsupported extended attribute. That request holds the inode's lock, and changes nothing.
    take_inode_lock,
  };

  struct Target {
    std::string mountpoint;
    dev_t file_system = 0;
    InodeNumber inode = 0;  // The kernel must hold it with `generation`.
    std::uint32_t generation = 0;
    std::vector<pid_t> threads;  // Each may have a descriptor of the inode.
  };

  static std::shared_ptr<AttributeProbe> start(Action action, Target target);

  // These are thread-safe.
  pid_t get_thread() const { return thread_; }  // 0 until the thread runs.
  // Once it is true, the thread holds no reference to the mount.
  bool is_done() const { return error_number_ >= 0; }
  // 0, or the errno value of the system call that has failed.
  int get_error_number() const { return error_number_; }

  // Call it before each reply to the probe.
  void clear_raised_size() { raised_size_ = 0; }
  // Call it, from the same thread, before the kernel's size of the inode is raised to `size`.
  void record_raised_size(std::uint64_t size) { raised_size_ = std::max(raised_size_.load(), size); }

 private:
  std::atomic<std::uint64_t> raised_size_ = 0;
  std::atomic<pid_t> thread_ = 0;
  std::atomic<int> error_number_ = -1;
};

}  // namespace fhv::file
