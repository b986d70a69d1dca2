#include "fleet/shards.h"

#include "fleet/volumes.h"

namespace fhv {
namespace {

// Longer than any growth takes. A wrong clock only makes the creator start again.
constexpr std::uint64_t kAbandonedShardAgeMs = 120'000;

}  // namespace

std::vector<const VolumeView*> list_shards(const FleetView& view, const VolumeView& root) {
  const Configuration& configuration = root.configuration;
  std::vector<const VolumeView*> shards = {&root};
  for (std::uint32_t index = 1; index < count_shards(configuration.properties); ++index) {
    const auto found = view.volumes.find(get_shard_id(configuration.volume, configuration.properties, index));
    shards.push_back(found == view.volumes.end() ? nullptr : &found->second);
  }
  return shards;
}

Adoption find_adoption(const FleetView& view, const Configuration& shard) {
  const auto root = view.volumes.find(get_root_id(shard));
  return root == view.volumes.end() ? Adoption::pending : get_adoption(shard, root->second.configuration);
}

std::vector<VolumeId> list_missing_relatives(const FleetView& view) {
  std::set<VolumeId> ids;
  for (const auto& [id, volume] : view.volumes) {
    const VolumeProperties& properties = volume.configuration.properties;
    if (!is_sharded(properties) || !is_live(volume)) continue;
    if (!view.volumes.contains(get_root_id(volume.configuration))) ids.insert(get_root_id(volume.configuration));
    for (std::uint32_t index = 1; index < count_shards(properties); ++index) {
      if (const VolumeId shard = get_shard_id(id, properties, index); !view.volumes.contains(shard)) ids.insert(shard);
    }
  }
  return {ids.begin(), ids.end()};
}

std::optional<VerbRequest> find_shard_correction(const FleetView& view, const VolumeView& shard,
                                                 std::uint64_t unix_ms) {
  const Configuration& configuration = shard.configuration;
  if (!has_parent(configuration.properties) || !is_live(shard)) return std::nullopt;
  const Adoption adoption = find_adoption(view, configuration);
  const auto found = view.volumes.find(get_root_id(configuration));
  if (found == view.volumes.end()) return std::nullopt;
  const Configuration& root = found->second.configuration;
  if (adoption == Adoption::pending) {
    // A root's claim expires by itself.
    if (root.generation == 0 || unix_ms < configuration.properties.created_unix_ms + kAbandonedShardAgeMs)
      return std::nullopt;
    return VerbRequest{.target = get_owner_target(root), .verb = Verb::update, .properties = root.properties};
  }
  VerbRequest request{.target = get_owner_target(configuration), .verb = Verb::erase};
  if (adoption == Adoption::orphaned) return request;
  const RateLimits limits = get_local_limits(root.properties);
  if (limits == get_local_limits(configuration.properties)) return std::nullopt;
  request.verb = Verb::update;
  request.properties = configuration.properties;
  request.properties.iops_limit = limits.iops;
  request.properties.bandwidth_limit = limits.bandwidth;
  return request;
}

std::set<std::string> list_uncorrected_names(const FleetView& view, std::uint64_t unix_ms) {
  std::set<std::string> names;
  for (const auto& [id, volume] : view.volumes) {
    if (find_shard_correction(view, volume, unix_ms)) names.insert(volume.configuration.properties.name);
  }
  return names;
}

}  // namespace fhv
