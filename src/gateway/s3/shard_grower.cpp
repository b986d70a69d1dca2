#include "gateway/s3/shard_grower.h"

#include "base/log.h"
#include "client/shard_reclaimer.h"
#include "fleet/volumes.h"
#include "ownership/shards.h"

namespace fhv::s3 {
namespace {

constexpr Duration kMaxWait = 5s;
constexpr Duration kRefreshTimeout = 2s;
constexpr Duration kRetryDelay = 10s;
// Each growth adds a group to the root's configuration, so the shard count grows geometrically, by this fraction.
constexpr std::uint32_t kGrowthDivisor = 8;

}  // namespace

void ShardGrower::start_growth(const std::shared_ptr<VolumeClient>& root) {
  const Configuration& configuration = root->get_configuration();
  if (growths_.contains(configuration.volume)) return;
  growths_.emplace(configuration.volume, Growth{get_time() + kMaxWait, start_task(scope_, make_room(root))});
  scope_.spawn(remove_growth(configuration.volume));
}

Task<bool> ShardGrower::wait_for_growth(std::shared_ptr<VolumeClient> root) {
  start_growth(root);
  const Growth growth = growths_.at(root->get_configuration().volume);
  if (!growth.result.is_ready()) co_await growth.result.wait_for(growth.wait_deadline - get_time());
  co_return growth.result.is_ready() && co_await growth.result;
}

Task<bool> ShardGrower::make_room(std::shared_ptr<VolumeClient> root) {
  // Another gateway can add shards meanwhile, and those count towards this growth.
  const Configuration configuration = root->get_configuration();
  if (is_sharded(configuration.properties) && co_await bucket::refresh_retaining_shards(*root, kRefreshTimeout))
    co_return true;
  co_return co_await add_shards(configuration);
}

Task<bool> ShardGrower::add_shards(Configuration root) {
  const std::uint32_t shard_count = count_shards(root.properties);
  if (shard_count == kMaxShardCount) co_return false;
  const PropertyChange change{
      .min_shard_count =
          std::min(shard_count + std::max((shard_count - count_range_shards(root.properties)) / kGrowthDivisor, 1U),
                   kMaxShardCount),
      .expected_id = root.volume};
  observer_.report_step("growing");
  const Result<VolumeStatus> status = co_await update_volume(transport_, root.properties.name, change, "s3 gateway");
  if (!status) {
    log_message(LogLevel::warning, "bucket '{}' cannot get more than its {} shards: {}", root.properties.name,
                shard_count, status.error().message);
  }
  observer_.report_step("grown");
  co_return status.has_value();
}

// A failed growth stays for a while, so that puts do not each wait for another attempt.
Task<> ShardGrower::remove_growth(VolumeId volume) {
  const Future<bool> result = growths_.at(volume).result;
  if (!co_await result) co_await sleep_for(kRetryDelay);
  growths_.erase(volume);
}

}  // namespace fhv::s3
