#pragma once

#include "store/store.h"

namespace fhv {

// Repeats reads of a store until the index entries that they need are in memory, so that none blocks the event loop.
class CachedReads {
 public:
  explicit CachedReads(Store& store) : store_(store) {}

  // Returns the result of `read`, which must not suspend and must be safe to repeat. If has_missed() is true
  // afterwards, the caller discards the result, awaits get_load(), and tries again.
  template <typename Read>
  auto try_read(Read&& read) {
    load_.reset();
    if (++attempt_count_ > kMaxAttemptCount) return read();
    store_.begin_cached_reads();
    auto result = read();
    load_ = store_.end_cached_reads();
    return result;
  }
  bool has_missed() const { return load_.has_value(); }
  const Future<Done>& get_load() const { return *load_; }

 private:
  // Later attempts wait for the disk, so that a read completes even if loaded entries are evicted at once.
  static constexpr int kMaxAttemptCount = 32;

  Store& store_;
  std::optional<Future<Done>> load_;
  int attempt_count_ = 0;
};

// Yields the result of the first call of `read` that found its index entries in memory. The store can change between
// the calls, so `read` must itself check whatever its result depends on, such as the copy's gaps.
template <typename Read>
Task<std::invoke_result_t<Read>> run_cached_read(Store& store, Read read) {
  for (CachedReads reads(store);; co_await reads.get_load()) {
    auto result = reads.try_read(read);
    if (!reads.has_missed()) co_return result;
  }
}

}  // namespace fhv
