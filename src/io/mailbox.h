#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "base/log.h"
#include "io/event_loop.h"

namespace fhv {

template <typename T>
class MailboxReader;

// A queue from any thread to one EventLoop. It has no lock, so a sender of low priority that is preempted cannot block
// the reader, and it may outlive either thread's loop.
template <typename T>
class Mailbox {
 public:
  Mailbox() { FHV_CHECK(wakeup_); }
  ~Mailbox() { delete_entries(newest_.load()); }

  void push(T value) {
    Entry* previous = newest_.load();
    auto* entry = new Entry{std::move(value), previous};
    while (!newest_.compare_exchange_weak(previous, entry)) entry->next = previous;
    if (previous == nullptr) wake_reader();
  }
  // Ends the reader's wait_for_wakeup. Each write is an edge, so the counter is never read.
  void wake_reader() { ::eventfd_write(wakeup_.get(), 1); }

 private:
  friend class MailboxReader<T>;
  struct Entry {
    T value;
    Entry* next = nullptr;
  };

  static void delete_entries(Entry* entry) {
    while (entry != nullptr) delete std::exchange(entry, entry->next);
  }

  std::atomic<Entry*> newest_ = nullptr;
  UniqueDescriptor wakeup_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

// The receiving end, on the current EventLoop. `mailbox` must outlive it, and has one reader at most.
template <typename T>
class MailboxReader {
 public:
  explicit MailboxReader(Mailbox<T>& mailbox) : mailbox_(mailbox) {}
  MailboxReader(const MailboxReader&) = delete;
  MailboxReader& operator=(const MailboxReader&) = delete;
  ~MailboxReader() {
    loop_.forget_descriptor(mailbox_.wakeup_.get());
    Mailbox<T>::delete_entries(oldest_);
  }

  // Yields the values of each sender in the order in which they were pushed.
  Task<T> receive() {
    while (!take_entries()) co_await wait_for_wakeup();
    const std::unique_ptr<Entry> entry(std::exchange(oldest_, oldest_->next));
    co_return std::move(entry->value);
  }
  // Resumes at the next wake_reader, or earlier. The caller rechecks its condition.
  WaitOperation wait_for_wakeup() { return readiness_.readable.wait(); }

 private:
  using Entry = Mailbox<T>::Entry;

  // Returns false if there is none.
  bool take_entries() {
    if (oldest_ != nullptr) return true;
    for (Entry* entry = mailbox_.newest_.exchange(nullptr); entry != nullptr;) {
      Entry* older = std::exchange(entry->next, oldest_);
      oldest_ = std::exchange(entry, older);
    }
    return oldest_ != nullptr;
  }

  Mailbox<T>& mailbox_;
  EventLoop& loop_ = EventLoop::get_current();
  Readiness& readiness_ = loop_.watch_descriptor(mailbox_.wakeup_.get());
  Entry* oldest_ = nullptr;
};

}  // namespace fhv
