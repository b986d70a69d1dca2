#include "ownership/recorder.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

// `members` has one letter each for the owner, the mirror and the witness.
HistoryEntry make_entry(Generation generation, Cause cause, std::string_view members, Sequence start_sequence = 0) {
  return {.generation = generation,
          .start_sequence = start_sequence,
          .cause = cause,
          .owner = {members[0]},
          .mirror = {members[1]},
          .witness = {members[2]}};
}

TEST(NeedsRecorder, HoldsUntilAPairThatReplacedACopyHasServed) {
  const HistoryEntry failover = make_entry(2, Cause::failover, "acb", 5);
  const struct {
    const char* name;
    std::vector<HistoryEntry> successors;
    bool expected;
  } test_cases[] = {
      {"creation", {}, false},
      {"restart", {make_entry(2, Cause::restart, "bac")}, false},
      {"failover to the witness", {failover}, true},
      {"failover to a spare", {make_entry(2, Cause::failover, "adc")}, false},
      {"failover to the host of the witness", {make_entry(2, Cause::failover, "adb")}, true},
      {"mirror moves, with a new witness", {make_entry(2, Cause::move, "ade")}, true},
      {"mirror moves to the witness", {make_entry(2, Cause::move, "acb")}, true},
      {"owner moves to the witness", {make_entry(2, Cause::move, "cba")}, false},
      {"move to another node", {make_entry(2, Cause::move, "dbc")}, false},
      {"no write since the failover", {failover, make_entry(3, Cause::witness_change, "acd", 5)}, true},
      {"write since the failover", {failover, make_entry(3, Cause::recovery, "cab", 6)}, false},
      {"trimmed history", {make_entry(40, Cause::restart, "abc", 6)}, true},
  };
  for (const auto& test_case : test_cases) {
    Configuration configuration{.history = {make_entry(1, Cause::create, "abc")}};
    std::ranges::copy(test_case.successors, std::back_inserter(configuration.history));
    configuration.owner.name = configuration.history.back().owner;
    configuration.mirror.name = configuration.history.back().mirror;
    EXPECT_EQ(needs_recorder(configuration), test_case.expected) << test_case.name;
  }
}

}  // namespace
}  // namespace fhv
