#include "support/simulated_network.h"

#include <gtest/gtest.h>

#include <numeric>

namespace fhv {
namespace {

struct EchoRequest {
  static constexpr std::uint16_t kMethod = 1;
  using Reply = std::uint64_t;
  std::uint64_t value = 0;
};

Task<Result<std::uint64_t>> return_value(std::uint64_t value) { co_return value; }

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    dispatcher_.add_handler<EchoRequest>(Identity::Role::tenant, [this](EchoRequest request, const Identity&) {
      received_values_.push_back(request.value);
      return return_value(request.value);
    });
    server_.start_serving(dispatcher_);
  }

  Future<Result<Bytes>> start_echo(std::uint64_t value) {
    const ProcessContext context(client_process_);
    return client_.start_call("server", EchoRequest::kMethod, encode_chain(EchoRequest{value}), {.timeout = 1s});
  }

  // Returns nullopt on success.
  std::optional<ErrorCode> call_echo(std::uint64_t value) {
    const Future<Result<Bytes>> result = start_echo(value);
    EXPECT_TRUE(simulator_.run_until([&] { return result.is_ready(); }, 2s));
    return result.get_value() ? std::nullopt : std::optional(result.get_value().error().code);
  }

  Simulator simulator_{1};
  SimulatedNetwork network_{simulator_, {}};
  Dispatcher dispatcher_;
  std::vector<std::uint64_t> received_values_;
  SimulatedProcess client_process_{simulator_, "client"};
  SimulatedProcess server_process_{simulator_, "server"};
  SimulatedTransport client_{network_, client_process_};
  SimulatedTransport server_{network_, server_process_};
};

TEST_F(SimulatedNetworkTest, KeepsOrderUnderDelays) {
  network_.set_options({.delay_probability = 0.3, .max_delay = 10ms});
  std::vector<std::uint64_t> expected_values(100);
  std::iota(expected_values.begin(), expected_values.end(), 0);
  for (const std::uint64_t value : expected_values) {
    std::ignore = start_echo(value);
    simulator_.run_for(100us);
  }
  simulator_.run_for(1s);
  EXPECT_EQ(received_values_, expected_values);
}

TEST_F(SimulatedNetworkTest, StoppedServerRefusesAtOnce) {
  server_.stop_serving();
  const Instant start_time = simulator_.get_time();
  EXPECT_EQ(call_echo(1), ErrorCode::unreachable);
  EXPECT_LT(simulator_.get_time() - start_time, 1ms);
}

TEST_F(SimulatedNetworkTest, PowerLossSendsNoReset) {
  ASSERT_EQ(call_echo(1), std::nullopt);
  network_.set_powered("server", false);
  server_.stop_serving();
  EXPECT_EQ(call_echo(2), ErrorCode::timeout);
}

TEST_F(SimulatedNetworkTest, AbandonedRequestArrivesAfterAPartition) {
  ASSERT_EQ(call_echo(1), std::nullopt);
  network_.block_link("client", "server");
  EXPECT_EQ(call_echo(2), ErrorCode::timeout);
  client_.disconnect("server");
  EXPECT_EQ(received_values_.size(), 1);
  network_.unblock_link("client", "server");
  simulator_.run_for(1s);
  EXPECT_EQ(received_values_.size(), 2);
}

TEST_F(SimulatedNetworkTest, FreezeCanStopTheClock) {
  const Instant start_time = server_process_.get_time();
  server_process_.freeze(true);
  simulator_.run_for(30s);
  server_process_.resume();
  EXPECT_EQ(server_process_.get_time(), start_time);
}

}  // namespace
}  // namespace fhv
