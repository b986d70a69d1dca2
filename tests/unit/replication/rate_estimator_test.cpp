#include "replication/transfer/rate_estimator.h"

#include <gtest/gtest.h>

#include <random>

#include "support/manual_scheduler.h"

namespace fhv {
namespace {

// A FIFO link that an estimator paces, with a window that bounds the queue.
class PacedLink {
 public:
  struct Measurement {
    double utilization = 0;
    double mean_queue_seconds = 0;
    double capacity_ratio = 0;  // The estimate at the end, over the true value.
  };

  // `noise_probability` is the share of the samples that a stalled receiver inflates by 20 ms.
  Measurement run(double capacity, double seconds, double noise_probability = 0) {
    constexpr double kMaxQueueSeconds = 0.03;
    double byte_count = 0;
    double queue_sum = 0;
    int fragment_count = 0;
    for (const double end = now_ + seconds; now_ < end; ++fragment_count) {
      const auto size = static_cast<double>(estimator_.get_fragment_size());
      const double queue_seconds = std::max(0.0, link_free_time_ - now_);
      link_free_time_ = now_ + queue_seconds + size / capacity;
      const double noise = std::bernoulli_distribution(noise_probability)(random_) ? 0.02 : 0;
      estimator_.add_delivery(
          Instant(Duration(static_cast<std::int64_t>(link_free_time_ * 1e9))),
          {static_cast<std::uint64_t>(size), static_cast<std::uint64_t>((queue_seconds + noise) * 1e6)});
      now_ = std::max(now_ + size / estimator_.get_rate(), link_free_time_ - kMaxQueueSeconds);
      byte_count += size;
      queue_sum += queue_seconds;
    }
    return {byte_count / seconds / capacity, queue_sum / fragment_count, estimator_.get_capacity() / capacity};
  }

  void stay_idle(double seconds) {
    now_ += seconds;
    estimator_.restart_if_idle(Instant(Duration(static_cast<std::int64_t>(now_ * 1e9))));
  }

 private:
  RateEstimator estimator_;
  std::mt19937 random_{1};
  double now_ = 10;
  double link_free_time_ = 0;
};

class RateEstimatorTest : public testing::Test {
 protected:
  ManualScheduler scheduler_;
  PacedLink link_;
};

TEST_F(RateEstimatorTest, FillsALinkOfUnknownRateWithAShortQueue) {
  for (const double capacity : {6.25e6, 12.5e6, 125e6, 3e9}) {
    SCOPED_TRACE(capacity);
    PacedLink link;
    link.run(capacity, 3);
    const PacedLink::Measurement measurement = link.run(capacity, 30);
    EXPECT_GT(measurement.utilization, 0.99);
    EXPECT_LT(measurement.mean_queue_seconds, 0.005);
    EXPECT_NEAR(measurement.capacity_ratio, 1, 0.05);
  }
}

TEST_F(RateEstimatorTest, FillsALinkWithinHalfASecond) {
  link_.run(12.5e6, 0.5);
  EXPECT_GT(link_.run(12.5e6, 0.5).utilization, 0.95);
}

TEST_F(RateEstimatorTest, ForgetsTheCapacityOfAnIdleLink) {
  link_.run(125e6, 3);
  link_.stay_idle(10);
  EXPECT_LT(link_.run(6.25e6, 1).mean_queue_seconds, 0.008);
}

TEST_F(RateEstimatorTest, DoesNotFloodASlowLinkAtTheStart) {
  EXPECT_LT(link_.run(250e3, 2).mean_queue_seconds, 0.015);
  EXPECT_GT(link_.run(250e3, 30).utilization, 0.9);
}

TEST_F(RateEstimatorTest, IgnoresSchedulingNoise) {
  link_.run(12.5e6, 3, 0.3);
  EXPECT_GT(link_.run(12.5e6, 30, 0.3).utilization, 0.92);
}

TEST_F(RateEstimatorTest, KeepsItsRateAfterAQueueAtAnotherNode) {
  link_.run(12.5e6, 10);
  link_.run(12.5e6, 2, 1);
  EXPECT_GT(link_.run(12.5e6, 1).utilization, 0.8);
}

TEST_F(RateEstimatorTest, FollowsAChangeOfTheLinkRate) {
  link_.run(125e6, 10);
  link_.run(12.5e6, 3);
  EXPECT_LT(link_.run(12.5e6, 10).mean_queue_seconds, 0.005);
  link_.run(125e6, 2);
  EXPECT_GT(link_.run(125e6, 10).utilization, 0.92);
}

}  // namespace
}  // namespace fhv
