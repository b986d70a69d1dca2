#include "replication/recent_writes.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

constexpr auto kAdmit = RecentWrites::Verdict::admit, kRefuse = RecentWrites::Verdict::refuse;

constexpr Generation kGeneration = 5;
constexpr Sequence kStartSequence = 100;
constexpr ConnectionId kFirst{1}, kSecond{2};

class RecentWritesTest : public testing::Test {
 protected:
  RecentWrites::Verdict submit_write(const WriteBase& base, std::uint64_t start, std::uint64_t end) {
    const RecentWrites::Verdict verdict = writes.admit_mutation(base, {{0, start, end}}, last_sequence + 1, now);
    last_sequence += verdict == kAdmit;
    return verdict;
  }
  WriteBase make_current_base(ConnectionId connection, std::uint32_t refusal_count = 0) const {
    return {connection, {kGeneration, last_sequence}, refusal_count};
  }

  RecentWrites writes{{kGeneration, kStartSequence}};
  Sequence last_sequence = kStartSequence;
  Instant now;
};

TEST_F(RecentWritesTest, RefusesOnlyAnOverlapWithAnotherConnectionsLaterWrite) {
  const WriteBase old_base = make_current_base(kFirst);
  ASSERT_EQ(submit_write(make_current_base(kSecond), 10, 20), kAdmit);
  EXPECT_EQ(submit_write(old_base, 19, 30), kRefuse);
  EXPECT_EQ(submit_write(old_base, 0, 11), kRefuse);
  EXPECT_EQ(submit_write(old_base, 0, 10), kAdmit);
  EXPECT_EQ(submit_write(old_base, 20, 30), kAdmit);
  EXPECT_EQ(submit_write(old_base, 20, 30), kAdmit);
  EXPECT_EQ(submit_write(make_current_base(kFirst), 10, 20), kAdmit);
}

TEST_F(RecentWritesTest, RefusesABaseThatPrecedesAnotherConnectionsForgottenWrite) {
  const WriteBase old_base = make_current_base(kFirst);
  for (std::size_t count = 0; count < 2 * RecentWrites::kMaxRangeCount; ++count) {
    ASSERT_EQ(submit_write(old_base, 0, 1), kAdmit);
  }
  EXPECT_EQ(writes.advance_base(old_base, last_sequence), last_sequence);
  ASSERT_EQ(submit_write(make_current_base(kSecond), 10, 20), kAdmit);
  EXPECT_EQ(writes.advance_base(old_base, last_sequence), 0);
  const WriteBase later_base = make_current_base(kFirst);
  for (std::size_t count = 0; count < RecentWrites::kMaxRangeCount; ++count) {
    ASSERT_EQ(submit_write(later_base, 0, 1), kAdmit);
  }
  EXPECT_EQ(submit_write(old_base, 10, 20), kRefuse);
}

TEST_F(RecentWritesTest, AcceptsAnEarlierGenerationsBaseOnlyIfItCoversThePredecessor) {
  EXPECT_EQ(submit_write({kFirst, {kGeneration - 1, kStartSequence - 1}}, 0, 1), kRefuse);
  EXPECT_EQ(submit_write({kFirst, {kGeneration - 2, kStartSequence}}, 0, 1), kRefuse);
  EXPECT_EQ(submit_write({kFirst, {kGeneration - 1, kStartSequence}}, 0, 1), kAdmit);
  // The predecessor logged this sequence and lost it.
  EXPECT_EQ(submit_write({kSecond, {kGeneration - 1, kStartSequence + 1}}, 0, 1), kRefuse);
}

TEST_F(RecentWritesTest, WritersThatArrivedBeforeABaseDoNotConflictWithIt) {
  const Sequence first_sequence = last_sequence + 1;
  ASSERT_EQ(submit_write(make_current_base(kFirst), 0, 1), kAdmit);
  const HistoryPosition refusal{kGeneration, last_sequence};
  for (std::uint64_t connection = 2; connection < 10; ++connection) {
    EXPECT_EQ(submit_write({ConnectionId{connection}, refusal, 1, first_sequence}, 0, 1), kAdmit);
  }
}

