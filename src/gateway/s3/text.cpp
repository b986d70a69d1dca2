#include "gateway/s3/text.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <chrono>
#include <ctime>

namespace fhv::s3 {
namespace {

// gmtime_r and timegm take a process-wide lock, so the paths that every request runs use <chrono>.
struct CivilTime {
  static constexpr std::uint64_t kMaxUnixMs = 253'402'300'799'999;  // The formats have four digits for the year.

  explicit CivilTime(std::uint64_t unix_ms)
      : days(std::chrono::days(std::min(unix_ms, kMaxUnixMs) / 86'400'000)),
        date(days),
        time(std::chrono::seconds(std::min(unix_ms, kMaxUnixMs) / 1000 % 86'400)) {}

  std::chrono::sys_days days;
  std::chrono::year_month_day date;
  std::chrono::hh_mm_ss<std::chrono::seconds> time;
};

bool is_continuation_byte(char byte) { return (byte & 0xc0) == 0x80; }

bool is_unreserved(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') || character == '-' || character == '.' || character == '_' ||
         character == '~';
}

std::array<char, 2> format_hex_byte(char byte, std::string_view digits) {
  return {digits[static_cast<std::uint8_t>(byte) >> 4], digits[byte & 0xf]};
}

// Writes the last `digit_count` decimal digits of `number` at `offset`. Padded fields of fmt take ten times as long.
void write_digits(std::string& text, std::size_t offset, std::size_t digit_count, std::uint64_t number) {
  for (; digit_count > 0; number /= 10) text[offset + --digit_count] = static_cast<char>('0' + number % 10);
}

// Writes the digits of HH:MM:SS at `offset`.
void write_time(std::string& text, std::size_t offset, const std::chrono::hh_mm_ss<std::chrono::seconds>& time) {
  write_digits(text, offset, 2, time.hours().count());
  write_digits(text, offset + 3, 2, time.minutes().count());
  write_digits(text, offset + 6, 2, time.seconds().count());
}

}  // namespace

std::string_view trim_spaces(std::string_view text) {
  const std::size_t start = text.find_first_not_of(" \t");
  if (start == std::string_view::npos) return {};
  return text.substr(start, text.find_last_not_of(" \t") - start + 1);
}

std::string_view strip_quotes(std::string_view text) {
  return text.size() >= 2 && text.starts_with('"') && text.ends_with('"') ? text.substr(1, text.size() - 2) : text;
}

std::string convert_to_lower_case(std::string_view text) {
  std::string result(text);
  for (char& character : result) character = static_cast<char>(std::tolower(static_cast<std::uint8_t>(character)));
  return result;
}

std::string_view take_token(std::string_view& text, char separator) {
  const std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(token.size() + 1, text.size()));
  return token;
}

bool is_valid_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const char* position = text.begin(); position != text.end();) {
    const utf::code_point code_point = utf::utf_traits<char>::decode(position, text.end());
    if (code_point == utf::illegal || code_point == utf::incomplete) return false;
  }
  return true;
}

std::string remove_invalid_utf8(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char>(text.begin(), text.end());
}

std::size_t count_characters(std::string_view utf8_text) {
  return utf8_text.size() - std::ranges::count_if(utf8_text, is_continuation_byte);
}

bool matches_wildcards(std::string_view pattern, std::string_view utf8_text) {
  std::int64_t step_budget = INT64_MAX;
  return matches_wildcards(pattern, utf8_text, step_budget);
}

