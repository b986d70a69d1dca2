#include "fleet/names.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/log.h"
#include "base/try.h"
#include "fleet/completeness.h"
#include "fleet/name_index_builder.h"
#include "fleet/reserved_names.h"
#include "fleet/scan.h"
#include "fleet/shards.h"
#include "ownership/bucket_names.h"
#include "ownership/shards.h"
#include "placement/registrars.h"

namespace fhv {
namespace {

constexpr Duration kRebuildTimeout = 10s;
constexpr Duration kMaxBackoff = 1s;

// Asks the fleet about each entry that is not `active`, removes those whose volumes do not exist, and records the
// result.
Task<> verify_entries(Transport& transport, NameRoster roster, NameEntries& entries) {
  ScanOptions options{.waits_for_all = true, .relies_on_name_index = true};
  for (const auto& [id, entry] : entries) {
    if (entry.state != NameState::active) options.names.push_back(entry.name);
  }
  if (options.names.empty()) co_return;
  const FleetView view = co_await scan_fleet(transport, std::move(options));
  QueryNamesRequest request{std::move(roster)};
  for (const auto& [id, volume] : view.volumes) {
    if (!entries.contains(id)) continue;
    const Configuration& configuration = volume.configuration;
    if (!is_live(volume)) entries.erase(id);
    if (configuration.generation == 0) continue;
    request.updates.push_back(
        make_name_entry(configuration, configuration.is_deleted ? NameState::deleted : NameState::active));
  }
  if (request.updates.empty() || !co_await query_names(transport, request)) co_return;
  for (const NameEntry& update : request.updates) {
    if (const auto entry = entries.find(update.volume); entry != entries.end()) advance_entry(entry->second, update);
  }
}

Task<Result<std::vector<NameEntry>>> scan_buckets(Transport& transport, std::string tenant) {
  const FleetView view = co_await scan_fleet(transport, {.proves_absence = true});
  FHV_TRY(co_return, view.nodes.check_access());
  if (!view.nodes.can_prove_absence()) {
    co_return make_error(ErrorCode::unreachable, "buckets may exist on the unreachable nodes {}",
                         fmt::join(view.nodes.list_unreachable(), ", "));
  }
  std::vector<NameEntry> buckets;
  for (const VolumeView* volume : list_live_volumes(view)) {
    NameEntry entry = make_name_entry(volume->configuration, NameState::active);
    if (entry.tenant == tenant && !has_parent(volume->configuration.properties)) buckets.push_back(std::move(entry));
  }
  co_return buckets;
}

// Fails at once, unlike a query, if `nodes` lack a quorum of the registrars.
Task<Result<NameRoster>> fetch_readable_roster(Transport& transport, const NodeTable& nodes) {
  NameRoster roster = co_await fetch_roster(transport, nodes);
  std::vector<Member> answering_nodes;
  for (const Member& registrar : roster.registrars) {
    if (const NodeStatus* status = nodes.find_status(registrar)) answering_nodes.push_back(status->node);
  }
  if (has_quorum(roster, answering_nodes)) co_return roster;
  co_return make_error(ErrorCode::unreachable, "the name index lacks a majority of its registrars");
}

Task<Result<NameEntries>> read_all_entries(Transport& transport, const FleetView& view) {
  constexpr std::size_t kEntriesPerRequest = 50'000;
  FHV_TRY_VALUE(co_return, roster, co_await fetch_readable_roster(transport, view.nodes));
  QueryNamesRequest request{std::move(roster)};
  const auto page_count = static_cast<std::uint32_t>(kNamePageCount / (1 + view.volumes.size() / kEntriesPerRequest));
  NameEntries entries;
  while (request.end_page < kNamePageCount) {
    request.first_page = std::exchange(request.end_page, request.end_page + page_count + 1);
    FHV_TRY_VALUE(co_return, page_entries, co_await query_names(transport, request));
    entries.merge(page_entries);
  }
  co_return entries;
}

bool has_registrar(const NameRoster& roster, const std::set<std::string>& node_names) {
  return std::ranges::any_of(roster.registrars, [&](const Member& node) { return node_names.contains(node.name); });
}

// The name of a retired registrar is not vacant if its host already runs a new node.
std::set<std::string> list_retired_registrars(const NameRoster& roster, const NodeTable& nodes) {
  const std::set<std::string> vacant_names = nodes.list_vacant_names();
  std::set<std::string> names;
  for (const Member& registrar : roster.registrars) {
    const bool is_banned = std::ranges::any_of(nodes, [&](const NodeView& node) {
      return node.status && std::ranges::count(node.status->intent.banned_nodes, registrar.id) > 0;
    });
    if (is_banned || vacant_names.contains(registrar.name)) names.insert(registrar.name);
  }
  return names;
}

// Returns the registrars that answer, and are neither draining nor among `node_names`.
std::vector<Member> list_remaining_registrars(const NameRoster& roster, const std::set<std::string>& node_names,
                                              const NodeTable& nodes) {
  std::vector<Member> others;
  for (const Member& registrar : roster.registrars) {
    const NodeStatus* status = nodes.find_status(registrar);
    if (status != nullptr && !has_drain(*nodes.find_node(registrar.name)) && !node_names.contains(registrar.name))
      others.push_back(status->node);
  }
  return others;
}

// True if those of `registrars` outside any one rack are a majority of `roster_size`.
bool tolerates_rack_outage(const std::vector<Member>& registrars, std::size_t roster_size, const NodeTable& nodes) {
  std::map<std::string, std::size_t> counts_by_rack;
  std::size_t max_count = 0;
  for (const Member& registrar : registrars)
    max_count = std::max(max_count, ++counts_by_rack[nodes.find_node(registrar.name)->entry.rack]);
  return 2 * (registrars.size() - max_count) > roster_size;
}

Task<Status> record_reservation(Transport& transport, NameEntry reservation) {
  QueryNamesRequest request{.updates = {std::move(reservation)}};
  request.roster = co_await discover_roster(transport);
  const Result<NameEntries> recorded = co_await query_current_index(transport, std::move(request));
  if (recorded || recorded.error().code == ErrorCode::not_found) co_return Status();
  co_return std::unexpected(recorded.error());
}

}  // namespace

Task<Result<NameEntries>> query_current_index(Transport& transport, QueryNamesRequest request) {
  const Instant deadline = get_time() + kRebuildTimeout;
  Result<NameEntries> entries = co_await query_names(transport, request);
  for (Duration backoff = 20ms; !entries; backoff = std::min(2 * backoff, kMaxBackoff)) {
    if (entries.error().code == ErrorCode::busy) co_await sleep_for(draw_jitter(backoff));
    NodeTable nodes = co_await query_nodes(transport, transport.list_nodes());
    FHV_TRY(co_return, nodes.check_access());
    const Result<NameRoster> roster = co_await update_name_index(transport, std::move(nodes));
    if (roster) request.roster = *roster;
    if (roster) entries = co_await query_names(transport, request);
    if (!roster) entries = std::unexpected(roster.error());
    if (entries || entries.error().code != ErrorCode::busy || get_time() >= deadline) break;
  }
  co_return entries;
}

Task<Status> record_name_state(Transport& transport, const NodeTable& nodes, Configuration configuration,
                               NameState state) {
  const NameEntry entry = make_name_entry(configuration, state);
  if (nodes.get_name_index_status().promise == 0 || (state != NameState::deleted && entry.tenant.empty()))
    co_return Status();
  QueryNamesRequest request{.updates = {entry}};
  request.roster = co_await fetch_roster(transport, nodes);
  const auto recorded = co_await query_current_index(transport, std::move(request));
  if (recorded || recorded.error().code == ErrorCode::not_found) co_return Status();
  if (!entry.tenant.empty()) co_return std::unexpected(recorded.error());
  log_message(LogLevel::info, "volume '{}': cannot update the name index: {}", entry.name, recorded.error().message);
  co_return Status();
}

Task<Result<NameEntry>> reserve_name(Transport& transport, std::string name) {
  const NameEntry reservation{
      .volume = draw_id<VolumeId>(), .name = std::move(name), .created_unix_ms = NameEntry::kReservationTime};
  FHV_TRY(co_return, co_await record_reservation(transport, reservation));
  co_return reservation;
}

Task<Status> cancel_reservation(Transport& transport, NameEntry reservation) {
  reservation.state = NameState::deleted;
  return record_reservation(transport, std::move(reservation));
}

Task<Result<bool>> release_reserved_name(Transport& transport, std::string name) {
  QueryNamesRequest request{.names = {name}, .includes_reservations = true};
  request.roster = co_await discover_roster(transport);
  const Result<NameEntries> entries = co_await query_current_index(transport, request);
  if (!entries && entries.error().code == ErrorCode::not_found) co_return false;
  if (!entries) co_return std::unexpected(entries.error());
  for (const auto& [id, entry] : *entries) {
    if (entry.is_reservation() && entry.name == name) request.updates.emplace_back(entry).state = NameState::deleted;
  }
  if (request.updates.empty()) co_return false;
  FHV_TRY(co_return, co_await query_current_index(transport, std::move(request)));
  co_return true;
}

Task<Status> activate_name_entry(Transport& transport, Configuration bucket) {
  QueryNamesRequest request{.updates = {make_name_entry(bucket, NameState::active)}};
  request.roster = co_await discover_roster(transport);
  if (request.roster.epoch != 0) {
    FHV_TRY(co_return, co_await query_current_index(transport, std::move(request)));
  }
  co_return Status();
}

Task<bool> can_hide_named_volume(Transport& transport, const FleetView& view, std::string name) {
  if (view.nodes.list_missing_names().empty()) co_return false;
  QueryNamesRequest request{.names = {name}};
  request.roster = co_await fetch_roster(transport, view.nodes);
  const Result<NameEntries> entries = co_await query_names(transport, std::move(request));
  if (!entries) co_return !view.nodes.can_prove_absence();
  co_return std::ranges::any_of(*entries, [&](const auto& entry) {
    return may_have_name(entry.second, name) && !view.volumes.contains(entry.first);
  });
}

Task<> remove_unregistered_volumes(Transport& transport, FleetView& view) {
  std::set<std::string> names;
  for (const auto& [id, volume] : view.volumes) {
    if (has_only_former_members(volume)) names.insert(volume.configuration.properties.name);
  }
  if (names.empty()) co_return;
  const Result<NameRoster> roster = co_await fetch_readable_roster(transport, view.nodes);
  if (!roster) co_return;
  const QueryNamesRequest request{*roster, {names.begin(), names.end()}};
  const Result<NameEntries> entries = co_await query_names(transport, request);
  if (!entries) co_return;
  std::erase_if(view.volumes, [&](const auto& entry) {
    return has_only_former_members(entry.second) && !entries->contains(get_root_id(entry.second.configuration));
  });
}

Task<Result<std::vector<std::string>>> list_unreported_volumes(Transport& transport, const FleetView& view) {
  FHV_TRY_VALUE(co_return, entries, co_await read_all_entries(transport, view));
  std::erase_if(entries, [&](const auto& entry) { return view.volumes.contains(entry.first); });
  std::vector<std::string> names;
  if (!entries.empty()) {
    // Such a volume can be newer than `view`, or have only archived records of its deletion.
    const std::vector<std::string> skipped_names = view.nodes.list_unreachable();
    ScanOptions options{.skipped_nodes = {skipped_names.begin(), skipped_names.end()}, .waits_for_all = true};
    for (const auto& [id, entry] : entries) options.names.push_back(entry.name);
    const FleetView later_view = co_await scan_fleet(transport, std::move(options));
    for (const auto& [id, entry] : entries) {
      const auto found = later_view.volumes.find(id);
      if (found == later_view.volumes.end() || (is_live(found->second) && found->second.state == VolumeState::unknown))
        names.push_back(entry.name);
    }
  }
  for (const ShardSet& set : list_shard_sets(view)) {
    for (const VolumeView* shard : set.get_shards() | std::views::drop(1)) {
      if (!view.volumes.contains(shard->configuration.volume))
        names.push_back(get_display_name(shard->configuration.properties));
    }
  }
  std::ranges::sort(names);
  co_return names;
}

Task<bool> complete_index_rebuild(Transport& transport, NodeTable nodes) {
  const NameIndexStatus status = nodes.get_name_index_status();
  if (status.promise <= status.chosen_epoch) co_return false;
  for (const Instant deadline = get_time() + kRebuildTimeout; co_await fetch_readable_roster(transport, nodes);) {
    const Result<NameRoster> updated = co_await update_name_index(transport, std::move(nodes));
    if (updated || updated.error().code != ErrorCode::busy || get_time() >= deadline) co_return updated.has_value();
    co_await sleep_for(draw_jitter(kMaxBackoff));
    nodes = co_await query_nodes(transport, transport.list_nodes());
  }
  co_return false;
}

Task<Result<bool>> release_lost_name(Transport& transport, std::string name) {
  QueryNamesRequest request{.names = {name}};
  request.roster = co_await discover_roster(transport);
  // The records of a claim precede its entry, so the scan follows the query.
  const Result<NameEntries> entries = co_await query_current_index(transport, request);
  if (!entries || entries->empty()) co_return false;
  const FleetView view =
      co_await scan_fleet(transport, {.names = {name}, .proves_absence = true, .waits_for_all = true});
  for (const auto& [id, entry] : *entries) {
    if (may_have_name(entry, name) && !view.volumes.contains(id))
      request.updates.emplace_back(entry).state = NameState::deleted;
  }
  if (request.updates.empty()) co_return false;
  if (const std::vector<std::string> missing_names = view.nodes.list_missing_names(); !missing_names.empty()) {
    co_return make_error(ErrorCode::unreachable, "volume '{}' may exist on the unreachable nodes {}", name,
                         fmt::join(missing_names, ", "));
  }
  FHV_TRY(co_return, check_inventories(view));
  // An entry has no kind, and the records of a lost disk's TCP clients are lost too.
  const auto may_be_disk = [](const NameEntry& entry) {
    return entry.tenant.empty() && check_unreserved_name(entry.name);
  };
  if (std::ranges::any_of(request.updates, may_be_disk)) FHV_TRY(co_return, co_await reserve_name(transport, name));
  FHV_TRY(co_return, co_await query_current_index(transport, std::move(request)));
  co_return true;
}

Task<Result<RegistrarLoss>> assess_registrar_loss(Transport& transport, std::set<std::string> node_names,
                                                  NodeTable nodes) {
  FHV_TRY_VALUE(co_return, roster, co_await fetch_latest_roster(transport, nodes));
  nodes.mark_as_draining(node_names);
  const std::vector<Member> rebuilt = choose_registrars({nodes.begin(), nodes.end()}, roster.registrars);
  if (!has_registrar(roster, node_names) || rebuilt.empty()) co_return RegistrarLoss::none;
  const std::vector<Member> remaining = list_remaining_registrars(roster, node_names, nodes);
  if (!is_quorum_after_restarts(roster, remaining.size())) co_return RegistrarLoss::quorum;
  const bool loses_rack_tolerance = !tolerates_rack_outage(remaining, roster.registrars.size(), nodes) &&
                                    tolerates_rack_outage(rebuilt, rebuilt.size(), nodes);
  const bool loses_host_tolerance = !is_quorum_after_restarts(roster, remaining.size() - 1) &&
                                    is_quorum_after_restarts({.registrars = rebuilt}, rebuilt.size() - 1);
  co_return loses_rack_tolerance || loses_host_tolerance ? RegistrarLoss::tolerance : RegistrarLoss::none;
}

Task<Status> release_registrars(Transport& transport, std::set<std::string> node_names, NodeTable nodes) {
  FHV_TRY_VALUE(co_return, roster, co_await fetch_latest_roster(transport, nodes));
  if (!has_registrar(roster, node_names)) co_return Status();
  for (const Instant deadline = get_time() + kRebuildTimeout;;) {
    nodes.mark_as_draining(node_names);
    const Result<NameRoster> updated = co_await update_name_index(transport, nodes, {.may_shrink = true});
    if (updated) co_return Status();
    if (updated.error().code != ErrorCode::busy || get_time() >= deadline) co_return std::unexpected(updated.error());
    co_await sleep_for(draw_jitter(kMaxBackoff));
    nodes = co_await query_nodes(transport, transport.list_nodes());
  }
}

Task<Status> restore_registrars(Transport& transport, NodeTable nodes) {
  const NameRoster roster = co_await fetch_roster(transport, nodes);
  const std::size_t offered_count = choose_registrars({nodes.begin(), nodes.end()}, roster.registrars).size();
  if (roster.epoch == 0 || offered_count <= roster.registrars.size()) co_return Status();
  const Result<NameRoster> updated = co_await update_name_index(transport, std::move(nodes));
  // With `busy`, an orchestrator is doing the same.
  if (updated || updated.error().code == ErrorCode::busy) co_return Status();
  co_return std::unexpected(updated.error());
}

Task<Status> replace_retired_registrars(Transport& transport) {
  for (const Instant deadline = get_time() + kRebuildTimeout;;) {
    const NodeTable nodes = co_await query_nodes(transport, transport.list_nodes());
    const NameRoster roster = co_await fetch_roster(transport, nodes);
    const std::set<std::string> retired_names = list_retired_registrars(roster, nodes);
    if (retired_names.empty() || choose_registrars({nodes.begin(), nodes.end()}, roster.registrars).empty())
      co_return Status();
    const Result<NameRoster> updated = co_await update_name_index(transport, nodes);
    if (updated && !list_retired_registrars(*updated, nodes).empty())
      co_return make_error(ErrorCode::unreachable, "another registrar is unreachable, and no host can replace it");
    if (updated) co_return Status();
    if (updated.error().code != ErrorCode::busy || get_time() >= deadline) co_return std::unexpected(updated.error());
    co_await sleep_for(draw_jitter(kMaxBackoff));
  }
}

Task<Result<std::vector<NameEntry>>> list_tenant_buckets(Transport& transport, std::string tenant) {
  const NameRoster roster = co_await discover_roster(transport);
  Result<NameEntries> entries = co_await query_current_index(transport, {.roster = roster, .tenant = tenant});
  std::vector<NameEntry> buckets;
  if (entries) {
    co_await verify_entries(transport, roster, *entries);
    std::ranges::move(std::views::values(*entries), std::back_inserter(buckets));
  } else {
    FHV_TRY_VALUE(co_return, scanned, co_await scan_buckets(transport, tenant));
    buckets = std::move(scanned);
  }
  for (NameEntry& bucket : buckets) bucket.name = std::string(get_original_name(bucket.name));
  std::ranges::sort(buckets, [](const NameEntry& first, const NameEntry& second) {
    return std::tuple(std::string_view(first.name), first.state == NameState::claimed, second.created_unix_ms) <
           std::tuple(std::string_view(second.name), second.state == NameState::claimed, first.created_unix_ms);
  });
  buckets.erase(std::ranges::unique(buckets, {}, &NameEntry::name).begin(), buckets.end());
  co_return buckets;
}

Task<Result<std::vector<NameEntry>>> list_created_buckets(Transport& transport, std::string tenant) {
  FHV_TRY_VALUE(co_return, buckets, co_await list_tenant_buckets(transport, std::move(tenant)));
  std::erase_if(buckets,
                [](const NameEntry& entry) { return entry.requires_activation && entry.state == NameState::claimed; });
  co_return std::move(buckets);
}

}  // namespace fhv
