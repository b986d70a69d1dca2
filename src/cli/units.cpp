#include "cli/units.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <limits>
#include <optional>

namespace fhv {
namespace {

using Wide = unsigned __int128;
constexpr std::uint64_t kMaxNumber = std::numeric_limits<std::uint64_t>::max();

struct Quantity {
  std::string_view name;
  std::string_view syntax;
  std::optional<std::uint64_t> (*find_multiplier)(std::string_view lowercase_unit);
  std::uint64_t maximum = kMaxNumber;
};

Result<std::uint64_t> parse_quantity(std::string_view text, const Quantity& quantity) {
  const auto refuse = [&](std::string_view cause) {
    return make_error(ErrorCode::invalid_argument, "invalid {} '{}': {}", quantity.name, text, cause);
  };
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  std::string unit(text.substr(number.size()));
  unit.erase(0, unit.find_first_not_of(' '));
  std::ranges::transform(unit, unit.begin(), [](unsigned char character) { return std::tolower(character); });
  const std::optional<std::uint64_t> multiplier = quantity.find_multiplier(unit);
  if (!multiplier || number.empty() || number.ends_with('.') || std::ranges::count(number, '.') > 1) {
    return refuse(fmt::format("expected {}", quantity.syntax));
  }
  Wide numerator = 0;
  Wide denominator = 1;
  bool is_fraction = false;
  for (const char character : number) {
    if (character == '.') {
      is_fraction = true;
      continue;
    }
    numerator = numerator * 10 + (character - '0');
    if (is_fraction) denominator *= 10;
    if (numerator > kMaxNumber || denominator > kMaxNumber) return refuse("too many digits");
  }
  numerator *= *multiplier;
  if (numerator / denominator > quantity.maximum) return refuse("too large");
  if (numerator % denominator != 0) return refuse("not a whole number of the base unit");
  return static_cast<std::uint64_t>(numerator / denominator);
}

std::optional<std::uint64_t> find_size_multiplier(std::string_view unit) {
  if (unit.empty() || unit == "b") return 1;
  const std::size_t index = std::string_view("kmgtp").find(unit.front());
  const std::string_view suffix = unit.substr(1);
  if (index == std::string_view::npos || !(suffix.empty() || suffix == "b" || suffix == "ib")) return std::nullopt;
  return kKiB << (10 * index);
}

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

Result<std::uint64_t> parse_size(std::string_view text) {
  return parse_quantity(text, {"size", "bytes, or a number with K, M, G, T or P", find_size_multiplier});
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
