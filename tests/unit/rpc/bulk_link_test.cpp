#include <netinet/in.h>
#include <sys/resource.h>

#include "io/background_threads.h"
#include "io/threads.h"
#include "rpc/frame_link.h"
#include "support/sanitizers.h"
#include "unit/rpc/rpc_fixture.h"

namespace fhv {
namespace {

constexpr CallOptions kBulkCall{Channel::bulk, 60s};

std::vector<int> list_bulk_thread_ids() {
  std::vector<int> thread_ids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(entry.path() / "comm") >> name;
    if (name == "fhv-bulk") thread_ids.push_back(std::stoi(entry.path().filename()));
  }
  return thread_ids;
}

std::size_t count_marked_sockets() {
  std::size_t count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const auto get_option = [descriptor = std::stoi(entry.path().filename())](int level, int option) {
      int value = 0;
      socklen_t size = sizeof value;
      return ::getsockopt(descriptor, level, option, &value, &size) == 0 ? value : -1;
    };
    if (get_option(IPPROTO_IP, IP_TOS) == 0x20 && get_option(SOL_SOCKET, SO_PRIORITY) == 2) ++count;
  }
  return count;
}

Bytes draw_bytes(std::size_t size) {
  Bytes bytes = Bytes::allocate(size);
  const std::size_t seed = draw_random();
  for (std::size_t offset = 0; offset < size; ++offset) bytes.mutable_data()[offset] = (offset + seed) % 251;
  return bytes;
}

Task<> occupy_thread(std::shared_ptr<std::atomic<bool>> is_stopped) {
  for (BackgroundWork work; !*is_stopped; co_await sleep_for(0s)) work.record_step();
}

// The parameter selects TLS.
class BulkLinkTest : public RpcTest, public testing::WithParamInterface<bool> {
 protected:
  BulkLinkTest() {
    inventory_.encrypt_loopback = GetParam();
    EXPECT_TRUE(save_inventory(directory_, inventory_));
  }
};

