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
  bool is_truncation() const;  // True for ftruncate and for the calls that can have O_TRUNC.
  bool is_asynchronous_submission() const;
  // True for the common calls that resolve exactly one path. The kernel repeats them once after ESTALE.
  bool resolves_one_path() const;
  // The RWF_ flags of a call that writes, which the kernel does not pass on, or nullopt if its arguments lack them.
  std::optional<std::uint64_t> get_write_flags() const;
  // True for a write or pwrite of `size` bytes.
  bool is_write_of_size(std::size_t size) const;

  long number = kUnknown;  // For a 32-bit program, that of the equivalent native call.
  std::array<std::uint64_t, 6> arguments{};
};

// `text` is the content of a /proc/TID/syscall.
SystemCall parse_system_call(std::string_view text);

// Returns 0 if `thread` has ended, or if the kernel reports no CPU time.
Duration read_cpu_time(pid_t thread);

// Finds the system call behind a FUSE request, which the request does not name. That needs ptrace access to the thread;
// without it, every call is unknown.
class CallInspector {
 public:
  CallInspector();
  bool can_identify(pid_t thread) const { return has_own_proc_ && thread != 0; }
  // `thread` must be waiting for the reply. Otherwise it could be in execve, which blocks this function, and which can
  // itself wait for the mount.
  SystemCall read_call(pid_t thread);
  // Waits until `thread` sleeps, as it must if its request is synchronous. Otherwise yields kRunning if it runs on.
  Task<SystemCall> wait_for_call(pid_t thread, bool is_synchronous);
  // Yields true if `thread` has ended, is stopped or sleeps interruptibly, as none does while it truncates cached
  // pages.
  Task<bool> check_idle(pid_t thread) const;
  // Yields true if `thread` sleeps uninterruptibly, as it does while it waits for the lock of a page or an inode.
  Task<bool> check_blocked(pid_t thread) const { return check_state(thread, "D"); }
  // True if `thread` has one of the CAP_ values `capabilities`, which are below 32, in the mount's user namespace.
  bool has_capability(pid_t thread, std::initializer_list<int> capabilities) const;

 private:
  // Yields true if the state letter of `thread` in /proc is one of `states`.
  Task<bool> check_state(pid_t thread, std::string_view states) const;
  // Uses a worker thread unless the request is known to be synchronous.
  Task<SystemCall> fetch_call(pid_t thread, bool is_synchronous);

  const bool has_own_proc_;  // /proc numbers threads as the requests do.
  // Opening /proc/TID/syscall costs more than reading it.
  std::unordered_map<pid_t, UniqueDescriptor> threads_;
};

}  // namespace fhv::file
