#include "gateway/fuse/reply_writer.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "io/descriptor.h"

namespace fhv::file {
namespace {

constexpr std::size_t kCpuCount = 32;
constexpr std::size_t kThreadCount = 3;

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
    ReplyWriter writer(counter.get(), kThreadCount, {kCpuCount, [] { return std::size_t{1}; }});
    for (std::uint64_t number = 1; number <= 10'000; ++number) {
      if (enqueue_number(writer, number) > 0) expected_sum += number;
      if (number % 100 != 50) continue;
      while (read_sum() < expected_sum) std::this_thread::sleep_for(200us);
    }
  }
  EXPECT_GT(expected_sum, 0);
  EXPECT_EQ(read_sum(), expected_sum);
}

TEST(ReplyWriterTest, RefusesLargeRepliesAndAllRepliesWithoutSpareCpus) {
  ReplyWriter idle_writer(-1, kThreadCount, {kCpuCount, [] { return std::size_t{1}; }});
  ReplyWriter busy_writer(-1, kThreadCount, {kCpuCount, [] { return kCpuCount; }});
  std::array<char, ReplyWriter::kMaxReplySize + 1> bytes{};
  const iovec part{bytes.data(), bytes.size()};
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(idle_writer.enqueue_reply({&part, 1}), 0);
    EXPECT_EQ(enqueue_number(busy_writer, 1), 0);
  }
}

}  // namespace
}  // namespace fhv::file
