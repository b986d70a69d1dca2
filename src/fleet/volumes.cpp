#include "fleet/volumes.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "base/try.h"
#include "fleet/completeness.h"
#include "fleet/hinted_volume.h"
#include "fleet/history_choice.h"
#include "fleet/intent.h"
#include "fleet/names.h"
#include "fleet/scan.h"
#include "fleet/shards.h"
#include "fleet/split_buckets.h"
#include "io/partial_effect.h"
#include "ownership/bucket_names.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

constexpr CallOptions kVerbCall{.timeout = 30s};
constexpr CallOptions kVerifyCall{.channel = Channel::bulk, .timeout = 120s};

// True if `error` has no effect and ends with the generation change that is in progress.
bool is_caused_by_generation_change(const Error& error, Generation requested_generation) {
  if (error.code == ErrorCode::stale_generation || error.code == ErrorCode::unreachable) return true;
  const std::optional<VolumeStatus> status = get_refusal_status(error);
  if (!status || (error.code != ErrorCode::wrong_state && error.code != ErrorCode::busy)) return false;
  return status->configuration.generation != requested_generation || status->state == LocalState::moving ||
         status->state == LocalState::recovering || status->state == LocalState::catching_up;
}

// Sends the verb that `fill_request(request)` completes. The request starts with the current target and properties.
template <typename FillFunction>
Task<Result<VolumeStatus>> send_owner_verb(Transport& transport, LocatedVolume located, FillFunction fill_request) {
  GenerationRetry retry;
  while (true) {
    const Configuration& configuration = located.get_configuration();
    VerbRequest request{.target = get_owner_target(configuration), .properties = configuration.properties};
    fill_request(request);
    Result<VolumeStatus> reply = co_await transport.call(configuration.owner.name, request, kVerbCall);
    if (reply || !co_await retry.prepare_retry(transport, located, reply.error())) co_return reply;
  }
}

// Returns a node that has the latest record of the volume and knows that both copies are retired, or nullptr.
const RecordSummary* find_lost_volume_record(const LocatedVolume& located) {
  const Configuration& configuration = located.get_configuration();
  const std::vector<RecordSummary>& records = located.get_volume().records;
  const auto found = std::ranges::find_if(records, [&](const RecordSummary& record) {
    const NodeStatus* node = located.view.nodes.find_status(record.node);
    return record.generation == configuration.generation && node && are_copies_retired(configuration, node->intent);
  });
  return found == records.end() ? nullptr : &*found;
}

Task<Status> delete_lost_volume(Transport& transport, LocatedVolume located, std::string initiator,
                                ComplianceCheck compliance_check) {
  const Configuration configuration = located.get_configuration();
  located.view = co_await scan_fleet(transport, {.includes_archived = true});
  // The record can be an outdated one of a volume that lives on unresponsive nodes.
  // The machine of a retired copy can have returned as a new node, so it counts towards hiding a volume.
  for (const std::string& name : located.view.nodes.list_unreachable()) {
    if (has_copy_on(configuration, name) && !located.view.nodes.can_hide_volume()) continue;
    co_return make_error(ErrorCode::unreachable,
                         "node '{}' is unreachable and may hold a later generation of volume '{}': start it, or remove "
                         "it from the inventory",
                         name, configuration.properties.name);
  }
  const bool is_unchanged =
      located.view.volumes.contains(located.id) && located.get_configuration().generation == configuration.generation;
  const RecordSummary* record = is_unchanged ? find_lost_volume_record(located) : nullptr;
  if (record == nullptr) {
    co_return make_error(ErrorCode::busy, "the records of volume '{}' changed", configuration.properties.name);
  }
  const VerbRequest request{.target = {located.id, record->node.id, record->generation},
                            .verb = Verb::erase,
                            .initiator = initiator,
                            .compliance_check = compliance_check};
  const Result<VolumeStatus> reply = co_await transport.call(record->node.name, request, kVerbCall);
  if (!reply) co_return std::unexpected(reply.error());
  // An orchestrator informs the nodes that miss this, which frees their superseded copies.
  for (const RecordSummary& other : located.get_volume().records) {
    if (&other != record) co_await transport.call(other.node.name, InformRequest{located.id, record->node});
  }
  co_return Status();
}

// Appends the remedy to `error` if the volume lacks two members, without which it cannot decide a deletion.
Error add_retirement_remedy(Error error, const LocatedVolume& located) {
  const VolumeView& volume = located.get_volume();
  std::vector<std::string> absent_names;
  for (const Role role : {Role::owner, Role::mirror, Role::witness}) {
    const Member& member = get_member(volume.configuration, role);
    if (located.view.nodes.find_status(member) == nullptr) absent_names.push_back(member.name);
  }
  if (volume.state != VolumeState::unknown || absent_names.size() < 2) return error;
  error.message += fmt::format(
      "; volume '{}' needs {}: start them on their original disks, or, if those will never run again, run "
      "'fhv node retire {} --powered-off'",
      get_display_name(volume.configuration.properties), fmt::join(absent_names, ", "), fmt::join(absent_names, " "));
  return error;
}

