#include "store/write_admission.h"

#include "base/metrics.h"

namespace fhv::store {
namespace {

constexpr Duration kRetryInterval = 1ms;
constexpr Duration kStarvedRetryInterval = 10ms;
constexpr Duration kAttemptLifetime = 500ms;
constexpr int kBurstsPerTick = 10;
// The record and the padding that a write adds to the log, roughly.
constexpr std::uint64_t kWriteOverhead = 512;
// While a large write waits for room, the other volumes share this fraction of the writable bytes.
constexpr std::uint64_t kOvertakingDivisor = 16;
// Garbage that has not been freed after this long, because it is pinned or unreadable, no longer counts as room.
constexpr Duration kCollectionTimeout = 20s;

Duration record_delay(Duration delay) {
  static Metric& delays = get_metric(MetricType::counter, "fhv_store_write_delays_total",
                                     "Times that a volume's writes waited for garbage collection.");
  ++delays;
  return delay;
}

}  // namespace

void WriteAdmission::WaitingWrite::record_attempt(VolumeId attempted_volume, std::uint64_t attempted_bytes) {
  if (!is_waiting()) *this = {attempted_volume, 0, get_time()};
  if (attempted_volume != volume) return;
  byte_count = attempted_bytes;
  expiry_time = get_time() + kAttemptLifetime;
}

Duration WriteAdmission::admit_write(VolumeId volume, std::uint64_t byte_count) {
  const Space space = get_space();
  const std::uint64_t writable_bytes = space.writable_bytes;
  if (byte_count > std::max(space.overwrite_bytes, space.overdraft_bytes)) {
    starved_write_.record_attempt(volume, byte_count);
    return kStarvedRetryInterval;
  }
  if (starved_write_.volume == volume) starved_write_ = {};
  if (byte_count > space.overwrite_bytes) return {};
  if (!space.is_tight() && byte_count <= writable_bytes && !blocked_write_.is_waiting()) {
    if (!next_start_times_.empty()) next_start_times_.clear();
    return {};
  }

  const Instant now = get_time();
  Instant& next_start_time = next_start_times_[volume];
  if (next_start_time > now) return record_delay(std::max(next_start_time - now, kRetryInterval));
  const bool is_overtaking = blocked_write_.is_waiting() && blocked_write_.volume != volume;
  const std::uint64_t awaited_bytes = is_overtaking ? blocked_write_.byte_count : 0;
  const std::uint64_t bytes_per_tick =
      std::max(subtract_saturating(writable_bytes, awaited_bytes), writable_bytes / kOvertakingDivisor);
  if (byte_count > bytes_per_tick) {
    blocked_write_.record_attempt(volume, byte_count);
    checkpointer_.record_space_demand(blocked_write_.byte_count);
    return record_delay(kRetryInterval);
  }
  if (!is_overtaking) blocked_write_ = {};
  checkpointer_.record_space_demand(awaited_bytes);
  const Duration tick = checkpointer_.get_tick_interval();
  const Duration cost = tick * (byte_count + kWriteOverhead) / (bytes_per_tick + kWriteOverhead);
  next_start_time = std::max(next_start_time, now - tick / kBurstsPerTick) + cost;
  return {};
}

StoreUsage WriteAdmission::get_usage() {
  const Space space = get_space();
  const Duration starved_time = starved_write_.is_waiting() ? get_time() - starved_write_.start_time : Duration();
  return {.capacity_bytes = space.capacity_bytes,
          .free_bytes = space.growth_bytes,
          .sync_stall = std::max(components_.streams.get_log().get_sync_stall(), starved_time),
          .overwrite_bytes = space.overwrite_bytes,
          .is_reserve_exhausted = space.is_reserve_exhausted,
          .tail_bytes = components_.index.get_segment_usage().get_tail_bytes()};
}

Space WriteAdmission::get_space() {
  if (const std::uint64_t count = components_.files.get_retired_count();
      std::exchange(retired_count_, count) != count) {
    blocked_write_.start_time = get_time();
    is_collection_stalled_ = false;
  }
  is_collection_stalled_ |= blocked_write_.is_waiting() && get_time() > blocked_write_.start_time + kCollectionTimeout;
  Space space = components_.files.get_space();
  if (is_collection_stalled_) space.exclude_garbage();
  return space;
}

}  // namespace fhv::store
