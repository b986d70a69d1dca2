// The verbs of a move. Each is refused, with no effect, at a stale generation, in a wrong state, or if repeated (R5).

#include "base/try.h"
#include "node/generations/lost_tail.h"
#include "node/generations/planned_failover.h"
#include "node/generations/proposer.h"
#include "node/generations/spare.h"
#include "node/handlers/handlers.h"
#include "node/moves/destination.h"
#include "node/roles/owner_role.h"
#include "ownership/shards.h"
#include "ownership/successor.h"
#include "placement/topology.h"
#include "volume/bucket/deletion_check.h"

namespace fhv {
namespace {

// A verb's caller gets `timeout` after this. The verb itself has no deadline.
constexpr Duration kVerbTimeout = 25s;
constexpr Duration kChoicePollInterval = 20ms;
constexpr Duration kSettleTimeout = 2s;
constexpr Duration kPeerTimeout = 2s;
constexpr CallOptions kForwardedVerbCall{.timeout = kVerbTimeout + 2 * kSettleTimeout};

Status check_seed(const NodeContext& node, VolumeTable& volumes, const SeedRequest& request,
                  const VolumeStatus& owner) {
  const Configuration& configuration = owner.configuration;
  const MovePlan& plan = request.plan;
  const std::string& name = configuration.properties.name;
  if (Status checked = node.check_peer(owner.node); !checked) return checked;
  if (configuration.generation != request.target.generation) {
    return make_error(
        request.target.generation < configuration.generation ? ErrorCode::stale_generation : ErrorCode::wrong_state,
        "requested generation {} of volume '{}' differs from generation {} on node {}", request.target.generation, name,
        configuration.generation, owner.node.name);
  }
  const bool is_owner_active = owner.state == LocalState::attached || owner.state == LocalState::detached;
  if (!is_owner_active || owner.node.id != configuration.owner.id) {
    return make_error(ErrorCode::wrong_state, "volume '{}' is {} on node {}", name, get_state_name(owner.state),
                      owner.node.name);
  }
  if (is_copy(find_role(configuration, node.self.id))) {
    return make_error(ErrorCode::wrong_state, "destination {} already holds a copy of volume '{}'", node.self.name,
                      name);
  }
  if (!is_copy(find_role(configuration, plan.source))) {
    return make_error(ErrorCode::wrong_state, "source {} holds no copy of volume '{}'", plan.source_name, name);
  }
  FHV_TRY(return,
                Topology(node.transport.list_nodes(), configuration, {node.self.name}).check_move(plan, configuration));
  const Volume* local = volumes.find_volume(configuration.volume);
  const MovePlan* current =
      local != nullptr && local->get_record().incoming_move ? &*local->get_record().incoming_move : nullptr;
  const auto lists_move = [&](const std::vector<MoveId>& moves) { return std::ranges::count(moves, plan.id) > 0; };
  if (lists_move(configuration.ended_moves) || lists_move(owner.aborted_moves) || lists_move(owner.started_moves) ||
      (current != nullptr && current->id == plan.id)) {
    return make_error(ErrorCode::wrong_state, "move {:016x} of volume '{}' was already started", plan.id.value, name);
  }
  if (current != nullptr) return make_error(ErrorCode::busy, "volume '{}' is being moved to {}", name, node.self.name);
  if (node.is_cordoned()) return make_error(ErrorCode::wrong_state, "destination {} is cordoned", node.self.name);
  if (is_slow(node.intent)) {
    return make_error(ErrorCode::wrong_state, "destination {0} is slow ({1}); 'fhv node uncordon {0}' clears that mark",
                      node.self.name, get_cause_name(node.intent.slowness.cause));
  }
  if (node.has_hung_disk()) {
    return make_error(ErrorCode::wrong_state, "the disk of destination {} has not completed a write for {} ms",
                      node.self.name, node.get_disk_stall_ms());
  }
  const VolumeTable::SeedCapacity status = volumes.get_seed_capacity();
  if (status.incoming_move_count >= kMaxIncomingMoveCount) {
    return make_error(ErrorCode::busy, "destination {} has the limit of {} incoming moves", node.self.name,
                      kMaxIncomingMoveCount);
  }
  const std::uint64_t retained_bytes = local != nullptr ? local->get_copy().allocated_bytes : 0;
  if (owner.allocated_bytes > status.free_bytes + retained_bytes) {
    return make_error(ErrorCode::no_space, "volume '{}' needs {} bytes, but destination {} has {} unreserved", name,
                      owner.allocated_bytes, node.self.name, status.free_bytes);
  }
  return {};
}

// A copy passes a seed on to its destination.
Task<Result<VolumeStatus>> forward_seed(HandlerContext& context, SeedRequest request) {
  const Result<Volume*> volume = find_current_volume(context, request.target);
  if (!volume) co_return std::unexpected(volume.error());
  if (!(*volume)->is_active_copy()) co_return (*volume)->refuse_in_state("seed");
  request.owner = (*volume)->get_configuration().owner;
  const std::string& destination_name = request.plan.destination_name;
  const Result<ProbeReply> destination =
      co_await context.node.transport.call(destination_name, ProbeRequest{}, {.timeout = kPeerTimeout});
  if (!destination || destination->node.name != destination_name) {
    co_return (*volume)->refuse(ErrorCode::unreachable, "destination {} did not answer", destination_name);
  }
  request.target.node = destination->node.id;
  co_return co_await context.node.transport.call(destination_name, request, {.timeout = kVerbTimeout});
}

Task<Result<VolumeStatus>> handle_seed(HandlerContext& context, SeedRequest request) {
  NodeContext& node = context.node;
  if (!request.plan.id) co_return make_error(ErrorCode::invalid_argument, "the move id must not be 0");
  if (request.plan.destination_name != node.self.name) co_return co_await forward_seed(context, std::move(request));
  if (Status checked = context.volumes.check_receiver(request.target.node); !checked)
    co_return std::unexpected(checked.error());
  const Result<VolumeStatus> owner = co_await node.transport.call(
      request.owner.name, LocateRequest{.volume = request.target.volume, .includes_history = true},
      {.timeout = kPeerTimeout});
  if (!owner) {
    co_return make_error(ErrorCode::unreachable, "owner {} did not answer: {}", request.owner.name,
                         owner.error().message);
  }
  Volume* volume = context.volumes.find_volume(request.target.volume);
  if (volume != nullptr && volume->get_configuration().generation > request.target.generation) {
    co_return std::unexpected(volume->check_generation(request.target.generation).error());
  }
  if (Status checked = check_seed(node, context.volumes, request, *owner); !checked) {
    checked.error().detail = encode(*owner);
    co_return std::unexpected(std::move(checked.error()));
  }
  volume = &context.volumes.install(owner->configuration);
  if (Status admitted = co_await volume->get_destination().admit_move(request.plan, owner->allocated_bytes);
      !admitted) {
    co_return std::unexpected(std::move(admitted.error()));
  }
  node.observe_step("admit");
  co_return volume->get_status();
}

bool is_caused_by(const HistoryEntry& entry, const VerbRequest& request, const Member& receiver) {
  switch (request.verb) {
    case Verb::attach:
      return entry.cause == Cause::attach;
    case Verb::handoff:
      return entry.cause == Cause::move || entry.cause == Cause::swap;
    case Verb::abort:
      return entry.cause == Cause::rollback;
    case Verb::failover:
      return (entry.cause == Cause::failover || entry.cause == Cause::maintenance) && entry.owner == receiver.name;
    case Verb::replace_witness:
      return entry.cause == Cause::witness_change;
    case Verb::update:
    case Verb::end_displacement:
      return entry.cause == Cause::update;
    case Verb::erase:
      return entry.cause == Cause::deletion;
    case Verb::accept_loss:
      return entry.cause == Cause::discard;
    default:
      return false;
  }
}

// Lets the caller's next request find the new generation serving. Failure is harmless, since the verb has taken effect.
Task<> wait_until_settled(Volume& volume, Verb verb) {
  const Instant deadline = get_time() + kSettleTimeout;
  const auto is_settling = [&] {
    const OwnerRole* owner = volume.get_owner();
    return owner != nullptr &&
           (!owner->is_active() || (verb == Verb::replace_witness && !owner->is_witness_confirmed()));
  };
  while (is_settling() && co_await volume.get_change_signal().wait_until(deadline)) {
  }
  const Configuration& configuration = volume.get_configuration();
  NodeContext& node = volume.get_node();
  if (configuration.is_deleted) {
    co_await node.store.sync();
  } else if (volume.get_role() != Role::owner && !configuration.is_detached) {
    const LocateRequest request{
        .volume = configuration.volume, .generation = configuration.generation, .wait_ms = kSettleTimeout / 1ms};
    co_await node.transport.call(configuration.owner.name, request, {.timeout = kSettleTimeout});
  }
}

// Waits until `result` is known or the generation ends, and derives the verb's outcome from the successor's history.
Task<Result<VolumeStatus>> await_verb(Volume& volume, const VerbRequest& request, Future<Status> result) {
  const Instant deadline = get_time() + kVerbTimeout;
  while (volume.get_configuration().generation == request.target.generation) {
    if (result.is_ready() && result.get_value()) co_return volume.get_status();
    if (result.is_ready() && !is_outcome_unknown(result.get_value().error().code)) {
      co_return std::unexpected(result.get_value().error());
    }
    if (!co_await volume.get_change_signal().wait_until(deadline)) {
      co_return volume.refuse(ErrorCode::timeout, "the verb on volume '{}' is still undecided", volume.get_name());
    }
  }
  const Configuration& configuration = volume.get_configuration();
  const auto successor =
      std::ranges::find(configuration.history, request.target.generation + 1, &HistoryEntry::generation);
  if (successor == configuration.history.end()) {
    co_return volume.refuse(ErrorCode::unknown, "volume '{}' is many generations ahead", volume.get_name());
  }
  const Cause cause = successor->cause;
  if (!is_caused_by(*successor, request, volume.get_node().self)) {
    // These two change the record before any vote, and a recovery can inherit that change.
    const bool may_persist = request.verb == Verb::detach || request.verb == Verb::abort;
    co_return volume.refuse(may_persist ? ErrorCode::unknown : ErrorCode::stale_generation,
                            "generation {} of volume '{}' was ended by {} instead", request.target.generation,
                            volume.get_name(), get_cause_name(cause));
  }
  if (!request.skips_settling) co_await wait_until_settled(volume, request.verb);
  co_return volume.get_status();
}

Task<Result<VolumeStatus>> run_failover(Volume& volume, const VerbRequest& request) {
  NodeContext& node = volume.get_node();
  const auto can_take_over = [&] {
    return volume.is_active_copy() && volume.is_complete() && request.target.generation > 0;
  };
  // The other copy may be giving up corrupt data, which cannot be repaired until this one is complete.
  if (!request.is_planned && !volume.is_complete()) volume.get_backfill().get_schedule().end_grace();
  if (!can_take_over()) co_return volume.refuse_in_state("fail over");
  const Member witness = volume.get_configuration().witness;
  const Result<ProbeReply> probe =
      co_await node.transport.call(witness.name, ProbeRequest{}, {.timeout = kPeerTimeout});
  std::optional<Member> new_mirror = witness;
  if (request.is_planned && probe)
    new_mirror = co_await choose_planned_mirror(volume, probe->can_host_copy, request.is_copy_slow);
  if (Status checked = volume.check_generation(request.target.generation); !checked)
    co_return std::unexpected(checked.error());
  if (!can_take_over()) co_return volume.refuse_in_state("fail over");
  if (!probe || probe->node.id != witness.id || node.is_banned(witness.id)) {
    co_return volume.refuse(ErrorCode::wrong_state, "witness {} of volume '{}' did not answer", witness.name,
                            volume.get_name());
  }
  if (!new_mirror) {
    co_return volume.refuse(ErrorCode::wrong_state, "no node can host a new mirror of volume '{}'", volume.get_name());
  }
  volume.get_proposer()->force_failover(request.initiator, request.is_planned && !request.is_copy_slow,
                                        request.is_planned, new_mirror == witness ? std::nullopt : new_mirror);
  co_return co_await await_verb(volume, request, {});
}

Task<Result<VolumeStatus>> accept_data_loss(Volume& volume, const VerbRequest& request) {
  if (!volume.get_backfill().get_lost_range() || !volume.is_active_copy()) {
    co_return volume.refuse(ErrorCode::wrong_state, "volume '{}' has no data loss to accept on node {}",
                            volume.get_name(), volume.get_node().self.name);
  }
  volume.spawn(propose_discard(volume, *volume.get_backfill().get_lost_range(), request.initiator));
  co_return co_await await_verb(volume, request, {});
}

// The shard then stops with a loss that its new owner can accept.
Task<Result<VolumeStatus>> restart_lost_shard(Volume& volume, const VerbRequest& request) {
  if (!volume.get_proposer()->can_vote()) co_return volume.refuse_in_state("restart");
  volume.spawn(volume.get_proposer()->replace_retired_copies(request.initiator));
  for (const Instant deadline = get_time() + kVerbTimeout; volume.check_generation(request.target.generation);) {
    if (co_await volume.get_change_signal().wait_until(deadline)) continue;
    co_return volume.refuse(ErrorCode::timeout, "volume '{}' restarts once every node answers or is retired",
                            volume.get_name());
  }
  co_return volume.get_status();
}

Task<Result<VolumeStatus>> keep_branch(Volume& volume, const VerbRequest& request) {
  const Future<Status> result;
  volume.spawn([](Task<Status> choice, Future<Status> refused) -> Task<> {
    refused.set_value(co_await choice);
  }(volume.get_branch_guard().keep_branch(request.initiator), result));
  for (const Instant deadline = get_time() + kVerbTimeout; volume.check_generation(request.target.generation);) {
    if (co_await result.wait_for(kChoicePollInterval)) co_return std::unexpected(result.get_value().error());
    if (get_time() < deadline) continue;
    co_return volume.refuse(ErrorCode::timeout, "the choice for volume '{}' is still undecided", volume.get_name());
  }
  const Configuration& configuration = volume.get_configuration();
  if (configuration.reported_loss.accepted_generation <= request.target.generation ||
      configuration.owner != volume.get_node().self) {
    co_return volume.refuse(ErrorCode::stale_generation,
                            "generation {} of volume '{}' has ended, so repeat the command", request.target.generation,
                            volume.get_name());
  }
  co_await volume.get_node().store.sync();
  co_await wait_until_settled(volume, request.verb);
  co_return volume.get_status();
}

Task<Result<VolumeStatus>> skip_member(Volume& volume, const VerbRequest& request) {
  const Configuration& configuration = volume.get_configuration();
  const std::array members{configuration.owner, configuration.mirror, configuration.witness};
  const auto skipped = std::ranges::find(members, request.node_name, &Member::name);
  if (volume.get_proposer() == nullptr || skipped == members.end() || skipped->id == request.target.node) {
    co_return volume.refuse(ErrorCode::wrong_state, "node {:?} is no other member of volume '{}'", request.node_name,
                            volume.get_name());
  }
  volume.get_proposer()->skip_member(skipped->id);
  const Instant deadline = get_time() + kVerbTimeout;
  while (volume.check_generation(request.target.generation) && !volume.get_proposer()->can_vote()) {
    if (co_await volume.get_change_signal().wait_until(deadline)) continue;
    co_return volume.refuse(ErrorCode::timeout,
                            "a remaining member of volume '{}' has an old disk, or does not reach {}",
                            volume.get_name(), volume.get_node().self.name);
  }
  co_return volume.get_status();
}

Task<Result<VolumeStatus>> erase_lost_volume(Volume& volume, const VerbRequest& request) {
  if (volume.get_configuration().is_deleted) co_return volume.refuse_in_state("delete");
  // The range shards would then be deleted as orphans.
  if (has_range_shards(volume.get_configuration().properties) && request.compliance_check == ComplianceCheck::pending)
    co_return volume.attach_status(bucket::make_unchecked_deletion_error(volume.get_name()).error());
  volume.install(make_lost_volume_deletion(volume.get_record(), request.initiator, get_unix_milliseconds()));
  co_await volume.get_node().store.sync();
  co_return volume.get_status();
}

// The mirror passes on the handoff or abort of a move to the owner, and so does the destination for an abort.
bool must_forward(const Volume& volume, const VerbRequest& request) {
  if (request.verb == Verb::abort && volume.get_record().incoming_move) return true;
  return volume.get_mirror() != nullptr && request.move &&
         (request.verb == Verb::handoff || request.verb == Verb::abort);
}

// Passes on a verb whose target is the owner, for a caller that cannot reach it. Fails with `wrong_node`, without
// sending the verb, unless that owner answers a probe.
Task<Result<VolumeStatus>> relay_verb(HandlerContext& context, VerbRequest request, Error wrong_node) {
  const Volume* volume = context.volumes.find_volume(request.target.volume);
  if (volume != nullptr && volume->get_configuration().owner.id == request.target.node) {
    const Member owner = volume->get_configuration().owner;
    const Result<ProbeReply> probe =
        co_await context.node.transport.call(owner.name, ProbeRequest{}, {.timeout = kPeerTimeout});
    if (probe && probe->node.id == owner.id && context.node.check_peer(probe->node))
      co_return co_await context.node.transport.call(owner.name, request, kForwardedVerbCall);
  }
  co_return std::unexpected(std::move(wrong_node));
}

Task<Result<VolumeStatus>> handle_verb(HandlerContext& context, VerbRequest request) {
  if (Status checked = context.volumes.check_receiver(request.target.node); !checked)
    co_return co_await relay_verb(context, std::move(request), std::move(checked.error()));
  const Result<Volume*> found = find_current_volume(context, request.target);
  if (!found) co_return std::unexpected(found.error());
  Volume& volume = **found;
  if (request.verb == Verb::failover) co_return co_await run_failover(volume, request);
  if (request.verb == Verb::keep_branch) co_return co_await keep_branch(volume, request);
  if (request.verb == Verb::skip_member) co_return co_await skip_member(volume, request);
  if (request.verb == Verb::accept_loss) {
    const Configuration& configuration = volume.get_configuration();
    const bool is_lost_shard = has_parent(configuration.properties) && configuration.generation > 0 &&
                               volume.get_role() == Role::witness &&
                               are_copies_retired(configuration, context.node.intent);
    co_return co_await (is_lost_shard ? restart_lost_shard(volume, request) : accept_data_loss(volume, request));
  }
  if (request.verb == Verb::erase && are_copies_retired(volume.get_configuration(), context.node.intent)) {
    co_return co_await erase_lost_volume(volume, request);
  }
  if (must_forward(volume, request)) {
    const Member owner = volume.get_configuration().owner;
    if (!request.move) request.move = volume.get_record().incoming_move->id;
    request.target.node = owner.id;
    co_return co_await context.node.transport.call(owner.name, request, kForwardedVerbCall);
  }
  if (volume.get_owner() == nullptr) co_return volume.refuse_in_state("run a verb on");
  co_return co_await await_verb(volume, request, volume.get_owner()->get_verbs().start_verb(request));
}

}  // namespace

void add_verb_handlers(Dispatcher& dispatcher, HandlerContext& context) {
  add_administrator_handler<SeedRequest>(dispatcher, context, handle_seed);
  add_administrator_handler<VerbRequest>(dispatcher, context, handle_verb);
}

}  // namespace fhv
