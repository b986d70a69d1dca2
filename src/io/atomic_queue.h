#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <utility>

namespace fhv {

// A queue from any thread to one reader. It has no lock, so a sender of low priority that is preempted cannot block the
// reader or another sender. It keeps the order of each sender's values.
template <typename T>
class AtomicQueue {
 public:
  ~AtomicQueue() { clear(); }

  // Returns true if the reader may have found the queue empty, and so must be woken.
  [[nodiscard]] bool push(T value) {
    Entry* previous = newest_.load();
    auto* entry = new Entry{std::move(value), previous};
    while (!newest_.compare_exchange_weak(previous, entry)) entry->next = previous;
    return previous == nullptr;
  }

  // The other methods are for the reader.
  std::optional<T> pop() {
    if (oldest_ == nullptr) take_entries();
    return pop_taken();
  }
  // Together, these two read the values that were pushed before the first call. Precondition: none is taken yet.
  void take_entries() {
    for (Entry* entry = newest_.exchange(nullptr); entry != nullptr;) {
      Entry* older = std::exchange(entry->next, oldest_);
      oldest_ = std::exchange(entry, older);
    }
  }
  std::optional<T> pop_taken() {
    if (oldest_ == nullptr) return std::nullopt;
    const std::unique_ptr<Entry> entry(std::exchange(oldest_, oldest_->next));
    return std::move(entry->value);
  }
  void clear() {
    while (pop()) continue;
  }

 private:
  struct Entry {
    T value;
    Entry* next = nullptr;
  };

  std::atomic<Entry*> newest_ = nullptr;
  Entry* oldest_ = nullptr;
};

}  // namespace fhv
