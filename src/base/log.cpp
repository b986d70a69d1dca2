#include "base/log.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>

#include "base/log_output.h"

namespace fhv {
namespace {

constexpr std::array<std::string_view, 5> kLevelNames = {"debug", "info", "warning", "error", "off"};

LogLevel read_initial_level() {
  const char* name = std::getenv("FHV_LOG_LEVEL");
  const auto* match = std::ranges::find(kLevelNames, name != nullptr ? name : "");
  return match == kLevelNames.end() ? LogLevel::info : static_cast<LogLevel>(match - kLevelNames.begin());
}

std::string format_timestamp() {
  const auto since_epoch = std::chrono::system_clock::now().time_since_epoch();
  const auto microseconds = std::chrono::duration_cast<std::chrono::microseconds>(since_epoch).count();
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(microseconds / 1'000'000), microseconds % 1'000'000);
}

std::atomic<LogLevel> minimum_level = read_initial_level();
thread_local std::string (*prefix_source)() = nullptr;

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }

bool is_log_enabled(LogLevel level) { return level >= minimum_level.load(std::memory_order_relaxed); }

void set_log_prefix_source(std::string (*get_prefix)()) { prefix_source = get_prefix; }

void write_log_line(LogLevel level, std::string_view message) {
  std::string line = fmt::format("{} {} ", prefix_source != nullptr ? prefix_source() : format_timestamp(),
                                 kLevelNames[static_cast<std::size_t>(level)]);
  for (const unsigned char character : message) {
    if (character < 0x20 || character == 0x7f) {
      line += fmt::format("\\x{:02x}", character);
    } else {
      line += static_cast<char>(character);
    }
  }
  line += '\n';
  send_log_line(line);
}

void fail_check(const char* condition, const char* file, int line) {
  write_log_line(LogLevel::error, fmt::format("invariant violated at {}:{}: {}", file, line, condition));
  flush_log_lines();
  std::abort();
}

}  // namespace fhv
