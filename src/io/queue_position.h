#pragma once

#include <list>

#include "io/scheduler.h"

namespace fhv {

// A position in a queue of tasks, for its lifetime. The queue must outlive it.
class QueuePosition {
 public:
  using Queue = std::list<Signal>;

  explicit QueuePosition(Queue& queue) : queue_(queue), signal_(queue.emplace(queue.end())) {}
  QueuePosition(const QueuePosition&) = delete;
  QueuePosition& operator=(const QueuePosition&) = delete;
  ~QueuePosition() {
    queue_.erase(signal_);
    if (!queue_.empty()) queue_.front().notify_all();
  }

  bool is_first() const { return signal_ == queue_.begin(); }
  // Resumes when this position may have become the first.
  WaitOperation wait_for_advance() { return signal_->wait(); }

 private:
  Queue& queue_;
  Queue::iterator signal_;
};

}  // namespace fhv
