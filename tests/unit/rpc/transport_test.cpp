#include "base/metrics.h"
#include "rpc/frame.h"
#include "unit/rpc/rpc_fixture.h"

namespace fhv {
namespace {

// The parameter selects TLS.
class TransportTest : public RpcTest, public testing::WithParamInterface<bool> {
 protected:
  TransportTest() {
    inventory_.encrypt_loopback = GetParam();
    EXPECT_TRUE(save_inventory(directory_, inventory_));
  }
};

Bytes make_pattern(std::size_t size, std::size_t seed) {
  Bytes bytes = Bytes::allocate(size);
  for (std::size_t offset = 0; offset < size; ++offset) bytes.mutable_data()[offset] = (offset + seed) % 251;
  return bytes;
}

TEST_P(TransportTest, DeliversCallsInOrderAndMatchesReplies) {
  ByteChain sent;
  std::vector<Task<Result<EchoReply>>> calls;
  for (std::uint32_t index = 0; index < 1000; ++index) {
    sent.push_back(make_pattern(index == 500 ? 40 * kMiB : index * 7919 % 40'000, index));
    calls.push_back(transport_->call("n0", EchoRequest{sent.back(), index % 3}, {.timeout = 60s}));
  }
  const auto replies = loop_.run(await_all(std::move(calls)));
  EXPECT_TRUE(received_ == sent);
  for (std::size_t index = 0; index < sent.size(); ++index) {
    ASSERT_TRUE(replies[index]) << replies[index].error().message;
    ASSERT_TRUE(replies[index]->data == sent[index]) << index;
  }
}

TEST_P(TransportTest, WakeupIsOneFrameWithoutAReply) {
  const auto measure_bytes = [&](bool sends_wakeup) {
    run_for(1ms);
    const std::uint64_t initial_bytes = get_thread_foreground_traffic().received_bytes;
    if (sends_wakeup) transport_->send_wakeup("n0");
    EXPECT_TRUE(call_echo(*transport_, {}, {Channel::data}));
    return get_thread_foreground_traffic().received_bytes - initial_bytes;
  };
  measure_bytes(true);  // Opens the connection.
  const std::uint64_t call_bytes = measure_bytes(false);
  const std::uint64_t initial_bytes = get_thread_foreground_traffic().sent_bytes;
  make_frame({}, {});
  const std::uint64_t empty_frame_bytes = get_thread_foreground_traffic().sent_bytes - initial_bytes;
  EXPECT_EQ(measure_bytes(true), call_bytes + empty_frame_bytes);
}

TEST_P(TransportTest, CarriesErrorDetail) {
  const auto reply = loop_.run(transport_->call("n0", RefuseRequest{Bytes::copy_from("record")}));
  EXPECT_EQ(reply.error().code, ErrorCode::stale_generation);
  EXPECT_EQ(reply.error().detail.view(), "record");
}

TEST_P(TransportTest, TimeoutFailsOnlyItsOwnCall) {
  auto unlimited = transport_->call("n0", EchoRequest{Bytes::copy_from("a"), 300}, {.timeout = Duration::max()});
  EXPECT_EQ(call_echo(*transport_, {.delay_ms = 60'000}, {.timeout = 20ms}).error().code, ErrorCode::timeout);
  EXPECT_EQ(loop_.run(std::move(unlimited)).value().data.view(), "a");
}

TEST_P(TransportTest, CrashIsUnknownThenUnreachableThenRecoversAtANewAddress) {
  auto interrupted = transport_->call("n0", EchoRequest{.delay_ms = 60'000}, {.timeout = Duration::max()});
  run_until([this] { return !received_.empty(); });
  server_.reset();
  EXPECT_EQ(loop_.run(std::move(interrupted)).error().code, ErrorCode::unknown);
  EXPECT_EQ(call_echo(*transport_).error().code, ErrorCode::unreachable);
  start_server();
  EXPECT_TRUE(call_echo(*transport_));
}

TEST_P(TransportTest, HandlerFinishesAfterDisconnect) {
  auto interrupted = transport_->call("n0", EchoRequest{.delay_ms = 100});
  run_until([this] { return !received_.empty(); });
  transport_->disconnect("n0");
  EXPECT_EQ(loop_.run(std::move(interrupted)).error().code, ErrorCode::unknown);
  run_until([this] { return finished_count_ == 1; });
}

TEST_P(TransportTest, CallFailedBeforeTheHandshakeIsNeverSent) {
  auto abandoned = transport_->call("n0", EchoRequest{Bytes::copy_from("abandoned")});
  transport_->disconnect("n0");
  EXPECT_EQ(loop_.run(std::move(abandoned)).error().code, ErrorCode::unreachable);
  ASSERT_TRUE(call_echo(*transport_));
  EXPECT_EQ(received_.size(), 1);
}

TEST_P(TransportTest, OversizedRequestAndReplyFailWithoutClosingTheConnection) {
  auto other = transport_->call("n0", EchoRequest{.delay_ms = 200}, {.timeout = 60s});
  const auto request_error = call_echo(*transport_, {Bytes::allocate_zeroed(kMaxFrameBodySize)}).error();
  EXPECT_EQ(request_error.code, ErrorCode::invalid_argument);
  const auto reply_error = call_echo(*transport_, {Bytes::allocate_zeroed(kMiB), 0, 49}).error();
  EXPECT_TRUE(is_outcome_unknown(reply_error.code) && reply_error.message.contains("exceeds the limit"));
  EXPECT_TRUE(loop_.run(std::move(other)));
}

TEST_P(TransportTest, ServerStopsReadingABusyConnectionButNotOtherChannels) {
  const EchoRequest request{Bytes::allocate_zeroed(16 * kMiB), 600'000};
  for (int index = 0; index < 12; ++index) std::ignore = transport_->call("n0", request, {Channel::bulk, 60s});
  run_until([this] { return received_.size() >= 8; });
  run_for(200ms);
  EXPECT_EQ(received_.size(), 8);
  EXPECT_TRUE(call_echo(*transport_));
}

INSTANTIATE_TEST_SUITE_P(Encryption, TransportTest, testing::Bool());

TEST_F(RpcTest, ConnectionOpenedInAdvanceServesCallsAndClosesWhenIdle) {
  const Metric& connection_count = get_metric(MetricType::gauge, "fhv_rpc_connections", "");
  const std::int64_t initial_count = connection_count;
  const Future<Done> opened = transport_->open_channel("n0", Channel::control);
  run_until([&] { return opened.is_ready() && connection_count > initial_count; });
  EXPECT_TRUE(received_.empty());
  EXPECT_TRUE(call_echo(*transport_));
  run_until([&] { return connection_count == initial_count; });
  EXPECT_TRUE(call_echo(*transport_));
}

TEST_F(RpcTest, UnlistedNodeIsUnreachable) {
  const Error error = loop_.run(transport_->call("n9", EchoRequest{})).error();
  EXPECT_EQ(error.code, ErrorCode::unreachable);
  EXPECT_TRUE(error.message.contains("'n9'"));
}

TEST_F(RpcTest, InvalidInventoryIsIgnoredUntilItIsCorrected) {
  for (const std::string_view text : {"[[node]\n", ""}) {
    write_text(directory_ / kInventoryFileName, text);
    EXPECT_EQ(transport_->list_nodes().size(), 1);
    EXPECT_TRUE(call_echo(*transport_));
  }
  inventory_.nodes.push_back({"n1", "127.0.0.1:1", "r1"});
  ASSERT_TRUE(save_inventory(directory_, inventory_));
  EXPECT_EQ(transport_->list_nodes().size(), 2);
}

}  // namespace
}  // namespace fhv