// Appends to `reservations` those that it makes for the volume's name.
Task<Status> send_deletion(Transport& transport, LocatedVolume located, std::string initiator, DeletionMode mode,
                           ComplianceCheck compliance_check, std::vector<NameEntry>& reservations) {
  const VolumeProperties properties = located.get_configuration().properties;
  // The records of a lost disk's clients are lost too.
  if (properties.kind == VolumeKind::block && !has_parent(properties) && is_lost(located)) {
    FHV_TRY_VALUE(co_return, reservation, co_await reserve_name(transport, properties.name));
    reservations.push_back(std::move(reservation));
  }
  if (is_lost(located))
    co_return co_await delete_lost_volume(transport, std::move(located), std::move(initiator), compliance_check);
  for (bool is_name_reserved = false;; is_name_reserved = true) {
    const Result<VolumeStatus> reply = co_await send_owner_verb(transport, located, [&](VerbRequest& request) {
      request.verb = Verb::erase;
      request.deletes_snapshots = mode != DeletionMode::plain;
      request.checks_clients = mode < DeletionMode::forced;
      request.compliance_check = compliance_check;
      request.is_name_reserved = is_name_reserved;
      request.initiator = initiator;
    });
    if (reply) co_return Status();
    if (reply.error().code != ErrorCode::fenced || is_name_reserved)
      co_return std::unexpected(add_retirement_remedy(reply.error(), located));
    FHV_TRY_VALUE(co_return, reservation, co_await reserve_name(transport, properties.name));
    reservations.push_back(std::move(reservation));
  }
}

Task<Status> delete_located_volume(Transport& transport, LocatedVolume located, std::string initiator,
                                   DeletionMode mode = DeletionMode::plain,
                                   ComplianceCheck compliance_check = ComplianceCheck::pending) {
  std::vector<NameEntry> reservations;
  const Status status =
      co_await send_deletion(transport, std::move(located), std::move(initiator), mode, compliance_check, reservations);
  // After `not_found`, another caller has deleted the disk, possibly without a reservation.
  if (status || is_outcome_unknown(status.error().code) || status.error().code == ErrorCode::not_found)
    co_return status;
  for (const NameEntry& reservation : reservations) {
    if (!co_await cancel_reservation(transport, reservation))
      co_return make_partial_failure(status.error(), "the disk is not deleted, but its name may stay reserved");
  }
  co_return status;
}

LocatedVolume select_volume(const FleetView& view, VolumeId id) {
  LocatedVolume located{.view = {.nodes = view.nodes}, .id = id};
  located.view.volumes.emplace(id, view.volumes.at(id));
  return located;
}

// Fails if both copies of a shard are retired, since no owner is left that could accept that loss.
Status check_shards_resumable(const FleetView& view, const ShardSet& set) {
  for (const VolumeView* shard : set.get_shards()) {
    const Configuration& configuration = shard->configuration;
    if (shard->state != VolumeState::unknown || !is_reported(*shard)) continue;
    if (!is_lost(select_volume(view, configuration.volume))) continue;
    return make_error(ErrorCode::wrong_state,
                      "volume '{}' cannot resume, since its copies on {} and {} are both retired: copy what is "
                      "readable to a new volume, or restore a backup, and delete '{}'",
                      get_display_name(configuration.properties), configuration.owner.name, configuration.mirror.name,
                      configuration.properties.name);
  }
  return {};
}

Task<Status> send_correction(Transport& transport, const FleetView& view, VerbRequest correction) {
  // The first attempt needs no copy of the nodes, which is large in a large fleet.
  const std::string& owner_name = view.volumes.at(correction.target.volume).configuration.owner.name;
  if (co_await transport.call(owner_name, correction, kVerbCall)) co_return Status();
  LocatedVolume shard = select_volume(view, correction.target.volume);
  if (correction.verb == Verb::erase) {
    co_return co_await delete_located_volume(transport, std::move(shard), correction.initiator, DeletionMode::plain,
                                             correction.compliance_check);
  }
  FHV_TRY(co_return, co_await send_owner_verb(transport, std::move(shard), [&](VerbRequest& request) {
            request.verb = Verb::update;
            request.initiator = correction.initiator;
            if (has_parent(request.properties)) request.properties = correction.properties;
          }));
  co_return Status();
}

