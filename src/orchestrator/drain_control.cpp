#include "orchestrator/drain_control.h"

#include "base/try.h"
#include "fleet/intent.h"
#include "fleet/scan.h"

namespace fhv {
namespace {

// True also if a cancellation was interrupted before it had aborted every move.
bool may_be_draining(const FleetView& view, const std::string& node_name) {
  const Result<NodeStatus> status = view.nodes.get_status(node_name);
  return !status || status->intent.is_draining || std::ranges::any_of(view.volumes, [&](const auto& entry) {
    const std::optional<MoveStatus>& move = entry.second.move;
    return move && move->plan.initiator == kDrainInitiator && move->plan.source_name == node_name;
  });
}

// Counts the members from the volumes' records, since an unreachable node reports no roles. Returns the number of
// volumes that are blocked permanently.
std::size_t add_pending_volumes(DrainStatus& status, const FleetView& view, const Plan& plan,
                                const std::set<std::string>& names) {
  std::map<VolumeId, const PendingVolume*> pending_by_id;
  for (const PendingVolume& pending : plan.pending) pending_by_id[pending.volume] = &pending;
  std::map<VolumeId, bool> is_permanent_by_root;  // True while that holds for all of its pending shards.
  for (const auto& [id, volume] : view.volumes) {
    const Configuration& configuration = volume.configuration;
    const std::uint64_t copy_count = names.count(configuration.owner.name) + names.count(configuration.mirror.name);
    if (!is_live(volume) || (copy_count == 0 && !names.contains(configuration.witness.name))) continue;
    const bool is_leaving = volume.move && names.contains(volume.move->plan.source_name);
    const std::uint64_t byte_count = copy_count * volume.allocated_bytes;
    status.remaining_bytes += byte_count - std::min(byte_count, is_leaving ? volume.move->copied_bytes : 0);
    const auto pending = pending_by_id.find(id);
    const bool is_blocked = pending != pending_by_id.end() && !pending->second->cause.empty();
    if (is_blocked) add_blocked_volume(status.blocked, volume, pending->second->cause);
    is_permanent_by_root.try_emplace(get_root_id(configuration), true).first->second &=
        is_blocked && pending->second->is_permanent;
  }
  status.pending_count += is_permanent_by_root.size();
  return std::ranges::count_if(is_permanent_by_root, [](const auto& entry) { return entry.second; });
}

}  // namespace

std::string_view get_state_name(DrainState state) {
  static constexpr std::array kNames = {"none", "draining", "paused", "blocked", "drained"};
  return kNames.at(std::to_underlying(state));
}

DrainStatus describe_drain(const FleetView& view, const Plan& plan, const std::vector<NodeEntry>& nodes,
                           bool is_requested) {
  std::set<std::string> names;
  std::vector<NodeIntent> intents;
  for (const NodeEntry& node : nodes) {
    names.insert(node.name);
    if (const Result<NodeStatus> status = view.nodes.get_status(node.name)) intents.push_back(status->intent);
  }
  DrainStatus status;
  const std::size_t permanent_count = add_pending_volumes(status, view, plan, names);
  if (intents.empty() ? !is_requested : !std::ranges::all_of(intents, &NodeIntent::is_draining)) return status;
  if (status.pending_count == 0) {
    status.obstacle = check_hidden_volumes(view, nodes);
    status.state = status.obstacle ? DrainState::drained : DrainState::blocked;
  } else if (!intents.empty() && std::ranges::all_of(intents, &NodeIntent::is_drain_paused)) {
    status.state = DrainState::paused;
  } else {
    status.state = permanent_count == status.pending_count ? DrainState::blocked : DrainState::draining;
  }
  return status;
}

Task<Result<DrainStatus>> inspect_drain(Transport& transport, std::vector<NodeEntry> nodes, bool is_requested) {
  const DryRun dry_run = co_await preview_drain(transport, nodes, false);
  FHV_TRY(co_return, dry_run.view.nodes.require_any_answer());
  DrainStatus status = describe_drain(dry_run.view, dry_run.plan, nodes, is_requested);
  if (status.state == DrainState::none) {
    status.obstacle = dry_run.admission.status;
    status.blocked.insert(status.blocked.end(), dry_run.admission.blocked.begin(), dry_run.admission.blocked.end());
  }
  // The plan also waits for volumes that have left the nodes, but still depend on their data.
  if (status.state == DrainState::drained && !dry_run.plan.pending.empty()) {
    status.state = DrainState::draining;
    status.pending_count = dry_run.plan.pending.size();
  }
  co_return status;
}

Task<Result<NodeTable>> change_drain_settings(Transport& transport, std::vector<NodeEntry> nodes, std::string label,
                                              std::optional<bool> is_paused, std::optional<std::uint64_t> rate_limit) {
  const NodeTable current = co_await query_nodes(transport, nodes);
  FHV_TRY(co_return, current.require_any_answer());
  std::erase_if(nodes, [&](const NodeEntry& node) {
    const Result<NodeStatus> status = current.get_status(node.name);
    return !status || !status->intent.is_draining;
  });
  if (nodes.empty())
    co_return make_error(ErrorCode::wrong_state, "no drain of {} is in progress on a reachable node", label);
  NodeTable changed =
      co_await set_intent(transport, nodes, {.is_drain_paused = is_paused, .drain_rate_limit = rate_limit});
  FHV_TRY(co_return, require_answers(changed));
  FHV_TRY(co_return, require_answers(current));
  co_return changed;
}

Task<Result<std::size_t>> cancel_existing_drain(Transport& transport, std::vector<NodeEntry> nodes, std::string label) {
  const FleetView view = co_await scan_fleet(transport, {.includes_residual = false});
  if (std::ranges::none_of(nodes, [&](const NodeEntry& node) { return may_be_draining(view, node.name); })) {
    co_return make_error(ErrorCode::wrong_state, "no drain of {} is in progress", label);
  }
  co_return co_await cancel_drain(transport, std::move(nodes));
}

}  // namespace fhv
