#include "orchestrator/json.h"

#include <atomic>
#include <nlohmann/json.hpp>
#include <thread>

#include "fleet/move.h"
#include "fleet/shards.h"
#include "fleet/tenant_scope.h"
#include "io/threads.h"
#include "orchestrator/drain_control.h"
#include "orchestrator/summary.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxListedCount = 100;
constexpr std::size_t kMinVolumesPerThread = 2000;
constexpr std::size_t kMaxThreadCount = 8;

Json format_configuration(const Configuration& configuration, std::string_view state) {
  const VolumeProperties& properties = configuration.properties;
  Json document = Json::object();
  document.get_ref<Json::object_t&>().reserve(24);  // Growing an ordered object copies its values.
  document["name"] = properties.name;
  document["kind"] = get_kind_name(properties.kind);
  document["generation"] = configuration.generation;
  document["state"] = state;
  document["owner"] = configuration.owner.name;
  document["mirror"] = configuration.mirror.name;
  document["witness"] = configuration.witness.name;
  document["id"] = format_id(configuration.volume.value);
  document["size"] = properties.size_bytes;
  document["tenant"] = properties.tenant;
  document["iops_limit"] = properties.iops_limit;
  document["bandwidth_limit"] = properties.bandwidth_limit;
  return document;
}

Json format_node(const NodeView& node) {
  const NodeStatus status = node.status.value_or(NodeStatus());
  Json document = {{"name", node.entry.name},
                   {"host", get_host_name(node.entry)},
                   {"rack", node.entry.rack},
                   {"address", node.entry.address},
                   {"state", get_node_state_name(node)},
                   {"reachable", node.status.has_value()},
                   {"error", node.status ? Json() : Json(node.error)}};
  const Json figures = {
      {"id", format_id(status.node.id.value)},
      {"version", get_version(status)},
      {"cordoned", status.intent.is_cordoned},
      {"draining", status.intent.is_draining},
      {"awaits_rebalance", node.awaits_rebalance},
      {"maintenance", status.intent.is_in_maintenance},
      {"is_slow", is_slow(status.intent)},
      {"slow_cause", is_slow(status.intent) ? Json(get_cause_name(status.intent.slowness.cause)) : Json()},
      {"drain_rate_limit", status.intent.drain_rate_limit},
      {"capacity_bytes", status.capacity_bytes},
      {"allocated_bytes", status.allocated_bytes},
      {"free_bytes", status.free_bytes},
      {"used_fraction", get_used_fraction(status)},
      {"provisioned_bytes", status.provisioned_bytes ? Json(*status.provisioned_bytes) : Json()},
      {"transfer_bytes_sent", status.transfer_bytes_sent},
      {"transfer_bytes_received", status.transfer_bytes_received},
      {"owner_count", status.owner_count},
      {"mirror_count", status.mirror_count},
      {"witness_count", status.witness_count},
      {"incoming_move_count", status.incoming_move_count},
      {"failover_count", status.failover_count}};
  for (const auto& [key, value] : figures.items()) document[key] = node.status ? value : Json();
  return document;
}

Json format_problems(const std::vector<VolumeProblem>& problems) {
  Json elements = Json::array();
  for (const VolumeProblem& problem : std::span(problems).first(std::min(problems.size(), kMaxListedCount))) {
    elements.push_back({{"name", problem.get_name()}, {"cause", problem.cause}});
  }
  return elements;
}

// `is_unknown` is about the generation of `volume.configuration` alone.
Json format_figures(const VolumeView& volume, bool is_unknown) {
  Json document = format_configuration(volume.configuration, get_state_name(volume.state));
  // The members of a generation that may be superseded are not presented as current.
  if (is_unknown) document["owner"] = document["mirror"] = document["witness"] = nullptr;
  document["allocated_bytes"] = volume.allocated_bytes;
  document["authoritative"] = volume.authoritative;
  document["complete_copies"] = is_unknown ? Json::array() : Json(volume.complete_copies);
  document["witness_confirmed"] = volume.is_witness_confirmed;
  document["needed_nodes"] = volume.needed_nodes;
  document["lost_writes"] = volume.lost_mutation_count;
  document["conflicting_nodes"] = volume.conflicting_nodes;
  document["damage"] = volume.damage.empty() ? Json() : Json(volume.damage);
  Json& interruptions = document["interruptions"] = Json::array();
  for (const auto& [generation, duration_us] : volume.interruptions) {
    interruptions.push_back({{"generation", generation}, {"milliseconds", static_cast<double>(duration_us) / 1000}});
  }
  document["move"] = volume.move ? format_move(*volume.move) : Json();
  return document;
}

