#include "orchestrator/drain_control.h"

#include "base/try.h"
#include "fleet/completeness.h"
#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "fleet/scan.h"
#include "io/partial_effect.h"
#include "orchestrator/draining_peers.h"

namespace fhv {
namespace {

constexpr Duration kRebuildTimeout = 5s;
constexpr Duration kRebuildPollInterval = 100ms;

// True also if a cancellation was interrupted before it had aborted every move.
bool may_be_draining(const FleetView& view, const std::string& node_name) {
  const Result<NodeStatus> status = view.nodes.get_status(node_name);
  return !status || status->intent.is_draining || std::ranges::any_of(view.volumes, [&](const auto& entry) {
    const std::optional<MoveStatus>& move = entry.second.move;
    return move && move->plan.initiator == kDrainInitiator && move->plan.source_name == node_name;
  });
}

bool needs_operator(const VolumeView& volume) {
  return volume.state == VolumeState::unknown ||
         (volume.move ? !volume.move->plan.hands_off_when_ready : volume.state == VolumeState::detached);
}

// Counts the members from the volumes' records, since an unreachable node reports no roles. Returns the number of
// volumes that are blocked until an operator acts.
std::size_t add_pending_volumes(DrainStatus& status, const FleetView& view, const Plan& plan,
                                const std::set<std::string>& names) {
  std::map<VolumeId, const PendingVolume*> pending_by_id;
  for (const PendingVolume& pending : plan.pending) pending_by_id[pending.volume] = &pending;
  std::map<VolumeId, bool> is_permanent_by_root;  // True while that holds for all of its pending shards.
  for (const auto& [id, volume] : view.volumes) {
    if (!depends_on_nodes(view, volume, names)) continue;
    const Configuration& configuration = volume.configuration;
    const std::uint64_t copy_count = names.count(configuration.owner.name) + names.count(configuration.mirror.name);
    const bool is_leaving = volume.move && names.contains(volume.move->plan.source_name);
    const std::uint64_t byte_count = copy_count * volume.allocated_bytes;
    status.remaining_bytes += byte_count - std::min(byte_count, is_leaving ? volume.move->copied_bytes : 0);
    const auto pending = pending_by_id.find(id);
    const bool is_blocked = pending != pending_by_id.end() && !pending->second->cause.empty();
    if (is_blocked) add_blocked_volume(status.blocked, volume, pending->second->cause);
    const bool is_permanent = is_blocked && (pending->second->is_permanent || needs_operator(volume));
    if (is_permanent) add_blocked_volume(status.permanently_blocked, volume, pending->second->cause);
    is_permanent_by_root.try_emplace(get_root_id(configuration), true).first->second &= is_permanent;
  }
  status.pending_count += is_permanent_by_root.size();
  return std::ranges::count_if(is_permanent_by_root, [](const auto& entry) { return entry.second; });
}

// True if a rebuild of the name index is running, or has ended since `nodes` answered.
Task<bool> has_index_rebuild(Transport& transport, const NodeTable& nodes) {
  std::vector<NodeEntry> answering_nodes;
  for (const NodeView& node : nodes) {
    if (node.status) answering_nodes.push_back(node.entry);
  }
  const NameIndexStatus status = (co_await query_nodes(transport, std::move(answering_nodes))).get_name_index_status();
  co_return status.is_rebuilding || status.chosen_epoch > nodes.get_name_index_status().chosen_epoch;
}

// A rebuild makes the name index unreadable for a moment, which must not show a finished drain as blocked.
Task<DryRun> preview_drain_after_rebuild(Transport& transport, const std::vector<NodeEntry>& nodes) {
  for (const Instant deadline = get_time() + kRebuildTimeout;; co_await sleep_for(kRebuildPollInterval)) {
    DryRun dry_run = co_await preview_drain(transport, nodes, false);
    if (!lacks_name_index(dry_run.view) || get_time() >= deadline) co_return dry_run;
    if (!co_await has_index_rebuild(transport, dry_run.view.nodes)) co_return dry_run;
  }
}

}  // namespace

std::string_view get_state_name(DrainState state) {
  static constexpr std::array kNames = {"none", "draining", "paused", "blocked", "drained"};
  return kNames.at(std::to_underlying(state));
}

void DrainStatus::apply_end_check(Status result) {
  obstacle = std::move(result);
  if (obstacle) {
    state = DrainState::drained;
  } else {
    state = obstacle.error().code == ErrorCode::busy ? DrainState::draining : DrainState::blocked;
  }
}

std::set<std::string> list_last_seen_draining(const Reconciler& reconciler) {
  std::set<std::string> names;
  for (const NodeView& node : reconciler.get_view().nodes) {
    const NodeStatus* status = reconciler.find_last_status(node.entry.name);
    if (status != nullptr && status->intent.is_draining) names.insert(node.entry.name);
  }
  return names;
}

DrainStatus describe_drain(const FleetView& view, const Plan& plan, const std::set<std::string>& node_names,
                           const DrainMembers& members) {
  DrainStatus status;
  const std::size_t permanent_count = add_pending_volumes(status, view, plan, node_names);
  bool is_paused = false;
  bool has_unpaused_role = false;
  for (const std::string& name : node_names) {
    if (!members.contains(name)) return status;
    const Result<NodeStatus> node = view.nodes.get_status(name);
    if (!node) continue;
    is_paused |= node->intent.is_drain_paused;
    has_unpaused_role |= !node->intent.is_drain_paused && count_roles(*node) > 0;
  }
  status.state = DrainState::draining;
  if (status.pending_count == 0) return status;
  if (is_paused && !has_unpaused_role) {
    status.state = DrainState::paused;
  } else if (permanent_count == status.pending_count) {
    status.state = DrainState::blocked;
  }
  return status;
}

Task<Result<DrainStatus>> inspect_drain(Transport& transport, std::vector<NodeEntry> nodes,
                                        std::set<std::string> last_seen_draining_names, bool is_running) {
  const DryRun dry_run = co_await preview_drain_after_rebuild(transport, nodes);
  const FleetView& view = dry_run.view;
  FHV_TRY(co_return, view.nodes.require_any_answer());
  const ErasureRequest request{get_node_names(nodes), std::move(last_seen_draining_names)};
  DrainMembers members = list_drain_members(view.nodes, request.last_seen_draining_names);
  for (const std::string& name : request.node_names) {
    if (is_running && !view.nodes.get_status(name) && !members.contains(name) &&
        !is_peer_drain_cancelled(view.nodes, name))
      members.unconfirmed_names.insert(name);
  }
  DrainStatus status = describe_drain(view, dry_run.plan, request.node_names, members);
  if (status.state == DrainState::none) {
    status.obstacle = dry_run.admission.status;
    status.blocked.insert(status.blocked.end(), dry_run.admission.blocked.begin(), dry_run.admission.blocked.end());
  }
  if (status.needs_end_check()) status.apply_end_check(co_await check_erasable(transport, view, request));
  co_return status;
}

Task<Result<NodeTable>> change_drain_settings(Transport& transport, std::vector<NodeEntry> nodes, std::string label,
                                              std::optional<bool> is_paused, std::optional<std::uint64_t> rate_limit) {
  NodeTable current = co_await query_nodes(transport, nodes);
  if (!check_drain_intents(current, get_node_names(nodes))) {
    std::set<std::string> names = get_node_names(nodes);
    for (const std::string& name : current.list_unreachable()) names.erase(name);
    NodeTable fleet = co_await query_nodes(transport, transport.list_nodes());
    FHV_TRY(co_return, co_await transfer_peer_drains(transport, std::move(fleet), std::move(names)));
    current = co_await query_nodes(transport, nodes);
  }
  FHV_TRY(co_return, current.require_any_answer());
  std::erase_if(nodes, [&](const NodeEntry& node) {
    const Result<NodeStatus> status = current.get_status(node.name);
    return !status || !status->intent.is_draining;
  });
  if (nodes.empty())
    co_return make_error(ErrorCode::wrong_state, "no drain of {} is in progress on a reachable node", label);
  NodeTable changed =
      co_await set_intent(transport, nodes, {.is_drain_paused = is_paused, .drain_rate_limit = rate_limit});
  for (const Status& status : {require_answers(changed), require_answers(current)}) {
    if (!status) co_return make_partial_failure(status.error(), "the drain is changed on the nodes that answered");
  }
  co_return changed;
}

Task<Result<std::size_t>> cancel_existing_drain(Transport& transport, std::vector<NodeEntry> nodes, std::string label) {
  const FleetView view = co_await scan_fleet(transport, {.includes_residual = false});
  const std::set<std::string> draining_peers = list_draining_peers(view.nodes);
  if (std::ranges::none_of(nodes, [&](const NodeEntry& node) {
        return draining_peers.contains(node.name) || may_be_draining(view, node.name);
      })) {
    co_return make_error(ErrorCode::wrong_state, "no drain of {} is in progress", label);
  }
  if (const Status status = co_await remove_draining_peers(transport, view.nodes, get_node_names(nodes)); !status)
    co_return make_partial_failure(status.error(), "the drain may be partly cancelled");
  FHV_TRY_VALUE(co_return, move_count, co_await cancel_drain(transport, nodes));
  FHV_TRY(co_return, co_await confirm_return_to_service(transport, get_node_names(nodes)));
  co_return move_count;
}

}  // namespace fhv
