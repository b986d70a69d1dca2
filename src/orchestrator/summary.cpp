#include "orchestrator/summary.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/metric_collector.h"
#include "base/metrics.h"
#include "orchestrator/json.h"
#include "placement/placement.h"

namespace fhv {
namespace {

std::string_view describe_absence(const Member& member, const NodeTable& nodes) {
  const NodeView* node = nodes.find_node(member.name);
  if (node == nullptr) return "not in cluster.toml";
  return node->status ? "erased" : "unreachable";
}

std::string describe_incomplete_mirror(const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  if (is_witness_displaced(configuration) && configuration.displacement->is_planned) {
    return fmt::format("incomplete during the maintenance of {}", configuration.witness.name);
  }
  const std::uint64_t missing_bytes = get_backfill_bytes(volume);
  if (missing_bytes == 0) return "incomplete";
  return fmt::format("incomplete, with {}% of the data",
                     100 * (volume.allocated_bytes - missing_bytes) / volume.allocated_bytes);
}

// Returns why one more failure could lose the volume's data or its I/O, or an empty string.
std::string describe_risk(const VolumeView& volume, const NodeTable& nodes) {
  const Configuration& configuration = volume.configuration;
  // A handoff passes through outdated and sealed records.
  const bool is_moving = volume.state == VolumeState::moving;
  if (!volume.conflicting_nodes.empty()) {
    return fmt::format("CONFLICT: another history has writes on {}; see `fhv volume accept-loss`",
                       fmt::join(volume.conflicting_nodes, ", "));
  }
  if (volume.lost_mutation_count > 0) {
    return fmt::format("STOPPED: both copies of {} writes are lost; see `fhv volume accept-loss`",
                       volume.lost_mutation_count);
  }
  if (volume.state == VolumeState::unknown)
    return fmt::format("unknown without {}", fmt::join(volume.needed_nodes, ", "));
  for (const Role role : {Role::owner, Role::mirror, Role::witness}) {
    const Member& member = get_member(configuration, role);
    const RecordSummary* record = find_record(volume, member.id);
    std::string condition;
    const NodeStatus* status = nodes.find_status(member);
    if (status == nullptr) {
      condition = describe_absence(member, nodes);
    } else if (has_hung_disk(*status)) {
      condition = fmt::format("on a disk that has hung for {} s", status->disk_stall_ms / 1000);
    } else if (record == nullptr || record->generation != configuration.generation) {
      if (!is_moving) condition = "outdated";
    } else if ((record->state == LocalState::recovering && !is_moving) || record->state == LocalState::catching_up) {
      condition = get_state_name(record->state);
    } else if (is_copy(role) && std::ranges::count(volume.complete_copies, member.name) == 0) {
      condition = role == Role::mirror ? describe_incomplete_mirror(volume) : "incomplete";
    }
    if (!condition.empty()) return fmt::format("{} {} is {}", get_role_name(role), member.name, condition);
  }
  return volume.damage;
}

// The two closest members of a volume.
struct MemberPair {
  Proximity proximity = Proximity::different_racks;
  Role first = Role::none;
  Role second = Role::none;
};

MemberPair find_closest_members(const Configuration& configuration, const Topology& topology) {
  MemberPair closest;
  for (const auto& [first, second] :
       {std::pair(Role::owner, Role::mirror), {Role::owner, Role::witness}, {Role::mirror, Role::witness}}) {
    const Proximity proximity =
        topology.get_proximity(get_member(configuration, first).name, get_member(configuration, second).name);
    if (proximity > closest.proximity) closest = {proximity, first, second};
  }
  return closest;
}

std::string describe_sharing(const Configuration& configuration, const MemberPair& pair, const NodeTable& nodes) {
  const std::string& name = get_member(configuration, pair.first).name;
  const NodeView* node = nodes.find_node(name);
  const NodeEntry entry = node != nullptr ? node->entry : NodeEntry{name};
  return fmt::format("{} {} and {} {} share {}", get_role_name(pair.first), name, get_role_name(pair.second),
                     get_member(configuration, pair.second).name,
                     pair.proximity == Proximity::same_host ? "host " + get_host_name(entry) : "rack " + entry.rack);
}

// Returns why the move makes no progress, or an empty string. A queued move waits its turn and is not stalled.
std::string describe_stall(const MoveStatus& move, const NodeTable& nodes) {
  if (!nodes.get_status(move.plan.destination_name))
    return fmt::format("destination {} is unreachable", move.plan.destination_name);
  const Result<NodeStatus> source = nodes.get_status(move.plan.source_name);
  if (source && source->intent.is_drain_paused) return {};
  if (move.idle_ms < kStallThresholdMs || (move.phase == MovePhase::queued && move.last_error.empty())) return {};
  if (move.phase == MovePhase::ready && !move.plan.hands_off_when_ready) {
    return fmt::format("waits for a handoff by {}", move.plan.initiator);
  }
  return fmt::format("no progress for {} s{}{}", move.idle_ms / 1000, move.last_error.empty() ? "" : ": ",
                     move.last_error);
}

void add_node(FleetSummary& summary, const NodeView& node) {
  RackSummary& rack = summary.racks[node.entry.rack];
  summary.nodes_by_state[get_node_state_name(node)].push_back(node.entry.name);
  if (node.is_unlisted) summary.unlisted_nodes.push_back(node.entry.name);
  ++rack.node_count;
  if (!node.status) {
    ++rack.unreachable_count;
    return;
  }
  const NodeStatus& status = *node.status;
  if (is_slow(status.intent)) summary.slow_nodes.push_back(&node);
  rack.draining_count += status.intent.is_draining ? 1 : 0;
  rack.capacity_bytes += status.capacity_bytes;
  rack.allocated_bytes += status.allocated_bytes;
  rack.role_count += count_roles(status);
  summary.capacity_bytes += status.capacity_bytes;
  summary.allocated_bytes += status.allocated_bytes;
  summary.fullest_nodes.push_back(&node);
}

// True if at most one node that answers has the volume's older data. A restarted copy is not reported as complete
// before its next generation, and a backfill source can replace the owner (R12).
bool has_single_copy(const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  const auto holds_data = [&](const RecordSummary& record) {
    if (std::ranges::count(volume.complete_copies, record.node.name) > 0) return true;
    if (std::ranges::count(configuration.backfill_sources, record.node.id, &Member::id) > 0) return record.has_data;
    const Role role = find_role(configuration, record.node.id);
    const bool was_complete = role == Role::owner || (role == Role::mirror && configuration.backfill_sources.empty());
    return was_complete && (record.state != LocalState::attached || record.generation < configuration.generation);
  };
  return std::ranges::count_if(volume.records, holds_data) < 2;
}

auto get_severity(const VolumeProblem& problem) {
  const VolumeView& volume = *problem.volume;
  return std::tuple(!has_single_copy(volume) && volume.lost_mutation_count == 0, volume.state != VolumeState::unknown,
                    volume.lost_mutation_count == 0, volume.complete_copies.size(),
                    problem.sharing != Proximity::different_racks, problem.sharing == Proximity::same_rack,
                    std::string_view(volume.configuration.properties.name));
}

// Reports the most severe of the problems of one volume's shards, if there is any.
void add_worst_problem(std::vector<VolumeProblem>& reported, const std::vector<VolumeProblem>& problems,
                       std::size_t shard_count) {
  if (problems.empty()) return;
  VolumeProblem& worst = reported.emplace_back(*std::ranges::min_element(problems, {}, get_severity));
  if (shard_count == 1) return;
  worst.cause = fmt::format("shard {}: {} ({} of {} shards)", get_shard_index(worst.volume->configuration.properties),
                            worst.cause, problems.size(), shard_count);
}

void add_volume(FleetSummary& summary, const ShardSet& set, const NodeTable& nodes, const Topology& topology) {
  ++summary.volume_counts.at(std::to_underlying(set.get_worst_state()));
  std::vector<VolumeProblem> risks;
  std::vector<VolumeProblem> stalls;
  Proximity proximity = Proximity::different_racks;
  for (const VolumeView* shard : set.get_shards()) {
    if (!is_reported(*shard)) {
      risks.push_back({shard, "no node reported it"});
      continue;
    }
    const MemberPair closest = find_closest_members(shard->configuration, topology);
    proximity = std::max(proximity, closest.proximity);
    if (std::string cause = describe_risk(*shard, nodes); !cause.empty()) {
      risks.push_back({shard, std::move(cause)});
    } else if (closest.proximity != Proximity::different_racks) {
      risks.push_back({shard, describe_sharing(shard->configuration, closest, nodes), closest.proximity});
    }
    if (!shard->move) continue;
    ++summary.move_count;
    summary.remaining_move_bytes += get_remaining_bytes(*shard->move);
    if (std::string cause = describe_stall(*shard->move, nodes); !cause.empty())
      stalls.push_back({shard, std::move(cause)});
  }
  const auto is_exposed = [](const VolumeProblem& risk) { return has_single_copy(*risk.volume); };
  summary.single_copy_count += std::ranges::any_of(risks, is_exposed) ? 1 : 0;
  summary.shared_host_count += proximity == Proximity::same_host ? 1 : 0;
  summary.shared_rack_count += proximity == Proximity::same_rack ? 1 : 0;
  add_worst_problem(summary.volumes_at_risk, risks, set.get_shards().size());
  add_worst_problem(summary.stalled_moves, stalls, set.get_shards().size());
}

// Unlike the series of base/metrics.h, these disappear with the node that they describe.
class GaugeWriter {
 public:
  void start_family(std::string_view name, std::string_view help) {
    name_ = name;
    append_family_header(text, name, "gauge", help);
  }
  void add_series(const std::string& labels, std::uint64_t value) {
    text += labels.empty() ? fmt::format("{} {}\n", name_, value) : fmt::format("{}{{{}}} {}\n", name_, labels, value);
  }
  void add_gauge(std::string_view name, std::string_view help, std::uint64_t value) {
    start_family(name, help);
    add_series("", value);
  }
  template <typename ValueFunction>
  void add_node_gauge(const NodeTable& nodes, std::string_view name, std::string_view help, ValueFunction get_value) {
    start_family(name, help);
    for (const NodeView& node : nodes) {
      if (node.status) add_series(format_node_labels(node), get_value(*node.status));
    }
  }
  static std::string format_node_labels(const NodeView& node) {
    return format_metric_label("node", node.entry.name) + "," + format_metric_label("rack", node.entry.rack);
  }

