#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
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
  bool is_truncation() const;  // True for ftruncate and for the calls that can have O_TRUNC.
  bool is_fallocate_or_copy() const;
  // The RWF_ flags of a call that writes, which the kernel does not pass on, or nullopt if its arguments lack them.
  std::optional<std::uint64_t> get_write_flags() const;

  long number = kUnknown;  // For a 32-bit program, that of the equivalent native call.
  std::array<std::uint64_t, 6> arguments{};
  bool is_32_bit = false;
};

// `text` is the content of a /proc/TID/syscall.
SystemCall parse_system_call(std::string_view text);

struct ThreadActivity {
  bool is_idle = false;  // It sleeps interruptibly, is stopped, or has exited.
  std::uint64_t user_tick_count = 0;
};

// It needs no ptrace access. It blocks while the process is in execve.
ThreadActivity read_thread_activity(pid_t thread);

// Lets the event loop observe one of the mount's own threads.
class ThreadMonitor {
 public:
  void attach_current_thread();
  // False until that call, and afterwards unless the thread sleeps uninterruptibly or its state is unreadable.
  bool may_be_blocked() const;

 private:
  UniqueDescriptor status_;
  std::atomic<bool> is_attached_ = false;
};

// Finds the system call behind a FUSE request, which the request does not name. That needs ptrace access to the thread;
// without it, every call is unknown.
class CallInspector {
 public:
  CallInspector();
  bool can_identify(pid_t thread) const { return has_own_proc_ && thread != 0; }
  // `thread` must be waiting for the reply. Otherwise it could be in execve, which blocks this function, and which can
  // itself wait for the mount.
  SystemCall read_call(pid_t thread);
  // The same, but it waits until `thread` sleeps.
  Task<SystemCall> wait_for_call(pid_t thread);
  // True if `thread` exits as soon as it gets its reply, for which it must be waiting.
  bool has_fatal_signal(pid_t thread) const;
  // The same, but also true if it has exited. It need not be waiting.
  bool is_killed_or_gone(pid_t thread) const;
  // True if `thread` has one of the CAP_ values `capabilities`, which are below 32, in the mount's user namespace.
  bool has_capability(pid_t thread, std::initializer_list<int> capabilities) const;

 private:
  const bool has_own_proc_;  // /proc numbers threads as the requests do.
  // Opening /proc/TID/syscall costs more than reading it.
  std::unordered_map<pid_t, UniqueDescriptor> threads_;
};

}  // namespace fhv::file
