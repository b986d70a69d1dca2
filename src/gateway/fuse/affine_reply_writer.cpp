#include "gateway/fuse/affine_reply_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/metrics.h"
#include "gateway/fuse/reply_writer.h"

namespace fhv::file {
namespace {

// The caller may still be on its way to sleep when its reply is ready.
constexpr Duration kAcceptanceTimeout = 15us;
constexpr Duration kWriteTimeout = 1ms;
// Covers a replicated write.
constexpr Duration kPollDuration = 2ms;
constexpr Duration kCpuCheckInterval = 1ms;
// A withdrawn reply adds kMissPenalty to the score, and an accepted one subtracts 1. At kMaxMissScore the offers are
// suspended, as for a caller that keeps running while its requests are served.
constexpr int kMissPenalty = 2;
constexpr int kMaxMissScore = 32;
constexpr Duration kSuspensionDuration = 10ms;

Instant read_clock() { return std::chrono::steady_clock::now(); }

// Returns the CPU on which `thread` last ran, or -1.
int read_last_cpu(pid_t thread) {
  constexpr int kProcessorField = 39;  // In proc_pid_stat(5). Field 2 is a name in parentheses, with any characters.
  std::array<char, kKiB> buffer{};
  fmt::format_to(buffer.data(), "/proc/{}/stat", thread);
  const UniqueDescriptor file(::open(buffer.data(), O_RDONLY | O_CLOEXEC));
  const std::string_view text(buffer.data(), std::max<ssize_t>(::read(file.get(), buffer.data(), buffer.size()), 0));
  std::size_t index = text.rfind(')');
  for (int field = 2; field < kProcessorField && index < text.size(); ++field) index = text.find(' ', index + 1);
  int cpu = -1;
  if (index < text.size()) std::from_chars(text.begin() + index + 1, text.end(), cpu);
  return cpu;
}

}  // namespace

AffineReplyWriter::AffineReplyWriter(int descriptor) : descriptor_(descriptor), wakeup_(::eventfd(0, EFD_CLOEXEC)) {
  if (!wakeup_ || ::sched_getaffinity(0, sizeof allowed_cpus_, &allowed_cpus_) != 0) suspension_end_ = Instant::max();
}

void AffineReplyWriter::stop() {
  if (!thread_.joinable() || is_stopping_) return;
  scope_.cancel();
  move_off_caller_cpu();
  is_stopping_ = true;
  ::eventfd_write(wakeup_.get(), 1);
  while (state_ == State::writing) std::this_thread::sleep_for(kAcceptanceTimeout);
}

std::size_t AffineReplyWriter::offer_reply(pid_t caller, std::span<const iovec> parts) {
  static Metric& reply_count =
      get_metric(MetricType::counter, "fhv_mount_affine_replies_total", "Replies written on their caller's own CPU.");
  const Instant now = read_clock();
  if (now < suspension_end_) return 0;
  caller_.store(caller, std::memory_order_relaxed);
  if (change_state(State::sleeping, State::ready)) {
    wake_thread();
    return 0;
  }
  const Instant deadline = now + kAcceptanceTimeout;
  wait_for_state_change(State::writing, deadline);  // The caller preempts the thread at the end of each write.
  const bool is_ready = state_ == State::ready;
  if (is_ready) reply_size_ = gather_reply(parts, reply_);
  if (is_ready && reply_size_ == 0) return 0;
  const bool is_accepted = is_ready && hand_over_reply(deadline);
  miss_score_ = std::max(0, miss_score_ + (is_accepted ? -1 : kMissPenalty));
  if (miss_score_ >= kMaxMissScore) {
    miss_score_ = 0;
    suspension_end_ = now + kSuspensionDuration;
  }
  if (!is_accepted) return 0;
  ++reply_count;
  ++accepted_count_;
  reply_accepted_.notify_all();
  return reply_size_;
}

void AffineReplyWriter::wake_thread() {
  ::eventfd_write(wakeup_.get(), 1);
  if (thread_.joinable()) return;
  thread_ = std::jthread([this] { run_thread(); });
  scope_.spawn(run_watchdog());
}

bool AffineReplyWriter::hand_over_reply(Instant deadline) {
  if (!change_state(State::ready, State::offered)) return false;
  wait_for_state_change(State::offered, deadline);
  return !change_state(State::offered, State::ready);
}

void AffineReplyWriter::wait_for_state_change(State state, Instant deadline) const {
  while (state_ == state && read_clock() < deadline) continue;
}

Task<> AffineReplyWriter::run_watchdog() {
  for (std::uint64_t checked_count = 0;;) {
    while (checked_count == accepted_count_) co_await reply_accepted_.wait();
    checked_count = accepted_count_;
    co_await sleep_for(kWriteTimeout);
    if (checked_count != accepted_count_ || state_ != State::writing) continue;
    write_reply();
    move_off_caller_cpu();  // The thread may have been preempted in the kernel, after it took the request.
  }
}

// Fails only if the request has been answered or the connection is aborted.
void AffineReplyWriter::write_reply() const { std::ignore = ::write(descriptor_, reply_.data(), reply_size_); }

void AffineReplyWriter::move_off_caller_cpu() {
  cpu_set_t cpus = allowed_cpus_;
  if (const int cpu = pinned_cpu_.exchange(-1); cpu >= 0) CPU_CLR(cpu, &cpus);
  ::pthread_setaffinity_np(thread_.native_handle(), sizeof cpus, &cpus);
}

void AffineReplyWriter::run_thread() {
  ::pthread_setname_np(::pthread_self(), "fhv-affine");
  const sched_param parameters{};
  const bool has_idle_policy = ::pthread_setschedparam(::pthread_self(), SCHED_IDLE, &parameters) == 0;
  for (eventfd_t count = 0; !is_stopping_;) {
    if (::eventfd_read(wakeup_.get(), &count) == 0 && has_idle_policy) poll_for_replies();
  }
}

void AffineReplyWriter::poll_for_replies() {
  Instant next_check_time;
  for (Instant poll_end = read_clock() + kPollDuration; !is_stopping_;) {
    const Instant now = read_clock();
    if (state_ == State::offered && change_state(State::offered, State::writing)) {
      write_reply();
      state_ = State::ready;
      poll_end = read_clock() + kPollDuration;
    } else if (now > poll_end) {
      if (change_state(State::ready, State::sleeping)) return;
    } else if (now >= next_check_time) {
      move_to_caller_cpu();
      next_check_time = now + kCpuCheckInterval;
    } else {
      ::sched_yield();
    }
  }
}

void AffineReplyWriter::move_to_caller_cpu() {
  const int cpu = read_last_cpu(caller_.load(std::memory_order_relaxed));
  if (cpu < 0 || !CPU_ISSET(cpu, &allowed_cpus_) || pinned_cpu_.exchange(cpu) == cpu) return;
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  ::sched_setaffinity(0, sizeof cpus, &cpus);
}

}  // namespace fhv::file
