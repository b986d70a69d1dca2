#pragma once

#include <algorithm>
#include <list>
#include <map>

#include "base/ids.h"
#include "io/scheduler.h"

namespace fhv::file {

// One connection's calls in progress, by tree. Linux shares a connection between its mounts, so the calls that wait for
// a detached or limited tree must not keep the connection from being read.
//
// A possible resend cannot be refused, and a client can have any number of them. Those for an unresponsive tree are
// discarded, and the connection is closed after the waiting ones have ended, which makes the client send them again.
class TreeCalls {
  struct Calls {
    std::list<Instant> start_times;
    Instant last_end_time = Instant::min();
    std::size_t resend_count = 0;
    bool has_discarded_call = false;
  };

 public:
  static constexpr Duration kStallTime = 1s;

  // A call in progress, for its lifetime.
  class Entry {
   public:
    Entry(TreeCalls& calls, VolumeId tree, bool may_be_resend)
        : calls_(calls.trees_[tree]),
          position_(calls_.start_times.insert(calls_.start_times.end(), get_time())),
          may_be_resend_(may_be_resend) {
      if (may_be_resend_) ++calls_.resend_count;
    }
    Entry(const Entry&) = delete;
    ~Entry() {
      calls_.start_times.erase(position_);
      calls_.last_end_time = get_time();
      if (may_be_resend_) --calls_.resend_count;
    }

   private:
    Calls& calls_;
    const std::list<Instant>::iterator position_;
    const bool may_be_resend_;
  };

  // True if the connection has carried calls for several trees.
  bool is_shared() const { return trees_.size() > 1; }
  // True if further calls for `tree` are to be refused. That is never so on a connection that is not shared.
  bool is_stalled(VolumeId tree) const {
    const auto entry = trees_.find(tree);
    return is_shared() && entry != trees_.end() && has_waited(entry->second, kStallTime);
  }
  std::size_t count_stalled_calls() const {
    std::size_t count = 0;
    for (const auto& [tree, calls] : trees_)
      count += is_stalled(tree) || is_unresponsive(calls) ? calls.start_times.size() : 0;
    return count;
  }

  // Returns true if a possible resend for `tree` is to stay unanswered.
  bool try_discard_resend(VolumeId tree) {
    Calls& calls = trees_[tree];
    return calls.has_discarded_call |= calls.resend_count >= kMinStalledCallCount && is_unresponsive(calls);
  }
  bool needs_reconnection() const {
    return std::ranges::any_of(
        trees_, [](const auto& entry) { return entry.second.has_discarded_call && entry.second.resend_count == 0; });
  }

 private:
  static constexpr std::size_t kMinStalledCallCount = 16;
  static constexpr Duration kUnresponsiveTime = 5s;  // Above the duration of a failover.

  static bool has_waited(const Calls& calls, Duration duration) {
    return calls.start_times.size() >= kMinStalledCallCount && calls.start_times.front() + duration <= get_time();
  }
  static bool is_unresponsive(const Calls& calls) {
    return has_waited(calls, kUnresponsiveTime) && calls.last_end_time + kUnresponsiveTime <= get_time();
  }

  std::map<VolumeId, Calls> trees_;
};

}  // namespace fhv::file
