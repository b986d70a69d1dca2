#pragma once

#include <map>
#include <string>

#include "base/log.h"

namespace fhv::simulation {

using Counters = std::map<std::string, std::uint64_t, std::less<>>;

// The result of one run.
struct Report {
  std::string violation;  // The first one, as "<check>: <detail>". Empty if the run passed.
  Counters counters;
  std::uint64_t trace_hash = 0;

  void increment_counter(const std::string& name, std::uint64_t amount = 1) { counters[name] += amount; }

  template <typename... Arguments>
  void record_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!violation.empty()) return;
    violation = fmt::format(format, std::forward<Arguments>(arguments)...);
    log_message(LogLevel::error, "VIOLATION {}", violation);
  }
};

}  // namespace fhv::simulation
