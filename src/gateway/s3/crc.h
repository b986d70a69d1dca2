#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace fhv::s3 {

// A reflected CRC of 32 or 64 bits whose initial value and final mask are all ones, computed 16 bytes at a time. No
// static library in Debian 12 offers CRC-64/NVME, or the combination of CRCs that multipart uploads need.
class Crc {
 public:
  Crc(std::uint64_t reflected_polynomial, int bit_count) : polynomial_(reflected_polynomial), bit_count_(bit_count) {
    for (std::size_t byte = 0; byte < 256; ++byte) {
      std::uint64_t remainder = byte;
      for (auto& table : tables_) {
        for (int bit = 0; bit < 8; ++bit) remainder = multiply_by_x(remainder);
        table[byte] = remainder;
      }
    }
  }

  int get_byte_count() const { return bit_count_ / 8; }

  // Returns the CRC of a message with the CRC `crc` followed by `data`. The CRC of no bytes is 0.
  std::uint64_t extend(std::uint64_t crc, std::string_view data) const {
    const std::uint64_t mask = ~0ULL >> (64 - bit_count_);
    crc ^= mask;
    for (; data.size() >= 16; data.remove_prefix(16)) {
      std::array<std::uint64_t, 2> words{};
      std::memcpy(words.data(), data.data(), sizeof words);
      crc = reduce_word(words[1], 0) ^ reduce_word(words[0] ^ crc, 8);
    }
    for (const char byte : data) crc = tables_[0][static_cast<std::uint8_t>(crc ^ byte)] ^ crc >> 8;
    return crc ^ mask;
  }

  // Returns the CRC of the concatenation of two messages, from their CRCs.
  std::uint64_t combine(std::uint64_t first, std::uint64_t second, std::uint64_t second_length) const {
    for (std::uint64_t power = 1ULL << (bit_count_ - 9); second_length != 0; second_length >>= 1) {  // From x^8.
      if ((second_length & 1) != 0) first = multiply(first, power);
      power = multiply(power, power);
    }
    return first ^ second;
  }

 private:
  std::uint64_t multiply_by_x(std::uint64_t value) const { return value >> 1 ^ (polynomial_ & -(value & 1)); }

  std::uint64_t multiply(std::uint64_t left, std::uint64_t right) const {
    std::uint64_t product = 0;
    for (int bit = bit_count_ - 1; bit >= 0; --bit, right = multiply_by_x(right)) product ^= right & -(left >> bit & 1);
    return product;
  }

  // The remainder of `word` followed by `zero_count` zero bytes.
  std::uint64_t reduce_word(std::uint64_t word, std::size_t zero_count) const {
    std::uint64_t remainder = 0;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < 8; ++index)
      remainder ^= tables_[zero_count + 7 - index][word >> 8 * index & 0xff];
    return remainder;
  }

  std::uint64_t polynomial_;
  int bit_count_;
  std::array<std::array<std::uint64_t, 256>, 16> tables_{};  // [n][b]: the remainder of b followed by n zero bytes.
};

}  // namespace fhv::s3
