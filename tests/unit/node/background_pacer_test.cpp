#include "node/roles/background_pacer.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace fhv {
namespace {

class BackgroundPacerTest : public testing::Test {
 protected:
  Task<Result<IoReply>> read_data(std::size_t index, Duration duration) {
    started_indexes_.push_back(index);
    co_await sleep_for(duration);
    co_return IoReply{.data = data_};
  }
  Task<> run_read(std::size_t index, Duration duration) {
    std::ignore = co_await pacer_.run_request(read_data(index, duration));
  }
  void start_reads(std::size_t count, Duration duration = 100us) {
    for (; count > 0; --count) reads_.spawn(run_read(read_count_++, duration));
  }
  void run_tenant(Duration duration) {
    for (const Instant end_time = get_time() + duration; get_time() < end_time; scheduler_.advance_time(1ms))
      neighbours_.record_foreground_request();
  }

  ManualScheduler scheduler_;
  NeighbourTracker neighbours_;
  BackgroundPacer pacer_{neighbours_};
  ByteChain data_{Bytes::allocate_zeroed(kMiB)};
  std::vector<std::size_t> started_indexes_;
  std::size_t read_count_ = 0;
  TaskScope reads_;
};

TEST_F(BackgroundPacerTest, ReadsArePacedOnlyWhileTenantsUseTheNode) {
  start_reads(32);
  scheduler_.advance_time(1ms);
  EXPECT_EQ(started_indexes_.size(), 32);
  run_tenant(1ms);
  start_reads(200);
  run_tenant(1s);
  EXPECT_NEAR(started_indexes_.size(), 32 + 100, 10);
  scheduler_.advance_time(kRecentRequestDuration + 20ms);
  EXPECT_EQ(started_indexes_.size(), read_count_);
  EXPECT_TRUE(std::ranges::is_sorted(started_indexes_));
}

TEST_F(BackgroundPacerTest, ListingThatFindsNothingIsPacedByItsDuration) {
  data_.clear();
  run_tenant(1ms);
  start_reads(200, 1ms);
  run_tenant(1s);
  EXPECT_NEAR(started_indexes_.size(), 100, 10);
}

TEST_F(BackgroundPacerTest, StalledOrCancelledReadDoesNotBlockTheOthers) {
  run_tenant(1ms);
  start_reads(10, 1h);
  run_tenant(15ms);
  EXPECT_EQ(started_indexes_.size(), 2);
  reads_.cancel();
  start_reads(1);
  run_tenant(15ms);
  EXPECT_EQ(started_indexes_.back(), 10);
}

}  // namespace
}  // namespace fhv
