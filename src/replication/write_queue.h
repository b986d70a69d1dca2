#pragma once

#include <functional>
#include <map>

#include "io/queue_position.h"
#include "store/store.h"

namespace fhv {

// Holds each volume's writes, in arrival order, until Store::admit_write lets them pass. Volumes never wait for each
// other here.
class WriteQueue {
 public:
  // What becomes of a write above the store's write limit.
  enum class Overflow : std::uint8_t {
    pass,  // The caller can refuse it.
    wait,  // Another copy has logged it already.
  };
  struct Write {
    VolumeId volume;
    std::uint64_t byte_count = 0;  // With 0, the request only keeps its position in the order.
    Overflow overflow = Overflow::pass;
  };

  // Returns true if the write may proceed at once.
  bool try_admit(Store& store, const Write& write) const;
  // Yields once the write may proceed, or `is_obsolete` returns true. The caller then acts before it suspends again.
  Task<> wait_for_admission(Store& store, Write write, std::function<bool()> is_obsolete);

 private:
  class QueueHold;
  std::map<VolumeId, QueuePosition::Queue> waiters_;  // No queue is empty.
};

}  // namespace fhv
