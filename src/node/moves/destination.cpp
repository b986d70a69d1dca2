// The destination's part in a move.

#include "node/moves/destination.h"

#include <ranges>

#include "base/log.h"
#include "naming/hint_holders.h"
#include "node/generations/fleet_query.h"
#include "node/generations/lost_tail.h"
#include "node/moves/copy_release.h"
#include "node/moves/move_machine.h"
#include "protocol/peer_drain.h"
#include "replication/change_checksum.h"
#include "replication/copy.h"
#include "replication/index_comparison.h"
#include "replication/quarantine.h"
#include "replication/space_check.h"

namespace fhv {
namespace {

constexpr Duration kSubscribeInterval = 2s;
constexpr Duration kSubscribeTimeout = 3s;
constexpr Duration kHandoffTimeout = 30s;
// Between the searches of the fleet by a disconnected destination, whose known members may all have lost their records.
constexpr Duration kMinSearchInterval = 10s;
constexpr Duration kMaxSearchInterval = 1min;
// How long a displaced node waits for garbage collection to make room for the changes that it missed.
constexpr Duration kReturnSpaceTimeout = 30s;
constexpr Duration kMinLimitUpdateInterval = 50ms;
constexpr Duration kLimitUpdateInterval = 2s;
constexpr Duration kLimitTimeout = 300ms;
// A fault that persists renews its error within this time, unless the transfer waits in the queue.
constexpr Duration kErrorRetention = 10s;
// Without such a stall of the disk, those of the stream are the link's, which must not abort the move.
constexpr std::uint64_t kSlowDiskStallMs = 250;
constexpr std::uint64_t kMinUnqueuedMoveBytes = 256 * kKiB;
constexpr Duration kComparisonInterval = 50ms;
constexpr std::uint64_t kComparisonStepBytes = 16 * kMiB;

// Forwarded mutations are synced at this interval, which bounds both their memory and the work of the prepare step.
constexpr std::size_t kForwardSyncBytes = 256 * kKiB;
// Forwarded mutations are acknowledged without waiting for the disk, until it is this far behind.
constexpr std::size_t kMaxSyncingBytes = 8 * kMiB;
constexpr std::uint64_t kMaxSyncStallMs = 1000;
// A disk that falls behind more often cannot catch up unless the writers wait for it.
constexpr int kMaxDiskSuspensionCount = 3;
constexpr Duration kVerdictPollInterval = 200ms;
// The stream is suspended once it has cost this share of the volume's size.
constexpr double kMaxForwardedShare = 1.0 / 64;

bool is_final_refusal(const Error& error) {
  return !error.detail.empty() && (error.code == ErrorCode::not_found || error.code == ErrorCode::busy);
}

// Returns the sequence up to which a displaced node has kept its own data, or 0 for any other node.
Sequence find_retained_sequence(const Volume& volume) {
  const Configuration& configuration = volume.get_configuration();
  const Member& self = volume.get_node().self;
  if (!configuration.displacement || configuration.displacement->node != self.id) return 0;
  Sequence sequence = std::min(volume.get_copy().applied, get_copy_report(volume.get_copy()).complete_through);
  for (const HistoryEntry& entry : configuration.history | std::views::reverse) {
    if (entry.owner == self.name || entry.mirror == self.name) return sequence;
    sequence = std::min(sequence, entry.start_sequence);
  }
  return 0;
}

}  // namespace

void Destination::start() {
  scope_.cancel();
  if (is_displaced(volume_.get_configuration(), node_.self.id)) {
    scope_.spawn(run_displacement_watch());
  } else {
    has_return_failed_ = has_started_return_ = false;
    stalled_return_count_ = 0;
  }
  scope_.spawn(run_tasks());
}

void Destination::stop() {
  scope_.cancel();
  transfer_scope_.cancel();
  stream_state_ = StreamState::absent;
}

Task<> Destination::run_tasks() {
  // The owner refuses a return during another move, so a displaced node repeats it.
  for (Backoff backoff(200ms, kSubscribeInterval);; co_await sleep_for(backoff.draw_delay())) {
    TaskScope admitted_return;
    if (!volume_.get_record().incoming_move) co_await reclaim_role(admitted_return);
    if (!volume_.get_record().incoming_move) break;
    last_plan_ = volume_.get_record().incoming_move;
    retention_end_.reset();
    co_await run_move();
    if (!is_displaced(volume_.get_configuration(), node_.self.id)) break;
    co_await supply_lost_sectors(volume_);
  }
  co_await retain_partial_seed();
  co_await delete_superseded_copy();
}

void Destination::begin_move(const MovePlan& plan, std::uint64_t total_bytes) {
  job_ = {.total_bytes = total_bytes, .last_progress = get_time()};
  failure_.reset();
  disconnection_time_.reset();
  last_error_.clear();
  subscription_error_.clear();
  forwarded_bytes_ = 0;
  compared_end_ = {};
  earlier_comparison_ = {.end = {}};
  if (!retained_sequence_) retained_sequence_ = find_retained_sequence(volume_);
  has_restarted_seed_ = false;
  has_disk_stalled_ = false;
  disk_suspension_count_ = 0;
  volume_.update_record([&](Record& record) { record.incoming_move = plan; });
}

void Destination::clear_move() {
  transfer_scope_.cancel();
  stream_state_ = StreamState::absent;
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
  const Result<SubscribeReply> reply = co_await send_subscription(make_subscription());
  const std::optional<MovePlan>& current = volume_.get_record().incoming_move;
  // A generation change has already restarted the tasks, which may have subscribed.
  const bool is_unchanged = volume_.get_configuration().generation == generation && current && current->id == plan.id;
  if (!reply && is_unchanged && !is_outcome_unknown(reply.error().code)) {
    end_move(plan.id);
    co_return std::unexpected(reply.error());
  }
  if (is_unchanged) start();
  co_await node_.store.sync();
  if (reply) co_return Status{};
  co_return make_error(ErrorCode::unknown, "the owner did not confirm the move, which continues: {}",
                       reply.error().message);
}

StreamAction Destination::get_stream_action() const {
  if (stream_state_ == StreamState::suspended) return StreamAction::suspend;
  return stream_state_ == StreamState::restarting ? StreamAction::restart : StreamAction::keep;
}

SubscribeRequest Destination::make_subscription() const {
  const Configuration& configuration = volume_.get_configuration();
  SubscribeRequest request{
      {configuration.volume, configuration.owner.id, configuration.generation}, node_.self, *get_move_status()};
  request.stream_action = get_stream_action();
  request.extends_stall_limit = job_.is_catching_up && has_disk_stalled_;
  if (const PeerDrain* drain = find_peer_drain(node_.intent, node_.self.name)) request.own_drain = *drain;
  return request;
}

Task<Result<SubscribeReply>> Destination::send_subscription(SubscribeRequest request) {
  const std::string owner_name = volume_.get_configuration().owner.name;
  co_return co_await node_.transport.call(owner_name, request, {.timeout = kSubscribeTimeout});
}

bool Destination::is_ready() const {
  return stream_state_ == StreamState::live && compared_end_.space == Address::Space::end &&
         volume_.get_copy().gaps.empty();
}

// A maintenance is short, so it only postpones the handoff of a move that is not urgent.
bool Destination::must_abort_move() const {
  const MovePlan& plan = *volume_.get_record().incoming_move;
  const NodeIntent& intent = node_.intent;
  if (is_slow(intent) || (has_return_failed_ && plan.is_repair)) return true;
  return intent.is_cordoned || intent.is_draining || (intent.is_in_maintenance && (plan.is_offline || plan.is_repair));
}

void Destination::follow_stream() {
  stream_state_ = StreamState::live;
  if (transfer_scope_.is_empty()) transfer_scope_.spawn(run_transfer());
}

void Destination::count_forwarded_bytes(std::size_t byte_count) {
  unsynced_bytes_ += byte_count;
  forwarded_bytes_ += byte_count;
  if (stream_state_ != StreamState::live || job_.is_catching_up || volume_.get_copy().gaps.empty()) return;
  if (static_cast<double>(forwarded_bytes_) <= kMaxForwardedShare * static_cast<double>(job_.total_bytes)) return;
  suspend_stream();
}

void Destination::suspend_stream() {
  stream_state_ = StreamState::suspended;
  changed_.notify_all();
  if (transfer_scope_.is_empty()) transfer_scope_.spawn(run_transfer());
}

Task<> Destination::sync_forwarded_bytes() {
  const std::size_t byte_count = std::exchange(unsynced_bytes_, 0);
  syncing_bytes_ += byte_count;
  co_await node_.health.run_timed_sync();
  syncing_bytes_ -= byte_count;
}

// A delayed reply slows the writers down. That is right if they outpace a healthy disk, but a slow one suspends the
// stream instead.
bool Destination::must_delay_stream() {
  const std::uint64_t stall_ms = node_.get_disk_stall_ms();
  if (syncing_bytes_ <= kMaxSyncingBytes && stall_ms < kMaxSyncStallMs) return false;
  if (stream_state_ != StreamState::live) return syncing_bytes_ > 2 * kMaxSyncingBytes;
  if (stall_ms < kSlowDiskStallMs || disk_suspension_count_ == kMaxDiskSuspensionCount) return true;
  ++disk_suspension_count_;
  suspend_stream();
  return false;
}

std::optional<MoveStatus> Destination::get_move_status() const {
  const std::optional<MovePlan>& plan = volume_.get_record().incoming_move;
  if (!plan) return std::nullopt;
  const MovePhase waiting_phase = job_.is_running ? MovePhase::seeding : MovePhase::queued;
  // The stored bytes include those of an earlier boot and of live writes.
  const std::uint64_t stored_bytes = std::min(volume_.get_copy().allocated_bytes, job_.total_bytes);
  const std::string& error = subscription_error_.empty() ? last_error_ : subscription_error_;
  return MoveStatus{
      .plan = *plan,
      .phase = can_hand_off() ? MovePhase::ready : waiting_phase,
      .copied_bytes = is_ready() ? job_.total_bytes : stored_bytes,
      .total_bytes = job_.total_bytes,
      .idle_ms = static_cast<std::uint64_t>(get_idle_time() / 1ms),
      .last_error = node_.is_cordoned() ? "the destination is cordoned or in maintenance" : error,
      .disconnected_ms = static_cast<std::uint64_t>((get_time() - disconnection_time_.value_or(get_time())) / 1ms)};
}

std::uint64_t Destination::get_reserved_bytes() const {
  if (!volume_.get_record().incoming_move) return 0;
  return job_.total_bytes - std::min(job_.total_bytes, volume_.get_copy().allocated_bytes);
}

Result<bool> Destination::handle_forward(ForwardRequest request) {
  const std::optional<MovePlan>& plan = volume_.get_record().incoming_move;
  if (!plan || plan->id != request.move) {
    return volume_.refuse(ErrorCode::not_found, "node {} has no move {:016x}", node_.self.name, request.move.value);
  }
  if (request.boot != node_.self.boot || (stream_state_ == StreamState::absent && !request.start)) {
    return volume_.refuse_in_state("forward to");
  }
  if (request.has_stalled) changed_.notify_all();
  const VolumeId volume = request.target.volume;
  if (request.start) {
    const bool is_rebuilt = quarantine_copy_for_rebuild(volume_);
    if (volume_.join_stream(*request.start) || is_rebuilt) transfer_scope_.cancel();
    if (const auto& gaps = volume_.get_copy().gaps; !gaps.empty()) {
      // Whatever emptied the copy, an earlier comparison no longer applies.
      if (gaps.front().after == 0) compared_end_ = {};
      retained_sequence_ = std::min(retained_sequence_.value_or(0), gaps.front().after);
      earlier_comparison_.after = std::min(earlier_comparison_.after, gaps.front().after);
    }
    follow_stream();
  }
  const std::string& owner_name = volume_.get_configuration().owner.name;
  if (Status verified = verify_checksum(request.checksum, compute_checksum(request.mutations), owner_name); !verified) {
    return std::unexpected(std::move(verified.error()));
  }
  for (const Mutation& mutation : request.mutations) count_forwarded_bytes(get_payload_size(mutation.operations));
  const auto lacks_space = [&](const Mutation& mutation) {
    return !check_space(node_.store, volume_.get_configuration(), mutation.operations, node_.store.get_usage());
  };
  if (unsynced_bytes_ > node_.store.get_usage().free_bytes && std::ranges::any_of(request.mutations, lacks_space)) {
    unsynced_bytes_ = 0;
    return volume_.refuse(ErrorCode::no_space, "destination {} is full", node_.self.name);
  }
  if (Status appended = append_mutations(node_.store, volume, std::move(request.mutations)); !appended) {
    return volume_.attach_status(std::move(appended.error()));
  }
  apply_committed(node_.store, volume, volume_.get_copy().get_last_sequence());
  if (request.final_sequence && node_.is_cordoned())
    return volume_.refuse(ErrorCode::wrong_state, "destination {} is cordoned", node_.self.name);
  if (request.final_sequence && (!is_ready() || volume_.get_copy().applied != *request.final_sequence)) {
    return volume_.refuse(ErrorCode::wrong_state, "destination {} lacks data up to final sequence {}", node_.self.name,
                          *request.final_sequence);
  }
  if (request.final_sequence) unsynced_bytes_ = 0;
  if (unsynced_bytes_ < kForwardSyncBytes) return request.final_sequence.has_value();
  sync_scope_.spawn(sync_forwarded_bytes());
  return must_delay_stream();
}

// A destination ends a move only on a serving owner's refusal, never on a timeout (R4).
Task<> Destination::run_move() {
  // A new generation starts a new connection. An obsolete move stays hidden from scans until the owner refuses it.
  if (!is_move_obsolete(*get_move_status(), volume_.get_configuration())) disconnection_time_.reset();
  if (job_.last_progress == Instant()) job_.last_progress = get_time();
  // Each rollback logs a record, so a hung disk causes at most one.
  sync_latency_ = co_await node_.health.run_timed_sync();
  has_disk_stalled_ |= sync_latency_ >= kSlowDiskStallMs * 1ms;
  Instant next_search_time = get_time();
  HandoffAdmission admission;
  for (Backoff backoff(5ms, kSubscribeInterval);;) {
    has_disk_stalled_ |= node_.get_disk_stall_ms() >= kSlowDiskStallMs;
    const SubscribeRequest request = make_subscription();
    const Result<SubscribeReply> reply = co_await send_subscription(request);
    if (!reply && is_final_refusal(reply.error())) co_return clear_move();
    const bool is_connected =
        reply ? !reply->has_new_stream && stream_state_ != StreamState::absent
              : !reply.error().detail.empty() && !is_move_obsolete(request.move, volume_.get_configuration());
    disconnection_time_ = is_connected ? std::nullopt : std::optional(disconnection_time_.value_or(get_time()));
    if (!reply) {
      subscription_error_ = reply.error().message;
      co_await find_later_generation();
      const Duration disconnected_duration = get_time() - disconnection_time_.value_or(get_time());
      if (disconnected_duration >= kMinSearchInterval && get_time() >= next_search_time) {
        const Duration delay = compute_sweep_delay(node_.transport.list_nodes().size());
        if (disconnected_duration >= kMinSearchInterval + delay) co_await search_for_successor(volume_);
        next_search_time = get_time() + std::min(disconnected_duration, kMaxSearchInterval + delay);
      }
      co_await sleep_for(backoff.draw_delay());
      continue;
    }
    job_.total_bytes = reply->allocated_bytes;
    has_limits_from_owner_ = reply->source.has_value();
    if (reply->source) apply_limits(*reply->source);
    subscription_error_.clear();
    if (is_error_obsolete()) last_error_.clear();
    // During a rolling upgrade, the owner may have ignored the suspension.
    const bool is_restart = request.stream_action == StreamAction::restart && stream_state_ == StreamState::restarting;
    if (is_restart && !reply->has_new_stream) follow_stream();
    if (must_abort_move()) {
      co_await send_verb(Verb::abort);
      co_await sleep_for(backoff.draw_delay());
    } else if (request.move.phase == MovePhase::ready && request.move.plan.hands_off_when_ready) {
      // A planner can choose another destination.
      const bool is_replaceable = request.move.plan.keeps_seed && !request.move.plan.is_repair;
      if (is_replaceable && co_await node_.health.should_await_verdict(sync_latency_, reply->commit_latency_us * 1us)) {
        co_await changed_.wait_for(draw_jitter(kVerdictPollInterval));
        continue;
      }
      sync_latency_ = {};
      if (!co_await wait_for_admission(admission)) continue;
      co_await request_handoff();
      admission.scope.cancel();
      co_await sleep_for(backoff.draw_delay());
    } else if (can_hand_off() == (request.move.phase == MovePhase::ready) &&
               get_stream_action() == request.stream_action) {
      co_await changed_.wait_for(draw_jitter(kSubscribeInterval));
    }
  }
}

// Yields false when the next subscription is due. The handoff keeps its position in the queue.
Task<bool> Destination::wait_for_admission(HandoffAdmission& admission) {
  // A return was admitted at its start, and the clients of an offline move wait.
  if (const MovePlan& plan = *volume_.get_record().incoming_move; plan.is_repair || plan.is_offline) co_return true;
  // The pull window has paced such a move of a drain, and its forwarded writes cost more the longer it waits.
  if (!is_source_in_service_ && job_.total_bytes >= kMinUnqueuedMoveBytes) co_return true;
  if (admission.scope.is_empty()) {
    const WorkClass work_class = is_source_in_service_ ? WorkClass::balance : WorkClass::drain;
    admission.granted = start_task(admission.scope, node_.admission.admit_operation(work_class, admission.scope));
  }
  co_return co_await admission.granted.wait_for(kSubscribeInterval);
}

Task<> Destination::request_handoff() {
  const Configuration& configuration = volume_.get_configuration();
  const MovePlan& plan = *volume_.get_record().incoming_move;
  // Opens the connections that the handoff and the first writes need, while I/O is still served.
  if (is_owner_changed(configuration, plan)) {
    const Member& staying = plan.source == configuration.owner.id ? configuration.mirror : configuration.owner;
    std::ignore = node_.transport.open_channel(staying.name, Channel::control);
    co_await node_.transport.open_channel(staying.name, Channel::data).wait_for(kConnectWaitLimit);
  }
  co_await send_verb(Verb::handoff);
}

Task<> Destination::send_verb(Verb verb) {
  const Configuration& configuration = volume_.get_configuration();
  const MovePlan& plan = *volume_.get_record().incoming_move;
  const VerbRequest request{.target = {configuration.volume, configuration.owner.id, configuration.generation},
                            .verb = verb,
                            .move = plan.id,
                            .initiator = plan.initiator};
  const Result<VolumeStatus> reply =
      co_await node_.transport.call(configuration.owner.name, request, {.timeout = kHandoffTimeout});
  if (!reply) record_error(reply.error());
  co_await volume_.get_peers().notify_peer(configuration.owner);
}

Task<> Destination::find_later_generation() {
  const Configuration& configuration = volume_.get_configuration();
  TaskScope queries;
  for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness}) {
    if (member.id != node_.self.id) static_cast<void>(start_task(queries, volume_.get_peers().notify_peer(member)));
  }
  co_await queries.join();
}

