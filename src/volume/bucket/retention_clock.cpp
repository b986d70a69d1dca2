// The clocks that start and end retentions and the ages of lifecycle rules (R39, journal/decisions/period-starts.md).

#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

// The delay of a command or a slice, and the skew of correct clocks, must not accumulate as a correction.
constexpr std::uint64_t kClockToleranceMs = 60'000;
// A correction shrinks as fast as the volume's clock approaches a correct wall clock.
constexpr std::uint64_t kCorrectionDecayDivisor = 100;

std::uint64_t subtract_saturating(std::uint64_t left, std::uint64_t right) { return left - std::min(left, right); }

bool is_ahead(std::uint64_t time_ms, std::uint64_t reference_ms) {
  return subtract_saturating(time_ms, reference_ms) > kClockToleranceMs;
}

void set_retention_time(Bucket& bucket, std::uint64_t unix_ms) {
  FeatureState& features = bucket.edit_features();
  features.clock_lead_time_ms = bucket.get_time_ms();
  features.clock_lead_ms = subtract_saturating(features.clock_lead_time_ms, unix_ms);
  features.clock_lag_ms = subtract_saturating(unix_ms, features.clock_lead_time_ms);
}

}  // namespace

std::uint64_t get_retention_time_ms(Bucket& bucket) {
  const std::uint64_t time_ms = bucket.get_time_ms();
  const FeatureState features = bucket.get_features();
  const std::uint64_t decay_ms = subtract_saturating(time_ms, features.clock_lead_time_ms) / kCorrectionDecayDivisor;
  return subtract_saturating(time_ms + subtract_saturating(features.clock_lag_ms, decay_ms),
                             subtract_saturating(features.clock_lead_ms, decay_ms));
}

void compare_clocks(Bucket& bucket, std::uint64_t sender_unix_ms, bool sets_retention) {
  bucket.sender_unix_ms = sender_unix_ms;
  bool& is_confirmed = bucket.get_state().is_clock_confirmed;
  // A wrong correction postpones every period, so only a retention is reason enough to doubt a confirmed clock.
  if (sender_unix_ms == 0 || (is_confirmed && !sets_retention)) return;
  // The volume's clock starts at its first owner's wall clock, so those two can share one error.
  const bool is_sender_decisive = sets_retention && !is_confirmed &&
                                  !is_ahead(bucket.get_transaction().get_properties().created_unix_ms, sender_unix_ms);
  const std::uint64_t limit_ms = is_sender_decisive ? sender_unix_ms : std::max(sender_unix_ms, bucket.get_unix_ms());
  if (is_ahead(get_retention_time_ms(bucket), limit_ms)) set_retention_time(bucket, limit_ms);
  is_confirmed = is_confirmed || !is_ahead(get_retention_time_ms(bucket), sender_unix_ms);
}

void adopt_retention_time(Bucket& bucket, std::uint64_t donor_unix_ms) {
  if (donor_unix_ms == 0) return;
  const std::uint64_t time_ms = get_retention_time_ms(bucket);
  // A range without keys has no period that a step forward could shorten.
  const bool is_slow = bucket.get_range().bounds.is_empty() && is_ahead(donor_unix_ms, time_ms);
  if (is_slow || is_ahead(time_ms, donor_unix_ms)) set_retention_time(bucket, donor_unix_ms);
  if (is_slow) bucket.get_state().is_clock_confirmed = false;
}

// The age ends only once the retention clock has advanced by its length, and that clock cannot jump.
std::uint64_t get_age_start_ms(Bucket& bucket, std::uint64_t unix_ms) {
  const std::uint64_t retention_ms = get_retention_time_ms(bucket);
  const std::uint64_t limit_ms = std::max(retention_ms, bucket.sender_unix_ms);
  const bool is_owner_fast = bucket.sender_unix_ms != 0 && is_ahead(unix_ms, limit_ms);
  return is_owner_fast ? limit_ms : std::max(unix_ms, retention_ms);
}

std::uint64_t get_median_time_ms(Bucket& bucket, std::uint64_t sender_unix_ms) {
  const auto [earlier_ms, later_ms] = std::minmax({get_retention_time_ms(bucket), bucket.get_unix_ms()});
  return std::clamp(sender_unix_ms, earlier_ms, later_ms);
}

std::uint64_t get_agreed_time_ms(Bucket& bucket, std::uint64_t sender_unix_ms) {
  return std::min({get_retention_time_ms(bucket), bucket.get_unix_ms(), sender_unix_ms});
}

}  // namespace fhv::bucket
