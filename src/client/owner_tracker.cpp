#include "client/owner_tracker.h"

#include "io/timeouts.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

// The interval doubles as a stall lasts. Its maximum leaves a slow owner time to answer before a request times out.
constexpr Duration kMinPollInterval = 400ms, kMaxPollInterval = 1600ms;
constexpr int kPollCountPerInterval = 8;
constexpr Duration kUncongestedLatency = 50ms;
constexpr Duration kPollBackoff = 50ms;  // After a poll that failed or brought no progress.
// A poll of the owner that is unanswered for this long is repeated through the other members.
constexpr Duration kRelayDelay = kMinPollInterval + 2 * kLateRequestTimeout;
constexpr Duration kDirectPollInterval = 2s;  // While a member relays.
// Members and hint holders normally learn of a successor by themselves. After this long they may have missed one.
constexpr Duration kOutdatedMemberTimeout = 30s;
constexpr Duration kMaxSearchInterval = 15s;

}  // namespace

void OwnerTracker::observe_status(const VolumeStatus& status) {
  if (status.configuration.volume != configuration_.volume) return;
  if (!locator_.admit_report(status.node, status.banned_nodes)) return;
  const Generation generation = status.configuration.generation;
  // Nodes that have been retired since may have chosen the cached generation by themselves, whatever its number (R21).
  const bool overrides_cache = ban_count_ < locator_.get_ban_count() && is_confirmed_owner(status) &&
                               generation >= observed_.position.generation;
  if (generation > configuration_.generation || overrides_cache) {
    ban_count_ = locator_.get_ban_count();
    if (generation != configuration_.generation || status.configuration.owner != configuration_.owner)
      replace_configuration(status.configuration);
  }
  // Only a serving owner is certain to report start_sequence; see Volume::get_status.
  if (generation == configuration_.generation && status.configuration.owner == configuration_.owner)
    configuration_.start_sequence = std::max(configuration_.start_sequence, status.configuration.start_sequence);
  if (status.move && status.configuration.generation == configuration_.generation) {
    const MovePlan& plan = status.move->plan;
    next_owner_name_ = is_owner_changed(configuration_, plan) ? plan.destination_name : configuration_.owner.name;
  }
}

void OwnerTracker::replace_configuration(Configuration configuration) {
  if (configuration.owner != configuration_.owner) {
    relay_name_.clear();
    unanswered_since_.reset();
  }
  configuration_ = std::move(configuration);
  next_owner_name_.clear();
  failed_nodes_.clear();
  is_owner_suspected_ = false;
  is_detached_ = false;
  next_search_time_ = {};
  stalled_since_.reset();
  handle_advance_();
  changed_.notify_all();
}

Future<Result<Bytes>> OwnerTracker::start_io(const IoRequest& request, Channel channel) {
  const CallOptions options{channel, Duration::max()};
  if (relay_name_.empty()) return transport_.start_request(configuration_.owner.name, request, options);
  if (get_time() >= next_direct_poll_time_) {
    next_direct_poll_time_ = get_time() + kDirectPollInterval;
    if (are_large_packets_dropped()) path_prober_.start_probe(configuration_.owner.name);
    start_poll(configuration_.owner.name, configuration_.generation, PollKind::periodic);
  }
  return transport_.start_request(get_route_name(), RelayIoRequest{request}, options);
}

Duration OwnerTracker::get_stall_duration() const { return stalled_since_ ? get_time() - *stalled_since_ : Duration(); }

// A request crosses more queues than a poll. Within this time, congestion at the owner explains its delay.
Duration OwnerTracker::get_congestion_allowance() const {
  const Duration excess_latency = poller_.get_latency(configuration_.owner.name) - kUncongestedLatency;
  return std::clamp(4 * excess_latency, Duration(), kMaxPollInterval);
}

Duration OwnerTracker::get_poll_interval() const {
  const Duration age = std::max(get_stall_duration(), late_since_ ? get_time() - *late_since_ : Duration());
  Duration interval = kMinPollInterval;
  const Duration target = std::max(age / kPollCountPerInterval, get_congestion_allowance());
  while (interval < kMaxPollInterval && 2 * interval <= target) interval *= 2;
  return interval;
}

// The timeouts of a failover and of a relay expire early in a stall. Later, the ends of the polls suffice.
Duration OwnerTracker::get_recheck_interval() const {
  return get_stall_duration() < kFleetSearchDelay ? get_poll_interval() / 4 : get_poll_interval();
}