Task<> Destination::run_transfer() {
  const Configuration& configuration = volume_.get_configuration();
  const MovePlan plan = *volume_.get_record().incoming_move;
  job_.volume = configuration.volume;
  job_.generation = configuration.generation;
  job_.is_repair = plan.is_repair;
  if (job_.rate_limit == 0) job_.rate_limit = plan.rate_limit;
  // The copy that stays comes first, because the one that leaves may be on a failing host.
  const bool replaces_owner = plan.source == configuration.owner.id;
  job_.sources = {{replaces_owner ? configuration.mirror : configuration.owner, JobSource::Kind::staying},
                  {replaces_owner ? configuration.owner : configuration.mirror, JobSource::Kind::leaving}};
  co_await fill_gaps(plan);
  last_error_.clear();
  job_.is_catching_up = true;
  if (stream_state_ == StreamState::live) co_await compare_with_sources();
  if (stream_state_ == StreamState::suspended && syncing_bytes_ > 0) co_await node_.store.sync();
  if (stream_state_ != StreamState::live) {
    // It does not cover the changes that follow, but the next comparison need not read the older data again.
    if (compared_end_ >= earlier_comparison_.end)
      earlier_comparison_ = {.after = volume_.get_copy().applied, .end = compared_end_};
    compared_end_ = {};
    stream_state_ = StreamState::restarting;
    changed_.notify_all();
    co_return;
  }
  // A stream that restarts during the sync can add a gap.
  sync_latency_ = co_await node_.health.run_timed_sync();
  if (!is_ready()) co_return co_await run_transfer();
  retained_sequence_.reset();
  node_.observe_step("seed");
  changed_.notify_all();
}

