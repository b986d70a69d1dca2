#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "io/scheduler.h"
#include "protocol/client_messages.h"

namespace fhv {

struct SignedPosition {
  HistoryPosition position;
  PositionMac mac;
};

// The latest position that any of a gateway's threads has observed in each volume (R20). Thread-safe.
class SharedPositions {
 public:
  class Entry {
   public:
    // Stores and returns the later of `observed` and the stored one. Of equal ones, that is `observed` only if an
    // owner has just signed it.
    SignedPosition merge_position(SignedPosition observed, bool is_new_mac) {
      const std::scoped_lock lock(mutex_);
      if (observed.position > latest_.position || (is_new_mac && observed.position == latest_.position))
        latest_ = observed;
      return latest_;
    }

    // As in WriteBase.
    const ClientId gateway = draw_id<ClientId>();
    std::atomic<std::uint64_t> last_write_number = 0;

   private:
    std::mutex mutex_;
    SignedPosition latest_;
  };

  static SharedPositions& get_process_instance() {
    static SharedPositions& instance = *new SharedPositions();  // Threads can outlive the static destructors.
    return instance;
  }

  // The reference is valid as long as this object.
  Entry& get_entry(VolumeId volume) {
    const std::scoped_lock lock(mutex_);
    return entries_[volume];
  }

 private:
  std::mutex mutex_;
  std::map<VolumeId, Entry> entries_;
};

}  // namespace fhv
