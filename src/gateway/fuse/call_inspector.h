#pragma once

#include <sys/types.h>

#include <array>
#include <optional>
#include <string_view>
#include <unordered_map>

#include "io/descriptor.h"
#include "io/task.h"

namespace fhv::file {

struct SystemCall {
  static constexpr long kUnknown = -1;  // Also a page fault, and any work of an io_uring worker.
  static constexpr long kRunning = -2;  // Linux shows only the call of a thread that sleeps.

  bool is_stat() const;
  // True for an open that checks permissions and then asks the mount, as all do but those with O_PATH.
  bool is_checked_open() const;
  // True for the calls that read into the page cache without mapping it.
  bool is_cached_read() const;

  long number = kUnknown;
  std::array<std::uint64_t, 6> arguments{};
};

// `text` is the content of a /proc/TID/syscall.
SystemCall parse_system_call(std::string_view text);

struct WriteRequest {
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
  bool has_append_flag = false;  // O_APPEND.
  bool extends_file = false;     // If it certainly does. Such a write is always synchronous.
};

// Finds the system call behind a FUSE request, which the request does not name. That needs ptrace access to the thread;
// without it, every call is unknown.
class CallInspector {
 public:
  CallInspector();
  void set_device(int descriptor) { device_ = descriptor; }  // The mount's /dev/fuse.
  // `thread` must be waiting for the reply. Otherwise it could be in execve, which blocks this function, and which can
  // itself wait for the mount.
  SystemCall read_call(pid_t thread);
  // Waits until `thread` sleeps, as it is about to if its request is synchronous. Yields kRunning if it does not.
  Task<SystemCall> wait_for_call(pid_t thread, bool is_synchronous);
  // Applies the RWF_APPEND or RWF_NOAPPEND of a pwritev2, which the kernel does not pass on, to a write request of
  // `thread`.
  Task<bool> is_append(pid_t thread, WriteRequest write);

 private:
  struct Thread {
    UniqueDescriptor file;  // Opening /proc/TID/syscall costs more than reading it.
    std::uint64_t write_count = 0;
    bool writes_asynchronously = false;
  };

  // Uses a worker thread unless the request is known to be synchronous.
  Task<SystemCall> fetch_call(pid_t thread, bool is_synchronous);

  const bool has_own_proc_;  // /proc numbers threads as the requests do.
  int device_ = -1;
  std::unordered_map<pid_t, Thread> threads_;
};

}  // namespace fhv::file
