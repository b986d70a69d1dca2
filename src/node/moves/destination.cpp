// The lifetime of a move on its destination, and its subscriptions and verbs.

#include "node/moves/destination.h"

#include "base/log.h"
#include "io/timeouts.h"
#include "naming/hint_holders.h"
#include "node/generations/fleet_query.h"
#include "node/moves/copy_release.h"
#include "node/moves/move_machine.h"
#include "protocol/peer_drain.h"

namespace fhv {
namespace {

constexpr Duration kSubscribeTimeout = 3s;
constexpr Duration kHandoffTimeout = 30s;
// Between the searches of the fleet by a disconnected destination, whose known members may all have lost their records.
constexpr Duration kMinSearchInterval = 10s;
constexpr Duration kMaxSearchInterval = 1min;
constexpr Duration kVerdictPollInterval = 200ms;
constexpr Duration kAnnouncementDelay = 20ms;

bool is_final_refusal(const Error& error) {
  return !error.detail.empty() && (error.code == ErrorCode::not_found || error.code == ErrorCode::busy);
}

// False for a partial seed, whose bytes show its progress.
bool holds_outdated_data(const CopyState& copy) {
  return copy.allocated_bytes > 0 && (copy.gaps.empty() || copy.gaps.front().after > 0);
}

}  // namespace

void Destination::start(bool is_subscribed) {
  scope_.cancel();
  if (is_displaced(volume_.get_configuration(), node_.self.id)) {
    scope_.spawn(role_return_.run_displacement_watch());
  } else {
    role_return_.reset();
  }
  scope_.spawn(run_tasks(is_subscribed));
}

void Destination::stop() {
  scope_.cancel();
  transfer_scope_.cancel();
  machine_.drop_stream();
}

void Destination::forget_seed() {
  superseded_copy_.forget_move();
  role_return_.reset();
}

void Destination::log_completed_move(const Configuration& next) {
  if (!volume_.get_record().incoming_move || next.history.empty() || next.history.back().move != get_plan().id) return;
  if (const std::optional<std::string> steps = timeline_.finish_move()) {
    log_message(LogLevel::info, "volume '{}': moved {} bytes from {} for {}: {}", volume_.get_name(),
                volume_.get_copy().allocated_bytes, get_plan().source_name, get_plan().initiator, *steps);
  }
}

Task<> Destination::run_tasks(bool is_subscribed) {
  // The owner refuses a return during another move, so a displaced node repeats it.
  for (Backoff backoff(200ms, kSubscribeInterval);; co_await sleep_for(backoff.draw_delay())) {
    TaskScope admitted_return;
    if (!volume_.get_record().incoming_move) {
      const std::optional<MovePlan> plan =
          co_await role_return_.wait_for_turn(admitted_return, machine_.has_disk_stalled());
      if (!plan) break;
      begin_move(*plan, volume_.get_copy().allocated_bytes);
    }
    superseded_copy_.record_move(get_plan());
    co_await run_move(std::exchange(is_subscribed, false));
    if (!is_displaced(volume_.get_configuration(), node_.self.id)) break;
    co_await supply_lost_sectors(volume_);
  }
  co_await superseded_copy_.run_deletion();
}

void Destination::begin_move(const MovePlan& plan, std::uint64_t total_bytes) {
  job_ = {.total_bytes = total_bytes, .start_time = get_time(), .last_progress = get_time()};
  limits_.begin_move(plan);
  errors_ = {};
  is_resync_ = holds_outdated_data(volume_.get_copy());
  timeline_.start_move();
  machine_.begin_move(role_return_.find_retained_sequence());
  volume_.update_record([&](Record& record) { record.incoming_move = plan; });
}

void Destination::clear_move() {
  transfer_scope_.cancel();
  machine_.drop_stream();
  volume_.update_record([](Record& record) { record.incoming_move.reset(); });
  static_cast<void>(node_.store.sync());
}

void Destination::end_move(MoveId move) {
  const std::optional<MovePlan>& plan = volume_.get_record().incoming_move;
  if (!plan || plan->id != move) return;
  clear_move();
  start();
}

Task<Status> Destination::admit_move(MovePlan plan, std::uint64_t total_bytes) {
  stop();
  begin_move(plan, total_bytes);
  const Generation generation = volume_.get_configuration().generation;
  const SubscribeRequest request = make_subscription();
  const Result<SubscribeReply> reply = co_await send_subscription(request);
  const std::optional<MovePlan>& current = volume_.get_record().incoming_move;
  // A generation change has already restarted the tasks, which may have subscribed.
  const bool is_unchanged = volume_.get_configuration().generation == generation && current && current->id == plan.id;
  if (!reply && is_unchanged && !is_outcome_unknown(reply.error().code)) {
    end_move(plan.id);
    co_return std::unexpected(reply.error());
  }
  if (is_unchanged && reply) record_subscription(request, reply);
  if (is_unchanged) start(/*is_subscribed=*/reply.has_value());
  co_await node_.store.sync();
  if (reply) co_return Status{};
  co_return make_error(ErrorCode::unknown, "the owner did not confirm the move, which continues: {}",
                       reply.error().message);
}

std::optional<MoveStatus> Destination::get_move_status() const {
  const std::optional<MovePlan>& plan = volume_.get_record().incoming_move;
  if (!plan) return std::nullopt;
  const CopyState& copy = volume_.get_copy();
  const MovePhase waiting_phase = job_.is_running ? MovePhase::seeding : MovePhase::queued;
  // The stored bytes include those of an earlier boot and of live writes.
  const std::uint64_t stored_bytes = std::min(copy.allocated_bytes, job_.total_bytes);
  return MoveStatus{
      .plan = *plan,
      .phase = can_hand_off() ? MovePhase::ready : waiting_phase,
      .copied_bytes = is_ready() ? job_.total_bytes : stored_bytes,
      .total_bytes = job_.total_bytes,
      .idle_ms = static_cast<std::uint64_t>(errors_.get_idle_time(job_, copy, get_time()) / 1ms),
      .last_error = node_.is_cordoned() ? "the destination is cordoned or in maintenance" : errors_.get_message(),
      .disconnected_ms = static_cast<std::uint64_t>(errors_.get_disconnected_time(get_time()) / 1ms),
      .resync_ms = is_resync_ ? static_cast<std::uint64_t>((get_time() - job_.start_time) / 1ms) : 0};
}

std::uint64_t Destination::get_reserved_bytes() const {
  if (!volume_.get_record().incoming_move) return 0;
  return job_.total_bytes - std::min(job_.total_bytes, volume_.get_copy().allocated_bytes);
}

// A destination ends a move only on a serving owner's refusal, never on a timeout (R4).
Task<> Destination::run_move(bool is_subscribed) {
  // A new generation starts a new connection. An obsolete move stays hidden from scans until the owner refuses it.
  if (!is_move_obsolete(*get_move_status(), volume_.get_configuration()))
    errors_.record_connection_state(/*is_connected=*/true, get_time());
  if (job_.last_progress == Instant()) {
    job_.start_time = job_.last_progress = get_time();
    limits_.begin_move(get_plan());
    is_resync_ = holds_outdated_data(volume_.get_copy());
  }
  // Each rollback logs a record, so a hung disk causes at most one.
  sync_latency_ = co_await node_.health.run_timed_sync();
  machine_.observe_disk_stall(sync_latency_);
  if (is_subscribed && machine_.may_postpone_subscription(get_plan(), volume_.get_copy()) && !node_.refuses_copies())
    co_await changed_.wait_for(draw_jitter(kSubscribeInterval));
  Instant next_search_time = get_time();
  HandoffAdmission admission;
  for (Backoff backoff(5ms, kSubscribeInterval);;) {
    machine_.observe_disk_stall(node_.get_disk_stall_ms() * 1ms);
    const SubscribeRequest request = make_subscription();
    const Instant send_time = get_time();
    const Result<SubscribeReply> reply = co_await send_subscription(request);
    if (!reply && is_final_refusal(reply.error())) co_return clear_move();
    record_subscription(request, reply);
    if (!reply) {
      co_await search_for_owner(next_search_time);
      co_await sleep_for(backoff.draw_delay());
      continue;
    }
    const bool can_serve = co_await role_return_.check_round_trip(get_time() - send_time);
    using Step = DestinationMachine::Step;
    const Step step = machine_.choose_step(request, {node_.intent, can_hand_off(), role_return_.has_failed()});
    if (step == Step::abort) {
      co_await send_verb(Verb::abort);
      co_await sleep_for(backoff.draw_delay());
    } else if (step == Step::wait || (step == Step::hand_off && !can_serve)) {
      co_await changed_.wait_for(draw_jitter(kSubscribeInterval));
    } else if (step == Step::hand_off && co_await wait_for_handoff(admission, reply->commit_latency_us * 1us)) {
      co_await request_handoff();
      admission.scope.cancel();
      co_await sleep_for(backoff.draw_delay());
    }
  }
}

SubscribeRequest Destination::make_subscription() const {
  const Configuration& configuration = volume_.get_configuration();
  SubscribeRequest request{
      {configuration.volume, configuration.owner.id, configuration.generation}, node_.self, *get_move_status()};
  request.stream_action = machine_.get_stream_action();
  request.extends_stall_limit = job_.is_catching_up && machine_.has_disk_stalled();
  if (const PeerDrain* drain = find_peer_drain(node_.intent, node_.self.name)) request.own_drain = *drain;
  return request;
}

Task<Result<SubscribeReply>> Destination::send_subscription(SubscribeRequest request) {
  const std::string owner_name = volume_.get_configuration().owner.name;
  co_return co_await node_.transport.call(owner_name, request, {.timeout = kSubscribeTimeout});
}

void Destination::record_subscription(const SubscribeRequest& request, const Result<SubscribeReply>& reply) {
  const bool is_connected =
      reply ? !reply->has_new_stream && machine_.get_stream_state() != StreamState::absent
            : !reply.error().detail.empty() && !is_move_obsolete(request.move, volume_.get_configuration());
  errors_.record_connection_state(is_connected, get_time());
  errors_.set_subscription_error(reply ? "" : reply.error().message);
  // A return cannot end without its owner, and must leave the node's transfer slots and link to the other jobs.
  if (is_return(request.move.plan)) job_.is_paused = !reply;
  if (!reply) return;
  job_.total_bytes = reply->allocated_bytes;
  limits_.handle_subscription_reply(*reply);
  if (request.move.plan.is_repair) role_return_.check_space(job_);
  errors_.expire_error(job_, volume_.get_copy(), get_time(),
                       [&](Instant time) { return node_.transfers.has_progressed_since(time); });
  if (machine_.handle_subscription_reply(request.stream_action, reply->has_new_stream)) start_transfer();
}

// Asks the members for a later generation, and the fleet too once the owner has been lost for long.
Task<> Destination::search_for_owner(Instant& next_search_time) {
  co_await volume_.get_peers().find_later_generation();
  const Duration disconnected_time = errors_.get_disconnected_time(get_time());
  if (disconnected_time < kMinSearchInterval || get_time() < next_search_time) co_return;
  const Duration delay = compute_sweep_delay(node_.transport.list_nodes().size());
  if (disconnected_time >= kMinSearchInterval + delay) co_await search_for_successor(volume_);
  next_search_time = get_time() + std::min(disconnected_time, kMaxSearchInterval + delay);
}

// Yields false when the next subscription is due. The handoff keeps its position in the queue.
Task<bool> Destination::wait_for_handoff(HandoffAdmission& admission, Duration commit_latency) {
  // A planner can choose another destination.
  const bool is_replaceable = get_plan().keeps_seed && !get_plan().is_repair;
  if (is_replaceable && co_await node_.health.should_await_verdict(sync_latency_, commit_latency)) {
    co_await changed_.wait_for(draw_jitter(kVerdictPollInterval));
    co_return false;
  }
  sync_latency_ = {};
  const std::optional<WorkClass> work_class =
      classify_handoff(get_plan(), job_.total_bytes, limits_.is_source_in_service());
  if (!work_class) co_return true;
  if (admission.scope.is_empty())
    admission.granted = start_task(admission.scope, node_.admission.admit_operation(*work_class, admission.scope));
  co_return co_await admission.granted.wait_for(kSubscribeInterval);
}

Task<> Destination::request_handoff() {
  timeline_.end_step(MoveTimeline::Step::admission);
  const Configuration& configuration = volume_.get_configuration();
  // Opens the connections that the handoff and the first writes need, while I/O is still served.
  if (is_owner_changed(configuration, get_plan())) {
    const Member& staying = get_plan().source == configuration.owner.id ? configuration.mirror : configuration.owner;
    std::ignore = node_.transport.open_channel(staying.name, Channel::control);
    co_await node_.transport.open_channel(staying.name, Channel::data).wait_for(kConnectWaitLimit);
  }
  co_await send_verb(Verb::handoff);
  timeline_.end_step(MoveTimeline::Step::handoff);
}

Task<> Destination::send_verb(Verb verb) {
  const Configuration& configuration = volume_.get_configuration();
  const VerbRequest request{.target = {configuration.volume, configuration.owner.id, configuration.generation},
                            .verb = verb,
                            .move = get_plan().id,
                            .initiator = get_plan().initiator,
                            .skips_settling = true};
  const Result<VolumeStatus> reply =
      co_await node_.transport.call(configuration.owner.name, request, {.timeout = kHandoffTimeout});
  if (!reply) errors_.record_error(reply.error(), get_time());
  // The announcement of the successor is on its way, and cancels this task.
  if (reply && reply->configuration.generation > configuration.generation) co_await sleep_for(kAnnouncementDelay);
  co_await volume_.get_peers().notify_peer(configuration.owner);
}

}  // namespace fhv
