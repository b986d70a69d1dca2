// A range that a shard has listed gets no first reference once its blob's offload has ended. A restore copies a
// reference only to the same address of the root, and a scan returns all layers of an address at once. So a range that
// a later scan of the root lacks is never read again, however late the request that frees it arrives.

#include "node/offload/sweeper.h"

#include <boost/icl/interval_set.hpp>

#include "base/log.h"
#include "base/metrics.h"
#include "client/data_shard_client.h"
#include "client/snapshot_client.h"
#include "io/task_pool.h"
#include "node/offload/remote_scan.h"
#include "node/roles/owner_role.h"

namespace fhv {
namespace {

// Also keeps the first sweep out of a handoff.
constexpr Duration kMinSweepInterval = 2s;
constexpr Duration kPollInterval = 100ms;
// The scan of the root's index takes at most the inverse of this of the event loop, unless much space waits.
constexpr int kIntervalFactor = 50;
constexpr int kUrgentIntervalFactor = 4;
constexpr std::uint64_t kUrgentShareDivisor = 16;
constexpr std::uint32_t kConcurrentShardCount = 16;
// Further shards need another scan. This many ranges take 64 MiB, and stand for up to 8 TiB.
constexpr std::size_t kMaxCandidateCount = 4 << 20;

}  // namespace

// The listed ranges of one shard, less those that are marked. The scan meets the references to a blob mostly in the
// order of their addresses, so a mark usually just shortens a range.
class Sweeper::Candidates {
 public:
  // Precondition: `range` follows the earlier ones, and nothing is marked yet.
  void add_range(file::BlobRange range) {
    if (!ranges_.empty() && ranges_.back().end == range.offset) {
      ranges_.back().end += range.length;
    } else if (range.length > 0) {
      ranges_.push_back({range.offset, range.offset + range.length});
    }
  }
  std::size_t get_range_count() const { return ranges_.size(); }

  void mark_range(std::uint64_t start, std::uint64_t end) {
    passed_ranges_ -= Interval(start, end);
    for (auto range = std::ranges::upper_bound(ranges_, start, {}, &Range::end); range != ranges_.end(); ++range) {
      if (range->start < start) passed_ranges_ += Interval(range->start, start);
      range->start = std::clamp(end, range->start, range->end);
      if (range->end >= end) break;
    }
  }

  std::vector<file::BlobRange> take_unmarked_ranges(std::size_t max_count) {
    std::vector<file::BlobRange> result;
    for (; result.size() < max_count && !ranges_.empty(); ranges_.pop_back()) {
      if (const auto [start, end] = ranges_.back(); start < end) result.push_back({start, end - start});
    }
    for (; result.size() < max_count && !passed_ranges_.empty(); passed_ranges_.erase(passed_ranges_.begin()))
      result.push_back({passed_ranges_.begin()->lower(), boost::icl::length(*passed_ranges_.begin())});
    return result;
  }

  bool covers_inherited_blobs = false;  // The shard has such blobs, and the listing is complete.

 private:
  using Interval = boost::icl::right_open_interval<std::uint64_t>;
  struct Range {
    std::uint64_t start = 0;  // The end of its highest mark, if it has any.
    std::uint64_t end = 0;
  };

