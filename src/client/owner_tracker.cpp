#include "client/owner_tracker.h"

#include "base/metrics.h"
#include "ownership/shards.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

constexpr Duration kLongPollDuration = 400ms;
constexpr Duration kPollBackoff = 50ms;  // After a poll that failed or brought no progress.
constexpr Duration kRecheckInterval = 100ms;
constexpr Duration kUnresponsiveReportInterval = 200ms;
// A direct poll that is unanswered for this long is repeated through the other members.
constexpr Duration kRelayDelay = kLongPollDuration + 2 * kUnresponsiveTimeout;
constexpr Duration kDirectPollInterval = 2s;  // While a member relays.
constexpr Duration kFleetSearchDelay = 3s;    // Longer than a failover, which the members resolve by themselves.

}  // namespace

void OwnerTracker::observe_status(const VolumeStatus& status) {
  if (status.configuration.volume != configuration_.volume) return;
  if (!locator_.admit_report(status.node, status.banned_nodes)) return;
  const Generation generation = status.configuration.generation;
  // Nodes that have been retired since may have chosen the cached generation by themselves, whatever its number (R21).
  const bool overrides_cache = ban_count_ < locator_.get_ban_count() && is_confirmed_owner(status) &&
                               generation >= observed_position_.generation;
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
  stalled_since_.reset();
  handle_advance_();
  changed_.notify_all();
}

Future<Result<Bytes>> OwnerTracker::start_io(const IoRequest& request, Channel channel) {
  const CallOptions options{channel, Duration::max()};
  if (relay_name_.empty()) return transport_.start_request(configuration_.owner.name, request, options);
  if (get_time() >= next_direct_poll_time_) {
    next_direct_poll_time_ = get_time() + kDirectPollInterval;
    start_poll(configuration_.owner.name, configuration_.generation);
  }
  return transport_.start_request(get_route_name(), RelayIoRequest{request}, options);
}

void OwnerTracker::start_polls() {
  if (configuration_.is_deleted) return;
  const Instant now = get_time();
  const Generation generation = configuration_.generation;
  if (!stalled_since_) stalled_since_ = now;
  const Duration stall = now - *stalled_since_;

  const auto owner_poll = poll_start_times_.find({configuration_.owner.name, generation});
  if (owner_poll != poll_start_times_.end() && now - owner_poll->second > kLongPollDuration + kUnresponsiveTimeout) {
    is_owner_suspected_ = true;
  }
  if (!unanswered_since_) unanswered_since_ = now;
  if (now - *unanswered_since_ > kRelayDelay) {
    start_relayed_poll(configuration_.mirror.name);
    start_relayed_poll(configuration_.witness.name);
  }
  start_poll(configuration_.owner.name, generation);
  if (!next_owner_name_.empty() && next_owner_name_ != configuration_.owner.name) {
    start_poll(next_owner_name_, generation + 1);
  }
  if (is_owner_suspected_ || stall > kLongPollDuration + kRecheckInterval) {
    start_poll(configuration_.mirror.name, generation + 1);
    start_poll(configuration_.witness.name, generation + 1);
  }
  if (is_owner_suspected_ && now >= next_unresponsive_report_time_) scope_.spawn(report_unresponsive_owner());
  const bool are_copies_lost =
      failed_nodes_.contains(configuration_.owner.name) && failed_nodes_.contains(configuration_.mirror.name);
  if ((are_copies_lost || stall >= kFleetSearchDelay) && now >= next_search_time_) scope_.spawn(search_fleet());
}

