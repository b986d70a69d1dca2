// The routes that take nodes out of service: /api/v1/drains and /api/v1/maintenance.

#include "base/log.h"
#include "base/try.h"
#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "fleet/maintenance.h"
#include "fleet/peer_drains.h"
#include "fleet/scan.h"
#include "orchestrator/api.h"
#include "orchestrator/drain_control.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxRunningDrainCount = 16;  // Each holds the records of the whole fleet in memory.
constexpr Duration kEndCheckInterval = 1s;

struct DrainTarget {
  std::string label;
  std::vector<NodeEntry> nodes;
  std::string rack;  // Empty for another scope, as is `host`.
  std::string host;
};

Result<DrainTarget> find_target(Transport& transport, const ApiRequest& request) {
  const std::string& scope = request.parameters[0];
  const std::string& name = request.parameters[1];
  if (scope != "rack" && scope != "host" && scope != "node") {
    return make_error(ErrorCode::not_found, "scope {:?} is not rack, host or node", scope);
  }
  const std::string rack = scope == "rack" ? name : "";
  const std::string host = scope == "host" ? name : "";
  FHV_TRY_VALUE(
      return, nodes,
            select_nodes(transport, rack, scope == "node" ? std::vector{name} : std::vector<std::string>(), host));
  return DrainTarget{fmt::format("{} {}", scope, name), std::move(nodes), rack, host};
}

Task<> confirm_admission(Future<Done> reported, Future<Status> admitted) {
  co_await reported;
  admitted.set_value({});
}

// Yields true if one of `nodes` answers without the intent of a drain, and no other node stores its drain.
Task<bool> has_node_in_service(Transport& transport, const std::vector<NodeEntry>& nodes) {
  std::set<std::string> names = get_node_names(nodes);
  if (check_drain_intents(co_await query_nodes(transport, nodes), names)) co_return false;
  // The peers' drain ends after the node has stored the intent, so the node is queried last.
  const NodeTable fleet = co_await query_nodes(transport, transport.list_nodes());
  for (const std::string& name : list_draining_peers(fleet)) names.erase(name);
  co_return !check_drain_intents(co_await query_nodes(transport, nodes), names);
}

// Sets `admitted` once the intent is stored or the drain is refused. The flags are those of RequestedDrain.
Task<> run_drain(Transport& transport, DrainTarget target, std::optional<std::uint64_t> rate_limit,
                 bool allows_shared_rack, Future<Status> admitted, bool& is_running, bool& is_complete) {
  const Future<Done> reported;
  TaskScope scope;
  scope.spawn(confirm_admission(reported, admitted));
  const Status status = co_await drain_nodes(
      transport, target.nodes, rate_limit, [&](const Progress&) { reported.set_value({}); }, allows_shared_rack);
  // A refusal is reported as progress too, but arrives here before confirm_admission can resume.
  admitted.set_value(status);
  log_message(LogLevel::info, "drain of {}: {}", target.label, status ? "complete" : status.error().message);
  is_running = false;
  if (!status) co_return;
  is_complete = true;
  while (!co_await has_node_in_service(transport, target.nodes)) co_await sleep_for(kEndCheckInterval);
  is_complete = false;
}

Task<Result<ApiReply>> change_maintenance(Transport& transport, const ApiRequest& request, bool is_enabled) {
  FHV_TRY_VALUE(co_return, target, find_target(transport, request));
  FHV_TRY(co_return, co_await check_coverage(transport, target.nodes, target.rack, target.host));
  FHV_TRY(co_return, co_await set_maintenance(transport, target.nodes, is_enabled));
  co_return ApiReply{dump_json(format_nodes(co_await query_nodes(transport, target.nodes)))};
}

}  // namespace

ApiHandler::Response ApiHandler::put_maintenance(ApiRequest& request) {
  FHV_TRY(co_return, FieldReader::from_body(request.body).finish());
  co_return co_await change_maintenance(transport_, request, true);
}

ApiHandler::Response ApiHandler::delete_maintenance(ApiRequest& request) {
  FHV_TRY(co_return, request.query.finish());
  co_return co_await change_maintenance(transport_, request, false);
}

