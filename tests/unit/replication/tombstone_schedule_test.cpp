#include "replication/tombstone_schedule.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

constexpr Duration kRetention = 10min;

// Commits one mutation per second, so that a sequence is also a time. Returns the age of the horizon after two hours.
Duration measure_horizon_age(Duration generation_length, Cause cause) {
  constexpr Sequence kLastSequence = 7200;
  Configuration configuration;
  TombstoneSchedule schedule(kRetention);
  Sequence horizon = 0;
  for (Sequence sequence = 0; sequence < kLastSequence; ++sequence) {
    const Instant now{std::chrono::seconds(sequence)};
    if (std::chrono::seconds(sequence) % generation_length == 0s) {
      if (configuration.history.size() == kHistoryLimit) configuration.history.erase(configuration.history.begin());
      configuration.history.push_back({.start_sequence = sequence, .unix_ms = sequence * 1000, .cause = cause});
      schedule.start_generation(configuration, sequence, horizon, now, sequence * 1000);
    }
    horizon = std::max(horizon, schedule.take_due_horizon(sequence, now).value_or(0));
    if (horizon > 0) EXPECT_GE((sequence - horizon) * 1s, std::min(kRetention, generation_length * 31));
  }
  return (kLastSequence - horizon) * 1s;
}

TEST(TombstoneSchedule, HorizonFollowsAtEveryGenerationLength) {
  for (const Duration length : std::initializer_list<Duration>{1s, 10s, 25s, 30s, 40s, 5min, 9min, 11min, 25min, 3h}) {
    SCOPED_TRACE(length / 1s);
    EXPECT_LE(measure_horizon_age(length, Cause::move), 3 * kRetention);
    EXPECT_LE(measure_horizon_age(length, Cause::failover), 3 * kRetention);
  }
}

TEST(TombstoneSchedule, WaitsForAnInterruptedMoveAndNeverPassesTheCommittedSequence) {
  const Configuration configuration{
      .history = {{.start_sequence = 50}, {.start_sequence = 90, .unix_ms = 700'000, .cause = Cause::restart}}};
  TombstoneSchedule schedule(kRetention);
  schedule.start_generation(configuration, 30, 0, Instant(), 700'000);
  EXPECT_EQ(schedule.take_due_horizon(40, Instant(29s)), std::nullopt);
  EXPECT_EQ(schedule.take_due_horizon(40, Instant(30s)), 40);
}

}  // namespace
}  // namespace fhv