  std::string text;

 private:
  std::string_view name_;
};

}  // namespace

FleetSummary summarize_fleet(const FleetView& view) {
  FleetSummary summary;
  Topology topology;
  for (const NodeView& node : view.nodes) {
    add_node(summary, node);
    topology.add_node(node.entry);
  }
  summary.volumes = list_shard_sets_and_degraded_claims(view);
  for (const ShardSet& set : summary.volumes) add_volume(summary, set, view.nodes, topology);
  std::ranges::sort(summary.volumes_at_risk, {}, get_severity);
  if (view.nodes.can_hide_all_members()) {
    summary.volumes_at_risk.insert(
        summary.volumes_at_risk.begin(),
        {.cause = fmt::format("{} of {} nodes are unreachable, and may hold volumes that are not counted",
                              view.nodes.list_unreachable().size(), view.nodes.size())});
  }
  std::ranges::sort(summary.stalled_moves, {}, get_severity);
  std::ranges::sort(summary.fullest_nodes, std::greater(), [](const NodeView* node) {
    return std::pair(std::lround(100 * get_used_fraction(*node->status)), node->status->allocated_bytes);
  });
  return summary;
}

std::uint64_t get_remaining_bytes(const MoveStatus& move) {
  return move.total_bytes - std::min(move.total_bytes, move.copied_bytes);
}

double get_used_fraction(const NodeStatus& status) {
  return 1 - static_cast<double>(status.free_bytes) /
                 static_cast<double>(std::max<std::uint64_t>(get_usable_bytes(status), 1));
}

std::string format_fleet_metrics(const FleetView& view) {
  const FleetSummary summary = summarize_fleet(view);
  GaugeWriter writer;
  writer.start_family("fhv_fleet_volumes", "Volumes by state");
  for (std::size_t index = 0; index < summary.volume_counts.size(); ++index) {
    writer.add_series(format_metric_label("state", get_state_name(static_cast<VolumeState>(index))),
                      summary.volume_counts[index]);
  }
  writer.add_gauge("fhv_fleet_volumes_at_risk",
                   "Volumes with a member that is unreachable, hung, outdated or incomplete, or shares a rack",
                   summary.volumes_at_risk.size());
  writer.add_gauge("fhv_fleet_volumes_with_single_copy", "Volumes that the loss of one more disk would destroy",
                   summary.single_copy_count);
  writer.add_gauge("fhv_fleet_volumes_sharing_host", "Volumes with two members on one host", summary.shared_host_count);
  writer.add_gauge("fhv_fleet_volumes_sharing_rack", "Volumes on three hosts with two members in one rack",
                   summary.shared_rack_count);
  writer.add_gauge("fhv_fleet_view_incomplete", "Whether the unreachable nodes may hold volumes that are not counted",
                   view.nodes.can_hide_all_members() ? 1 : 0);
  const auto has_lost_writes = [](const VolumeProblem& problem) {
    return problem.volume != nullptr && problem.volume->lost_mutation_count > 0;
  };
  writer.add_gauge("fhv_fleet_volumes_with_lost_writes", "Volumes that refuse I/O because both copies lost writes",
                   std::ranges::count_if(summary.volumes_at_risk, has_lost_writes));
  const auto is_damaged = [](const ShardSet& set) {
    return std::ranges::any_of(set.get_shards(), [](const VolumeView* shard) { return !shard->damage.empty(); });
  };
  writer.add_gauge("fhv_fleet_volumes_damaged", "Volumes with differing copies, a lost sector or a blocked restore",
                   std::ranges::count_if(summary.volumes, is_damaged));
  writer.add_gauge("fhv_fleet_moves", "Moves in progress", summary.move_count);
  writer.add_gauge("fhv_fleet_stalled_moves", "Moves that make no progress", summary.stalled_moves.size());
  writer.add_gauge("fhv_fleet_move_remaining_bytes", "Bytes that the moves in progress have yet to copy",
                   summary.remaining_move_bytes);
  writer.start_family("fhv_fleet_node_up", "Whether the node answers the orchestrator");
  for (const NodeView& node : view.nodes) writer.add_series(GaugeWriter::format_node_labels(node), node.status ? 1 : 0);
  writer.add_node_gauge(view.nodes, "fhv_fleet_node_capacity_bytes", "The node's capacity",
                        std::mem_fn(&NodeStatus::capacity_bytes));
  writer.add_node_gauge(view.nodes, "fhv_fleet_node_free_bytes", "Space that new content may use",
                        std::mem_fn(&NodeStatus::free_bytes));
  writer.add_node_gauge(view.nodes, "fhv_fleet_node_allocated_bytes", "Bytes in the node's copies",
                        std::mem_fn(&NodeStatus::allocated_bytes));
  writer.add_node_gauge(view.nodes, "fhv_fleet_node_roles", "Volumes of which the node is owner, mirror or witness",
                        count_roles);
  writer.add_node_gauge(view.nodes, "fhv_fleet_node_draining", "Whether the node is being drained",
                        [](const NodeStatus& status) { return status.intent.is_draining ? 1 : 0; });
  writer.add_node_gauge(view.nodes, "fhv_fleet_node_slow", "Whether the node is marked as much slower than its peers",
                        [](const NodeStatus& status) { return is_slow(status.intent) ? 1 : 0; });
  std::map<NodeId, std::uint64_t> move_counts;
  for (const auto& [id, volume] : view.volumes) {
    if (!volume.move) continue;
    for (const Role role : {Role::owner, Role::mirror, Role::witness})
      ++move_counts[get_member(volume.configuration, role).id];
  }
  writer.add_node_gauge(view.nodes, "fhv_fleet_node_moves", "Moves of the volumes of which the node is a member",
                        [&](const NodeStatus& status) { return move_counts[status.node.id]; });
  return writer.text;
}

}  // namespace fhv
