// The threads that write a mount's replies.

#include "gateway/fuse/reply_writer.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <csignal>

#include "gateway/fuse/reply_router.h"
#include "io/descriptor.h"
#include "io/event_loop.h"

namespace fhv::file {
namespace {

constexpr std::size_t kCpuCount = 32;
constexpr std::size_t kThreadCount = 3;
constexpr std::uint32_t kAbsentThread = 1 << 30;

Task<> wait_briefly() { co_await sleep_for(1ms); }

std::size_t enqueue_number(ReplyWriter& writer, std::uint64_t number) {
  char* bytes = reinterpret_cast<char*>(&number);
  const std::array<iovec, 2> parts{{{bytes, 3}, {bytes + 3, sizeof number - 3}}};
  return writer.enqueue_reply(parts);
}

// An eventfd sums the numbers that are written to it.
TEST(ReplyWriterTest, WritesEachAcceptedReplyOnceAcrossIdlePeriods) {
  const UniqueDescriptor counter(::eventfd(0, EFD_NONBLOCK));
  std::uint64_t expected_sum = 0;
  std::uint64_t sum = 0;
  const auto read_sum = [&] {
    if (eventfd_t value = 0; ::eventfd_read(counter.get(), &value) == 0) sum += value;
    return sum;
  };
  {
    ReplyWriter writer(counter.get(), kThreadCount);
    for (std::uint64_t number = 1; number <= 10'000; ++number) {
      if (enqueue_number(writer, number) > 0) expected_sum += number;
      if (number % 100 != 50) continue;
      while (read_sum() < expected_sum) std::this_thread::sleep_for(200us);
    }
  }
  EXPECT_GT(expected_sum, 0);
  EXPECT_EQ(read_sum(), expected_sum);
}

TEST(ReplyWriterTest, RefusesLargeReplies) {
  ReplyWriter writer(-1, kThreadCount);
  std::array<char, ReplyWriter::kMaxReplySize + 1> bytes{};
  const iovec part{bytes.data(), bytes.size()};
  EXPECT_EQ(writer.enqueue_reply({&part, 1}), 0);
}

// Routes the replies to 1,000 requests of `caller_count` threads, and returns how many another thread took. The
// descriptor is invalid, so a write of this thread fails.
int count_delegated_replies(ReplyRouter& router, std::uint32_t caller_count) {
  int delegated_count = 0;
  for (std::uint32_t index = 0; index < 1000; ++index) {
    router.record_request({.opcode = FUSE_GETATTR, .unique = index, .pid = kAbsentThread + index % caller_count});
    fuse_out_header header{.unique = index};
    const iovec part{&header, sizeof header};
    if (router.write_reply({&part, 1}) > 0) ++delegated_count;
  }
  return delegated_count;
}

TEST(ReplyRouterTest, UsesNoThreadWithoutSpareCpusOrAfterStop) {
  const EventLoop loop;
  ReplyRouter busy_router(-1, kCpuCount, {kCpuCount, [] { return kCpuCount; }});
  ReplyRouter idle_router(-1, kCpuCount, {kCpuCount, [] { return std::size_t{1}; }});
  EXPECT_GT(count_delegated_replies(idle_router, 16), 0);
  idle_router.stop();
  for (const std::uint32_t caller_count : {1, 16}) {
    EXPECT_EQ(count_delegated_replies(busy_router, caller_count), 0);
    EXPECT_EQ(count_delegated_replies(idle_router, caller_count), 0);
  }
}

// A write to its pipe raises SIGPIPE in the writing thread. The handler counts the writes, and holds the writer's
// thread inside its write as if it were starved.
class AffineReplyWriterTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(::pipe(descriptors.data()), 0);
    ::close(descriptors[0]);
    pipe = UniqueDescriptor(descriptors[1]);
    loop_thread = ::gettid();
    loop_write_count = thread_write_count = 0;
    is_thread_held = true;
    previous_handler = std::signal(SIGPIPE, handle_write);
    writer.emplace(pipe.get());
  }

  void TearDown() override {
    is_thread_held = false;
    writer.reset();
    std::signal(SIGPIPE, previous_handler);
  }

  static void handle_write(int) {
    const bool is_loop = ::gettid() == loop_thread;
    ++(is_loop ? loop_write_count : thread_write_count);
    while (!is_loop && is_thread_held) ::usleep(100);
  }

  bool offer_reply() {
    char byte = 0;
    const iovec part{&byte, 1};
    return writer->offer_reply(kAbsentThread, {&part, 1}) > 0;
  }

  static inline std::atomic<pid_t> loop_thread;
  static inline std::atomic<int> loop_write_count, thread_write_count;
  static inline std::atomic<bool> is_thread_held;
  EventLoop loop;
  UniqueDescriptor pipe;
  sighandler_t previous_handler = SIG_DFL;
  std::optional<AffineReplyWriter> writer;
};

TEST_F(AffineReplyWriterTest, LoopRepeatsTheWriteOfAStarvedThreadOnceAndKeepsLaterReplies) {
  for (const Instant deadline = get_time() + 10s; !offer_reply();) {
    if (get_time() > deadline) GTEST_SKIP() << "no CPU was idle";
  }
  while (loop_write_count == 0 || thread_write_count == 0) loop.run(wait_briefly());
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(offer_reply());
    loop.run(wait_briefly());
  }
  EXPECT_EQ(loop_write_count, 1);
  EXPECT_EQ(thread_write_count, 1);
}

TEST_F(AffineReplyWriterTest, WritesTheAcceptedRepliesAndNoWithdrawnOneAcrossIdlePeriods) {
  is_thread_held = false;
  int accepted_count = 0;
  for (int count = 0; count < 20'000; ++count) {
    if (offer_reply()) ++accepted_count;
    if (count % 500 == 0) std::this_thread::sleep_for(3ms);
  }
  writer->stop();
  EXPECT_EQ(thread_write_count, accepted_count);
}

}  // namespace
}  // namespace fhv::file
