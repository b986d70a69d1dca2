#include "client/routed_volume.h"

#include "base/metrics.h"
#include "client/proof_batch.h"
#include "io/scoped_amount.h"
#include "io/timeouts.h"
#include "rpc/handshake_refusal.h"
#include "volume/file/commands.h"
#include "volume/file/growth_refusal.h"

namespace fhv {
namespace {

// After this long without a request, a volume's nodes have probably stopped polling (journal/decisions/shards.md).
constexpr Duration kIdleDuration = 1ms;
constexpr int kImmediateResendCount = 4;  // Covers a handoff: a refusal, a redirect and a refusal by the new owner.
constexpr Duration kMaxBackoff = 100ms;
// An owner that refuses a mutation with this WriteBase::refusal_count reserves its ranges for 256 ms (RecentWrites).
constexpr std::uint32_t kLongReservationRefusalCount = 9;

void count_failure(ErrorCode code) {
  const std::string label = format_metric_label("code", get_error_name(code));
  if (is_outcome_unknown(code) || code == ErrorCode::unreachable) {
    ++get_metric(MetricType::counter, "fhv_client_unanswered_total", "I/O attempts that got no answer.", label);
  } else {
    ++get_metric(MetricType::counter, "fhv_client_refusals_total", "I/O attempts that a node refused.", label);
  }
}

}  // namespace

// Holds a mutation's slot. If the mutation ends, or is cancelled, while an attempt may still arrive at the owner, it
// raises the epoch, so that the attempt cannot take effect after a later request.
class RoutedVolume::MutationGuard {
 public:
  MutationGuard(RoutedVolume& volume, IoRequest& request, SlotShare& share) : volume_(volume) {
    if (request.request_id) return;
    used_share_.emplace(share.used_count, 1, share.slot_freed);
    if (volume.free_slots_.empty()) volume.free_slots_.push_back(volume.slot_count_++);
    slot_ = volume.free_slots_.back();
    volume.free_slots_.pop_back();
    request.request_id = RequestId{volume.client_id_, *slot_, ++volume.last_request_number_};
  }
  MutationGuard(const MutationGuard&) = delete;
  MutationGuard& operator=(const MutationGuard&) = delete;
  ~MutationGuard() {
    if (!is_settled_) ++volume_.epoch_;
    if (slot_) volume_.free_slots_.push_back(*slot_);
  }
  void mark_settled() { is_settled_ = true; }

