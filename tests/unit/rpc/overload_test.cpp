// What a process sends and serves while its peer is slow or absent.

#include <thread>

#include "base/metrics.h"
#include "rpc/query_limiter.h"
#include "rpc_fixture.h"

namespace fhv {
namespace {

struct BusyRequest {
  static constexpr std::uint16_t kMethod = 3;
  using Reply = EchoReply;
  static bool is_query() { return true; }
  std::uint32_t busy_ms = 0;
};

class Overload : public RpcTest {
 protected:
  using Calls = std::vector<Future<Result<Bytes>>>;

  void SetUp() override {
    dispatcher_.add_handler<BusyRequest>(Identity::Role::tenant,
                                         [this](BusyRequest request, const Identity&) { return serve_query(request); });
    ASSERT_TRUE(call_echo(*transport_));
  }

  Task<Result<EchoReply>> serve_query(BusyRequest request) {
    ++served_count_;
    std::this_thread::sleep_for(request.busy_ms * 1ms);
    while (withholds_replies_) co_await sleep_for(1ms);
    co_return EchoReply{};
  }

  Calls start_queries(int count, Duration timeout, BusyRequest request = {}) {
    Calls calls(count);
    for (auto& call : calls) call = transport_->start_request("n0", request, {.timeout = timeout});
    return calls;
  }

  // Returns the number of successes.
  std::size_t wait_for_calls(const Calls& calls) {
    run_until([&] { return std::ranges::all_of(calls, &Future<Result<Bytes>>::is_ready); });
    return std::ranges::count_if(calls, [](const auto& call) { return call.get_value().has_value(); });
  }

  int served_count_ = 0;
  bool withholds_replies_ = false;
};

TEST_F(Overload, QueriesBeyondTheWindowWaitAndSucceed) { EXPECT_EQ(wait_for_calls(start_queries(1000, 30s)), 1000); }

TEST_F(Overload, UnansweredQueriesStopFurtherQueriesButNoOtherCall) {
  withholds_replies_ = true;
  for (int round = 0; round < 10; ++round) EXPECT_EQ(wait_for_calls(start_queries(2, 50ms)), 0);
  EXPECT_TRUE(call_echo(*transport_));
  EXPECT_LE(served_count_, QueryLimiter::kWindowSize / QueryLimiter::kOverdueQueryCost + 1);
  withholds_replies_ = false;
  EXPECT_EQ(wait_for_calls(start_queries(100, 30s)), 100);
}

TEST_F(Overload, ServerDropsExpiredQueriesButRunsEveryOtherExpiredCall) {
  const Calls queries = start_queries(20, 100ms, {.busy_ms = 50});
  for (int count = 0; count < 20; ++count)
    std::ignore = transport_->start_request("n0", EchoRequest{}, {.timeout = 1ns});
  EXPECT_EQ(wait_for_calls(start_queries(1, 30s)), 1);
  EXPECT_LT(served_count_, 6);
  EXPECT_EQ(finished_count_, 21);
}

TEST_F(Overload, OtherCallsOvertakeQueuedQueries) {
  const Calls queries = start_queries(QueryLimiter::kWindowSize, 30s, {.busy_ms = 20});
  EXPECT_TRUE(call_echo(*transport_));
  EXPECT_LT(served_count_, QueryLimiter::kWindowSize);
  EXPECT_EQ(wait_for_calls(queries), queries.size());
}

TEST_F(Overload, RefusedConnectionsBackOffAcrossDisconnectsAndNeverHideARestart) {
  server_.reset();
  const Metric& attempt_count = get_metric(MetricType::counter, "fhv_rpc_connection_attempts_total", "");
  const std::int64_t initial_count = attempt_count;
  for (const Instant end_time = get_time() + 1s; get_time() < end_time; transport_->disconnect("n0"))
    EXPECT_FALSE(call_echo(*transport_));
  EXPECT_LT(attempt_count - initial_count, 120);
  server_ = start_rpc_server(directory_, inventory_.nodes.front().address, dispatcher_).value();
  EXPECT_TRUE(call_echo(*transport_));
}

}  // namespace
}  // namespace fhv