// Returns the range shards of the root `root_id` that still have a copy.
std::vector<Configuration> list_surviving_ranges(const FleetView& view, VolumeId root_id) {
  std::vector<Configuration> shards;
  for (const auto& [id, volume] : view.volumes) {
    const Configuration& shard = volume.configuration;
    if (!is_live(volume) || !is_range_shard(shard.properties) || get_root_id(shard) != root_id) continue;
    if (volume.state != VolumeState::unknown || !is_lost(select_volume(view, id))) shards.push_back(shard);
  }
  return shards;
}

// Yields false if there is none. A root's claim precedes its shards, so the second query would find it.
Task<Result<bool>> delete_rootless_shards(Transport& transport, std::string name, std::string initiator,
                                          DeletionMode mode) {
  const ScanOptions options{.names = {name}, .proves_absence = true, .waits_for_all = true};
  const FleetView first_view = co_await scan_fleet(transport, options);
  if (list_live_volumes(first_view).empty()) co_return false;
  const FleetView view = co_await scan_fleet(transport, options);
  std::vector<std::string> missing_names = view.nodes.list_unreachable();
  const std::set<std::string> unreachable_names(missing_names.begin(), missing_names.end());
  for (const std::string& node_name : co_await select_retired_names(transport, view, unreachable_names))
    std::erase(missing_names, node_name);
  std::vector<Task<Status>> deletions;
  bool is_name_reserved = false;
  std::set<VolumeId> root_ids;
  for (const auto& [id, volume] : view.volumes) {
    const Configuration& shard = volume.configuration;
    if (!is_live(volume) || !first_view.volumes.contains(id) || view.volumes.contains(get_root_id(shard))) continue;
    if (shard.properties.name != name) continue;  // The query also returns the bucket that was displaced from `name`.
    FHV_TRY(co_return, check_inventories(view));
    if (!missing_names.empty()) {
      co_return make_error(ErrorCode::unreachable,
                           "the root of volume '{}' may exist on the unreachable nodes {}: start them, or retire them",
                           name, fmt::join(missing_names, ", "));
    }
    if (mode != DeletionMode::unconditional && root_ids.insert(get_root_id(shard)).second)
      FHV_TRY(co_return, co_await check_ranges_unlocked(transport, list_surviving_ranges(view, get_root_id(shard))));
    // The records of the TCP clients are lost with the root, and a rebuilt index has no entry for release_lost_name.
    if (shard.properties.kind == VolumeKind::block && !std::exchange(is_name_reserved, true)) {
      FHV_TRY(co_return, co_await reserve_name(transport, name));
    }
    deletions.push_back(send_correction(transport, view,
                                        {.target = get_owner_target(shard),
                                         .verb = Verb::erase,
                                         .initiator = initiator,
                                         .compliance_check = ComplianceCheck::searched}));
  }
  if (deletions.empty()) co_return false;
  FHV_TRY(co_return, co_await await_changes(std::move(deletions), kMaxConcurrentShardCount,
                                            fmt::format("only some shards of volume '{}' were deleted", name)));
  co_return true;
}

// Returns `root` with `change` applied, and with a new group in its map if the change needs further shards.
Task<Result<Configuration>> prepare_update(Transport& transport, const LocatedVolume& root,
                                           const PropertyChange& change) {
  Configuration next = root.get_configuration();
  VolumeProperties& properties = next.properties;
  const std::uint64_t size_bytes = change.size_bytes.value_or(properties.size_bytes);
  if (change.shard_size) {
    properties.shard_size = *change.shard_size;
    properties.is_kept_whole = *change.shard_size == 0;
  }
  // A disk that is too large fails the validation below, which has the better message.
  std::uint64_t shard_count = std::max<std::uint64_t>(
      size_bytes <= kMaxVolumeSize ? count_needed_shards(properties, size_bytes) : 1, change.min_shard_count);
  if (shard_count > 1 && !is_sharded(properties) && !change.shard_size) {
    FHV_TRY_VALUE(co_return, stored, co_await fetch_history(transport, root.get_volume()));
    if (stored.properties.is_kept_whole && change.min_shard_count > 1)
      co_return make_error(ErrorCode::invalid_argument, "volume '{}' must stay whole", properties.name);
    if (stored.properties.is_kept_whole) shard_count = 1;
  }
  FHV_TRY(co_return, check_shard_count(properties, shard_count));
  if (shard_count > count_shards(properties))
    append_shard_group(next, static_cast<std::uint32_t>(shard_count), draw_random(), change.shard_type);
  if (change.max_growth_bytes && size_bytes > properties.size_bytes + *change.max_growth_bytes)
    co_return make_error(ErrorCode::busy, "another request has resized volume '{}'", properties.name);
  properties.size_bytes = size_bytes;
  properties.tenant = change.tenant.value_or(properties.tenant);
  properties.is_suspended = change.is_suspended.value_or(properties.is_suspended);
  properties.iops_limit = change.iops_limit.value_or(properties.iops_limit);
  properties.bandwidth_limit = change.bandwidth_limit.value_or(properties.bandwidth_limit);
  // The owner checks this too, but only after the shards have been created.
  if (properties.shard_groups != root.get_configuration().properties.shard_groups) {
    FHV_TRY(co_return, apply_update(root.get_configuration(), properties));
  }
  co_return next;
}

