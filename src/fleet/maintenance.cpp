#include "fleet/maintenance.h"

#include <algorithm>

#include "base/try.h"
#include "fleet/intent.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "io/partial_effect.h"
#include "ownership/shards.h"
#include "placement/topology.h"

namespace fhv {
namespace {

// An orchestrator asks each node once a second. It takes a node that stops before it has seen the intent for crashed.
constexpr Duration kIntentPollDelay = 1500ms;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kUnresponsiveTimeout = 10s;
constexpr Duration kRefusalTimeout = 10s;

// Returns why the member with `role` cannot substitute for a stopped one, or an empty string.
std::string_view describe_unavailability(const FleetView& view, const VolumeView& volume, Role role,
                                         bool may_be_incomplete) {
  const Member& member = get_member(volume.configuration, role);
  const NodeStatus* status = view.nodes.find_status(member);
  if (status == nullptr) return "unreachable";
  if (status->intent.is_in_maintenance) return "in maintenance";
  if (has_hung_disk(*status)) return "on a hung disk";
  const bool is_incomplete = !may_be_incomplete && is_copy(role) && volume.state != VolumeState::moving &&
                             std::ranges::count(volume.complete_copies, member.name) == 0;
  return is_incomplete ? "incomplete" : "";
}

// Fails if a volume of `node` would lose its majority, or its only complete copy, while `stopped_nodes` are stopped.
// Once the node is in maintenance, its substitutes are incomplete by design, and it keeps a copy that is needed.
Status check_other_members(const FleetView& view, const Member& node, const std::vector<NodeEntry>& stopped_nodes) {
  const NodeStatus* status = view.nodes.find_status(node);
  const bool has_begun = status != nullptr && status->intent.is_in_maintenance;
  for (const VolumeView* volume : list_live_volumes(view)) {
    const Configuration& configuration = volume->configuration;
    if (find_role(configuration, node.id) == Role::none) continue;
    for (const Role role : {Role::owner, Role::mirror, Role::witness}) {
      const Member& member = get_member(configuration, role);
      if (member.id == node.id) continue;
      const bool is_stopped = std::ranges::count(stopped_nodes, member.name, &NodeEntry::name) > 0;
      const std::string_view condition =
          is_stopped ? "among the selected nodes" : describe_unavailability(view, *volume, role, has_begun);
      if (condition.empty()) continue;
      return make_refusal(
          ErrorCode::busy, *volume,
          fmt::format("volume '{}' needs node '{}' while its {} {} is {}", get_display_name(configuration.properties),
                      node.name, get_role_name(role), member.name, condition));
    }
  }
  return {};
}

bool is_pending(const FleetView& view, const VolumeView& volume, const Topology& topology, const Member& node,
                bool is_enabled) {
  const Configuration& configuration = volume.configuration;
  const Role role = find_role(configuration, node.id);
  // The restart of a claim's copy would fail its import or clone.
  if (!is_live(volume)) return is_enabled && !configuration.is_deleted && is_copy(role);
  if (is_enabled) {
    const RecordSummary* owner = find_record(volume, configuration.owner.id);
    const bool is_changing =
        owner != nullptr && owner->state != LocalState::attached && owner->state != LocalState::detached;
    return is_copy(role) || (role == Role::witness && is_changing);
  }
  // A node on the owner's host regains no role, and a slow one none until its mark has ended.
  const NodeStatus* status = view.nodes.find_status(node);
  const bool may_return =
      is_displaced(configuration, node.id) && !topology.is_same_host(node.name, configuration.owner.name);
  if (may_return && (status == nullptr || !is_slow(status->intent))) return true;
  return (may_return || role != Role::none) && !is_redundant(volume);
}

// Fails if another command has reversed the intent of one of `members`.
Status check_intents(const NodeTable& nodes, const std::vector<Member>& members, bool is_enabled) {
  for (const Member& member : members) {
    const NodeStatus* status = nodes.find_status(member);
    if (status == nullptr || status->intent.is_in_maintenance == is_enabled) continue;
    if (is_enabled) {
      return make_error(ErrorCode::io_error,
                        "another command has ended the maintenance of node '{}', so do not stop it", member.name);
    }
    return make_error(ErrorCode::io_error, "another command has put node '{}' into maintenance again", member.name);
  }
  return {};
}

// Repeats the request with which a node of `members` gives up its copy, since that node only logs a refusal.
Task<Status> check_takeover(Transport& transport, const VolumeView& volume, const std::vector<Member>& members) {
  const Configuration& configuration = volume.configuration;
  const bool is_owner_leaving = std::ranges::count(members, configuration.owner.id, &Member::id) > 0;
  const Member& leaving = is_owner_leaving ? configuration.owner : configuration.mirror;
  const Member& staying = is_owner_leaving ? configuration.mirror : configuration.owner;
  if (!is_live(volume) || std::ranges::count(members, leaving.id, &Member::id) == 0 ||
      std::ranges::count(volume.complete_copies, staying.name) == 0) {
    co_return Status();
  }
  const VerbRequest request{.target = {configuration.volume, staying.id, configuration.generation},
                            .verb = Verb::failover,
                            .initiator = leaving.name,
                            .is_planned = true};
  const Result<VolumeStatus> reply = co_await transport.call(staying.name, request);
  if (reply || reply.error().code != ErrorCode::wrong_state) co_return Status();
  co_return make_partial_failure(
      reply.error(), fmt::format("node '{}' is in maintenance but still has a copy, so do not stop it; start, uncordon "
                                 "or add a node with free space and repeat the command, or undo it with --end",
                                 leaving.name));
}

}  // namespace

Task<Status> set_maintenance(Transport& transport, std::vector<NodeEntry> nodes, bool is_enabled,
                             MaintenanceObserver observer) {
  FleetView view = co_await scan_fleet(transport, {.includes_residual = false});
  std::vector<Member> members;
  for (const NodeEntry& node : nodes) {
    const Result<NodeStatus> initial = view.nodes.get_status(node.name);
    if (!initial) co_return std::unexpected(initial.error());
    if (is_enabled) FHV_TRY(co_return, check_other_members(view, initial->node, nodes));
    // A cordoned node does not take its roles back.
    if (is_enabled || !initial->intent.is_cordoned) members.push_back(initial->node);
  }
  FHV_TRY(co_return, require_answers(co_await set_intent(transport, nodes, {.is_in_maintenance = is_enabled})));
  const Instant visible_time = get_time() + (is_enabled ? kIntentPollDelay : 0s);
  if (members.empty()) co_return Status();
  const Topology topology(transport.list_nodes());
  const auto is_volume_pending = [&](const VolumeView& volume) {
    return std::ranges::any_of(
        members, [&](const Member& member) { return is_pending(view, volume, topology, member, is_enabled); });
  };
  Instant answer_time = get_time();
  Instant majority_time = get_time();
  std::map<std::pair<VolumeId, Generation>, Instant> pending_start_times;
  while (true) {
    const std::vector<std::string> unresponsive_names = view.nodes.list_unreachable();
    view = co_await scan_fleet(transport,
                               {.includes_residual = false, .timeout = unresponsive_names.empty() ? 2500ms : 500ms});
    FHV_TRY(co_return, check_intents(view.nodes, members, is_enabled));
    const auto unresponsive =
        std::ranges::find_if(members, [&](const Member& member) { return view.nodes.find_status(member) == nullptr; });
    if (unresponsive == members.end()) {
      answer_time = get_time();
    } else if (get_time() > answer_time + kUnresponsiveTimeout) {
      co_return make_error(ErrorCode::unreachable,
                           "node '{}' has not answered for {} s; it continues by itself if it returns with its disk",
                           unresponsive->name, kUnresponsiveTimeout / 1s);
    }
    // Another member can have failed, or begun its own maintenance, since the first check.
    Status majority;
    for (const Member& member : members) {
      if (is_enabled && majority) majority = check_other_members(view, member, nodes);
    }
    if (majority) {
      majority_time = get_time();
    } else if (get_time() > majority_time + kUnresponsiveTimeout) {
      co_return make_partial_failure(majority.error(),
                                     "the maintenance has begun, but do not stop the node; repeat the command once "
                                     "that member is available, or undo it with --end");
    }
    std::vector<VolumeId> pending_ids;
    for (const auto& [id, volume] : view.volumes) {
      if (is_volume_pending(volume)) pending_ids.push_back(id);
    }
    if (pending_ids.empty() && unresponsive == members.end() && majority) {
      if (get_time() >= visible_time) co_return Status();
      co_await sleep_until(visible_time);
      continue;
    }
    for (const VolumeId id : pending_ids) {
      const VolumeView& volume = view.volumes.at(id);
      const Instant start_time =
          pending_start_times.try_emplace({id, volume.configuration.generation}, get_time()).first->second;
      if (is_enabled && get_time() > start_time + kRefusalTimeout)
        FHV_TRY(co_return, co_await check_takeover(transport, volume, members));
    }
    // Between full scans, only the pending volumes are polled.
    const Instant rescan_time = get_time() + 5s;
    do {
      std::vector<std::string> names;
      names.reserve(pending_ids.size());
      for (const VolumeId id : pending_ids)
        names.push_back(get_display_name(view.volumes.at(id).configuration.properties));
      if (observer) observer(names);
      co_await sleep_for(kPollInterval);
      co_await refresh_volumes(transport, view, pending_ids);
      std::erase_if(pending_ids, [&](VolumeId id) { return !is_volume_pending(view.volumes.at(id)); });
    } while (!pending_ids.empty() && get_time() < rescan_time);
  }
}

}  // namespace fhv
