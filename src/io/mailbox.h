#pragma once

#include <sys/eventfd.h>

#include "base/log.h"
#include "io/atomic_queue.h"
#include "io/event_loop.h"

namespace fhv {

template <typename T>
class MailboxReader;

// An AtomicQueue whose reader is an EventLoop. It may outlive either thread's loop.
template <typename T>
class Mailbox {
 public:
  // False if the process had no descriptor for it. It must then not be used.
  bool is_open() const { return static_cast<bool>(wakeup_); }

  void push(T value) {
    if (queue_.push(std::move(value))) wake_reader();
  }
  // Ends the reader's wait_for_wakeup. Each write is an edge, so the counter is never read.
  void wake_reader() { ::eventfd_write(wakeup_.get(), 1); }

 private:
  friend class MailboxReader<T>;

  AtomicQueue<T> queue_;
  UniqueDescriptor wakeup_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

// The receiving end, on the current EventLoop. `mailbox` must outlive it, and has one reader at most.
template <typename T>
class MailboxReader {
 public:
  explicit MailboxReader(Mailbox<T>& mailbox) : mailbox_(mailbox) {}
  MailboxReader(const MailboxReader&) = delete;
  MailboxReader& operator=(const MailboxReader&) = delete;
  ~MailboxReader() { loop_.forget_descriptor(mailbox_.wakeup_.get()); }

  // Yields the values of each sender in the order in which they were pushed.
  Task<T> receive() {
    while (true) {
      if (std::optional<T> value = mailbox_.queue_.pop()) co_return std::move(*value);
      co_await wait_for_wakeup();
    }
  }
  // Resumes at the next wake_reader, or earlier. The caller rechecks its condition.
  WaitOperation wait_for_wakeup() { return readiness_.readable.wait(); }

 private:
  Mailbox<T>& mailbox_;
  EventLoop& loop_ = EventLoop::get_current();
  Readiness& readiness_ = loop_.watch_descriptor(mailbox_.wakeup_.get());
};

}  // namespace fhv
