#pragma once

// The only parser of JSON that this process has not written itself. nlohmann::json copies and prints values
// recursively, and nlohmann::ordered_json searches an object's keys linearly, so a size limit bounds neither the stack
// nor the time.

#include <string_view>

#include "base/error.h"

namespace fhv {

inline constexpr std::size_t kMaxJsonDepth = 8;        // Of arrays and objects.
inline constexpr std::size_t kMaxJsonKeyCount = 1024;  // Of one object.

// Fails with `invalid_argument` unless `text` is one JSON object within those limits, in which no object repeats a key.
// The message is a predicate, such as "has more than 8 levels", and quotes no value.
Status check_json_object(std::string_view text);

// `Document` is nlohmann::json or nlohmann::ordered_json. An error's message starts with `subject`.
template <typename Document>
Result<Document> parse_json_object(std::string_view subject, std::string_view text) {
  if (const Status status = check_json_object(text); !status)
    return make_error(status.error().code, "{} {}", subject, status.error().message);
  return Document::parse(text);
}

}  // namespace fhv
