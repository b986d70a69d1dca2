// Requests that read a node's records, change its intent, or create volumes.

#include "base/metrics.h"
#include "base/try.h"
#include "fleet/reserved_names.h"
#include "node/generations/feature_gate.h"
#include "node/generations/proposer.h"
#include "node/handlers/handlers.h"
#include "node/identity/bans.h"
#include "node/identity/identity.h"
#include "node/moves/destination.h"
#include "node/moves/evacuation.h"
#include "node/registry/restart_lock_handler.h"
#include "node/roles/owner_role.h"
#include "ownership/bucket_names.h"
#include "ownership/successor.h"
#include "placement/topology.h"
#include "protocol/scan_cache.h"
#include "protocol/slow_mark.h"
#include "protocol/space_messages.h"
#include "replication/verify.h"
#include "rpc/node_directory.h"

namespace fhv {
namespace {

constexpr Duration kAuthorityTimeout = 1s;
constexpr Duration kClaimResolutionTimeout = 20s;
constexpr Duration kRelayedIntentTimeout = 3s;
constexpr Duration kMaxBurstInterval = 30min;
constexpr std::uint64_t kRelapseWindowMs = 24h / 1ms;

// Each volume that needs a new member sends this request, so thousands can arrive together.
Task<Result<NodeStatus>> handle_get_node(HandlerContext& context, GetNodeRequest) {
  co_return co_await context.volumes.fetch_node_status();
}

Task<Result<NodeSpace>> handle_reserve_space(HandlerContext& context, ReserveSpaceRequest request) {
  Store& store = context.node.store;
  SpaceLedger other_promises = store.get_ledger();
  for (const auto& [volume, target_bytes] : request.reservations) {
    other_promises.set_reservation(volume, 0);
    if (!request.is_dry_run) store.get_ledger().set_reservation(volume, target_bytes);
  }
  const StoreUsage usage = other_promises.subtract_promises(store.measure_usage(), store, {});
  co_return NodeSpace{usage.capacity_bytes, usage.free_bytes, usage.get_write_limit()};
}

void update_slowness(Slowness& slowness, SlowCause cause) {
  const bool was_slow = std::exchange(slowness.cause, cause) != SlowCause::none;
  if (was_slow == (cause != SlowCause::none)) return;
  const std::uint64_t now_ms = get_unix_milliseconds();
  if (was_slow) {
    slowness.end_time_ms = now_ms;
    return;
  }
  if (slowness.end_time_ms == 0 || now_ms >= slowness.end_time_ms + kRelapseWindowMs) {
    slowness.relapse_count = 0;
    return;
  }
  const Duration healthy_time = get_healthy_period(slowness) + (now_ms - std::min(now_ms, slowness.end_time_ms)) * 1ms;
  ++slowness.relapse_count;
  // Other processes take the CPUs in bursts. This mark outlasts the pause between those, since each further one would
  // copy the node's data again.
  if (cause != SlowCause::cpu || healthy_time > kMaxBurstInterval) return;
  while (get_healthy_period(slowness) < 2 * healthy_time) ++slowness.relapse_count;
}

Task<Result<NodeStatus>> handle_set_intent(HandlerContext& context, SetIntentRequest request) {
  NodeContext& node = context.node;
  if (const std::string name = std::exchange(request.relayed_name, {}); !name.empty())
    co_return co_await node.transport.call(name, request, {.timeout = kRelayedIntentTimeout});
  if (!request.receiver_names.empty() && std::ranges::count(request.receiver_names, node.self.name) == 0)
    co_return make_error(ErrorCode::wrong_node, "its address belongs to node {:?}", node.self.name);
  NodeIntent& intent = node.intent;
  const bool was_refusing_copies = node.refuses_copies();
  const bool was_evacuating = node.must_evacuate_copies();
  if (request.slow_cause) update_slowness(intent.slowness, *request.slow_cause);
  intent.is_cordoned = request.is_cordoned.value_or(intent.is_cordoned);
  const bool was_draining = std::exchange(intent.is_draining, request.is_draining.value_or(intent.is_draining));
  intent.drain_scope = intent.is_draining ? std::max(intent.drain_scope, request.drain_scope) : DrainScope::node;
  intent.is_in_maintenance = request.is_in_maintenance.value_or(intent.is_in_maintenance);
  intent.keeps_racks_apart = request.keeps_racks_apart.value_or(intent.keeps_racks_apart);
  intent.is_drain_paused = request.is_drain_paused.value_or(intent.is_drain_paused);
  intent.drain_rate_limit = request.drain_rate_limit.value_or(intent.drain_rate_limit);
  raise_enabled_feature_level(node, request.enabled_feature_level);
  for (const NodeId id : request.retired_nodes) {
    if (!request.may_retired_nodes_run) {
      std::erase(intent.possibly_running_nodes, id);
    } else if (!node.is_retired(id)) {
      add_node_ids(intent.possibly_running_nodes, {id});
    }
  }
  add_node_ids(intent.retired_nodes, request.retired_nodes);
  add_node_ids(intent.excluded_nodes, request.excluded_nodes);
  for (std::string& name : request.vacant_names) {
    if (std::ranges::count(intent.vacant_names, name) == 0) intent.vacant_names.push_back(std::move(name));
  }
  if (request.is_draining) node.disk_check.get_drains().record_own_drain(was_draining);
  node.disk_check.get_drains().merge_drains(request.draining_peers);
  raise_common_node_level(node, request.common_node_level);
  add_node_ids(request.banned_nodes, request.retired_nodes);
  add_node_ids(request.banned_nodes, request.excluded_nodes);
  add_bans(node, context.volumes, request.banned_nodes);
  node.save_intent();

  for (const auto& [id, volume] : context.volumes.get_volumes()) {
    if (volume->get_configuration().is_deleted) continue;
    if (is_copy(volume->get_role())) {
      if (!was_evacuating) volume->spawn(run_maintenance(*volume));
    } else if (was_refusing_copies && !node.refuses_copies() && !volume->get_record().incoming_move) {
      volume->get_destination().start();
    } else if (request.slow_cause) {
      volume->get_destination().notify_intent_change();
    }
    volume->get_change_signal().notify_all();
  }
  co_await node.store.sync();
  co_return context.volumes.get_node_status();
}

// Reduces `ids` to those of `page`, and returns the cursor of the next one, if any.
std::optional<VolumeId> select_page(std::vector<VolumeId>& ids, const ScanPage& page) {
  if (page.max_count == 0) return std::nullopt;
  std::erase_if(ids, [&](VolumeId id) { return id < page.first_volume; });
  if (ids.size() <= page.max_count) return std::nullopt;
  std::ranges::nth_element(ids, ids.begin() + page.max_count);
  const VolumeId next_volume = ids[page.max_count];
  ids.resize(page.max_count);
  return next_volume;
}

Task<Result<ScanReply>> handle_scan(HandlerContext& context, ScanRequest request) {
  struct Entry {
    VolumeId id;
    std::shared_ptr<OwnerPipeline> pipeline;
    Future<bool> confirmation;
  };
  std::vector<Entry> entries;
  TaskScope checks;
  const auto& volumes = context.volumes.get_volumes();
  // The result is null if the volume is archived or absent.
  const auto find_volume = [&](VolumeId id) { return volumes.contains(id) ? volumes.at(id).get() : nullptr; };
  std::vector<VolumeId> ids;
  const auto add_id = [&](VolumeId id, const Volume* volume) {
    const bool is_residual = volume == nullptr || volume->is_residual();
    if (is_residual ? request.includes_residual : !request.includes_only_residual) ids.push_back(id);
  };
  for (const VolumeId id : request.volumes) add_id(id, find_volume(id));
  if (request.volumes.empty()) {
    if (request.includes_residual && request.includes_archived) ids = context.volumes.list_archived_ids();
    for (const auto& [id, volume] : volumes) add_id(id, volume.get());
  }
  const std::optional<VolumeId> next_volume = select_page(ids, request.page);
  for (const VolumeId id : ids) {
    const Volume* volume = find_volume(id);
    const bool confirms = request.confirms_authority && volume != nullptr && volume->get_owner() != nullptr;
    const std::shared_ptr<OwnerPipeline> pipeline = confirms ? volume->get_owner()->get_pipeline() : nullptr;
    entries.push_back({id, pipeline,
                       pipeline ? start_task(checks, pipeline->check_authority(kAuthorityTimeout))
                                : Future<bool>::make_ready(false)});
  }
  co_await checks.join();

  ScanReply reply{.node = context.volumes.get_node_status(), .next_volume = next_volume};
  if (request.includes_rack_shares) reply.node.rack_shares = context.volumes.list_rack_shares();
  reply.volumes.reserve(entries.size());
  for (const Entry& entry : entries) {
    std::optional<VolumeStatus> status = context.volumes.find_status(entry.id);
    if (!status || !(request.tenant.empty() || belongs_to_tenant(status->configuration.properties, request.tenant)))
      continue;
    if (request.selects_buckets && status->configuration.properties.kind != VolumeKind::bucket) continue;
    status->is_authoritative = entry.confirmation.get_value() && entry.pipeline->is_active();
    reply.volumes.push_back(std::move(*status));
  }
  // Drains and audits count the deletions that a scan of all records lists, so those must be durable. They count none
  // on a hung disk, which must still answer in order to be drained.
  const auto is_deletion = [](const VolumeStatus& status) { return status.configuration.is_deleted; };
  const bool needs_sync = request.volumes.empty() && request.includes_archived && !has_hung_disk(reply.node) &&
                          std::ranges::any_of(reply.volumes, is_deletion);
  omit_known_statuses(reply, request.known_digests);
  if (needs_sync) co_await context.node.store.sync();
  co_return reply;
}

Task<Result<ScanReply>> handle_find_names(HandlerContext& context, FindNamesRequest request) {
  ScanReply reply{context.volumes.get_node_status()};
  if (request.includes_rack_shares) reply.node.rack_shares = context.volumes.list_rack_shares();
  std::vector<VolumeId> ids;
  std::set<std::string_view> names;
  for (const std::string& name : request.names) {
    if (names.insert(get_original_name(name)).second)
      std::ranges::copy(context.volumes.list_ids_by_name_hash(name), std::back_inserter(ids));
  }
  reply.next_volume = select_page(ids, request.page);
  for (const VolumeId id : ids) {
    std::optional<VolumeStatus> status = context.volumes.find_status(id);
    if (status && names.contains(get_original_name(status->configuration.properties.name)))
      reply.volumes.push_back(std::move(*status));
  }
  co_return reply;
}

Status record_claim(HandlerContext& context, const Topology& topology, const Configuration& claim,
                    const ClaimRequest& request) {
  const Member& self = context.node.self;
  if (Status valid = validate_properties(claim.properties); !valid) return valid;
  const bool has_distinct_members =
      claim.owner.id != claim.mirror.id && claim.owner.id != claim.witness.id && claim.mirror.id != claim.witness.id;
  if (!claim.volume || claim.generation != 0 || claim.start_sequence != 0 || !has_distinct_members) {
    return make_error(ErrorCode::invalid_argument,
                      "the claim of '{}' needs an id, generation 0 and three distinct members", claim.properties.name);
  }
  if (request.name_epoch != 0 && request.name_epoch < context.node.registrar.get_record().promise &&
      !has_parent(claim.properties)) {
    return make_error(ErrorCode::busy, "the name index is being rebuilt");
  }
  const Role role = find_role(claim, self.id);
  if (request.is_for_name_only && role == Role::none) {
    context.volumes.install(claim);
    return {};
  }
  if (role == Role::none || get_member(claim, role) != self) {
    return make_error(ErrorCode::wrong_node, "the claim of '{}' does not list node {} in its current boot",
                      claim.properties.name, self.name);
  }
  if (const Volume* volume = context.volumes.find_volume(claim.volume)) return volume->refuse_in_state("claim");
  if (context.node.is_cordoned()) return make_error(ErrorCode::wrong_state, "node {} is cordoned", self.name);
  // A new disk may have yet to fetch its drain.
  for (const Member* member : {&claim.owner, &claim.mirror, &claim.witness}) {
    if (context.node.disk_check.get_drains().is_drained(member->name))
      return make_error(ErrorCode::wrong_state, "node {} is cordoned", member->name);
  }
  FHV_TRY(return, topology.check_other_host(claim.mirror.name, claim, claim.owner));
  FHV_TRY(return, topology.check_witness(claim.witness.name, claim));
  context.volumes.install(claim);
  return {};
}

std::optional<Error> get_error(const Status& status) { return status ? std::nullopt : std::optional(status.error()); }

Task<Result<BatchReply>> handle_claim(HandlerContext& context, ClaimRequest request) {
  const Topology topology(context.node.transport.list_nodes());
  BatchReply reply;
  for (const Configuration& claim : request.claims)
    reply.errors.push_back(get_error(record_claim(context, topology, claim, request)));
  co_await context.node.store.sync();
  if (request.name_epoch != 0) co_return reply;
  const Status registered = co_await context.node.registrar.register_claims(context.node.transport, request.claims);
  for (std::optional<Error>& error : reply.errors) {
    if (!error) error = get_error(registered);
  }
  co_return reply;
}

Task<Status> resolve_claim(HandlerContext& context, VolumeId id, const ResolveClaimsRequest& request) {
  const Result<Volume*> found = find_current_volume(context, {id, context.node.self.id, 0});
  if (!found) co_return std::unexpected(found.error());
  Volume& volume = **found;
  if (volume.get_owner() == nullptr || (request.is_from_competitor && volume.get_proposer()->has_active_creator()))
    co_return volume.refuse_in_state("resolve the claim of");
  if (Status started = volume.get_owner()->get_verbs().resolve_claim(request.activates, request.initiator); !started)
    co_return started;
  const Instant deadline = get_time() + kClaimResolutionTimeout;
  while (volume.get_configuration().generation == 0 ||
         (volume.get_owner() != nullptr && !volume.get_owner()->is_active())) {
    if (!co_await volume.get_change_signal().wait_until(deadline)) {
      co_return volume.refuse(ErrorCode::timeout, "the members of volume '{}' did not answer", volume.get_name());
    }
  }
  const bool is_cancelled = volume.get_configuration().is_deleted && volume.get_configuration().generation == 1;
  if (is_cancelled == request.activates) co_return volume.refuse_in_state("resolve the claim of");
  co_return Status{};
}

Task<Result<BatchReply>> handle_resolve_claims(HandlerContext& context, ResolveClaimsRequest request) {
  std::vector<Task<Status>> resolutions;
  resolutions.reserve(request.volumes.size());
  for (const VolumeId id : request.volumes) resolutions.push_back(resolve_claim(context, id, request));
  BatchReply reply;
  for (const Status& status : co_await await_all(std::move(resolutions))) reply.errors.push_back(get_error(status));
  co_return reply;
}

Task<Result<VerifyReply>> handle_verify(HandlerContext& context, VerifyRequest request) {
  const Result<Volume*> found = find_current_volume(context, request.target);
  if (!found) co_return std::unexpected(found.error());
  Volume& volume = **found;
  if (volume.get_owner() == nullptr || !volume.get_owner()->is_active()) co_return volume.refuse_in_state("verify");
  const std::shared_ptr<OwnerPipeline> pipeline = volume.get_owner()->get_pipeline();
  if (!pipeline->is_mirror_complete()) {
    co_return volume.refuse(ErrorCode::wrong_state, "mirror {} of volume '{}' is incomplete",
                            volume.get_other_copy().name, volume.get_name());
  }
  const auto report_damage = [&](const Address& start) {
    context.scrubber.report_damage(request.target.volume, start);
  };
  Result<VerifyReply> reply = co_await verify_chunk(
      context.node.store, context.node.transport, volume.get_configuration(), std::move(request.cursor), report_damage);
  if (!pipeline->is_active()) co_return volume.refuse_in_state("verify");
  if (!reply) co_return volume.attach_status(std::move(reply.error()));
  co_return reply;
}

Task<Result<VolumeStatus>> delete_lone_copy(HandlerContext& context, InformRequest request) {
  NodeContext& node = context.node;
  FHV_TRY_VALUE(co_return, volume,
                context.volumes.find_target({request.volume, node.self.id, request.deleted_generation}));
  if (volume->get_configuration().generation != request.deleted_generation)
    co_return volume->refuse_in_state("discard");
  volume->install(make_lost_volume_deletion(volume->get_record(), node.self.name, get_unix_milliseconds()));
  co_await node.store.sync();
  co_return volume->get_status();
}

Task<Result<VolumeStatus>> handle_inform(HandlerContext& context, InformRequest request) {
  if (request.deleted_generation != 0) co_return co_await delete_lone_copy(context, std::move(request));
  const Result<VolumeStatus> known = co_await context.node.transport.call(
      request.source.name, LocateRequest{.volume = request.volume, .includes_history = true});
  if (!known) co_return std::unexpected(known.error());
  FHV_TRY(co_return, context.node.check_peer(known->node));
  const Volume& volume = context.volumes.install(known->configuration);
  co_await context.node.store.sync();
  co_return volume.get_status();
}

Task<Result<EmptyReply>> handle_confirm_records(HandlerContext& context, ConfirmRecordsRequest request) {
  if (request.node != context.node.self) {
    co_return make_error(ErrorCode::wrong_node, "node {} restarted during the audit", context.node.self.name);
  }
  context.node.registrar.promise_epoch(request.name_epoch);
  context.node.may_lack_records = false;
  co_return EmptyReply{};
}

Task<Result<MetricsReply>> handle_get_metrics(HandlerContext&, GetMetricsRequest request) {
  co_return MetricsReply{format_metrics(request.name_prefix)};
}

Task<Result<ClusterFileDigests>> handle_get_file_digests(HandlerContext& context, GetFileDigestsRequest) {
  ClusterFileDigests digests = context.node.transport.compute_file_digests();
  digests.spread_revoked_names = context.node.spread_revoked_names;
  co_await store_root_key_ids(context.node);  // The next step of a rotation can remove every key stored so far.
  co_return digests;
}

Task<Result<ScanReply>> check_scan_reply(Task<Result<ScanReply>> handler, const Identity& identity) {
  FHV_TRY_VALUE(co_return, reply, co_await handler);
  FHV_TRY(co_return, check_scan_support(identity, reply));
  co_return std::move(reply);
}

template <typename Request>
void add_scan_handler(Dispatcher& dispatcher, HandlerContext& context, RequestHandler<Request> handler) {
  dispatcher.add_handler<Request>(
      Identity::Role::administrator, [&context, handler](Request request, const Identity& identity) {
        return run_pinned(context.volumes.get_pin(), check_scan_reply(handler(context, std::move(request)), identity));
      });
}

}  // namespace

void add_admin_handlers(Dispatcher& dispatcher, HandlerContext& context) {
  add_directory_handler(dispatcher, context.node.transport);
  add_restart_lock_handler(dispatcher);
  add_administrator_handler<GetNodeRequest>(dispatcher, context, handle_get_node);
  add_administrator_handler<ReserveSpaceRequest>(dispatcher, context, handle_reserve_space);
  add_administrator_handler<SetIntentRequest>(dispatcher, context, handle_set_intent);
  add_scan_handler<ScanRequest>(dispatcher, context, handle_scan);
  add_scan_handler<FindNamesRequest>(dispatcher, context, handle_find_names);
  add_administrator_handler<ClaimRequest>(dispatcher, context, handle_claim);
  add_administrator_handler<ResolveClaimsRequest>(dispatcher, context, handle_resolve_claims);
  add_administrator_handler<VerifyRequest>(dispatcher, context, handle_verify);
  add_administrator_handler<InformRequest>(dispatcher, context, handle_inform);
  add_administrator_handler<ConfirmRecordsRequest>(dispatcher, context, handle_confirm_records);
  add_administrator_handler<GetMetricsRequest>(dispatcher, context, handle_get_metrics);
  add_administrator_handler<GetFileDigestsRequest>(dispatcher, context, handle_get_file_digests);
}

}  // namespace fhv