// Sets `has_shards` once shards may exist.
Task<Result<VolumeStatus>> send_update(Transport& transport, const LocatedVolume& root, const PropertyChange& change,
                                       const std::string& initiator, bool& has_shards) {
  FHV_TRY_VALUE(co_return, next, co_await prepare_update(transport, root, change));
  const std::vector<ShardGroup>& groups = next.properties.shard_groups;
  has_shards |= !groups.empty();
  if (groups != root.get_configuration().properties.shard_groups) {
    const ScanOptions options{.names = {next.properties.name}, .includes_rack_shares = true, .waits_for_all = true};
    const FleetView view = co_await scan_fleet(transport, options);
    if (Status created = co_await create_shards(transport, view, next, change.shard_nodes, initiator); !created) {
      // The next attempt draws new ids and nodes.
      if (created.error().code == ErrorCode::busy) created.error().code = ErrorCode::stale_generation;
      co_return std::unexpected(std::move(created.error()));
    }
  }
  const VerbRequest request{
      .target = get_owner_target(next), .verb = Verb::update, .properties = next.properties, .initiator = initiator};
  Result<VolumeStatus> reply = co_await transport.call(next.owner.name, request, kVerbCall);
  // The owner reports success for any update that ended the generation.
  if (reply && std::ranges::mismatch(groups, reply->configuration.properties.shard_groups).in1 != groups.end()) {
    co_return make_error(ErrorCode::stale_generation, "another update ended generation {} of volume '{}'",
                         next.generation, next.properties.name);
  }
  co_return reply;
}

// A range shard serves without its root, so it is closed before that is deleted, unless it cannot serve anyway.
std::set<std::uint32_t> list_stopped_shards(const LocatedVolume& root) {
  std::set<std::uint32_t> stopped_indexes;
  for (const ShardSet set(root.view, root.get_volume()); const VolumeView* shard : set.get_shards()) {
    const bool is_stopped = is_reported(*shard)
                                ? shard->lost_mutation_count != 0 || shard->state == VolumeState::detached ||
                                      (shard->state == VolumeState::unknown &&
                                       is_lost(select_volume(root.view, shard->configuration.volume)))
                                : root.view.nodes.list_unreachable().empty();
    if (is_stopped) stopped_indexes.insert(get_shard_index(shard->configuration.properties));
  }
  return stopped_indexes;
}

std::vector<const VolumeView*> list_named_roots(const FleetView& view, const std::string& name) {
  std::vector<const VolumeView*> volumes = list_live_volumes(view);
  std::erase_if(volumes, [&](const VolumeView* volume) {
    return has_parent(volume->configuration.properties) || volume->configuration.properties.name != name;
  });
  return volumes;
}

// Yields a view that has a live root with `name`, or fails as find_volume does.
Task<Result<FleetView>> scan_name(Transport& transport, std::string name, ScanOptions options) {
  options.names = {name};
  FleetView view = co_await scan_fleet(transport, std::move(options));
  FHV_TRY(co_return, view.nodes.check_access());
  co_await remove_unregistered_volumes(transport, view);
  if (!list_named_roots(view, name).empty()) co_return view;
  if (!co_await can_hide_named_volume(transport, view, name))
    co_return make_error(ErrorCode::not_found, "no volume is named {:?}", name);
  co_return make_error(ErrorCode::unreachable, "volume {:?} was not found, but may exist on the unreachable nodes {}",
                       name, fmt::join(view.nodes.list_unreachable(), ", "));
}

std::unexpected<Error> refuse_ambiguous_name(const std::string& name, const std::vector<const VolumeView*>& roots) {
  std::vector<std::string> descriptions;
  descriptions.reserve(roots.size());
  for (const VolumeView* root : roots) {
    descriptions.push_back(fmt::format("{:016x} ({}, last owner {})", root->configuration.volume.value,
                                       get_state_name(root->state), root->configuration.owner.name));
  }
  return make_error(ErrorCode::wrong_state,
                    "{0} volumes have the name '{1}': {2}; 'fhv volume delete {1} --id ID' deletes one of them",
                    roots.size(), name, fmt::join(descriptions, " and "));
}

}  // namespace

