// Connection attempts whose SYNs get no answer.

#include <arpa/inet.h>
#include <sys/socket.h>

#include "io/stream.h"
#include "rpc_fixture.h"

namespace fhv {
namespace {

class DroppedSyn : public RpcTest {
 protected:
  // The kernel drops each SYN to `listener_` once its accept queue is full.
  void SetUp() override {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    ASSERT_EQ(::bind(listener_, reinterpret_cast<sockaddr*>(&address), size), 0);
    ASSERT_EQ(::listen(listener_, 0), 0);
    ASSERT_EQ(::getsockname(listener_, reinterpret_cast<sockaddr*>(&address), &size), 0);
    port_ = ntohs(address.sin_port);
  }
  void TearDown() override { ::close(listener_); }

  static std::ptrdiff_t count_descriptors() {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  }

  // Calls one node from each of `caller_count` transports. Returns the most sockets that were open at once.
  std::ptrdiff_t measure_peak_socket_count(int caller_count) {
    inventory_.nodes = {{"n0", fmt::format("127.0.0.1:{}", port_), "r0"}};
    EXPECT_TRUE(save_inventory(directory_, inventory_));
    std::vector<std::unique_ptr<Transport>> transports(caller_count);
    for (auto& transport : transports) transport = open_transport(directory_).value();
    const std::ptrdiff_t initial_count = count_descriptors();
    for (const auto& transport : transports) std::ignore = transport->open_channel("n0", Channel::data);
    std::ptrdiff_t peak_count = 0;
    for (int step = 0; step < 20; ++step) {
      run_for(50ms);
      peak_count = std::max(peak_count, count_descriptors() - initial_count);
    }
    return peak_count;
  }

  // Returns the local addresses of the sockets that wait for a SYN-ACK from `listener_`.
  std::set<std::string> list_connecting_sockets() const {
    std::set<std::string> addresses;
    std::ifstream table("/proc/self/net/tcp");
    for (std::string index, local, remote, state, rest;
         table >> index >> local >> remote >> state && std::getline(table, rest);) {
      if (state == "02" && remote.ends_with(fmt::format(":{:04X}", port_))) addresses.insert(local);
    }
    return addresses;
  }

  // Increments `repeating_count` once, when the first attempt has ended.
  static Task<> repeat_attempts(Transport& transport, std::size_t& repeating_count) {
    for (bool is_first = true;; is_first = false) {
      const Future<Done> setup_ended = transport.open_channel("stalled", Channel::data);
      co_await setup_ended.wait_until(Instant::max());
      co_await sleep_for(1ms);
      if (is_first) ++repeating_count;
    }
  }

  int listener_ = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  std::uint16_t port_ = 0;
};

TEST_F(DroppedSyn, ManyStalledConnectionsShareALimitOfParallelAttempts) {
  EXPECT_LT(measure_peak_socket_count(150), 250);
  // The cancelled attempts no longer count against that limit.
  EXPECT_GT(measure_peak_socket_count(5), 5);
}

TEST_F(DroppedSyn, AttemptsAfterATimeoutShareALimit) {
  inventory_.nodes.push_back({"stalled", fmt::format("127.0.0.1:{}", port_), "r0"});
  ASSERT_TRUE(save_inventory(directory_, inventory_));
  std::vector<std::unique_ptr<Transport>> transports(500);
  for (auto& transport : transports) transport = open_transport(directory_).value();
  const std::ptrdiff_t initial_count = count_descriptors();
  std::size_t repeating_count = 0;
  TaskScope callers;
  for (const auto& transport : transports) callers.spawn(repeat_attempts(*transport, repeating_count));
  run_until([&] { return repeating_count >= transports.size() - 10; });  // The accept queue holds a few.
  EXPECT_LT(count_descriptors() - initial_count, 350);
  // A first attempt does not wait for that limit.
  EXPECT_TRUE(call_echo(*transport_));
}

TEST_F(DroppedSyn, AttemptOutlastsItsCallsAndDisconnects) {
  const std::string address = fmt::format("127.0.0.1:{}", port_);
  const std::unique_ptr<Stream> queued = loop_.run(connect_stream(address)).value();  // Fills the accept queue.
  inventory_.nodes.push_back({"stalled", address, "r0"});
  ASSERT_TRUE(save_inventory(directory_, inventory_));
  transport_ = open_transport(directory_).value();
  auto call = transport_->call("stalled", EchoRequest{}, {.timeout = 60s});
  run_for(2s);
  const std::set<std::string> sockets = list_connecting_sockets();
  EXPECT_EQ(sockets.size(), 1);  // The further attempts have ended before their first retransmission.
  EXPECT_EQ(loop_.run(std::move(call)).error().code, ErrorCode::unreachable);
  transport_->disconnect("stalled");
  run_for(10ms);
  EXPECT_TRUE(std::ranges::includes(list_connecting_sockets(), sockets));
}

}  // namespace
}  // namespace fhv
