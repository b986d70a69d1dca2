#include "base/latency_histogram.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

using namespace std::chrono_literals;

TEST(LatencyHistogram, QuantileExceedsTheDurationByAtMostAQuarter) {
  for (std::uint64_t microseconds = 0; microseconds < 3'600'000'000; microseconds += 1 + microseconds / 50) {
    LatencyHistogram histogram;
    histogram.record_duration(microseconds * 1us);
    EXPECT_GT(histogram.get_quantile_us(0.5), microseconds);
    EXPECT_LE(histogram.get_quantile_us(0.5), microseconds + std::max<std::uint64_t>(1, microseconds / 4));
  }
}

TEST(LatencyHistogram, DifferenceHasOnlyLaterDurations) {
  LatencyHistogram histogram;
  histogram.record_duration(1000h);
  const LatencyHistogram earlier = histogram;
  for (int index = 0; index < 99; ++index) histogram.record_duration(100us);
  histogram.record_duration(1ms);
  histogram.subtract_histogram(earlier);
  EXPECT_EQ(histogram.get_count(), 100);
  EXPECT_EQ(histogram.total_ns, 10'900'000);
  EXPECT_EQ(histogram.get_quantile_us(0.99), 112);
  EXPECT_EQ(histogram.get_quantile_us(1), 1024);
}

TEST(LatencyHistogram, ExportsCumulativeBuckets) {
  SharedLatencyHistogram histogram;
  for (const std::chrono::microseconds duration : {127us, 128us, 9'000'000us}) histogram.record_duration(duration);
  std::string text;
  append_histogram_series(text, "h", "a=\"b\"", histogram.take_snapshot());
  for (const char* line : {R"(h_bucket{a="b",le="0.000128"} 1)", R"(h_bucket{a="b",le="0.000256"} 2)",
                           R"(h_bucket{a="b",le="8.388608"} 2)", R"(h_bucket{a="b",le="+Inf"} 3)",
                           R"(h_sum{a="b"} 9.000255)", R"(h_count{a="b"} 3)"}) {
    EXPECT_NE(text.find(std::string(line) + "\n"), std::string::npos) << line << " is not in " << text;
  }
}

}  // namespace
}  // namespace fhv