Target get_owner_target(const Configuration& configuration) {
  return {configuration.volume, configuration.owner.id, configuration.generation};
}

std::unexpected<Error> make_refusal(ErrorCode code, const VolumeView& volume, std::string message) {
  const RecordSummary* owner = find_record(volume, volume.configuration.owner.id);
  const VolumeStatus status{.configuration = volume.configuration,
                            .state = owner != nullptr ? owner->state : LocalState::recovering};
  return std::unexpected(Error{code, std::move(message), encode(status)});
}

Task<Result<FleetView>> scan_all_volumes(Transport& transport) {
  FleetView view = co_await scan_fleet(transport);
  FHV_TRY(co_return, view.nodes.check_access());
  if (!view.nodes.can_prove_absence()) {
    co_return make_error(ErrorCode::unreachable, "volumes may exist on the unreachable nodes {}",
                         fmt::join(view.nodes.list_unreachable(), ", "));
  }
  co_return view;
}

Task<Result<std::vector<Configuration>>> list_volumes(Transport& transport) {
  FHV_TRY_VALUE(co_return, view, co_await scan_all_volumes(transport));
  std::vector<Configuration> configurations;
  for (const VolumeView* volume : list_live_volumes(view)) {
    if (!has_parent(volume->configuration.properties)) configurations.push_back(volume->configuration);
  }
  co_return configurations;
}

Task<Result<LocatedVolume>> find_volume(Transport& transport, std::string name, std::string required_node) {
  FHV_TRY_VALUE(co_return, view, co_await scan_name(transport, name, {.required_nodes = {required_node}}));
  // The node whose writes have stopped a volume need not be a member any more (R46).
  if (std::ranges::any_of(view.volumes, [](const auto& entry) { return entry.second.lost_mutation_count > 0; })) {
    FHV_TRY_VALUE(co_return, complete_view, co_await scan_name(transport, name, {.waits_for_all = true}));
    view = std::move(complete_view);
  }
  // An outdated record of a deleted volume can share the name, and is then `unknown`.
  const VolumeView* root = std::ranges::min(
      list_named_roots(view, name), {}, [](const VolumeView* volume) { return volume->state == VolumeState::unknown; });
  const VolumeId id = root->configuration.volume;
  co_return LocatedVolume{std::move(view), id};
}

Task<Result<LocatedVolume>> find_volume_members(Transport& transport, std::string name) {
  if (std::optional<LocatedVolume> hinted = co_await find_hinted_volume(transport, name)) co_return std::move(*hinted);
  co_return co_await find_volume(transport, std::move(name));
}

Task<Result<LocatedVolume>> find_unique_volume(Transport& transport, std::string name, VolumeId id) {
  if (auto hinted = co_await find_hinted_volume(transport, name); hinted && (!id || hinted->id == id))
    co_return std::move(*hinted);
  if (id) {
    Result<LocatedVolume> located = co_await find_volume(transport, name);
    if (!located || located->id == id) co_return located;
  }
  FHV_TRY_VALUE(co_return, view, co_await scan_name(transport, name, {.waits_for_all = true}));
  std::vector<const VolumeView*> roots = list_named_roots(view, name);
  if (id) std::erase_if(roots, [&](const VolumeView* root) { return root->configuration.volume != id; });
  if (roots.empty()) co_return make_error(ErrorCode::not_found, "no volume '{}' has the id {:016x}", name, id.value);
  if (roots.size() > 1) co_return refuse_ambiguous_name(name, roots);
  id = roots.front()->configuration.volume;
  co_return LocatedVolume{std::move(view), id};
}

Result<LocatedVolume> select_shard(const LocatedVolume& located, std::uint64_t index) {
  const VolumeProperties& root = located.get_configuration().properties;
  if (index >= count_shards(root)) {
    return make_error(ErrorCode::not_found, "volume '{}' has no shard {}; its last is {}", root.name, index,
                      count_shards(root) - 1);
  }
  const VolumeId id = get_shard_id(located.id, root, static_cast<std::uint32_t>(index));
  if (!located.view.volumes.contains(id))
    return make_error(ErrorCode::unreachable, "no node reported shard {} of volume '{}'", index, root.name);
  return select_volume(located.view, id);
}

Task<Result<LocatedVolume>> find_shard(Transport& transport, std::string name, std::uint64_t index,
                                       std::string required_node) {
  FHV_TRY_VALUE(co_return, root, co_await find_volume(transport, std::move(name), std::move(required_node)));
  co_return select_shard(root, index);
}

