#pragma once

// Parses numbers with units. Units are case-insensitive, and a fraction, such as 1.5G, is accepted if the result is a
// whole number. Each parser fails with `invalid_argument` and a message that quotes `text`.

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/error.h"

namespace fhv {

struct Quantity {
  std::string_view name;
  std::string_view syntax;
  std::optional<std::uint64_t> (*find_multiplier)(std::string_view lowercase_unit);
  std::uint64_t maximum = UINT64_MAX;
};

Result<std::uint64_t> parse_quantity(std::string_view text, const Quantity& quantity);
// Bytes, or K, M, G, T, P (powers of 1024), optionally followed by B or iB.
Result<std::uint64_t> parse_size(std::string_view text);

}  // namespace fhv
