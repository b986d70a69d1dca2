#include "replication/fair_share.h"

#include <gtest/gtest.h>

#include "io/event_loop.h"

namespace fhv {
namespace {

TEST(NeighbourTracker, ReportsOnlyOtherVolumesAndOnlyForAWhile) {
  EventLoop loop;
  NeighbourTracker tracker;
  constexpr VolumeId kBusy{1}, kQuiet{2};
  tracker.record_request(kBusy);
  tracker.record_request(kBusy);
  EXPECT_FALSE(tracker.has_active_neighbour(kBusy));

  const Instant start = get_time();
  tracker.record_request(kQuiet);
  while (tracker.record_request(kBusy), tracker.has_active_neighbour(kBusy)) ASSERT_LT(get_time() - start, 60s);
  EXPECT_GE(get_time() - start, 100ms);
}

class DeepQueueCounter final : public Scheduler {
 public:
  DeepQueueCounter() { set_current(this); }
  ~DeepQueueCounter() override { set_current(nullptr); }
  Instant get_time() override { return now; }
  std::chrono::system_clock::time_point get_wall_time() override { return {}; }
  std::uint64_t draw_random() override { return 0; }
  void record_deep_queue() override { ++report_count; }

  Instant now;
  int report_count = 0;
};

TEST(NeighbourTracker, ReportsDeepQueueOnlyBesideAnotherDeepQueue) {
  DeepQueueCounter scheduler;
  NeighbourTracker tracker;
  tracker.record_request(VolumeId{1}, 1);
  tracker.record_request(VolumeId{2}, 256);
  tracker.record_request(VolumeId{1}, kDeepQueueCount - 1);
  EXPECT_EQ(scheduler.report_count, 0);
  tracker.record_request(VolumeId{1}, kDeepQueueCount);
  EXPECT_EQ(scheduler.report_count, 1);
  scheduler.now += 1s;
  tracker.record_request(VolumeId{1}, kDeepQueueCount);
  EXPECT_EQ(scheduler.report_count, 1);
}

TEST(SharedWindow, GrowsWithTheShortestCommitTime) {
  SharedWindow window;
  EXPECT_FALSE(window.is_full(4096, 16 * kMiB));
  window.record_commit_time(32ms);
  window.record_commit_time(500ms);
  EXPECT_FALSE(window.is_full(999, 0));
  EXPECT_TRUE(window.is_full(1000, 0));
  window.record_commit_time(1us);
  EXPECT_FALSE(window.is_full(31, kMiB));
  EXPECT_TRUE(window.is_full(32, 0));
  EXPECT_TRUE(window.is_full(2, 2 * kMiB));
}

}  // namespace
}  // namespace fhv
