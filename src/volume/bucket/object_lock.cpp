// Retentions, legal holds, and the clock that ends a retention (R39).

#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

// The delay of a command or a slice, and the skew of correct clocks, must not accumulate as a lead.
constexpr std::uint64_t kClockToleranceMs = 60'000;
// The lead shrinks as fast as the volume's clock approaches a correct wall clock.
constexpr std::uint64_t kLeadDecayDivisor = 100;

bool is_retained(Bucket& bucket, const Retention& retention, const LockAuthority& authority) {
  if (retention.mode == RetentionMode::none) return false;
  if (retention.mode == RetentionMode::governance && authority.bypasses_governance) return false;
  return get_agreed_time_ms(bucket, authority.sender_unix_ms) < retention.until_unix_ms;
}

}  // namespace

std::uint64_t get_retention_time_ms(Bucket& bucket) {
  const std::uint64_t time_ms = bucket.get_time_ms();
  const FeatureState features = bucket.get_features();
  const std::uint64_t decay_ms = (time_ms - std::min(time_ms, features.clock_lead_time_ms)) / kLeadDecayDivisor;
  return time_ms - std::min(time_ms, features.clock_lead_ms - std::min(features.clock_lead_ms, decay_ms));
}

// A volume's clock starts at its first owner's wall clock, which can be fast.
void limit_retention_time(Bucket& bucket, std::uint64_t unix_ms) {
  if (unix_ms == 0 || get_retention_time_ms(bucket) <= unix_ms + kClockToleranceMs) return;
  FeatureState& features = bucket.edit_features();
  features.clock_lead_time_ms = bucket.get_time_ms();
  features.clock_lead_ms = features.clock_lead_time_ms - unix_ms;
}

std::uint64_t get_agreed_time_ms(Bucket& bucket, std::uint64_t sender_unix_ms) {
  return std::min({get_retention_time_ms(bucket), bucket.get_unix_ms(), sender_unix_ms});
}

bool is_locked(Bucket& bucket, const ObjectInfo& info, const LockAuthority& authority) {
  const std::optional<ObjectLock>& lock = info.attributes.lock;
  return lock && (lock->has_legal_hold.value_or(false) || is_retained(bucket, lock->retention, authority));
}

void apply_default_retention(Bucket& bucket, Attributes& attributes, std::uint64_t sender_unix_ms) {
  const std::optional<LockRules>& rules = bucket.get_versioning().lock;
  if (!rules) return;
  ObjectLock lock = attributes.lock.value_or(ObjectLock{});
  if (lock.retention.mode == RetentionMode::none && rules->default_mode != RetentionMode::none) {
    lock.retention = {rules->default_mode, sender_unix_ms + rules->default_day_count * kDayMs};
    attributes.lock = lock;
  }
  if (lock.retention.mode != RetentionMode::none) limit_retention_time(bucket, sender_unix_ms);
}

Handled<void> change_lock(Bucket& bucket, ObjectInfo& info, const UpdateObject& command) {
  if (!command.retention && !command.has_legal_hold) return {};
  if (!bucket.get_versioning().lock) return std::unexpected(Outcome::lock_disabled);
  ObjectLock lock = info.attributes.lock.value_or(ObjectLock{});
  if (const std::optional<Retention>& next = command.retention) {
    const bool is_extension = next->mode == lock.retention.mode && next->until_unix_ms >= lock.retention.until_unix_ms;
    if (!is_extension && is_retained(bucket, lock.retention, command.authority))
      return std::unexpected(Outcome::object_locked);
    lock.retention = *next;
    limit_retention_time(bucket, command.authority.sender_unix_ms);
  }
  if (command.has_legal_hold) lock.has_legal_hold = command.has_legal_hold;
  info.attributes.lock = lock;
  return {};
}

}  // namespace fhv::bucket
