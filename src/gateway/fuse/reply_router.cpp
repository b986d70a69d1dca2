#include "gateway/fuse/reply_router.h"

#include <algorithm>
#include <utility>

namespace fhv::file {
namespace {

// When this many threads have requests waiting at once, ReplyWriter takes the replies for kContendedRequestCount
// requests.
constexpr int kMinContendingThreadCount = 3;
constexpr int kContendedRequestCount = 1024;
constexpr std::size_t kCpusPerReplyThread = 4;
constexpr std::size_t kMaxSharedThreadCount = 3;
// With 16, as many callers create files no faster than with ReplyWriter, for three times the CPU time.
constexpr std::size_t kMaxAffineThreadCount = 8;
// The threshold of ReplyRouter::synchronous_request_count_ from which each caller's AffineReplyWriter takes its
// replies.
constexpr std::uint64_t kMinSynchronousRequestCount = 16;

}  // namespace

ReplyRouter::ReplyRouter(int descriptor, std::size_t cpu_count, PollPolicy poll_policy)
    : descriptor_(descriptor), poll_policy_(poll_policy) {
  const std::size_t thread_count = cpu_count / kCpusPerReplyThread;
  if (thread_count > 0) shared_writer_.emplace(descriptor, std::min(thread_count, kMaxSharedThreadCount));
  while (callers_.size() < std::min(thread_count, kMaxAffineThreadCount)) callers_.emplace_back(descriptor);
}

void ReplyRouter::record_request(const fuse_in_header& request) {
  if (contended_request_count_ > 0) --contended_request_count_;
  // The kernel sends some requests by itself, and no thread waits for a release.
  if (request.pid == 0 || request.opcode == FUSE_RELEASE || request.opcode == FUSE_RELEASEDIR) return;
  if (!callers_.empty()) record_caller(request);
  if (std::exchange(last_sender_, request.pid) == request.pid) return;
  if (++sender_change_count_ < kMinContendingThreadCount) return;
  sender_change_count_ = 0;
  contended_request_count_ = kContendedRequestCount;
}

void ReplyRouter::record_caller(const fuse_in_header& request) {
  // A new thread replaces the least recent one.
  const auto caller =
      std::ranges::find(callers_.begin(), std::prev(callers_.end()), request.pid, &RecentCaller::thread);
  const bool is_synchronous = caller->thread == request.pid && !caller->is_waiting;
  synchronous_request_count_ = is_synchronous ? synchronous_request_count_ + 1 : 0;
  caller->thread = request.pid;
  caller->last_request_id = request.unique;
  caller->is_waiting = true;
  callers_.splice(callers_.begin(), callers_, caller);
}

ssize_t ReplyRouter::write_reply(std::span<const iovec> parts) {
  const std::uint64_t request_id = static_cast<const fuse_out_header*>(parts.front().iov_base)->unique;
  const auto caller = std::ranges::find(callers_, request_id, &RecentCaller::last_request_id);
  if (caller != callers_.end()) caller->is_waiting = false;
  std::size_t size = 0;
  if (!std::exchange(is_next_reply_direct_, false) && shared_writer_ && may_poll()) {
    if (caller != callers_.end() && synchronous_request_count_ >= kMinSynchronousRequestCount) {
      size = caller->writer.offer_reply(static_cast<pid_t>(caller->thread), parts);
    } else if (contended_request_count_ > 0) {
      size = shared_writer_->enqueue_reply(parts);
    }
  }
  return size > 0 ? static_cast<ssize_t>(size) : ::writev(descriptor_, parts.data(), static_cast<int>(parts.size()));
}

void ReplyRouter::stop() {
  shared_writer_.reset();
  for (RecentCaller& caller : callers_) caller.writer.stop();
}

bool ReplyRouter::may_poll() {
  const Instant now = std::chrono::steady_clock::now();
  poll_policy_.record_wait(now - std::exchange(last_reply_time_, now));
  poll_policy_.record_foreground_message(MessageEvent::reply_sent);
  return poll_policy_.get_poll_duration(now) > 0s;
}

}  // namespace fhv::file
