#include "store/media_errors.h"

namespace fhv::store {
namespace {

constexpr Duration kFailureLifetime = 10min;
constexpr std::size_t kMaxFailureCount = 65536;
// A slow error is not met again for this multiple of its duration. That outlasts the timeout and the repetition of the
// pull that has met it.
constexpr int kSlowErrorPauseFactor = 30;

std::pair<std::uint64_t, std::uint64_t> get_block_bounds(const ReadRequest& request) {
  const std::uint64_t start = request.first_frame * kFrameSize;
  return {start / kBlockSize, (start + request.size - 1) / kBlockSize};
}

template <typename Key, typename Value>
void store_bounded(std::map<Key, Value>& entries, Key key, Value value) {
  if (entries.size() == kMaxFailureCount) entries.clear();
  entries[key] = value;
}

}  // namespace

MediaErrors::Failure MediaErrors::make_failure(Duration duration) {
  const Instant now = get_time();
  return {now, duration < kSlowErrorDuration ? now : now + kSlowErrorPauseFactor * duration};
}

void MediaErrors::record_failed_read(const ReadRequest& request) {
  const auto bounds = get_block_bounds(request);
  if (bounds.second <= bounds.first + 1) store_bounded(failed_blocks_, bounds, get_time());
}

void MediaErrors::record_failed_open(SegmentId segment, Duration duration) {
  store_bounded(failed_opens_, segment, make_failure(duration));
}

void MediaErrors::record_slow_frame(FrameIndex frame, Duration duration) {
  store_bounded(slow_frames_, frame, make_failure(duration));
}

bool MediaErrors::has_failed_open(SegmentId segment) const {
  const auto failure = failed_opens_.find(segment);
  return failure != failed_opens_.end() && get_time() < failure->second.time + kFailureLifetime;
}

bool MediaErrors::covers_failure(const ReadRequest& request) const {
  const auto [first, last] = get_block_bounds(request);
  return has_failed_open(request.segment) ||
         std::any_of(failed_blocks_.lower_bound({first, first}), failed_blocks_.upper_bound({last, last}),
                     [](const auto& entry) { return get_time() < entry.second + kFailureLifetime; });
}

bool MediaErrors::covers_slow_failure(const ReadRequest& request) const {
  const auto is_paused = [](const auto& entry) { return get_time() < entry.second.next_attempt_time; };
  if (const auto open = failed_opens_.find(request.segment); open != failed_opens_.end() && is_paused(*open))
    return true;
  return std::any_of(slow_frames_.lower_bound(request.first_frame),
                     slow_frames_.lower_bound(request.first_frame + request.size / kFrameSize), is_paused);
}

}  // namespace fhv::store