std::unique_ptr<ScopedAmount> OwnerTracker::watch_late_request() {
  auto watch = std::make_unique<ScopedAmount>(late_request_count_, 1, changed_);
  if (!late_since_) scope_.spawn(run_late_request_polls());
  return watch;
}

Task<> OwnerTracker::run_late_request_polls() {
  late_since_ = get_time();
  while (late_request_count_ > 0) {
    if (get_time() >= *late_since_ + std::min(get_congestion_allowance(), kMaxOwnerReportDelay))
      start_polls(/*has_waiting_request=*/false);
    co_await changed_.wait_for(get_recheck_interval());
  }
  late_since_.reset();
}

void OwnerTracker::start_polls(bool has_waiting_request) {
  if (configuration_.is_deleted) return;
  const Instant now = get_time();
  const Generation generation = configuration_.generation;
  const std::string& owner_name = configuration_.owner.name;
  is_owner_suspected_ |= std::ranges::any_of(poll_deadlines_, [&](const auto& entry) {
    const auto& [key, deadline] = entry;
    return key.node_name == owner_name && key.generation == generation && now > deadline + kLateRequestTimeout;
  });

  const Duration stall = get_stall_duration();
  const bool is_direct = has_waiting_request && !is_owner_suspected_ && !is_detached_ && stall < kMinPollInterval;
  const PollKind kind = is_direct ? PollKind::direct : PollKind::periodic;
  start_poll(owner_name, generation, has_waiting_request && !is_direct ? PollKind::awaited : kind);
  if (has_waiting_request && !next_owner_name_.empty() && next_owner_name_ != owner_name)
    start_poll(next_owner_name_, generation + 1, kind);
  const bool is_reported = is_owner_suspected_ || late_request_count_ > 0;
  const bool may_have_successor = is_owner_suspected_ || stall > kMinPollInterval + kPollBackoff;
  if (is_reported || may_have_successor)
    start_poll(configuration_.mirror.name, generation + 1, is_reported ? PollKind::report : PollKind::periodic);
  if (may_have_successor) start_poll(configuration_.witness.name, generation + 1, PollKind::periodic);
  start_relayed_polls();
  if (stalled_since_) start_search_if_due(*stalled_since_);
}

Task<bool> OwnerTracker::wait_for_report(std::uint64_t report_count, Instant deadline) {
  while (report_count_ == report_count && !configuration_.is_deleted) {
    start_polls(/*has_waiting_request=*/true);
    if (get_time() >= deadline) co_return false;
    co_await changed_.wait_until(std::min(deadline, get_time() + get_recheck_interval()));
  }
  co_return true;
}

Task<bool> OwnerTracker::is_credential_accepted() {
  const LocateRequest request{.name = configuration_.properties.name, .volume = configuration_.volume};
  const std::array node_names{configuration_.mirror.name, configuration_.witness.name};
  for (const std::string& node_name : node_names) {
    const Result<VolumeStatus> status = co_await transport_.call(node_name, request);
    if (status || status.error().code == ErrorCode::not_found) co_return true;
  }
  co_return false;
}

void OwnerTracker::start_poll(const std::string& node_name, Generation generation, PollKind kind) {
  const auto [entry, is_new] = poll_deadlines_.try_emplace({node_name, generation, kind});
  if (!is_new) return;
  const Instant now = get_time();
  if (node_name == configuration_.owner.name) {
    if (!stalled_since_) stalled_since_ = now;
    if (!unanswered_since_) unanswered_since_ = now;
  }
  entry->second =
      kind == PollKind::direct ? now + kMinPollInterval : poller_.align_deadline(node_name, get_poll_interval());
  scope_.spawn(run_poll(entry->first, entry->second));
}

LocateRequest OwnerTracker::make_poll_request(Generation generation) {
  share_position();
  return {.name = configuration_.properties.name,
          .volume = configuration_.volume,
          .generation = generation,
          .wait_ms = kMinPollInterval / 1ms,
          .observed = observed_.position,
          .observed_mac = observed_.mac};
}

Task<Result<VolumeStatus>> OwnerTracker::send_poll(const PollKey& key, Instant deadline) {
  const LocateRequest request = make_poll_request(key.generation);
  if (key.kind == PollKind::direct) {
    // A handoff is awaited on the connections that carry the I/O, since any other one may need a handshake first.
    const CallOptions options{.channel = next_owner_name_.empty() ? Channel::control : Channel::data};
    co_return co_await transport_.call(key.node_name, request, options);
  }
  VolumePoll poll{.volume = request.volume,
                  .generation = request.generation,
                  .observed = request.observed,
                  .observed_mac = request.observed_mac};
  if (key.kind == PollKind::report)
    poll.report = Target{configuration_.volume, configuration_.mirror.id, configuration_.generation};
  co_return co_await poller_.start_poll(key.node_name, poll, deadline);
}

