#include "orchestrator/clearance.h"

#include <algorithm>

namespace fhv {
namespace {

// The emptiest nodes are tried first, so further ones would only slow the refusal of a fleet that is full.
constexpr int kMaxAttemptCount = 8;
constexpr int kMaxFailureCount = 8;  // Per pass. Each search reads the whole view.

struct NodeContent {
  Candidate* candidate = nullptr;
  std::uint64_t leaving_bytes = 0;
  std::vector<const VolumeView*> leaving_volumes;
  std::vector<const VolumeView*> movable_volumes;

  double compute_excess_bytes(std::uint64_t added_bytes, double max_fill) const {
    return static_cast<double>(candidate->load.allocated_bytes + added_bytes) - static_cast<double>(leaving_bytes) -
           max_fill * static_cast<double>(candidate->usable_bytes);
  }
};

// The drain's own volumes have other actions.
bool is_drained_volume(const Planner& planner, const Configuration& configuration) {
  return planner.is_draining(configuration.owner.name) || planner.is_draining(configuration.mirror.name) ||
         planner.is_draining(configuration.witness.name);
}

std::vector<NodeContent> list_node_contents(Planner& planner, std::uint64_t max_copy_bytes,
                                            const std::set<VolumeId>& skipped) {
  const std::span<Candidate> candidates = planner.get_placement().get_candidates();
  std::vector<NodeContent> contents;
  contents.reserve(candidates.size());
  for (Candidate& candidate : candidates) contents.push_back({&candidate});
  for (const auto& [id, volume] : planner.get_input().view.volumes) {
    const Configuration& configuration = volume.configuration;
    if (!is_live(volume) || skipped.contains(id) || is_drained_volume(planner, configuration)) continue;
    const bool is_healthy =
        volume.state == VolumeState::attached && is_redundant(volume) && !configuration.displacement;
    for (const RecordSummary& record : volume.records) {
      const Candidate* candidate = planner.get_placement().find_candidate(record.node.name);
      if (candidate == nullptr || record.allocated_bytes == 0) continue;
      NodeContent& content = contents[candidate - candidates.data()];
      const bool has_copy = is_copy(find_role(configuration, record.node.id));
      const bool is_leaving = volume.move
                                  ? is_planned_move(volume.move->plan) && volume.move->plan.source == record.node.id
                                  : !has_copy && !configuration.displacement && volume.damage.empty();
      if (is_leaving) {
        content.leaving_bytes += record.allocated_bytes;
        content.leaving_volumes.push_back(&volume);
      } else if (has_copy && is_healthy && !volume.move && volume.allocated_bytes < max_copy_bytes) {
        content.movable_volumes.push_back(&volume);
      }
    }
  }
  return contents;
}

// Returns true if the evictions that it adds to `clearance` free `excess_bytes`.
bool choose_evictions(Planner& planner, NodeContent& content, double excess_bytes, Clearance& clearance) {
  sort_largest_first(content.movable_volumes);
  for (const VolumeView* volume : content.movable_volumes) {
    if (excess_bytes <= 0) break;
    const Role role = find_role(volume->configuration, content.candidate->node->status->node.id);
    const std::optional<Relocation> relocation =
        planner.choose_relocation(*volume, role, planner.get_separation_limits(*volume));
    if (!relocation) continue;
    relocation->destination->load.add_load(get_copy_load(*volume));
    clearance.evictions.emplace_back(volume, *relocation);
    excess_bytes -= static_cast<double>(volume->allocated_bytes);
  }
  for (const auto& [volume, relocation] : clearance.evictions)
    relocation.destination->load.remove_load(get_copy_load(*volume));
  return excess_bytes <= 0;
}

std::optional<Clearance> search_nodes(Planner& planner, const VolumeView& volume, const MemberNames& members, Role role,
                                      const PlacementLimits& limits, const std::set<VolumeId>& skipped) {
  double available_bytes = 0;
  for (Candidate& candidate : planner.get_placement().get_candidates())
    available_bytes += std::max(0.0, -NodeContent{&candidate}.compute_excess_bytes(0, limits.max_fill));
  if (available_bytes < static_cast<double>(volume.allocated_bytes)) return std::nullopt;

  std::vector<NodeContent> contents = list_node_contents(planner, volume.allocated_bytes, skipped);
  const auto compute_excess_bytes = [&](const NodeContent& content) {
    return content.compute_excess_bytes(volume.allocated_bytes, limits.max_fill);
  };
  std::ranges::sort(contents, {}, [&](const NodeContent& content) {
    return std::pair(compute_excess_bytes(content), content.candidate);
  });
  int attempt_count = 0;
  for (NodeContent& content : contents) {
    const PlacementLimits relaxed{limits.max_sharing_cost, std::numeric_limits<double>::max(), {&content.candidate, 1}};
    const std::optional<Relocation> relocation = planner.choose_relocation(volume, members, role, relaxed);
    if (!relocation) continue;
    Clearance clearance{.relocation = *relocation, .leaving_volumes = content.leaving_volumes};
    if (choose_evictions(planner, content, compute_excess_bytes(content), clearance)) return clearance;
    if (++attempt_count == kMaxAttemptCount) break;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Clearance> ClearanceSearch::find_clearance(const VolumeView& volume, const MemberNames& members,
                                                         Role role, const PlacementLimits& limits) {
  if (failure_count_ == kMaxFailureCount) return std::nullopt;
  std::optional<Clearance> clearance = search_nodes(planner_, volume, members, role, limits, used_volumes_);
  if (!clearance) {
    ++failure_count_;
    return std::nullopt;
  }
  for (const auto& [evicted, relocation] : clearance->evictions) used_volumes_.insert(evicted->configuration.volume);
  for (const VolumeView* leaving : clearance->leaving_volumes) used_volumes_.insert(leaving->configuration.volume);
  return clearance;
}

}  // namespace fhv
