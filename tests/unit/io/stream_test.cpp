#include "io/stream.h"

#include <gtest/gtest.h>

#include "io/event_loop.h"
#include "io/file.h"

namespace fhv {
namespace {

class StreamTest : public testing::TestWithParam<std::string> {
 protected:
  EventLoop loop_;
  std::unique_ptr<Listener> listener_ = open_listener(GetParam()).value();
  std::unique_ptr<Stream> client_ = loop_.run(connect_stream(listener_->get_address())).value();
  std::unique_ptr<Stream> server_ = loop_.run(listener_->accept_stream());
  BufferedReader reader_{*server_};
};

TEST_P(StreamTest, DeliversMessagesOfEverySizeInOrder) {
  BatchWriter writer(*client_);
  ByteChain messages;
  for (int index = 0; index < 3000; ++index) {
    const std::size_t size = index % 500 == 7 ? 3 * kMiB : (index * 7919) % (index % 10 == 0 ? 70'000 : 100);
    const Bytes& message = messages.emplace_back(Bytes::allocate(size));
    for (std::size_t offset = 0; offset < size; ++offset) message.mutable_data()[offset] = (offset + index) % 251;
    writer.enqueue({message});
  }
  for (const Bytes& expected : messages) ASSERT_TRUE(loop_.run(reader_.read_exactly(expected.size())) == expected);
  loop_.run(writer.wait_for_backlog(0));
}

TEST_P(StreamTest, DeliversLargeRepliesThroughAFullSocket) {
  const Bytes reply = Bytes::allocate(24 * kMiB);
  for (std::size_t offset = 0; offset < reply.size(); ++offset)
    reply.mutable_data()[offset] = static_cast<char>(offset % 251);
  BatchWriter writer(*server_);
  writer.enqueue({reply.slice(0, 5), reply.slice(5)});
  EXPECT_TRUE(loop_.run(BufferedReader(*client_).read_exactly(reply.size())) == reply);
}

TEST_P(StreamTest, EndsWhenDestroyedDuringALargeReply) {
  const Bytes reply = Bytes::allocate_zeroed(32 * kMiB);
  TaskScope scope;
  std::ignore = start_task(scope, server_->write_all({reply}));
  scope.cancel();
  server_.reset();
  EXPECT_FALSE(loop_.run(BufferedReader(*client_).read_exactly(reply.size())));
}

TEST_P(StreamTest, ListenerReservesTheDescriptorTable) {
  const std::string status = read_small_file("/proc/self/status", 64 * kKiB).value();
  EXPECT_GE(std::stol(status.substr(status.find("FDSize:") + 7)), std::min(8192L, ::sysconf(_SC_OPEN_MAX)));
}

TEST_P(StreamTest, ReportsAnEndThatArrivedWithTheData) {
  ASSERT_TRUE(loop_.run(client_->write_all({Bytes::copy_from("abc")})));
  client_.reset();
  EXPECT_EQ(loop_.run(reader_.read_available(2))->view(), "ab");
  EXPECT_EQ(loop_.run(reader_.read_exactly(5)).error().message, "connection closed after 1 of 5 bytes");
  EXPECT_TRUE(loop_.run(reader_.read_available(2))->empty());
}

TEST_P(StreamTest, WriteErrorReleasesBacklogWaiters) {
  BatchWriter writer(*client_);
  writer.enqueue({Bytes::allocate_zeroed(32 * kMiB)});
  server_.reset();
  loop_.run(writer.wait_for_backlog(0));
  EXPECT_EQ(writer.get_backlog_size(), 0);
}

TEST_P(StreamTest, ClosedListenerIsUnreachable) {
  EXPECT_TRUE(listener_->is_local_only() && is_peer_local(*client_) && is_peer_local(*server_));
  const std::string address = listener_->get_address();
  EXPECT_FALSE(open_listener(address));
  listener_.reset();
  EXPECT_EQ(loop_.run(connect_stream(address)).error().code, ErrorCode::unreachable);
}

INSTANTIATE_TEST_SUITE_P(Sockets, StreamTest,
                         testing::Values("127.0.0.1:0",
                                         fmt::format("unix:{}fhv-stream-{}", testing::TempDir(), getpid())));

TEST(OpenListener, NamesAMalformedAddress) {
  const EventLoop loop;
  for (const std::string address : {"", "7000", "127.0.0.1", "127.0.0.1:70000", "::1:7000", ":7000", "unix:"}) {
    const auto listener = open_listener(address);
    ASSERT_FALSE(listener) << address;
    EXPECT_TRUE(listener.error().message.contains("'" + address + "'")) << listener.error().message;
  }
}

}  // namespace
}  // namespace fhv
