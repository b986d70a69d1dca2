#include "ownership/successor.h"

#include <gtest/gtest.h>

#include "ownership/acceptor.h"

namespace fhv {
namespace {

const Member kOwner{{1}, {11}, "n1"};
const Member kMirror{{2}, {12}, "n2"};
const Member kWitness{{3}, {13}, "n3"};
const Member kSpare{{4}, {14}, "n4"};

Record make_record() {
  return {
      {.volume = {9}, .generation = 7, .owner = kOwner, .mirror = kMirror, .witness = kWitness, .start_sequence = 5}};
}

std::string describe_members(const std::optional<Configuration>& configuration) {
  if (!configuration) return "none";
  return fmt::format("{} {} {} from {}", configuration->owner.name, configuration->mirror.name,
                     configuration->witness.name, configuration->start_sequence);
}

CopyReport make_report(Sequence last_sequence, Sequence complete_through) {
  return {last_sequence, complete_through, last_sequence};
}

TEST(Acceptor, RefusesBallotsBelowItsPromise) {
  Record record = make_record();
  const Ballot recovery = make_recovery_ballot(record, {}, kMirror);
  ASSERT_TRUE(promise_ballot(record, recovery));
  EXPECT_TRUE(is_sealed(record));
  EXPECT_FALSE(accept_vote(record, {kHandoffBallot, {}}));
  EXPECT_FALSE(record.vote.has_value());
  EXPECT_TRUE(accept_vote(record, {recovery, {}}));
  EXPECT_GT(make_recovery_ballot(record, {}, kOwner), recovery);
}

TEST(Acceptor, StillAcceptsTheHandoffAfterASeal) {
  Record record = make_record();
  seal_record(record);
  EXPECT_TRUE(is_sealed(record));
  EXPECT_TRUE(accept_vote(record, {kHandoffBallot, {}}));
}

TEST(Acceptor, CutsATailAtTheStartOfItsOwnSuccessor) {
  Configuration later{.generation = 9, .start_sequence = 30};
  later.history = {{.generation = 8, .start_sequence = 12}, {.generation = 9, .start_sequence = 30}};
  EXPECT_EQ(find_decided_sequence(make_record().configuration, later), 12);
  later.history.erase(later.history.begin());
  EXPECT_EQ(find_decided_sequence(make_record().configuration, later), 5);
}

TEST(RecoverySuccessor, NamesAnOwnerThatHoldsEveryAcknowledgedWrite) {
  struct TestCase {
    const char* name;
    RecoveryInput input;
    const char* expected;
  };
  const RecoveryCandidate complete_mirror{kMirror, make_report(9, 9)};
  const RecoveryCandidate incomplete_mirror{kMirror, make_report(9, 0)};
  const TestCase test_cases[] = {
      {"both copies answer", {complete_mirror, 0, {{kOwner, make_report(9, 9)}}}, "n1 n2 n3 from 9"},
      {"owner has an old disk", {complete_mirror, 0, {{kOwner, make_report(6, 6)}}}, "n2 n1 n3 from 9"},
      {"owner is unresponsive", {complete_mirror, 0, {}, kWitness}, "n2 n3 n1 from 9"},
      {"witness is full", {complete_mirror, 0, {}, kWitness, kSpare}, "n2 n4 n3 from 9"},
      {"witness has a new disk", {complete_mirror, 0, {}, kWitness, Member{{5}, {15}, "n3"}}, "n2 n3 n1 from 9"},
      {"proposer has an old disk", {complete_mirror, 12, {}, kWitness}, "none"},
      {"proposer is incomplete", {incomplete_mirror, 0, {}, kWitness}, "none"},
      {"witness has the base",
       {incomplete_mirror, 0, {}, kWitness, {}, {{kWitness, make_report(5, 5)}}},
       "n3 n2 n1 from 9"},
  };
  for (const TestCase& test_case : test_cases) {
    EXPECT_EQ(describe_members(draft_recovery_successor(make_record(), test_case.input)), test_case.expected)
        << test_case.name;
  }
}

TEST(RecoverySuccessor, KeepsTheEntryForTheTailOfACopyThatMissedManyGenerationsWhichListedIt) {
  Record record = make_record();
  finish_successor(record.configuration, {});
  const Configuration mirror_record = record.configuration;
  for (std::size_t index = 0; index < 2 * kHistoryLimit; ++index) {
    const RecoveryInput input{.proposer = {kOwner, make_report(9, 9)}, .spare = index % 2 == 0 ? kSpare : kMirror};
    record.configuration = draft_recovery_successor(record, input).value();
    finish_successor(record.configuration, {});
    EXPECT_EQ(find_decided_sequence(mirror_record, record.configuration), 9) << "successor " << index;
  }
  EXPECT_EQ(record.configuration.history.size(), kHistoryLimit);
}

// Chooses `count` successors, each after one mutation. Both copies have restarted if `is_restart`.
void advance_record(Record& record, std::size_t count, bool is_restart, Sequence mirror_complete_through) {
  for (std::size_t index = 0; index < count; ++index) {
    const Sequence sequence = record.configuration.start_sequence + 1;
    RecoveryInput input{.proposer = {record.configuration.owner, make_report(sequence, sequence)}};
    input.other_copy = {record.configuration.mirror, make_report(sequence, mirror_complete_through)};
    input.proposer.member.boot.value += is_restart ? 1 : 0;
    input.other_copy->member.boot.value += is_restart ? 1 : 0;
    record.configuration = draft_recovery_successor(record, input).value();
    finish_successor(record.configuration, {});
  }
}

TEST(BranchPoints, ProveTheLineageOfANeededCopyAfterAnyNumberOfGenerations) {
  Record record = make_record();
  record.configuration.backfill_sources = {kSpare};
  const Configuration source_record = record.configuration;
  advance_record(record, 2 * kHistoryLimit, false, 0);
  EXPECT_EQ(record.configuration.branch_points.size(), 1);
  advance_record(record, 2 * kHistoryLimit, true, 0);
  EXPECT_LE(6, find_divergence_limit(source_record, record.configuration));
}

TEST(BranchPoints, CondemnACopyWhoseLineageIsNoLongerKnown) {
  Record record = make_record();
  const Configuration old_record = record.configuration;
  advance_record(record, 2, true, 0);
  EXPECT_LE(6, find_divergence_limit(old_record, record.configuration));
  EXPECT_GT(7, find_divergence_limit(old_record, record.configuration));
  advance_record(record, 2 * kHistoryLimit, true, 0);
  EXPECT_EQ(record.configuration.branch_points.size(), kHistoryLimit);
  EXPECT_GT(6, find_divergence_limit(old_record, record.configuration));
  EXPECT_LE(old_record.start_sequence, find_divergence_limit(old_record, record.configuration));
}

TEST(BranchPoints, CondemnACopyWhoseOwnGenerationStartedOnAForgottenBranch) {
  Record forgotten = make_record();
  advance_record(forgotten, 2, false, 0);
  Record record = make_record();
  record.configuration.generation += 2;
  advance_record(record, 1, true, 0);
  advance_record(record, 2 * kHistoryLimit, false, 0);
  EXPECT_GT(forgotten.configuration.start_sequence,
            find_divergence_limit(forgotten.configuration, record.configuration));
}

TEST(BranchPoints, CondemnACopyOfAForgottenBranchThatTheHistoryNoLongerShows) {
  Record forgotten = make_record();
  advance_record(forgotten, 3, false, 0);
  Record record = make_record();
  advance_record(record, 1, true, 0);
  const Sequence common_sequence = record.configuration.start_sequence;
  advance_record(record, 3, false, 0);
  advance_record(record, 8, true, 0);
  advance_record(record, 2 * kHistoryLimit, false, 0);
  EXPECT_EQ(find_divergence_limit(forgotten.configuration, record.configuration), common_sequence);
}

TEST(BranchPoints, AreNotAssumedToBeCompleteIfAnEarlierVersionOmittedThem) {
  Record record = make_record();
  const Configuration old_record = record.configuration;
  advance_record(record, 2 * kHistoryLimit, false, 0);
  EXPECT_LE(7, find_divergence_limit(old_record, record.configuration));
  record.configuration.branch_points.clear();
  EXPECT_GT(7, find_divergence_limit(old_record, record.configuration));
  advance_record(record, 1, false, 0);
  EXPECT_GT(7, find_divergence_limit(old_record, record.configuration));
}

TEST(MoveSuccessor, ReplacesTheSource) {
  struct TestCase {
    const char* name;
    MovePlan plan;
    Member destination;
    const char* expected;
  };
  const TestCase test_cases[] = {
      {"owner moves", {.source = kOwner.id}, kSpare, "n4 n2 n3 from 9"},
      {"mirror moves", {.source = kMirror.id}, kSpare, "n1 n4 n3 from 9"},
      {"owner moves to the witness", {.source = kOwner.id}, kWitness, "n3 n2 n1 from 9"},
      {"source is no longer a copy", {.source = kWitness.id}, kSpare, "n1 n4 n3 from 9"},
      {"former owner returns", {.source = kMirror.id, .makes_owner = true}, kWitness, "n3 n1 n2 from 9"},
  };
  for (const TestCase& test_case : test_cases) {
    Configuration successor = draft_successor(make_record(), 9);
    apply_move(successor, test_case.plan, test_case.destination, true);
    EXPECT_EQ(describe_members(successor), test_case.expected) << test_case.name;
    EXPECT_TRUE(successor.backfill_sources.empty()) << test_case.name;
  }
}

TEST(MoveSuccessor, EndsADetachUnlessThePlanKeepsIt) {
  for (const bool keeps_detached : {false, true}) {
    Record record = make_record();
    record.is_detached = true;
    Configuration successor = draft_successor(record, 9);
    apply_move(successor, {.source = kOwner.id, .keeps_detached = keeps_detached}, kSpare, true);
    EXPECT_EQ(successor.is_detached, keeps_detached);
  }
}

TEST(MoveSuccessor, KeepsTheOldOwnerAsASourceForAnIncompleteMirror) {
  Configuration successor = draft_successor(make_record(), 9);
  apply_move(successor, {.source = kOwner.id}, kSpare, false);
  EXPECT_EQ(successor.backfill_sources, std::vector{kOwner});
}

}  // namespace
}  // namespace fhv
