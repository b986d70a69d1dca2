// The owner pipeline's lifecycle, and its replication to the mirror.

#include "replication/owner_pipeline.h"

#include "base/metrics.h"
#include "io/scoped_amount.h"
#include "replication/copy.h"
#include "volume/kind_traits.h"

namespace fhv {
namespace {

constexpr std::size_t kBatchBytes = kMiB;
// After this long without a reply, the mirror is probed. Only a failed probe starts a failover.
constexpr Duration kMirrorSlowInterval = 400ms;
// Ends a generation whose connection makes no progress although the mirror answers probes.
constexpr Duration kMirrorStallLimit = 30s;
// A request shows no progress until all of it has arrived, so that limit grows by its time at this rate.
constexpr std::size_t kMinBytesPerSecond = 64 * kKiB;
constexpr std::uint64_t kMaxResumptionCount = 8;  // Without an acknowledgement in between.
constexpr Duration kMinResendDelay = 5ms, kMaxResendDelay = 1s;
// An idle mirror learns the last commit after this delay, and can then release its tail's memory.
constexpr Duration kMinCommitNoticeDelay = 1s, kMaxCommitNoticeDelay = 10s;
constexpr std::size_t kMaxUnannouncedBytes = 128 * kKiB;
// Without a recent report, the witness is only known to have the reserve of a full file system.
constexpr Duration kWitnessReportLifetime = 1s;
constexpr std::size_t kMaxUnconfirmedTailBytes = 128 * kKiB;
constexpr Duration kEmptyBacklogTimeout = 200ms;
// Behind this many disk reads, a read outlasts a round trip, so confirmations keep an interval and each covers more
// reads.
constexpr std::size_t kBusyReadCount = 8;
constexpr Duration kBusyConfirmationInterval = 70us;
constexpr CallOptions kConfirmOptions{Channel::control, Duration::max()};

}  // namespace

OwnerPipeline::OwnerPipeline(Store& store, PeerLinks& links, NeighbourTracker& neighbours, Configuration configuration,
                             Duration tombstone_retention, OwnerPipelineEvents events)
    : store_(store),
      links_(links),
      neighbours_(neighbours),
      configuration_(std::move(configuration)),
      events_(std::move(events)),
      tombstone_schedule_(tombstone_retention) {}

void OwnerPipeline::start(LimitDebt inherited_debt, VolumeClock inherited_clock) {
  clock_ = inherited_clock;
  set_limits(get_limits(configuration_.properties), Instant::min());
  inherit_debt(inherited_debt);
  committed_ = sent_ = announced_commit_ = get_copy().applied;
  recent_writes_ = RecentWrites({configuration_.generation, get_copy().get_last_sequence()}, configuration_.history);
  tombstone_schedule_.start_generation(configuration_, committed_, get_copy().tombstone_horizon, get_time(),
                                       get_unix_milliseconds());
  for (const Mutation& mutation : get_copy().tail) uncommitted_bytes_ += get_payload_size(mutation.operations);
  start_stream();
}

// The mirror skips what it has received already, also if a request of an earlier connection arrives late.
void OwnerPipeline::start_stream() {
  sent_ = committed_;
  if (!is_active_) {
    const StartGenerationRequest request{configuration_.mirror.id, configuration_, make_stream_start(get_copy()),
                                         clock_.get_time_ms(), CreditRequest()};
    scope_.spawn(track_replication(mirror_link_.start_request(request), committed_, !follows_handoff(configuration_)));
    if (get_copy().tail.empty()) return;
  }
  send_mutations();
}

Task<> OwnerPipeline::resume_stream() {
  ++stream_epoch_;
  is_stream_interrupted_ = true;
  co_await sleep_for(stream_channel_.draw_resend_delay());
  is_stream_interrupted_ = false;
  if (is_stopped_) co_return;
  static Metric& resumption_count = get_metric(MetricType::counter, "fhv_stream_resumptions_total",
                                               "Times that an owner resent its stream after a failed connection.");
  ++resumption_count;
  start_stream();
}

Duration OwnerPipeline::MirrorChannel::draw_resend_delay() const {
  return draw_jitter(std::clamp(silent_duration, kMinResendDelay, kMaxResendDelay));
}

void OwnerPipeline::stop() {
  is_stopped_ = true;
  mirror_link_.release_bytes(std::exchange(unsent_bytes_, 0));
  for (const auto& [sequence, waiter] : commit_waiters_) waiter.set_value(false);
  commit_waiters_.clear();
  for (const Future<bool>& confirmation : confirmations_) confirmation.set_value(false);
  progress_.notify_all();
}

void OwnerPipeline::pause() {
  is_paused_ = true;
  pause_time_ = std::min(pause_time_, get_time());
  progress_.notify_all();
}

Task<bool> OwnerPipeline::wait_until_drained() {
  co_return co_await wait_for_commit(get_copy().get_last_sequence()) && !is_stopped_;
}

void OwnerPipeline::start_seed_stream(const Member& destination, MoveId move, bool extends_stall_limit) {
  const Target target{configuration_.volume, destination.id, configuration_.generation};
  seed_stream_ =
      std::make_unique<SeedStream>(links_.get_link(destination.name), target, destination.boot, move,
                                   make_stream_start(get_copy()), progress_, seed_stream_.get(), extends_stall_limit);
  progress_.notify_all();
}

void OwnerPipeline::stop_seed_stream() {
  seed_stream_.reset();
  progress_.notify_all();
}

Task<bool> OwnerPipeline::converge_seed_stream() {
  const auto has_stream = [this] { return !is_stopped_ && seed_stream_ && !seed_stream_->is_broken(); };
  // The backlog empties only while the path has no queue, which is also when a handoff is shortest.
  const Instant deadline = get_time() + kEmptyBacklogTimeout;
  while (has_stream() && seed_stream_->has_backlog() && get_time() < deadline) co_await progress_.wait_until(deadline);
  is_converging_ = true;
  while (has_stream()) {
    seed_stream_->set_converging(true);
    // The uncommitted mutations join the backlog before the prepare, which must not time out behind them.
    if (!seed_stream_->is_congested(uncommitted_bytes_)) break;
    co_await progress_.wait();
  }
  is_converging_ = false;
  progress_.notify_all();
  co_return has_stream();
}

Future<bool> OwnerPipeline::confirm_generation() {
  if (!is_active()) return Future<bool>::make_ready(false);
  // A confirmation that was already sent predates this read and cannot cover it.
  if (is_last_confirmation_unsent_) return confirmations_.back();
  is_last_confirmation_unsent_ = true;
  Future<bool> confirmation = confirmations_.emplace_back();
  scope_.spawn(run_confirmation());
  return confirmation;
}

Task<bool> OwnerPipeline::check_authority(Duration timeout) {
  if (!is_active()) co_return false;
  const auto reply =
      co_await transport_.call(configuration_.mirror.name, ConfirmRequest{get_mirror_target()}, {.timeout = timeout});
  co_return reply.has_value();
}

Task<> OwnerPipeline::run_confirmation() {
  const auto confirmation = std::prev(confirmations_.end());
  if (reading_count_ >= kBusyReadCount && get_time() < next_confirmation_time_) {
    co_await sleep_until(next_confirmation_time_);
  }
  co_await defer_until_idle();
  const Instant send_time = get_time();
  next_confirmation_time_ = send_time + kBusyConfirmationInterval;
  is_last_confirmation_unsent_ = false;
  const ConfirmRequest request{get_mirror_target(), get_limit_debt().get_microseconds(), logged_sequence_};
  while (!is_stopped_) {
    const auto reply = transport_.start_request(configuration_.mirror.name, request, kConfirmOptions);
    co_await wait_for_mirror(confirmation_channel_, reply);
    if (check_mirror_reply(confirmation_channel_, reply)) break;
    co_await sleep_for(confirmation_channel_.draw_resend_delay());
  }
  if (!is_stopped_ && events_.on_latency) events_.on_latency(confirmation_channel_.last_reply_time - send_time);
  confirmation->set_value(!is_stopped_);
  confirmations_.erase(confirmation);
}

Future<bool> OwnerPipeline::wait_for_commit(Sequence sequence) {
  if (sequence <= committed_ || is_stopped_) return Future<bool>::make_ready(sequence <= committed_);
  return commit_waiters_.emplace_back(sequence, Future<bool>()).second;
}

void OwnerPipeline::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) scope_.spawn(run_flush());
}

