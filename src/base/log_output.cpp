#include "base/log_output.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <climits>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>

namespace fhv {
namespace {

constexpr std::size_t kMaxBacklogSize = std::size_t{1} << 20;
constexpr std::chrono::seconds kFlushTimeout{1};

struct Backlog {
  std::mutex mutex;
  std::condition_variable emptied;
  std::string text;
  std::size_t dropped_count = 0;
  bool has_writer = false;
};

// It is never destroyed, since its thread can still be blocked at the process's exit.
Backlog& get_backlog() {
  static Backlog* const backlog = [] {
    std::ignore = std::atexit(flush_log_lines);
    return new Backlog;
  }();
  return *backlog;
}

// Returns the rest of `text` for which standard error had no room within `timeout_ms`. An error discards the rest.
std::string_view write_available(std::string_view text, int timeout_ms) {
  for (pollfd entry{.fd = STDERR_FILENO, .events = POLLOUT}; !text.empty() && ::poll(&entry, 1, timeout_ms) != 0;) {
    // A writable pipe or socket takes PIPE_BUF bytes without blocking.
    const ssize_t size = ::write(STDERR_FILENO, text.data(), std::min<std::size_t>(text.size(), PIPE_BUF));
    if (size < 0 && errno != EINTR && errno != EAGAIN) return {};
    text.remove_prefix(std::max<ssize_t>(size, 0));
  }
  return text;
}

void write_backlog() {
  Backlog& backlog = get_backlog();
  std::unique_lock lock(backlog.mutex);
  while (!backlog.text.empty()) {
    std::string text = std::exchange(backlog.text, {});
    if (const std::size_t count = std::exchange(backlog.dropped_count, 0); count > 0)
      text += fmt::format("dropped {} log lines while standard error was blocked\n", count);
    lock.unlock();
    write_available(text, /*timeout_ms=*/-1);
    lock.lock();
  }
  backlog.has_writer = false;
  backlog.emptied.notify_all();
}

}  // namespace

void send_log_line(std::string_view line) {
  Backlog& backlog = get_backlog();
  const std::scoped_lock lock(backlog.mutex);
  if (!backlog.has_writer) {
    backlog.text = write_available(line, /*timeout_ms=*/0);
    backlog.has_writer = !backlog.text.empty();
    if (backlog.has_writer) std::thread(write_backlog).detach();
  } else if (backlog.text.size() < kMaxBacklogSize) {
    backlog.text += line;
  } else {
    ++backlog.dropped_count;
  }
}

void flush_log_lines() {
  Backlog& backlog = get_backlog();
  std::unique_lock lock(backlog.mutex);
  backlog.emptied.wait_for(lock, kFlushTimeout, [&] { return !backlog.has_writer; });
}

}  // namespace fhv
