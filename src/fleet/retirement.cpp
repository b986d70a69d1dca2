#include "fleet/retirement.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/try.h"
#include "fleet/completeness.h"
#include "fleet/drain_spread.h"
#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "fleet/name_index_builder.h"
#include "fleet/names.h"
#include "fleet/reachability.h"
#include "fleet/scan.h"
#include "io/partial_effect.h"
#include "ownership/shards.h"
#include "protocol/identity_messages.h"
#include "protocol/peer_drain.h"

namespace fhv {
namespace {

// Returns the unresponsive members with one of `names`. A claim counts, since its survivor can cancel it only without
// them.
std::vector<Member> list_unresponsive_members(const FleetView& view, const std::set<std::string>& names) {
  std::vector<Member> unresponsive_members;
  for (const auto& [id, volume] : view.volumes) {
    const Configuration& configuration = volume.configuration;
    if (configuration.is_deleted) continue;
    std::vector<Member> members = configuration.backfill_sources;
    members.insert(members.end(), {configuration.owner, configuration.mirror, configuration.witness});
    for (const Member& member : members) {
      if (names.contains(member.name) && view.nodes.find_status(member) == nullptr)
        unresponsive_members.push_back(member);
    }
  }
  return unresponsive_members;
}

// True if one of `retired_ids` holds data of `volume`, and fewer than `copy_count` other copies are known to be
// complete.
bool lacks_complete_survivors(const VolumeView& volume, const std::set<NodeId>& retired_ids, int copy_count) {
  const Configuration& configuration = volume.configuration;
  const std::array copies{configuration.owner, configuration.mirror};
  const auto is_retired = [&](const Member& member) { return retired_ids.contains(member.id); };
  const auto is_complete_survivor = [&](const Member& copy) {
    return !is_retired(copy) && std::ranges::count(volume.complete_copies, copy.name) > 0;
  };
  // A copy that restarts from an old or damaged disk is incomplete without any backfill source. A claim has no writes.
  return configuration.generation > 0 && std::ranges::count_if(copies, is_complete_survivor) < copy_count &&
         (std::ranges::any_of(copies, is_retired) || std::ranges::any_of(configuration.backfill_sources, is_retired));
}

std::vector<AffectedVolume> list_affected_volumes(const FleetView& view, const std::set<NodeId>& retired_ids,
                                                  bool has_missed_nodes) {
  std::vector<AffectedVolume> volumes;
  for (const VolumeView* volume : list_live_volumes(view)) {
    const Configuration& configuration = volume->configuration;
    AffectedVolume affected{.name = get_display_name(configuration.properties),
                            .generation = configuration.generation,
                            .id = configuration.volume};
    bool has_retired_member = false;
    for (const Role role : {Role::owner, Role::mirror, Role::witness}) {
      const Member& member = get_member(configuration, role);
      const bool is_retired = retired_ids.contains(member.id);
      has_retired_member |= is_retired;
      // A member that is erased, or was removed from the inventory, does not survive either.
      if (is_retired || view.nodes.find_status(member) == nullptr) continue;
      ++affected.survivor_count;
      if (is_copy(role)) affected.surviving_copies.push_back(member.name);
    }
    affected.may_lose_backfill = lacks_complete_survivors(*volume, retired_ids, 1);
    // If a survivor has restarted from an old disk, a node that did not answer can hold the only sign of that.
    affected.is_cross_checked = affected.survivor_count >= 2 && !affected.may_lose_backfill &&
                                !(has_missed_nodes && volume->state == VolumeState::unknown);
    if (has_retired_member || affected.may_lose_backfill) volumes.push_back(std::move(affected));
  }
  for (std::string& name : view.nodes.get_unreported_volumes().value_or(std::vector<std::string>()))
    volumes.push_back({.name = std::move(name)});
  std::ranges::sort(volumes, {},
                    [](const AffectedVolume& volume) { return std::tie(volume.is_cross_checked, volume.name); });
  return volumes;
}

bool has_lone_copy(const AffectedVolume& volume) {
  return volume.survivor_count == 1 && !volume.surviving_copies.empty();
}

// Fails if a volume would keep fewer than two members while a node that is not among `names` may hold its successor.
Status check_missed_nodes(const FleetView& view, const Retirement& retirement, const std::set<std::string>& names) {
  // The survivors may not have heard of a new node under the name of a retired one.
  std::vector<std::string> unnamed_nodes = view.nodes.list_unreachable();
  std::erase_if(unnamed_nodes, [&](const std::string& name) { return names.contains(name); });
  for (const AffectedVolume& volume : retirement.volumes) {
    if (!retirement.missed_nodes.empty() && volume.survivor_count < 2) {
      return make_error(ErrorCode::unreachable,
                        "volume '{}' would keep fewer than two members, and the unreachable nodes {} may hold a later "
                        "generation of it: start them, or retire them too",
                        volume.name, fmt::join(retirement.missed_nodes, ", "));
    }
    if (!unnamed_nodes.empty() && has_lone_copy(volume)) {
      return make_error(ErrorCode::unreachable,
                        "one copy of volume '{}' would continue alone, and replacements of the retired nodes {} may "
                        "hold a later generation of it: start them, or name those nodes again if they have none",
                        volume.name, fmt::join(unnamed_nodes, ", "));
    }
  }
  return retirement.missed_nodes.empty() ? Status() : check_unreported_volumes(view);
}

// Fails if a lone copy may fork or revive its volume, because the scan cannot have found every later generation.
Status check_assertions(const FleetView& view, const NameRoster& roster, bool has_read_index,
                        const AffectedVolume& volume, const RetirementAssertions& assertions) {
  std::vector<std::string> causes;
  if (!assertions.are_nodes_powered_off) {
    causes.emplace_back(
        "its other members can be serving it unnoticed behind a partition: stop them for good, and pass --powered-off");
  }
  const std::size_t answer_count = std::ranges::count_if(
      roster.registrars, [&](const Member& registrar) { return view.nodes.find_status(registrar) != nullptr; });
  // The nodes that answered may then all have missed the fleet's growth.
  if (!assertions.is_inventory_current && (answer_count == 0 || 2 * answer_count < roster.registrars.size())) {
    causes.push_back(
        fmt::format("only {} of the name index's {} registrars answer, so this cluster.toml may lack nodes: "
                    "use the fleet's latest file, and pass --current-inventory",
                    answer_count, roster.registrars.size()));
  }
  if (!has_read_index && !assertions.are_volumes_undeleted) {
    causes.emplace_back(
        "the name index cannot be read, so a lone copy may have missed its volume's deletion: check that no volume "
        "that --dry-run lists was deleted, and pass --not-deleted");
  }
  if (causes.empty()) return {};
  return make_error(ErrorCode::unreachable, "one copy of volume '{}' would continue alone, but {}", volume.name,
                    fmt::join(causes, "; and "));
}

// Fails if the ban may destroy a volume whose copies are only cut off.
Status check_lost_volumes(const Retirement& retirement, const RetirementAssertions& assertions) {
  if (assertions.are_nodes_powered_off) return {};
  for (const AffectedVolume& volume : retirement.volumes) {
    if (!volume.surviving_copies.empty()) continue;
    return make_error(ErrorCode::unreachable,
                      "no complete copy of volume '{}' is known to survive, but its copies may only be behind a "
                      "partition: reconnect them, or accept its loss, stop them for good, and pass --powered-off",
                      volume.name);
  }
  for (const AffectedVolume& volume : retirement.volumes) {
    if (!volume.may_lose_backfill) continue;
    return make_error(ErrorCode::unreachable,
                      "the copy of volume '{}' on {} has restarted or was being filled, so it is not known to be "
                      "complete, and the other nodes may only be behind a partition: reconnect them, or stop them for "
                      "good and pass --powered-off; the volume then resumes by itself if that copy has every write",
                      volume.name, volume.surviving_copies.front());
  }
  if (!retirement.may_omit_volumes) return {};
  return make_error(ErrorCode::unreachable,
                    "the name index cannot be read, so the unreachable nodes can be serving volumes that no other node "
                    "reports: reconnect them, or accept that loss, stop them for good, and pass --powered-off");
}

bool have_all_bans(const NodeTable& nodes, const std::vector<NodeId>& ids) {
  return std::ranges::all_of(nodes, [&](const NodeView& node) {
    const auto is_banned = [&](NodeId id) { return std::ranges::count(node.status->intent.banned_nodes, id) > 0; };
    return !node.status || std::ranges::all_of(ids, is_banned);
  });
}

// A single complete copy can have a latent bad sector, which only the backfill of a second one finds. A node that is
// banned already supplies nothing.
Status check_repair_sources(const FleetView& view, const std::set<std::string>& names) {
  std::map<NodeId, std::string> names_by_id;
  for (const Member& member : list_unresponsive_members(view, names)) names_by_id.emplace(member.id, member.name);
  const std::vector<const VolumeView*> volumes = list_live_volumes(view);
  for (const auto& [id, name] : names_by_id) {
    if (have_all_bans(view.nodes, {id})) continue;
    for (const VolumeView* volume : volumes) {
      if (!lacks_complete_survivors(*volume, {id}, 2)) continue;
      return make_error(ErrorCode::unreachable,
                        "node {0} may have the only intact version of a sector of volume '{1}', which lacks two "
                        "complete copies on other nodes: run 'fhv drain --node {0}' first, or stop the node for good "
                        "and pass --powered-off",
                        name, get_display_name(volume->configuration.properties));
    }
  }
  return {};
}

// True if another volume, whose generation is known to be current, has the name of `configuration`.
bool is_name_reused(const FleetView& view, const Configuration& configuration) {
  return std::ranges::any_of(std::views::values(view.volumes), [&](const VolumeView& other) {
    return other.configuration.properties.name == configuration.properties.name && is_live(other) &&
           other.state != VolumeState::unknown && !has_parent(other.configuration.properties) &&
           other.configuration.volume != get_root_id(configuration);
  });
}

// A lone copy can have missed a deletion whose records are all lost. The name index then lacks its volume.
Status plan_deletions(const FleetView& view, const Result<NameEntries>& entries, const RetirementAssertions& assertions,
                      Retirement& retirement) {
  for (AffectedVolume& volume : retirement.volumes) {
    if (!has_lone_copy(volume) || volume.generation == 0) continue;
    const Configuration& configuration = view.volumes.at(volume.id).configuration;
    if (entries ? entries->contains(get_root_id(configuration)) : !is_name_reused(view, configuration)) continue;
    if (std::ranges::count(assertions.deleted_names, configuration.properties.name) == 0) {
      return make_error(ErrorCode::wrong_state,
                        "node {0} has a copy of a volume '{1}' (id {2:016x}) that {3} shows as deleted: "
                        "pass '--deleted {1}' to discard it, which affects no later volume of that name",
                        volume.surviving_copies.front(), configuration.properties.name, volume.id.value,
                        entries ? "the name index" : "the reuse of its name");
    }
    retirement.deletions.emplace_back(std::exchange(volume.surviving_copies, {}).front(),
                                      InformRequest{.volume = volume.id, .deleted_generation = volume.generation});
  }
  return {};
}

Task<Status> check_lone_copies(Transport& transport, const FleetView& view, const RetirementAssertions& assertions,
                               Retirement& retirement) {
  auto volumes = retirement.volumes | std::views::filter(has_lone_copy);
  QueryNamesRequest request{co_await fetch_roster(transport, view.nodes)};
  for (const AffectedVolume& volume : volumes)
    request.names.push_back(view.volumes.at(volume.id).configuration.properties.name);
  const Result<NameEntries> entries = co_await query_names(transport, request);
  FHV_TRY(co_return, check_assertions(view, request.roster, entries.has_value(), volumes.front(), assertions));
  co_return plan_deletions(view, entries, assertions, retirement);
}

// An open drain stays, and tells the nodes as much.
std::vector<PeerDrain> list_vacancies(const NodeTable& nodes, const std::vector<std::string>& vacant_names,
                                      const std::vector<Member>& members) {
  const PeerDrains drains = list_latest_drains(nodes);
  std::vector<PeerDrain> vacancies;
  for (const std::string& name : vacant_names) {
    if (drains.contains(name) && is_open(drains.at(name))) continue;
    PeerDrain& vacancy = vacancies.emplace_back(name, choose_drain_version(drains, name), PeerDrain::State::vacated);
    for (const Member& member : members) {
      if (member.name == name) add_node_ids(vacancy.node_ids, {member.id});
    }
  }
  return vacancies;
}

// Adds to `ids` those that `view` shows under `names`.
Task<Result<Retirement>> plan_retirement(Transport& transport, const FleetView& view,
                                         const std::set<std::string>& names, const RetirementAssertions& assertions,
                                         std::set<NodeId>& ids) {
  FHV_TRY(co_return, view.nodes.require_any_answer());
  Retirement retirement{.missed_nodes = view.nodes.list_missing_names(),
                        .are_nodes_powered_off = assertions.are_nodes_powered_off};
  std::erase_if(retirement.missed_nodes, [&](const std::string& name) { return names.contains(name); });
  std::ranges::copy_if(names, std::back_inserter(retirement.vacant_names),
                       [&](const std::string& name) { return !view.nodes.get_status(name); });
  const std::vector<Member> members = list_unresponsive_members(view, names);
  for (const Member& member : members) ids.insert(member.id);
  retirement.vacancies = list_vacancies(view.nodes, retirement.vacant_names, members);
  for (const NodeView& node : view.nodes) {
    if (!node.status) continue;
    retirement.survivors.push_back(node.entry);
    // A scan of every node also completes the earlier retirements that missed some.
    const std::vector<NodeId>& excluded_ids = node.status->intent.excluded_nodes;
    if (retirement.missed_nodes.empty()) ids.insert(excluded_ids.begin(), excluded_ids.end());
  }
  retirement.node_ids.assign(ids.begin(), ids.end());
  retirement.volumes = list_affected_volumes(view, ids, !retirement.missed_nodes.empty());
  retirement.may_omit_volumes = lacks_name_index(view);
  FHV_TRY(co_return, check_missed_nodes(view, retirement, names));
  if (std::ranges::none_of(retirement.volumes, has_lone_copy)) {
    retirement.assertion_check = check_lost_volumes(retirement, assertions);
    if (retirement.assertion_check && !assertions.are_nodes_powered_off)
      retirement.assertion_check = co_await check_former_copies(transport, view, retirement.vacant_names);
    if (retirement.assertion_check && !assertions.are_nodes_powered_off)
      retirement.assertion_check = check_repair_sources(view, names);
    co_return retirement;
  }
  FHV_TRY(co_return, check_inventories(view));
  retirement.assertion_check = co_await check_lone_copies(transport, view, assertions, retirement);
  co_return retirement;
}

// Fails if a peer reaches a node with one of `names` and `ids`. Such a node is only cut off from the caller.
Task<Status> check_unreachable(Transport& transport, const NodeTable& nodes, const std::set<std::string>& names,
                               const std::set<NodeId>& ids) {
  for (const ReachedNode& reached : co_await probe_through_peers(transport, nodes, {names.begin(), names.end()})) {
    if (!ids.contains(reached.node.id)) continue;
    co_return make_error(ErrorCode::wrong_state, "node '{}' is running, and node '{}' reaches it: stop or drain it",
                         reached.node.name, reached.peer_name);
  }
  co_return Status{};
}

Task<FleetView> scan_all_records(Transport& transport) {
  return scan_fleet(transport, {.includes_archived = true, .proves_absence = true});
}

// A survivor that learns of a later generation only after it stops waiting for the retired nodes would fork.
Task<Status> inform_survivors(Transport& transport, const Retirement& retirement) {
  const FleetView view = co_await scan_all_records(transport);
  for (const NodeEntry& survivor : retirement.survivors) FHV_TRY(co_return, view.nodes.get_status(survivor.name));
  std::vector<std::pair<std::string, InformRequest>> requests = retirement.deletions;
  for (const auto& [id, volume] : view.volumes)
    std::ranges::move(list_inform_requests(volume, view.nodes), std::back_inserter(requests));
  std::vector<Task<Result<VolumeStatus>>> calls;
  calls.reserve(requests.size());
  for (const auto& [name, request] : requests) calls.push_back(transport.call(name, request, {.timeout = 30s}));
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const auto& [name, request] = requests[index];
    const Generation expected_generation = request.deleted_generation != 0
                                               ? request.deleted_generation + 1
                                               : view.volumes.at(request.volume).configuration.generation;
    const Result<VolumeStatus> reply = co_await calls[index];
    if (reply && reply->configuration.generation >= expected_generation) continue;
    co_return make_error(ErrorCode::unreachable, "node {} did not learn generation {} of volume {:016x}: {}", name,
                         expected_generation, request.volume.value,
                         reply ? "it kept its record" : reply.error().message);
  }
  co_return Status();
}

std::unexpected<Error> fail_after_ban(const Error& error) {
  return make_partial_failure(error, "the nodes are banned, but not yet retired");
}

}  // namespace