TEST_F(RecentWritesTest, ABaseDoesNotAdvancePastTheArrivalOfARefusedWrite) {
  WriteBase closed_base = make_current_base(kFirst);
  ASSERT_EQ(submit_write({kSecond, {kGeneration - 2, 0}}, 0, 1), kRefuse);
  const WriteBase resent_base{kSecond, {kGeneration, last_sequence}, 1, last_sequence + 1};
  ASSERT_EQ(submit_write(closed_base, 10, 11), kAdmit);
  closed_base.position.sequence = std::max(kStartSequence, writes.advance_base(closed_base, last_sequence));
  ASSERT_EQ(submit_write(resent_base, 0, 1), kAdmit);
  EXPECT_EQ(submit_write(closed_base, 0, 1), kRefuse);
}

TEST_F(RecentWritesTest, WritesThatTheSameGatewayHadSentDoNotConflict) {
  const auto make_base = [](ConnectionId connection, std::uint64_t gateway, std::uint64_t number) {
    return WriteBase{connection, {kGeneration, kStartSequence}, 0, 0, ClientId{gateway}, number, number};
  };
  ASSERT_EQ(submit_write(make_base(kFirst, 1, 7), 0, 1), kAdmit);
  EXPECT_EQ(submit_write(make_base(kSecond, 1, 6), 0, 1), kRefuse);
  EXPECT_EQ(submit_write(make_base(kSecond, 2, 8), 0, 1), kRefuse);
  EXPECT_EQ(submit_write(make_base(kSecond, 1, 8), 0, 1), kAdmit);
}

TEST_F(RecentWritesTest, ASlowWriterIsAdmittedWhileAFastOneOverwritesTheSameRange) {
  WriteBase slow_base = make_current_base(kFirst);
  while (true) {
    for (const Instant arrival = now + 1s; now < arrival; now += 1ms) submit_write(make_current_base(kSecond), 0, 1);
    if (submit_write(slow_base, 0, 1) == kAdmit) break;
    slow_base = make_current_base(kFirst, slow_base.refusal_count + 1);
    ASSERT_LT(slow_base.refusal_count, 16);
  }
  EXPECT_EQ(submit_write(make_current_base(kSecond), 0, 1), kAdmit);
}

TEST_F(RecentWritesTest, AReservationEndsWithTheFirstOverwriteAfterItsDeadline) {
  WriteBase base = make_current_base(kFirst, 2);
  ASSERT_EQ(submit_write(make_current_base(kSecond), 0, 1), kAdmit);
  ASSERT_EQ(submit_write(base, 0, 1), kRefuse);
  base = make_current_base(kFirst);
  EXPECT_EQ(submit_write(make_current_base(kSecond), 1, 2), kAdmit);
  ASSERT_EQ(submit_write(make_current_base(kSecond), 0, 1), RecentWrites::Verdict::wait);
  now = writes.get_reservation_deadline();
  ASSERT_EQ(submit_write(make_current_base(kSecond), 0, 1), kAdmit);
  EXPECT_EQ(submit_write(base, 0, 1), kRefuse);
}

TEST_F(RecentWritesTest, ManySlowWritesAreAdmittedWhileAFastWriterFillsTheList) {
  std::map<std::uint64_t, WriteBase> slow_writes;
  for (std::uint64_t offset = 1; offset <= 1500; ++offset) slow_writes[offset] = make_current_base(kFirst);
  for (int attempt_count = 1; !slow_writes.empty(); ++attempt_count) {
    ASSERT_LE(attempt_count, 5);
    for (std::size_t count = 0; count <= RecentWrites::kMaxRangeCount; ++count)
      ASSERT_EQ(submit_write(make_current_base(kSecond), 0, 1), kAdmit);
    for (const auto& [offset, base] : std::exchange(slow_writes, {})) {
      if (submit_write(base, offset, offset + 1) != kAdmit)
        slow_writes[offset] = make_current_base(kFirst, base.refusal_count + 1);
    }
  }
}

}  // namespace
}  // namespace fhv
