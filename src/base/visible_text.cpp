#include "base/visible_text.h"

#include <algorithm>

namespace fhv {

Status validate_visible_text(std::string_view subject, std::string_view text) {
  // fmt escapes every character that is not printable. Beyond those, it adds only two quotes and these backslashes.
  const std::string quoted = fmt::format("{:?}", text);
  const std::size_t backslash_count = std::ranges::count(text, '"') + std::ranges::count(text, '\\');
  if (quoted.size() == text.size() + 2 + backslash_count && !text.starts_with(' ') && !text.ends_with(' ')) return {};
  return make_error(ErrorCode::invalid_argument,
                    "{} {} must have no invisible character, and no space at its start or end", subject, quoted);
}

Status validate_ascii_word(std::string_view subject, std::string_view text) {
  const auto* invalid = std::ranges::find_if(text, [](unsigned char byte) { return byte <= ' ' || byte > '~'; });
  if (invalid == text.end()) return {};
  return make_error(ErrorCode::invalid_argument,
                    "{} {:?} must be printable ASCII without spaces, but has byte {:#04x} at offset {}", subject, text,
                    static_cast<unsigned char>(*invalid), invalid - text.begin());
}

}  // namespace fhv