Task<bool> OwnerTracker::wait_for_report(std::uint64_t report_count, Instant deadline) {
  while (report_count_ == report_count && !configuration_.is_deleted) {
    start_polls();
    if (get_time() >= deadline) co_return false;
    co_await changed_.wait_until(std::min(deadline, get_time() + kRecheckInterval));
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

void OwnerTracker::start_poll(const std::string& node_name, Generation generation) {
  const auto [entry, is_new] = poll_start_times_.try_emplace({node_name, generation}, get_time());
  if (is_new) scope_.spawn(run_poll(entry->first));
}

LocateRequest OwnerTracker::make_poll_request(Generation generation) {
  share_position();
  return {.name = configuration_.properties.name,
          .volume = configuration_.volume,
          .generation = generation,
          .wait_ms = kLongPollDuration / 1ms,
          .observed = observed_position_};
}

Task<> OwnerTracker::run_poll(PollKey key) {
  const auto& [node_name, generation] = key;
  const Generation initial_generation = configuration_.generation;
  // A handoff is awaited on the connections that carry the I/O, since any other one may need a handshake first.
  const bool awaits_handoff = !next_owner_name_.empty() && !is_owner_suspected_ &&
                              (node_name == next_owner_name_ || node_name == configuration_.owner.name);
  const CallOptions options{.channel = awaits_handoff ? Channel::data : Channel::control};
  const Result<VolumeStatus> status = co_await transport_.call(node_name, make_poll_request(generation), options);

  const std::uint64_t initial_report_count = report_count_;
  if (status && status->configuration.volume == configuration_.volume &&
      locator_.admit_report(status->node, status->banned_nodes)) {
    observe_status(*status);
    failed_nodes_.erase(node_name);
    if (node_name == configuration_.owner.name) {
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
  if (report_count_ == initial_report_count && configuration_.generation == initial_generation) {
    co_await sleep_until(poll_start_times_[key] + kPollBackoff);
  }
  poll_start_times_.erase(key);
  changed_.notify_all();
}

void OwnerTracker::start_relayed_poll(const std::string& relay_name) {
  if (relayed_poll_start_times_.try_emplace(relay_name, get_time()).second) scope_.spawn(run_relayed_poll(relay_name));
}

Task<> OwnerTracker::run_relayed_poll(std::string relay_name) {
  const Instant start_time = get_time();
  const Result<VolumeStatus> status =
      co_await transport_.call(relay_name, RelayLocateRequest{make_poll_request(configuration_.generation)});
  if (status) observe_status(*status);
  const bool is_owner_answer = status && locator_.admit_report(status->node, status->banned_nodes) &&
                               status->node == configuration_.owner &&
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
  co_await sleep_until(start_time + (is_owner_answer ? kPollBackoff : kLongPollDuration));
  relayed_poll_start_times_.erase(relay_name);
}

void OwnerTracker::record_owner_answer(LocalState state) {
  // An owner that restarted, or is cut off from its peers, may wait for them indefinitely, so only the mirror can tell
  // whether it still counts.
  is_owner_suspected_ = state == LocalState::catching_up || state == LocalState::recovering;
  if (state != LocalState::attached && state != LocalState::detached) return;
  is_serving_ = state == LocalState::attached;
  if (is_serving_) serving_time_ = get_time();
  stalled_since_.reset();
  ++report_count_;
}

Task<> OwnerTracker::report_unresponsive_owner() {
  static Metric& report_count = get_metric(MetricType::counter, "fhv_client_silence_reports_total",
                                           "Reports of an unresponsive owner sent to a mirror.");
  ++report_count;
  next_unresponsive_report_time_ = get_time() + kUnresponsiveReportInterval;
  const Target target{configuration_.volume, configuration_.mirror.id, configuration_.generation};
  const Result<VolumeStatus> reply =
      co_await transport_.call(configuration_.mirror.name, ReportUnresponsiveRequest{target});
  if (const auto status = reply ? *reply : get_refusal_status(reply.error())) observe_status(*status);
}

Task<> OwnerTracker::search_fleet() {
  static Metric& search_count = get_metric(MetricType::counter, "fhv_client_fleet_searches_total",
                                           "Fleet-wide searches for a volume whose cached members did not lead to it.");
  ++search_count;
  next_search_time_ = Instant::max();
  const Result<VolumeStatus> status = co_await locator_.locate_volume(
      configuration_.properties.name, configuration_.volume, get_root_id(configuration_));
  next_search_time_ = get_time() + draw_jitter(kFleetSearchDelay);
  if (status) {
    observe_status(*status);
  } else if (status.error().code == ErrorCode::not_found) {
    Configuration deletion = configuration_;
    deletion.is_deleted = true;
    replace_configuration(std::move(deletion));
  }
}

}  // namespace fhv
