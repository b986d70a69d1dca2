#pragma once

#include <gtest/gtest.h>

#include <fstream>

#include "io/event_loop.h"
#include "rpc/cluster.h"

namespace fhv {

struct EchoReply {
  Bytes data;
  std::string caller;
};

struct EchoRequest {
  static constexpr std::uint16_t kMethod = 1;
  using Reply = EchoReply;
  Bytes data;
  std::uint32_t delay_ms = 0;
  std::uint32_t copy_count = 1;
};

// Needs the administrator role, and always fails with its `detail`.
struct RefuseRequest {
  static constexpr std::uint16_t kMethod = 2;
  using Reply = EchoReply;
  Bytes detail;
};

class TemporaryDirectoryTest : public testing::Test {
 protected:
  ~TemporaryDirectoryTest() override { std::filesystem::remove_all(root_); }
  static void write_text(const std::filesystem::path& path, std::string_view text) { std::ofstream(path) << text; }

  std::filesystem::path root_ = [] {
    std::string pattern = testing::TempDir() + "fhv-rpc-XXXXXX";
    return std::string(::mkdtemp(pattern.data()));
  }();
};

// A server, listed as node n0, and an administrator's transport.
class RpcTest : public TemporaryDirectoryTest {
 protected:
  RpcTest() {
    dispatcher_.add_handler<EchoRequest>(Identity::Role::tenant, [this](EchoRequest request, const Identity& identity) {
      return echo_request(std::move(request), identity);
    });
    dispatcher_.add_handler<RefuseRequest>(
        Identity::Role::administrator, [](RefuseRequest request, const Identity&) -> Task<Result<EchoReply>> {
          co_return std::unexpected(Error{ErrorCode::stale_generation, "refused", request.detail});
        });
    EXPECT_TRUE(create_credentials(directory_) && save_inventory(directory_, inventory_));
    start_server();
    transport_ = open_transport(directory_).value();
  }

  // Each call uses a new port.
  void start_server() {
    server_ = start_rpc_server(directory_, "127.0.0.1:0", dispatcher_).value();
    inventory_.nodes = {{"n0", server_->get_address(), "r0"}};
    EXPECT_TRUE(save_inventory(directory_, inventory_));
  }

  Result<EchoReply> call_echo(Transport& transport, const EchoRequest& request = {}, CallOptions options = {}) {
    return loop_.run(transport.call("n0", request, options));
  }

  template <typename Predicate>
  void run_until(Predicate is_satisfied) {
    const Instant deadline = get_time() + 30s;
    while (!is_satisfied() && get_time() < deadline) run_for(1ms);
    ASSERT_TRUE(is_satisfied());
  }

  void run_for(Duration duration) {
    loop_.run([](Duration remaining) -> Task<> { co_await sleep_for(remaining); }(duration));
  }

  Task<Result<EchoReply>> echo_request(EchoRequest request, const Identity& identity) {
    received_.push_back(request.data);
    if (request.delay_ms > 0) co_await sleep_for(std::chrono::milliseconds(request.delay_ms));
    ++finished_count_;
    co_return EchoReply{Bytes::concatenate(ByteChain(request.copy_count, request.data)), identity.name};
  }

  std::filesystem::path directory_ = root_ / "cluster";
  EventLoop loop_;
  Inventory inventory_;
  ByteChain received_;
  std::size_t finished_count_ = 0;
  Dispatcher dispatcher_;
  std::unique_ptr<RpcServer> server_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace fhv
