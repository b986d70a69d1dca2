#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <memory>

#include "base/ids.h"
#include "io/task.h"

namespace fhv::file {

// One connection's calls in progress, by tree. Linux shares a connection between its mounts, so the calls that wait for
// a detached or limited tree, or for one data shard, must not keep the connection from being read.
class TreeCalls {
  struct Calls {
    std::list<Instant> start_times;
    Instant last_end_time = Instant::min();
    std::size_t mutation_count = 0;
    Signal mutations_ended;
    bool has_discarded_mutation = false;
  };

 public:
  static constexpr Duration kStallTime = 1s;

  using Shard = std::pair<VolumeId, std::uint32_t>;  // A tree, and the index of one of its data shards.

  // A call in progress, for its lifetime.
  class Entry {
   public:
    Entry(TreeCalls& calls, VolumeId tree, bool is_mutation) : Entry(calls.trees_[tree], is_mutation) {}
    Entry(Calls& calls, bool is_mutation)
        : calls_(calls),
          position_(calls_.start_times.insert(calls_.start_times.end(), get_time())),
          is_mutation_(is_mutation) {
      if (is_mutation_) ++calls_.mutation_count;
    }
    Entry(const Entry&) = delete;
    ~Entry() {
      calls_.start_times.erase(position_);
      calls_.last_end_time = get_time();
      if (is_mutation_ && --calls_.mutation_count == 0) calls_.mutations_ended.notify_all();
    }

   private:
    Calls& calls_;
    const std::list<Instant>::iterator position_;
    const bool is_mutation_;
  };

  // True if the connection, or the one that it replaces, has carried calls for several trees.
  bool is_shared() const { return replaces_shared_connection_ || trees_.size() > 1; }
  void mark_shared() { replaces_shared_connection_ = true; }
  // True if further calls for `tree` are to be refused. That is never so on a connection that is not shared.
  bool is_stalled(VolumeId tree) const {
    const auto entry = trees_.find(tree);
    return is_shared() && entry != trees_.end() && has_waited(entry->second, kStallTime);
  }
  // True if many calls wait for `tree`, and none has ended for longer than a failover takes.
  bool is_unresponsive(VolumeId tree) const {
    const auto entry = trees_.find(tree);
    return entry != trees_.end() && has_waited(entry->second, kUnresponsiveTime) &&
           entry->second.last_end_time + kUnresponsiveTime <= get_time();
  }
  std::size_t count_stalled_calls() const {
    std::size_t count = count_stalled_reads();
    for (const auto& [tree, calls] : trees_)
      count += is_stalled(tree) || is_unresponsive(tree) ? calls.start_times.size() : 0;
    return count;
  }

  // Returns the Entry of a read that needs `shard`, or null if it is to be refused.
  std::shared_ptr<void> admit_shard_read(Shard shard) {
    Calls& calls = shards_[shard];
    const bool may_be_down = !calls.start_times.empty() && calls.last_end_time + kStallTime <= get_time();
    const std::size_t max_stalled_count = may_be_down ? kMaxStalledReadsPerShard : kMaxStalledReadCount;
    if (is_shard_stalled(calls) || count_stalled_reads() > max_stalled_count) return nullptr;
    return std::make_shared<Entry>(calls, /*is_mutation=*/false);
  }

  Task<> wait_for_mutations(VolumeId tree) {
    while (trees_[tree].mutation_count > 0) co_await trees_[tree].mutations_ended.wait();
  }
  bool has_discarded_mutation(VolumeId tree) { return trees_[tree].has_discarded_mutation; }
  // Returns true for the first one of `tree`.
  bool record_discarded_mutation(VolumeId tree) { return !std::exchange(trees_[tree].has_discarded_mutation, true); }

 private:
  static constexpr std::size_t kMinStalledCallCount = 16;
  static constexpr Duration kUnresponsiveTime = 5s;
  // One shard can take a connection's ordinary slots before it counts as stalled. With more stalled reads, several are
  // down, and each other one gets a single read until it has answered.
  static constexpr std::size_t kMaxStalledReadsPerShard = 64;
  // With more, no shard gets a read. The ordinary slots can add 64, which leaves slots and memory for other calls.
  static constexpr std::size_t kMaxStalledReadCount = 160;

  static bool has_waited(const Calls& calls, Duration duration) {
    return calls.start_times.size() >= kMinStalledCallCount && calls.start_times.front() + duration <= get_time();
  }

  // As is_stalled, or on a connection that is not shared as is_unresponsive. The reads of all shards count towards the
  // minimum, since one pair of nodes can hold many of them.
  bool is_shard_stalled(const Calls& calls) const {
    if (calls.start_times.empty()) return false;
    const Instant stall_time = is_shared()
                                   ? calls.start_times.front() + kStallTime
                                   : std::max(calls.start_times.front(), calls.last_end_time) + kUnresponsiveTime;
    if (get_time() < stall_time) return false;
    std::size_t read_count = 0;
    for (const auto& [shard, shard_calls] : shards_) read_count += shard_calls.start_times.size();
    return read_count >= kMinStalledCallCount;
  }

  std::size_t count_stalled_reads() const {
    std::size_t count = 0;
    for (const auto& [shard, calls] : shards_) count += is_shard_stalled(calls) ? calls.start_times.size() : 0;
    return count;
  }

  std::map<VolumeId, Calls> trees_;
  std::map<Shard, Calls> shards_;
  bool replaces_shared_connection_ = false;
};

}  // namespace fhv::file
