#include "orchestrator/dashboard_data.h"

#include <nlohmann/json.hpp>

#include "fleet/erasure.h"
#include "fleet/move.h"
#include "orchestrator/summary.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

constexpr std::size_t kPageSize = 8;

template <typename Element, typename Function>
Json format_page(const std::vector<Element>& elements, std::uint64_t requested_page, Function format_row) {
  const std::size_t page_count = std::max<std::size_t>(1, (elements.size() + kPageSize - 1) / kPageSize);
  const std::size_t page = std::min(requested_page, page_count - 1);
  Json rows = Json::array();
  for (std::size_t index = page * kPageSize; index < std::min(elements.size(), (page + 1) * kPageSize); ++index) {
    rows.push_back(format_row(elements[index]));
  }
  return {{"page", page},
          {"page_count", page_count},
          {"offset", page * kPageSize},
          {"count", elements.size()},
          {"rows", std::move(rows)}};
}

bool contains_ignoring_case(std::string_view text, std::string_view part) {
  const auto to_lower_case = [](unsigned char character) { return std::tolower(character); };
  return part.empty() || !std::ranges::search(text, part, {}, to_lower_case, to_lower_case).empty();
}

bool matches_search(const ShardSet& set, const std::string& text) {
  const VolumeProperties& properties = set.get_root().configuration.properties;
  if (contains_ignoring_case(properties.name, text) || contains_ignoring_case(properties.tenant, text)) return true;
  return std::ranges::any_of(set.get_shards(), [&](const VolumeView* shard) {
    const Configuration& configuration = shard->configuration;
    return configuration.owner.name == text || configuration.mirror.name == text ||
           configuration.witness.name == text || (shard->move && shard->move->plan.destination_name == text);
  });
}

bool has_reported_copy(const VolumeView* shard) {
  const Configuration& configuration = shard->configuration;
  return std::ranges::any_of(shard->records, [&](const RecordSummary& record) {
    return record.generation == configuration.generation && is_copy(find_role(configuration, record.node.id));
  });
}

// The members of a generation that may be superseded are null.
void add_members(Json& row, const VolumeView& shard) {
  for (const auto& [key, role] :
       {std::pair("owner", Role::owner), {"mirror", Role::mirror}, {"witness", Role::witness}})
    row[key] = shard.state != VolumeState::unknown ? Json(get_member(shard.configuration, role).name) : Json();
}

Json format_problem(const BlockedVolume& problem) { return {{"name", problem.name}, {"cause", problem.cause}}; }

Json format_volume_row(const ShardSet& set) {
  const VolumeView volume = set.merge_shards();
  const VolumeProperties& properties = volume.configuration.properties;
  Json row = {{"name", properties.name},
              {"kind", get_kind_name(properties.kind)},
              {"state", get_state_name(volume.state)},
              {"generation", volume.configuration.generation},
              {"size", properties.size_bytes},
              {"allocated_bytes",
               std::ranges::all_of(set.get_shards(), has_reported_copy) ? Json(volume.allocated_bytes) : Json()},
              {"shard_count", set.get_shards().size()}};
  add_members(row, set.get_root());
  return row;
}

Json format_shown_move(const MoveStatus& move, const NodeTable& nodes) {
  Json document = format_move(move);
  const Result<NodeStatus> source = nodes.get_status(move.plan.source_name);
  if (source && source->intent.is_drain_paused) document["phase"] = "paused";
  return document;
}

// The shards that move or are not attached are first.
Json format_shard_page(const ShardSet& set, std::uint64_t page, const NodeTable& nodes) {
  std::vector<const VolumeView*> shards(set.get_shards().begin(), set.get_shards().end());
  std::ranges::sort(shards, {}, [](const VolumeView* shard) {
    return std::pair(!shard->move && shard->state == VolumeState::attached,
                     get_shard_index(shard->configuration.properties));
  });
  return format_page(shards, page, [&](const VolumeView* shard) {
    Json row = {{"index", get_shard_index(shard->configuration.properties)},
                {"state", get_state_name(shard->state)},
                {"allocated_bytes", has_reported_copy(shard) ? Json(shard->allocated_bytes) : Json()},
                {"move", shard->move ? format_shown_move(*shard->move, nodes) : Json()}};
    add_members(row, *shard);
    return row;
  });
}

struct MoveRow {
  std::string_view volume_name;
  std::vector<const MoveStatus*> moves;  // One per moving shard.
  std::uint64_t remaining_bytes = 0;
};

