#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/move.h"
#include "fleet/scan.h"
#include "orchestrator/draining_peers.h"
#include "orchestrator/json.h"

namespace fhv {
namespace {

Task<Status> list_moves(const Arguments& arguments, Transport& transport) {
  const FleetView view = co_await scan_fleet(transport, {.includes_residual = false});
  FHV_TRY(co_return, view.nodes.require_any_answer());
  if (arguments.is_json) {
    print_json(format_moves(view));
    co_return Status();
  }
  std::vector<TableRow> rows;
  for (const VolumeView* volume : list_live_volumes(view)) {
    if (!volume->move) continue;
    const MoveStatus& move = *volume->move;
    rows.push_back({get_display_name(volume->configuration.properties), format_move_id(move.plan),
                    move.plan.source_name, move.plan.destination_name, std::string(get_phase_name(move.phase)),
                    format_size(move.copied_bytes), format_size(move.total_bytes), move.plan.initiator,
                    move.last_error});
  }
  print_table({"VOLUME", "ID", "FROM", "TO", "PHASE", "COPIED", "TOTAL", "INITIATOR", "LAST ERROR"}, rows);
  co_return Status();
}

Task<Status> run_move(const Arguments& arguments, Transport& transport) {
  const std::string name = arguments.get_text("NAME");
  if (!arguments.has_value("--to")) {
    // `list` is not a subcommand, since it is also a valid volume name.
    if (name == "list") co_return co_await list_moves(arguments, transport);
    co_return make_error(ErrorCode::invalid_argument, "--to is required to move volume {:?}", name);
  }
  const std::set destination_names{arguments.get_text("--to")};
  FHV_TRY(co_return, co_await enable_requested_nodes(transport, destination_names));
  ProgressLine progress;
  std::string last_error;
  const auto show_progress = [&](const LocatedVolume& located) {
    const std::optional<MoveStatus>& move = located.get_volume().move;
    const NodeView* destination = located.view.nodes.find_node(arguments.get_text("--to"));
    if (destination != nullptr && !destination->status) {
      last_error = describe_unresponsive_node(*destination);
    } else if (move) {
      last_error = move->last_error;
    }
    progress.show(fmt::format("{}: {} {}", get_display_name(located.get_configuration().properties),
                              move ? describe_move(*move) : "waiting", last_error));
  };
  const Result<VolumeView> volume = co_await move_volume(transport,
                                                         {.volume_name = name,
                                                          .destination_name = arguments.get_text("--to"),
                                                          .source_name = arguments.get_text("--from"),
                                                          .generation = arguments.find_number("--generation"),
                                                          .is_offline = arguments.has_value("--offline"),
                                                          .initiator = get_initiator(),
                                                          .shard_index = arguments.find_number("--shard")},
                                                         show_progress);
  progress.clear();
  if (!volume && !last_error.empty()) progress.print_note(fmt::format("{}: last error: {}", name, last_error));
  if (!volume) co_return std::unexpected(volume.error());
  if (!arguments.is_json) {
    print_line("Moved " + describe_configuration(volume->configuration));
    co_return Status();
  }
  // Only an inspection confirms the authority, which the document lists.
  const Result<LocatedVolume> inspected = co_await inspect_volume(transport, name);
  print_json(inspected ? format_volume(inspected->view, inspected->get_volume()) : format_volume({}, *volume));
  co_return Status();
}

Task<Status> run_verb(const Arguments& arguments, Transport& transport) {
  const Result<VolumeStatus> status =
      co_await send_raw_verb(transport, {.verb = arguments.get_text("VERB"),
                                         .volume_name = arguments.get_text("NAME"),
                                         .node_name = arguments.get_text("--node"),
                                         .generation = arguments.get_number("--generation"),
                                         .destination_name = arguments.get_text("--to"),
                                         .source_name = arguments.get_text("--from"),
                                         .move_id = arguments.get_text("--move-id"),
                                         .initiator = get_initiator(),
                                         .shard_index = arguments.find_number("--shard").value_or(0)});
  if (!status) co_return std::unexpected(status.error());
  std::string line = fmt::format("{}; {} on {}", describe_configuration(status->configuration),
                                 get_state_name(status->state), status->node.name);
  if (status->move)
    line += fmt::format("; move {}: {}", format_move_id(status->move->plan), describe_move(*status->move));
  print_result(arguments.is_json, format_record(*status), line);
  co_return Status();
}

const CommandRegistration kMove({
    .name = "move",
    .summary = "Move one copy of a volume and wait, or list the moves in progress",
    .parameters =
        {{.name = "NAME", .help = "The volume; `list` without --to lists the moves", .is_required = true},
         {.name = "--to",
          .help = "The destination; naming the node of the other copy swaps the roles",
          .type = ValueType::node},
         {.name = "--from", .help = "The node whose copy moves; the owner by default", .type = ValueType::node},
         {.name = "--generation", .help = "Refuse the move under any other generation", .type = ValueType::integer},
         {.name = "--offline", .help = "Refuse I/O for the whole copy", .type = ValueType::flag},
         {.name = "--shard",
          .help = "The index of one shard; by default every shard with a copy on --from moves",
          .type = ValueType::integer}},
    .run = run_with_transport<run_move>,
});

const CommandRegistration kVerb({
    .name = "verb",
    .summary = "Send one raw verb to one node, once",
    .parameters =
        {{.name = "VERB",
          .help = "The verb",
          .is_required = true,
          .choices = {kRawVerbNames.begin(), kRawVerbNames.end()}},
         kVolumeParameter,
         {.name = "--node", .help = "The receiver", .is_required = true},
         {.name = "--generation", .help = "The expected generation", .type = ValueType::integer, .is_required = true},
         {.name = "--to",
          .help = "seed: the destination, if not the receiver; handoff: the mirror swaps the roles",
          .type = ValueType::node},
         {.name = "--from", .help = "seed: the node whose copy is replaced", .type = ValueType::node},
         {.name = "--move-id", .help = "Any text, or an id from scan; by default a new or the current move"},
         kShardParameter},
    .run = run_with_transport<run_verb>,
});

}  // namespace
}  // namespace fhv
