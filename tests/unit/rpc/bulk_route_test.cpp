// Calls that neither process's event loop handles.

#include <thread>

#include "rpc/cluster_secret.h"
#include "rpc/credential.h"
#include "rpc/transport_thread.h"
#include "unit/rpc/rpc_fixture.h"

namespace fhv {
namespace {

struct ThreadReply {
  bool is_on_event_loop = false;
};
struct ThreadRequest {
  static constexpr std::uint16_t kMethod = 3;
  using Reply = ThreadReply;
  bool should_fail = false;
};

class BulkRouteTest : public RpcTest {
 protected:
  BulkRouteTest() {
    dispatcher_.add_bulk_handler<ThreadRequest>(
        [loop_id = std::this_thread::get_id()](const ThreadRequest& request) -> Result<ThreadReply> {
          if (request.should_fail) return make_error(ErrorCode::not_found, "should_fail is set");
          return ThreadReply{std::this_thread::get_id() == loop_id};
        });
  }
  Result<ThreadReply> call_route(Transport& transport, Channel channel, ThreadRequest request = {}) {
    return loop_.run(transport.call("n0", request, {channel, 60s}));
  }
};

TEST_F(BulkRouteTest, ConnectionsThreadAnswersOnceTheEventLoopHasAcceptedARequest) {
  EXPECT_TRUE(call_route(*transport_, Channel::bulk).value().is_on_event_loop);
  EXPECT_FALSE(call_route(*transport_, Channel::bulk).value().is_on_event_loop);
  EXPECT_EQ(call_route(*transport_, Channel::bulk, {true}).error().code, ErrorCode::not_found);
  for (int count = 0; count < 2; ++count)
    EXPECT_TRUE(call_route(*transport_, Channel::background).value().is_on_event_loop);
}

TEST_F(BulkRouteTest, TenantIsRefusedAlsoAfterAnAcceptedRequest) {
  const std::filesystem::path directory = root_ / "tenant";
  ASSERT_TRUE(issue_credential(directory_, {.name = "tenant", .volumes = {"disk"}}, directory));
  const std::unique_ptr<Transport> tenant = open_transport(directory).value();
  ASSERT_TRUE(call_echo(*tenant, {}, {Channel::bulk, 60s}));
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(call_route(*tenant, Channel::bulk).error().code, ErrorCode::permission_denied);
}

TEST_F(BulkRouteTest, TransportThreadCallsByItselfAndLosesItsConnectionsWithItsParent) {
  const std::unique_ptr<TransportThread> thread = transport_->start_thread();
  std::optional<TaskScope> scope;
  std::optional<ErrorCode> error_code;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const auto call_slowly = [&](Transport& transport) -> Task<> {
    const EchoRequest request{.delay_ms = 60'000};
    const Result<EchoReply> reply = co_await transport.call("n0", request, {Channel::bulk, 120s});
    thread->post_reply([&, code = reply.error().code] { error_code = code; });
  };
  thread->post([&](Transport& transport) { scope.emplace().spawn(call_slowly(transport)); });
  run_until([&] { return !received_.empty(); });
  transport_->disconnect("n0");
  run_until([&] { return error_code.has_value(); });
  EXPECT_EQ(error_code, ErrorCode::unknown);
  thread->post([&](Transport&) {
    scope.reset();
    thread->post_reply([&] { error_code.reset(); });
  });
  run_until([&] { return !error_code; });
}

}  // namespace
}  // namespace fhv
