#include "rpc/congestion_gate.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "support/manual_scheduler.h"

namespace fhv {
namespace {

// The host answers each echo request after `round_trip_`, or never.
class CongestionGateTest : public testing::Test {
 protected:
  Task<> answer_request(std::string address) {
    ++request_count_;
    const std::optional<Duration> round_trip = round_trip_;
    if (!round_trip) co_return;
    co_await sleep_for(*round_trip);
    gate_.record_round_trip(address, *round_trip);
  }

  Task<Done> pass_gate(std::string address) {
    co_await gate_.wait_for_path(std::move(address));
    co_return Done{};
  }
  Future<Done> start_attempt(std::string address) { return start_task(scope_, pass_gate(std::move(address))); }

  // Two slow attempts start `interval` apart.
  void detect_congestion(std::optional<Duration> round_trip, Duration interval = CongestionGate::kMinDuration) {
    round_trip_ = round_trip;
    scope_.spawn(gate_.watch_attempt("host:1"));
    scheduler_.advance_time(interval);
    scope_.spawn(gate_.watch_attempt("host:1"));
    scheduler_.advance_time(CongestionGate::kSlowAttemptTime + round_trip.value_or(1min));
    ASSERT_EQ(request_count_, 2);
  }

  ManualScheduler scheduler_;
  std::optional<Duration> round_trip_;
  int request_count_ = 0;
  CongestionGate gate_{[this](const std::string& address) { scope_.spawn(answer_request(address)); }};
  TaskScope scope_;
};

TEST_F(CongestionGateTest, SilentHostIsNotGated) {
  detect_congestion(std::nullopt);
  EXPECT_TRUE(start_attempt("host:1").is_ready());
}

TEST_F(CongestionGateTest, BriefStallIsNotGated) {
  detect_congestion(8s, /*interval=*/5s);
  EXPECT_TRUE(start_attempt("host:1").is_ready());
}

TEST_F(CongestionGateTest, StallsWithAConnectionBetweenThemAreNotGated) {
  gate_.record_round_trip("host:1", 8s);
  scheduler_.advance_time(CongestionGate::kMinDuration);
  gate_.record_success("host:2");
  gate_.record_round_trip("host:1", 8s);
  EXPECT_TRUE(start_attempt("host:1").is_ready());
}

TEST_F(CongestionGateTest, HostToWhichAnAttemptCanSucceedIsNotGated) {
  detect_congestion(3s);
  EXPECT_TRUE(start_attempt("host:1").is_ready());
}

TEST_F(CongestionGateTest, AttemptsToAllNodesOfACongestedHostShareFewEchoRequests) {
  detect_congestion(10s);
  const std::array attempts{start_attempt("host:1"), start_attempt("host:2")};
  EXPECT_TRUE(start_attempt("other:1").is_ready());
  scheduler_.advance_time(2min);
  request_count_ = 0;
  scheduler_.advance_time(2min);
  EXPECT_LE(request_count_, 12);
  EXPECT_TRUE(std::ranges::none_of(attempts, &Future<Done>::is_ready));

  round_trip_ = 1ms;
  scheduler_.advance_time(CongestionGate::kMaxCheckInterval + 1ms);
  EXPECT_TRUE(std::ranges::all_of(attempts, &Future<Done>::is_ready));
}

TEST_F(CongestionGateTest, LastReplyOfAnEmptiedQueueCostsOneRoundTrip) {
  detect_congestion(30s);
  round_trip_ = 1ms;
  const Future<Done> attempt = start_attempt("host:1");
  scheduler_.advance_time(1ms);
  EXPECT_TRUE(attempt.is_ready());
}

TEST_F(CongestionGateTest, OpensOnceTheRepliesEnd) {
  detect_congestion(5s);
  round_trip_.reset();
  const Future<Done> attempt = start_attempt("host:1");
  EXPECT_FALSE(attempt.is_ready());
  scheduler_.advance_time(25s);
  EXPECT_TRUE(attempt.is_ready());
}

}  // namespace
}  // namespace fhv
