#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace fhv {

// Returns nullopt if a '%' is not followed by two hexadecimal digits.
std::optional<std::string> decode_percent(std::string_view text, bool is_plus_a_space);

}  // namespace fhv
