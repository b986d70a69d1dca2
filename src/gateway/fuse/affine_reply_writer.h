#pragma once

#include <sched.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <span>
#include <thread>

#include "base/bytes.h"
#include "io/descriptor.h"
#include "io/task.h"

namespace fhv::file {

// Writes the replies for one caller at a time on that caller's own CPU, which is idle while the caller waits. The
// wake-up then needs no interrupt between CPUs.
//
// Its thread has the policy SCHED_IDLE, since Linux would otherwise move the woken caller to another CPU. Any other
// thread can therefore starve it, so no reply depends on it: the event loop withdraws a reply that the thread does not
// accept at once, and repeats a write that it does not finish. The kernel rejects the second reply to a request.
class AffineReplyWriter {
 public:
  static constexpr std::size_t kMaxReplySize = 17 * kKiB;

  // The thread starts on demand. `descriptor` must stay open until stop returns.
  explicit AffineReplyWriter(int descriptor);
  // Joins the thread. Close the mount's connection first: the thread reads /proc, which waits for an execve of the
  // caller, and that can wait for the mount.
  ~AffineReplyWriter() { stop(); }

  // Copies the reply to a request of the thread `caller`, and returns its size. Returns 0 if the event loop must write
  // the reply itself. The result of the write is discarded.
  std::size_t offer_reply(pid_t caller, std::span<const iovec> parts);
  // Waits for the write in progress. No offer may follow.
  void stop();

 private:
  // Only the event loop changes `reply_`, and only while the state is `ready`.
  enum class State : std::uint8_t { sleeping, ready, offered, writing };

  void wake_thread();
  // Returns false if the thread has not accepted `reply_` by `deadline`.
  bool hand_over_reply(Instant deadline);
  bool change_state(State from, State to) { return state_.compare_exchange_strong(from, to); }
  void wait_for_state_change(State state, Instant deadline) const;
  Task<> run_watchdog();
  void write_reply() const;
  void move_off_caller_cpu();

  // These run on the thread. They allocate nothing, so that it holds no lock of the allocator while it is starved.
  void run_thread();
  void poll_for_replies();
  void move_to_caller_cpu();

  const int descriptor_;
  const UniqueDescriptor wakeup_;
  cpu_set_t allowed_cpus_{};
  Instant suspension_end_;
  int miss_score_ = 0;
  std::uint64_t accepted_count_ = 0;
  Signal reply_accepted_;

  alignas(64) std::atomic<State> state_ = State::sleeping;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<pid_t> caller_ = 0;
  std::atomic<int> pinned_cpu_ = -1;
  std::size_t reply_size_ = 0;
  std::array<char, kMaxReplySize> reply_;
  std::jthread thread_;
  TaskScope scope_;
};

}  // namespace fhv::file
