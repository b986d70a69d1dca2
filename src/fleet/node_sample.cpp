#include "fleet/node_sample.h"

#include <ranges>

#include "placement/registrars.h"

namespace fhv {
namespace {

// True if over a third of the registrars are unresponsive, restarted or drained. A rack's outage stays below that in
// most fleets, so it does not make every creator contact every node. A rebuild then still has a quorum.
bool has_impaired_roster(const NodeTable& nodes, const NameRoster& roster) {
  const std::size_t impaired_count = std::ranges::count_if(roster.registrars, [&](const Member& registrar) {
    const NodeView* node = nodes.find_node(registrar.name);
    return node != nullptr &&
           (!node->status || node->status->node != registrar || (has_drain(*node) && count_roles(*node->status) == 0));
  });
  return 3 * impaired_count > roster.registrars.size();
}

// True if the fleet has grown by enough hosts for half as many registrars again.
bool has_outgrown_roster(const std::vector<NodeEntry>& entries, const NameRoster& roster) {
  const std::size_t grown_count = roster.registrars.size() * 3 / 2;
  if (grown_count > kMaxRegistrarCount) return false;
  std::vector<NodeView> nodes;
  nodes.reserve(entries.size());
  for (const NodeEntry& entry : entries) nodes.push_back({entry, NodeStatus{.name_index = NameIndexStatus()}});
  return choose_registrars(nodes, {}).size() >= grown_count;
}

bool may_hold_name(const VolumeView& volume) {
  return !volume.configuration.is_deleted && !has_only_former_members(volume);
}

}  // namespace

std::set<std::string> draw_node_names(std::vector<NodeEntry> entries, std::size_t node_count) {
  for (std::size_t index = 1; index < entries.size(); ++index)
    std::swap(entries[index], entries[draw_random() % (index + 1)]);
  std::map<std::string, std::size_t> counts_by_host;
  std::map<std::pair<std::size_t, std::string_view>, std::size_t> counts_by_rack;
  std::vector<std::tuple<std::size_t, std::size_t, std::size_t>> ranks;
  ranks.reserve(entries.size());
  for (const NodeEntry& entry : entries) {
    const std::size_t index_on_host = counts_by_host[get_host_name(entry)]++;
    ranks.emplace_back(index_on_host, counts_by_rack[{index_on_host, entry.rack}]++, ranks.size());
  }
  std::ranges::sort(ranks);
  std::set<std::string> names;
  for (const std::size_t index : ranks | std::views::take(node_count) | std::views::elements<2>)
    names.insert(entries[index].name);
  return names;
}

std::set<std::string> list_other_names(Transport& transport, const std::set<std::string>& node_names) {
  std::set<std::string> names;
  for (NodeEntry& entry : transport.list_nodes()) {
    if (!node_names.contains(entry.name)) names.insert(std::move(entry.name));
  }
  return names;
}

Task<Result<std::optional<NodeSample>>> query_node_sample(Transport& transport, std::size_t node_count,
                                                          ScanOptions options) {
  const std::vector<NodeEntry> entries = transport.list_nodes();
  if (node_count + kMaxRegistrarCount >= entries.size()) co_return std::nullopt;
  std::set<std::string> names = draw_node_names(entries, node_count);
  NameRoster roster = co_await discover_roster(transport, {names.begin(), names.end()});
  if (roster.epoch == 0 || has_outgrown_roster(entries, roster)) co_return std::nullopt;

  const auto registrar_names = std::views::transform(roster.registrars, &Member::name);
  names.insert(registrar_names.begin(), registrar_names.end());
  names.insert(options.required_nodes.begin(), options.required_nodes.end());
  options.skipped_nodes = list_other_names(transport, names);
  FleetView view = co_await scan_fleet(transport, options);
  if (has_impaired_roster(view.nodes, roster)) {
    // The scan may not have waited for slow registrars.
    options.required_nodes.insert(registrar_names.begin(), registrar_names.end());
    view = co_await scan_fleet(transport, options);
  }
  const NameIndexStatus index_status = view.nodes.get_name_index_status();
  if (index_status.is_rebuilding) co_return make_error(ErrorCode::busy, "the name index is being rebuilt");
  if (index_status.chosen_epoch > roster.epoch)
    co_return make_error(ErrorCode::busy, "a node sent an outdated roster of the name index");
  if (index_status.promise > roster.epoch || has_impaired_roster(view.nodes, roster) ||
      std::ranges::any_of(std::views::values(view.volumes), may_hold_name))
    co_return std::nullopt;

  const QueryNamesRequest request{roster, std::move(options.names)};
  const Result<NameEntries> registered = co_await query_names(transport, request);
  if (!registered || !registered->empty()) co_return std::nullopt;
  co_return NodeSample{std::move(view.nodes), std::move(roster)};
}

}  // namespace fhv
