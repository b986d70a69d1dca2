#include "fleet/split_buckets.h"

#include "client/bucket_allowances.h"
#include "client/routed_volume.h"
#include "io/partial_effect.h"
#include "io/task_pool.h"

namespace fhv {
namespace {

using RangeStatuses = std::map<std::uint32_t, bucket::RangeStatus>;

constexpr ClientOptions kClientOptions{.retry_timeout = 10s};

// `earlier` ended before `later` began. A range with the same version in both had those bounds in between.
std::string compare_bounds(const RangeStatuses& earlier, const RangeStatuses& later) {
  std::multimap<std::string, std::uint32_t> indexes_by_start;
  bool is_complete = true;
  for (const auto& [index, status] : later) {
    const bool is_stable =
        earlier.contains(index) && earlier.at(index).state.version == status.state.version && status.is_confirmed();
    is_complete &= is_stable && status.state.outgoing.is_empty() && !status.state.is_fenced();
    if (is_stable && !status.state.bounds.is_empty()) indexes_by_start.emplace(status.state.bounds.start, index);
  }
  std::string end;
  std::uint32_t previous_index = 0;
  for (const auto& [start, index] : indexes_by_start) {
    if (start < end) return fmt::format("shards {} and {} both serve the key {:?}", previous_index, index, start);
    if (start > end && is_complete) break;
    end = later.at(index).state.bounds.end;
    previous_index = index;
  }
  return is_complete && end != bucket::kKeySpaceEnd ? fmt::format("no shard serves the key {:?}", end) : "";
}

template <typename Operation>
Task<Status> run_on_range(VolumeClient& root, std::uint32_t index, Operation operation) {
  const auto range = co_await bucket::open_bucket_shard(root, index);
  if (!range) co_return make_error(ErrorCode::unreachable, "shard {}: {}", index, range.error().message);
  FHV_TRY(co_return, co_await bucket::run_operation(**range, operation));
  co_return Status();
}

// The root comes first, and its reply makes the map current.
template <typename Operation>
Task<Status> run_on_ranges(VolumeClient& root, const std::set<std::uint32_t>& skipped_indexes, Operation operation) {
  if (!skipped_indexes.contains(0)) FHV_TRY(co_return, co_await run_on_range(root, 0, operation));
  std::vector<Task<Status>> tasks;
  for (const std::uint32_t index : list_shard_indexes(root.get_configuration().properties, ShardType::range)) {
    if (!skipped_indexes.contains(index)) tasks.push_back(run_on_range(root, index, operation));
  }
  co_return co_await await_first_failure(std::move(tasks), kMaxConcurrentShardCount);
}

}  // namespace

Task<Status> close_bucket_by_force(Transport& transport, Configuration root, std::set<std::uint32_t> skipped_indexes) {
  RoutingContext context{transport};
  RoutedVolume volume(context, kClientOptions, std::move(root));
  FHV_TRY(co_return, co_await run_on_ranges(volume, skipped_indexes, bucket::DescribeRange{}));
  const Status closed = co_await run_on_ranges(volume, skipped_indexes, bucket::CloseBucket{.is_forced = true});
  co_return closed ? closed
                   : make_partial_failure(closed.error(), "only some shards are closed, so repeat the command");
}

Task<Status> apply_bucket_quota(Transport& transport, Configuration root) {
  RoutingContext context{transport};
  RoutedVolume volume(context, kClientOptions, std::move(root));
  const Result<std::uint64_t> recalled = co_await bucket::recall_allowances(volume);
  if (recalled) co_return Status();
  co_return make_partial_failure(recalled.error(), "the quota is changed, but does not limit every shard yet");
}

Task<Result<std::string>> find_bounds_violation(Transport& transport, Configuration root) {
  RoutingContext context{transport};
  RoutedVolume volume(context, kClientOptions, std::move(root));
  FHV_TRY_VALUE(co_return, earlier, co_await bucket::describe_ranges(volume));
  FHV_TRY_VALUE(co_return, later, co_await bucket::describe_ranges(volume));
  co_return compare_bounds(earlier, later);
}

}  // namespace fhv
