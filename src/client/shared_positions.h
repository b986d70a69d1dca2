#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "io/scheduler.h"
#include "ownership/configuration.h"

namespace fhv {

// The latest position that any of a gateway's threads has observed in each volume (R20). Thread-safe.
class SharedPositions {
 public:
  class Entry {
   public:
    // Stores and returns the later of `position` and the stored one.
    HistoryPosition merge_position(HistoryPosition position) {
      const std::scoped_lock lock(mutex_);
      return position_ = std::max(position_, position);
    }

    // As in WriteBase.
    const ClientId gateway = draw_id<ClientId>();
    std::atomic<std::uint64_t> last_write_number = 0;

   private:
    std::mutex mutex_;
    HistoryPosition position_;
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
