#include "fleet/split_buckets.h"

#include "client/bucket_allowances.h"
#include "client/routed_volume.h"
#include "io/partial_effect.h"
#include "io/task_pool.h"

namespace fhv {
namespace {

constexpr ClientOptions kClientOptions{.retry_timeout = 10s};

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
  // A range answers this also during a restore.
  FHV_TRY(co_return, co_await run_on_ranges(volume, skipped_indexes, bucket::ListKeys{}));
  const Status closed = co_await run_on_ranges(volume, skipped_indexes, bucket::CloseBucket{.is_forced = true});
  co_return closed
      ? closed
      : make_partial_failure(closed.error(), "the bucket may be closed; its owner then finishes the deletion");
}

Task<Status> apply_bucket_quota(Transport& transport, Configuration root) {
  RoutingContext context{transport};
  RoutedVolume volume(context, kClientOptions, std::move(root));
  const Result<std::uint64_t> recalled = co_await bucket::recall_allowances(volume);
  if (recalled) co_return Status();
  co_return make_partial_failure(recalled.error(), "the quota is changed, but does not limit every shard yet");
}

}  // namespace fhv
