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
constexpr CallOptions kForwardOptions{Channel::data, Duration::max()};

}  // namespace

SeedStream::SeedStream(Transport& transport, Target target, Member destination, MoveId move, StreamStart start,
                       Signal& progress, const SeedStream* predecessor, bool extends_stall_limit)
    : transport_(transport),
      target_(target),
      destination_(std::move(destination)),
      move_(move),
      progress_(progress),
      backlog_limit_(predecessor != nullptr ? predecessor->backlog_limit_ : kBacklogLimit),
      congested_stall_limit_(predecessor != nullptr && extends_stall_limit ? predecessor->get_next_stall_limit()
                                                                           : kCongestedStallLimit),
      last_progress_(get_time()) {
  ForwardRequest request = make_request();
  request.start = start;
  scope_.spawn(track_request(transport_.start_request(destination_.name, request, kForwardOptions), 0));
}

// Each stall leaves a gap, so a destination whose flushes exceed a fixed limit would never catch up.
Duration SeedStream::get_next_stall_limit() const {
  return has_stalled_early_ ? 2 * congested_stall_limit_ : kCongestedStallLimit;
}

bool SeedStream::is_destination_too_slow() const { return get_next_stall_limit() > kMaxCongestedStallLimit; }

void SeedStream::forward_mutation(const Mutation& mutation) {
  if (is_broken()) return;
  if (backlog_bytes_ == 0) last_progress_ = get_time();
  backlog_bytes_ += get_payload_size(mutation.operations);
  queued_.push_back(mutation);
  if (!std::exchange(is_flush_scheduled_, true)) scope_.spawn(run_flush());
}

void SeedStream::suspend() {
  if (!is_broken()) error_ = Error{ErrorCode::wrong_state};
  queued_.clear();
  progress_.notify_all();
}

bool SeedStream::is_congested(std::size_t pending_bytes) const {
  return !is_broken() && backlog_bytes_ + pending_bytes >
                             std::min(backlog_limit_, is_converging_ ? kConvergingBacklogLimit : kBacklogLimit);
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

Task<Result<EmptyReply>> SeedStream::prepare_destination(Sequence final_sequence, Duration timeout) {
  send_queued();
  ForwardRequest request = make_request();
  request.final_sequence = final_sequence;
  return transport_.call(destination_.name, request, {Channel::data, timeout});
}

ForwardRequest SeedStream::make_request() const {
  return {.target = target_, .boot = destination_.boot, .move = move_};
}

void SeedStream::send_queued() {
  while (!queued_.empty()) {
    ForwardRequest request = make_request();
    std::size_t byte_count = 0;
    for (; !queued_.empty() && byte_count < kBatchBytes; queued_.pop_front()) {
      byte_count += get_payload_size(queued_.front().operations);
      request.mutations.push_back(std::move(queued_.front()));
    }
    request.checksum = compute_checksum(request.mutations);
    scope_.spawn(track_request(transport_.start_request(destination_.name, request, kForwardOptions), byte_count));
  }
}

Task<> SeedStream::run_flush() {
  co_await defer_until_idle();
  is_flush_scheduled_ = false;
  send_queued();
}

// Everything that is written until the next subscription must be pulled, and a periodic one can be 2 s away.
Task<> SeedStream::report_stall() {
  co_await last_reply_.wait_until(Instant::max());
  ForwardRequest request = make_request();
  request.has_stalled = true;
  std::ignore = transport_.start_request(destination_.name, request, kForwardOptions);
}

Task<> SeedStream::track_request(Future<Result<Bytes>> reply, std::size_t byte_count) {
  const Instant send_time = get_time();
  // One large mutation takes long on a slow link even while the destination is healthy.
  const Duration transmission_allowance = 1s * (byte_count / kMiB);
  last_reply_ = reply;
  while (!is_broken()) {
    const Instant check_time = get_time() + kStallCheckInterval;
    if (co_await reply.wait_until(check_time) || is_broken()) break;
    // A pause of this process is no stall of the destination.
    if (get_time() > check_time + kStallCheckInterval) last_progress_ = get_time();
    const Duration stall_limit = (is_congested() ? congested_stall_limit_ : kStallLimit) + transmission_allowance;
    if (get_time() - last_progress_ <= stall_limit) continue;
    error_ = Error{ErrorCode::timeout};
    has_stalled_early_ = get_time() - start_time_ < kEarlyStallWindow;
    backlog_limit_ = kMinBacklogLimit;
    scope_.spawn(report_stall());
  }
  if (!is_broken() && !reply.get_value()) error_ = reply.get_value().error();
  if (is_broken()) queued_.clear();
  last_reply_time_ = get_time() - send_time;
  adjust_backlog_limit(last_reply_time_, byte_count);
  FHV_CHECK(byte_count <= backlog_bytes_);
  backlog_bytes_ -= byte_count;
  last_progress_ = get_time();
  progress_.notify_all();
}

}  // namespace fhv
