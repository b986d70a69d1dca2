#pragma once

#include <sys/uio.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "io/scheduler.h"

namespace fhv::file {

// Concatenates `parts` in `buffer` and returns their size, or 0 if they do not fit.
std::size_t gather_reply(std::span<const iovec> parts, std::span<char> buffer);

// Writes small replies to /dev/fuse on threads of its own, so that several callers are woken in parallel.
class ReplyWriter {
 public:
  static constexpr std::size_t kMaxReplySize = 256;

  // Threads start on demand. `descriptor` must outlive this object.
  ReplyWriter(int descriptor, std::size_t max_thread_count);
  // Writes the queued replies first.
  ~ReplyWriter();

  // Copies the reply and returns its size. Returns 0 and queues nothing if the size is above kMaxReplySize. The result
  // of the write is discarded.
  std::size_t enqueue_reply(std::span<const iovec> parts);

 private:
  struct Reply {
    std::size_t size = 0;
    std::array<char, kMaxReplySize> bytes;
  };

  void write_replies();
  // Returns false once the writer is stopping and the queue is empty.
  bool take_reply(Reply& reply);

  const int descriptor_;
  const std::size_t max_thread_count_;

  std::mutex mutex_;
  std::condition_variable wakeup_;
  std::deque<Reply> queue_;
  std::atomic<bool> has_replies_ = false;  // Mirrors `queue_`, for polling without the mutex.
  std::size_t awake_count_ = 0;            // Includes the threads that `pending_wakeup_count_` counts.
  std::size_t pending_wakeup_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace fhv::file
