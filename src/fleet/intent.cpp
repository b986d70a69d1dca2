#include "fleet/intent.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/try.h"
#include "fleet/name_index_builder.h"
#include "fleet/scan.h"
#include "ownership/shards.h"
#include "protocol/peer_messages.h"

namespace fhv {
namespace {

// Returns the unresponsive members with one of `names`. A claim counts, since its survivor can cancel it only without
// them.
std::set<NodeId> find_unresponsive_ids(const FleetView& view, const std::set<std::string>& names) {
  std::set<NodeId> ids;
  for (const auto& [id, volume] : view.volumes) {
    const Configuration& configuration = volume.configuration;
    if (configuration.is_deleted) continue;
    std::vector<Member> members = configuration.backfill_sources;
    members.insert(members.end(), {configuration.owner, configuration.mirror, configuration.witness});
    for (const Member& member : members) {
      if (names.contains(member.name) && view.nodes.find_status(member) == nullptr) ids.insert(member.id);
    }
  }
  return ids;
}

bool may_lose_backfill(const VolumeView& volume, const std::set<NodeId>& retired_ids) {
  const Configuration& configuration = volume.configuration;
  const std::array copies{configuration.owner, configuration.mirror};
  const auto is_retired = [&](const Member& member) { return retired_ids.contains(member.id); };
  const auto is_complete_survivor = [&](const Member& copy) {
    return !is_retired(copy) && std::ranges::count(volume.complete_copies, copy.name) > 0;
  };
  return !configuration.backfill_sources.empty() && std::ranges::none_of(copies, is_complete_survivor) &&
         (std::ranges::any_of(copies, is_retired) || std::ranges::any_of(configuration.backfill_sources, is_retired));
}

std::vector<AffectedVolume> list_affected_volumes(const FleetView& view, const std::set<NodeId>& retired_ids,
                                                  bool has_missed_nodes) {
  std::vector<AffectedVolume> volumes;
  for (const VolumeView* volume : list_live_volumes(view)) {
    const Configuration& configuration = volume->configuration;
    AffectedVolume affected{get_display_name(configuration.properties), configuration.generation};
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
    affected.may_lose_backfill = may_lose_backfill(*volume, retired_ids);
    // If a survivor has restarted from an old disk, a node that did not answer can hold the only sign of that.
    affected.is_cross_checked = affected.survivor_count >= 2 && !affected.may_lose_backfill &&
                                !(has_missed_nodes && volume->state == VolumeState::unknown);
    if (has_retired_member || affected.may_lose_backfill) volumes.push_back(std::move(affected));
  }
  std::ranges::sort(volumes, {},
                    [](const AffectedVolume& volume) { return std::tie(volume.is_cross_checked, volume.name); });
  return volumes;
}

// Adds to `ids` those that `view` shows under `names`.
Result<Retirement> plan_retirement(const FleetView& view, const std::set<std::string>& names, std::set<NodeId>& ids) {
  FHV_TRY(return, view.nodes.require_any_answer());
  Retirement retirement{.missed_nodes = view.nodes.list_missing_names()};
  std::erase_if(retirement.missed_nodes, [&](const std::string& name) { return names.contains(name); });
  std::ranges::copy_if(names, std::back_inserter(retirement.vacant_names),
                       [&](const std::string& name) { return !view.nodes.get_status(name); });
  ids.merge(find_unresponsive_ids(view, names));
  for (const NodeView& node : view.nodes) {
    if (!node.status) continue;
    retirement.survivors.push_back(node.entry);
    // A scan of every node also completes the earlier retirements that missed some.
    const std::vector<NodeId>& excluded_ids = node.status->intent.excluded_nodes;
    if (retirement.missed_nodes.empty()) ids.insert(excluded_ids.begin(), excluded_ids.end());
  }
  retirement.node_ids.assign(ids.begin(), ids.end());
  retirement.volumes = list_affected_volumes(view, ids, !retirement.missed_nodes.empty());
  for (const AffectedVolume& volume : retirement.volumes) {
    if (retirement.missed_nodes.empty() || volume.survivor_count >= 2) continue;
    return make_error(ErrorCode::unreachable,
                      "volume '{}' would keep fewer than two members, and the unreachable nodes {} may hold a later "
                      "generation of it: start them, or retire them too",
                      volume.name, fmt::join(retirement.missed_nodes, ", "));
  }
  return retirement;
}

bool have_all_bans(const NodeTable& nodes, const std::vector<NodeId>& ids) {
  return std::ranges::all_of(nodes, [&](const NodeView& node) {
    const auto is_banned = [&](NodeId id) { return std::ranges::count(node.status->intent.banned_nodes, id) > 0; };
    return !node.status || std::ranges::all_of(ids, is_banned);
  });
}

// Fails if one of `survivors` reaches a node with one of `names` and `ids` that it has not banned. Such a node is only
// cut off from the caller.
Task<Status> check_unreachable(Transport& transport, const NodeTable& nodes, const std::vector<NodeEntry>& survivors,
                               const std::set<std::string>& names, const std::set<NodeId>& ids) {
  const ProbeRequest request{.relayed_names = {names.begin(), names.end()}};
  std::vector<Task<Result<ProbeReply>>> probes;
  probes.reserve(survivors.size());
  for (const NodeEntry& survivor : survivors) probes.push_back(transport.call(survivor.name, request));
  for (const Result<ProbeReply>& reply : co_await await_all(std::move(probes))) {
    const NodeStatus* status = reply ? nodes.find_status(reply->node) : nullptr;
    if (status == nullptr) continue;
    for (const Member& reached : reply->reached_nodes) {
      if (!ids.contains(reached.id) || std::ranges::count(status->intent.banned_nodes, reached.id) > 0) continue;
      co_return make_error(ErrorCode::wrong_state, "node '{}' is running, and node '{}' reaches it: stop or drain it",
                           reached.name, reply->node.name);
    }
  }
  co_return Status{};
}

}  // namespace

Result<std::vector<NodeEntry>> select_nodes(Transport& transport, const std::string& rack,
                                            const std::vector<std::string>& node_names, const std::string& host) {
  std::vector<NodeEntry> entries = transport.list_nodes();
  if (!host.empty() && std::ranges::count(entries, host, get_host_name) == 0) {
    return make_error(ErrorCode::not_found, "host {:?} is not in the inventory; 'fhv node list' shows the hosts", host);
  }
  if (!rack.empty() && std::ranges::count(entries, rack, &NodeEntry::rack) == 0) {
    return make_error(ErrorCode::not_found, "rack {:?} is not in the inventory", rack);
  }
  for (const std::string& name : node_names) {
    if (std::ranges::count(entries, name, &NodeEntry::name) == 0) {
      return make_error(ErrorCode::not_found, "node {:?} is not in the inventory", name);
    }
  }
  std::erase_if(entries, [&](const NodeEntry& entry) {
    return entry.rack != rack && get_host_name(entry) != host && std::ranges::count(node_names, entry.name) == 0;
  });
  return entries;
}

Task<NodeTable> set_intent(Transport& transport, std::vector<NodeEntry> entries, SetIntentRequest request) {
  co_return co_await broadcast_request(transport, std::move(entries), Method::set_intent, encode_chain(request), 3s);
}

SetIntentRequest make_drain_cancellation() {
  return {.is_cordoned = false,
          .is_draining = false,
          .is_drain_paused = false,
          .drain_rate_limit = 0,
          .keeps_racks_apart = false};
}

Status require_answers(const NodeTable& nodes) {
  const std::vector<std::string> names = nodes.list_unreachable();
  if (names.empty()) return {};
  return make_error(ErrorCode::unreachable, "the change is not confirmed on {}: {}", fmt::join(names, ", "),
                    nodes.find_node(names.front())->error);
}

Task<Result<Retirement>> prepare_retirement(Transport& transport, std::vector<std::string> node_names,
                                            bool is_dry_run) {
  const std::set<std::string> names(node_names.begin(), node_names.end());
  FleetView view = co_await scan_fleet(transport, {.includes_archived = true});
  const NameRoster roster = co_await fetch_roster(transport, view.nodes);
  for (const std::string& name : names) {
    if (!find_unresponsive_ids(view, {name}).empty()) continue;
    const Result<NodeStatus> status = view.nodes.get_status(name);
    if (status) co_return make_error(ErrorCode::wrong_state, "node '{}' is running: drain it instead", name);
    if (status.error().code == ErrorCode::not_found && std::ranges::count(roster.registrars, name, &Member::name) == 0)
      co_return std::unexpected(status.error());
  }
  // The scan after a ban can reveal a later generation that lists another id under one of the names.
  std::set<NodeId> banned_ids;
  while (true) {
    const std::size_t previous_count = banned_ids.size();
    FHV_TRY_VALUE(co_return, retirement, plan_retirement(view, names, banned_ids));
    const std::vector<NodeId>& ids = retirement.node_ids;
    if (previous_count == 0) {
      FHV_TRY(co_return, co_await check_unreachable(transport, view.nodes, retirement.survivors, names, banned_ids));
    }
    // A node that is new, or back with an old disk, answered the scan without the ban.
    if (is_dry_run || (ids.size() == previous_count && have_all_bans(view.nodes, ids))) co_return std::move(retirement);
    const Status status = require_answers(co_await set_intent(transport, retirement.survivors, {.banned_nodes = ids}));
    if (!status) co_return std::unexpected(status.error());
    view = co_await scan_fleet(transport, {.includes_archived = true});
  }
}

Task<Status> commit_retirement(Transport& transport, const Retirement& retirement) {
  // A survivor that learns of a later generation only after it stops waiting for the retired nodes would fork.
  const FleetView view = co_await scan_fleet(transport, {.includes_archived = true});
  for (const NodeEntry& survivor : retirement.survivors) {
    if (const Result<NodeStatus> status = view.nodes.get_status(survivor.name); !status)
      co_return std::unexpected(status.error());
  }
  std::vector<Task<Result<VolumeStatus>>> calls;
  for (const auto& [id, volume] : view.volumes) {
    for (const auto& [name, request] : list_inform_requests(volume, view.nodes)) {
      calls.push_back(transport.call(name, request, {.timeout = 30s}));
    }
  }
  for (const Result<VolumeStatus>& reply : co_await await_all(std::move(calls))) {
    if (!reply && reply.error().code <= ErrorCode::unreachable) co_return std::unexpected(reply.error());
  }
  SetIntentRequest request{.vacant_names = retirement.vacant_names};
  (retirement.missed_nodes.empty() ? request.retired_nodes : request.excluded_nodes) = retirement.node_ids;
  co_return require_answers(co_await set_intent(transport, retirement.survivors, std::move(request)));
}

std::vector<std::pair<std::string, InformRequest>> list_inform_requests(const VolumeView& volume,
                                                                        const NodeTable& nodes) {
  const Configuration& configuration = volume.configuration;
  const auto source = std::ranges::find(volume.records, configuration.generation, &RecordSummary::generation);
  if (source == volume.records.end() || configuration.generation == 0) return {};
  std::vector<std::pair<std::string, InformRequest>> requests;
  for (const RecordSummary& record : volume.records) {
    const bool is_seed =
        record.state == LocalState::superseded && volume.move && volume.move->plan.destination_name == record.node.name;
    const bool is_residual =
        record.state == LocalState::deleted || (record.state == LocalState::superseded && !record.has_data &&
                                                find_role(configuration, record.node.id) == Role::none);
    if (record.generation < configuration.generation && !is_seed && !is_residual) {
      requests.emplace_back(record.node.name, InformRequest{configuration.volume, source->node});
    }
  }
  // A new witness can have missed its record, and any member's old disk can predate it.
  for (const Member* member : {&configuration.owner, &configuration.mirror, &configuration.witness}) {
    if (is_live(volume) && nodes.find_status(*member) && !find_record(volume, member->id)) {
      requests.emplace_back(member->name, InformRequest{configuration.volume, source->node});
    }
  }
  return requests;
}

bool is_member_uninformed(const VolumeView& volume, const Member& member) {
  const RecordSummary* record = find_record(volume, member.id);
  return record == nullptr || (record->state == LocalState::superseded && !record->has_data);
}

}  // namespace fhv
