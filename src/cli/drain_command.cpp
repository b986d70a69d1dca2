#include <deque>
#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "orchestrator/drain_control.h"
#include "orchestrator/drain_estimate.h"
#include "orchestrator/draining_peers.h"
#include "orchestrator/json.h"
#include "orchestrator/operations.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

// A cause is printed once it has lasted this long, since most end with the next generation change.
constexpr Duration kCauseDelay = 2s;
constexpr Duration kRateWindow = 10s;
constexpr std::size_t kDryRunRowCount = 10;

class ProgressPrinter {
 public:
  ProgressObserver make_observer() {
    return [this](const Progress& progress) { show_progress(progress); };
  }

  // `summary` is a past participle and its object.
  Status print_outcome(const Arguments& arguments, const Status& status, const std::string& summary) {
    line_.clear();
    const Duration elapsed = get_time() - start_time_;
    Json document = status ? Json::object() : format_error(status.error());
    document.update({{"volume_count", last_.volume_count},
                     {"moved_bytes", last_.total_bytes - last_.remaining_bytes},
                     {"seconds", std::chrono::duration<double>(elapsed).count()},
                     {"missing_bytes", last_.missing_bytes},
                     {"shared_rack_count", last_.shared_rack_count},
                     {"blocked", Json::array()}});
    for (const auto& [name, cause] : last_.blocked) document["blocked"].push_back({{"name", name}, {"cause", cause}});
    if (status || arguments.is_json) {
      print_result(arguments.is_json, document,
                   fmt::format("{}: {}, {} in {}", summary, format_count(last_.volume_count, "volume"),
                               format_size(last_.total_bytes), format_duration(elapsed)));
    }
    if (status && !arguments.is_json && last_.shared_rack_count > 0) {
      print_line(fmt::format("At risk: {} of them with two members in a shared rack; see 'fhv status'",
                             last_.shared_rack_count));
    }
    return status;
  }

 private:
  struct Cause {
    std::string text;
    Instant print_time;
  };

  void show_progress(const Progress& progress) {
    const std::uint64_t copied_bytes = progress.total_bytes - progress.remaining_bytes;
    samples_.emplace_back(get_time(), copied_bytes);
    while (samples_.front().first < get_time() - kRateWindow) samples_.pop_front();
    last_ = progress;
    std::map<std::string, Cause> previous = std::exchange(causes_, {});
    for (const auto& [name, text] : progress.blocked) {
      Cause& cause = causes_[name] =
          previous[name].text == text ? previous[name] : Cause{text, get_time() + kCauseDelay};
      if (get_time() < cause.print_time) continue;
      line_.print_note(fmt::format("{} is blocked: {}", name, text));
      cause.print_time = Instant::max();
    }
    if (!line_.is_due()) return;
    const auto [base_time, base_bytes] = samples_.front();
    const double rate = static_cast<double>(copied_bytes - std::min(copied_bytes, base_bytes)) /
                        std::chrono::duration<double>(get_time() - base_time + 1ms).count();
    std::string time_left;
    if (rate >= 1) {
      // The mean rate includes the hosts that have finished, so alone it would hide a late one.
      const double seconds =
          std::max(static_cast<double>(progress.remaining_bytes) / rate, progress.remaining_seconds.value_or(0));
      time_left = fmt::format(", {} left", format_duration(static_cast<std::int64_t>(std::min(1e9, seconds)) * 1s));
    }
    line_.show(fmt::format("{}/{} volumes, {} of {}, {}/s{}, {} blocked",
                           progress.volume_count - progress.pending_count, progress.volume_count,
                           format_size(copied_bytes), format_size(progress.total_bytes),
                           format_size(static_cast<std::uint64_t>(rate)), time_left, progress.blocked.size()));
  }

  ProgressLine line_;
  Instant start_time_ = get_time();
  Progress last_;
  std::deque<std::pair<Instant, std::uint64_t>> samples_;  // Copied bytes within kRateWindow, oldest first.
  std::map<std::string, Cause> causes_;
};

void print_first_rows(std::vector<TableRow> rows, bool prints_all) {
  if (rows.empty()) return;
  const std::size_t omitted_count = prints_all ? 0 : rows.size() - std::min(rows.size(), kDryRunRowCount);
  rows.resize(rows.size() - omitted_count);
  print_line("");
  print_table({"VOLUME", "BYTES", "ACTION"}, rows);
  if (omitted_count > 0) print_line(fmt::format("... and {} more; --verbose lists them", omitted_count));
}

// Adds the estimate to `document`, and returns its lines for people.
std::vector<std::string> describe_estimate(const Arguments& arguments, const DryRun& dry_run, Json& document) {
  const double link_rate = static_cast<double>(arguments.get_number("--link-rate")) / 8;
  const PlanEstimate estimate =
      estimate_plan(dry_run.view, dry_run.plan, link_rate, static_cast<double>(arguments.get_number("--rate-limit")));
  document.update({{"move_count", estimate.move_count},
                   {"destination_host_count", estimate.destination_host_count},
                   {"expected_seconds", estimate.seconds},
                   {"bottleneck", estimate.bottleneck}});
  if (estimate.move_count == 0) return {};
  const auto duration = std::chrono::duration<double>(std::min(estimate.seconds, 1e9));
  return {fmt::format("Moves: {} to {}; witness changes and others: {}", format_count(estimate.move_count, "volume"),
                      format_count(estimate.destination_host_count, "host"),
                      dry_run.plan.actions.size() - estimate.move_count),
          fmt::format("Expected time: {} on links of {} (--link-rate), set by {}",
                      format_duration(std::chrono::duration_cast<Duration>(duration)),
                      arguments.get_text("--link-rate"), estimate.bottleneck)};
}

