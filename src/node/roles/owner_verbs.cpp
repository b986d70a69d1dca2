#include "node/roles/owner_verbs.h"

#include "base/try.h"
#include "fleet/scan.h"
#include "node/leases/stored_clients.h"
#include "ownership/shards.h"
#include "placement/topology.h"
#include "replication/owner_transaction.h"
#include "store/cached_reads.h"
#include "volume/block/writers.h"
#include "volume/bucket/deletion_check.h"
#include "volume/snapshot/readers.h"

namespace fhv {
namespace {

// Returns the name of a snapshot that prevents the deletion. DeleteBucket has closed the bucket for good by now, so
// readers count only for the other kinds.
Result<std::optional<std::string>> find_retained_snapshot(Store& store, VolumeId volume, VolumeKind kind) {
  FHV_TRY_VALUE(return, snapshots, snapshot::list_stored_snapshots(store, volume));
  for (const snapshot::SnapshotInfo& info : snapshots) {
    if (!info.is_backup_base) return info.name;
    if (kind == VolumeKind::bucket || !is_complete(info)) continue;
    FHV_TRY_VALUE(return, readers, snapshot::list_readers(store, volume, info.cut, 1));
    if (!readers.empty()) return info.name;
  }
  return std::nullopt;
}

// It reads the store, since a detached volume can be deleted too.
Task<Status> check_no_snapshots(Volume& volume) {
  Store& store = volume.get_node().store;
  const VolumeId id = volume.get_configuration().volume;
  const VolumeKind kind = volume.get_configuration().properties.kind;
  const auto name = co_await run_cached_read(store, [&] { return find_retained_snapshot(store, id, kind); });
  if (!name) co_return volume.attach_status(name.error());
  if (!*name) co_return Status();
  co_return volume.refuse(ErrorCode::busy,
                          "volume '{}' has snapshots, such as '{}'; delete them, or pass --with-snapshots or --force",
                          volume.get_name(), **name);
}

// An NBD client that reconnects over TCP states only the name, and would write to the next volume that has it.
Task<Status> check_name_reusable(Volume& volume) {
  const VolumeProperties properties = volume.get_configuration().properties;
  if (properties.kind != VolumeKind::block || has_parent(properties)) co_return Status();
  Store& store = volume.get_node().store;
  const VolumeId id = volume.get_configuration().volume;
  const Result<bool> has_client =
      co_await run_cached_read(store, [&] { return block::may_have_unbound_client(store, id); });
  // An incomplete copy can lack the records.
  if (!has_client.value_or(true) && volume.is_complete() && !volume.get_backfill().get_lost_range()) co_return Status();
  co_return volume.refuse(
      ErrorCode::fenced,
      "an NBD client of volume '{0}' can reconnect over TCP, so its name must be reserved; delete it "
      "with release 0.4, or run `fhv attachment reset {0}` once its clients have stopped",
      properties.name);
}

// A command of release 0.5 deletes the shards of a bucket whose root has no record, and a data shard does not know
// which of its blobs are locked. If the root has a record, its deletion has decided about the locks.
Task<Status> check_root_recorded(Volume& volume) {
  const VolumeId root_id = get_root_id(volume.get_configuration());
  const FleetView view =
      co_await scan_fleet(volume.get_node().transport, {.names = {volume.get_root_name()}, .waits_for_all = true});
  if (view.volumes.contains(root_id)) co_return Status();
  co_return volume.attach_status(bucket::make_unchecked_deletion_error(volume.get_root_name()).error());
}

// The caller has searched a bucket that serves, which can have taken a locked version since.
Task<Status> check_no_compliance_locks(Volume& volume, ComplianceCheck check) {
  const VolumeProperties& properties = volume.get_configuration().properties;
  if (properties.kind != VolumeKind::bucket || check == ComplianceCheck::waived) co_return Status();
  if (has_parent(properties))
    co_return check == ComplianceCheck::pending ? co_await check_root_recorded(volume) : Status();
  Store& store = volume.get_node().store;
  Status status = co_await run_cached_read(store, [&]() -> Status {
    OwnerTransaction transaction(store, volume.get_configuration(), nullptr, 0);
    Status checked = bucket::check_no_compliance_locks(transaction, check == ComplianceCheck::searched);
    if (transaction.get_error()) return std::unexpected(*transaction.get_error());
    return checked;
  });
  if (status) co_return status;
  if (status.error().code != ErrorCode::busy)
    status.error().message += "; --ignore-compliance-locks deletes the bucket without reading its locks";
  co_return volume.attach_status(std::move(status.error()));
}

Task<Status> check_deletable(Volume& volume, const VerbRequest& request, Duration time_without_renewal) {
  if (!request.deletes_snapshots) FHV_TRY(co_return, co_await check_no_snapshots(volume));
  // A client can have arrived since the caller's check.
  if ((!request.deletes_snapshots || request.checks_clients) && !has_parent(volume.get_configuration().properties))
    FHV_TRY(co_return, co_await check_no_stored_clients(volume, time_without_renewal));
  FHV_TRY(co_return, co_await check_no_compliance_locks(volume, request.compliance_check));
  if (request.is_name_reserved) co_return Status();
  co_return co_await check_name_reusable(volume);
}

}  // namespace

Future<Status> OwnerVerbs::start_verb(const VerbRequest& request) {
  // An owner never becomes active if the data that it lacks is lost, and a deletion needs none of it.
  const bool erases_incomplete_copy =
      request.verb == Verb::erase && (!volume_.is_complete() || volume_.get_backfill().get_lost_range());
  if ((!pipeline_.is_active() && !erases_incomplete_copy) || changer_.is_operation_running()) {
    return Future<Status>::make_ready(volume_.refuse_in_state("run a verb on"));
  }
  Future<Status> result;
  changer_.spawn_operation(run_verb(request), result);
  return result;
}

Status OwnerVerbs::resolve_claim(bool activates, const std::string& initiator) {
  if (volume_.get_configuration().generation != 0 || !volume_.is_active_copy() || changer_.is_operation_running() ||
      (activates && !volume_.is_complete())) {
    return volume_.refuse_in_state("resolve the claim of");
  }
  const Provenance provenance = changer_.make_provenance(activates ? Cause::create : Cause::deletion, initiator);
  changer_.spawn_operation(run_resolution(provenance, activates));
  return {};
}

// The pipeline of a claim never starts, so it needs no detach. The successor starts at the initial content's sequence.
Task<Status> OwnerVerbs::run_resolution(Provenance provenance, bool activates) {
  co_return co_await changer_.propose_successor(provenance, [&](Configuration& next) { next.is_deleted = !activates; });
}

Task<Status> OwnerVerbs::run_verb(VerbRequest request) {
  const auto with_cause = [&](Cause cause) { return changer_.make_provenance(cause, request.initiator); };
  switch (request.verb) {
    case Verb::detach:
      if (volume_.get_record().is_detached) co_return volume_.refuse_in_state("detach");
      co_return co_await changer_.run_detach(std::nullopt);
    case Verb::attach:
      if (!volume_.get_record().is_detached) co_return volume_.refuse_in_state("attach");
      FHV_TRY(co_return, moves_.check_no_offline_move());
      // The bump keeps a request that was refused while detached from landing later (R4).
      co_return co_await changer_.change_generation(with_cause(Cause::attach),
                                                    [](Configuration& next) { next.is_detached = false; });
    case Verb::handoff:
      if (request.node_name == volume_.get_other_copy().name)
        co_return co_await run_swap(request.move, with_cause(Cause::swap));
      co_return co_await moves_.run_handoff(request, with_cause(Cause::move));
    case Verb::abort:
      co_return co_await moves_.run_abort(request.move, with_cause(Cause::rollback));
    case Verb::replace_witness:
      co_return co_await run_witness_replacement(request.node_name, request.allows_return,
                                                 with_cause(Cause::witness_change));
    case Verb::update:
      co_return co_await run_update(request.properties, with_cause(Cause::update));
    case Verb::end_displacement:
      co_return co_await run_displacement_end(request.allows_return, with_cause(Cause::update));
    case Verb::erase:
      co_return co_await run_deletion(std::move(request));
    default:
      co_return volume_.refuse(ErrorCode::unsupported, "unknown verb {}", std::to_underlying(request.verb));
  }
}

// With `allows_return`, only the long grace period of a maintenance ends.
Task<Status> OwnerVerbs::run_displacement_end(bool allows_return, Provenance provenance) {
  const Configuration& configuration = volume_.get_configuration();
  if (!configuration.displacement) co_return volume_.refuse_in_state("end a displacement of");
  std::optional<MoveId> ended_return;
  if (const OutgoingMove* move = moves_.get_move()) {
    if (!is_return(move->status.plan)) co_return moves_.refuse_as_busy();
    ended_return = move->status.plan.id;
  }
  co_return co_await changer_.change_generation(std::move(provenance), [&](Configuration& next) {
    if (!allows_return) next.displacement.reset();
    if (next.displacement) next.displacement->is_planned = false;
    if (ended_return) next.ended_moves.push_back(*ended_return);
  });
}

Task<Status> OwnerVerbs::run_deletion(VerbRequest request) {
  const auto with_cause = [&](Cause cause) { return changer_.make_provenance(cause, request.initiator); };
  FHV_TRY(co_return, co_await check_deletable(volume_, request, pipeline_.get_time_without_renewal()));
  if (pipeline_.is_active()) {
    if (!co_await changer_.detach_pipeline()) co_return volume_.refuse_in_state("delete");
    // The first check missed the mutations that were not applied yet. Only a new generation resumes I/O; the caller
    // then repeats the verb, and gets the refusal.
    if (!co_await check_deletable(volume_, request, pipeline_.get_time_without_renewal()))
      co_return co_await changer_.propose_successor(with_cause(Cause::update), {});
  }
  co_return co_await changer_.propose_successor(with_cause(Cause::deletion),
                                                [](Configuration& next) { next.is_deleted = true; });
}

Task<Status> OwnerVerbs::run_swap(MoveId move, Provenance provenance) {
  if (moves_.get_move() != nullptr) co_return moves_.refuse_as_busy();
  FHV_TRY(co_return, moves_.check_no_offline_move());
  if (move) {
    co_return volume_.refuse(ErrorCode::wrong_state,
                             "move {:016x} is not the current move of volume '{}'; to swap the roles, name no move",
                             move.value, volume_.get_name());
  }
  if (!pipeline_.is_mirror_complete()) {
    co_return volume_.refuse(ErrorCode::wrong_state, "mirror {} of volume '{}' is incomplete",
                             volume_.get_other_copy().name, volume_.get_name());
  }
  co_return co_await changer_.change_generation(std::move(provenance), [](Configuration& next) {
    std::swap(next.owner, next.mirror);
    next.is_detached = false;
    next.displacement.reset();
  });
}

Task<Status> OwnerVerbs::run_witness_replacement(std::string node_name, bool allows_return, Provenance provenance) {
  const Result<Member> witness = co_await changer_.resolve_witness(node_name);
  if (!witness) co_return std::unexpected(witness.error());
  if (const Role role = find_role(volume_.get_configuration(), witness->id); role != Role::none) {
    co_return volume_.refuse(ErrorCode::wrong_state, "node {} is already the {} of volume '{}'", node_name,
                             get_role_name(role), volume_.get_name());
  }
  if (has_copy_on(volume_.get_configuration(), node_name)) {
    co_return volume_.refuse(ErrorCode::wrong_state, "a copy of volume '{}' is listed on the previous disk of node {}",
                             volume_.get_name(), node_name);
  }
  const Topology topology(node_.transport.list_nodes(), volume_.get_configuration(), {node_name});
  if (Status separated = topology.check_witness(node_name, volume_.get_configuration()); !separated)
    co_return volume_.attach_status(std::move(separated.error()));
  co_return co_await changer_.change_generation(std::move(provenance), [&](Configuration& next) {
    if (!allows_return) next.displacement.reset();
    if (is_displaced(next, next.witness.id)) next.displacement->is_planned = false;  // The maintenance is overdue.
    next.witness = *witness;
    // The destination of a move can be in the new mirror's rack, so its handoff reviews the displacement.
    if (moves_.get_move() == nullptr) topology.review_displacement(next, pipeline_.is_mirror_complete());
  });
}

Task<Status> OwnerVerbs::run_update(VolumeProperties requested, Provenance provenance) {
  Result<VolumeProperties> properties = apply_update(volume_.get_configuration(), requested);
  if (!properties) co_return volume_.attach_status(std::move(properties.error()));
  co_return co_await changer_.change_generation(std::move(provenance),
                                                [&](Configuration& next) { next.properties = *properties; });
}

}  // namespace fhv
