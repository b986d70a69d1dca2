#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "io/scheduler.h"

namespace fhv {

class Store;
struct StoreUsage;

// The space of one store that is promised to volumes and not allocated yet (journal/decisions/space-ledger.md). It is
// not durable, and a promise that is not renewed expires, so a failed requester leaks nothing.
class SpaceLedger {
 public:
  static constexpr Duration kLifetime = 30s;

  // Promises `byte_count` to the mutations that the owner of `volume` is about to send. 0 ends that promise.
  void set_credit(VolumeId volume, std::uint64_t byte_count) { set_promise(credits_, volume, byte_count); }
  // Lets the copy of `volume` grow until it allocates `target_bytes` in all. 0 ends that promise.
  void set_reservation(VolumeId volume, std::uint64_t target_bytes) {
    set_promise(reservations_, volume, target_bytes);
  }
  // Returns the `target_bytes`, or 0 if there is no reservation.
  std::uint64_t get_reservation(VolumeId volume) const;

  // Returns the part of `usage`, which `store` has measured, that is neither promised to other volumes than `volume`
  // nor taken by their tails.
  StoreUsage subtract_promises(StoreUsage usage, Store& store, VolumeId volume);

 private:
  struct Promise {
    std::uint64_t byte_count = 0;
    Instant expiry_time;
  };
  using Promises = std::map<VolumeId, Promise>;

  static void set_promise(Promises& promises, VolumeId volume, std::uint64_t byte_count);

  Promises credits_;
  Promises reservations_;
};

}  // namespace fhv
