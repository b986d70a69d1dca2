#include "replication/transfer/merge_window.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/manual_scheduler.h"

namespace fhv {
namespace {

constexpr std::size_t kMergeBytes = 256 * kKiB;

// A FIFO disk that the windows of `node_count` nodes keep supplied with merges.
class SharedDisk {
 public:
  SharedDisk(int node_count, Duration service_time, Duration fixed_latency)
      : service_time_(service_time), fixed_latency_(fixed_latency), windows_(node_count) {
    for (MergeWindow& window : windows_) scope_.spawn(submit_merges(window));
  }

  int merge_count = 0;
  Duration total_queue_time{};

 private:
  Task<> submit_merges(MergeWindow& window) {
    while (true) {
      co_await window.wait_for_space();
      scope_.spawn(run_merge(window));
    }
  }

  Task<> run_merge(MergeWindow& window) {
    const MergeWindow::Merge merge(window, kMergeBytes);
    free_time_ = std::max(free_time_, get_time()) + service_time_;
    const Duration queue_time = free_time_ - get_time();
    co_await sleep_until(free_time_ + fixed_latency_);
    ++merge_count;
    total_queue_time += queue_time;
  }

  Duration service_time_;
  Duration fixed_latency_;
  Instant free_time_;
  std::deque<MergeWindow> windows_;
  TaskScope scope_;
};

TEST(MergeWindow, KeepsADiskBusyWithAShortQueue) {
  for (const auto& [node_count, fixed_latency] : {std::pair{1, 0ms}, {1, 100ms}, {20, 0ms}}) {
    SCOPED_TRACE(testing::Message() << node_count << " nodes, " << fixed_latency.count() << " ms");
    ManualScheduler scheduler;
    SharedDisk disk(node_count, 500us, fixed_latency);
    scheduler.advance_time(3s);
    disk.merge_count = 0;
    disk.total_queue_time = {};
    scheduler.advance_time(5s);
    EXPECT_GT(disk.merge_count, 9500);
    EXPECT_LT(disk.total_queue_time / disk.merge_count, 70ms);
  }
}

}  // namespace
}  // namespace fhv