// The volume with most bytes left is first.
std::vector<MoveRow> list_move_rows(const FleetSummary& summary, const std::string& search_text) {
  std::vector<MoveRow> rows;
  for (const ShardSet& set : summary.volumes) {
    MoveRow row{set.get_root().configuration.properties.name};
    for (const VolumeView* shard : set.get_shards()) {
      if (!shard->move) continue;
      row.moves.push_back(&*shard->move);
      row.remaining_bytes += get_remaining_bytes(*shard->move);
    }
    if (!row.moves.empty() && matches_search(set, search_text)) rows.push_back(std::move(row));
  }
  std::ranges::sort(rows, {}, [](const MoveRow& row) { return std::pair(~row.remaining_bytes, row.volume_name); });
  return rows;
}

Json format_move_row(const MoveRow& row, const NodeTable& nodes) {
  Json moves = Json::array();
  for (const MoveStatus* move : row.moves) moves.push_back(format_shown_move(*move, nodes));
  return {{"name", row.volume_name}, {"moves", std::move(moves)}};
}

}  // namespace

Json format_dashboard_drains(const Reconciler& reconciler, DrainConfirmations& confirmations) {
  const FleetView& view = reconciler.get_view();
  const std::set<std::string> last_seen_names = list_last_seen_draining(reconciler);
  const DrainMembers members = list_drain_members(view.nodes, last_seen_names);
  std::map<std::string, std::set<std::string>> names_by_rack;
  for (const NodeView& node : view.nodes) {
    if (members.contains(node.entry.name)) names_by_rack[node.entry.rack].insert(node.entry.name);
  }
  Json drains = Json::object();
  for (const auto& [rack, names] : names_by_rack) {
    DrainStatus drain = describe_drain(view, reconciler.get_plan(), names, members);
    if (drain.needs_end_check()) drain.apply_end_check(confirmations.get_result(view, {names, last_seen_names}));
    drains[rack] = format_drain(drain);
    drains[rack]["nodes"] = names;
    drains[rack]["permanently_blocked_count"] = drain.permanently_blocked.size();
    if (!drain.permanently_blocked.empty())
      drains[rack]["permanently_blocked"] = format_problem(drain.permanently_blocked.front());
  }
  return drains;
}

Json format_dashboard_maintenance(const Reconciler& reconciler) {
  Json names = Json::array();
  for (const NodeView& node : reconciler.get_view().nodes) {
    const NodeStatus* status = reconciler.find_last_status(node.entry.name);
    if (status != nullptr && status->intent.is_in_maintenance) names.push_back(node.entry.name);
  }
  return names;
}

Json format_dashboard(const FleetView& view, const DashboardQuery& query) {
  const FleetSummary summary = summarize_fleet(view);
  Json document = format_nodes(view.nodes);
  document["status"] = format_status(view, summary);
  document["retired"] = view.nodes.list_vacant_names();

  std::vector<BlockedVolume> problems;
  problems.reserve(summary.volumes_at_risk.size() + summary.stalled_moves.size());
  for (const VolumeProblem& risk : summary.volumes_at_risk)
    problems.push_back({std::string(risk.get_name()), risk.cause});
  for (const VolumeProblem& stall : summary.stalled_moves) {
    problems.push_back({std::string(stall.get_name()), "move stalled: " + stall.cause});
  }
  document["problems"] = format_page(problems, query.problem_page, format_problem);
  document["moves"] = format_page(list_move_rows(summary, query.search_text), query.move_page,
                                  [&](const MoveRow& row) { return format_move_row(row, view.nodes); });

  std::vector<const ShardSet*> matches;
  std::vector<const ShardSet*> attached_matches;  // Listed last.
  document["selected"] = nullptr;
  for (const ShardSet& set : summary.volumes) {
    if (matches_search(set, query.search_text))
      (set.get_worst_state() == VolumeState::attached ? attached_matches : matches).push_back(&set);
    if (set.get_root().configuration.properties.name != query.selected_name) continue;
    document["selected"] = format_volume_row(set);
    document["selected"]["shards"] = format_shard_page(set, query.shard_page, view.nodes);
  }
  matches.insert(matches.end(), attached_matches.begin(), attached_matches.end());
  document["volumes"] =
      format_page(matches, query.volume_page, [](const ShardSet* set) { return format_volume_row(*set); });
  return document;
}

}  // namespace fhv
