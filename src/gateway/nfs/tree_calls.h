#pragma once

#include <list>
#include <map>

#include "base/ids.h"
#include "io/scheduler.h"

namespace fhv::file {

// One connection's calls in progress, by tree. Linux shares a connection between its mounts, so the calls that wait for
// a detached or limited tree must not keep the connection from being read.
class TreeCalls {
 public:
  static constexpr Duration kStallTime = 1s;

  // A call in progress, for its lifetime.
  class Entry {
   public:
    Entry(TreeCalls& calls, VolumeId tree)
        : list_(calls.start_times_[tree]), position_(list_.insert(list_.end(), get_time())) {}
    Entry(const Entry&) = delete;
    ~Entry() { list_.erase(position_); }

   private:
    std::list<Instant>& list_;
    const std::list<Instant>::iterator position_;
  };

  // True if the connection has carried calls for several trees.
  bool is_shared() const { return start_times_.size() > 1; }
  // True if further calls for `tree` are to be refused. That is never so on a connection that is not shared.
  bool is_stalled(VolumeId tree) const {
    const auto entry = start_times_.find(tree);
    return is_shared() && entry != start_times_.end() && entry->second.size() >= kMinStalledCallCount &&
           entry->second.front() + kStallTime <= get_time();
  }
  std::size_t count_stalled_calls() const {
    std::size_t count = 0;
    for (const auto& [tree, times] : start_times_) count += is_stalled(tree) ? times.size() : 0;
    return count;
  }

 private:
  static constexpr std::size_t kMinStalledCallCount = 16;
  std::map<VolumeId, std::list<Instant>> start_times_;
};

}  // namespace fhv::file
