#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "fleet/resumption.h"
#include "orchestrator/json.h"

namespace fhv {
namespace {

Task<Status> run_skip(const Arguments& arguments, Transport& transport) {
  if (!arguments.has_value("NODE") && !arguments.has_value("--rack") && !arguments.has_value("--host"))
    co_return make_error(ErrorCode::invalid_argument, "give at least one NODE, --host HOST or --rack RACK");
  const bool is_dry_run = arguments.has_value("--dry-run");
  if (!is_dry_run && !arguments.has_value("--not-reverted")) {
    co_return make_error(ErrorCode::invalid_argument,
                         "a volume can lose writes unnoticed if one of its remaining members was started from a "
                         "snapshot of its machine: check that none was, and pass --not-reverted");
  }
  FHV_TRY_VALUE(
      co_return, entries,
      select_nodes(transport, arguments.get_text("--rack"), arguments.get_list("NODE"), arguments.get_text("--host")));
  FHV_TRY_VALUE(co_return, volumes, co_await resume_without_nodes(transport, get_node_names(entries), is_dry_run));
  const std::size_t blocked_count =
      std::ranges::count_if(volumes, [](const WaitingVolume& volume) { return !volume.obstacle.empty(); });
  Json document = {{"volumes", Json::array()}, {"dry_run", is_dry_run}};
  std::vector<TableRow> rows;
  for (const WaitingVolume& volume : volumes) {
    document["volumes"].push_back({{"name", volume.name},
                                   {"missing_node", volume.missing_name},
                                   {"obstacle", volume.obstacle.empty() ? Json() : Json(volume.obstacle)}});
    rows.push_back({volume.name, volume.missing_name, volume.obstacle.empty() ? "none" : volume.obstacle});
  }
  if (!arguments.is_json && !rows.empty()) print_table({"VOLUME", "MISSING", "OBSTACLE"}, rows);
  if (blocked_count > 0 && !is_dry_run) {
    co_return make_error(ErrorCode::unknown, "{} of {} did not resume; volume '{}': {}", blocked_count,
                         format_count(volumes.size(), "volume"), volumes.front().name, volumes.front().obstacle);
  }
  print_result(arguments.is_json, document,
               fmt::format("{} {}", is_dry_run ? "Would resume" : "Resumed",
                           format_count(volumes.size() - blocked_count, "volume")));
  co_return Status();
}

const CommandRegistration kSkip({
    .name = "node skip",
    .summary = "Resume the volumes that wait for nodes which have not returned from a power loss; the nodes may return",
    .parameters = {{.name = "NODE", .help = "The missing nodes", .is_repeated = true},
                   {.name = "--host", .help = "Every node of this host"},
                   {.name = "--rack", .help = "Every node of this rack"},
                   {.name = "--dry-run", .help = "Only list the waiting volumes", .type = ValueType::flag},
                   {.name = "--not-reverted",
                    .help = "Assert that no running node was started from a snapshot of its machine or disk",
                    .type = ValueType::flag}},
    .run = run_with_transport<run_skip>,
});

}  // namespace
}  // namespace fhv
