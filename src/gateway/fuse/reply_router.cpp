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
constexpr std::size_t kMaxReplyThreadCount = 3;
// After this many consecutive requests of one thread, AffineReplyWriter takes its replies.
constexpr std::uint64_t kMinSoleCallerRequestCount = 16;

}  // namespace

ReplyRouter::ReplyRouter(int descriptor, std::size_t cpu_count, PollPolicy poll_policy)
    : descriptor_(descriptor), poll_policy_(poll_policy), affine_writer_(descriptor) {
  const std::size_t thread_count = std::min(cpu_count / kCpusPerReplyThread, kMaxReplyThreadCount);
  if (thread_count > 0) shared_writer_.emplace(descriptor, thread_count);
}

void ReplyRouter::record_request(const fuse_in_header& request) {
  if (contended_request_count_ > 0) --contended_request_count_;
  // The kernel sends some requests by itself, and no thread waits for a release.
  if (request.pid == 0 || request.opcode == FUSE_RELEASE || request.opcode == FUSE_RELEASEDIR) return;
  last_request_id_ = request.unique;
  ++consecutive_request_count_;
  if (std::exchange(last_sender_, request.pid) == request.pid) return;
  consecutive_request_count_ = 1;
  if (++sender_change_count_ < kMinContendingThreadCount) return;
  sender_change_count_ = 0;
  contended_request_count_ = kContendedRequestCount;
}

ssize_t ReplyRouter::write_reply(std::span<const iovec> parts) {
  const std::uint64_t request_id = static_cast<const fuse_out_header*>(parts.front().iov_base)->unique;
  std::size_t size = 0;
  if (shared_writer_ && may_poll()) {
    if (consecutive_request_count_ >= kMinSoleCallerRequestCount && request_id == last_request_id_) {
      size = affine_writer_.offer_reply(static_cast<pid_t>(last_sender_), parts);
    } else if (contended_request_count_ > 0) {
      size = shared_writer_->enqueue_reply(parts);
    }
  }
  return size > 0 ? static_cast<ssize_t>(size) : ::writev(descriptor_, parts.data(), static_cast<int>(parts.size()));
}

void ReplyRouter::stop() {
  shared_writer_.reset();
  affine_writer_.stop();
}

bool ReplyRouter::may_poll() {
  const Instant now = std::chrono::steady_clock::now();
  poll_policy_.record_wait(now - std::exchange(last_reply_time_, now));
  poll_policy_.record_foreground_message(MessageEvent::reply_sent);
  return poll_policy_.get_poll_duration(now) > 0s;
}

}  // namespace fhv::file