// The calls are queued before the handshake, so the server has read ahead when it moves the connection.
TEST_P(BulkLinkTest, DeliversCallsInOrderAndMatchesReplies) {
  ByteChain sent;
  std::vector<Task<Result<EchoReply>>> calls;
  for (std::uint32_t index = 0; index < 500; ++index) {
    sent.push_back(draw_bytes(index == 250 ? 40 * kMiB : index * 7919 % 400'000));
    calls.push_back(transport_->call("n0", EchoRequest{sent.back(), index % 3}, kBulkCall));
  }
  const auto replies = loop_.run(await_all(std::move(calls)));
  EXPECT_TRUE(received_ == sent);
  for (std::size_t index = 0; index < sent.size(); ++index) {
    ASSERT_TRUE(replies[index]) << replies[index].error().message;
    ASSERT_TRUE(replies[index]->data == sent[index]) << index;
  }
}

// No further byte follows a reply, so a reader that waited for more than its size would never wake.
TEST_P(BulkLinkTest, CompletesSingleCallsOfEverySize) {
  for (std::size_t size = 1; size < 2 * kMiB; size += size / 8 + 1) {
    const Bytes data = draw_bytes(size);
    ASSERT_TRUE(call_echo(*transport_, {data}, kBulkCall).value().data == data) << size;
  }
}

TEST_P(BulkLinkTest, LackOfDescriptorsFailsOnlyTheConnection) {
  if (!kCanExhaustDescriptors) GTEST_SKIP() << "UBSan needs free descriptors";
  // The threads of an earlier test would free descriptors meanwhile.
  run_until([] { return list_bulk_thread_ids().empty(); });
  // The server's echo thread must have started, since a new EventLoop raises the limit again.
  const Future<Done> answered;
  run_until([&] {
    transport_->send_echo_request("n0", answered);
    return answered.is_ready();
  });
  const EchoRequest request{Bytes::copy_from("data")};
  ASSERT_TRUE(call_echo(*transport_, request, {}));
  rlimit original_limit{};
  ::getrlimit(RLIMIT_NOFILE, &original_limit);
  const rlimit limit{256, original_limit.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &limit);
  std::vector<UniqueDescriptor> descriptors;
  while (UniqueDescriptor descriptor{::dup(STDERR_FILENO)}) descriptors.push_back(std::move(descriptor));
  int failure_count = 0;
  for (; !descriptors.empty() && !call_echo(*transport_, request, {Channel::bulk, 200ms}); descriptors.pop_back())
    ++failure_count;
  descriptors.clear();
  ::setrlimit(RLIMIT_NOFILE, &original_limit);
  EXPECT_GE(failure_count, 4);
  EXPECT_TRUE(call_echo(*transport_, request, kBulkCall));
}

TEST_P(BulkLinkTest, ServerResumesReadingAfterABacklogOfReplies) {
  const EchoRequest request{Bytes::allocate_zeroed(kMiB), 0, 40};
  std::vector<Task<Result<EchoReply>>> calls;
  calls.reserve(6);
  for (int index = 0; index < 6; ++index) calls.push_back(transport_->call("n0", request, kBulkCall));
  for (const auto& reply : loop_.run(await_all(std::move(calls)))) EXPECT_EQ(reply.value().data.size(), 40 * kMiB);
}

TEST_P(BulkLinkTest, ConnectionsLeaveABusyThreadAndReturnWithoutLosingFrames) {
  if (count_available_cpus() < 4) GTEST_SKIP() << "a process with fewer than 4 CPUs has one background thread";
  const Bytes data = draw_bytes(400'000);
  const auto call_until = [&](auto condition) {
    for (const Instant deadline = get_time() + 60s; !condition(list_bulk_thread_ids().size());) {
      ASSERT_LT(get_time(), deadline);
      ByteChain sent;
      std::vector<Task<Result<EchoReply>>> calls;
      for (int index = 0; index < 8; ++index) {
        sent.push_back(data.slice(draw_random() % 1000, draw_random() % (index % 2 == 0 ? 300'000 : 100)));
        calls.push_back(transport_->call("n0", EchoRequest{sent.back()}, kBulkCall));
      }
      const auto replies = loop_.run(await_all(std::move(calls)));
      for (std::size_t index = 0; index < sent.size(); ++index) ASSERT_TRUE(replies[index].value().data == sent[index]);
      ASSERT_TRUE(std::exchange(received_, {}) == sent);
      loop_.run([]() -> Task<> { co_await sleep_for(5ms); }());
    }
  };
  for (int round = 0; round < 5; ++round) {
    const auto is_stopped = std::make_shared<std::atomic<bool>>(false);
    start_background_task([is_stopped] { return occupy_thread(is_stopped); }, 0);
    call_until([](std::size_t thread_count) { return thread_count > 1; });
    *is_stopped = true;
    call_until([](std::size_t thread_count) { return thread_count == 1; });
  }
}

TEST_P(BulkLinkTest, ThreadsHaveLowPriorityAndEndWithTheirConnections) {
  ASSERT_TRUE(call_echo(*transport_));
  run_until([] { return list_bulk_thread_ids().empty(); });
  EXPECT_EQ(count_marked_sockets(), 0);
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(call_echo(*transport_, {}, kBulkCall));
    EXPECT_EQ(count_marked_sockets(), 1);
    const std::vector<int> thread_ids = list_bulk_thread_ids();
    ASSERT_FALSE(thread_ids.empty());
    for (const int thread_id : thread_ids) {
      EXPECT_EQ(::getpriority(PRIO_PROCESS, thread_id), std::min(::getpriority(PRIO_PROCESS, 0) + 5, 19));
    }
    transport_->disconnect("n0");
    run_until([] { return list_bulk_thread_ids().empty(); });
  }
}

TEST_P(BulkLinkTest, DisconnectFailsTheCallAndTheHandlerFinishes) {
  auto interrupted = transport_->call("n0", EchoRequest{.delay_ms = 100}, kBulkCall);
  run_until([this] { return !received_.empty(); });
  transport_->disconnect("n0");
  EXPECT_EQ(loop_.run(std::move(interrupted)).error().code, ErrorCode::unknown);
  run_until([this] { return finished_count_ == 1; });
}

TEST_P(BulkLinkTest, StoppedServerFailsTheCallAndANewOneIsReached) {
  auto interrupted = transport_->call("n0", EchoRequest{.delay_ms = 600'000}, {Channel::bulk, Duration::max()});
  run_until([this] { return !received_.empty(); });
  server_.reset();
  EXPECT_EQ(loop_.run(std::move(interrupted)).error().code, ErrorCode::unknown);
  start_server();
  EXPECT_TRUE(call_echo(*transport_, {}, kBulkCall));
}

TEST_P(BulkLinkTest, RevocationReachesAnOpenConnection) {
  ASSERT_TRUE(issue_credential(directory_, {.name = "revoked"}, root_ / "revoked"));
  const auto transport = open_transport(root_ / "revoked").value();
  ASSERT_TRUE(call_echo(*transport, {}, kBulkCall));
  ASSERT_TRUE(revoke_credential(directory_, "revoked"));
  run_for(kFileCheckInterval);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(call_echo(*transport, {}, kBulkCall).error().message, "credential 'revoked' is revoked");
  }
}

TEST_P(BulkLinkTest, ReceivedBytesAreCountedApartFromForegroundTraffic) {
  ASSERT_TRUE(call_echo(*transport_, {}, kBulkCall));
  const Traffic before = transport_->get_foreground_traffic();
  ASSERT_TRUE(call_echo(*transport_, {Bytes::allocate_zeroed(kMiB)}, kBulkCall));
  const Traffic after = transport_->get_foreground_traffic();
  EXPECT_EQ(after.received_bytes, before.received_bytes);
  EXPECT_NEAR(after.bulk_received_bytes - before.bulk_received_bytes, 2 * kMiB, kKiB);
}

INSTANTIATE_TEST_SUITE_P(Encryption, BulkLinkTest, testing::Bool());

}  // namespace
}  // namespace fhv