  std::vector<Range> ranges_;
  boost::icl::interval_set<std::uint64_t, std::less, Interval> passed_ranges_;  // Unmarked, and below a Range::start.
};

std::uint64_t Sweeper::count_released_bytes() const {
  return pipeline_.get_added_remote_bytes() + offloader_.get_abandoned_bytes() + shards_.get_unreported_blob_count() -
         root_.get_copy().remote_bytes;
}

bool Sweeper::may_release_bytes() const {
  return offloader_.is_running() || root_.get_copy().is_punching || root_.get_copy().is_merging_layers;
}

void Sweeper::observe_commit() {
  if (!is_running_ && is_sharded(root_.get_configuration().properties) && (is_sweep_needed() || may_release_bytes()))
    root_.spawn(run_sweeps());
}

Task<> Sweeper::run_sweeps() {
  is_running_ = true;
  Instant last_time = get_time();
  Duration retry_delay{};
  while (pipeline_.is_serving() && (is_sweep_needed() || may_release_bytes())) {
    co_await sleep_for(std::max(kPollInterval, draw_jitter(retry_delay)));
    const std::uint64_t released_bytes = count_released_bytes();
    const std::uint64_t urgent_bytes = std::max(get_shard_size(root_.get_configuration().properties),
                                                root_.get_copy().remote_bytes / kUrgentShareDivisor);
    const bool is_urgent = released_bytes - swept_released_bytes_.value_or(released_bytes) >= urgent_bytes;
    // A tree that has shards in its first generation is a clone, whose reads wait for the sweep.
    const bool is_new_clone = root_.get_configuration().generation == 1 && !swept_released_bytes_;
    const Duration interval = is_urgent || is_new_clone ? kUrgentIntervalFactor * mark_duration_
                                                        : std::max(kMinSweepInterval, kIntervalFactor * mark_duration_);
    if (!is_sweep_needed() || get_time() < last_time + interval) continue;
    const Status status = co_await sweep_data_shards();
    last_time = get_time();
    if (status) swept_released_bytes_ = released_bytes;
    if (!status && retry_delay == Duration() && pipeline_.is_serving())
      log_message(LogLevel::info, "volume '{}': the sweep is retried: {}", root_.get_name(), status.error().message);
    retry_delay = status ? Duration() : std::clamp<Duration>(2 * retry_delay, kMinSweepInterval, 1min);
  }
  is_running_ = false;
}

// An unavailable shard does not keep the others from being swept.
Task<Status> Sweeper::sweep_data_shards() {
  const std::uint32_t shard_count = count_shards(root_.get_configuration().properties);
  mark_duration_ = {};
  Status shard_status;
  const auto record_status = [&](Status status) {
    if (shard_status) shard_status = std::move(status);
  };
  for (std::uint32_t next_index = 1; next_index < shard_count;) {
    ShardCandidates candidates;
    for (std::size_t range_count = 0; next_index < shard_count && range_count < kMaxCandidateCount;) {
      const std::uint32_t first_index =
          std::exchange(next_index, std::min(next_index + kConcurrentShardCount, shard_count));
      std::vector<Task<Status>> listings;
      for (std::uint32_t index = first_index; index < next_index; ++index)
        listings.push_back(list_candidates(index, candidates[index]));
      record_status(co_await await_first_failure(std::move(listings), kConcurrentShardCount));
      for (std::uint32_t index = first_index; index < next_index; ++index)
        range_count += candidates[index].get_range_count();
    }
    FHV_TRY(co_return, co_await mark_references(candidates));
    std::vector<Task<Status>> frees;
    for (auto& [index, ranges] : candidates) frees.push_back(free_ranges(index, ranges));
    record_status(co_await await_first_failure(std::move(frees), kConcurrentShardCount));
  }
  co_return shard_status;
}

Task<Status> Sweeper::list_candidates(std::uint32_t index, Candidates& candidates) {
  FHV_TRY_VALUE(co_return, shard, co_await file::open_data_shard(shards_.get_root(), index));
  bool has_inherited_blobs = false;
  if (!swept_released_bytes_) {
    FHV_TRY_VALUE(co_return, status, co_await snapshot::execute_command(*shard, file::DescribeDataShard{}));
    has_inherited_blobs = status.has_inherited_blobs;
  }
  for (file::ListBlobRanges command;;) {
    FHV_TRY_VALUE(co_return, ranges, co_await snapshot::execute_command(*shard, command));
    candidates.covers_inherited_blobs = has_inherited_blobs && ranges.empty();
    if (ranges.empty()) co_return Status();
    for (const file::BlobRange& range : ranges) candidates.add_range(range);
    command.start = ranges.back().offset + ranges.back().length;
  }
}

Task<Status> Sweeper::mark_references(ShardCandidates& candidates) {
  co_await offloader_.wait_for_sent_blobs();
  const auto mark_extent = [&](const RemoteExtent& extent) {
    const std::uint64_t offset = file::get_address_offset(extent.address);
    if (const auto shard = candidates.find(file::get_address_shard(extent.address)); shard != candidates.end())
      shard->second.mark_range(offset, offset + extent.range.length);
  };
  FHV_TRY_VALUE(co_return, duration,
                co_await scan_remote_extents(root_.get_node().store, root_.get_configuration().volume, mark_extent));
  mark_duration_ += duration;
  // Otherwise a later owner may have stored some of the candidates.
  if (!co_await pipeline_.confirm_generation()) co_return root_.refuse_in_state("sweep");
  co_return Status();
}

Task<Status> Sweeper::free_ranges(std::uint32_t index, Candidates& candidates) {
  static Metric& swept_bytes =
      get_metric(MetricType::counter, "fhv_swept_bytes_total", "Bytes freed on the data shards of file trees.");
  while (true) {
    file::FreeBlobRanges command{candidates.take_unmarked_ranges(file::kMaxBlobRangeCount)};
    command.adopts_inherited_blobs = command.ranges.empty() && std::exchange(candidates.covers_inherited_blobs, false);
    if (command.ranges.empty() && !command.adopts_inherited_blobs) co_return Status();
    root_.get_node().observe_step("sweep");
    FHV_TRY_VALUE(co_return, shard, co_await file::open_data_shard(shards_.get_root(), index));
    FHV_TRY_VALUE(co_return, byte_count, co_await snapshot::execute_command(*shard, std::move(command)));
    shards_.record_freed_bytes(index, byte_count);
    swept_bytes += static_cast<std::int64_t>(byte_count);
  }
}

}  // namespace fhv
