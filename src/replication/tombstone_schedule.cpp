#include "replication/tombstone_schedule.h"

#include <algorithm>
#include <span>
#include <utility>

namespace fhv {
namespace {

// The destination of an interrupted move has this fraction of the retention to subscribe again. It may have missed
// deletions long ago, and a higher horizon would discard its whole copy.
constexpr int kResubscriptionDivisor = 20;

// Returns the start of the last generation that is older than `retention`. A full history no longer has the entry that
// will reach that age, so its oldest entry counts as expired.
Sequence find_expired_sequence(const std::vector<HistoryEntry>& history, Duration retention, std::uint64_t unix_ms) {
  Sequence sequence = history.size() >= kHistoryLimit ? history.front().start_sequence : Sequence{};
  for (const HistoryEntry& entry : history) {
    if (entry.unix_ms + retention / 1ms > unix_ms) break;
    sequence = entry.start_sequence;
  }
  return sequence;
}

// A volume has one move at a time, and refuses a swap during it.
bool may_have_interrupted_move(const HistoryEntry& generation) {
  return generation.cause != Cause::move && generation.cause != Cause::swap;
}

// True if the latest generations were so short that a wait in each of them might never end.
bool has_short_generations(const std::vector<HistoryEntry>& history, Duration retention, std::uint64_t unix_ms) {
  if (history.size() <= kResubscriptionDivisor) return false;
  const auto latest = std::span(history).last(kResubscriptionDivisor + 1);
  return latest.front().unix_ms + retention / 1ms >= unix_ms && std::ranges::all_of(latest, may_have_interrupted_move);
}

}  // namespace

void TombstoneSchedule::start_generation(const Configuration& configuration, Sequence applied, Sequence horizon,
                                         Instant now, std::uint64_t unix_ms) {
  const Sequence expired = find_expired_sequence(configuration.history, retention_, unix_ms);
  if (expired <= horizon) {
    next_horizon_ = applied;
    next_time_ = now + retention_;
  } else {
    next_horizon_ = expired;
    const bool must_wait = may_have_interrupted_move(configuration.history.back()) &&
                           !has_short_generations(configuration.history, retention_, unix_ms);
    next_time_ = must_wait ? now + retention_ / kResubscriptionDivisor : now;
  }
}

std::optional<Sequence> TombstoneSchedule::take_due_horizon(Sequence committed, Instant now) {
  if (now < next_time_) return std::nullopt;
  next_time_ = now + retention_;
  return std::min(std::exchange(next_horizon_, committed), committed);
}

}  // namespace fhv
