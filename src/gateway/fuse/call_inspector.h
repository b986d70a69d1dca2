#pragma once

#include <sys/types.h>

#include <string_view>
#include <unordered_map>

#include "io/descriptor.h"

namespace fhv::file {

// True if `text`, the content of a /proc/TID/syscall, shows a thread in stat, lstat, fstatat or statx.
bool is_stat_call(std::string_view text);

// Finds the system call behind a FUSE request, which the request does not name.
class CallInspector {
 public:
  CallInspector();
  // `thread` must be waiting for a reply. False also if its system call cannot be read, which needs ptrace access.
  bool is_in_stat(pid_t thread);

 private:
  const bool has_own_proc_;                            // /proc numbers threads as the requests do.
  std::unordered_map<pid_t, UniqueDescriptor> files_;  // Opening one costs more than reading it.
};

}  // namespace fhv::file