Task<> OwnerPipeline::run_flush() {
  co_await defer_until_idle();
  is_flush_scheduled_ = false;
  send_mutations();
}

// The next write carries the notice, so after a small one the owner waits for twice the interval between the writes.
void OwnerPipeline::schedule_commit_notice(std::size_t committed_bytes) {
  const Instant now = stream_channel_.last_reply_time;
  const bool expects_write =
      committed_bytes <= kMaxUnannouncedBytes && now < last_commit_time_ + kMaxCommitNoticeDelay / 2;
  const Instant due_time = now + std::max(kMinCommitNoticeDelay, expects_write ? 2 * (now - last_commit_time_) : 0s);
  if (std::exchange(commit_notice_time_, due_time) > due_time) commit_notice_advanced_.notify_all();
  last_commit_time_ = now;
  if (!std::exchange(is_commit_notice_scheduled_, true)) scope_.spawn(run_commit_notice());
}

Task<> OwnerPipeline::run_commit_notice() {
  while (get_time() < commit_notice_time_) co_await commit_notice_advanced_.wait_until(commit_notice_time_);
  is_commit_notice_scheduled_ = false;
  if (announced_commit_ < committed_) send_mutations();
}

void OwnerPipeline::observe_witness_space(bool is_full) {
  is_witness_full_ = is_full;
  witness_report_time_ = get_time();
}

