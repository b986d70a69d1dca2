// How a drain's planners spread its end over the hosts, in the fluid model.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "drain_model.h"

namespace fhv {
namespace {

class DrainTail : public testing::Test {
 protected:
  DrainModelResult run_drain() {
    const DrainModelResult result = run_drain_model(options);
    fmt::print(
        "{:.1f} s for a limit of {:.1f} s; tail {:.3f}; discarded {:.3f}; {} redirects; estimate's error {:.3f}\n",
        result.seconds, result.limit_seconds, result.tail_share, result.discarded_share, result.redirect_count,
        result.estimate_error);
    return result;
  }

  // The senders are fast, since no planner can change their loads.
  DrainModelOptions options{.host_count = 40, .rack_count = 10, .copy_count = 1800, .sender_factor = 2};
};

TEST_F(DrainTail, UnequalHostsFinishTogetherWithoutDiscardingData) {
  const DrainModelResult result = run_drain();
  EXPECT_LT(result.seconds, 1.08 * result.limit_seconds);
  EXPECT_LT(result.tail_share, 0.03);
  EXPECT_LT(result.discarded_share, 0.005);
  EXPECT_LT(result.redirect_count, options.copy_count / 8);
}

TEST_F(DrainTail, SlowHostsDoNotDelayTheEnd) {
  options.slow_host_count = 3;
  options.slows_sending = false;
  for (const double factor : {1.0 / 3, 0.1}) {
    options.slow_host_factor = factor;
    const DrainModelResult result = run_drain();
    EXPECT_LT(result.seconds, 1.12 * result.limit_seconds) << factor;
    EXPECT_LT(result.tail_share, 0.05) << factor;
    EXPECT_LT(result.estimate_error, 0.08) << factor;
  }
}

TEST_F(DrainTail, SlowSourcesDoNotCauseRepeatedRedirects) {
  options.sender_factor = 1;
  options.slow_host_count = 2;
  options.slow_host_factor = 0.1;
  const DrainModelResult result = run_drain();
  EXPECT_LT(result.seconds, 2 * result.limit_seconds);
  EXPECT_LE(result.max_volume_redirect_count, 5);
}

}  // namespace
}  // namespace fhv
