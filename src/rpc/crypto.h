#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

namespace fhv {

// A SHA-256 digest, an HMAC, a key or a nonce.
using Block256 = std::array<std::uint8_t, 32>;

template <typename T>
  requires std::has_unique_object_representations_v<T>
std::string_view view_as_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

Block256 draw_secret();
Block256 compute_digest(std::string_view message);
// HMAC-SHA-256 of `label`, a zero byte and `message`. Distinct labels give independent results under one key.
Block256 compute_mac(const Block256& key, std::string_view label, std::string_view message);
// Runs in constant time.
bool is_same_secret(const Block256& left, const Block256& right);

std::string format_secret(const Block256& secret);
// Accepts exactly 64 hexadecimal digits.
std::optional<Block256> parse_secret(const std::string& text);

}  // namespace fhv
