#include "replication/seed_stream.h"

#include "base/log.h"
#include "io/timeouts.h"
#include "replication/change_checksum.h"

namespace fhv {
namespace {

constexpr std::size_t kBatchBytes = 256 * kKiB;
constexpr std::size_t kBacklogLimit = 8 * kMiB;
constexpr std::size_t kConvergingBacklogLimit = 128 * kKiB;
constexpr std::size_t kMinBacklogLimit = 32 * kKiB;
constexpr Duration kSlowReplyTime = 250ms;
constexpr Duration kStallCheckInterval = 250ms;
// Writers wait during a congested stall, so it is cut short.
constexpr Duration kCongestedStallLimit = 750ms;
constexpr Duration kStallLimit = 15s;
constexpr Duration kEarlyStallWindow = 30s;  // From the start of a stream.
// On a full link, the next delivery may take this many times as long as any recent one.
constexpr int kSilenceFactor = 2;
constexpr Duration kMaxQueueAllowance = 30s;

}  // namespace

SeedStream::SeedStream(PeerLink& link, Target target, BootId destination_boot, MoveId move, StreamStart start,
                       Signal& progress, const SeedStream* predecessor, bool extends_stall_limit)
    : link_(link),
      target_(target),
      destination_boot_(destination_boot),
      move_(move),
      progress_(progress),
      backlog_limit_(predecessor != nullptr ? predecessor->backlog_limit_ : kBacklogLimit),
      congested_stall_limit_(predecessor != nullptr && extends_stall_limit ? predecessor->get_next_stall_limit()
                                                                           : kCongestedStallLimit),
      last_progress_(get_time()) {
  ForwardRequest request = make_request();
  request.start = start;
  start_stall_watch();
  send_request(request, 0, get_time());
}

// Each stall leaves a gap, so a destination whose flushes exceed a fixed limit would never catch up.
Duration SeedStream::get_next_stall_limit() const {
  return has_stalled_early_ ? 2 * congested_stall_limit_ : kCongestedStallLimit;
}

bool SeedStream::is_destination_too_slow() const { return get_next_stall_limit() > kMaxCongestedStallLimit; }

void SeedStream::forward_mutation(const Mutation& mutation) {
  if (is_broken()) return;
  start_stall_watch();
  backlog_bytes_ += get_payload_size(mutation.operations);
  queued_.push_back(mutation);
  if (!std::exchange(is_flush_scheduled_, true)) scope_.spawn(run_flush());
}

void SeedStream::end_stream(Error error) {
  if (!is_broken()) error_ = std::move(error);
  queued_.clear();
  admitted_.notify_all();
  progress_.notify_all();
}

bool SeedStream::is_congested(std::size_t pending_bytes) const {
  std::size_t limit = std::min(backlog_limit_, is_converging_ ? kConvergingBacklogLimit : kBacklogLimit);
  // Mutations that wait for a saturated link get no reply that would lower the limit.
  if (!queued_.empty() && !link_.can_send() && link_.get_delivery_duration() > kSlowReplyTime) limit = kMinBacklogLimit;
  return !is_broken() && backlog_bytes_ + pending_bytes > limit;
}

// All streams to a node share one connection. If writers outpace its link, a limit in bytes alone lets one stream queue
// seconds of data, behind which the others stall and their prepares time out, so that no move converges.
void SeedStream::adjust_backlog_limit(Duration reply_time, std::size_t byte_count) {
  if (reply_time > kSlowReplyTime && backlog_bytes_ > kMinBacklogLimit) {
    backlog_limit_ = std::max(kMinBacklogLimit, std::min(backlog_limit_, backlog_bytes_) / 2);
  } else if (reply_time < kSlowReplyTime / 4) {
    backlog_limit_ = std::min(kBacklogLimit, backlog_limit_ + byte_count);
  }
}

Task<Result<EmptyReply>> SeedStream::prepare_destination(Sequence final_sequence) {
  while (!queued_.empty()) send_batch(get_time());
  ForwardRequest request = make_request();
  request.final_sequence = final_sequence;
  return Transport::decode_reply<EmptyReply>(link_.start_request(request));
}

ForwardRequest SeedStream::make_request() const {
  return {.target = target_, .boot = destination_boot_, .move = move_};
}

void SeedStream::send_request(const ForwardRequest& request, std::size_t byte_count, Instant queue_time) {
  largest_request_size_ = std::max(pending_count_++ > 0 ? largest_request_size_ : 0, byte_count);
  last_reply_ = link_.start_request(request, byte_count);
  last_position_ = link_.get_sent_position();
  scope_.spawn(track_request(last_reply_, byte_count, queue_time));
}

void SeedStream::send_batch(Instant queue_time) {
  ForwardRequest request = make_request();
  std::size_t byte_count = 0;
  for (; !queued_.empty() && byte_count < kBatchBytes; queued_.pop_front()) {
    byte_count += get_payload_size(queued_.front().operations);
    request.mutations.push_back(std::move(queued_.front()));
  }
  request.checksum = compute_checksum(request.mutations);
  send_request(request, byte_count, queue_time);
}

// What waits for the link's window stays in queued_, so a stream that breaks leaves no more in the connection.
Task<> SeedStream::run_flush() {
  co_await defer_until_idle();
  while (!queued_.empty()) {
    const Instant queue_time = get_time();
    if (!link_.can_send()) {
      const std::size_t byte_count =
          std::max(get_payload_size(queued_.front().operations), std::min(backlog_bytes_, kBatchBytes));
      const PeerLink::QueueEntry entry(link_, byte_count, admitted_);
      while (!entry.is_admitted() && !queued_.empty()) co_await admitted_.wait();
    }
    if (!queued_.empty()) send_batch(queue_time);
  }
  is_flush_scheduled_ = false;
}

// Precedes each addition to what the stream waits for.
void SeedStream::start_stall_watch() {
  if (!is_waiting()) last_progress_ = get_time();
  if (stall_watch_.is_empty()) stall_watch_.spawn(run_stall_watch());
}

Task<> SeedStream::run_stall_watch() {
  for (Instant transit_time;;) {  // Until when the latest request was in transit.
    const Instant check_time =
        (get_time() < last_progress_ + kStallCheckInterval ? last_progress_ : get_time()) + kStallCheckInterval;
    co_await sleep_until(check_time);
    if (is_broken() || !is_waiting()) co_return;
    const Instant now = get_time();
    // A pause of this process is no stall of the destination.
    if (now > check_time + kStallCheckInterval) last_progress_ = now;
    if (now < last_progress_ + kStallCheckInterval) continue;
    // One large mutation takes long even while the destination is healthy.
    Duration stall_limit =
        (is_congested() ? congested_stall_limit_ : kStallLimit) + 1s * (largest_request_size_ / kMiB);
    Instant stall_start = std::max(last_progress_, transit_time);
    if (pending_count_ == 0 || link_.is_in_transit(last_position_)) {
      transit_time = now - kStallCheckInterval;
      stall_start = std::max(last_progress_, link_.get_last_delivery_time());
      link_.probe_if_silent();
      link_.watch_liveness();
      // A path that drops large packets has no long silence that ended, and a frozen destination answers nothing.
      if (now <= link_.get_last_contact_time() + stall_limit)
        stall_limit += std::min(kSilenceFactor * link_.get_longest_silence(), kMaxQueueAllowance);
    }
    if (now > stall_start + stall_limit) break;
  }
  end_stream({ErrorCode::timeout});
  has_stalled_early_ = get_time() - start_time_ < kEarlyStallWindow;
  backlog_limit_ = kMinBacklogLimit;
  scope_.spawn(report_stall());
}

// Everything that is written until the next subscription must be pulled, and a periodic one can be 2 s away.
Task<> SeedStream::report_stall() {
  co_await last_reply_.wait_until(Instant::max());
  ForwardRequest request = make_request();
  request.has_stalled = true;
  std::ignore = link_.start_request(request);
}

Task<> SeedStream::track_request(Future<Result<Bytes>> reply, std::size_t byte_count, Instant queue_time) {
  const Instant send_time = get_time();
  co_await reply.wait_until(Instant::max());
  if (!reply.get_value()) end_stream(reply.get_value().error());
  if (is_broken()) co_return;
  last_progress_ = get_time();
  last_reply_time_ = last_progress_ - send_time;
  adjust_backlog_limit(last_progress_ - queue_time, byte_count);
  FHV_CHECK(byte_count <= backlog_bytes_);
  backlog_bytes_ -= byte_count;
  --pending_count_;
  progress_.notify_all();
}

}  // namespace fhv
