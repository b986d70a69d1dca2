#include "replication/transfer/link_pacer.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace fhv {
namespace {

constexpr std::size_t kFragmentBytes = RateEstimator::kInitialRate / 1000;  // The rate stays without delay samples.

Task<> send_fragments(LinkPacer& pacer, TransferFlow flow, int& count) {
  for (;; ++count) co_await pacer.acquire(flow, kFragmentBytes);
}

class LinkPacerTest : public testing::Test {
 protected:
  ManualScheduler scheduler_;
  std::uint64_t foreground_bytes_ = 0;
  LinkPacer pacer_{[this] { return foreground_bytes_; }};
  int first_count_ = 0;
  int second_count_ = 0;
  TaskScope scope_;
};

TEST_F(LinkPacerTest, SharesTheLinkByRemainingBytes) {
  scope_.spawn(send_fragments(pacer_, {1, 3 * kGiB}, first_count_));
  scope_.spawn(send_fragments(pacer_, {2, kGiB}, second_count_));
  scheduler_.advance_time(1s);
  EXPECT_NEAR(first_count_, 750, 10);
  EXPECT_NEAR(second_count_, 250, 10);
}

TEST_F(LinkPacerTest, PrefersARepair) {
  scope_.spawn(send_fragments(pacer_, {1, kGiB}, first_count_));
  scope_.spawn(send_fragments(pacer_, {2, kMiB, true}, second_count_));
  scheduler_.advance_time(1s);
  EXPECT_GT(second_count_, 10 * first_count_);
}

TEST_F(LinkPacerTest, YieldsToABurstButIsNotStarved) {
  scope_.spawn(send_fragments(pacer_, {1, kGiB}, first_count_));
  scheduler_.advance_time(1s);
  foreground_bytes_ += 50 * kFragmentBytes;
  first_count_ = 0;
  scheduler_.advance_time(50ms);
  EXPECT_EQ(first_count_, 0);
  for (int millisecond = 0; millisecond < 4000; ++millisecond) {
    if (millisecond == 2000) first_count_ = 0;
    foreground_bytes_ += kFragmentBytes;
    scheduler_.advance_time(1ms);
  }
  EXPECT_NEAR(first_count_, 800, 40);
}

TEST_F(LinkPacerTest, GivesTheShareOfAHeldFlowToOthers) {
  scope_.spawn(send_fragments(pacer_, {1, kGiB}, first_count_));
  scope_.spawn(send_fragments(pacer_, {2, kGiB}, second_count_));
  scheduler_.advance_time(1s);
  pacer_.hold_flow(1, 40ms);
  first_count_ = second_count_ = 0;
  scheduler_.advance_time(39ms);
  EXPECT_EQ(first_count_, 0);
  EXPECT_NEAR(second_count_, 39, 1);
}

}  // namespace
}  // namespace fhv