bool OwnerPipeline::must_confirm_commits() const {
  return is_active_ && (is_witness_full_ || (uncommitted_bytes_ > kMaxUnconfirmedTailBytes &&
                                             get_time() > witness_report_time_ + kWitnessReportLifetime));
}

// Sends at least one request, which also carries the committed sequence. An interrupted stream does when it resumes.
void OwnerPipeline::send_mutations() {
  while (!is_stopped_ && !is_stream_interrupted_) {
    const CopyState& copy = get_copy();
    ReplicateRequest request{get_mirror_target(), committed_, copy.tombstone_horizon};
    std::size_t byte_count = 0;
    for (; sent_ < copy.get_last_sequence() && byte_count < kBatchBytes; ++sent_) {
      byte_count += get_payload_size(request.mutations.emplace_back(copy.tail[sent_ - copy.applied]).operations);
    }
    announced_commit_ = committed_;
    request.limit_debt_us = get_limit_debt().get_microseconds();
    request.volume_time_ms = clock_.get_time_ms();
    request.awaits_confirmation = !request.mutations.empty() && must_confirm_commits();
    request.credit = sent_ == copy.get_last_sequence() ? credit_.make_request(awaited_credit_bytes_) : CreditRequest();
    const auto reply = mirror_link_.start_request(request, byte_count);
    scope_.spawn(track_replication(reply, request.mutations.empty() ? committed_ : sent_,
                                   !request.mutations.empty() || !is_active_, request.awaits_confirmation));
    if (sent_ == get_copy().get_last_sequence()) return mirror_link_.release_bytes(std::exchange(unsent_bytes_, 0));
  }
}

