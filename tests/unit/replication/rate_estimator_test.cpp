#include "replication/transfer/rate_estimator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "support/manual_scheduler.h"

namespace fhv {
namespace {

Instant convert_to_instant(double seconds) { return Instant(Duration(static_cast<std::int64_t>(seconds * 1e9))); }

struct LinkConditions {
  double hop_count = 0;       // Store-and-forward hops, each of which delays a fragment by its transmission time.
  double jitter_seconds = 0;  // The mean of an exponential delay that lasts for five times as long.
  double lost_share = 0;      // Of a sender's time, through late timers.
  std::size_t sender_count = 1;
};

// A FIFO link that estimators pace, with a window that bounds the queue.
class PacedLink {
 public:
  struct Measurement {
    double utilization = 0;
    double mean_queue_seconds = 0;
    double capacity_ratio = 0;  // The first sender's estimate at the end, over the true value.
  };

  explicit PacedLink(LinkConditions conditions = {}) : conditions_(conditions), senders_(conditions.sender_count) {}

  // `noise_probability` is the share of the samples that a stalled receiver inflates by 20 ms.
  Measurement run(double capacity, double seconds, double noise_probability = 0) {
    constexpr double kMaxQueueSeconds = 0.03;
    double byte_count = 0;
    double queue_sum = 0;
    int fragment_count = 0;
    for (const double end = now_ + seconds; now_ < end; ++fragment_count) {
      Sender& sender = *std::ranges::min_element(senders_, {}, &Sender::next_time);
      now_ = std::max({now_, sender.next_time, link_free_time_ - kMaxQueueSeconds});
      const auto size = static_cast<double>(sender.estimator.get_fragment_size());
      const double queue_seconds = std::max(0.0, link_free_time_ - now_);
      link_free_time_ = now_ + queue_seconds + size / capacity;
      const double noise = std::bernoulli_distribution(noise_probability)(random_) ? 0.02 : 0;
      const double delay = queue_seconds + noise + draw_jitter_seconds() + conditions_.hop_count * size / capacity;
      sender.estimator.add_delivery(convert_to_instant(link_free_time_),
                                    {static_cast<std::uint64_t>(size), static_cast<std::uint64_t>(delay * 1e6)});
      sender.next_time = now_ + size / sender.estimator.get_rate() / (1 - conditions_.lost_share);
      byte_count += size;
      queue_sum += queue_seconds;
    }
    return {byte_count / seconds / capacity, queue_sum / fragment_count,
            senders_.front().estimator.get_capacity() / capacity};
  }

  void stay_idle(double seconds) {
    now_ += seconds;
    for (Sender& sender : senders_) sender.estimator.restart_if_idle(convert_to_instant(now_));
  }
  void keep_one_sender() { senders_.resize(1); }

 private:
  struct Sender {
    RateEstimator estimator;
    double next_time = 0;
  };

  double draw_jitter_seconds() {
    if (now_ >= jitter_end_) {
      jitter_seconds_ = conditions_.jitter_seconds * std::exponential_distribution()(random_);
      jitter_end_ = now_ + 5 * conditions_.jitter_seconds;
    }
    return jitter_seconds_;
  }

  LinkConditions conditions_;
  std::vector<Sender> senders_;
  std::mt19937 random_{1};
  double now_ = 10;
  double link_free_time_ = 0;
  double jitter_seconds_ = 0;
  double jitter_end_ = 0;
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

TEST_F(RateEstimatorTest, FillsALinkWhoseDelayExceedsTheTargetWithoutAQueue) {
  for (const LinkConditions conditions : {LinkConditions{.hop_count = 2},
                                          {.jitter_seconds = 0.002},
                                          {.jitter_seconds = 0.005},
                                          {.lost_share = 0.1},
                                          {.hop_count = 2, .jitter_seconds = 0.003, .lost_share = 0.1}}) {
    for (const double capacity : {1e6, 6.25e6, 125e6}) {
      SCOPED_TRACE(testing::Message() << capacity << " B/s, " << conditions.hop_count << " hops, jitter "
                                      << conditions.jitter_seconds << " s, lost share " << conditions.lost_share);
      PacedLink link(conditions);
      link.run(capacity, 10);
      const PacedLink::Measurement measurement = link.run(capacity, 20);
      EXPECT_GT(measurement.utilization, 0.85);
      EXPECT_LT(measurement.mean_queue_seconds, 0.015);
    }
  }
}

TEST_F(RateEstimatorTest, KeepsTheQueueOfASharedLinkShort) {
  PacedLink link({.hop_count = 2, .sender_count = 6});
  link.run(12.5e6, 3);
  const PacedLink::Measurement measurement = link.run(12.5e6, 60);
  EXPECT_GT(measurement.utilization, 0.95);
  EXPECT_LT(measurement.mean_queue_seconds, 0.008);
  link.keep_one_sender();
  link.run(12.5e6, 2);
  EXPECT_GT(link.run(12.5e6, 1).utilization, 0.9);
}

TEST_F(RateEstimatorTest, LengthensFragmentsThatCauseNoQueue) {
  RateEstimator estimator;
  double now = 10;
  const auto deliver_slowly = [&](std::uint64_t delay_us) {
    for (int index = 0; index < 1000; ++index)
      estimator.add_delivery(convert_to_instant(now += 0.01), {1000, delay_us});
  };
  deliver_slowly(0);
  EXPECT_GT(estimator.get_fragment_size(), 8000U);
  deliver_slowly(20'000);
  EXPECT_LT(estimator.get_fragment_size(), 1500U);
}

TEST_F(RateEstimatorTest, SlowsDownWhenManyFragmentsAreRetransmitted) {
  RateEstimator estimator;
  double now = 10;
  while (estimator.get_capacity() < 5e6) {
    now += static_cast<double>(estimator.get_fragment_size()) / estimator.get_rate();
    estimator.add_delivery(convert_to_instant(now), {estimator.get_fragment_size(), 0});
  }
  for (std::uint64_t index = 0; index < 100; ++index) {
    estimator.add_delivery(convert_to_instant(now += 0.01), {4000, index % 2 * 200'000});
  }
  EXPECT_LT(estimator.get_capacity(), 800e3);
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
