#include "base/quantity.h"

#include <algorithm>
#include <cctype>

#include "base/bytes.h"

namespace fhv {
namespace {

using Wide = unsigned __int128;
constexpr std::uint64_t kMaxNumber = std::numeric_limits<std::uint64_t>::max();

std::optional<std::uint64_t> find_size_multiplier(std::string_view unit) {
  if (unit.empty() || unit == "b") return 1;
  const std::size_t index = std::string_view("kmgtp").find(unit.front());
  const std::string_view suffix = unit.substr(1);
  if (index == std::string_view::npos || !(suffix.empty() || suffix == "b" || suffix == "ib")) return std::nullopt;
  return kKiB << (10 * index);
}

}  // namespace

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

Result<std::uint64_t> parse_size(std::string_view text) {
  return parse_quantity(text, {"size", "bytes, or a number with K, M, G, T or P", find_size_multiplier});
}

}  // namespace fhv