// Only the latest '*' needs to be extended, so the cost is at most the product of the two sizes.
bool matches_wildcards(std::string_view pattern, std::string_view utf8_text, std::int64_t& step_budget) {
  const auto remove_character = [](std::string_view& text) {
    do {
      text.remove_prefix(1);
    } while (!text.empty() && is_continuation_byte(text.front()));
  };
  std::optional<std::pair<std::string_view, std::string_view>> after_star;
  while (!utf8_text.empty()) {
    if (pattern == "*") return true;
    if (after_star && --step_budget < 0) return false;
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      after_star = {pattern, utf8_text};
    } else if (pattern.starts_with('?')) {
      pattern.remove_prefix(1);
      remove_character(utf8_text);
    } else if (pattern.starts_with(utf8_text.front())) {
      pattern.remove_prefix(1);
      utf8_text.remove_prefix(1);
    } else if (after_star) {
      remove_character(after_star->second);
      std::tie(pattern, utf8_text) = *after_star;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

std::optional<std::uint64_t> parse_unsigned(std::string_view text, int base) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

std::string encode_percent(std::string_view text, bool keeps_slashes) {
  std::string result;
  result.reserve(text.size());
  for (const char character : text) {
    if (is_unreserved(character) || (keeps_slashes && character == '/')) {
      result += character;
    } else {
      (result += '%').append(format_hex_byte(character, "0123456789ABCDEF").data(), 2);
    }
  }
  return result;
}

std::string encode_hex(std::string_view bytes) {
  std::string result(bytes.size() * 2, '\0');
  char* output = result.data();
  for (const char byte : bytes) output = std::ranges::copy(format_hex_byte(byte, "0123456789abcdef"), output).out;
  return result;
}

std::optional<std::string> decode_hex(std::string_view text) {
  if (text.size() % 2 != 0) return std::nullopt;
  std::string result;
  for (std::size_t index = 0; index < text.size(); index += 2) {
    const auto byte = parse_unsigned(text.substr(index, 2), 16);
    if (!byte) return std::nullopt;
    result += static_cast<char>(*byte);
  }
  return result;
}

std::string encode_base64(std::string_view bytes) {
  std::string result(bytes.size() / 3 * 4 + 5, '\0');
  result.resize(EVP_EncodeBlock(reinterpret_cast<std::uint8_t*>(result.data()),
                                reinterpret_cast<const std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size())));
  return result;
}

std::optional<std::string> decode_base64(std::string_view text) {
  if (text.empty()) return std::nullopt;
  std::string result(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<std::uint8_t*>(result.data()),
                                   reinterpret_cast<const std::uint8_t*>(text.data()), static_cast<int>(text.size()));
  // EVP_DecodeBlock counts padding as data, and accepts it anywhere.
  const auto padding_size = std::ranges::count(text, '=');
  if (size < padding_size) return std::nullopt;
  result.resize(size - padding_size);
  return encode_base64(result) == text ? std::optional(result) : std::nullopt;
}

std::string format_http_date(std::uint64_t unix_ms) {
  constexpr std::string_view kWeekdays = "SunMonTueWedThuFriSat";
  constexpr std::string_view kMonths = "JanFebMarAprMayJunJulAugSepOctNovDec";
  const auto [days, date, time] = CivilTime(unix_ms);
  std::string text = "Www, DD Mmm YYYY HH:MM:SS GMT";
  kWeekdays.copy(text.data(), 3, std::chrono::weekday(days).c_encoding() * 3);
  write_digits(text, 5, 2, unsigned{date.day()});
  kMonths.copy(&text[8], 3, (unsigned{date.month()} - 1) * 3);
  write_digits(text, 12, 4, int{date.year()});
  write_time(text, 17, time);
  return text;
}

std::string format_iso_date(std::uint64_t unix_ms) {
  const auto [days, date, time] = CivilTime(unix_ms);
  std::string text = "YYYY-MM-DDTHH:MM:SS.000Z";
  write_digits(text, 0, 4, int{date.year()});
  write_digits(text, 5, 2, unsigned{date.month()});
  write_digits(text, 8, 2, unsigned{date.day()});
  write_time(text, 11, time);
  return text;
}

std::string format_exact_iso_date(std::uint64_t unix_ms) {
  return fmt::format("{}{:03}Z", format_iso_date(unix_ms).substr(0, 20), unix_ms % 1000);
}

std::optional<std::uint64_t> parse_iso_date(std::string_view text) {
  constexpr std::size_t kDateSize = 10, kDateAndTimeSize = 19;
  std::string digits =
      text.size() == kDateSize ? std::string(text) + "T00:00:00" : std::string(text.substr(0, kDateAndTimeSize));
  if (digits.size() != kDateAndTimeSize || digits[4] != '-' || digits[7] != '-' || digits[13] != ':' ||
      digits[16] != ':')
    return std::nullopt;
  std::erase_if(digits, [](char character) { return character == '-' || character == ':'; });
  std::optional<std::int64_t> seconds = parse_signature_date(digits + 'Z');
  std::string_view rest = text.substr(std::min(text.size(), kDateAndTimeSize));
  std::string fraction;
  if (rest.starts_with('.')) {
    fraction = rest.substr(1, rest.find_first_not_of("0123456789", 1) - 1);
    rest.remove_prefix(1 + fraction.size());
  }
  if (seconds && !rest.empty() && rest != "Z") {
    const std::string zone(rest);
    std::tm time{};
    if (strptime(zone.c_str(), "%z", &time) != zone.c_str() + zone.size()) return std::nullopt;
    *seconds -= time.tm_gmtoff;
  }
  if (!seconds || *seconds < 0) return std::nullopt;
  return *seconds * 1000 + *parse_unsigned((fraction + "000").substr(0, 3));
}

std::optional<std::int64_t> parse_http_date(std::string_view text) {
  const std::string terminated(text);
  // The three forms of RFC 9110, section 5.6.7, and the numeric zone that some S3 clients send.
  for (const char* format : {"%a, %d %b %Y %T GMT", "%a, %d-%b-%y %T GMT", "%a %b %e %T %Y", "%a, %d %b %Y %T %z"}) {
    std::tm time{};
    if (strptime(terminated.c_str(), format, &time) != terminated.c_str() + terminated.size()) continue;
    const std::int64_t zone_offset = time.tm_gmtoff;  // timegm resets it.
    return timegm(&time) - zone_offset;
  }
  return std::nullopt;
}

std::optional<std::int64_t> parse_signature_date(std::string_view text) {
  if (text.size() != 16 || text[8] != 'T' || text[15] != 'Z') return std::nullopt;
  const auto day = parse_unsigned(text.substr(0, 8));
  const auto time = parse_unsigned(text.substr(9, 6));
  if (!day || !time) return std::nullopt;
  const auto date =
      std::chrono::year(*day / 10'000) / std::chrono::month(*day / 100 % 100) / std::chrono::day(*day % 100);
  const std::int64_t hours = *time / 10'000, minutes = *time / 100 % 100, seconds = *time % 100;
  if (!date.ok() || hours > 23 || minutes > 59 || seconds > 60) return std::nullopt;
  return std::chrono::sys_days(date).time_since_epoch().count() * 86'400 + hours * 3600 + minutes * 60 + seconds;
}

}  // namespace fhv::s3
