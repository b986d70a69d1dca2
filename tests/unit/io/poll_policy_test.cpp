#include "io/poll_policy.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

class PollPolicyTest : public testing::Test {
 protected:
  void record_waits(int count, Duration duration, bool has_foreground_message = true) {
    for (int index = 0; index < count; ++index) {
      policy_.record_wait(duration);
      if (has_foreground_message) policy_.record_foreground_message(MessageEvent::reply_sent);
    }
  }
  bool is_polling() { return policy_.get_poll_duration(now_ += 1s) > 0s; }

  static inline std::size_t runnable_count = 1;
  Instant now_;
  PollPolicy policy_{32, [] { return runnable_count; }};
};

TEST_F(PollPolicyTest, PollsOnlyWhileEventsFollowEachOtherClosely) {
  EXPECT_FALSE(is_polling());
  record_waits(100, 50us, false);
  EXPECT_FALSE(is_polling());
  for (int request = 0; request < 100; ++request) {
    record_waits(2, 100us);
    record_waits(1, 10ms);
  }
  EXPECT_FALSE(is_polling());
  record_waits(1000, 100us);
  EXPECT_TRUE(is_polling());
  record_waits(5, 10ms);
  EXPECT_FALSE(is_polling());
}

TEST_F(PollPolicyTest, ReportsSpareCpusWithoutAnyMessage) {
  runnable_count = 24;
  EXPECT_FALSE(policy_.has_spare_cpus(now_));
  runnable_count = 1;
  EXPECT_FALSE(policy_.has_spare_cpus(now_ + 9ms));
  EXPECT_TRUE(policy_.has_spare_cpus(now_ + 10ms));
  EXPECT_FALSE(PollPolicy(2, [] { return std::size_t{0}; }).has_spare_cpus(now_));
}

TEST_F(PollPolicyTest, PollsDuringSparseRequestsButNotBetweenThem) {
  for (int request = 0; request < 100; ++request) {
    policy_.record_wait(10ms);
    policy_.record_foreground_message(MessageEvent::request_received);
    policy_.record_foreground_message(MessageEvent::request_sent);
    EXPECT_EQ(is_polling(), request >= 16);
    policy_.record_wait(100us);
    policy_.record_foreground_message(MessageEvent::reply_received);
    policy_.record_foreground_message(MessageEvent::reply_sent);
    EXPECT_FALSE(is_polling());
  }
}

TEST_F(PollPolicyTest, ShortWaitsOfBulkTransferDoNotCausePolling) {
  record_waits(100, 100us);
  record_waits(20, 100us, /*has_foreground_message=*/false);
  EXPECT_FALSE(is_polling());
  for (int request = 0; request < 100; ++request) {
    record_waits(50, 100us, /*has_foreground_message=*/false);
    record_waits(2, 100us);
  }
  EXPECT_FALSE(is_polling());
}

TEST_F(PollPolicyTest, ContinuesAtWaitsThatWouldNotStartIt) {
  record_waits(100, 700us);
  EXPECT_FALSE(is_polling());
  record_waits(100, 100us);
  record_waits(100, 700us);
  EXPECT_TRUE(is_polling());
}

TEST_F(PollPolicyTest, DeepQueueSuspendsPolling) {
  record_waits(100, 100us);
  policy_.record_deep_queue();
  EXPECT_FALSE(is_polling());
  EXPECT_EQ(policy_.get_poll_duration(now_ + 1ms), 0s);
  EXPECT_TRUE(is_polling());
}

TEST_F(PollPolicyTest, NeedsSpareCpus) {
  record_waits(100, 100us);
  runnable_count = 30;
  EXPECT_FALSE(is_polling());
  runnable_count = 1;
  EXPECT_TRUE(is_polling());
  policy_ = PollPolicy(2, [] { return runnable_count; });
  record_waits(100, 100us);
  EXPECT_FALSE(is_polling());
}

}  // namespace
}  // namespace fhv