Task<> Destination::fill_gaps(const MovePlan& plan) {
  if (volume_.get_copy().gaps.empty()) co_return;
  TaskScope background;
  background.spawn(compare_behind_cursor());
  if (!plan.is_repair) {
    if (!job_.is_catching_up) co_await fetch_limits(/*claims_share=*/true);
    background.spawn(run_limit_updates());
  }
  for (Backoff backoff(20ms, 2s);; co_await sleep_for(backoff.draw_delay())) {
    const Status filled = co_await node_.transfers.fill_gaps(job_);
    if (filled) break;
    record_transfer_failure(filled.error());
  }
}

DataComparison Destination::select_compared_data() const {
  const Sequence retained = retained_sequence_.value_or(0);
  if (compared_end_ < earlier_comparison_.end && earlier_comparison_.after > retained) return earlier_comparison_;
  return {retained};
}

// Overlaps most of the comparison with the transfer. Whatever fails here is left to compare_with_sources.
Task<> Destination::compare_behind_cursor() {
  RepairSource source =
      make_repair_source(node_.store, node_.transport, volume_.get_configuration(), job_.sources.back().member);
  for (std::uint64_t compared_bytes = 0;;) {
    co_await sleep_for(kComparisonInterval);
    const CopyState& copy = volume_.get_copy();
    if (stream_state_ != StreamState::live || copy.gaps.size() != 1) continue;
    if (copy.allocated_bytes < compared_bytes + std::min(job_.total_bytes / 4, kComparisonStepBytes)) continue;
    compared_bytes = copy.allocated_bytes;
    for (const Address end = copy.gaps.front().cursor; compared_end_ < end;) {
      const AddressRange range{compared_end_, end};
      std::optional<Address> next = co_await match_index_prefix(source, range, select_compared_data());
      if (!next || compared_end_ != range.start) co_return;
      compared_end_ = std::move(*next);
    }
  }
}

