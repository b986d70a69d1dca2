#pragma once

#include <sys/types.h>

#include <unordered_map>

#include "volume/file/commands.h"

namespace fhv::file {

// What the kernel has been told about names. It resolves one system call with several requests, between which another
// mount can rename the files.
//
// Thread 0 stands for every caller outside the mount's PID namespace, so its requests can be of different calls.
class KernelNames {
 public:
  // A thread's answered lookup.
  struct Step {
    InodeNumber inode = 0;  // 0 if the name does not exist.
    std::optional<EntryName> entry;
  };

  void record_step(pid_t thread, Step step);
  // Call it for every request of `thread`. Returns the step of its previous request, or a default one.
  Step take_previous_step(pid_t thread);
  // Returns the result of the recent lookup of `entry` by `thread`, or 0, for a request that changes `entry`.
  InodeNumber take_lookup(pid_t thread, const EntryName& entry);

 private:
  static constexpr std::size_t kMaxThreadCount = 1 << 16;

  struct Thread {
    Step previous_step;
    std::uint64_t step_number = 0;
    std::vector<Step> lookups;  // The latest is last.
  };

  std::unordered_map<pid_t, Thread> threads_;
  std::uint64_t step_count_ = 0;
};

}  // namespace fhv::file
