#pragma once

// Checks of names that users type or paste. Two names that look alike must not denote different things.

#include <string_view>

#include "base/error.h"

namespace fhv {

// Fails with `invalid_argument` if `text` is not UTF-8, begins or ends with a space, or has a control, format or
// separator character other than the space. `subject`, such as "tenant", is for the message.
Status validate_visible_text(std::string_view subject, std::string_view text);

// Fails with `invalid_argument` unless `text` is printable ASCII without spaces. That also excludes the dashes and
// letters that only resemble those of ASCII.
Status validate_ascii_word(std::string_view subject, std::string_view text);

}  // namespace fhv
