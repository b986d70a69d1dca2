// The `node` commands that act on running nodes through the cluster.

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "fleet/maintenance.h"
#include "fleet/move.h"
#include "fleet/names.h"
#include "fleet/scan.h"
#include "orchestrator/draining_peers.h"
#include "orchestrator/json.h"

namespace fhv {
namespace {

void print_nodes(const NodeTable& nodes, bool is_json) {
  if (is_json) {
    print_json(format_nodes(nodes));
    return;
  }
  std::vector<TableRow> rows;
  for (const NodeView& node : nodes) {
    TableRow& row = rows.emplace_back(
        TableRow{node.entry.name, get_host_name(node.entry), node.entry.rack, std::string(get_node_state_name(node))});
    if (!node.status) continue;
    const NodeStatus& status = *node.status;
    row.insert(row.end(), {std::to_string(status.owner_count), std::to_string(status.mirror_count),
                           std::to_string(status.witness_count), format_size(status.allocated_bytes),
                           format_size(status.free_bytes), format_size(status.transfer_bytes_sent),
                           std::string(get_version(status))});
  }
  print_table({"NAME", "HOST", "RACK", "STATE", "OWNERS", "MIRRORS", "WITNESSES", "ALLOCATED", "FREE", "TRANSFER SENT",
               "VERSION"},
              rows);
  for (const NodeView& node : nodes) {
    if (!node.status) print_line(describe_unresponsive_node(node));
  }
}

Task<Status> run_list(const Arguments& arguments, Transport& transport) {
  const NodeTable nodes = co_await query_nodes(transport, transport.list_nodes());
  FHV_TRY(co_return, nodes.check_access());
  print_nodes(nodes, arguments.is_json);
  co_return Status();
}

Task<Result<NodeTable>> change_intent(const Arguments& arguments, Transport& transport, SetIntentRequest request) {
  if (!arguments.has_value("NODE") && !arguments.has_value("--rack") && !arguments.has_value("--host")) {
    co_return make_error(ErrorCode::invalid_argument, "give at least one NODE, --host HOST or --rack RACK");
  }
  Result<std::vector<NodeEntry>> entries =
      select_nodes(transport, arguments.get_text("--rack"), arguments.get_list("NODE"), arguments.get_text("--host"));
  if (!entries) co_return std::unexpected(std::move(entries.error()));
  FHV_TRY(co_return,
          co_await check_coverage(transport, *entries, arguments.get_text("--rack"), arguments.get_text("--host")));
  const bool ends_cordon = request.is_draining == false;
  if (ends_cordon) {
    NodeTable fleet = co_await query_nodes(transport, transport.list_nodes());
    FHV_TRY(co_return, co_await remove_draining_peers(transport, std::move(fleet), get_node_names(*entries)));
  }
  NodeTable nodes = co_await set_intent(transport, *entries, std::move(request));
  // The nodes that have answered serve again even if another one has not.
  if (ends_cordon) FHV_TRY(co_return, co_await confirm_return_to_service(transport, get_node_names(*entries)));
  if (Status status = require_answers(nodes); !status) co_return std::unexpected(std::move(status.error()));
  co_return nodes;
}

template <bool kIsCordoned>
Task<Status> run_cordon(const Arguments& arguments, Transport& transport) {
  SetIntentRequest request{.is_cordoned = true};
  if (!kIsCordoned) request = make_drain_cancellation();
  const Result<NodeTable> nodes = co_await change_intent(arguments, transport, request);
  if (!nodes) co_return std::unexpected(nodes.error());
  print_nodes(*nodes, arguments.is_json);
  co_return Status();
}

Task<Status> run_maintenance(const Arguments& arguments, Transport& transport) {
  const std::string host = arguments.get_text("--host");
  const std::string rack = arguments.get_text("--rack");
  if (int{!host.empty()} + int{!rack.empty()} + int{arguments.has_value("NODE")} != 1)
    co_return make_error(ErrorCode::invalid_argument, "give either NODE, --host HOST or --rack RACK");
  const std::string name = arguments.get_text("NODE") + host + rack;
  const Result<std::vector<NodeEntry>> entries = select_nodes(transport, rack, arguments.get_list("NODE"), host);
  if (!entries) co_return std::unexpected(entries.error());
  FHV_TRY(co_return, co_await check_coverage(transport, *entries, rack, host));
  ProgressLine progress;
  const Status status = co_await set_maintenance(
      transport, *entries, !arguments.has_value("--end"), [&](const std::vector<std::string>& pending_names) {
        progress.show(fmt::format("{}: waiting for {}: {}", name, format_count(pending_names.size(), "volume"),
                                  join_names(pending_names, 3)));
      });
  progress.clear();
  if (status) print_nodes(co_await query_nodes(transport, *entries), arguments.is_json);
  co_return status;
}

const char* describe_cross_check(const AffectedVolume& volume) {
  if (volume.is_cross_checked) return "yes";
  if (volume.surviving_copies.empty()) return "NO: no copy survives";
  return volume.may_lose_backfill ? "NO: the survivor may be incomplete" : "NO: the survivor may be outdated";
}

Task<Status> run_retire(const Arguments& arguments, Transport& transport) {
  const bool is_dry_run = arguments.has_value("--dry-run");
  RetirementAssertions assertions{.are_nodes_powered_off = arguments.has_value("--powered-off"),
                                  .is_inventory_current = arguments.has_value("--current-inventory"),
                                  .are_volumes_undeleted = arguments.has_value("--not-deleted"),
                                  .deleted_names = arguments.get_list("--deleted")};
  const Result<Retirement> retirement =
      co_await prepare_retirement(transport, arguments.get_list("NODE"), is_dry_run, std::move(assertions));
  if (!retirement) co_return std::unexpected(retirement.error());
  Json document = {{"retired_ids", Json::array()},
                   {"volumes", Json::array()},
                   {"dry_run", is_dry_run},
                   {"unreachable", retirement->missed_nodes},
                   {"unidentified", retirement->unidentified_names},
                   {"complete", !retirement->may_omit_volumes}};
  for (const NodeId id : retirement->node_ids) document["retired_ids"].push_back(format_id(id.value));
  std::vector<TableRow> rows;
  for (const AffectedVolume& volume : retirement->volumes) {
    document["volumes"].push_back({{"name", volume.name},
                                   {"generation", volume.generation},
                                   {"surviving_copies", volume.surviving_copies},
                                   {"cross_checked", volume.is_cross_checked},
                                   {"may_lose_backfill", volume.may_lose_backfill}});
    rows.push_back({volume.name, std::to_string(volume.generation), join_names(volume.surviving_copies),
                    describe_cross_check(volume)});
  }
  if (!arguments.is_json) print_table({"VOLUME", "GENERATION", "SURVIVING COPIES", "CROSS-CHECKED"}, rows);
  if (!is_dry_run) {
    if (Status status = co_await commit_retirement(transport, *retirement); !status) co_return status;
    if (const Status replaced = co_await replace_retired_registrars(transport); !replaced) {
      log_message(LogLevel::warning,
                  "the name index keeps retired registrars: {}. It tolerates fewer failures until an orchestrator or "
                  "'fhv volume create' rebuilds it while the remaining nodes answer",
                  replaced.error().message);
    }
  }
  std::string text =
      fmt::format("{} {}", is_dry_run ? "Would retire" : "Retired", join_names(arguments.get_list("NODE")));
  if (!retirement->assertion_check) {
    document["refusal"] = retirement->assertion_check.error().message;
    text = "Would be refused: " + retirement->assertion_check.error().message;
  }
  print_result(arguments.is_json, document, text);
  if (arguments.is_json) co_return Status();
  if (!retirement->unidentified_names.empty()) {
    print_line(fmt::format("NOT BANNED: no node knows the id of {}; erase such a node's disk before it runs again",
                           join_names(retirement->unidentified_names)));
  }
  if (retirement->may_omit_volumes)
    print_line("The name index cannot be read, so volumes whose members are all unreachable are not listed");
  co_return Status();
}

const std::vector<Parameter> kNodeSelection = {{.name = "NODE", .help = "The nodes", .is_repeated = true},
                                               {.name = "--host", .help = "Every node of this host"},
                                               {.name = "--rack", .help = "Every node of this rack"}};

const CommandRegistration kList({
    .name = "node list",
    .summary = "List the nodes with their roles and space",
    .run = run_with_transport<run_list>,
});

const CommandRegistration kCordon({
    .name = "node cordon",
    .summary = "Stop giving nodes new copies and witness roles",
    .parameters = kNodeSelection,
    .run = run_with_transport<run_cordon<true>>,
});

const CommandRegistration kUncordon({
    .name = "node uncordon",
    .summary = "Return cordoned or drained nodes to service",
    .parameters = kNodeSelection,
    .run = run_with_transport<run_cordon<false>>,
});

const CommandRegistration kMaintenance({
    .name = "node maintenance",
    .summary = "Rotate a node, a host or a rack out of its copies for a restart, or back in, and wait",
    .parameters = {{.name = "NODE", .help = "The node"},
                   {.name = "--host", .help = "Every node of this host"},
                   {.name = "--rack", .help = "Every node of this rack"},
                   {.name = "--end",
                    .help = "End the maintenance, and wait until the node has its roles back",
                    .type = ValueType::flag}},
    .run = run_with_transport<run_maintenance>,
});

const CommandRegistration kRetire({
    .name = "node retire",
    .summary = "Ban nodes that will never return, so that their volumes continue without them; irreversible",
    .parameters = {{.name = "NODE", .help = "The nodes", .is_required = true, .is_repeated = true},
                   {.name = "--dry-run", .help = "Only list the affected volumes", .type = ValueType::flag},
                   {.name = "--powered-off",
                    .help = "Assert that the nodes are stopped for good, and not only cut off",
                    .type = ValueType::flag},
                   {.name = "--current-inventory",
                    .help = "Assert that this cluster.toml lists every node of the fleet",
                    .type = ValueType::flag},
                   {.name = "--not-deleted",
                    .help = "Assert that no volume that --dry-run lists was deleted, except those given with --deleted",
                    .type = ValueType::flag},
                   {.name = "--deleted",
                    .help = "Discard the outdated copy of this volume, if the fleet shows it as deleted",
                    .is_repeated = true}},
    .run = run_with_transport<run_retire>,
});

}  // namespace
}  // namespace fhv
