#include "fleet/shards.h"

#include <algorithm>
#include <array>
#include <span>

#include "fleet/volumes.h"
#include "ownership/bucket_names.h"

namespace fhv {
namespace {

// Longer than any growth takes. A wrong clock only makes the creator start again.
constexpr std::uint64_t kAbandonedShardAgeMs = 120'000;

// A member that answers in its listed boot without the record has yet to receive it.
bool is_degraded_root_claim(const NodeTable& nodes, const VolumeView& volume) {
  const Configuration& claim = volume.configuration;
  const auto is_missing = [&](const Member* member) {
    const NodeStatus* status = nodes.find_status(*member);
    return find_record(volume, member->id) == nullptr && (status == nullptr || status->node != *member);
  };
  return claim.generation == 0 && !has_parent(claim.properties) &&
         std::ranges::any_of(std::array{&claim.owner, &claim.mirror, &claim.witness}, is_missing);
}

// No client writes to a shard before its adoption. So a root that omits a written shard has been reverted (R22).
bool is_written(const FleetView& view, VolumeId shard) {
  const auto found = view.volumes.find(shard);
  if (found == view.volumes.end() || found->second.configuration.generation == 0) return false;
  return std::ranges::any_of(found->second.records, &RecordSummary::has_data);
}

// A deletion needs the vote of a copy, so both copies can still serve only if they have forgotten it (R46).
bool is_deletion_contested(const VolumeView& root) {
  const auto is_serving_copy = [](const RecordSummary& record) {
    return record.has_data && record.state == LocalState::attached;
  };
  return !root.conflicting_nodes.empty() || std::ranges::count_if(root.records, is_serving_copy) >= 2;
}

std::vector<ShardSet> collect_shard_sets(const FleetView& view, bool includes_degraded_claims) {
  std::vector<ShardSet> sets;
  std::map<VolumeId, std::vector<const VolumeView*>> shards_by_unreported_root;
  for (const auto& [id, volume] : view.volumes) {
    if (!is_live(volume) && !(includes_degraded_claims && is_degraded_root_claim(view.nodes, volume))) continue;
    if (!has_parent(volume.configuration.properties)) {
      sets.emplace_back(view, volume);
    } else if (const VolumeId root_id = get_root_id(volume.configuration); !view.volumes.contains(root_id)) {
      shards_by_unreported_root[root_id].push_back(&volume);
    }
  }
  for (auto& [root_id, shards] : shards_by_unreported_root) {
    std::ranges::sort(shards, {},
                      [](const VolumeView* shard) { return get_shard_index(shard->configuration.properties); });
    sets.emplace_back(view, shards);
  }
  std::ranges::sort(sets, {}, [](const ShardSet& set) {
    const Configuration& root = set.get_root().configuration;
    return std::tie(root.properties.name, root.volume);
  });
  return sets;
}

}  // namespace

ShardSet::ShardSet(const FleetView& view, const VolumeView& root) : shards_{&root} {
  const VolumeId root_id = root.configuration.volume;
  const VolumeProperties& properties = root.configuration.properties;
  for (std::uint32_t index = 1; index < count_shards(properties); ++index) {
    const VolumeId id = get_shard_id(root_id, properties, index);
    const auto found = view.volumes.find(id);
    if (found != view.volumes.end() && (is_live(found->second) || root.configuration.generation == 0)) {
      shards_.push_back(&found->second);
    } else {
      add_unreported_shard(view, {.volume = id, .properties = make_shard_properties(root_id, properties, index)});
    }
  }
}

ShardSet::ShardSet(const FleetView& view, const std::vector<const VolumeView*>& shards) {
  const Configuration& first = shards.front()->configuration;
  add_unreported_shard(
      view, {.volume = get_root_id(first),
             .properties = {
                 .name = first.properties.name, .kind = first.properties.kind, .tenant = first.properties.tenant}});
  shards_.insert(shards_.end(), shards.begin(), shards.end());
}

void ShardSet::add_unreported_shard(const FleetView& view, Configuration configuration) {
  unreported_shards_.push_back(std::make_shared<const VolumeView>(
      VolumeView{.configuration = std::move(configuration), .needed_nodes = view.nodes.list_unreachable()}));
  shards_.push_back(unreported_shards_.back().get());
}

VolumeState ShardSet::get_worst_state() const {
  return (*std::ranges::max_element(shards_, {}, &VolumeView::state))->state;
}

VolumeView ShardSet::merge_shards() const {
  VolumeView total = get_root();
  if (shards_.size() == 1) return total;
  total.state = get_worst_state();
  std::set<std::string> needed_nodes(total.needed_nodes.begin(), total.needed_nodes.end());
  std::set<std::string> conflicting_nodes(total.conflicting_nodes.begin(), total.conflicting_nodes.end());
  for (const VolumeView* shard : std::span(shards_).subspan(1)) {
    conflicting_nodes.insert(shard->conflicting_nodes.begin(), shard->conflicting_nodes.end());
    total.allocated_bytes += shard->allocated_bytes;
    total.snapshot_bytes += shard->snapshot_bytes;
    total.lost_mutation_count += shard->lost_mutation_count;
    needed_nodes.insert(shard->needed_nodes.begin(), shard->needed_nodes.end());
    if (!total.move) total.move = shard->move;
    if (total.damage.empty() && !shard->damage.empty())
      total.damage = fmt::format("shard {}: {}", get_shard_index(shard->configuration.properties), shard->damage);
  }
  total.needed_nodes.assign(needed_nodes.begin(), needed_nodes.end());
  total.conflicting_nodes.assign(conflicting_nodes.begin(), conflicting_nodes.end());
  return total;
}

std::vector<ShardSet> list_shard_sets(const FleetView& view) {
  return collect_shard_sets(view, /*includes_degraded_claims=*/false);
}

std::vector<ShardSet> list_shard_sets_and_degraded_claims(const FleetView& view) {
  return collect_shard_sets(view, /*includes_degraded_claims=*/true);
}

Adoption find_adoption(const FleetView& view, const Configuration& shard) {
  const auto root = view.volumes.find(get_root_id(shard));
  if (root == view.volumes.end()) return Adoption::pending;
  const Adoption adoption = get_adoption(shard, root->second.configuration);
  const bool is_deletion_final = root->second.configuration.is_deleted && !is_deletion_contested(root->second);
  return adoption == Adoption::orphaned && !is_deletion_final && is_written(view, shard.volume) ? Adoption::pending
                                                                                                : adoption;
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

std::optional<VerbRequest> find_shard_correction(const FleetView& view, const VolumeView& shard, std::uint64_t unix_ms,
                                                 const std::set<VolumeId>& abandoned_ids) {
  const Configuration& configuration = shard.configuration;
  if (!has_parent(configuration.properties) || !is_live(shard)) return std::nullopt;
  const Adoption adoption = find_adoption(view, configuration);
  const auto found = view.volumes.find(get_root_id(configuration));
  if (found == view.volumes.end()) return std::nullopt;
  const Configuration& root = found->second.configuration;
  if (adoption == Adoption::pending) {
    // A root's claim expires by itself.
    const auto [earlier_ms, later_ms] = std::minmax(unix_ms, configuration.properties.created_unix_ms);
    const bool is_abandoned =
        later_ms - earlier_ms >= kAbandonedShardAgeMs || abandoned_ids.contains(configuration.volume);
    if (root.generation == 0 || !is_abandoned || is_written(view, configuration.volume)) return std::nullopt;
    return VerbRequest{.target = get_owner_target(root), .verb = Verb::update, .properties = root.properties};
  }
  VerbRequest request{.target = get_owner_target(configuration), .verb = Verb::erase};
  if (adoption == Adoption::orphaned) {
    request.compliance_check = ComplianceCheck::waived;  // The root's deletion has decided about the locks.
    return request;
  }
  const RateLimits limits = get_limit_share(root.properties);
  const bool needs_name =
      is_displaced_name(root.properties.name) && configuration.properties.name != root.properties.name;
  const bool has_tenant_state = configuration.properties.tenant == root.properties.tenant &&
                                configuration.properties.is_suspended == root.properties.is_suspended;
  if (limits == get_limits(configuration.properties) && !needs_name && has_tenant_state) return std::nullopt;
  request.verb = Verb::update;
  request.properties = configuration.properties;
  request.properties.name = root.properties.name;
  request.properties.tenant = root.properties.tenant;
  request.properties.is_suspended = root.properties.is_suspended;
  request.properties.iops_limit = limits.iops;
  request.properties.bandwidth_limit = limits.bandwidth;
  return request;
}

std::set<std::string> list_uncorrected_names(const FleetView& view, std::uint64_t unix_ms,
                                             const std::set<VolumeId>& abandoned_ids) {
  std::set<std::string> names;
  for (const auto& [id, volume] : view.volumes) {
    if (find_shard_correction(view, volume, unix_ms, abandoned_ids)) names.insert(volume.configuration.properties.name);
  }
  return names;
}

std::set<VolumeId> PendingShards::find_abandoned_ids(const FleetView& view, Instant now) {
  std::map<VolumeId, Instant> previous_times = std::exchange(first_seen_times_, {});
  std::set<VolumeId> ids;
  for (const auto& [id, volume] : view.volumes) {
    if (!has_parent(volume.configuration.properties) || !is_live(volume) ||
        find_adoption(view, volume.configuration) != Adoption::pending)
      continue;
    const Instant first_seen_time = first_seen_times_[id] = previous_times.try_emplace(id, now).first->second;
    if (now - first_seen_time >= std::chrono::milliseconds(kAbandonedShardAgeMs)) ids.insert(id);
  }
  return ids;
}

}  // namespace fhv