Task<> OwnerPipeline::track_replication(Future<Result<Bytes>> reply, Sequence through, bool needs_sync,
                                        bool awaits_confirmation) {
  const Instant send_time = get_time();
  const Future<Done> synced = needs_sync ? store_.sync() : Future<Done>::make_ready({});
  const Future<Done> prefetched = store_.prefetch_tail(configuration_.volume);
  if (!co_await wait_for_acknowledgement(reply)) co_return;
  co_await synced;
  co_await prefetched;
  if (awaits_confirmation && through > committed_) {
    logged_sequence_ = std::max(logged_sequence_, through);
    if (!co_await confirm_generation()) co_return;
  }
  if (through > committed_ && store_.find_stepped_read(configuration_.volume)) co_await wait_for_stepped_reads();
  if (is_stopped_) co_return;
  const Result<ReplicateReply> mirror = decode<ReplicateReply>(*reply.get_value());
  if (!mirror) co_return events_.on_failure(mirror.error());
  if (mirror->limit_debt_us > 0) inherit_debt(LimitDebt::convert_microseconds(mirror->limit_debt_us));
  if (clock_.get_time_ms() == 0) clock_.set_time_ms(mirror->volume_time_ms);
  is_mirror_complete_ |= mirror->is_complete;
  mirror_usage_ = {.free_bytes = mirror->free_bytes,
                   .overwrite_bytes = mirror->overwrite_bytes,
                   .is_reserve_exhausted = mirror->is_reserve_exhausted};
  mirror_usage_time_ = get_time();
  credit_.handle_grant(mirror->credit);
  if (credit_.get_balance() > awaited_credit_bytes_) schedule_flush();
  progress_.notify_all();
  has_mirror_neighbour_ = mirror->has_active_neighbour;
  const Duration latency = get_time() - send_time;
  if (needs_sync && (commit_latency_ == 0s || latency < commit_latency_)) commit_latency_ = latency;
  if (through > committed_) {
    shared_window_.record_commit_time(latency);
    if (is_active_ && events_.on_latency) events_.on_latency(latency);
  }
  commit(through);
  if (committed_ < configuration_.start_sequence || std::exchange(is_active_, true)) co_return;
  if (get_kind_traits(configuration_.properties.kind).has_deadlines) scope_.spawn(run_periodic_maintenance());
  last_renewal_time_ = get_time();
  events_.on_active();
}

Task<bool> OwnerPipeline::wait_for_acknowledgement(Future<Result<Bytes>> reply) {
  const std::uint64_t epoch = stream_epoch_;
  co_await wait_for_mirror(stream_channel_, reply, mirror_link_.get_sent_position());
  if (epoch != stream_epoch_) co_return false;
  if (check_mirror_reply(stream_channel_, reply)) {
    acknowledged_epoch_ = epoch;
    co_return true;
  }
  if (!is_stopped_ && epoch - acknowledged_epoch_ >= kMaxResumptionCount) events_.on_failure(reply.get_value().error());
  if (!is_stopped_) co_await resume_stream();
  co_return false;
}

// One request of the volume is in the link's queue, and the others wait for it.
Task<bool> OwnerPipeline::wait_for_link(std::size_t byte_count) {
  if (queued_count_ > 0) {
    co_await progress_.wait();
    co_return false;
  }
  const PeerLink::QueueEntry entry(mirror_link_, byte_count, progress_);
  const ScopedAmount queued(queued_count_, 1, progress_);
  for (Instant check_time = get_time() + kMirrorSlowInterval; is_serving() && !entry.is_admitted();) {
    co_await progress_.wait_until(check_time);
    if (get_time() < check_time || !is_serving()) continue;
    check_time = get_time() + kMirrorSlowInterval;
    mirror_link_.probe_if_silent();
    // Only a request of the stream can time out, and the window may hold none but those of ended generations.
    if (stream_channel_.silent_duration == 0s &&
        get_time() > mirror_link_.get_last_delivery_time() + kMirrorStallLimit / 2)
      schedule_flush();
    events_.on_mirror_suspected();
  }
  co_return true;
}

