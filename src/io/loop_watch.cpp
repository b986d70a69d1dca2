#include "io/loop_watch.h"

#include <pthread.h>
#include <unistd.h>

#include "base/log.h"
#include "io/file.h"

namespace fhv {
namespace {

constexpr Duration kHeartbeatTimeout = 250ms;

}  // namespace

LoopWatch::LoopWatch(std::function<void()> on_heartbeat) : thread_id_(::gettid()) {
  heartbeat_->callback = std::move(on_heartbeat);
  FHV_CHECK(::pthread_getcpuclockid(::pthread_self(), &cpu_clock_) == 0);
}

void LoopWatch::post_heartbeat() {
  if (heartbeat_->is_pending.exchange(true)) return;
  post_time_ = std::chrono::steady_clock::now();
  cpu_time_at_post_ = read_cpu_time();
  loop_.post([posted = std::weak_ptr(heartbeat_)] {
    if (const std::shared_ptr<Heartbeat> heartbeat = posted.lock()) {
      heartbeat->callback();
      heartbeat->is_pending = false;
    }
  });
}

bool LoopWatch::is_loop_hung() const {
  if (!heartbeat_->is_pending || std::chrono::steady_clock::now() < post_time_ + kHeartbeatTimeout) return false;
  return read_cpu_time() - cpu_time_at_post_ >= kHeartbeatTimeout || !is_thread_runnable();
}

Duration LoopWatch::read_cpu_time() const {
  timespec time{};
  ::clock_gettime(cpu_clock_, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// The state follows the thread's name, which is in parentheses and can contain any character.
bool LoopWatch::is_thread_runnable() const {
  const std::string status = read_small_file(fmt::format("/proc/self/task/{}/stat", thread_id_), 4 * kKiB).value_or("");
  const std::size_t name_end = status.rfind(')');
  return name_end != std::string::npos && std::string_view(status).substr(name_end).starts_with(") R");
}

}  // namespace fhv