// Compares the seed with the copy that it replaces, or else with the other one. Returns early if a gap appears.
Task<> Destination::compare_with_sources() {
  const Configuration& configuration = volume_.get_configuration();
  std::vector<RepairSource> sources;
  for (const JobSource& source : job_.sources | std::views::reverse)
    sources.push_back(make_repair_source(node_.store, node_.transport, configuration, source.member));
  if (job_.sources.back().state == JobSource::State::failed) std::ranges::reverse(sources);
  for (Backoff backoff(20ms, 2s); compared_end_.space != Address::Space::end && volume_.get_copy().gaps.empty();) {
    Result<Address> next = co_await compare_index_chunk(sources, compared_end_, select_compared_data());
    if (next) {
      compared_end_ = std::move(*next);
      job_.last_progress = get_time();
      last_error_.clear();
      continue;
    }
    record_error(next.error());
    if (next.error().code == ErrorCode::corrupt && !std::exchange(has_restarted_seed_, true)) {
      log_message(LogLevel::error, "volume '{}': {}; the seed restarts", volume_.get_name(), last_error_);
      quarantine_copy(node_.store, configuration.volume);
      volume_.restart_quarantine_release();
      compared_end_ = {};
      stream_state_ = StreamState::restarting;
      co_return;
    }
    co_await sleep_for(backoff.draw_delay());
  }
}

