#pragma once

#include <sys/types.h>

#include <algorithm>
#include <unordered_map>

#include "volume/file/commands.h"

namespace fhv::file {

// Distinguishes a program's truncation of an open file from the identical request with which the kernel rolls back a
// failed asynchronous write. Only the first follows the same thread's getxattr of "security.capability", by which
// do_truncate learns whether it must remove that attribute.
//
// Thread 0 stands for every caller outside the mount's PID namespace, and so can have several intents.
class TruncationIntents {
 public:
  static constexpr std::string_view kXattrName = "security.capability";

  void add_intent(InodeNumber inode, pid_t thread) {
    std::vector<pid_t>& threads = threads_[inode];
    if (thread != 0) std::erase(threads, thread);
    if (threads.size() == kMaxIntentCount) threads.erase(threads.begin());
    threads.push_back(thread);
  }

  // Call it for each request that the kernel precedes with that getxattr. Returns false if `thread` has no intent.
  bool take_intent(InodeNumber inode, pid_t thread) {
    const auto file = threads_.find(inode);
    if (file == threads_.end()) return false;
    const auto intent = std::ranges::find(file->second, thread);
    if (intent == file->second.end()) return false;
    file->second.erase(intent);
    return true;
  }

  // Discards the intents that a program's own getxattr has left.
  void record_write(InodeNumber inode, pid_t thread, bool has_failed) {
    const auto file = threads_.find(inode);
    if (file != threads_.end() && (thread != 0 || has_failed)) std::erase(file->second, thread);
  }

  void remove_file(InodeNumber inode) { threads_.erase(inode); }

 private:
  static constexpr std::size_t kMaxIntentCount = 1024;  // Per file. Each execve leaves one.

  std::unordered_map<InodeNumber, std::vector<pid_t>> threads_;
};

}  // namespace fhv::file
