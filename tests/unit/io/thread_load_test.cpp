#include "io/thread_load.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

constexpr Instant kNow = Instant() + 1h;

TEST(ThreadLoads, WaitsForScarceCpusDoNotMakeAThreadSaturated) {
  EXPECT_DOUBLE_EQ(compute_thread_load(17ms, 3ms, 20ms), 1);
  EXPECT_DOUBLE_EQ(compute_thread_load(8ms, 12ms, 20ms), 0.5);
}

TEST(ThreadLoads, ChoosesTheFirstThreadWithSpareTime) {
  struct TestCase {
    const char* name;
    std::vector<double> loads;
    std::size_t thread_index;
    double task_load;
    std::optional<std::size_t> expected_index;
  };
  const TestCase test_cases[] = {
      {"the first thread suffices", {0.8, 0, 0}, 0, 0.2, std::nullopt},
      {"overloaded", {1, 0.5, 0}, 0, 0.2, 2},
      {"the only task", {1, 0, 0}, 0, 1, std::nullopt},
      {"all are busy", {1, 0.7, 0.6}, 0, 0.2, 2},
      {"all are overloaded", {1, 0.9, 0.9}, 0, 0.2, std::nullopt},
      {"an earlier thread has spare time", {0.7, 0.2, 0.2}, 2, 0.2, 1},
      {"no earlier thread has spare time", {0.5, 0.2, 0}, 1, 0.2, std::nullopt},
  };
  for (const TestCase& test_case : test_cases) {
    ThreadLoads loads(test_case.loads.size());
    for (std::size_t index = 0; index < test_case.loads.size(); ++index)
      loads.record_load(index, test_case.loads[index], kNow);
    EXPECT_EQ(loads.move_task(test_case.thread_index, test_case.task_load, kNow), test_case.expected_index)
        << test_case.name;
  }
}

TEST(ThreadLoads, CountsAMovedTaskAndForgetsTheLoadOfAnIdleThread) {
  ThreadLoads loads(2);
  loads.record_load(0, 1, kNow);
  EXPECT_EQ(loads.move_task(0, 0.3, kNow), 1);
  EXPECT_EQ(loads.move_task(0, 0.3, kNow), std::nullopt);
  EXPECT_EQ(loads.move_task(1, 0.3, kNow), std::nullopt);
  EXPECT_EQ(loads.move_task(1, 0.3, kNow + 1s), 0);
}

}  // namespace
}  // namespace fhv