Task<> OwnerTracker::run_poll(PollKey key, Instant deadline) {
  const std::string& node_name = key.node_name;
  const Instant start_time = get_time();
  const Generation initial_generation = configuration_.generation;
  const Result<VolumeStatus> status = co_await send_poll(key, deadline);

  const std::uint64_t initial_report_count = report_count_;
  if (status && status->configuration.volume == configuration_.volume &&
      locator_.admit_report(status->node, status->banned_nodes)) {
    observe_status(*status);
    failed_nodes_.erase(node_name);
    if (node_name == configuration_.owner.name && !are_large_packets_dropped()) {
      unanswered_since_.reset();
      relay_name_.clear();
    }
    if (status->node.id == configuration_.owner.id && status->configuration.generation == configuration_.generation) {
      record_owner_answer(status->state);
    } else if (status->node.id == configuration_.owner.id && status->node.boot != configuration_.owner.boot) {
      is_owner_suspected_ = true;  // It restarted from a disk that predates its role, so it starts no catch-up.
    }
  } else if (configuration_.generation == initial_generation) {
    if (failed_nodes_.insert(node_name).second) changed_.notify_all();
    is_owner_suspected_ |= node_name == configuration_.owner.name;
  }
  if (report_count_ != initial_report_count) changed_.notify_all();
  const bool is_periodic = key.kind == PollKind::periodic || key.kind == PollKind::report;
  if (configuration_.generation == initial_generation && (is_periodic || report_count_ == initial_report_count)) {
    // Without an answer, the NodePoller backs off.
    const bool is_answered = status || status.error().code == ErrorCode::not_found;
    const bool waits_for_deadline = is_periodic || (key.kind == PollKind::awaited && is_answered);
    co_await sleep_until(waits_for_deadline ? deadline : start_time + kPollBackoff);
  }
  poll_deadlines_.erase(key);
  changed_.notify_all();
}

bool OwnerTracker::are_large_packets_dropped() const {
  return path_prober_.get_verdict(configuration_.owner.name) == PathProber::Verdict::drops_large_packets;
}

void OwnerTracker::start_relayed_polls() {
  const Instant now = get_time();
  const bool is_unresponsive = poller_.is_unresponsive(configuration_.owner.name);
  const bool is_congested = poller_.get_peak_latency() > kLateRequestTimeout;
  if (!is_unresponsive && !is_congested && late_since_ && now - *late_since_ >= kPathProbeDelay)
    path_prober_.start_probe(configuration_.owner.name);
  const bool is_unreachable = is_unresponsive && unanswered_since_ && now - *unanswered_since_ > kRelayDelay;
  if (relay_name_.empty() && !is_unreachable && !are_large_packets_dropped()) return;
  for (const std::string& name : {configuration_.mirror.name, configuration_.witness.name}) {
    if (name != relay_name_ && poller_.is_unresponsive(name)) continue;
    if (name != relay_name_ && !is_unreachable && are_large_packets_dropped()) {
      path_prober_.start_probe(name);
      if (path_prober_.get_verdict(name) != PathProber::Verdict::passes_large_packets) continue;
    }
    if (relayed_poll_start_times_.try_emplace(name, now).second) scope_.spawn(run_relayed_poll(name));
  }
}

Task<> OwnerTracker::run_relayed_poll(std::string relay_name) {
  const Generation initial_generation = configuration_.generation;
  std::shared_ptr<void> slot;
  if (relay_name != relay_name_) slot = co_await poller_.acquire_relay_slot(configuration_.owner.name);
  if (configuration_.generation == initial_generation && unanswered_since_) {
    const Instant start_time = get_time();
    const bool is_owner_answer = co_await poll_through_relay(relay_name);
    // A slot is kept during the pause after a failure, so the polls of a dead owner do not grow with its volumes.
    if (is_owner_answer) slot.reset();
    co_await sleep_until(start_time +
                         (is_owner_answer && late_request_count_ == 0 ? kPollBackoff : get_poll_interval()));
  }
  relayed_poll_start_times_.erase(relay_name);
}