Task<> OwnerPipeline::wait_for_mirror(MirrorChannel& channel, Future<Result<Bytes>> reply,
                                      std::optional<PeerLink::Position> position) {
  if (channel.silent_duration == 0s) channel.update_time = get_time();
  while (!is_stopped_) {
    const bool is_in_transit = position && mirror_link_.is_in_transit(*position);
    const bool is_ready = co_await reply.wait_for(kMirrorSlowInterval);
    if (is_stopped_ || (is_ready && reply.get_value())) break;
    const Instant now = get_time();
    channel.silent_duration += std::min(now - std::exchange(channel.update_time, now), kMirrorSlowInterval);
    Duration stall_limit = kMirrorStallLimit;
    if (is_in_transit && !is_ready) {
      mirror_link_.probe_if_silent();
      channel.silent_duration = std::min(channel.silent_duration, now - mirror_link_.get_last_delivery_time());
      stall_limit += 1s * (mirror_link_.get_largest_request_size() / kMinBytesPerSecond);
    }
    if (channel.silent_duration >= stall_limit) {
      // A connection that has delivered the request still serves the other volumes.
      if (is_in_transit || !position) transport_.disconnect(configuration_.mirror.name);
      events_.on_failure(make_error(ErrorCode::timeout, "no reply for {} s", stall_limit / 1s).error());
    } else if (!is_ready) {
      events_.on_mirror_suspected();
    }
    if (is_ready) break;
  }
}

bool OwnerPipeline::check_mirror_reply(MirrorChannel& channel, const Future<Result<Bytes>>& reply) {
  if (is_stopped_) return false;
  const Result<Bytes>& result = reply.get_value();
  if (result) {
    channel.last_reply_time = get_time();
    channel.silent_duration = {};
  } else if (is_connection_failure(result.error().code)) {
    events_.on_mirror_suspected();
  } else {
    events_.on_failure(result.error());
  }
  return result.has_value();
}

// A commit would fail such a read. No further read starts meanwhile.
Task<> OwnerPipeline::wait_for_stepped_reads() {
  const ScopedAmount delayed(delayed_commit_count_, 1, progress_);
  while (const std::optional<Future<Done>> read = store_.find_stepped_read(configuration_.volume)) co_await *read;
}

void OwnerPipeline::commit(Sequence through) {
  if (through <= committed_) return;
  const std::size_t initial_uncommitted_bytes = uncommitted_bytes_;
  for (const Mutation& mutation : get_copy().tail) {
    if (mutation.sequence > through) break;
    pending_keys_.remove_mutation(mutation);
    uncommitted_bytes_ -= get_payload_size(mutation.operations);
    for (const Operation& operation : mutation.operations) {
      if (operation.type == Operation::Type::remote_extent) added_remote_bytes_ += operation.length;
    }
    if (seed_stream_) seed_stream_->forward_mutation(mutation);
  }
  store_.apply(configuration_.volume, through);
  committed_ = through;
  for (; !commit_waiters_.empty() && commit_waiters_.front().first <= through; commit_waiters_.pop_front()) {
    commit_waiters_.front().second.set_value(true);
  }
  progress_.notify_all();
  advance_tombstone_horizon();
  schedule_commit_notice(initial_uncommitted_bytes - uncommitted_bytes_);
  if (is_active_ && events_.on_commit) events_.on_commit();
}

void OwnerPipeline::advance_tombstone_horizon() {
  // An incomplete mirror or a seed can still need any tombstone.
  if (!is_mirror_complete_ || seed_stream_) return;
  if (const auto horizon = tombstone_schedule_.take_due_horizon(committed_, stream_channel_.last_reply_time)) {
    store_.raise_tombstone_horizon(configuration_.volume, *horizon);
  }
}

}  // namespace fhv
