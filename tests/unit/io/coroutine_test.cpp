#include <gtest/gtest.h>

#include "io/deadline_timer.h"
#include "io/future.h"
#include "support/manual_scheduler.h"

namespace fhv {
namespace {

using Events = std::vector<std::string>;

Task<int> return_after(Duration delay, int value) {
  co_await sleep_for(delay);
  co_return value;
}

Task<> record_start(Events& events) {
  events.emplace_back("started");
  co_return;
}

Task<int> hold_until_cancelled(std::shared_ptr<int> resource) {
  co_await sleep_for(1h);
  co_return *resource;
}

Task<> await_nested(Task<int> task) { co_await task; }

Task<> record_wakeup(Signal& signal, Duration timeout, std::string name, Events& events) {
  const bool is_notified = co_await signal.wait_for(timeout);
  events.push_back(name + (is_notified ? " notified" : " timed out"));
}

Task<> record_when_idle(Events& events) {
  co_await defer_until_idle();
  events.emplace_back("idle");
}

Task<Done> join_scope(TaskScope& scope) {
  co_await scope.join();
  co_return Done{};
}

class Coroutine : public testing::Test {
 protected:
  ManualScheduler scheduler_;
  Events events_;
  Signal signal_;
  TaskScope scope_;
};

TEST_F(Coroutine, TaskStartsWhenSpawned) {
  Task<> task = record_start(events_);
  EXPECT_TRUE(events_.empty());
  scope_.spawn(std::move(task));
  EXPECT_EQ(events_, Events{"started"});
  EXPECT_TRUE(scope_.is_empty());
}

TEST_F(Coroutine, CancellationDestroysNestedFramesAndTimers) {
  const auto resource = std::make_shared<int>();
  scope_.spawn(await_nested(hold_until_cancelled(resource)));
  EXPECT_EQ(resource.use_count(), 2);
  scope_.cancel();
  EXPECT_EQ(resource.use_count(), 1);
  EXPECT_FALSE(scheduler_.get_next_deadline());
}

TEST_F(Coroutine, CancellationAfterNotificationPreventsResumption) {
  scope_.spawn(record_wakeup(signal_, 1s, "a", events_));
  signal_.notify_all();
  scope_.cancel();
  scheduler_.advance_time(2s);
  EXPECT_TRUE(events_.empty());
}

TEST_F(Coroutine, JoinWaitsForTheLastTask) {
  const Instant start_time = get_time();
  scope_.spawn(await_nested(return_after(5s, 0)));
  scope_.spawn(await_nested(return_after(1s, 0)));
  scheduler_.run_task(join_scope(scope_));
  EXPECT_EQ(get_time() - start_time, 5s);
}

TEST_F(Coroutine, SignalResumesWaitersInOrderFromTheScheduler) {
  scope_.spawn(record_wakeup(signal_, 1s, "a", events_));
  scope_.spawn(record_wakeup(signal_, 1s, "b", events_));
  signal_.notify_one();
  EXPECT_TRUE(events_.empty());
  scheduler_.advance_time(1s);
  EXPECT_EQ(events_, (Events{"a notified", "b timed out"}));
}

TEST_F(Coroutine, DeferredTaskRunsAfterReadyTasks) {
  scope_.spawn(record_when_idle(events_));
  scope_.spawn(record_wakeup(signal_, 1s, "a", events_));
  signal_.notify_all();
  scheduler_.advance_time(0s);
  EXPECT_EQ(events_, (Events{"a notified", "idle"}));
}

TEST_F(Coroutine, FutureKeepsItsFirstValue) {
  const Future<int> future;
  EXPECT_FALSE(scheduler_.run_task(future.wait_for(1s)));
  future.set_value(1);
  future.set_value(2);
  EXPECT_TRUE(scheduler_.run_task(future.wait_for(1s)));
  EXPECT_EQ(future.get_value(), 1);
}

TEST_F(Coroutine, AwaitAllRunsConcurrentlyAndKeepsOrder) {
  const Instant start_time = get_time();
  std::vector<Task<int>> tasks;
  tasks.push_back(return_after(3s, 1));
  tasks.push_back(return_after(2s, 2));
  EXPECT_EQ(scheduler_.run_task(await_all(std::move(tasks))), (std::vector{1, 2}));
  EXPECT_EQ(get_time() - start_time, 3s);
}

TEST_F(Coroutine, DeadlineTimerExpiresOnlyAtItsLatestDeadline) {
  const Instant start_time = get_time();
  std::vector<Duration> expiry_times;
  DeadlineTimer timer([&] { expiry_times.push_back(get_time() - start_time); });
  timer.set_timeout(5s);
  timer.clear_deadline();
  scheduler_.advance_time(1s);
  timer.set_timeout(9s);
  scheduler_.advance_time(20s);
  timer.set_timeout(9s);
  scheduler_.advance_time(1s);
  timer.set_timeout(2s);
  scheduler_.advance_time(20s);
  timer.set_timeout(1s);
  timer.clear_deadline();
  scheduler_.advance_time(20s);
  EXPECT_EQ(expiry_times, (std::vector<Duration>{10s, 24s}));
}

TEST_F(Coroutine, TimeoutCancelsOnlyALateTask) {
  EXPECT_EQ(scheduler_.run_task(await_with_timeout(return_after(1s, 7), 2s)), 7);
  const auto resource = std::make_shared<int>();
  EXPECT_EQ(scheduler_.run_task(await_with_timeout(hold_until_cancelled(resource), 2s)), std::nullopt);
  EXPECT_EQ(resource.use_count(), 1);
}

}  // namespace
}  // namespace fhv