std::string dump_shard(const VolumeView& shard) {
  return dump_json(format_figures(shard, shard.state == VolumeState::unknown));
}

// Joins the objects as text, so that a whole volume is formatted only once.
std::string dump_volume(const ShardSet& set) {
  const VolumeView& root = set.get_root();
  const std::string root_text = dump_shard(root);
  std::string text = set.get_shards().size() == 1
                         ? root_text
                         : dump_json(format_figures(set.merge_shards(), root.state == VolumeState::unknown));
  text.back() = ',';
  text += R"("shards":[)";
  for (const VolumeView* shard : set.get_shards()) {
    text +=
        fmt::format(R"({}{{"index":{},)", shard == &root ? "" : ",", get_shard_index(shard->configuration.properties));
    text.append(shard == &root ? root_text : dump_shard(*shard), 1);
  }
  return text + "]}";
}

}  // namespace

Json format_error(const Error& error) {
  const std::optional<VolumeStatus> status = get_refusal_status(error);
  return {{"error", get_error_name(error.code)},
          {"message", error.message},
          {"generation", status ? Json(status->configuration.generation) : Json()},
          {"state", status ? Json(get_state_name(status->state)) : Json()}};
}

Json format_status(const FleetView& view) { return format_status(view, summarize_fleet(view)); }

Json format_status(const FleetView& view, const FleetSummary& summary) {
  Json document = {{"node_count", view.nodes.size()},
                   {"node_counts", Json::object()},
                   {"volume_counts", Json::object()},
                   {"capacity_bytes", summary.capacity_bytes},
                   {"allocated_bytes", summary.allocated_bytes},
                   {"move_count", summary.move_count},
                   {"remaining_move_bytes", summary.remaining_move_bytes},
                   {"at_risk_count", summary.volumes_at_risk.size()},
                   {"single_copy_count", summary.single_copy_count},
                   {"at_risk", format_problems(summary.volumes_at_risk)},
                   {"shared_host_count", summary.shared_host_count},
                   {"shared_rack_count", summary.shared_rack_count},
                   {"complete", !view.nodes.can_hide_all_members()},
                   {"stalled_move_count", summary.stalled_moves.size()},
                   {"stalled_moves", format_problems(summary.stalled_moves)},
                   {"unreachable", view.nodes.list_unreachable()},
                   {"unlisted", summary.unlisted_nodes},
                   {"slow", Json::array()},
                   {"fullest_nodes", Json::array()},
                   {"racks", Json::array()}};
  for (const NodeView* node : summary.slow_nodes) document["slow"].push_back(node->entry.name);
  for (const auto& [state, names] : summary.nodes_by_state) document["node_counts"][std::string(state)] = names.size();
  for (std::size_t index = 0; index < summary.volume_counts.size(); ++index) {
    document["volume_counts"][std::string(get_state_name(static_cast<VolumeState>(index)))] =
        summary.volume_counts[index];
  }
  for (const NodeView* node :
       std::span(summary.fullest_nodes).first(std::min<std::size_t>(summary.fullest_nodes.size(), 10))) {
    document["fullest_nodes"].push_back(format_node(*node));
  }
  for (const auto& [name, rack] : summary.racks) {
    document["racks"].push_back({{"name", name},
                                 {"node_count", rack.node_count},
                                 {"unreachable_count", rack.unreachable_count},
                                 {"draining_count", rack.draining_count},
                                 {"capacity_bytes", rack.capacity_bytes},
                                 {"allocated_bytes", rack.allocated_bytes},
                                 {"role_count", rack.role_count}});
  }
  return document;
}

Json format_drain(const DrainStatus& status) {
  Json blocked = Json::array();
  for (const auto& [name, cause] : std::span(status.blocked).first(std::min(status.blocked.size(), kMaxListedCount))) {
    blocked.push_back({{"name", name}, {"cause", cause}});
  }
  return {{"state", get_state_name(status.state)},
          {"pending_count", status.pending_count},
          {"remaining_bytes", status.remaining_bytes},
          {"blocked_count", status.blocked.size()},
          {"blocked", std::move(blocked)},
          {"obstacle", status.obstacle ? Json() : Json(status.obstacle.error().message)}};
}

