#include "io/time_slice_queue.h"

#include <algorithm>

#include "io/scoped_amount.h"

namespace fhv {
namespace {

constexpr Duration kMinSlice = 1ms;
constexpr Duration kMaxSlice = 100ms;
// A slice lasts this part of the rest of the previous pass. The slices of several queues converge only if the divisor
// is at least their number.
constexpr int kSliceDivisor = 3;

}  // namespace

Task<> TimeSliceQueue::wait_for_slice() {
  const ScopedAmount waiting(waiting_count_, 1, count_changed_);
  count_changed_.notify_one();
  co_await admitted_.wait();
}

Task<> TimeSliceQueue::run_slices() {
  for (Duration slice = kMinSlice;;) {
    while (waiting_count_ == 0) co_await count_changed_.wait();
    const Instant end_time = get_time() + slice;
    while (waiting_count_ > 0 && get_time() < end_time) {
      admitted_.notify_one();
      co_await defer_until_idle();
    }
    slice = kMinSlice;
    if (waiting_count_ == 0) continue;
    const Instant yield_time = get_time();
    co_await sleep_for(0s);
    co_await defer_until_idle();
    slice = std::clamp((get_time() - yield_time) / kSliceDivisor, kMinSlice, kMaxSlice);
  }
}

}  // namespace fhv
