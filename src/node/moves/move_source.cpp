#include "node/moves/move_source.h"

#include "base/log.h"
#include "io/timeouts.h"
#include "node/generations/spare.h"
#include "placement/topology.h"
#include "protocol/peer_drain.h"

namespace fhv {
namespace {

// An offline move is aborted after this many consecutive checks that find it unsubscribed or stalled.
constexpr int kMaxOfflineCheckCount = 6;
constexpr Duration kReadyTimeout = 2s;
constexpr Duration kAbortNoticeTimeout = 300ms;
constexpr Duration kMirrorTimeout = 2s;
// Of one generation. Its successor then still lists earlier moves, which shows a destination that none is omitted.
constexpr std::size_t kMaxAbortedMoveCount = kHistoryLimit / 2;

constexpr Duration kPrepareTimeout = 5s;
// Once a client waits, this keeps a rollback within the one-second limit on an interruption.
constexpr Duration kClientWaitLimit = 600ms;
// That limit doubles with each handoff that exceeds it, since a slow disk would never meet it. This many end the move.
constexpr int kMaxFailedHandoffCount = 3;
// A rollback crosses the owner's link too, so on a slow path it would only add to the wait.
constexpr int kAllowedReplyTimeCount = 3;
constexpr Duration kClientCheckInterval = 50ms;

// Idleness without an error is normal for a move that is queued, paused or rate-limited.
bool is_move_stalled(const MoveStatus& move) {
  return move.disconnected_ms >= kMoveDisconnectionLimitMs ||
         (!move.last_error.empty() && std::chrono::milliseconds(move.idle_ms) >= kMoveCheckInterval);
}

std::unexpected<Error> refuse_drained_destination(const Volume& volume, const std::string& node_name) {
  return volume.refuse(ErrorCode::not_found, "destination {0} is drained; 'fhv node uncordon {0}' ends that",
                       node_name);
}

}  // namespace

MoveSource::MoveSource(Volume& volume, OwnerPipeline& pipeline, GenerationChanger& changer)
    : volume_(volume), node_(volume.get_node()), pipeline_(pipeline), changer_(changer) {}

void MoveSource::inherit_move(const OutgoingMove& move) {
  if (has_move_ended(volume_.get_record(), move.status.plan.id)) return;
  if (is_copy(find_role(volume_.get_configuration(), move.destination.id))) return;
  machine_.inherit_move(move);
  volume_.spawn(run_move_watch(move.status.plan.id));
}

std::string_view MoveSource::get_next_owner_name() const {
  if (get_move() == nullptr || !is_owner_changed(volume_.get_configuration(), get_move()->status.plan)) return {};
  return get_move()->destination.name;
}

// A destination loses its move in a crash before the move's record is synced, or with its disk, and then tells nobody.
Task<> MoveSource::run_move_watch(MoveId move) {
  for (int check_count = 0;;) {
    co_await sleep_for(kMoveCheckInterval);
    if (!machine_.has_move(move)) co_return;
    const bool is_subscribed = get_time() - get_move()->last_contact < kMoveCheckInterval;
    check_count = is_subscribed && !is_move_stalled(get_move()->status) ? 0 : check_count + 1;
    if (check_count == 0) continue;
    // Without an orchestrator, nothing else would end its detach.
    const bool is_overdue = get_move()->status.plan.is_offline && check_count >= kMaxOfflineCheckCount;
    const Result<VolumeStatus> status = co_await node_.transport.call(
        get_move()->destination.name, LocateRequest{.volume = volume_.get_configuration().volume});
    const bool is_lost =
        status ? !status->move || status->move->plan.id != move : status.error().code == ErrorCode::not_found;
    if ((is_lost || is_overdue) && can_start_operation())
      changer_.spawn_operation(run_abort(move, changer_.make_provenance(Cause::rollback)));
  }
}

// A new owner learns of a move only from its destination, so nothing else ends the detach if that has failed too.
Task<> MoveSource::run_detach_watch() {
  while (true) {
    co_await sleep_for(kOfflineResumeTimeout);
    const MoveId move = volume_.get_record().detaching_move->id;
    if (!machine_.has_move(move) && can_start_operation()) start_abort(move);
  }
}

Result<SubscribeReply> MoveSource::handle_subscribe(const SubscribeRequest& request) {
  const MovePlan& plan = request.move.plan;
  if (!pipeline_.is_active() || is_copy(find_role(volume_.get_configuration(), request.destination.id))) {
    return volume_.refuse_in_state("seed");
  }
  // A node that was unresponsive during its drain is not cordoned. That drain waits for the current move, or aborts it.
  if (!machine_.has_move(plan.id) &&
      is_peer_drained(node_.intent, request.destination, request.own_drain ? &*request.own_drain : nullptr)) {
    return refuse_drained_destination(volume_, request.destination.name);
  }
  if (has_move_ended(volume_.get_record(), plan.id) ||
      (!machine_.has_move(plan.id) && is_move_obsolete(request.move, volume_.get_configuration()))) {
    return volume_.refuse(ErrorCode::not_found, "move {:016x} of volume '{}' has ended", plan.id.value,
                          volume_.get_name());
  }
  if (const SeedStream* stream = pipeline_.get_seed_stream();
      stream != nullptr && stream->is_destination_too_slow() && machine_.has_move(plan.id)) {
    if (can_start_operation()) {
      log_message(LogLevel::warning, "volume '{}': aborting the move, because {} stores writes too slowly",
                  volume_.get_name(), plan.destination_name);
      changer_.spawn_operation(run_abort(plan.id, changer_.make_provenance(Cause::rollback)));
    }
    return volume_.refuse_in_state("seed");
  }
  // The destination has checked this too, but a failover or an edit of the inventory can change it. `not_found` ends
  // the move.
  const Configuration& configuration = volume_.get_configuration();
  Status validity =
      Topology(node_.transport.list_nodes(), configuration, {plan.destination_name}).check_move(plan, configuration);
  // A displacement can end before this owner has heard of its return.
  if (is_return(plan) && !is_displaced(configuration, request.destination.id))
    validity = make_error(ErrorCode::not_found, "node {} is no longer displaced", plan.destination_name);
  const SubscriptionEffects effects =
      machine_.handle_subscription(request, make_subscription_context(validity.has_value()));
  SubscribeReply reply{.allocated_bytes = volume_.get_copy().allocated_bytes,
                       .has_new_stream = effects.stream_action == StreamAction::restart,
                       .commit_latency_us = static_cast<std::uint64_t>(pipeline_.get_commit_latency() / 1us),
                       .is_mirror_complete = pipeline_.is_mirror_complete()};
  apply_effects(effects, request);
  using Verdict = SubscriptionEffects::Verdict;
  if (effects.verdict == Verdict::invalid_plan)
    return volume_.refuse(ErrorCode::not_found, "{}", validity.error().message);
  if (effects.verdict == Verdict::other_move) return refuse_as_busy();
  if (effects.verdict == Verdict::wrong_state) return volume_.refuse_in_state("seed");
  if (effects.verdict == Verdict::accepted) move_changed_.notify_all();
  return reply;
}

SubscriptionContext MoveSource::make_subscription_context(bool is_plan_valid) const {
  using Stream = SubscriptionContext::Stream;
  const Record& record = volume_.get_record();
  SubscriptionContext context{.time = get_time(),
                              .is_plan_valid = is_plan_valid,
                              .is_operation_running = changer_.is_operation_running(),
                              .is_detached = record.is_detached,
                              .is_mirror_complete = pipeline_.is_mirror_complete()};
  if (record.detaching_move) context.detaching_move = record.detaching_move->id;
  if (const SeedStream* stream = pipeline_.get_seed_stream()) {
    context.stream = stream->is_broken() ? Stream::broken : Stream::running;
    if (stream->is_rejected()) context.stream = Stream::rejected;
  }
  return context;
}

void MoveSource::apply_effects(const SubscriptionEffects& effects, const SubscribeRequest& request) {
  const MoveId move = request.move.plan.id;
  if (effects.aborted_move) {
    pipeline_.stop_seed_stream();
    start_abort(*effects.aborted_move);
  }
  if (effects.starts_watch) {
    record_start(move);
    volume_.spawn(run_move_watch(move));
  }
  if (effects.stream_action == StreamAction::suspend) pipeline_.get_seed_stream()->suspend();
  if (effects.stream_action == StreamAction::restart)
    pipeline_.start_seed_stream(request.destination, move, request.extends_stall_limit);
  if (effects.detaches) {
    changer_.spawn_operation(
        changer_.run_detach(DetachingMove{move, request.destination.id}, [this] { start_detach_watch(); }));
  }
}

std::unexpected<Error> MoveSource::refuse_as_busy() const {
  return volume_.refuse(ErrorCode::busy, "volume '{}' is being moved to {}", volume_.get_name(),
                        get_move()->destination.name);
}

Status MoveSource::check_current_move(MoveId move) const {
  if (machine_.has_move(move)) return {};
  if (!move) return volume_.refuse(ErrorCode::wrong_state, "volume '{}' has no move", volume_.get_name());
  return volume_.refuse(ErrorCode::wrong_state, "move {:016x} is not the current move of volume '{}'", move.value,
                        volume_.get_name());
}

Status MoveSource::check_no_offline_move() const {
  if (!volume_.get_record().detaching_move && (get_move() == nullptr || !get_move()->status.plan.is_offline)) return {};
  return volume_.refuse(ErrorCode::busy, "volume '{}' has an offline move; wait for it, or send the abort verb",
                        volume_.get_name());
}

// The next owner must refuse the id and accept its abort. A ballot spreads it, so any two members suffice.
void MoveSource::record_start(MoveId move) {
  if (is_move_unfinished(volume_.get_record(), move)) return;
  volume_.learn_started_moves({move});
  volume_.get_peers().start_announcement(volume_.get_configuration().mirror, {volume_.get_configuration().witness});
}

void MoveSource::start_abort(MoveId move) {
  changer_.spawn_operation(record_abort(move, changer_.make_provenance(Cause::rollback)));
}

// Either copy can draft the successor alone, so an abort is final once both store it, or else a successor lists it.
Task<Status> MoveSource::record_abort(MoveId move, Provenance provenance, std::optional<Member> destination) {
  VolumeExchange& peers = volume_.get_peers();
  const auto send_abort = [&](const Member& peer, Action action, Duration timeout) {
    ExchangeRequest request = peers.make_exchange(peer, action);
    request.aborted_move = move;
    return peers.exchange(peer, std::move(request), timeout);
  };
  volume_.update_record([&](Record& record) { add_aborted_move(record, move); });
  co_await node_.store.sync();
  // Lets the destination forget the move before the caller learns the result. Otherwise its next subscription does.
  if (destination) co_await send_abort(*destination, Action::notify, kAbortNoticeTimeout);
  const Record& record = volume_.get_record();
  const bool must_attach = record.detaching_move && record.detaching_move->id == move;
  if (!must_attach && record.aborted_moves.size() < kMaxAbortedMoveCount) {
    const Result<ExchangeReply> reply = co_await send_abort(volume_.get_other_copy(), Action::abort, kMirrorTimeout);
    if (reply && reply->is_granted) co_return Status{};
  }
  co_await changer_.change_generation(std::move(provenance), nullptr);
  co_return volume_.refuse(ErrorCode::unknown, "recovery decides the abort of move {:016x} of volume '{}'", move.value,
                           volume_.get_name());
}

Task<Status> MoveSource::run_abort(MoveId move, Provenance provenance) {
  if (machine_.has_move(move)) {
    const OutgoingMove aborted = machine_.abort_move();
    pipeline_.stop_seed_stream();
    co_return co_await record_abort(aborted.status.plan.id, std::move(provenance), aborted.destination);
  }
  // The destination of an earlier owner's move may not have subscribed to this one.
  const Record& record = volume_.get_record();
  if (!move && record.detaching_move) move = record.detaching_move->id;
  if (!is_move_unfinished(record, move)) co_return check_current_move(move);
  co_return co_await record_abort(move, std::move(provenance));
}

// Keeps handshakes out of the interruption. One reply decides the vote, so the witness is not awaited.
Task<> MoveSource::open_vote_channels() {
  const Configuration& configuration = volume_.get_configuration();
  std::ignore = node_.transport.open_channel(configuration.witness.name, Channel::control);
  const Future<Done> mirror = node_.transport.open_channel(configuration.mirror.name, Channel::control);
  const Future<Done> destination = node_.transport.open_channel(get_move()->destination.name, Channel::control);
  const Instant deadline = get_time() + kConnectWaitLimit;
  co_await mirror.wait_until(deadline);
  co_await destination.wait_until(deadline);
}

Task<Result<EmptyReply>> MoveSource::prepare_destination() {
  SeedStream& stream = *pipeline_.get_seed_stream();
  const Duration delivery_duration = stream.get_link().get_delivery_duration();
  const Duration wait_limit = kClientWaitLimit * (1 << get_move()->failed_handoff_count) +
                              kAllowedReplyTimeCount * std::max(stream.get_last_reply_time(), delivery_duration);
  const Duration timeout = kPrepareTimeout + kAllowedReplyTimeCount * delivery_duration;
  const Instant deadline = get_time() + timeout;
  TaskScope scope;
  const Future<Result<EmptyReply>> prepared =
      start_task(scope, stream.prepare_destination(volume_.get_copy().get_last_sequence()));
  while (!co_await prepared.wait_for(kClientCheckInterval)) {
    if (get_time() >= deadline) co_return make_error(ErrorCode::timeout, "no reply within {} ms", timeout / 1ms);
    if (const std::optional<Instant> start = machine_.get_client_wait_start();
        start && get_time() >= *start + wait_limit) {
      machine_.record_failed_handoff();
      co_return make_error(ErrorCode::timeout, "a client has waited for {} ms", wait_limit / 1ms);
    }
  }
  co_return co_await prepared;
}

Task<Status> MoveSource::run_handoff(VerbRequest request, Provenance provenance) {
  if (Status current = check_current_move(request.move); !current) co_return current;
  const MovePlan plan = get_move()->status.plan;
  if (!request.node_name.empty() && request.node_name != plan.destination_name) {
    co_return volume_.refuse(ErrorCode::wrong_state, "the move of volume '{}' is to {}, not to {}", volume_.get_name(),
                             plan.destination_name, request.node_name);
  }
  const Topology topology(node_.transport.list_nodes(), volume_.get_configuration(),
                          {plan.destination_name, plan.new_witness_name});
  co_await open_vote_channels();
  // The destination of a repair is a former copy, whose drain waits until the volume is redundant.
  if (!plan.is_repair && co_await has_missed_drain_of(volume_, plan.destination_name)) {
    provenance.cause = Cause::rollback;
    if (Status aborted = co_await run_abort(plan.id, std::move(provenance)); !aborted) co_return aborted;
    co_return refuse_drained_destination(volume_, plan.destination_name);
  }
  // A witness that cannot be resolved is left for the orchestrator to replace later.
  Result<Member> witness = make_error(ErrorCode::not_found, "no new witness");
  if (!plan.new_witness_name.empty()) witness = co_await changer_.resolve_witness(plan.new_witness_name);
  const Instant ready_deadline = get_time() + kReadyTimeout;
  while (!machine_.is_ready() && co_await move_changed_.wait_until(ready_deadline)) {
  }
  const bool has_converged = machine_.is_ready() && co_await pipeline_.converge_seed_stream();
  if (!has_converged || !machine_.is_ready()) {
    co_return volume_.refuse(ErrorCode::wrong_state, "destination {} of volume '{}' has not finished seeding",
                             plan.destination_name, volume_.get_name());
  }

  machine_.begin_handoff();
  const Member destination = get_move()->destination;
  if (!co_await changer_.detach_pipeline()) co_return volume_.refuse_in_state("hand off");
  node_.observe_step("detach");
  const Result<EmptyReply> prepared = co_await prepare_destination();
  if (!prepared) {
    log_message(LogLevel::info, "volume '{}': destination {} did not prepare: {}", volume_.get_name(), destination.name,
                prepared.error().message);
    provenance.cause = Cause::rollback;
    const bool ends_move = get_move()->failed_handoff_count >= kMaxFailedHandoffCount;
    co_return co_await changer_.propose_successor(provenance, [&](Configuration& next) {
      if (ends_move) next.ended_moves.push_back(plan.id);
    });
  }
  provenance.move = plan.id;
  co_return co_await changer_.propose_successor(provenance, [&](Configuration& next) {
    const Member source = plan.source == next.owner.id ? next.owner : next.mirror;
    apply_move(next, plan, destination, pipeline_.is_mirror_complete());
    // A witness that was displaced after the move was planned needs only what it missed, and its substitute everything.
    const bool keeps_witness = next.displacement && next.displacement->node == next.witness.id &&
                               !pipeline_.is_mirror_complete() &&
                               !topology.is_same_host(next.witness.name, destination.name);
    const bool has_new_witness = !keeps_witness && witness && topology.check_witness(witness->name, next);
    if (has_new_witness) next.witness = *witness;
    if (has_new_witness || topology.separate_witness(next, source, destination))
      topology.review_displacement(next, pipeline_.is_mirror_complete());
  });
}

}  // namespace fhv