ApiHandler::Response ApiHandler::put_drain(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, target, find_target(transport_, request));
  FieldReader body = FieldReader::from_body(request.body);
  const std::optional<std::uint64_t> rate_limit = body.read_size("rate_limit");
  const bool allows_shared_rack = body.read_flag("allow_shared_rack").value_or(false);
  FHV_TRY(co_return, body.finish());
  const auto is_other_running = [&](const auto& entry) {
    return entry.second.is_running && entry.first != target.label;
  };
  if (std::cmp_greater_equal(std::ranges::count_if(drains_, is_other_running), kMaxRunningDrainCount)) {
    co_return make_error(ErrorCode::busy, "{} drains are already in progress", kMaxRunningDrainCount);
  }
  FHV_TRY(co_return, check_drain_is_settled(target.label));
  // A new task adopts the moves of its predecessor, as a repeated command does. A refusal leaves that one running.
  auto predecessor = drains_.extract(target.label);
  RequestedDrain& drain = drains_[target.label];
  const Future<Status> admitted = drain.admitted;
  drain.scope.spawn(
      run_drain(transport_, target, rate_limit, allows_shared_rack, admitted, drain.is_running, drain.is_complete));
  if (const Status status = co_await admitted; !status) {
    if (remove_drain(target.label)) drains_.insert(std::move(predecessor));
    co_return std::unexpected(status.error());
  }
  std::vector<std::string> names;
  names.reserve(target.nodes.size());
  for (const NodeEntry& node : target.nodes) names.push_back(node.name);
  co_return ApiReply{dump_json({{"nodes", names}}), 202};
}

ApiHandler::Response ApiHandler::get_drain(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, target, find_target(transport_, request));
  const auto drain = drains_.find(target.label);
  const bool is_running = drain != drains_.end() && drain->second.is_admitted() && drain->second.is_running;
  std::set<std::string> last_seen_names = list_last_seen_draining(reconciler_);
  // Such a drain can have seen the intents later than the reconciler's last probe.
  if (drain != drains_.end() && drain->second.is_complete) last_seen_names.merge(get_node_names(target.nodes));
  FHV_TRY_VALUE(co_return, status,
                co_await inspect_drain(transport_, std::move(target.nodes), std::move(last_seen_names), is_running));
  co_return ApiReply{dump_json(format_drain(status))};
}

ApiHandler::Response ApiHandler::patch_drain(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, target, find_target(transport_, request));
  FieldReader body = FieldReader::from_body(request.body);
  const std::optional<bool> is_paused = body.read_flag("paused");
  const std::optional<std::uint64_t> rate_limit = body.read_size("rate_limit");
  FHV_TRY(co_return, body.finish());
  if (!is_paused && !rate_limit)
    co_return make_error(ErrorCode::invalid_argument, "one of the keys paused and rate_limit is required");
  FHV_TRY(co_return, co_await check_coverage(transport_, target.nodes, target.rack, target.host));
  FHV_TRY_VALUE(co_return, nodes,
                co_await change_drain_settings(transport_, target.nodes, target.label, is_paused, rate_limit));
  co_return ApiReply{dump_json(format_nodes(nodes))};
}

ApiHandler::Response ApiHandler::delete_drain(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, target, find_target(transport_, request));
  FHV_TRY(co_return, request.query.finish());
  FHV_TRY(co_return, co_await check_coverage(transport_, target.nodes, target.rack, target.host));
  FHV_TRY(co_return, remove_drain(target.label));
  FHV_TRY_VALUE(co_return, move_count, co_await cancel_existing_drain(transport_, target.nodes, target.label));
  co_return ApiReply{dump_json({{"aborted_move_count", move_count}})};
}

Status ApiHandler::check_drain_is_settled(const std::string& label) const {
  const auto drain = drains_.find(label);
  if (drain == drains_.end() || drain->second.admitted.is_ready()) return {};
  return make_error(ErrorCode::busy, "the drain of {} is being started", label);
}

Status ApiHandler::remove_drain(const std::string& label) {
  FHV_TRY(return, check_drain_is_settled(label));
  drains_.erase(label);
  return {};
}

}  // namespace fhv