Task<Result<LocatedVolume>> inspect_volume(Transport& transport, std::string name) {
  FHV_TRY_VALUE(co_return, located, co_await find_volume(transport, std::move(name)));
  if (located.get_volume().move) {
    FHV_TRY(co_return, co_await refresh_volume(transport, located));
  }
  std::vector<VolumeId> attached_ids;
  for (const ShardSet set(located.view, located.get_volume()); const VolumeView* shard : set.get_shards()) {
    if (shard->state == VolumeState::attached) attached_ids.push_back(shard->configuration.volume);
  }
  if (!attached_ids.empty())
    co_await refresh_volumes(transport, located.view, std::move(attached_ids), {.confirms_authority = true});
  co_return std::move(located);
}

Task<Status> refresh_volume(Transport& transport, LocatedVolume& located) {
  const std::string name = located.get_configuration().properties.name;
  co_await refresh_volumes(transport, located.view, {located.id});
  const VolumeView& volume = located.get_volume();
  const Configuration& configuration = volume.configuration;
  const bool lacks_node = !located.view.nodes.find_status(configuration.owner) ||
                          !located.view.nodes.find_status(configuration.mirror) ||
                          (volume.move && !located.view.nodes.get_status(volume.move->plan.destination_name));
  if (lacks_node && !configuration.is_deleted) {
    // The first query ended early or the node was down, and refresh_volumes does not ask such a node.
    const std::string destination_name = volume.move ? volume.move->plan.destination_name : "";
    FleetView view = co_await scan_fleet(transport, {.names = {name}, .required_nodes = {destination_name}});
    const auto found = view.volumes.find(located.id);
    if (found != view.volumes.end() && found->second.configuration.generation >= configuration.generation) {
      located.view = std::move(view);
    }
  }
  if (located.get_configuration().is_deleted)
    co_return make_error(ErrorCode::not_found, "volume '{}' is deleted", name);
  co_return Status();
}

Task<bool> GenerationRetry::prepare_retry(Transport& transport, LocatedVolume& located, const Error& error) {
  const Configuration& configuration = located.get_configuration();
  // Without a client or an orchestrator, nothing else informs the owner.
  const bool is_owner_uninformed = (error.code == ErrorCode::not_found || error.code == ErrorCode::wrong_state) &&
                                   is_member_uninformed(located.get_volume(), configuration.owner);
  const bool is_owner_erased = (error.code == ErrorCode::wrong_node || error.code == ErrorCode::not_found) &&
                               located.view.nodes.get_status(configuration.owner.name) &&
                               located.view.nodes.find_status(configuration.owner) == nullptr;
  const bool is_transient =
      is_owner_uninformed || is_owner_erased || is_caused_by_generation_change(error, configuration.generation);
  if (get_time() >= deadline_ || !is_transient) co_return false;
  if (is_owner_uninformed) {
    for (const auto& [name, request] : list_inform_requests(located.get_volume(), located.view.nodes)) {
      co_await transport.call(name, request);
    }
  }
  if (error.code == ErrorCode::unreachable || is_owner_erased) {
    // An idle volume does not notice an unresponsive owner by itself.
    const Target mirror{configuration.volume, configuration.mirror.id, configuration.generation};
    static_cast<void>(transport.call(configuration.mirror.name, ReportUnresponsiveRequest{mirror}));
  }
  co_await sleep_for(draw_jitter(backoff_));
  backoff_ = std::min<Duration>(backoff_ * 2, 500ms);
  co_return (co_await refresh_volume(transport, located)).has_value();
}

Task<Result<Configuration>> fetch_history(Transport& transport, const VolumeView& volume) {
  const Configuration configuration = volume.configuration;
  std::vector<std::string> holder_names;
  for (const Role role : {Role::owner, Role::mirror, Role::witness}) {
    const RecordSummary* record = find_record(volume, get_member(configuration, role).id);
    if (record != nullptr && record->generation == configuration.generation) holder_names.push_back(record->node.name);
  }
  for (const std::string& name : holder_names) {
    Result<VolumeStatus> status =
        co_await transport.call(name, LocateRequest{.volume = configuration.volume, .includes_history = true});
    if (status) co_return std::move(status->configuration);
  }
  co_return make_error(ErrorCode::unreachable, "no member of generation {} of volume '{}' is reachable",
                       configuration.generation, configuration.properties.name);
}

bool is_lost(const LocatedVolume& located) { return find_lost_volume_record(located) != nullptr; }

