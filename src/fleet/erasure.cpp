#include "fleet/erasure.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "base/try.h"
#include "fleet/absent_keepers.h"
#include "fleet/completeness.h"
#include "fleet/drain_members.h"
#include "fleet/drain_spread.h"
#include "fleet/entries.h"
#include "fleet/intent.h"
#include "fleet/inventory_editor.h"
#include "fleet/name_index_builder.h"
#include "fleet/names.h"
#include "fleet/reachability.h"
#include "fleet/record_audit.h"
#include "fleet/retirement.h"
#include "fleet/scan.h"
#include "fleet/shards.h"
#include "fleet/volumes.h"
#include "io/task_pool.h"
#include "ownership/shards.h"
#include "protocol/peer_messages.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxRunningInformCount = 64;
constexpr std::size_t kMinDeletionHostCount = 2;  // While further hosts are unresponsive.

std::vector<std::string> list_domains(const std::string& rack, const std::string& host) {
  return {"rack " + rack, "host " + host};
}

// Fails if the inventory of one of `nodes` has a node in one of `domains` that `node_names` lacks.
Status check_domains(const NodeTable& nodes, const std::vector<std::string>& domains,
                     const std::set<std::string>& node_names) {
  for (const NodeView& node : nodes) {
    for (const NodeEntry& entry : node.differing_entries) {
      for (const std::string& domain : list_domains(entry.rack, get_host_name(entry))) {
        if (node_names.contains(entry.name) || std::ranges::count(domains, domain) == 0) continue;
        return make_error(ErrorCode::unreachable,
                          "{} is not covered: its node '{}' is missing from this cluster.toml or is elsewhere in it, "
                          "unlike in that of {}; copy the current file to every host, and see 'fhv cluster check'",
                          domain, entry.name, node.entry.name);
      }
    }
  }
  return {};
}

bool holds_role(const VolumeView& volume, const std::set<std::string>& node_names) {
  const Configuration& configuration = volume.configuration;
  return node_names.contains(configuration.owner.name) || node_names.contains(configuration.mirror.name) ||
         node_names.contains(configuration.witness.name) || node_names.contains(volume.proposed_witness_name) ||
         (volume.move && (node_names.contains(volume.move->plan.destination_name) ||
                          node_names.contains(volume.move->plan.source_name)));
}

bool has_recent_role(const VolumeView& volume, const std::set<std::string>& node_names) {
  const auto is_recent = [&](const RecordSummary& record) {
    const bool is_old_residual = record.state == LocalState::superseded && !record.has_data &&
                                 record.generation < volume.configuration.generation;
    return node_names.contains(record.node.name) && !is_old_residual;
  };
  return std::ranges::any_of(volume.records, is_recent) ||
         std::ranges::any_of(volume.configuration.backfill_sources,
                             [&](const Member& member) { return node_names.contains(member.name); });
}

Status check_dependent_volumes(const FleetView& view, const std::set<std::string>& node_names) {
  std::vector<const VolumeView*> volumes;
  for (const auto& [id, volume] : view.volumes) {
    if (depends_on_nodes(view, volume, node_names)) volumes.push_back(&volume);
  }
  if (volumes.empty()) return {};
  return make_error(ErrorCode::wrong_state, "{} of the volumes, such as '{}', depend on {}: run 'fhv drain --node {}'",
                    volumes.size(), get_display_name(volumes.front()->configuration.properties),
                    fmt::join(node_names, ", "), fmt::join(node_names, " --node "));
}

Status check_unknown_volumes(const FleetView& view) {
  for (const VolumeView* volume : list_live_volumes(view)) {
    if (volume->state != VolumeState::unknown) continue;
    return make_error(ErrorCode::unreachable,
                      "volume '{}' may have moved to an unreachable node: its state is unknown without {}; start or "
                      "retire the unreachable nodes",
                      get_display_name(volume->configuration.properties), fmt::join(volume->needed_nodes, ", "));
  }
  return {};
}

// A scan omits a move that its owner has forgotten, so only the destination's count shows it.
Status check_answering_node(const FleetView& view, const NodeStatus& status) {
  if (status.incoming_move_count > 0) {
    return make_error(ErrorCode::busy,
                      "node {} has {} incoming moves, which end once it reaches their owners: repair its network and "
                      "its cluster.toml, or stop it",
                      status.node.name, status.incoming_move_count);
  }
  for (const auto& [id, volume] : view.volumes) {
    const RecordSummary* record = volume.damage.empty() ? nullptr : find_record(volume, status.node.id);
    if (record == nullptr || !record->has_data) continue;
    return make_error(ErrorCode::busy,
                      "the damaged volume '{}' has not released its former copy on {}: keep that node running and "
                      "connected to the volume's copies",
                      get_display_name(volume.configuration.properties), status.node.name);
  }
  return {};
}