void Destination::record_error(const Error& error) {
  last_error_ = error.message;
  last_error_time_ = get_time();
}

// The owner aborts an idle offline move that reports an error. A queued transfer makes no attempt, so the progress of
// the others shows the end of its fault.
bool Destination::is_error_obsolete() const {
  const Instant expiry_time = last_error_time_ + kErrorRetention;
  if (last_error_.empty() || get_time() < expiry_time || volume_.get_copy().gaps.empty()) return false;
  if (job_.is_paused) return true;
  if (job_.is_running) return !is_failure_current() && job_.last_progress > last_error_time_;
  return node_.transfers.has_progressed_since(expiry_time);
}

void Destination::record_transfer_failure(const Error& error) {
  const bool is_repeated = is_failure_current();
  if (!is_repeated) failure_ = {volume_.get_copy().gaps, job_.last_progress};
  // An attempt that only finds its sources in their retry delay fails with `wrong_state`, which would hide the cause.
  if (!is_repeated || error.code != ErrorCode::wrong_state || last_error_.empty()) last_error_ = error.message;
  last_error_time_ = get_time();
  has_return_failed_ |= is_displaced(volume_.get_configuration(), node_.self.id) && error.code == ErrorCode::no_space &&
                        get_idle_time() > kReturnSpaceTimeout;
}

