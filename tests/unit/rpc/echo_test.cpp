#include "rpc/echo.h"

#include <thread>

#include "unit/rpc/rpc_fixture.h"

namespace fhv {
namespace {

class EchoTest : public RpcTest {
 protected:
  // Datagrams to one address stay in order on loopback, so the answer to a valid request ends the wait for `answered`.
  bool is_answered_before_valid_request(const Future<Done>& answered) {
    const Future<Done> valid_answer;
    transport_->send_echo_request("n0", valid_answer);
    run_until([&] { return valid_answer.is_ready(); });
    run_for(10ms);
    return answered.is_ready();
  }
};

TEST_F(EchoTest, ServerAnswersItsOwnCluster) {
  const Future<Done> answered;
  transport_->send_echo_request("n0", answered);
  EXPECT_TRUE(is_answered_before_valid_request(answered));
}

TEST_F(EchoTest, ServerAnswersWithoutItsEventLoopUntilThatIsHung) {
  // This thread runs the server's event loop, and is blocked until the client's thread ends.
  std::jthread([this] {
    EventLoop loop;
    const std::unique_ptr<Transport> transport = open_transport(directory_).value();
    const auto is_answered = [&](Duration timeout) {
      const Future<Done> answered;
      transport->send_echo_request("n0", answered);
      return loop.run(answered.wait_for(timeout));
    };
    EXPECT_TRUE(is_answered(30s));
    for (int attempt = 0; is_answered(500ms); ++attempt) {
      ASSERT_LT(attempt, 100);
      std::this_thread::sleep_for(50ms);
    }
  }).join();
}

TEST_F(EchoTest, TransitTimesExcludeTheDelaysOfBothProcesses) {
  // The kernel starts to take timestamps shortly after a socket has asked for them.
  run_for(100ms);
  const Future<TransitTimes> answered;
  transport_->send_timed_echo_request("n0", answered);
  std::this_thread::sleep_for(1s);
  run_until([&] { return answered.is_ready(); });
  for (const Duration time : {answered.get_value().outbound, answered.get_value().inbound}) {
    EXPECT_GT(time, -500ms);
    EXPECT_LT(time, 500ms);
  }
}

TEST_F(EchoTest, UntimedDatagramKeepsTheSizeThatReleasedNodesAccept) {
  EXPECT_EQ(EchoDatagram{}.get_encoding().size(), 16 + sizeof(KeyReference) + sizeof(Block256));
}

TEST_F(EchoTest, OnlyANodeCanAnnounceSaturation) {
  std::vector<NodeId> senders;
  dispatcher_.handle_saturation_notice = [&](NodeId sender) { senders.push_back(sender); };
  ASSERT_TRUE(issue_credential(directory_, {.name = "tenant", .volumes = {"disk"}}, root_ / "tenant"));
  const std::unique_ptr<Transport> tenant = open_transport(root_ / "tenant").value();
  tenant->send_saturation_notice("n0", NodeId{1});
  run_for(10ms);
  transport_->send_saturation_notice("n0", NodeId{2});
  run_until([&] { return !senders.empty(); });
  EXPECT_EQ(senders, std::vector{NodeId{2}});
}

TEST_F(EchoTest, ServerAnswersATenant) {
  ASSERT_TRUE(issue_credential(directory_, {.name = "tenant", .volumes = {"disk"}}, root_ / "tenant"));
  const std::unique_ptr<Transport> tenant = open_transport(root_ / "tenant").value();
  const Future<Done> answered;
  tenant->send_echo_request("n0", answered);
  EXPECT_TRUE(is_answered_before_valid_request(answered));
}

TEST_F(EchoTest, ServerIgnoresAnotherCluster) {
  const std::filesystem::path foreign_directory = root_ / "foreign";
  ASSERT_TRUE(create_credentials(foreign_directory) && save_inventory(foreign_directory, inventory_));
  const std::unique_ptr<Transport> foreign_transport = open_transport(foreign_directory).value();
  const Future<Done> answered;
  foreign_transport->send_echo_request("n0", answered);
  EXPECT_FALSE(is_answered_before_valid_request(answered));
}

TEST_F(EchoTest, ServerSendsNothingForMalformedDatagramsOrAnInvalidProof) {
  const UniqueDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  const SocketAddress server = resolve_address(server_->get_address(), false).value().front();
  const EchoDatagram unproven{.reference = load_credential(directory_).value().reference};
  const std::string datagram(unproven.get_encoding());
  for (const std::string& input : {std::string(), datagram.substr(0, 20), datagram, datagram + "x"}) {
    ASSERT_EQ(::sendto(socket.get(), input.data(), input.size(), 0, server.get_pointer(), server.length), input.size());
  }
  std::ignore = is_answered_before_valid_request({});
  char byte = 0;
  EXPECT_EQ(::recv(socket.get(), &byte, 1, 0), -1);
}

}  // namespace
}  // namespace fhv
