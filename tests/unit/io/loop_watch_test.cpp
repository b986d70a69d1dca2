#include "io/loop_watch.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

namespace fhv {
namespace {

// Calls `observe` on another thread, while the loop's thread repeats `step`. The latter is a new one.
void observe_loop(const std::function<void(EventLoop&)>& step, const std::function<void(LoopWatch&)>& observe) {
  const std::jthread loop_thread([&] {
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(::sched_getcpu(), &cpus);
    ASSERT_EQ(::sched_setaffinity(0, sizeof cpus, &cpus), 0);  // The observer inherits it.
    EventLoop loop;
    LoopWatch watch([] {});
    std::atomic<bool> has_observed = false;
    const std::jthread observer([&] {
      watch.post_heartbeat();
      observe(watch);
      has_observed = true;
    });
    while (!has_observed) step(loop);
  });
}

void expect_hung_loop(LoopWatch& watch) {
  for (int attempt = 0; !watch.is_loop_hung(); ++attempt) {
    ASSERT_LT(attempt, 3000);
    std::this_thread::sleep_for(10ms);
  }
}

TEST(LoopWatch, BlockedLoopIsHung) {
  observe_loop([](EventLoop&) { std::this_thread::sleep_for(500ms); }, expect_hung_loop);
}

TEST(LoopWatch, SpinningLoopIsHung) {
  observe_loop([](EventLoop&) {}, expect_hung_loop);
}

TEST(LoopWatch, IdleLoopIsNotHung) {
  const auto idle = []() -> Task<> { co_await sleep_for(100ms); };
  observe_loop([&](EventLoop& loop) { loop.run(idle()); },
               [](LoopWatch& watch) {
                 std::this_thread::sleep_for(500ms);
                 EXPECT_FALSE(watch.is_loop_hung());
               });
}

// At the lowest priority, the loop's thread gets a seventieth of the CPU time that the observer gets.
TEST(LoopWatch, LoopThatWaitsForItsCpuIsNotHung) {
  observe_loop([](EventLoop&) { ::setpriority(PRIO_PROCESS, ::gettid(), 19); },
               [](LoopWatch& watch) {
                 for (const auto end = std::chrono::steady_clock::now() + 400ms;
                      std::chrono::steady_clock::now() < end;)
                   ASSERT_FALSE(watch.is_loop_hung());
               });
}

}  // namespace
}  // namespace fhv
