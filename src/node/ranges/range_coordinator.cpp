#include "node/ranges/range_coordinator.h"

#include "base/log.h"
#include "client/bucket_allowances.h"
#include "client/bucket_settings.h"
#include "fleet/volumes.h"
#include "volume/bucket/bounds_repair.h"

namespace fhv::bucket {
namespace {

// Each growth adds a group to the root's configuration, so the range shards grow geometrically, by this fraction.
constexpr std::size_t kGrowthDivisor = 4;
// An attempt queries the whole fleet, and fails throughout a rolling upgrade.
constexpr Duration kMaxGrowthBackoff = 30s;
constexpr Duration kRetryDelay = 500ms;
// The time that the caller of a forced deletion gets to finish it, before each attempt of the root's owner.
constexpr Duration kDeletionDelay = 10s;

}  // namespace

Task<Result<Progress>> RangeCoordinator::run_step() {
  FHV_TRY_VALUE(co_return, status, co_await run_operation(root_, DescribeRange{}));
  if (status.state.is_deleted) co_return co_await finish_deletion();
  if (status.is_closed) co_return Progress::idle;
  const bool needs_repair = !status.is_confirmed() || status.state.is_fenced();
  const bool has_unfinished_change =
      status.has_unpublished_settings || status.needs_recall || status.is_closing_abandoned;
  has_urgent_work_ = needs_repair || has_unfinished_change || status.closing_attempt;
  const VolumeProperties& properties = root_.get_configuration().properties;
  const std::size_t range_shard_count = count_range_shards(properties);
  const bool needs_growth =
      status.state.requested_range_shard_count > range_shard_count && count_shards(properties) < kMaxShardCount;
  if (needs_growth && get_time() >= next_growth_time_) {
    const Status added = co_await add_range_shards(range_shard_count);
    growth_backoff_ = std::min(2 * growth_backoff_, kMaxGrowthBackoff);
    next_growth_time_ = get_time() + draw_jitter(growth_backoff_);
    FHV_TRY(co_return, added);
  }
  if (!needs_repair && !has_unfinished_change)
    co_return needs_growth || status.closing_attempt ? Progress::waiting : Progress::idle;
  if (get_time() < next_attempt_time_) co_return Progress::waiting;
  const Status finished = co_await (needs_repair ? run_repair() : finish_changes(status));
  if (finished) co_return Progress::advanced;
  next_attempt_time_ = get_time() + kRetryDelay;
  co_return std::unexpected(finished.error());
}

// Success ends this generation, which cancels the task. An orchestrator then deletes the shards.
Task<Result<Progress>> RangeCoordinator::finish_deletion() {
  has_urgent_work_ = true;
  co_await sleep_for(kDeletionDelay);
  const Configuration root = root_.get_configuration();
  FHV_TRY(co_return, co_await delete_volume(transport_, root.properties.name, "interrupted deletion", root.volume,
                                            DeletionMode::unconditional));
  co_return Progress::idle;
}

// Success ends this generation, which cancels the task.
Task<Status> RangeCoordinator::add_range_shards(std::size_t range_shard_count) {
  const Configuration root = root_.get_configuration();
  const std::size_t shard_count =
      count_shards(root.properties) + std::max<std::size_t>(range_shard_count / kGrowthDivisor, 1);
  const PropertyChange change{
      .min_shard_count = static_cast<std::uint32_t>(std::min<std::size_t>(shard_count, kMaxShardCount)),
      .expected_id = root.volume,
      .shard_type = ShardType::range};
  FHV_TRY(co_return, co_await update_volume(transport_, root.properties.name, change, "split"));
  co_return Status();
}

// The root stays fenced until every shard has its bounds, so that its next owner repeats an interrupted repair.
Task<Status> RangeCoordinator::run_repair() {
  // A fence keeps a slice in transit refused, so it waits until the repair can finish.
  FHV_TRY(co_return, co_await describe_ranges(root_));
  FenceRange fence{.restarts = true};
  std::vector<BoundsClaim> claims;
  bool has_shard_loss = false;
  std::map<std::uint32_t, std::pair<std::size_t, Generation>> fenced;  // The index of the claim, and the latest loss.
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const RangeVisitor fence_range = [&](std::uint32_t index, VolumeClient& range) -> Task<Status> {
    FHV_TRY_VALUE(co_return, status, co_await run_operation(range, fence));
    if (index == 0) fence.epoch = status.state.fence;
    has_shard_loss |= index != 0 && !status.is_confirmed();
    const FindLastKey search;
    FHV_TRY_VALUE(co_return, last, co_await run_operation(range, search));
    fenced[index] = {claims.size(), status.loss_generation};
    claims.push_back({status.state.bounds, status.state.outgoing, status.state.version, last.key});
    co_return Status();
  };
  FHV_TRY(co_return, co_await visit_ranges(root_, fence_range));
  // Such a shard serves nothing before its SetBounds, and then only under the new settings (R38).
  if (has_shard_loss) FHV_TRY(co_return, co_await run_operation(root_, RecordProgress{.suspends_grants = true}));
  // This also confirms that the generation, and with it the map, has outlasted the fences.
  FHV_TRY(co_return, co_await publish_settings(root_));
  const std::vector<KeyBounds> bounds = repair_bounds(claims);
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const RangeVisitor set_bounds = [&](std::uint32_t index, VolumeClient& range) -> Task<Status> {
    const SetBounds command{fence.epoch, fenced.at(index).second, bounds[fenced.at(index).first]};
    FHV_TRY_VALUE(co_return, status, co_await run_operation(range, command));
    if (status.state.version.epoch == fence.epoch) co_return Status();
    co_return make_error(ErrorCode::busy, "shard {} has lost writes during the repair of its bounds", index);
  };
  FHV_TRY(co_return, co_await visit_range_shards(root_, set_bounds));
  FHV_TRY(co_return, co_await set_bounds(0, root_));
  log_message(LogLevel::warning, "bucket '{}': the bounds of its {} ranges are repaired",
              root_.get_configuration().properties.name, claims.size());
  co_return Status();
}

Task<Status> RangeCoordinator::finish_changes(const RangeStatus& status) {
  if (status.is_closing_abandoned)
    FHV_TRY(co_return, co_await run_operation(root_, CancelClosing{*status.closing_attempt}));
  if (status.has_unpublished_settings) {
    FHV_TRY_VALUE(co_return, settings, co_await run_operation(root_, ReadSettings{}));
    FHV_TRY(co_return, co_await publish_settings(root_));
    FHV_TRY(co_return, co_await run_operation(root_, RecordProgress{.published_settings_epoch = settings.epoch}));
  }
  if (status.needs_recall) FHV_TRY(co_return, co_await recall_allowances(root_));
  co_return Status();
}

}  // namespace fhv::bucket