// After a failover, the relay returns the answer of the new owner, which the client has not failed to reach.
Task<bool> OwnerTracker::poll_through_relay(const std::string& relay_name) {
  const Member unreachable_owner = configuration_.owner;
  const Result<VolumeStatus> status =
      co_await transport_.call(relay_name, RelayLocateRequest{make_poll_request(configuration_.generation)});
  if (status) observe_status(*status);
  const bool is_owner_answer = status && locator_.admit_report(status->node, status->banned_nodes) &&
                               status->node == configuration_.owner && status->node == unreachable_owner &&
                               status->configuration.generation == configuration_.generation;
  if (is_owner_answer && unanswered_since_) {
    const auto current = relayed_poll_start_times_.find(relay_name_);
    const bool is_relay_unresponsive =
        current != relayed_poll_start_times_.end() && get_time() - current->second > kRelayDelay;
    if (relay_name_.empty() || is_relay_unresponsive) {
      relay_name_ = relay_name;
      handle_advance_();
    }
    record_owner_answer(status->state);
    changed_.notify_all();
  } else if (relay_name_ == relay_name) {
    relay_name_.clear();
  }
  co_return is_owner_answer;
}

void OwnerTracker::record_owner_answer(LocalState state) {
  // An owner that restarted, or is cut off from its peers, may wait for them indefinitely, so only the mirror can tell
  // whether it still counts.
  is_owner_suspected_ = state == LocalState::catching_up || state == LocalState::recovering;
  if (state != LocalState::attached && state != LocalState::detached) return;
  is_serving_ = state == LocalState::attached;
  is_detached_ = !is_serving_;
  if (is_serving_) serving_time_ = get_time();
  stalled_since_.reset();
  ++report_count_;
}

bool OwnerTracker::has_answering_member() const {
  const bool counts_timeouts = get_stall_duration() >= kFleetSearchDelay;
  return std::ranges::any_of(std::array{Role::owner, Role::mirror, Role::witness}, [&](Role role) {
    const std::string& name = get_member(configuration_, role).name;
    return !failed_nodes_.contains(name) && !(counts_timeouts && poller_.is_unresponsive(name));
  });
}

bool OwnerTracker::needs_sweep(Duration stall, const Locator::HintedSuccessor& hinted) const {
  if (stall < locator_.get_sweep_delay()) return false;
  if (stall >= kOutdatedMemberTimeout + locator_.get_sweep_delay())
    return !has_answering_member() || !hinted.is_cache_current;
  return !has_answering_member() && !hinted.is_cache_current && !hinted.is_fleet_unreachable;
}

void OwnerTracker::record_member_outcome(const std::string& node_name, bool has_record) {
  if (has_record) {
    failed_nodes_.erase(node_name);
  } else {
    failed_nodes_.insert(node_name);
  }
  changed_.notify_all();
}

void OwnerTracker::start_search_if_due(Instant stall_start) {
  const Instant now = get_time();
  const bool are_copies_lost =
      failed_nodes_.contains(configuration_.owner.name) && failed_nodes_.contains(configuration_.mirror.name);
  if (!is_searching_ && now >= next_search_time_ && (are_copies_lost || now - stall_start >= kFleetSearchDelay))
    scope_.spawn(run_search(now - stall_start));
}

Task<> OwnerTracker::run_search(Duration stall) {
  is_searching_ = true;
  next_search_time_ = get_time() + draw_jitter(std::clamp(stall, kFleetSearchDelay, kMaxSearchInterval));
  co_await search_fleet(stall);
  is_searching_ = false;
}

Task<> OwnerTracker::search_fleet(Duration stall) {
  const std::pair initial_progress(configuration_.generation, report_count_);
  const auto is_stalled = [&] { return std::pair(configuration_.generation, report_count_) == initial_progress; };
  const Locator::HintedSuccessor hinted = co_await locator_.look_up_successor(configuration_);
  if (hinted.status) observe_status(*hinted.status);
  // The last member can fail just after the copies.
  while (is_stalled() && !needs_sweep(stall, hinted)) {
    if (!co_await changed_.wait_until(next_search_time_)) co_return;
  }
  if (!is_stalled() || !co_await locator_.wait_for_sweep_turn(next_search_time_)) co_return;
  if (!is_stalled() || !needs_sweep(stall, hinted)) co_return;
  const Result<VolumeStatus> status = co_await locator_.sweep_for_successor(configuration_);
  if (status) {
    observe_status(*status);
  } else if (status.error().code == ErrorCode::not_found) {
    Configuration deletion = configuration_;
    deletion.is_deleted = true;
    replace_configuration(std::move(deletion));
  }
}

}  // namespace fhv