// A node that is cordoned and has no role in one status gains none.
Task<Status> check_through_peer(Transport& transport, ReachedNode reached) {
  const Result<NodeStatus> status = co_await relay_intent(transport, reached, SetIntentRequest());
  if (status && status->intent.is_cordoned && count_roles(*status) == 0 && status->incoming_move_count == 0)
    co_return Status();
  co_return make_error(status ? ErrorCode::busy : ErrorCode::unreachable,
                       "node {} does not answer this process, but is running, and node {} reaches it: repair the "
                       "network or its address in this cluster.toml, or stop it",
                       reached.node.name, reached.peer_name);
}

// A node that has missed the scan but is running gains new roles, unless it is cordoned.
Task<Status> check_missing_nodes(Transport& transport, const NodeTable& nodes, std::vector<std::string> missing_names) {
  for (const ReachedNode& reached : co_await probe_through_peers(transport, nodes, std::move(missing_names))) {
    const std::string& name = reached.node.name;
    // Scans skip a node whose disk hangs, or that has only just returned. Both answer probes.
    const Result<ProbeReply> reply = co_await transport.call(name, ProbeRequest{}, {.timeout = 2s});
    if (!reply || reply->node.id != reached.node.id) {
      FHV_TRY(co_return, co_await check_through_peer(transport, reached));
    } else if (!reply->is_cordoned) {
      co_return make_error(ErrorCode::busy, "node {} did not list its records, and is not cordoned: drain or stop it",
                           name);
    }
  }
  co_return Status();
}

Status check_drains_stored(const NodeTable& nodes, const ErasureRequest& request) {
  FHV_TRY(return, check_drain_intents(nodes, request.node_names));
  const DrainMembers members = list_drain_members(nodes, request.last_seen_draining_names);
  for (const std::string& name : request.node_names) {
    if (members.cordoned_names.contains(name)) continue;
    return make_error(ErrorCode::unreachable,
                      "node {0} does not answer, and no other node stores its drain, so it can gain roles when it "
                      "returns: start it, or run 'fhv drain --node {0}'",
                      name);
  }
  return {};
}

bool has_unresponsive_node(const NodeTable& nodes, const std::set<std::string>& node_names) {
  return std::ranges::any_of(node_names, [&](const std::string& name) { return !nodes.get_status(name); });
}

// A node that answers lists its own roles. Those of an unresponsive one are known only from the other members.
Task<Status> check_roles(Transport& transport, const FleetView& view, ErasureRequest request) {
  std::set<std::string>& node_names = request.node_names;
  FHV_TRY(co_return, view.nodes.require_any_answer());
  if (!request.is_removal) FHV_TRY(co_return, check_selection(view, node_names));
  const bool needs_all_volumes = has_unresponsive_node(view.nodes, node_names);
  for (const std::string& name : co_await select_retired_names(transport, view, node_names)) node_names.erase(name);
  if (!request.is_removal) FHV_TRY(co_return, check_drains_stored(view.nodes, request));
  FHV_TRY(co_return, check_dependent_volumes(view, node_names));
  std::vector<std::string> missing_names;
  std::ranges::copy_if(node_names, std::back_inserter(missing_names),
                       [&](const std::string& name) { return !view.nodes.get_status(name); });
  if (!missing_names.empty()) {
    FHV_TRY(co_return, check_unknown_volumes(view));
    FHV_TRY(co_return, co_await check_former_copies(transport, view, missing_names));
  }
  if (needs_all_volumes) FHV_TRY(co_return, check_unreported_volumes(view));
  for (const NodeView& node : view.nodes) {
    if (!node.status || !node_names.contains(node.entry.name)) continue;
    FHV_TRY(co_return, check_answering_node(view, *node.status));
  }
  co_return co_await check_missing_nodes(transport, view.nodes, std::move(missing_names));
}

// Without the record of a deletion, the residual record of an earlier member would show the volume as `unknown`.
Task<Result<DeletionCopies>> list_needed_deletion_copies(Transport& transport, const NodeTable& nodes,
                                                         const std::set<std::string>& node_names) {
  const std::vector<std::string> skipped_names = nodes.list_unreachable();
  FleetView view = co_await scan_fleet(
      transport, {.skipped_nodes = {skipped_names.begin(), skipped_names.end()}, .includes_archived = true});
  FHV_TRY(co_return, view.nodes.require_any_answer());
  for (const std::string& name : node_names) {
    if (nodes.get_status(name) && !view.nodes.get_status(name))
      co_return make_error(ErrorCode::busy, "node {} did not list its records of deleted volumes", name);
  }
  view.nodes.mark_as_draining(node_names);
  std::vector<std::string> missing_names = view.nodes.list_missing_names();
  std::erase_if(missing_names, [&](const std::string& name) {
    return node_names.contains(name) || view.nodes.find_node(name)->has_peer_drain;
  });
  // Nothing shows which deletions an unresponsive node has copied.
  const bool selects_all = has_unresponsive_node(view.nodes, node_names);
  const auto is_erased = [&](const RecordSummary& record) { return node_names.contains(record.node.name); };
  DeletionCopies copies;
  for (const auto& [id, volume] : view.volumes) {
    if (!volume.configuration.is_deleted) continue;
    if (!selects_all && !holds_role(volume, node_names) && std::ranges::none_of(volume.records, is_erased)) continue;
    if (add_deletion_copies(volume, view.nodes, copies) >= kMinDeletionHostCount || missing_names.empty()) continue;
    co_return make_error(
        ErrorCode::unreachable, "fewer than {} other hosts can store the deletion of volume '{}': start or retire {}",
        kMinDeletionHostCount, get_display_name(volume.configuration.properties), fmt::join(missing_names, ", "));
  }
  co_return copies;
}

