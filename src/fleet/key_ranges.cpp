#include "fleet/key_ranges.h"

#include "client/bucket_client.h"
#include "client/routed_volume.h"
#include "io/task_pool.h"

namespace fhv {
namespace {

using RangeStatuses = std::map<std::uint32_t, bucket::RangeStatus>;  // By shard index.
using RangeViews = std::map<std::uint32_t, const VolumeView*>;

struct BoundsComparison {
  std::string overlap;  // The description, or empty.
  std::vector<std::uint32_t> overlapping_indexes;
  std::optional<std::string> unserved_key;  // Only if no range was changing. It assumes that all have answered.
};

// `earlier` ended before `later` began. A range with the same version in both had those bounds in between.
BoundsComparison compare_bounds(const RangeStatuses& earlier, const RangeStatuses& later) {
  std::multimap<std::string, std::uint32_t> indexes_by_start;
  bool is_complete = true;
  for (const auto& [index, status] : later) {
    const bool is_stable =
        earlier.contains(index) && earlier.at(index).state.version == status.state.version && status.is_confirmed();
    is_complete &= is_stable && status.state.outgoing.is_empty() && !status.state.is_fenced();
    if (is_stable && !status.state.bounds.is_empty()) indexes_by_start.emplace(status.state.bounds.start, index);
  }
  BoundsComparison comparison;
  std::string end;
  std::uint32_t previous_index = 0;
  for (const auto& [start, index] : indexes_by_start) {
    if (start < end) {
      return {fmt::format("shards {} and {} both serve the key {:?}", previous_index, index, start),
              {previous_index, index}};
    }
    if (start > end && is_complete && !comparison.unserved_key) comparison.unserved_key = end;
    end = later.at(index).state.bounds.end;
    previous_index = index;
  }
  if (end != bucket::kKeySpaceEnd && is_complete && !comparison.unserved_key) comparison.unserved_key = end;
  return comparison;
}

// A RoutedVolume would locate each shard again, and report a silent owner.
Task<Status> query_owner(Transport& transport, const Configuration& range, Instant deadline, RangeStatuses& statuses) {
  if (get_time() >= deadline) co_return Status();
  const IoRequest request{.target = {range.volume, range.owner.id, range.generation},
                          .client = draw_id<ClientId>(),
                          .command = encode(bucket::Command{.operation = bucket::DescribeRange{}})};
  FHV_TRY_VALUE(co_return, reply,
                co_await transport.call(range.owner.name, request, {.timeout = deadline - get_time()}));
  FHV_TRY_VALUE(co_return, result, decode<bucket::CommandResult<bucket::RangeStatus>>(reply.result));
  if (result.outcome == bucket::Outcome::ok) statuses[get_shard_index(range.properties)] = std::move(result.reply);
  co_return Status();
}

Task<RangeStatuses> query_owners(Transport& transport, const RangeViews& ranges, Duration timeout) {
  RangeStatuses statuses;
  std::vector<Task<Status>> queries;
  for (const auto& [index, range] : ranges)
    queries.push_back(query_owner(transport, range->configuration, get_time() + timeout, statuses));
  std::ignore = co_await await_first_failure(std::move(queries), kMaxConcurrentShardCount);
  co_return statuses;
}

Task<> check_bucket(Transport& transport, VolumeView& root, const RangeViews& ranges, Duration timeout) {
  const RangeStatuses earlier = co_await query_owners(transport, ranges, timeout);
  if (compare_bounds(earlier, earlier).overlap.empty()) co_return;
  // A slice can have moved between two answers.
  const BoundsComparison comparison = compare_bounds(earlier, co_await query_owners(transport, ranges, timeout));
  for (const std::uint32_t index : comparison.overlapping_indexes) {
    if (index != 0) root.authoritative.push_back(ranges.at(index)->configuration.owner.name);
    root.damage = comparison.overlap;
  }
}

}  // namespace

Task<> mark_overlapping_ranges(Transport& transport, FleetView& view, Duration timeout) {
  std::map<VolumeId, RangeViews> buckets;
  for (const auto& [id, volume] : view.volumes) {
    const Configuration& configuration = volume.configuration;
    if (is_split(configuration.properties) && !volume.authoritative.empty())
      buckets[get_root_id(configuration)][get_shard_index(configuration.properties)] = &volume;
  }
  TaskScope scope;
  for (const auto& [id, ranges] : buckets) {
    if (view.volumes.contains(id)) scope.spawn(check_bucket(transport, view.volumes.at(id), ranges, timeout));
  }
  co_await scope.join();
}

Task<Result<std::string>> find_bounds_violation(Transport& transport, Configuration root) {
  RoutingContext context{transport};
  RoutedVolume volume(context, {.retry_timeout = 10s}, std::move(root));
  FHV_TRY_VALUE(co_return, earlier, co_await bucket::describe_ranges(volume));
  FHV_TRY_VALUE(co_return, later, co_await bucket::describe_ranges(volume));
  const BoundsComparison comparison = compare_bounds(earlier, later);
  co_return comparison.unserved_key ? fmt::format("no shard serves the key {:?}", *comparison.unserved_key)
                                    : comparison.overlap;
}

}  // namespace fhv
