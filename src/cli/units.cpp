#include "cli/units.h"

#include <algorithm>
#include <array>
#include <optional>

namespace fhv {
namespace {

std::optional<std::uint64_t> find_duration_multiplier(std::string_view unit) {
  static constexpr auto kUnits = std::to_array<std::pair<std::string_view, Duration>>(
      {{"ms", 1ms}, {"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}});
  const auto* match = std::ranges::find(kUnits, unit, [](const auto& entry) { return entry.first; });
  return match == kUnits.end() ? std::nullopt : std::optional<std::uint64_t>(match->second.count());
}

std::optional<std::uint64_t> find_link_rate_multiplier(std::string_view unit) {
  if (unit == "kbit") return 1'000;
  if (unit == "mbit") return 1'000'000;
  if (unit == "gbit") return 1'000'000'000;
  return std::nullopt;
}

}  // namespace

Result<std::uint64_t> parse_integer(std::string_view text) {
  const auto find_multiplier = [](std::string_view unit) {
    return unit.empty() ? std::optional<std::uint64_t>(1) : std::nullopt;
  };
  return parse_quantity(text, {"integer", "a non-negative decimal integer", find_multiplier});
}

Result<Duration> parse_duration(std::string_view text) {
  if (text == "0") return Duration::zero();
  constexpr Duration kMaxDuration = 100 * 365 * 24h;  // A deadline this far ahead does not overflow Instant.
  const Result<std::uint64_t> nanoseconds = parse_quantity(
      text, {"duration", "a number with ms, s, m, h or d", find_duration_multiplier, kMaxDuration.count()});
  if (!nanoseconds) return std::unexpected(nanoseconds.error());
  return Duration(*nanoseconds);
}

Result<std::uint64_t> parse_link_rate(std::string_view text) {
  Result<std::uint64_t> rate =
      parse_quantity(text, {"link rate", "a number with kbit, mbit or gbit", find_link_rate_multiplier});
  if (rate && *rate == 0) rate = make_error(ErrorCode::invalid_argument, "invalid link rate '{}': is zero", text);
  return rate;
}

std::string format_duration(Duration duration) {
  if (duration < 1s) return fmt::format("{} ms", duration / 1ms);
  if (duration < 1min) return fmt::format("{:.1f} s", duration / 1.0s);
  if (duration < 1h) return fmt::format("{}m{:02}s", duration / 1min, duration / 1s % 60);
  return fmt::format("{}h{:02}m", duration / 1h, duration / 1min % 60);
}

std::string format_count(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace fhv
