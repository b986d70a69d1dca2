#include "gateway/fuse/thread_cache.h"

#include <chrono>
#include <thread>
#include <utility>

namespace fhv::file {
namespace {

constexpr std::chrono::milliseconds kIdleTimeout{100};

}  // namespace

void ThreadCache::start_function(std::move_only_function<void()> function) {
  if (std::unique_lock lock(state_->mutex); state_->functions.size() < state_->idle_thread_count) {
    state_->functions.push_back(std::move(function));
    lock.unlock();
    state_->function_added.notify_one();
    return;
  }
  std::thread([state = state_, function = std::move(function)]() mutable {
    for (; function; function = wait_for_function(*state)) std::exchange(function, nullptr)();
  }).detach();
}

std::move_only_function<void()> ThreadCache::wait_for_function(State& state) {
  std::unique_lock lock(state.mutex);
  ++state.idle_thread_count;
  const bool has_function = state.function_added.wait_for(lock, kIdleTimeout, [&] { return !state.functions.empty(); });
  --state.idle_thread_count;
  if (!has_function) return {};
  std::move_only_function<void()> function = std::move(state.functions.front());
  state.functions.pop_front();
  return function;
}

}  // namespace fhv::file
