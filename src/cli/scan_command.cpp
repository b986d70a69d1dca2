#include <cstdio>
#include <nlohmann/json.hpp>

#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "orchestrator/json.h"

namespace fhv {
namespace {

constexpr std::size_t kVerifyConcurrency = 16;

TableRow make_volume_row(const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  const std::uint64_t size_bytes = configuration.properties.size_bytes;
  TableRow row = {configuration.properties.name, std::string(get_kind_name(configuration.properties.kind)),
                  size_bytes == 0 ? "-" : format_size(size_bytes), std::to_string(configuration.generation),
                  std::string(get_state_name(volume.state))};
  if (volume.state == VolumeState::unknown) {
    row.insert(row.end(), {"-", "-", "-", "-", "-", "needs " + join_names(volume.needed_nodes)});
  } else {
    row.insert(row.end(), {configuration.owner.name, configuration.mirror.name, configuration.witness.name,
                           format_size(volume.allocated_bytes), join_names(volume.complete_copies),
                           volume.move ? describe_move(*volume.move) : ""});
  }
  return row;
}

Task<Status> run_scan(const Arguments& arguments, Transport& transport) {
  const FleetView view =
      co_await scan_fleet(transport, {.confirms_authority = true, .timeout = arguments.get_duration("--timeout")});
  if (arguments.is_json) {
    std::puts(dump_scan(view).c_str());
    co_return Status();
  }
  std::vector<TableRow> rows;
  for (const VolumeView* volume : list_live_volumes(view)) rows.push_back(make_volume_row(*volume));
  print_table(
      {"NAME", "KIND", "SIZE", "GENERATION", "STATE", "OWNER", "MIRROR", "WITNESS", "ALLOCATED", "COMPLETE", "DETAIL"},
      rows);
  if (const std::vector<std::string> names = view.nodes.list_unreachable(); !names.empty()) {
    print_line(fmt::format("Unreachable: {}{}", join_names(names, names.size()),
                           view.nodes.can_hide_volume() ? " (they may hold volumes that are not listed)" : ""));
    print_line(describe_silence(*view.nodes.find_node(names.front())));
  }
  co_return Status();
}

Task<Result<std::vector<Configuration>>> select_volumes(Transport& transport, const std::vector<std::string>& names) {
  if (names.empty()) co_return co_await list_volumes(transport);
  std::vector<Configuration> configurations;
  for (const std::string& name : names) {
    const Result<LocatedVolume> located = co_await find_volume(transport, name);
    if (!located) co_return std::unexpected(located.error());
    configurations.push_back(located->get_configuration());
  }
  co_return configurations;
}

Task<> verify_remaining(Transport& transport, const std::vector<Configuration>& volumes, std::size_t& next_index,
                        std::vector<Result<VerifyReply>>& results) {
  while (next_index < volumes.size()) {
    const std::size_t index = next_index++;
    results[index] = co_await verify_volume(transport, volumes[index]);
  }
}

Task<Status> run_verify(const Arguments& arguments, Transport& transport) {
  const Result<std::vector<Configuration>> volumes = co_await select_volumes(transport, arguments.get_list("NAME"));
  if (!volumes) co_return std::unexpected(volumes.error());
  std::vector<Result<VerifyReply>> results(volumes->size());
  std::size_t next_index = 0;
  TaskScope workers;
  for (std::size_t count = 0; count < kVerifyConcurrency; ++count) {
    workers.spawn(verify_remaining(transport, *volumes, next_index, results));
  }
  co_await workers.join();

  Json elements = Json::array();
  std::vector<TableRow> rows;
  std::map<std::string, std::size_t> counts;
  for (std::size_t index = 0; index < results.size(); ++index) {
    const Result<VerifyReply>& reply = results[index];
    const std::string& name = (*volumes)[index].properties.name;
    const std::string detail = reply ? reply->difference : reply.error().message;
    const std::string outcome = !reply ? "unverified" : (detail.empty() ? "equal" : "different");
    const std::uint64_t compared_bytes = reply ? reply->compared_bytes : 0;
    ++counts[outcome];
    elements.push_back({{"name", name}, {"result", outcome}, {"compared_bytes", compared_bytes}, {"detail", detail}});
    rows.push_back({name, outcome, format_size(compared_bytes), detail});
  }
  if (arguments.is_json) {
    print_json({{"volumes", std::move(elements)}});
  } else {
    print_table({"NAME", "RESULT", "COMPARED", "DETAIL"}, rows);
  }
  if (counts["equal"] == results.size()) co_return Status();
  co_return make_error(ErrorCode::corrupt, "of {} volumes, {} have copies that differ and {} could not be compared",
                       results.size(), counts["different"], counts["unverified"]);
}

const Parameter kTimeoutParameter{.name = "--timeout",
                                  .help = "How long a node may take to answer",
                                  .type = ValueType::duration,
                                  .default_value = "2500ms"};

const CommandRegistration kScan({
    .name = "scan",
    .summary = "Ask every node for its records, and show each volume's owner and state",
    .parameters = {kTimeoutParameter},
    .run = run_with_transport<run_scan>,
});

const CommandRegistration kList({
    .name = "volume list",
    .summary = "List the volumes; the same as scan",
    .parameters = {kTimeoutParameter},
    .run = run_with_transport<run_scan>,
});

const CommandRegistration kVerify({
    .name = "verify",
    .summary = "Compare the two copies of volumes while they serve; exit 1 unless all are equal",
    .parameters = {{.name = "NAME", .help = "The volumes; all by default", .is_repeated = true}},
    .run = run_with_transport<run_verify>,
});

}  // namespace
}  // namespace fhv
