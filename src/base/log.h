#pragma once

#include <fmt/format.h>

#include <string_view>

namespace fhv {

enum class LogLevel { debug, info, warning, error, off };

// The initial level is $FHV_LOG_LEVEL (debug, info, warning, error or off), or info.
void set_log_level(LogLevel level);
bool is_log_enabled(LogLevel level);
// Replaces the timestamp at the start of each line of the calling thread. nullptr restores it.
void set_log_prefix_source(std::string (*get_prefix)());
// Writes one line to standard error, with control characters escaped.
void write_log_line(LogLevel level, std::string_view message);

template <typename... Arguments>
void log_message(LogLevel level, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (is_log_enabled(level)) write_log_line(level, fmt::format(format, std::forward<Arguments>(arguments)...));
}

[[noreturn]] void fail_check(const char* condition, const char* file, int line);

}  // namespace fhv

// Aborts on a violated invariant, in every build type. Input and operating errors are returned as Error instead.
#define FHV_CHECK(condition) ((condition) ? static_cast<void>(0) : ::fhv::fail_check(#condition, __FILE__, __LINE__))
