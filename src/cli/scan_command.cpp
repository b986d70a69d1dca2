#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/fleet_output.h"
#include "fleet/scan.h"
#include "fleet/tenant_scope.h"
#include "orchestrator/json.h"

namespace fhv {
namespace {

Task<Status> run_scan(const Arguments& arguments, Transport& transport) {
  const FleetView view = co_await scan_fleet(
      transport, {.confirms_authority = true, .proves_absence = true, .timeout = arguments.get_duration("--timeout")});
  FHV_TRY(co_return, view.nodes.check_access());
  // An empty list would state an absence.
  if (const Status answered = view.nodes.require_any_answer(); !answered) {
    if (arguments.is_json) {
      Json document = format_error(answered.error());
      document.update(Json::parse(dump_scan(view)));
      print_json(document);
    }
    co_return answered;
  }
  if (arguments.is_json) {
    std::puts(dump_scan(view, arguments.get_text("--tenant")).c_str());
    co_return Status();
  }
  print_volumes(list_tenant_volumes(view, arguments.get_text("--tenant")), arguments.has_value("--shards"));
  if (const std::vector<std::string> names = view.nodes.list_unreachable(); !names.empty()) {
    print_line(fmt::format("Unreachable: {}{}", join_names(names, names.size()),
                           view.nodes.can_hide_all_members() ? " (they may hold volumes that are not listed)" : ""));
    print_line(describe_unresponsive_node(*view.nodes.find_node(names.front())));
  }
  co_return Status();
}

const Parameter kTimeoutParameter{.name = "--timeout",
                                  .help = "How long a node may take to answer",
                                  .type = ValueType::duration,
                                  .default_value = "2500ms"};

const Parameter kTenantParameter{.name = "--tenant", .help = "Only the volumes of this tenant"};

const CommandRegistration kScan({
    .name = "scan",
    .summary = "Ask every node for its records, and show each volume's owner and state",
    .parameters = {kTimeoutParameter, kShardsParameter, kTenantParameter},
    .run = run_with_transport<run_scan>,
});

const CommandRegistration kList({
    .name = "volume list",
    .summary = "List the volumes; the same as scan",
    .parameters = {kTimeoutParameter, kShardsParameter, kTenantParameter},
    .run = run_with_transport<run_scan>,
});

}  // namespace
}  // namespace fhv