Status print_dry_run(const Arguments& arguments, const DryRun& dry_run) {
  const bool is_json = arguments.is_json;
  FHV_TRY(return, dry_run.view.nodes.check_access());
  const DrainAdmission& admission = dry_run.admission;
  Json document = admission.status ? Json::object() : format_error(admission.status.error());
  document.update({{"actions", Json::array()}, {"blocked", Json::array()}, {"missing_bytes", admission.missing_bytes}});
  std::vector<TableRow> rows;
  std::uint64_t total_bytes = 0;
  for (const PlannedAction& action : dry_run.plan.actions) {
    const VolumeView& volume = dry_run.view.volumes.at(action.volume);
    const VolumeProperties& properties = volume.configuration.properties;
    const auto* seed = std::get_if<SeedRequest>(&action.request);
    const std::uint64_t byte_count = seed != nullptr ? volume.allocated_bytes : 0;
    total_bytes += byte_count;
    document["actions"].push_back({{"name", properties.name},
                                   {"shard", get_shard_index(properties)},
                                   {"action", action.description},
                                   {"from", seed != nullptr ? Json(seed->plan.source_name) : Json()},
                                   {"to", seed != nullptr ? Json(seed->plan.destination_name) : Json()},
                                   {"bytes", byte_count}});
    rows.push_back({get_display_name(properties), format_size(byte_count), action.description});
  }
  std::vector<BlockedVolume> blocked = admission.blocked;
  for (const PendingVolume& pending : dry_run.plan.pending) {
    if (!pending.cause.empty()) add_blocked_volume(blocked, dry_run.view.volumes.at(pending.volume), pending.cause);
  }
  std::vector<TableRow> blocked_rows;
  for (const auto& [name, cause] : blocked) {
    document["blocked"].push_back({{"name", name}, {"cause", cause}});
    blocked_rows.push_back({name, "-", "blocked: " + cause});
  }
  rows.insert(rows.begin(), blocked_rows.begin(), blocked_rows.end());
  document["total_bytes"] = total_bytes;
  const std::vector<std::string> unreachable = dry_run.view.nodes.list_unreachable();
  document["unreachable"] = unreachable;
  const std::vector<std::string> estimate_lines = describe_estimate(arguments, dry_run, document);
  print_result(is_json, document,
               fmt::format("Dry run: {}, {} to copy, {} blocked", format_count(document["actions"].size(), "action"),
                           format_size(total_bytes), format_count(document["blocked"].size(), "volume")));
  if (!is_json) {
    std::ranges::for_each(estimate_lines, print_line);
    if (!unreachable.empty()) print_line("Planned without the unreachable " + join_names(unreachable));
    print_first_rows(std::move(rows), arguments.has_value("--verbose"));
  }
  return admission.status ? dry_run.view.nodes.require_any_answer() : admission.status;
}

// Changes the settings of a drain in progress, without waiting for it.
Task<Status> adjust_drain(const Arguments& arguments, Transport& transport, std::vector<NodeEntry> nodes,
                          std::string label) {
  const bool is_paused = arguments.has_value("--pause");
  FHV_TRY_VALUE(co_return, changed,
                co_await change_drain_settings(transport, std::move(nodes), label, is_paused,
                                               arguments.find_number("--rate-limit")));
  print_result(arguments.is_json, format_nodes(changed),
               fmt::format("{} the drain of {}", is_paused ? "Paused" : "Resumed", label));
  co_return Status();
}

Task<Status> run_cancel(const Arguments& arguments, Transport& transport, std::vector<NodeEntry> nodes,
                        std::string label) {
  const Result<std::size_t> move_count = co_await cancel_existing_drain(transport, std::move(nodes), label);
  if (!move_count) co_return std::unexpected(move_count.error());
  print_result(arguments.is_json, {{"aborted_move_count", *move_count}},
               fmt::format("Cancelled the drain of {}, and aborted {}", label, format_count(*move_count, "move")));
  co_return Status();
}