Task<Status> delete_unreported_volume(Transport& transport, std::string name, std::string initiator, DeletionMode mode,
                                      Error absence) {
  // The name is freed last: once a new volume has it, no command can select the remaining shards.
  FHV_TRY_VALUE(co_return, has_deleted_shards, co_await delete_rootless_shards(transport, name, initiator, mode));
  const Result<bool> release = co_await release_lost_name(transport, name);
  if (!release && has_deleted_shards) {
    co_return make_partial_failure(release.error(),
                                   fmt::format("the shards are deleted, but the name '{}' may not be free", name));
  }
  if (!release) co_return std::unexpected(release.error());
  if (!*release && !has_deleted_shards) co_return std::unexpected(std::move(absence));
  co_return Status();
}

Task<Status> delete_volume(Transport& transport, std::string name, std::string initiator, VolumeId expected_id,
                           DeletionMode mode) {
  Result<LocatedVolume> located = co_await find_unique_volume(transport, name, expected_id);
  if (!located && located.error().code == ErrorCode::not_found && !expected_id) {
    co_return co_await delete_unreported_volume(transport, name, initiator, mode, std::move(located.error()));
  }
  if (!located) co_return std::unexpected(std::move(located.error()));
  const VolumeProperties properties = located->get_configuration().properties;
  const bool has_shards = std::ranges::any_of(located->view.volumes, [](const auto& entry) {
    return is_live(entry.second) && is_sharded(entry.second.configuration.properties);
  });
  // No owner is left that would refuse, and the range shards are deleted as orphans once the root is.
  if (has_range_shards(properties) && mode != DeletionMode::unconditional && is_lost(*located)) {
    const FleetView view = co_await scan_fleet(transport, {.names = {properties.name}, .waits_for_all = true});
    FHV_TRY(co_return, co_await check_ranges_unlocked(transport, list_surviving_ranges(view, located->id)));
  }
  Result<ComplianceCheck> compliance_check =
      mode == DeletionMode::unconditional ? ComplianceCheck::waived : ComplianceCheck::pending;
  if (properties.kind == VolumeKind::bucket && mode == DeletionMode::forced)
    compliance_check =
        co_await search_compliance_locks(transport, located->get_configuration(), list_stopped_shards(*located));
  FHV_TRY(co_return, compliance_check);
  FHV_TRY(co_return, co_await record_name_state(transport, located->view.nodes, located->get_configuration(),
                                                NameState::deleting));
  // Otherwise the root's owner refuses unless the bucket is closed, or no key opens it.
  if (has_range_shards(properties) && mode >= DeletionMode::forced) {
    FHV_TRY(co_return, co_await close_bucket_by_force(transport, located->get_configuration(),
                                                      list_stopped_shards(*located), *compliance_check));
  }
  if (has_range_shards(properties) && is_lost(*located)) compliance_check = ComplianceCheck::searched;
  FHV_TRY(co_return, co_await delete_located_volume(transport, *located, initiator, mode, *compliance_check));
  const Status recorded =
      co_await record_name_state(transport, located->view.nodes, located->get_configuration(), NameState::deleted);
  if (!recorded) {
    co_return make_error(ErrorCode::unknown, "bucket '{}' is deleted, but may still be listed: {}", name,
                         recorded.error().message);
  }
  if (!has_shards) co_return Status();
  if (const Status status = co_await correct_shards(transport, properties.name, initiator); !status) {
    log_message(LogLevel::warning, "an orchestrator will delete the remaining shards of volume '{}': {}",
                properties.name, status.error().message);
  }
  co_return Status();
}

Task<Result<VolumeStatus>> update_volume(Transport& transport, std::string name, PropertyChange change,
                                         std::string initiator) {
  FHV_TRY_VALUE(co_return, located, co_await find_volume_members(transport, name));
  if (change.expected_id && located.id != change.expected_id)
    co_return make_error(ErrorCode::not_found, "the volume was replaced");
  GenerationRetry retry;
  bool has_shards = false;
  Result<VolumeStatus> reply;
  while (true) {
    reply = co_await send_update(transport, located, change, initiator, has_shards);
    if (reply || !co_await retry.prepare_retry(transport, located, reply.error())) break;
  }
  if (!has_shards) co_return reply;
  if (reply && change.size_bytes && has_range_shards(reply->configuration.properties))
    FHV_TRY(co_return, co_await apply_bucket_quota(transport, reply->configuration));
  if (const Status status = co_await correct_shards(transport, name, initiator); !status && reply) {
    log_message(LogLevel::warning, "an orchestrator will update the remaining shards of volume '{}': {}", name,
                status.error().message);
  }
  co_return reply;
}

Task<Result<VolumeStatus>> update_properties(Transport& transport, LocatedVolume located, std::string initiator,
                                             std::function<void(VolumeProperties&)> edit) {
  co_return co_await send_owner_verb(transport, std::move(located), [&](VerbRequest& request) {
    request.verb = Verb::update;
    request.initiator = initiator;
    edit(request.properties);
  });
}