 private:
  RoutedVolume& volume_;
  std::optional<std::uint32_t> slot_;
  std::optional<ScopedAmount> used_share_;
  bool is_settled_ = false;
};

RoutedVolume::RoutedVolume(RoutingContext& context, ClientOptions options, Configuration configuration)
    : context_(context),
      options_(options),
      shared_entry_((options.shared_positions != nullptr ? *options.shared_positions : own_positions_)
                        .get_entry(configuration.volume)),
      tracker_(context, std::move(configuration), options.shared_positions, [this] { handle_advance(); }) {}

Task<Result<IoReply>> RoutedVolume::execute(IoCall call) {
  static Metric& retry_count = get_metric(MetricType::counter, "fhv_client_retries_total", "I/O requests resent.");
  IoRequest request{.client = client_id_,
                    .command = std::move(call.command),
                    .data = std::move(call.data),
                    .snapshot_command = std::move(call.snapshot_command),
                    .is_background = options_.is_background};
  const RequestClass request_class = classify_request(get_configuration().properties.kind, request);
  std::optional<MutationGuard> guard;
  if (call.is_mutation) {
    request.request_id = call.request_id;
    SlotShare& share = get_slot_share(request_class);
    while (!call.request_id && share.used_count == share.max_count) co_await share.slot_freed.wait();
    guard.emplace(*this, request, share);
  }

  // It outlasts a handoff, during which other mutations would use up the probes for a generation that has ended.
  LivenessProof::ProbeLock probe_lock;
  bool may_have_executed = false;
  Instant retry_start_time;
  // The routes to a congested owner work in turns, and each resend adds to its load. So they are twice as far apart.
  Duration reroute_delay{};
  Error error;
  for (int failure_count = 1; !get_configuration().is_deleted; ++failure_count) {
    const std::uint64_t report_count = tracker_.get_report_count();
    const Instant send_time = get_time();
    if (call.may_take_effect != nullptr) *call.may_take_effect = true;
    Result<IoReply> reply =
        co_await (call.is_mutation && call.connection != nullptr
                      ? send_for_connection(request, request_class, *call.connection, probe_lock, reroute_delay)
                      : send_attempt(request, request_class, reroute_delay));
    if (reply) {
      if (guard) guard->mark_settled();
      is_access_denied_ = false;
      tracker_.observe_position({{request.target.generation, reply->committed}, reply->committed_mac});
      if (!reply->next_owner_name.empty()) std::ignore = transport_.open_channel(reply->next_owner_name, Channel::data);
      co_return reply;
    }
    error = std::move(reply.error());
    if (error.code == ErrorCode::conflict) break;
    is_access_denied_ |=
        error.code == ErrorCode::permission_denied && !is_handshake_refusal(error) && !is_suspension(error);
    if (is_handshake_refusal(error) && co_await tracker_.is_credential_accepted()) error.code = ErrorCode::unreachable;
    count_failure(error.code);
    const bool may_still_arrive = call.is_mutation && is_outcome_unknown(error.code);
    may_have_executed |= may_still_arrive;
    if (call.may_take_effect != nullptr) *call.may_take_effect = may_have_executed;
    // The resend fences the attempt, which could otherwise arrive after the slot has been reused.
    if (may_still_arrive) epoch_ = std::max(epoch_, request.client_epoch + 1);
    const bool awaits_outcome = call.awaits_outcome && may_have_executed;
    // The owner checks the space only after it has found no stored result.
    if (awaits_outcome && error.code == ErrorCode::no_space) may_have_executed = false;
    if (awaits_outcome && error.code == ErrorCode::timeout) error.code = ErrorCode::unknown;
    reroute_delay = std::max(reroute_delay, 2 * (get_time() - send_time));
    // The retry timeout excludes the time for which an owner that served has held a late request.
    const Instant serving_time = tracker_.get_serving_time();
    const bool was_owner_slow = error.code == ErrorCode::unknown && serving_time > send_time + kLateRequestTimeout;
    if (was_owner_slow) retry_start_time += serving_time - send_time;
    const bool is_growing = file::is_growth_refusal(error);
    if (failure_count == 1 || is_growing) retry_start_time = get_time();
    const Duration retry_timeout = is_growing ? get_failover_timeout() : options_.retry_timeout;
    const Reaction reaction = classify_failure(request, error);
    if (!co_await wait_before_resend(reaction, report_count, retry_start_time, failure_count,
                                     awaits_outcome ? kMutationOutcomeTimeout : retry_timeout)) {
      if (reaction == Reaction::wait_for_failover && !is_outcome_unknown(error.code)) {
        error.code = ErrorCode::unreachable;
      }
      break;
    }
    ++retry_count;
  }

  if (get_configuration().is_deleted) error = make_deleted_error().error();
  if (may_have_executed) {
    error.code = ErrorCode::unknown;
  } else if (guard) {
    guard->mark_settled();
  }
  co_return std::unexpected(std::move(error));
}

RoutedVolume::SlotShare& RoutedVolume::get_slot_share(RequestClass request_class) {
  if (request_class == RequestClass::data) return data_slots_;
  return request_class == RequestClass::control ? control_slots_ : renewal_slots_;
}

std::shared_ptr<void> RoutedVolume::hold_snapshot_open(std::uint64_t cut, HoldMode mode) {
  std::erase_if(snapshot_leases_, [](const auto& entry) { return entry.second.is_idle(); });
  // A reader's record can outlive its process, and a backup would then keep that snapshot for ever.
  const bool is_reader = !options_.is_background;
  const auto entry = snapshot_leases_.try_emplace(cut, context_.leases, tracker_, LeaseScope{.cut = cut}, is_reader);
  return entry.first->second.acquire_hold(mode);
}

Task<Result<std::shared_ptr<VolumeClient>>> RoutedVolume::open_shard(VolumeId shard) {
  if (const auto cached = shards_.find(shard); cached != shards_.end()) co_return cached->second;
  if (!shard_searches_.contains(shard) || shard_searches_.at(shard).is_ready())
    shard_searches_.insert_or_assign(shard, start_task(shard_search_scope_, locate_shard(shard)));
  const Future<Status> search = shard_searches_.at(shard);
  co_await search.wait_until(Instant::max());
  if (!search.get_value()) co_return std::unexpected(search.get_value().error());
  co_return shards_.at(shard);
}

// Unresponsive members are awaited as long as a failover would be.
Task<Status> RoutedVolume::locate_shard(VolumeId shard) {
  const Instant deadline = get_time() + get_failover_timeout();
  for (Duration backoff = 50ms;; backoff = std::min<Duration>(2 * backoff, 1s)) {
    Result<VolumeStatus> status =
        co_await context_.locator.locate_volume(get_configuration().properties.name, shard, get_configuration().volume);
    if (status) {
      shards_[shard] = std::make_shared<RoutedVolume>(context_, options_, std::move(status->configuration));
      co_return Status();
    }
    if (!is_retryable(status.error()) || get_time() >= deadline) co_return std::unexpected(std::move(status.error()));
    co_await sleep_for(draw_jitter(backoff));
  }
}

void RoutedVolume::record_base(CallerConnection& connection) {
  connection.offer_base(get_configuration().volume,
                        {tracker_.get_executed_position(), shared_entry_.last_write_number});
}

// Sends the mutation with a base that was known before `connection` was seen open, until the owner finds no conflict.
Task<Result<IoReply>> RoutedVolume::send_for_connection(IoRequest& request, RequestClass request_class,
                                                        CallerConnection& connection,
                                                        LivenessProof::ProbeLock& probe_lock, Duration reroute_delay) {
  static Metric& conflict_count = get_metric(MetricType::counter, "fhv_client_conflicts_total",
                                             "Mutations refused because another connection had just written there.");
  CallerConnection::Base& valid = connection.get_valid_base(get_configuration().volume);
  WriteBase& base = request.base.emplace(WriteBase{
      .connection = connection.id, .gateway = shared_entry_.gateway, .number = ++shared_entry_.last_write_number});
  if (valid.known_number + 1 == base.number) ++valid.known_number;  // A connection's own write is no conflict.
  HistoryPosition refused_at;
  for (std::uint32_t refusal_count = 0;; ++refusal_count) {
    const CallerConnection::Base known{std::max(refused_at, tracker_.get_executed_position()),
                                       shared_entry_.last_write_number};
    const bool may_reuse_base = connection.reuses_bases && refusal_count == 0;
    const bool is_current = known.position <= valid.position && known.known_number == valid.known_number;
    if (may_reuse_base && !is_current) connection.offer_base(get_configuration().volume, known);
    if (!may_reuse_base || valid.position.generation == 0) {
      bool is_open = co_await connection.confirm_open();
      if (is_open && connection.proof_batch != nullptr) {
        is_open = co_await connection.proof_batch->await_proof();
      } else if (is_open) {
        is_open = co_await connection.await_proof(probe_lock);
      }
      if (!is_open) {
        co_return make_error(ErrorCode::conflict,
                             "the write could overwrite a later one, and the client may have closed its connection");
      }
      valid.advance_to(known);
    }
    // The connection then has few probes left, so the next refusal must be the last in its generation.
    base.refusal_count = refusal_count + (probe_lock || connection.has_few_probes ? kLongReservationRefusalCount : 0);
    base.position = valid.position;
    base.known_number = valid.known_number;
    if (refused_at.generation != get_configuration().generation) base.first_sequence = 0;

    Result<IoReply> reply = co_await send_attempt(request, request_class, reroute_delay);
    if (reply && reply->next_base != 0)
      valid.position = std::max(valid.position, {request.target.generation, reply->next_base});
    if (reply || reply.error().code != ErrorCode::conflict) co_return reply;
    ++conflict_count;
    const std::optional<VolumeStatus> status = get_refusal_status(reply.error());
    if (!status || status->configuration.generation != request.target.generation) co_return reply;
    refused_at = {request.target.generation, status->last_sequence};
    if (base.first_sequence == 0) base.first_sequence = refused_at.sequence + 1;
  }
}

Task<Result<IoReply>> RoutedVolume::send_attempt(IoRequest& request, RequestClass request_class,
                                                 Duration reroute_delay) {
  const Configuration& configuration = get_configuration();
  const VolumeProperties& properties = configuration.properties;
  std::optional<LimitedTraffic::Request> limited_request;
  if (request_class == RequestClass::data && (properties.iops_limit != 0 || properties.bandwidth_limit != 0)) {
    limited_request.emplace(context_.limited_traffic, tracker_.get_route_name(), configuration.volume,
                            request.command.size() + request.data.size());
    co_await limited_request->wait_for_admission();
  }
  request.target = {configuration.volume, configuration.owner.id, configuration.generation};
  request.client_epoch = epoch_;
  const SignedPosition observed = tracker_.get_observed_position();
  request.observed = observed.position;
  request.observed_mac = observed.mac;
  if (tracker_.is_owner_banned()) {
    co_return make_error(ErrorCode::wrong_node, "owner {} of volume '{}' is retired", configuration.owner.name,
                         configuration.properties.name);
  }
  const Channel channel = request_class >= RequestClass::renewal ? Channel::control : Channel::data;
  Attempt attempt{.reply = tracker_.start_io(request, channel),
                  .owner_id = configuration.owner.id,
                  .owner_boot = configuration.owner.boot,
                  .route_name = tracker_.get_route_name(),
                  .reroute_time = get_time() + reroute_delay};
  if (request_class == RequestClass::poll) co_await attempt.reply.wait_for(file::kNoticePollDurationMs * 1ms);
  const Instant send_time = get_time();
  // Every request involves the mirror. This way it wakes up at the same time as the owner, not after it.
  if (send_time - std::exchange(last_send_time_, send_time) >= kIdleDuration && attempts_.empty())
    transport_.send_wakeup(configuration.mirror.name);
  attempts_.push_back(attempt);

  std::unique_ptr<ScopedAmount> late_watch;
  // There is no deadline while the owner answers polls as attached, since it is then slow rather than dead.
  while (!co_await attempt.reply.wait_for(kLateRequestTimeout)) {
    const Duration unresponsive_duration = get_time() - std::max(send_time, tracker_.get_serving_time());
    if (unresponsive_duration >= get_failover_timeout()) {
      co_return make_error(ErrorCode::timeout, "node {} has not served volume '{}' for {} ms", configuration.owner.name,
                           configuration.properties.name, unresponsive_duration / 1ms);
    }
    attempt.is_late = true;
    abandon_superseded_attempts();
    if (attempt.reply.is_ready()) break;
    if (!late_watch) late_watch = tracker_.watch_late_request();
  }
  co_return co_await Transport::decode_reply<IoReply>(attempt.reply);
}

RoutedVolume::Reaction RoutedVolume::classify_failure(const IoRequest& request, const Error& error) {
  const std::optional<VolumeStatus> status = get_refusal_status(error);
  if (status) tracker_.observe_status(*status);
  const bool has_advanced = get_configuration().generation > request.target.generation;
  switch (error.code) {
    case ErrorCode::wrong_state:
      return has_advanced ? Reaction::resend : Reaction::wait_for_attachment;
    case ErrorCode::busy:
      return Reaction::back_off;
    case ErrorCode::fenced:  // Another request of this client raised the epoch meanwhile.
      return request.client_epoch < epoch_ ? Reaction::resend : Reaction::fail;
    case ErrorCode::not_found:
      if (!has_advanced && status && status->state == LocalState::attached) return Reaction::fail;
      [[fallthrough]];
    case ErrorCode::stale_generation:
    case ErrorCode::wrong_node:
    case ErrorCode::unreachable:
      if (has_advanced) return Reaction::resend;
      [[fallthrough]];
    case ErrorCode::unknown:
    case ErrorCode::io_error:
      if (!has_advanced) tracker_.suspect_owner();
      return Reaction::wait_for_failover;
    default:
      return Reaction::fail;
  }
}

// Yields false if the failure is to be returned.
Task<bool> RoutedVolume::wait_before_resend(Reaction reaction, std::uint64_t report_count, Instant retry_start_time,
                                            int failure_count, Duration retry_timeout) {
  if (reaction == Reaction::fail || reaction == Reaction::resend) co_return reaction == Reaction::resend;
  const Instant deadline =
      retry_start_time +
      (reaction == Reaction::wait_for_failover ? std::max(retry_timeout, kMinFailoverTimeout) : retry_timeout);
  const bool has_expired = get_time() >= deadline;
  // Even an expired request starts the polls, so that the caller's own retry finds the cache up to date.
  if (reaction == Reaction::wait_for_failover && !co_await tracker_.wait_for_report(report_count, deadline))
    co_return false;
  // Data that is resent any earlier is refused again, and delays the handoff's messages on the owner's link.
  if (reaction == Reaction::wait_for_attachment && !co_await wait_until_attached(deadline - get_time()))
    co_return false;
  if (has_expired) co_return false;
  if (reaction == Reaction::back_off || failure_count > kImmediateResendCount) {
    co_await sleep_until(
        std::min(deadline, get_time() + draw_jitter(std::min<Duration>(kMaxBackoff, failure_count * 1ms))));
  }
  co_return true;
}

Task<Status> RoutedVolume::wait_until_attached(Duration timeout) {
  const Instant deadline = get_time() + timeout;
  while (co_await tracker_.wait_for_report(tracker_.get_report_count(), deadline)) {
    if (get_configuration().is_deleted) co_return make_deleted_error();
    if (tracker_.is_serving()) co_return Status{};
  }
  co_return make_error(ErrorCode::wrong_state, "volume '{}' was not attached within {} ms",
                       get_configuration().properties.name, timeout / 1ms);
}

void RoutedVolume::handle_advance() {
  abandon_superseded_attempts();
  open_lease_.notify_new_generation();
  for (auto& [cut, lease] : snapshot_leases_) lease.notify_new_generation();
}

// A frozen owner never answers, so its late requests end as soon as a successor or a relay is known. After a handoff
// the old owner answers every request itself, which keeps a refusal from turning into an unknown outcome.
void RoutedVolume::abandon_superseded_attempts() {
  const Configuration& configuration = get_configuration();
  for (const Attempt& attempt : attempts_) {
    const bool is_same_owner =
        attempt.owner_id == configuration.owner.id && attempt.owner_boot == configuration.owner.boot;
    const bool keeps_route = attempt.route_name == tracker_.get_route_name() || get_time() < attempt.reroute_time;
    if (!attempt.is_late || (is_same_owner && keeps_route)) continue;
    attempt.reply.set_value(make_error(ErrorCode::unknown,
                                       "generation {} of volume '{}' has another owner or route than the request",
                                       configuration.generation, configuration.properties.name));
  }
}

Duration RoutedVolume::get_failover_timeout() const { return std::max(options_.retry_timeout, kMinFailoverTimeout); }

std::unexpected<Error> RoutedVolume::make_deleted_error() const {
  return make_error(ErrorCode::not_found, "volume '{}' was deleted", get_configuration().properties.name);
}

}  // namespace fhv
