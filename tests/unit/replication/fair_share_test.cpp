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