Task<Status> correct_shards(Transport& transport, std::string name, std::string initiator,
                            std::set<VolumeId> abandoned_ids) {
  const ScanOptions options{.names = {std::move(name)}, .waits_for_all = true};
  const FleetView view = co_await scan_fleet(transport, options);
  std::vector<Task<Status>> corrections;
  std::set<VolumeId> targets;
  for (const auto& [id, volume] : view.volumes) {
    std::optional<VerbRequest> correction = find_shard_correction(view, volume, get_unix_milliseconds(), abandoned_ids);
    if (!correction || !targets.insert(correction->target.volume).second) continue;
    correction->initiator = initiator;
    corrections.push_back(send_correction(transport, view, std::move(*correction)));
  }
  co_return co_await await_first_failure(std::move(corrections), kMaxConcurrentShardCount);
}

Task<Status> displace_bucket(Transport& transport, const FleetView& view, VolumeId id, std::string initiator,
                             bool& has_renamed) {
  const VolumeProperties properties = view.volumes.at(id).configuration.properties;
  const std::string name = make_displaced_name(get_original_name(properties.name));
  if (properties.name != name) {
    FHV_TRY_VALUE(co_return, status,
                  co_await update_properties(transport, select_volume(view, id), initiator,
                                             [&](VolumeProperties& next) { next.name = name; }));
    has_renamed = true;
    log_message(LogLevel::warning, "the bucket '{}' of tenant '{}' is now the volume '{}'; its name in S3 is unchanged",
                properties.name, properties.tenant, name);
    std::ignore = co_await record_name_state(transport, view.nodes, status.configuration, NameState::active);
  }
  co_return is_sharded(properties) ? co_await correct_shards(transport, name, initiator) : Status();
}

Task<> correct_volumes(Transport& transport, std::set<std::string> names, std::string initiator,
                       std::set<VolumeId> abandoned_ids) {
  for (const std::string& name : names) {
    if (const Status status = co_await correct_shards(transport, name, initiator, abandoned_ids); !status)
      log_message(LogLevel::info, "volume {}: cannot correct its shards: {}", name, status.error().message);
  }
}

Task<Result<VolumeStatus>> accept_volume_loss(Transport& transport, std::string name, std::string initiator) {
  const Result<LocatedVolume> located = co_await find_volume(transport, std::move(name));
  if (!located) co_return std::unexpected(located.error());
  const ShardSet set(located->view, located->get_volume());
  FHV_TRY(co_return, check_default_history(set));
  std::vector<const VolumeView*> shards = set.get_shards();
  std::erase_if(shards, [](const VolumeView* shard) { return shard->lost_mutation_count == 0; });
  if (shards.empty()) {
    FHV_TRY(co_return, check_shards_resumable(located->view, set));
    shards.push_back(&set.get_root());  // Its owner explains the refusal.
  }
  Result<VolumeStatus> reply;
  for (auto shard = shards.rbegin(); shard != shards.rend() && reply; ++shard) {
    const LocatedVolume located_shard{located->view, (*shard)->configuration.volume};
    const auto fill_request = [&initiator](VerbRequest& request) {
      request.verb = Verb::accept_loss;
      request.initiator = initiator;
    };
    reply = co_await send_owner_verb(transport, located_shard, fill_request);
    if (!reply && shard != shards.rbegin())
      co_return make_partial_failure(reply.error(), "only some shards have accepted the loss, so repeat the command");
  }
  co_return reply;
}

Task<Result<VerifyReply>> verify_volume(Transport& transport, Configuration configuration) {
  const VolumeId id = configuration.volume;
  LocatedVolume located{.view = {.nodes = NodeTable(transport.list_nodes())}, .id = id};
  located.view.volumes[id].configuration = std::move(configuration);
  VerifyReply total;
  GenerationRetry retry;
  while (true) {
    const Configuration& current = located.get_configuration();
    Result<VerifyReply> part = co_await transport.call(
        current.owner.name, VerifyRequest{get_owner_target(current), total.next_cursor}, kVerifyCall);
    if (!part) {
      // A comparison changes nothing, so it can be repeated after an unknown outcome too.
      Error error = part.error();
      if (error.code == ErrorCode::unknown) error.code = ErrorCode::stale_generation;
      if (co_await retry.prepare_retry(transport, located, error)) continue;
      co_return part;
    }
    retry = {};
    part->compared_bytes += total.compared_bytes;
    total = std::move(*part);
    if (!total.difference.empty() || total.next_cursor.empty()) co_return total;
  }
}

}  // namespace fhv
