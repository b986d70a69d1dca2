#pragma once

#include "store/checkpointer.h"

namespace fhv::store {

// Implements Store::admit_write. While space is tight, each volume may write the writable bytes once per tick. Those
// bytes therefore settle where the volumes' rates add up to what garbage collection frees, and a volume that writes
// less than the others never waits.
class WriteAdmission {
 public:
  WriteAdmission(Components components, Checkpointer& checkpointer)
      : components_(components), checkpointer_(checkpointer) {}

  Duration admit_write(VolumeId volume, std::uint64_t byte_count);
  StoreUsage get_usage();

 private:
  // A write that keeps being offered and does not fit. It is forgotten soon after its last attempt.
  struct WaitingWrite {
    VolumeId volume;
    std::uint64_t byte_count = 0;
    Instant start_time;
    Instant expiry_time = Instant::min();

    bool is_waiting() const { return get_time() < expiry_time; }
    // Has no effect while a write of another volume is waiting.
    void record_attempt(VolumeId attempted_volume, std::uint64_t attempted_bytes);
  };

  Space get_space();

  Components components_;
  Checkpointer& checkpointer_;
  std::unordered_map<VolumeId, Instant> next_start_times_;
  WaitingWrite blocked_write_;  // It waits for garbage collection.
  WaitingWrite starved_write_;  // Garbage collection cannot make room for it.
  std::uint64_t retired_count_ = 0;
  bool is_collection_stalled_ = false;
};

}  // namespace fhv::store
