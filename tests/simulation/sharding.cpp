#include "simulation/sharding.h"

#include "fleet/volumes.h"
#include "ownership/shards.h"

namespace fhv::simulation {
namespace {

constexpr std::uint64_t kMaxSimulatedShardCount = 6;

}  // namespace

void add_sharded_disks(Scenario& scenario, std::uint64_t seed) {
  if (seed % 5 != 0) return;
  Simulator random(seed);
  scenario.cell_size = kShardSizeUnit;
  scenario.volumes.resize(std::min<std::size_t>(scenario.volumes.size(), 2));
  for (VolumeProperties* disk : {&scenario.volumes.front(), &scenario.temporary_volumes.front()}) {
    disk->kind = VolumeKind::block;
    disk->shard_size = (scenario.cell_count + 3) / 4 * scenario.cell_size;
    disk->size_bytes = (2 + random.draw_below(2)) * disk->shard_size;
  }
  for (const OperatorAction action : {OperatorAction::update, OperatorAction::create, OperatorAction::erase})
    scenario.action_weights[std::to_underlying(action)] += 3;
}

Task<> grow_disk(Transport& transport, VolumeProperties properties, Report& report) {
  const std::uint64_t size_bytes = properties.size_bytes + properties.shard_size;
  if (has_parent(properties) || size_bytes > kMaxSimulatedShardCount * properties.shard_size) co_return;
  const Result<VolumeStatus> status =
      co_await update_volume(transport, properties.name, {.size_bytes = size_bytes}, "operator");
  report.increment_counter(status ? "growths.ok" : "growths.failed");
  if (status && status->configuration.properties.size_bytes < size_bytes)
    report.record_violation("growth lost: {}", format_configuration(status->configuration));
}

void check_shard_map(Oracle& oracle, const Configuration& changed, Report& report) {
  const std::map<VolumeId, VolumeHistory>& volumes = oracle.get_volumes();
  const auto root = volumes.find(get_root_id(changed));
  if (root == volumes.end() || !root->second.is_live()) return;
  const VolumeProperties& properties = root->second.get_latest().properties;
  for (std::uint32_t index = 1; index < count_shards(properties); ++index) {
    const auto shard = volumes.find(get_shard_id(root->first, properties, index));
    if (shard != volumes.end() && shard->second.is_live()) continue;
    if (shard != volumes.end() && shard->second.is_unobserved) {
      const Configuration& latest = shard->second.get_latest();
      // Two members that are retired while they run can have cancelled a claim, which the third then activates (R21).
      if (!latest.is_deleted || (latest.generation == 1 && oracle.is_live_outside_exempt_pair(shard->first))) continue;
    }
    report.record_violation("adopted shard is not live: {} of {}", index,
                            format_configuration(root->second.get_latest()));
  }
}

bool is_unadopted_shard(const std::map<VolumeId, VolumeHistory>& volumes, const VolumeHistory& history) {
  const Configuration& shard = history.get_latest();
  return history.is_live() && has_parent(shard.properties) &&
         get_adoption(shard, volumes.at(get_root_id(shard)).get_latest()) != Adoption::adopted;
}

}  // namespace fhv::simulation
