#include "base/visible_text.h"

#include <algorithm>
#include <bit>
#include <cctype>

namespace fhv {
namespace {

struct Lookalikes {
  std::string_view characters;
  std::string_view replacement;
};

// Dashes, the blank characters that count as printable, and Cyrillic and Greek letters.
constexpr Lookalikes kLookalikes[] = {
    {"\u2010\u2011\u2012\u2013\u2014\u2212", "-"},
    {"\u034f\u3164\ufe0e\ufe0f", ""},
    {"\u0410\u0430\u0391", "a"},
    {"\u0412\u0392", "b"},
    {"\u0421\u0441", "c"},
    {"\u0415\u0435\u0395", "e"},
    {"\u041d\u0397", "h"},
    {"\u041a\u039a", "k"},
    {"\u041c\u039c", "m"},
    {"\u041e\u043e\u039f\u03bf", "o"},
    {"\u0420\u0440\u03a1", "p"},
    {"\u0422\u03a4", "t"},
    {"\u0425\u0445\u03a7", "x"},
    {"\u0443\u03a5", "y"},
};

}  // namespace

Status validate_visible_text(std::string_view subject, std::string_view text) {
  // fmt escapes every character that is not printable. Beyond those, it adds only two quotes and these backslashes.
  const std::string quoted = fmt::format("{:?}", text);
  const std::size_t backslash_count = std::ranges::count(text, '"') + std::ranges::count(text, '\\');
  if (quoted.size() == text.size() + 2 + backslash_count && !text.ends_with(' ')) return {};
  return make_error(ErrorCode::invalid_argument, "{} {} must have no invisible character, and no space at its end",
                    subject, quoted);
}

bool has_combining_accent(std::string_view text) {
  const auto is_accent = [](unsigned char first, unsigned char second) {
    return first == 0xcc || (first == 0xcd && second <= 0xaf);
  };
  return std::ranges::adjacent_find(text, is_accent) != text.end();
}

std::string fold_lookalikes(std::string_view text) {
  std::string folded;
  while (!text.empty()) {
    const std::string_view character =
        text.substr(0, std::max(1, std::countl_one(static_cast<unsigned char>(text[0]))));
    text.remove_prefix(character.size());
    if (character.size() == 1) {
      folded += static_cast<char>(std::tolower(static_cast<unsigned char>(character[0])));
      continue;
    }
    const auto* group =
        std::ranges::find_if(kLookalikes, [&](const Lookalikes& row) { return row.characters.contains(character); });
    folded += group == std::end(kLookalikes) ? character : group->replacement;
  }
  return folded;
}

}  // namespace fhv
