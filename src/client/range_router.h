#pragma once

#include <map>

#include "client/bucket_client.h"

namespace fhv::bucket {

// One thread's guess of which range has each key of a split bucket. A wrong guess is refused, and so costs only time.
class RangeRouter {
 public:
  static constexpr Duration kStallInterval = 200ms;

  explicit RangeRouter(std::shared_ptr<VolumeClient> root) : root_(std::move(root)) {}

  // Returns the index of a shard.
  std::uint32_t find_range(std::string_view key) const { return std::prev(ranges_.upper_bound(key))->second; }
  // Call it after range `index` has refused `key`. Yields once find_range names a range that has served the key since.
  // Fails with `busy` if the key is still between two ranges at `deadline`.
  Task<Status> locate_key(std::string key, std::uint32_t index, Instant deadline);
  // The same without a query, for a refusal with a hint. The new guess can be wrong. Returns false, and changes
  // nothing, until the directory has been read: the hint would then cover the keys of every earlier recipient.
  bool follow_hint(std::string_view key, std::uint32_t index, const SliceHint& hint);
  // Starts to read the directory. Call it after a range has failed, since such a range corrects no wrong guess.
  void start_refresh();
  // Call it for each kStallInterval in which range `index` has not answered for `key`. It starts the queries that can
  // correct the guess, and returns true once find_range names another range, which has confirmed that it has the key.
  bool has_key_left(std::string_view key, std::uint32_t index);
  // Starts to locate the newest range shards and to connect to their owners, so that no request waits for that when
  // they receive their first keys. The first call also starts to read the directory.
  void connect_new_ranges();

 private:
  void assign_bounds(const KeyBounds& bounds, std::uint32_t index);
  // Concurrent callers of each share one query, which updates the guess.
  Task<Result<RangeStatus>> describe_range(std::uint32_t index);
  Task<Status> refresh_ranges(bool asks_every_range);
  Task<Result<RangeStatus>> query_range(std::uint32_t index);
  Task<Status> query_directory();
  Task<Status> query_all_ranges();

  const std::shared_ptr<VolumeClient> root_;
  // Each key belongs to the last entry at or below it.
  std::map<std::string, std::uint32_t, std::less<>> ranges_{{"", 0}};
  bool has_read_directory_ = false;
  std::uint32_t connected_shard_count_ = 0;
  Instant next_stall_refresh_time_ = Instant::min();
  Instant next_stall_survey_time_ = Instant::min();
  std::map<std::uint32_t, Future<Result<RangeStatus>>> descriptions_;
  std::map<bool, Future<Status>> refreshes_;
  TaskScope scope_;
};

}  // namespace fhv::bucket
