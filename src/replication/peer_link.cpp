#include "replication/peer_link.h"

#include "base/log.h"
#include "protocol/peer_messages.h"

namespace fhv {
namespace {

// The window holds what the link delivers in this time. Every request of the pair waits that long on a saturated link,
// including those of a handoff.
constexpr Duration kTargetDeliveryDuration = 500ms;
constexpr std::size_t kMinWindowBytes = 128 * kKiB, kInitialWindowBytes = 512 * kKiB, kMaxWindowBytes = 64 * kMiB;
// Of a larger window that is mostly unused. Other nodes may have filled the link since.
constexpr Duration kWindowLifetime = 5s;
constexpr std::size_t kRequestOverhead = 128;
constexpr Duration kProbeDelay = 200ms;
constexpr Duration kSilenceLifetime = 2min;
// A full link repeats its silences, whereas an outage of any length is a single one.
constexpr Duration kMaxSilenceIncrease = 1s;
// A peer that answers no echo request or probe for this long is paused or unreachable.
constexpr Duration kContactTimeout = 1s;
// Replies then arrive at this interval, however long the queues on the path are.
constexpr Duration kEchoInterval = 125ms;
constexpr Duration kLivenessWatchDuration = 10s;

}  // namespace

PeerLink::QueueEntry::QueueEntry(PeerLink& link, std::size_t byte_count, Signal& admitted)
    : link_(link),
      cost_(byte_count + kRequestOverhead),
      entry_(link.queue_.emplace(link.virtual_time_ + cost_, &admitted)) {}

PeerLink::QueueEntry::~QueueEntry() {
  if (is_admitted())
    link_.virtual_time_ = std::min(link_.virtual_time_ + cost_ / link_.queue_.size() + 1, entry_->first);
  link_.queue_.erase(entry_);
  link_.notify_queue();
}

PeerLink::PeerLink(Transport& transport, std::string node_name)
    : transport_(transport), node_name_(std::move(node_name)), window_bytes_(kInitialWindowBytes) {}

void PeerLink::release_bytes(std::size_t byte_count) {
  FHV_CHECK(byte_count <= reserved_bytes_);
  reserved_bytes_ -= byte_count;
  notify_queue();
}

void PeerLink::notify_queue() {
  if (!queue_.empty() && !is_window_full()) queue_.begin()->second->notify_all();
}

Duration PeerLink::get_longest_silence() const {
  return get_time() < longest_silence_expiry_ ? longest_silence_ : Duration();
}

void PeerLink::record_silence(Duration silence) {
  const Duration longest_silence = get_longest_silence();
  if (std::exchange(has_lost_contact_, false) || silence < longest_silence) return;
  longest_silence_ = std::min(silence, longest_silence + kMaxSilenceIncrease);
  longest_silence_expiry_ = get_time() + kSilenceLifetime;
}

// `delivered_bytes` arrived during delivery_duration_. A burst on an idle link overstates its rate, so the window grows
// to at most twice that.
void PeerLink::adjust_window(std::uint64_t delivered_bytes) {
  const double factor = std::min(2.0, 1.0 * kTargetDeliveryDuration / std::max<Duration>(delivery_duration_, 1us));
  const auto limit = std::clamp(static_cast<std::size_t>(factor * static_cast<double>(delivered_bytes)),
                                kMinWindowBytes, kMaxWindowBytes);
  window_bytes_ = factor < 1 ? std::min(window_bytes_, limit) : std::max(window_bytes_, limit);
  if (2 * limit >= window_bytes_) window_expiry_ = last_delivery_time_ + kWindowLifetime;
}

Task<> PeerLink::track_request(Future<Result<Bytes>> reply, std::size_t byte_count) {
  const Instant send_time = get_time();
  const Position initially_delivered = delivered_;
  if (sent_ == delivered_) {
    silence_start_ = send_time;
    has_lost_contact_ = false;
    largest_request_size_ = 0;
  }
  if (send_time > window_expiry_) window_bytes_ = std::min(window_bytes_, kInitialWindowBytes);
  largest_request_size_ = std::max(largest_request_size_, byte_count);
  const Position position = sent_ += byte_count + kRequestOverhead;
  co_await reply.wait_until(Instant::max());
  if (!is_in_transit(position)) co_return;
  delivered_ = position;
  if (reply.get_value() || !is_connection_failure(reply.get_value().error().code)) {
    last_delivery_time_ = get_time();
    record_silence(last_delivery_time_ - std::exchange(silence_start_, last_delivery_time_));
    delivery_duration_ = last_delivery_time_ - send_time;
    adjust_window(position - initially_delivered);
  }
  notify_queue();
}

void PeerLink::probe_if_silent() {
  if (sent_ == delivered_ || is_in_transit(probe_position_) || get_time() < silence_start_ + kProbeDelay) return;
  std::ignore = start_request(ProbeRequest{});
  probe_position_ = sent_;
}

void PeerLink::watch_liveness() {
  liveness_watch_end_ = get_time() + kLivenessWatchDuration;
  if (liveness_watch_.is_empty()) liveness_watch_.spawn(run_liveness_watch());
}

// TCP can stall for seconds on a link that loses packets, and a firewall can block UDP, so both are used.
Task<> PeerLink::run_liveness_watch() {
  const Instant start_time = get_time();
  for (TaskScope messages; get_time() < liveness_watch_end_; co_await sleep_for(kEchoInterval)) {
    if (get_time() > std::max(start_time, get_last_contact_time()) + kContactTimeout) has_lost_contact_ = true;
    messages.spawn(send_echo_request());
    if (get_time() > last_echo_time_ + 2 * kEchoInterval) messages.spawn(send_control_probe());
  }
}

Task<> PeerLink::send_echo_request() {
  const Future<Done> echo;
  transport_.send_echo_request(node_name_, echo);
  if (co_await echo.wait_for(kLivenessWatchDuration)) last_contact_time_ = last_echo_time_ = get_time();
}

Task<> PeerLink::send_control_probe() {
  if (co_await transport_.call(node_name_, ProbeRequest{})) last_contact_time_ = get_time();
}

}  // namespace fhv
