#pragma once

// Checks of names that users type or paste. Two names that look alike must not denote different things.

#include <string_view>

#include "base/error.h"

namespace fhv {

// Fails with `invalid_argument` if `text` is not UTF-8, ends with a space, or has a control, format or separator
// character other than the space. `subject`, such as "tenant", is for the message.
Status validate_visible_text(std::string_view subject, std::string_view text);

// True if `text` has one of U+0300 to U+036F, with which an accented letter has a second encoding.
bool has_combining_accent(std::string_view text);

// Returns equal texts for names that differ only in the case of ASCII letters, in dashes, or in Greek or Cyrillic
// letters that look like Latin ones.
std::string fold_lookalikes(std::string_view text);

}  // namespace fhv
