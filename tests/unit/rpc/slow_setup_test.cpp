// Connections whose set-up outlasts their calls, as on a host with long queues.

#include <sys/socket.h>

#include "rpc/handshake.h"
#include "rpc_fixture.h"

namespace fhv {
namespace {

// Node "slow" is a proxy of n0, which withholds the node's bytes at first.
class SlowSetup : public RpcTest {
 protected:
  void SetUp() override {
    inventory_.nodes.push_back({"slow", proxy_->get_address(), "r0"});
    ASSERT_TRUE(save_inventory(directory_, inventory_));
    transport_ = open_transport(directory_).value();
    scope_.spawn(accept_connections());
  }

  Task<> accept_connections() {
    while (true) {
      const std::shared_ptr<Stream> client = co_await proxy_->accept_stream();
      ++connection_count_;
      const std::shared_ptr<Stream> server = (co_await connect_stream(server_->get_address())).value();
      scope_.spawn(forward_bytes(client, server, kNeverPaused));
      scope_.spawn(forward_bytes(server, client, pauses_replies_));
    }
  }

  static Task<> forward_bytes(std::shared_ptr<Stream> source, std::shared_ptr<Stream> target, const bool& is_paused) {
    for (std::string buffer(4096, '\0');;) {
      const Result<std::size_t> size = co_await source->read_some(buffer);
      while (is_paused) co_await sleep_for(1ms);
      if (!size || *size == 0 || !co_await target->write_all({Bytes::copy_from(buffer.substr(0, *size))})) break;
    }
    target->shut_down();
  }

  Result<EchoReply> call_slow_node(Duration timeout = 60s) {
    return loop_.run(transport_->call("slow", EchoRequest{}, {.timeout = timeout}));
  }

  static constexpr bool kNeverPaused = false;
  const std::unique_ptr<Listener> proxy_ = open_listener("127.0.0.1:0").value();
  int connection_count_ = 0;
  bool pauses_replies_ = true;
  TaskScope scope_;
};

TEST_F(SlowSetup, HandshakeOutlastsTheTimeoutsOfBothEnds) {
  EXPECT_EQ(call_slow_node(100ms).error().code, ErrorCode::timeout);
  run_for(6s);  // Longer than the idle timeout.
  EXPECT_EQ(call_slow_node().error().code, ErrorCode::unreachable);
  pauses_replies_ = false;
  EXPECT_TRUE(call_slow_node());
  EXPECT_EQ(connection_count_, 1);
  EXPECT_EQ(received_.size(), 1);
}

TEST_F(SlowSetup, DisconnectFailsTheCallsButNotTheHandshake) {
  for (int round = 0; round < 5; ++round) {
    auto call = transport_->call("slow", EchoRequest{});
    run_for(100ms);
    run_until([this] { return connection_count_ > 0; });
    transport_->disconnect("slow");
    EXPECT_EQ(loop_.run(std::move(call)).error().code, ErrorCode::unreachable);
  }
  pauses_replies_ = false;
  EXPECT_TRUE(call_slow_node());
  EXPECT_EQ(connection_count_, 1);
  EXPECT_EQ(received_.size(), 1);
}

TEST_F(SlowSetup, DisconnectKeepsAConnectionThatHadNoTimeForARoundTrip) {
  const Future<Done> setup_ended = transport_->open_channel("slow", Channel::control);
  run_until([this] { return connection_count_ > 0; });
  run_for(3s);
  pauses_replies_ = false;
  run_until([&] { return setup_ended.is_ready(); });
  auto call = transport_->call("slow", EchoRequest{});
  transport_->disconnect("slow");
  EXPECT_EQ(loop_.run(std::move(call)).error().code, ErrorCode::unknown);
  EXPECT_TRUE(call_slow_node());
  EXPECT_EQ(connection_count_, 1);
}

TEST_F(SlowSetup, ServerDoesNotAnswerTheHelloOfAClosedConnection) {
  const std::unique_ptr<Stream> socket = loop_.run(connect_stream(server_->get_address())).value();
  const ClientHello hello{.reference = load_credential(directory_).value().reference};
  ASSERT_EQ(::send(socket->get_descriptor(), &hello, sizeof hello, 0), sizeof hello);
  ASSERT_EQ(::shutdown(socket->get_descriptor(), SHUT_WR), 0);
  std::string buffer(sizeof(ServerHello), '\0');
  EXPECT_EQ(loop_.run(socket->read_some(buffer)).value(), 0);
}

}  // namespace
}  // namespace fhv
