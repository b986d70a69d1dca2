#pragma once

#include <deque>

#include "base/error.h"
#include "base/try.h"
#include "io/future.h"

namespace fhv::backup {

// Runs a producer and many reads concurrently, in bounded memory, and yields their items in order. Its destruction
// cancels them.
template <typename Item>
class ReadPipeline {
 public:
  // `producer` calls the next two functions.
  void start_producer(Task<Status> producer) { result_ = start_task(scope_, run_producer(std::move(producer))); }

  Task<> add_item(Item item, std::uint64_t byte_count) {
    while (is_full()) co_await changed_.wait();
    push_entry({Future<Result<Item>>::make_ready(std::move(item)), byte_count});
  }
  Task<> add_read(Task<Result<Item>> read, std::uint64_t byte_count) {
    while (is_full() || read_count_ >= kMaxReadCount) co_await changed_.wait();
    ++read_count_;
    push_entry({start_task(scope_, std::move(read)), byte_count, true});
  }

  // Yields none once the producer has succeeded, and all its items are taken.
  Task<Result<std::vector<Item>>> take_items() {
    while (entries_.empty() && !has_ended_) co_await changed_.wait();
    std::vector<Item> items;
    if (entries_.empty()) FHV_TRY(co_return, co_await result_);
    std::uint64_t byte_count = 0;
    while (!entries_.empty() && byte_count < kMaxTakenBytes && (items.empty() || entries_.front().item.is_ready())) {
      FHV_TRY_VALUE(co_return, item, co_await entries_.front().item);
      items.push_back(std::move(item));
      byte_count += entries_.front().byte_count;
      read_count_ -= entries_.front().is_read ? 1 : 0;
      entries_.pop_front();
    }
    byte_count_ -= byte_count;
    changed_.notify_all();
    co_return items;
  }

 private:
  // Of the items that are not taken yet.
  static constexpr std::uint64_t kMaxBytes = 32 * kMiB;
  static constexpr std::size_t kMaxItemCount = 8192;
  static constexpr std::size_t kMaxReadCount = 1024;
  static constexpr std::uint64_t kMaxTakenBytes = 4 * kMiB;

  struct Entry {
    Future<Result<Item>> item;
    std::uint64_t byte_count = 0;
    bool is_read = false;
  };

  bool is_full() const { return byte_count_ >= kMaxBytes || entries_.size() >= kMaxItemCount; }

  void push_entry(Entry entry) {
    byte_count_ += entry.byte_count;
    entries_.push_back(std::move(entry));
    changed_.notify_all();
  }

  Task<Status> run_producer(Task<Status> producer) {
    Status status = co_await producer;
    has_ended_ = true;
    changed_.notify_all();
    co_return status;
  }

  std::deque<Entry> entries_;
  std::uint64_t byte_count_ = 0;
  std::size_t read_count_ = 0;
  bool has_ended_ = false;
  Future<Status> result_;
  Signal changed_;
  TaskScope scope_;
};

}  // namespace fhv::backup
