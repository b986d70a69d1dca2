#include "http/percent_encoding.h"

#include <charconv>

namespace fhv {

std::optional<std::string> decode_percent(std::string_view text, bool is_plus_a_space) {
  std::string result;
  result.reserve(text.size());
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      result += is_plus_a_space && text[index] == '+' ? ' ' : text[index];
      continue;
    }
    const std::string_view digits = text.substr(index + 1, 2);
    unsigned byte = 0;
    if (digits.size() < 2 || std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end())
      return std::nullopt;
    result += static_cast<char>(byte);
    index += 2;
  }
  return result;
}

}  // namespace fhv
