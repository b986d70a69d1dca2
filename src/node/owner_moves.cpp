// The owner's part in a move: it admits one destination, streams mutations to it, and commits or aborts.

#include "base/log.h"
#include "node/owner_role.h"
#include "placement/topology.h"

namespace fhv {
namespace {

// A competing move replaces one whose destination has been silent for this long.
constexpr Duration kAbandonedMoveAge = 60s;
// A destination subscribes every two seconds. After this long without that, the owner asks it for the move.
constexpr Duration kMoveCheckInterval = 10s;
// How long a new owner waits for the destination of an offline move to subscribe.
constexpr Duration kOfflineResumeTimeout = 20s;
constexpr Duration kReadyTimeout = 2s;
constexpr Duration kAbortNoticeTimeout = 300ms;

constexpr Duration kPrepareTimeout = 5s;
// Once a client waits, this keeps a rollback within the one-second limit on an interruption.
constexpr Duration kClientWaitLimit = 600ms;
// A rollback crosses the owner's link too, so on a slow path it would only add to the wait.
constexpr int kAllowedReplyTimeCount = 3;
constexpr Duration kClientCheckInterval = 50ms;

}  // namespace

void OwnerRole::inherit_move(const OutgoingMove& move) {
  if (has_move_ended(volume_.get_record(), move.status.plan.id)) return;
  if (is_copy(find_role(volume_.get_configuration(), move.destination.id))) return;
  outgoing_move_ = move;
  outgoing_move_->status.phase = std::min(move.status.phase, MovePhase::seeding);
  volume_.spawn(run_move_watch(move.status.plan.id));
}

std::string_view OwnerRole::get_next_owner_name() const {
  if (!outgoing_move_ || !is_owner_changed(volume_.get_configuration(), outgoing_move_->status.plan)) return {};
  return outgoing_move_->destination.name;
}

// A destination loses its move in a crash before the move's record is synced, or with its disk, and then tells nobody.
Task<> OwnerRole::run_move_watch(MoveId move) {
  while (true) {
    co_await sleep_for(kMoveCheckInterval);
    if (!check_current_move(move)) co_return;
    if (get_time() - outgoing_move_->last_contact < kMoveCheckInterval) continue;
    const Result<VolumeStatus> status = co_await node_.transport.call(
        outgoing_move_->destination.name, LocateRequest{.volume = volume_.get_configuration().volume});
    const bool is_lost =
        status ? !status->move || status->move->plan.id != move : status.error().code == ErrorCode::not_found;
    if (is_lost) static_cast<void>(start_verb({.verb = Verb::abort, .move = move}));
  }
}

// A new owner learns of a move only from its destination, so nothing else ends the detach if that has failed too.
Task<> OwnerRole::run_detach_watch() {
  while (true) {
    co_await sleep_for(kOfflineResumeTimeout);
    if (!outgoing_move_) start_offline_rollback();
  }
}

void OwnerRole::start_offline_rollback() {
  if (!is_active() || is_operation_running_) return;
  spawn_operation(roll_back_offline_move(make_provenance(Cause::rollback, {})), {});
}

// Attaches the volume, unless the detach verb detached it.
Task<Status> OwnerRole::roll_back_offline_move(Provenance provenance) {
  const std::optional<DetachingMove> move = volume_.get_record().detaching_move;
  if (!move) co_return Status{};
  co_return co_await change_generation(std::move(provenance), [&](Configuration& next) {
    if (!has_move_ended(volume_.get_record(), move->id)) next.ended_moves.push_back(move->id);
  });
}

Result<SubscribeReply> OwnerRole::handle_subscribe(const SubscribeRequest& request) {
  const MovePlan& plan = request.move.plan;
  if (!is_active() || is_copy(find_role(volume_.get_configuration(), request.destination.id))) {
    return volume_.refuse_in_state("seed");
  }
  if (has_move_ended(volume_.get_record(), plan.id)) {
    return volume_.refuse(ErrorCode::not_found, "move {:016x} of volume '{}' has ended", plan.id.value,
                          volume_.get_name());
  }
  // The destination has checked this too, but a failover or an edit of the inventory can change it. `not_found` ends
  // the move.
  const Configuration& configuration = volume_.get_configuration();
  const Status separated =
      Topology(node_.transport.list_nodes(), configuration, {plan.destination_name}).check_move(plan, configuration);
  if (!separated && (!outgoing_move_ || outgoing_move_->status.phase != MovePhase::handing_off))
    return volume_.refuse(ErrorCode::not_found, "{}", separated.error().message);
  SeedStream* stream = primary_->get_seed_stream();
  const bool is_current = outgoing_move_ && outgoing_move_->status.plan.id == plan.id &&
                          outgoing_move_->destination.id == request.destination.id;
  if (outgoing_move_ && !is_current) {
    const bool is_abandoned =
        get_time() - outgoing_move_->last_contact > kAbandonedMoveAge || (stream && stream->is_rejected());
    if (!is_abandoned || is_operation_running_) {
      return volume_.refuse(ErrorCode::busy, "volume '{}' is being moved to {}", volume_.get_name(),
                            outgoing_move_->destination.name);
    }
    end_move();
  }
  // Another move's detach ends first, since a generation has only one. The destination then subscribes again.
  if (const auto& detaching_move = volume_.get_record().detaching_move;
      detaching_move && detaching_move->id != plan.id) {
    start_offline_rollback();
    return volume_.refuse_in_state("seed");
  }
  SubscribeReply reply{volume_.get_copy().allocated_bytes};
  // A handoff relies on the destination's boot and stream as they were when it began.
  if (is_current && outgoing_move_->status.phase == MovePhase::handing_off) return reply;
  const bool must_detach = plan.is_offline && !volume_.get_record().is_detached;
  if (must_detach && is_operation_running_) return volume_.refuse_in_state("seed");

  const bool has_stream = is_current && stream && outgoing_move_->destination == request.destination;
  outgoing_move_ = {request.move, request.destination, get_time()};
  if (!is_current) volume_.spawn(run_move_watch(plan.id));
  if (has_stream && request.stream_action == StreamAction::suspend) {
    stream->suspend();
  } else if (!has_stream || stream->is_broken() || request.stream_action == StreamAction::restart) {
    outgoing_move_->status.phase = std::min(request.move.phase, MovePhase::seeding);
    primary_->start_seed_stream(request.destination, plan.id);
    reply.has_new_stream = true;
  }
  if (must_detach) spawn_operation(run_detach(DetachingMove{plan.id, request.destination.id}), {});
  move_changed_.notify_all();
  return reply;
}

Status OwnerRole::check_current_move(MoveId move) const {
  if (outgoing_move_ && (!move || move == outgoing_move_->status.plan.id)) return {};
  if (!move) return volume_.refuse(ErrorCode::wrong_state, "volume '{}' has no move", volume_.get_name());
  return volume_.refuse(ErrorCode::wrong_state, "move {:016x} is not the current move of volume '{}'", move.value,
                        volume_.get_name());
}

void OwnerRole::end_move() {
  volume_.update_record([&](Record& record) {
    if (record.aborted_moves.size() == kHistoryLimit) record.aborted_moves.erase(record.aborted_moves.begin());
    record.aborted_moves.push_back(outgoing_move_->status.plan.id);
  });
  outgoing_move_.reset();
  primary_->stop_seed_stream();
}

Task<Status> OwnerRole::run_abort(MoveId move, Provenance provenance) {
  if (Status current = check_current_move(move); !current) co_return current;
  const OutgoingMove aborted = *outgoing_move_;
  end_move();
  co_await node_.store.sync();
  // Lets the destination forget the move before the caller learns the result. Otherwise its next subscription does.
  ExchangeRequest notice = volume_.make_exchange(aborted.destination, Action::notify);
  notice.aborted_move = aborted.status.plan.id;
  co_await volume_.exchange(aborted.destination, std::move(notice), kAbortNoticeTimeout);
  co_return co_await roll_back_offline_move(std::move(provenance));
}

// Keeps handshakes out of the interruption. One reply decides the vote, so the witness is not awaited.
Task<> OwnerRole::open_vote_channels() {
  const Configuration& configuration = volume_.get_configuration();
  std::ignore = node_.transport.open_channel(configuration.witness.name, Channel::control);
  const Future<Done> mirror = node_.transport.open_channel(configuration.mirror.name, Channel::control);
  const Future<Done> destination = node_.transport.open_channel(outgoing_move_->destination.name, Channel::control);
  const Instant deadline = get_time() + kConnectWaitLimit;
  co_await mirror.wait_until(deadline);
  co_await destination.wait_until(deadline);
}

Task<Result<EmptyReply>> OwnerRole::prepare_destination() {
  SeedStream& stream = *primary_->get_seed_stream();
  const Duration wait_limit = kClientWaitLimit + kAllowedReplyTimeCount * stream.get_last_reply_time();
  TaskScope scope;
  const Future<Result<EmptyReply>> prepared =
      start_task(scope, stream.prepare_destination(volume_.get_copy().get_last_sequence(), kPrepareTimeout));
  while (!co_await prepared.wait_for(kClientCheckInterval)) {
    if (client_wait_start_ && get_time() >= *client_wait_start_ + wait_limit) {
      co_return make_error(ErrorCode::timeout, "a client has waited for {} ms", wait_limit / 1ms);
    }
  }
  co_return co_await prepared;
}

Task<Status> OwnerRole::run_handoff(VerbRequest request, Provenance provenance) {
  if (Status current = check_current_move(request.move); !current) co_return current;
  const MovePlan plan = outgoing_move_->status.plan;
  if (!request.node_name.empty() && request.node_name != plan.destination_name) {
    co_return volume_.refuse(ErrorCode::wrong_state, "the move of volume '{}' is to {}, not to {}", volume_.get_name(),
                             plan.destination_name, request.node_name);
  }
  const Topology topology(node_.transport.list_nodes(), volume_.get_configuration(),
                          {plan.destination_name, plan.new_witness_name});
  co_await open_vote_channels();
  // A witness that cannot be resolved is left for the orchestrator to replace later.
  Result<Member> witness = make_error(ErrorCode::not_found, "no new witness");
  if (!plan.new_witness_name.empty()) witness = co_await resolve_witness(plan.new_witness_name);
  const Instant ready_deadline = get_time() + kReadyTimeout;
  while (outgoing_move_->status.phase != MovePhase::ready && co_await move_changed_.wait_until(ready_deadline)) {
  }
  const bool has_converged =
      outgoing_move_->status.phase == MovePhase::ready && co_await primary_->converge_seed_stream();
  if (!has_converged || outgoing_move_->status.phase != MovePhase::ready) {
    co_return volume_.refuse(ErrorCode::wrong_state, "destination {} of volume '{}' has not finished seeding",
                             plan.destination_name, volume_.get_name());
  }

  outgoing_move_->status.phase = MovePhase::handing_off;
  const Member destination = outgoing_move_->destination;
  client_wait_start_.reset();
  if (!co_await detach_primary()) co_return volume_.refuse_in_state("hand off");
  node_.observe_step("detach");
  const Result<EmptyReply> prepared = co_await prepare_destination();
  if (!prepared) {
    log_message(LogLevel::info, "volume '{}': destination {} did not prepare: {}", volume_.get_name(), destination.name,
                prepared.error().message);
    provenance.cause = Cause::rollback;
    co_return co_await propose_successor(provenance, nullptr);
  }
  provenance.move = plan.id;
  co_return co_await propose_successor(provenance, [&](Configuration& next) {
    const Member source = plan.source == next.owner.id ? next.owner : next.mirror;
    apply_move(next, plan, destination, primary_->is_mirror_complete());
    const bool has_new_witness = witness && topology.check_witness(witness->name, next);
    if (has_new_witness) next.witness = *witness;
    if (has_new_witness || topology.separate_witness(next, source, destination)) next.displacement.reset();
  });
}

}  // namespace fhv