Json format_move(const MoveStatus& move) {
  return {
      {"id", format_move_id(move.plan)},     {"from", move.plan.source_name},     {"to", move.plan.destination_name},
      {"phase", get_phase_name(move.phase)}, {"copied_bytes", move.copied_bytes}, {"total_bytes", move.total_bytes},
      {"initiator", move.plan.initiator},    {"idle_ms", move.idle_ms},           {"last_error", move.last_error}};
}

Json format_volume(const FleetView& view, const VolumeView& root) {
  return Json::parse(dump_volume(ShardSet(view, root)));
}

std::string dump_scan(const FleetView& view, const std::string& tenant) {
  const std::vector<ShardSet> sets = list_tenant_volumes(view, tenant);
  std::vector<std::string> texts(sets.size());
  {
    // Formatting is a third of a large scan's CPU time, and cannot overlap the wait for unresponsive nodes.
    std::atomic<std::size_t> next_index = 0;
    const auto dump_volumes = [&] {
      for (std::size_t index = 0; (index = next_index++) < sets.size();) texts[index] = dump_volume(sets[index]);
    };
    const std::size_t thread_count =
        std::min({sets.size() / kMinVolumesPerThread, count_available_cpus(), kMaxThreadCount});
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < thread_count) threads.emplace_back(dump_volumes);
    dump_volumes();
  }
  const std::string suffix = fmt::format(R"(],"unreachable":{},"complete":{}}})",
                                         dump_json(view.nodes.list_unreachable()), !view.nodes.can_hide_all_members());
  std::string text = R"({"volumes":[)";
  std::size_t size = text.size() + suffix.size();
  for (const std::string& volume_text : texts) size += volume_text.size() + 1;
  text.reserve(size);
  for (const std::string& volume_text : texts) text.append(text.ends_with('[') ? "" : ",").append(volume_text);
  text += suffix;
  return text;
}

std::string dump_json(const Json& document) { return document.dump(-1, ' ', false, Json::error_handler_t::replace); }

Json format_moves(const FleetView& view) {
  std::vector<const VolumeView*> volumes;
  for (const auto& [id, volume] : view.volumes) {
    if (is_live(volume) && volume.move) volumes.push_back(&volume);
  }
  std::ranges::sort(volumes, std::greater(), [](const VolumeView* volume) {
    return std::pair(get_remaining_bytes(*volume->move), volume->move->plan.id);
  });
  Json moves = Json::array();
  for (const VolumeView* volume : volumes) {
    const VolumeProperties& properties = volume->configuration.properties;
    moves.push_back({{"volume", properties.name}, {"shard", get_shard_index(properties)}});
    moves.back().update(format_move(*volume->move));
  }
  return {{"moves", std::move(moves)}};
}

Json format_nodes(const NodeTable& nodes) {
  Json elements = Json::array();
  for (const NodeView& node : nodes) elements.push_back(format_node(node));
  return {{"nodes", std::move(elements)}};
}

Json format_history(const Configuration& configuration) {
  Json entries = Json::array();
  for (const HistoryEntry& entry : configuration.history) {
    entries.push_back({{"generation", entry.generation},
                       {"unix_ms", entry.unix_ms},
                       {"cause", get_cause_name(entry.cause)},
                       {"initiator", entry.initiator},
                       {"owner", entry.owner},
                       {"mirror", entry.mirror},
                       {"witness", entry.witness},
                       {"move_id", entry.move ? Json(format_id(entry.move.value)) : Json()}});
  }
  return {{"name", configuration.properties.name},
          {"shard", get_shard_index(configuration.properties)},
          {"history", std::move(entries)}};
}

Json format_record(const VolumeStatus& status) {
  Json document = format_configuration(status.configuration, get_state_name(status.state));
  document["shard"] = get_shard_index(status.configuration.properties);
  document["node"] = status.node.name;
  document["move"] = status.move ? format_move(*status.move) : Json();
  return document;
}

std::string_view get_node_state_name(const NodeView& node) {
  if (!node.status) return "unreachable";
  if (has_hung_disk(*node.status)) return "disk_hung";
  const NodeIntent& intent = node.status->intent;
  if (intent.is_in_maintenance) return "maintenance";
  if (intent.is_draining && count_roles(*node.status) + node.status->incoming_move_count == 0 &&
      node.status->allocated_bytes == 0)
    return "drained";
  if (intent.is_draining) return intent.is_drain_paused ? "drain_paused" : "draining";
  if (intent.is_cordoned) return "cordoned";
  return is_slow(intent) ? "slow" : "active";
}

}  // namespace fhv