// Nodes that are all down have taken their votes with them already, and their erasure makes a forced publication safe.
Task<Status> release_voters(Transport& transport, const NodeTable& nodes, const std::set<std::string>& node_names) {
  const Status status = co_await update_voters(transport, nodes);
  const auto has_answered = [&](const std::string& name) { return nodes.get_status(name).has_value(); };
  if (status || status.error().code != ErrorCode::unreachable || std::ranges::any_of(node_names, has_answered))
    co_return status;
  log_message(LogLevel::warning, "{}", status.error().message);
  co_return Status();
}

// What other nodes must still take over from nodes that have no role.
struct Handover {
  DeletionCopies deletion_copies;
  RegistrarLoss registrar_loss = RegistrarLoss::none;
};

Task<Result<Handover>> plan_handover(Transport& transport, const FleetView& view, const ErasureRequest& request) {
  FHV_TRY(co_return, co_await check_roles(transport, view, request));
  FHV_TRY_VALUE(co_return, copies, co_await list_needed_deletion_copies(transport, view.nodes, request.node_names));
  FHV_TRY_VALUE(co_return, registrar_loss, co_await assess_registrar_loss(transport, request.node_names, view.nodes));
  FHV_TRY(co_return, co_await hand_over_entries(transport, view.nodes, request.node_names));
  if (!request.is_removal) {
    FHV_TRY(co_return, co_await release_drained_nodes(transport, view.nodes, request.node_names));
    FHV_TRY(co_return, co_await release_voters(transport, view.nodes, request.node_names));
    FHV_TRY(co_return, check_keepers_of_absent_nodes(view.nodes, request.node_names));
  }
  co_return Handover{std::move(copies), registrar_loss};
}

Status check_handover_complete(const Handover& handover) {
  if (handover.registrar_loss == RegistrarLoss::quorum)
    return make_error(ErrorCode::busy, "the name index has yet to be rebuilt on other nodes");
  if (handover.deletion_copies.empty()) return {};
  return make_error(ErrorCode::busy, "{} records of deleted volumes have yet to be copied",
                    handover.deletion_copies.size());
}

Task<FleetView> scan_answering_nodes(Transport& transport, const NodeTable& nodes) {
  const std::vector<std::string> skipped_names = nodes.list_unreachable();
  return scan_fleet(transport, {.skipped_nodes = {skipped_names.begin(), skipped_names.end()}, .proves_absence = true});
}

Task<Status> copy_deletion(Transport& transport, std::string node_name, InformRequest request) {
  const Result<VolumeStatus> reply = co_await transport.call(node_name, request, {.timeout = 5s});
  if (reply) co_return Status();
  co_return make_error(ErrorCode::busy, "node {} cannot copy the record of a deleted volume from {}: {}", node_name,
                       request.source.name, reply.error().message);
}

// In batches, so that a node that has stopped answering costs one timeout.
Task<Status> copy_deletions(Transport& transport, DeletionCopies copies) {
  while (!copies.empty()) {
    std::vector<Task<Status>> calls;
    for (; !copies.empty() && calls.size() < kMaxRunningInformCount; copies.pop_back())
      calls.push_back(copy_deletion(transport, copies.back().first, copies.back().second));
    FHV_TRY(co_return, co_await await_first_failure(std::move(calls), kMaxRunningInformCount));
  }
  co_return Status();
}

