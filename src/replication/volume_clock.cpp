#include "replication/volume_clock.h"

#include "base/codec.h"
#include "replication/owner_transaction.h"
#include "volume/kind_traits.h"

namespace fhv {
namespace {

constexpr int kSlewDivisor = 100;
constexpr std::uint64_t kStoreIntervalMs = 1000;

struct StoredClock {
  std::uint64_t time_ms = 0;
};

std::string make_clock_key() { return {kReservedKeyPrefix, 'c'}; }

// Returns 0 if the volume has none.
std::uint64_t load_time_ms(Transaction& transaction) {
  const std::optional<Bytes> value = transaction.get_value(make_clock_key());
  return value ? decode<StoredClock>(*value).value_or(StoredClock{}).time_ms : 0;
}

}  // namespace

std::uint64_t VolumeClock::get_time_ms() const {
  return time_ == 0s ? 0 : (time_ + (get_time() - reading_time_)) / 1ms;
}

void VolumeClock::set_time_ms(std::uint64_t time_ms) {
  if (time_ms == 0) return;
  time_ = std::chrono::milliseconds(time_ms);
  reading_time_ = get_time();
}

std::uint64_t VolumeClock::read_time_ms(OwnerTransaction& transaction) {
  const Duration wall_time(transaction.get_unix_nanoseconds());
  if (time_ == 0s) {
    const std::uint64_t stored_ms = load_time_ms(transaction);
    if (transaction.get_error()) return wall_time / 1ms;
    const VolumeProperties& properties = transaction.get_properties();
    const bool uses_creator_clock = get_kind_traits(properties.kind).has_dated_deadlines;
    const std::chrono::milliseconds min_time(uses_creator_clock ? properties.created_unix_ms : 0);
    time_ = stored_ms != 0 ? std::chrono::milliseconds(stored_ms) : std::max<Duration>(wall_time, min_time);
    reading_time_ = get_time();
  }
  const Instant now = get_time();
  const Duration elapsed = now - std::exchange(reading_time_, now);
  time_ = std::clamp(wall_time, time_ + elapsed - elapsed / kSlewDivisor, time_ + elapsed + elapsed / kSlewDivisor);
  return time_ / 1ms;
}

void VolumeClock::store_time(OwnerTransaction& transaction) {
  const std::uint64_t time_ms = transaction.get_volume_time_ms();
  const auto is_due = [&] { return time_ms - stored_time_ms_ >= kStoreIntervalMs; };  // Also if it is earlier.
  if (!is_due()) return;
  // A transaction can be discarded, so only a read shows what is stored.
  stored_time_ms_ = load_time_ms(transaction);
  if (is_due()) transaction.put_value(make_clock_key(), encode(StoredClock{time_ms}));
}

void VolumeClock::update_stored_time(OwnerTransaction& transaction) {
  if (load_time_ms(transaction) != 0) store_time(transaction);
}

}  // namespace fhv
