#include "rpc/echo_pacer.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace fhv {
namespace {

class EchoPacerTest : public testing::Test {
 protected:
  // Offers 20 requests a second.
  int count_admitted_requests(const std::string& address, Duration duration) {
    int count = 0;
    for (const Instant end_time = get_time() + duration; get_time() < end_time; scheduler_.advance_time(50ms))
      count += pacer_.admit_request(address, {}) ? 1 : 0;
    return count;
  }

  ManualScheduler scheduler_;
  EchoPacer pacer_;
};

TEST_F(EchoPacerTest, OnlyTheAddressOfALateReplyIsPacedUntilTheRepliesEnd) {
  pacer_.record_reply("host:1", 6s, false);
  EXPECT_EQ(count_admitted_requests("host:1", 6s), 3);
  EXPECT_EQ(count_admitted_requests("host:2", 6s), 120);
  EXPECT_EQ(count_admitted_requests("host:1", 1s), 20);
}

TEST_F(EchoPacerTest, PromptReplyEndsThePacing) {
  pacer_.record_reply("host:1", 6s, false);
  pacer_.record_reply("host:1", 1s, true);
  EXPECT_EQ(count_admitted_requests("host:1", 1s), 20);
}

TEST_F(EchoPacerTest, WithheldRequestSharesTheNextReplyIfThatIsTimely) {
  pacer_.record_reply("host:1", 3s, true);
  ASSERT_TRUE(pacer_.admit_request("host:1", {}));
  for (const bool is_timely : {true, false}) {
    const Future<Done> answer;
    ASSERT_FALSE(pacer_.admit_request("host:1", answer));
    pacer_.record_reply("host:1", 3s, is_timely);
    EXPECT_EQ(answer.is_ready(), is_timely);
  }
}

}  // namespace
}  // namespace fhv