Task<Status> complete_handover(Transport& transport, const FleetView& view, const ErasureRequest& request) {
  FHV_TRY_VALUE(co_return, handover, co_await plan_handover(transport, view, request));
  if (handover.registrar_loss == RegistrarLoss::quorum || request.is_removal) {
    FHV_TRY(co_return, co_await release_registrars(transport, request.node_names, view.nodes));
  } else if (handover.registrar_loss == RegistrarLoss::tolerance) {
    // No name depends on it, so a failure does not keep the nodes from being erased.
    if (const Status status = co_await release_registrars(transport, request.node_names, view.nodes); !status) {
      log_message(LogLevel::warning,
                  "until an orchestrator rebuilds the name index, a host's or a rack's outage can block creations: {}",
                  status.error().message);
    }
  }
  if (check_handover_complete(handover)) co_return Status();
  FHV_TRY(co_return, co_await copy_deletions(transport, std::move(handover.deletion_copies)));
  const FleetView later_view = co_await scan_answering_nodes(transport, view.nodes);
  co_return co_await check_erasable(transport, later_view, request);
}

}  // namespace

std::set<std::string> get_node_names(const std::vector<NodeEntry>& nodes) {
  std::set<std::string> names;
  for (const NodeEntry& node : nodes) names.insert(node.name);
  return names;
}

bool depends_on_nodes(const FleetView& view, const VolumeView& volume, const std::set<std::string>& node_names) {
  // A claim that lists one of the nodes may still be activated.
  return !volume.configuration.is_deleted &&
         (holds_role(volume, node_names) || (!is_redundant(volume) && has_recent_role(volume, node_names))) &&
         !is_stranded_orphan(view, volume);
}

bool is_stranded_orphan(const FleetView& view, const VolumeView& volume) {
  return volume.state == VolumeState::unknown && has_parent(volume.configuration.properties) &&
         find_adoption(view, volume.configuration) == Adoption::orphaned;
}

// A former copy supplies the sectors or the writes that both current copies have lost (R6, R18). The backfill sources
// do not tell which nodes those are, since they are cleared once the mirror is complete.
Task<Status> check_former_copies(Transport& transport, const FleetView& view, std::vector<std::string> missing_names) {
  for (const auto& [id, volume] : view.volumes) {
    if (volume.damage.empty() && volume.lost_mutation_count == 0) continue;
    FHV_TRY_VALUE(co_return, configuration, co_await fetch_history(transport, volume));
    const std::vector<HistoryEntry>& history = configuration.history;
    const auto is_gap = [](const HistoryEntry& entry, const HistoryEntry& next) {
      return next.generation > entry.generation + 1;
    };
    const bool is_truncated = history.empty() || history.front().generation > 1 ||
                              std::ranges::adjacent_find(history, is_gap) != history.end();
    for (const std::string& name : missing_names) {
      const auto lists_copy = [&](const HistoryEntry& entry) { return entry.owner == name || entry.mirror == name; };
      if (!is_truncated && std::ranges::none_of(history, lists_copy)) continue;
      co_return make_error(ErrorCode::unreachable,
                           "the unreachable node {0} may have the only copy of what volume '{1}' lacks ({2}): start "
                           "the node, or run 'fhv node retire {0} --powered-off' if its disk is dead",
                           name, get_display_name(configuration.properties),
                           volume.damage.empty() ? "lost writes" : volume.damage);
    }
  }
  co_return Status();
}

Status check_selection(const FleetView& view, const std::set<std::string>& node_names) {
  std::map<std::string, bool> is_selected_by_domain;
  for (const NodeView& node : view.nodes) {
    if (node.is_unlisted) continue;
    for (const std::string& domain : list_domains(node.entry.rack, get_host_name(node.entry)))
      is_selected_by_domain.try_emplace(domain, true).first->second &= node_names.contains(node.entry.name);
  }
  std::vector<std::string> domains;
  for (const auto& [domain, is_selected] : is_selected_by_domain) {
    if (is_selected) domains.push_back(domain);
  }
  return check_domains(view.nodes, domains, node_names);
}

Task<Status> check_coverage(Transport& transport, std::vector<NodeEntry> entries, std::string rack, std::string host) {
  if (rack.empty() && host.empty()) co_return Status();
  const NodeTable nodes = co_await discover_nodes(transport, ScanOptions().timeout);
  co_return check_domains(nodes, list_domains(rack, host), get_node_names(entries));
}

Task<Status> check_erasable(Transport& transport, const FleetView& view, ErasureRequest request) {
  FHV_TRY_VALUE(co_return, handover, co_await plan_handover(transport, view, request));
  co_return check_handover_complete(handover);
}

Task<Status> prepare_erasure(Transport& transport, const FleetView& view, ErasureRequest request) {
  if (has_unresponsive_node(view.nodes, request.node_names) && lacks_name_index(view)) {
    const Result<NameRoster> roster = co_await update_name_index(transport, view.nodes);
    if (roster) {
      const FleetView later_view = co_await scan_answering_nodes(transport, view.nodes);
      co_return co_await complete_handover(transport, later_view, request);
    }
    if (roster.error().code == ErrorCode::busy || view.nodes.list_missing_names().empty())
      co_return std::unexpected(roster.error());
  }
  co_return co_await complete_handover(transport, view, request);
}

}  // namespace fhv
