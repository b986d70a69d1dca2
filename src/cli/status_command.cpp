#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/scan.h"
#include "orchestrator/json.h"
#include "orchestrator/summary.h"

namespace fhv {
namespace {

// With at most three rows per list, the output fits a terminal of 24 lines at any fleet size.
constexpr std::size_t kMaxRowCount = 3;
constexpr std::size_t kMaxNameCount = 6;

void add_problems(std::vector<TableRow>& rows, std::string title, const std::vector<VolumeProblem>& problems,
                  bool is_partial) {
  const auto count = std::ranges::count_if(problems, [](const VolumeProblem& problem) { return problem.volume; });
  std::string total = fmt::format("{}{}", is_partial ? "at least " : "", count);
  if (count == 0) total = !problems.empty() ? "unknown" : (is_partial ? "none that is known" : "none");
  rows.push_back({std::move(title), std::move(total)});
  for (const VolumeProblem& problem : std::span(problems).first(std::min(problems.size(), kMaxRowCount))) {
    rows.push_back({"", fmt::format("{}: {}", problem.get_name(), problem.cause)});
  }
}

std::vector<std::string> list_version_counts(const NodeTable& nodes) {
  std::map<std::string_view, std::size_t> node_counts;
  for (const NodeView& node : nodes) {
    if (node.status) ++node_counts[get_version(*node.status)];
  }
  std::vector<std::string> texts;
  texts.reserve(node_counts.size());
  for (const auto& [version, count] : node_counts) texts.push_back(fmt::format("{} with version {}", count, version));
  return texts;
}

void print_summary(const FleetView& view) {
  const FleetSummary summary = summarize_fleet(view);
  std::vector<TableRow> rows = {
      {"Nodes", fmt::format("{} in {}", view.nodes.size(), format_count(summary.racks.size(), "rack"))}};
  for (const auto& [state, names] : summary.nodes_by_state) {
    if (state != "active" && state != "slow")
      rows.push_back({"", fmt::format("{} {}: {}", names.size(), state, join_names(names, kMaxNameCount))});
  }
  std::vector<std::string> slow_names;
  slow_names.reserve(summary.slow_nodes.size());
  for (const NodeView* node : summary.slow_nodes) {
    slow_names.push_back(fmt::format("{} ({} on host {})", node->entry.name,
                                     get_cause_name(node->status->intent.slowness.cause), get_host_name(node->entry)));
  }
  if (!slow_names.empty())
    rows.push_back({"", fmt::format("{} slow: {}", slow_names.size(), join_names(slow_names, kMaxRowCount))});
  if (!summary.unlisted_nodes.empty()) {
    rows.push_back({"", fmt::format("{} not in this cluster.toml: {}", summary.unlisted_nodes.size(),
                                    join_names(summary.unlisted_nodes, kMaxNameCount))});
  }
  std::vector<std::string> unused_names;
  for (const NodeView& node : view.nodes) {
    if (node.awaits_rebalance) unused_names.push_back(node.entry.name);
  }
  if (!unused_names.empty()) {
    rows.push_back({"", fmt::format("{} with a new disk, unused until 'fhv rebalance': {}", unused_names.size(),
                                    join_names(unused_names, kMaxNameCount))});
  }
  const auto unresponsive_node = std::ranges::find_if(view.nodes, [](const NodeView& node) { return !node.status; });
  if (unresponsive_node != view.nodes.end()) rows.push_back({"", describe_unresponsive_node(*unresponsive_node)});
  if (const std::vector<std::string> counts = list_version_counts(view.nodes); counts.size() > 1) {
    rows.push_back({"", fmt::format("{}", fmt::join(counts, ", "))});
  }
  std::vector<std::string> volume_counts;
  for (std::size_t index = 0; index < summary.volume_counts.size(); ++index) {
    if (index > 0 && summary.volume_counts[index] == 0) continue;
    volume_counts.push_back(
        fmt::format("{} {}", summary.volume_counts[index], get_state_name(static_cast<VolumeState>(index))));
  }
  rows.push_back({"Volumes", fmt::format("{}", fmt::join(volume_counts, ", "))});
  const bool is_partial = view.nodes.can_hide_all_members();
  rows.push_back({"Space", fmt::format("{} allocated of {}", format_size(summary.allocated_bytes),
                                       format_size(summary.capacity_bytes))});
  rows.push_back(
      {"Moves", fmt::format("{}, {} to copy", summary.move_count, format_size(summary.remaining_move_bytes))});
  if (summary.single_copy_count > 0) {
    rows.push_back({"One copy", fmt::format("{}, which one more failure would lose; listed first",
                                            format_count(summary.single_copy_count, "volume"))});
  }
  add_problems(rows, "At risk", summary.volumes_at_risk, is_partial);
  add_problems(rows, "Stalled", summary.stalled_moves, is_partial);
  for (std::size_t index = 0; index < std::min(summary.fullest_nodes.size(), kMaxRowCount); ++index) {
    const NodeView& node = *summary.fullest_nodes[index];
    rows.push_back({index == 0 ? "Fullest" : "",
                    fmt::format("{} in {}: {:.0f}% used, {} allocated, {} free", node.entry.name, node.entry.rack,
                                100 * get_used_fraction(*node.status), format_size(node.status->allocated_bytes),
                                format_size(node.status->free_bytes))});
  }
  print_table({}, rows);
}

Task<Status> run_status(const Arguments& arguments, Transport& transport) {
  const FleetView view = co_await scan_fleet(transport, {.proves_absence = true});
  FHV_TRY(co_return, view.nodes.check_access());
  if (arguments.is_json) {
    print_json(format_status(view));
  } else {
    print_summary(view);
  }
  co_return Status();
}

const CommandRegistration kStatus({
    .name = "status",
    .summary = "Summarize the fleet on one screen: volumes at risk, stalled moves and the fullest nodes",
    .run = run_with_transport<run_status>,
});

}  // namespace
}  // namespace fhv
