#pragma once

// The text encodings of the S3 protocol. Each parser returns nullopt for malformed input.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "http/percent_encoding.h"

namespace fhv::s3 {

std::string_view trim_spaces(std::string_view text);
std::string_view strip_quotes(std::string_view text);
std::string convert_to_lower_case(std::string_view text);
// Returns the text before the first `separator`, and removes it and the separator from `text`.
std::string_view take_token(std::string_view& text, char separator);
bool is_valid_utf8(std::string_view text);
std::string remove_invalid_utf8(std::string_view text);
std::size_t count_characters(std::string_view utf8_text);
// In `pattern`, '*' stands for any characters and '?' for one.
bool matches_wildcards(std::string_view pattern, std::string_view utf8_text);
// The same, for a pattern and a text whose sizes have a large product. It subtracts each step after the first '*' from
// `step_budget`. Once that is negative, the result is meaningless.
bool matches_wildcards(std::string_view pattern, std::string_view utf8_text, std::int64_t& step_budget);

std::optional<std::uint64_t> parse_unsigned(std::string_view text, int base = 10);

// Escapes every byte but the unreserved characters of RFC 3986 and, if `keeps_slashes`, '/'.
std::string encode_percent(std::string_view text, bool keeps_slashes);
using fhv::decode_percent;
std::string encode_hex(std::string_view bytes);  // Lower case.
std::optional<std::string> decode_hex(std::string_view text);
std::string encode_base64(std::string_view bytes);
std::optional<std::string> decode_base64(std::string_view text);

std::string format_http_date(std::uint64_t unix_ms);  // Sun, 06 Nov 1994 08:49:37 GMT
std::string format_iso_date(std::uint64_t unix_ms);   // 1994-11-06T08:49:37.000Z, in whole seconds like the former.
std::string format_exact_iso_date(std::uint64_t unix_ms);  // With the milliseconds.
// Takes a date from 1970 on, with an optional time and zone, and returns milliseconds since the Unix epoch.
std::optional<std::uint64_t> parse_iso_date(std::string_view text);
// Both return seconds since the Unix epoch.
std::optional<std::int64_t> parse_http_date(std::string_view text);
std::optional<std::int64_t> parse_signature_date(std::string_view text);  // 19941106T084937Z

}  // namespace fhv::s3