bool Destination::is_failure_current() const { return failure_ && failure_->gaps == volume_.get_copy().gaps; }

// An attempt that fails at the same cursor pulls the chunks after it again, which is no progress.
Duration Destination::get_idle_time() const {
  return get_time() - (is_failure_current() ? failure_->last_progress : job_.last_progress);
}

// The operator's pause and rate limit are stored on the source. While it is unresponsive the last known ones
// apply. None applies once a failover or a maintenance has replaced it, since the move then restores redundancy.
Task<> Destination::fetch_limits(bool claims_share) {
  const MovePlan plan = *volume_.get_record().incoming_move;
  const Result<ProbeReply> reply = co_await node_.transport.call(
      plan.source_name, ProbeRequest{claims_share ? plan.id : MoveId{}}, {.timeout = kLimitTimeout});
  if (!is_copy(find_role(volume_.get_configuration(), plan.source))) {
    apply_limits({});
  } else if (reply && reply->node.name == plan.source_name) {
    apply_limits(*reply);
  }
}

void Destination::apply_limits(const ProbeReply& source) {
  is_source_in_service_ = source.node.id && !source.is_cordoned;
  job_.is_paused = source.is_drain_paused;
  const std::optional<MovePlan>& plan = volume_.get_record().incoming_move;
  const auto [lower, higher] = std::minmax({source.move_rate_limit, plan ? plan->rate_limit : 0});
  job_.rate_limit = lower != 0 ? lower : higher;
}

// The source divides its rate among the moves that have claimed a share so far, so the share of a move that has just
// started, or has left the queue, is soon too large.
Task<> Destination::run_limit_updates() {
  for (Duration interval = kMinLimitUpdateInterval;; interval = std::min(2 * interval, kLimitUpdateInterval)) {
    const Instant due_time = get_time() + draw_jitter(job_.rate_limit > 0 ? interval : kLimitUpdateInterval);
    if (job_.rate_limit > 0 && !job_.is_running && !job_.is_paused) {
      while (!job_.is_running && get_time() < due_time) co_await sleep_for(kMinLimitUpdateInterval);
      if (job_.is_running) interval = kMinLimitUpdateInterval;
    } else {
      co_await sleep_until(due_time);
    }
    if (!has_limits_from_owner_ || (job_.rate_limit > 0 && interval < kLimitUpdateInterval))
      co_await fetch_limits(job_.is_running);
  }
}

}  // namespace fhv