Task<Status> run_drain(const Arguments& arguments, Transport& transport) {
  const std::string rack = arguments.get_text("--rack");
  const std::string host = arguments.get_text("--host");
  const bool allows_shared_rack = arguments.has_value("--allow-shared-rack");
  if (std::ranges::count(std::array{!rack.empty(), !host.empty(), arguments.has_value("--node")}, true) != 1)
    co_return make_error(ErrorCode::invalid_argument, "give one of --rack, --host and --node");
  const auto modes = {"--dry-run", "--pause", "--resume", "--cancel"};
  if (std::ranges::count_if(modes, [&](const char* mode) { return arguments.has_value(mode); }) > 1) {
    co_return make_error(ErrorCode::invalid_argument, "give at most one of --dry-run, --pause, --resume and --cancel");
  }
  const Result<std::vector<NodeEntry>> nodes = select_nodes(transport, rack, arguments.get_list("--node"), host);
  if (!nodes) co_return std::unexpected(nodes.error());
  std::string label = rack.empty() ? "host " + host : "rack " + rack;
  if (arguments.has_value("--node")) label = join_names(arguments.get_list("--node"));
  if (arguments.has_value("--dry-run")) {
    co_return print_dry_run(arguments, co_await preview_drain(transport, *nodes, allows_shared_rack));
  }
  // A new drain checks its selection against its own scans.
  if (arguments.has_value("--pause") || arguments.has_value("--resume") || arguments.has_value("--cancel"))
    FHV_TRY(co_return, co_await check_coverage(transport, *nodes, rack, host));
  if (arguments.has_value("--pause") || arguments.has_value("--resume"))
    co_return co_await adjust_drain(arguments, transport, *nodes, label);
  if (arguments.has_value("--cancel")) co_return co_await run_cancel(arguments, transport, *nodes, label);
  ProgressPrinter printer;
  const Status status = co_await drain_nodes(transport, *nodes, arguments.find_number("--rate-limit"),
                                             printer.make_observer(), allows_shared_rack);
  co_return printer.print_outcome(arguments, status, "Drained " + label);
}

Task<Status> run_rebalance(const Arguments& arguments, Transport& transport) {
  if (arguments.has_value("--dry-run") && arguments.has_value("--cancel"))
    co_return make_error(ErrorCode::invalid_argument, "give at most one of --dry-run and --cancel");
  if (arguments.has_value("--dry-run")) co_return print_dry_run(arguments, co_await preview_rebalance(transport));
  if (arguments.has_value("--cancel")) {
    const Result<std::size_t> move_count = co_await cancel_rebalance(transport);
    if (!move_count) co_return std::unexpected(move_count.error());
    if (*move_count == 0) co_return make_error(ErrorCode::wrong_state, "no move of a rebalance is in progress");
    print_result(arguments.is_json, {{"aborted_move_count", *move_count}},
                 fmt::format("Cancelled the rebalance, and aborted {}", format_count(*move_count, "move")));
    co_return Status();
  }
  FHV_TRY_VALUE(co_return, names, co_await enable_new_disks(transport, get_node_names(transport.list_nodes())));
  for (const std::string& name : names)
    ProgressLine().print_note(fmt::format("The drain of {} has ended, and its new disk takes roles", name));
  ProgressPrinter printer;
  const Status status =
      co_await rebalance_fleet(transport, arguments.get_number("--rate-limit"), printer.make_observer());
  co_return printer.print_outcome(arguments, status, "Rebalanced");
}

const Parameter kDryRunParameter{
    .name = "--dry-run", .help = "Print the plan and change nothing", .type = ValueType::flag};
const Parameter kVerboseParameter{
    .name = "--verbose", .help = "With --dry-run, list every action", .type = ValueType::flag};
const Parameter kLinkRateParameter{.name = "--link-rate",
                                   .help = "With --dry-run, the rate of each host's link, for the expected time",
                                   .type = ValueType::link_rate,
                                   .default_value = "10gbit"};

const CommandRegistration kDrain({
    .name = "drain",
    .summary = "Cordon a rack, a host or nodes, move every owner, mirror and witness off them, and wait",
    .parameters = {{.name = "--rack", .help = "The rack to empty"},
                   {.name = "--host", .help = "The host to empty"},
                   {.name = "--node", .help = "A node to empty", .is_repeated = true},
                   {.name = "--allow-shared-rack",
                    .help = "Put two members of a volume into one rack where too few racks are left",
                    .type = ValueType::flag},
                   kDryRunParameter,
                   kVerboseParameter,
                   kLinkRateParameter,
                   {.name = "--rate-limit",
                    .help = "Bytes per second moved off each node; 0 is unlimited. Also changes a drain in progress",
                    .type = ValueType::size},
                   {.name = "--pause", .help = "Pause the drain and return", .type = ValueType::flag},
                   {.name = "--resume", .help = "Resume the drain and return", .type = ValueType::flag},
                   {.name = "--cancel",
                    .help = "Abort the drain's moves and uncordon the nodes",
                    .type = ValueType::flag}},
    .run = run_with_transport<run_drain>,
});

const CommandRegistration kRebalance({
    .name = "rebalance",
    .summary = "Move copies from the fullest nodes to the emptiest, and wait",
    .parameters = {kDryRunParameter,
                   kVerboseParameter,
                   kLinkRateParameter,
                   {.name = "--rate-limit",
                    .help = "Bytes per second moved off each node; 0 is unlimited",
                    .type = ValueType::size},
                   {.name = "--cancel",
                    .help = "Abort the moves of a rebalance in progress, which ends it",
                    .type = ValueType::flag}},
    .run = run_with_transport<run_rebalance>,
});

}  // namespace
}  // namespace fhv
