#include "io/event_loop.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <atomic>
#include <thread>

#include "io/threads.h"

namespace fhv {
namespace {

Task<> append_after(std::vector<int>& order, int delay_us) {
  co_await sleep_for(std::chrono::microseconds(delay_us));
  order.push_back(delay_us);
}

template <typename T>
Task<T> await_future(Future<T> future) {
  co_return co_await future;
}

TEST(EventLoop, TimersExpireInOrderAndNotEarly) {
  EventLoop loop;
  std::vector<int> order;
  TaskScope scope;
  const Instant start = get_time();
  for (const int delay_us : {200, 60'000, 30'000}) scope.spawn(append_after(order, delay_us));
  loop.run(scope.join());
  EXPECT_EQ(order, (std::vector{200, 30'000, 60'000}));
  EXPECT_GE(get_time() - start, 60ms);
}

TEST(EventLoop, PostAndRunBlockingUseTheRightThreads) {
  EventLoop loop;
  for (int round = 0; round < 100; ++round) {
    const Future<std::thread::id> posted_thread;
    std::thread::id worker_thread;
    loop.run(await_future(loop.run_blocking([&] {
      worker_thread = std::this_thread::get_id();
      loop.post([&] { posted_thread.set_value(std::this_thread::get_id()); });
    })));
    EXPECT_NE(worker_thread, std::this_thread::get_id());
    EXPECT_EQ(loop.run(await_future(posted_thread)), std::this_thread::get_id());
  }
}

TEST(EventLoop, WaitReadableIsLevelTriggered) {
  EventLoop loop;
  const UniqueDescriptor counter(::eventfd(1, EFD_NONBLOCK));
  for (int round = 0; round < 3; ++round) loop.run(loop.wait_readable(counter.get()));
  eventfd_t value = 0;
  ASSERT_EQ(::eventfd_read(counter.get(), &value), 0);
  TaskScope scope;
  std::vector<int> order;
  scope.spawn(loop.wait_readable(counter.get()));
  loop.run(append_after(order, 5000));
  EXPECT_FALSE(scope.is_empty());
}

class DiskIo : public testing::TestWithParam<const char*> {
  void SetUp() override { ::setenv("FHV_IO_URING", GetParam(), 1); }
  void TearDown() override { ::unsetenv("FHV_IO_URING"); }
};

TEST_P(DiskIo, CompletesMoreOperationsThanTheRingHolds) {
  constexpr int kRecordCount = 3000;
  EventLoop loop;
  const UniqueDescriptor file(::memfd_create("disk", 0));
  std::string expected;
  ByteChain records;
  std::vector<Future<std::int64_t>> writes;
  for (int index = 0; index < kRecordCount; ++index) {
    records.push_back(Bytes::copy_from(fmt::format("{:8}", index)));
    writes.push_back(loop.write_file(file.get(), expected.size(), {records.back()}, index % 2 == 0));
    expected += records.back().view();
  }
  for (const auto& write : writes) ASSERT_EQ(loop.run(await_future(write)), 8);
  EXPECT_EQ(loop.run(await_future(loop.write_file(file.get(), expected.size(), records, true))), expected.size());
  const Bytes contents = Bytes::allocate(expected.size() * 2);
  EXPECT_EQ(loop.run(await_future(loop.read_file(file.get(), 0, contents))), contents.size());
  EXPECT_EQ(contents.view(), expected + expected);
  EXPECT_EQ(loop.run(await_future(loop.read_file(-1, 0, contents))), -EBADF);
}

INSTANTIATE_TEST_SUITE_P(IoUring, DiskIo, testing::Values("on", "off"));

Task<Status> fail_on_last_thread(std::size_t index, std::vector<std::size_t>& start_order) {
  start_order.push_back(index);
  co_await sleep_for(index == 3 ? 1ms : 1h);
  co_return make_error(ErrorCode::busy, "thread {}", index);
}

TEST(RunOnThreads, StartsInOrderAndReturnsTheFirstError) {
  std::vector<std::size_t> start_order;
  const Status status = run_on_threads(4, [&](std::size_t index) { return fail_on_last_thread(index, start_order); });
  EXPECT_EQ(start_order, (std::vector<std::size_t>{0, 1, 2, 3}));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().message, "thread 3");
}

}  // namespace
}  // namespace fhv
