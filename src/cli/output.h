#pragma once

// Standard output carries a command's result; progress and errors go to standard error. To build a Json value, include
// <nlohmann/json.hpp> in the source file.

#include <string>
#include <vector>

#include "base/error.h"
#include "orchestrator/json.h"

namespace fhv {

using TableRow = std::vector<std::string>;

enum class ExitStatus : std::uint8_t { done, failed, usage, refused };

// Prints the command's one JSON document. Invalid UTF-8 is replaced with U+FFFD.
void print_json(const Json& document);
// Prints left-aligned columns, with control characters escaped. `header` may be empty.
void print_table(const TableRow& header, const std::vector<TableRow>& rows);
// Prints `line` and flushes, with control characters escaped.
void print_line(std::string_view line);
// Prints `document` if `is_json`, and `line` otherwise.
void print_result(bool is_json, const Json& document, std::string_view line);

// Prints `error` to standard error and, if `is_json` and no document has been printed, format_error(error). Returns:
//   refused  for an error with a node's status, and for wrong_node, stale_generation, wrong_state, busy, exists,
//            not_found, no_space, fenced and permission_denied;
//   usage    for invalid_argument;
//   failed   otherwise, which includes every unknown outcome.
ExitStatus report_error(const Error& error, bool is_json);

}  // namespace fhv
