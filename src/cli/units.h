#pragma once

// The quantities that only the command line parses, by the rules of base/quantity.h.

#include <string>
#include <string_view>

#include "base/quantity.h"
#include "base/size_format.h"
#include "io/scheduler.h"

namespace fhv {

Result<std::uint64_t> parse_integer(std::string_view text);
// ms, s, m, h or d, up to 100 years. Only 0 needs no unit.
Result<Duration> parse_duration(std::string_view text);
// kbit, mbit or gbit (powers of 1000). Returns a positive number of bits per second.
Result<std::uint64_t> parse_link_rate(std::string_view text);

// For tables: "250 ms", "3.2 s", "4m05s", "2h03m".
std::string format_duration(Duration duration);

// Returns, for example, "1 volume" or "2 volumes".
std::string format_count(std::size_t count, std::string_view noun);

}  // namespace fhv
