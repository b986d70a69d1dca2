#include "gateway/fuse/reply_writer.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <cstring>

namespace fhv::file {
namespace {

// Waking a writer costs as much as the write, so it polls through the gaps of a busy mount.
constexpr Duration kPollDuration = 200us;

}  // namespace

std::size_t gather_reply(std::span<const iovec> parts, std::span<char> buffer) {
  std::size_t size = 0;
  for (const iovec& part : parts) {
    if (part.iov_len > buffer.size() - size) return 0;
    if (part.iov_len > 0) std::memcpy(buffer.data() + size, part.iov_base, part.iov_len);
    size += part.iov_len;
  }
  return size;
}

ReplyWriter::ReplyWriter(int descriptor, std::size_t max_thread_count)
    : descriptor_(descriptor), max_thread_count_(max_thread_count) {}

ReplyWriter::~ReplyWriter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wakeup_.notify_all();
  threads_.clear();
}

std::size_t ReplyWriter::enqueue_reply(std::span<const iovec> parts) {
  Reply reply;
  reply.size = gather_reply(parts, reply.bytes);
  if (reply.size == 0) return 0;
  std::unique_lock lock(mutex_);
  queue_.push_back(reply);
  const bool needs_thread = awake_count_ < max_thread_count_ && queue_.size() > awake_count_;
  const bool has_sleeping_thread = awake_count_ < threads_.size();
  if (needs_thread) ++awake_count_;
  if (needs_thread && has_sleeping_thread) ++pending_wakeup_count_;
  has_replies_.store(true, std::memory_order_relaxed);
  lock.unlock();
  if (needs_thread && has_sleeping_thread) wakeup_.notify_one();
  if (needs_thread && !has_sleeping_thread) threads_.emplace_back([this] { write_replies(); });
  return reply.size;
}

void ReplyWriter::write_replies() {
  ::pthread_setname_np(::pthread_self(), "fhv-reply");
  // A write fails only if the kernel has aborted the request or the connection.
  for (Reply reply; take_reply(reply);) std::ignore = ::write(descriptor_, reply.bytes.data(), reply.size);
}

bool ReplyWriter::take_reply(Reply& reply) {
  const auto poll_end = std::chrono::steady_clock::now() + kPollDuration;
  std::unique_lock lock(mutex_, std::defer_lock);
  while (std::chrono::steady_clock::now() < poll_end) {
    if (has_replies_.load(std::memory_order_relaxed) && lock.try_lock()) {
      if (!queue_.empty()) break;
      lock.unlock();
    }
    ::sched_yield();  // The kernel may have put the woken caller on this CPU.
  }
  if (!lock) lock.lock();
  while (queue_.empty()) {
    if (is_stopping_) return false;
    --awake_count_;
    wakeup_.wait(lock, [this] { return pending_wakeup_count_ > 0 || is_stopping_; });
    if (!is_stopping_) --pending_wakeup_count_;
  }
  reply = queue_.front();
  queue_.pop_front();
  has_replies_.store(!queue_.empty(), std::memory_order_relaxed);
  return true;
}

}  // namespace fhv::file