Task<std::vector<Member>> fetch_known_nodes(Transport& transport, const NodeTable& nodes, const NameRoster& roster,
                                            const std::set<std::string>& names) {
  const ExchangeIdentitiesRequest request{.names = {names.begin(), names.end()}};
  std::vector<Task<Result<ExchangeIdentitiesRequest::Reply>>> calls;
  for (const NodeView& node : nodes) {
    if (node.status) calls.push_back(transport.call(node.entry.name, request));
  }
  std::vector<Member> members = roster.registrars;
  for (const Result<ExchangeIdentitiesRequest::Reply>& reply : co_await await_all(std::move(calls))) {
    if (reply) std::ranges::copy(reply->known_peers, std::back_inserter(members));
  }
  std::erase_if(members, [&](const Member& member) {
    return !names.contains(member.name) || nodes.find_status(member) != nullptr;
  });
  co_return members;
}

Task<Result<Retirement>> prepare_retirement(Transport& transport, std::vector<std::string> node_names, bool is_dry_run,
                                            RetirementAssertions assertions) {
  const std::set<std::string> names(node_names.begin(), node_names.end());
  FleetView view = co_await scan_all_records(transport);
  if (co_await complete_index_rebuild(transport, view.nodes)) view = co_await scan_all_records(transport);
  const NameRoster roster = co_await fetch_roster(transport, view.nodes);
  const std::set<std::string> vacant_names = view.nodes.list_vacant_names();
  std::vector<std::string> unidentified_names;
  for (const std::string& name : names) {
    if (!list_unresponsive_members(view, {name}).empty() || vacant_names.contains(name)) continue;
    const Result<NodeStatus> status = view.nodes.get_status(name);
    if (status) co_return make_error(ErrorCode::wrong_state, "node '{}' is running: drain it instead", name);
    if (status.error().code == ErrorCode::not_found && std::ranges::count(roster.registrars, name, &Member::name) == 0)
      co_return std::unexpected(status.error());
    unidentified_names.push_back(name);
  }
  std::set<NodeId> ids;
  for (const Member& member : co_await fetch_known_nodes(transport, view.nodes, roster, names)) {
    ids.insert(member.id);
    std::erase(unidentified_names, member.name);
  }
  // The scan after a ban can reveal a later generation that lists another id under one of the names.
  for (std::size_t banned_count = 0;; banned_count = ids.size()) {
    Result<Retirement> retirement = co_await plan_retirement(transport, view, names, assertions, ids);
    if (retirement && !retirement->assertion_check && !is_dry_run)
      retirement = std::unexpected(retirement->assertion_check.error());
    if (!retirement) co_return banned_count == 0 ? std::move(retirement) : fail_after_ban(retirement.error());
    retirement->unidentified_names = unidentified_names;
    if (banned_count == 0) {
      FHV_TRY(co_return, co_await check_unreachable(transport, view.nodes, names, ids));
    }
    // A node that is new, or back with an old disk, answered the scan without the ban.
    if (is_dry_run || (ids.size() == banned_count && have_all_bans(view.nodes, retirement->node_ids)))
      co_return retirement;
    const Status status =
        require_answers(co_await set_intent(transport, retirement->survivors, {.banned_nodes = retirement->node_ids}));
    if (!status) co_return fail_after_ban(status.error());
    view = co_await scan_all_records(transport);
  }
}

