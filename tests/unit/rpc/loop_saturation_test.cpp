#include "rpc/loop_saturation.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

class LoopSaturationTest : public testing::Test {
 protected:
  // Returns the time for which transfers pause within `duration`.
  Duration run_loop(Duration duration, int idle_percent, bool has_tenants = true) {
    constexpr Duration kInterval = LoopSaturation::kInterval;
    Duration pause_time{};
    for (const Instant end = sample_.time + duration; sample_.time < end;) {
      sample_ = {sample_.time + kInterval, sample_.idle_time + kInterval * idle_percent / 100,
                 sample_.tenant_message_count + has_tenants};
      if (saturation_.should_pause(sample_)) pause_time += kInterval;
    }
    return pause_time;
  }

  LoopSaturation saturation_;
  LoopSaturation::Sample sample_;
};

TEST_F(LoopSaturationTest, TransfersPauseForABurstAndResumeAfterIt) {
  for (int burst_index = 0; burst_index < 3; ++burst_index) {
    EXPECT_EQ(run_loop(1s, 50), 0s);
    EXPECT_EQ(run_loop(200ms, 0), 200ms);
  }
}

TEST_F(LoopSaturationTest, TransfersMaySaturateALoopWithoutTenants) {
  EXPECT_EQ(run_loop(1s, 0, /*has_tenants=*/false), 0s);
}

TEST_F(LoopSaturationTest, LastingSaturationLeavesTransfersMostOfTheTime) {
  EXPECT_EQ(run_loop(LoopSaturation::kMaxPause, 0), LoopSaturation::kMaxPause);
  EXPECT_LE(run_loop(10s, 0), 2s);
}

}  // namespace
}  // namespace fhv