Task<Status> commit_retirement(Transport& transport, const Retirement& retirement) {
  if (const Status informed = co_await inform_survivors(transport, retirement); !informed)
    co_return fail_after_ban(informed.error());
  SetIntentRequest request{.vacant_names = retirement.vacant_names,
                           .draining_peers = retirement.vacancies,
                           .may_retired_nodes_run = !retirement.are_nodes_powered_off};
  (retirement.missed_nodes.empty() ? request.retired_nodes : request.excluded_nodes) = retirement.node_ids;
  const Status stored = require_answers(co_await set_intent(transport, retirement.survivors, std::move(request)));
  co_return stored ? stored : fail_after_ban(stored.error());
}

Task<std::set<std::string>> select_retired_names(Transport& transport, const FleetView& view,
                                                 std::set<std::string> node_names) {
  const std::set<std::string> vacant_names = view.nodes.list_vacant_names();
  std::erase_if(node_names, [&](const std::string& name) { return !vacant_names.contains(name); });
  if (node_names.empty()) co_return node_names;
  std::set<NodeId> banned_ids;
  for (const NodeView& node : view.nodes) {
    if (node.status)
      banned_ids.insert(node.status->intent.banned_nodes.begin(), node.status->intent.banned_nodes.end());
  }
  const NameRoster roster = co_await fetch_roster(transport, view.nodes);
  std::vector<Member> members = co_await fetch_known_nodes(transport, view.nodes, roster, node_names);
  std::ranges::move(list_unresponsive_members(view, node_names), std::back_inserter(members));
  for (const Member& member : members) {
    if (!banned_ids.contains(member.id)) node_names.erase(member.name);
  }
  co_return node_names;
}

}  // namespace fhv
