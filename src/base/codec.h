#pragma once

// The binary encoding of all wire messages and stored records, derived from the types' fields.
//
//   integer, enum, bool   LEB128 (zigzag if signed)     string, Bytes   LEB128 length, contents
//   Counter               LEB128
//   StrongId              8 bytes, little endian        vector          LEB128 count, elements
//   optional              0, or 1 and the value         variant         LEB128 index, value
//   aggregate             32-bit length, fields in declaration order
//
// A decoder skips trailing fields that it does not know and leaves missing ones at their defaults. A format therefore
// stays compatible if fields, enumerators and variant alternatives are only appended.
//
// An aggregate that no decoder may alter declares `kBaseFieldCount`, the number of fields that every version knows. A
// later field must encode as zero bytes while it is unused. If one is in use, bit 31 of the length is set, and a
// decoder that lacks that field fails. So do versions up to 0.2.0, for which such a length exceeds the input.

#include <array>
#include <cstring>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/fields.h"
#include "base/ids.h"

namespace fhv {

template <typename T>
concept ExactAggregate = requires { T::kBaseFieldCount; };

inline constexpr std::uint32_t kExtendedAggregateFlag = 1U << 31;

class Encoder {
 public:
  Encoder() = default;
  Encoder(const Encoder&) = delete;
  Encoder& operator=(const Encoder&) = delete;

  template <typename T>
  void write(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      write(std::to_underlying(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      write_varint(value);
    } else if constexpr (std::is_integral_v<T>) {
      write_varint(static_cast<std::uint64_t>(value) << 1 ^ (value < 0 ? ~0ULL : 0));
    } else {
      const std::size_t length_offset = get_buffered().size();
      extend_buffer(sizeof(std::uint32_t));
      const std::size_t start = get_size();
      const std::uint32_t flag = write_fields(value) ? kExtendedAggregateFlag : 0;
      const auto length = static_cast<std::uint32_t>(get_size() - start) | flag;
      std::memcpy(start_ + length_offset, &length, sizeof length);
    }
  }
  template <typename Tag>
  void write(const StrongId<Tag>& id) {
    std::memcpy(extend_buffer(sizeof id.value), &id.value, sizeof id.value);
  }
  template <typename Tag>
  void write(const Counter<Tag>& counter) {
    write_varint(counter);
  }
  template <typename T>
  void write(const std::vector<T>& elements) {
    write_varint(elements.size());
    for (const T& element : elements) write(element);
  }
  template <typename T>
  void write(const std::optional<T>& value) {
    write_varint(value.has_value());
    if (value) write(*value);
  }
  template <typename... Alternatives>
  void write(const std::variant<Alternatives...>& value) {
    write_varint(value.index());
    std::visit([this](const auto& alternative) { this->write(alternative); }, value);
  }
  void write(const std::string& text);
  void write(const Bytes& bytes);

  // Large Bytes fields are referenced, not copied.
  ByteChain finish() &&;
  Bytes finish_contiguous() &&;

 private:
  static constexpr std::size_t kInlineCapacity = 1024;  // Covers nearly every request, reply and record.

  // Returns true if `value` uses a field beyond its kBaseFieldCount.
  template <typename T>
  bool write_fields(const T& value) {
    if constexpr (ExactAggregate<T>) {
      std::size_t index = 0;
      std::size_t extension_offset = std::string::npos;
      for_each_field(value, [&](const auto& field) {
        if (index++ == T::kBaseFieldCount) extension_offset = get_buffered().size();
        this->write(field);
      });
      return get_buffered().find_first_not_of('\0', extension_offset) != std::string::npos;
    } else {
      for_each_field(value, [this](const auto& field) { this->write(field); });
      return false;
    }
  }
  void write_varint(std::uint64_t value) {
    if (value >= 0x80 || position_ == end_) return write_long_varint(value);
    *position_++ = static_cast<char>(value);
  }
  void write_long_varint(std::uint64_t value);
  // Returns the start of the `size` further bytes, which are uninitialized.
  char* extend_buffer(std::size_t size) {
    if (size > static_cast<std::size_t>(end_ - position_)) grow_buffer(size);
    return std::exchange(position_, position_ + size);
  }
  void grow_buffer(std::size_t free_size);
  std::string_view get_buffered() const { return {start_, position_}; }
  std::size_t get_size() const { return get_buffered().size() + referenced_size_; }

  std::array<char, kInlineCapacity> inline_buffer_;
  std::unique_ptr<char[]> heap_buffer_;  // Replaces inline_buffer_ once that is full.
  char* start_ = inline_buffer_.data();
  char* position_ = start_;
  char* end_ = start_ + kInlineCapacity;
  std::vector<std::pair<std::size_t, Bytes>> references_;  // Each is inserted at its offset in the buffer.
  std::size_t referenced_size_ = 0;
};

// Reads untrusted input. Allocation is bounded by a constant multiple of the input size.
class Decoder {
 public:
  // Bytes fields share `source` if it is given, and are copied otherwise. `input` must outlive the decoder.
  Decoder(std::string_view input, const Bytes* source)
      : position_(input.data()), end_(input.data() + input.size()), source_(source) {}

  template <typename T>
  void read(T& value) {
    if constexpr (std::is_enum_v<T>) {
      std::underlying_type_t<T> number{};
      read(number);
      value = static_cast<T>(number);
    } else if constexpr (std::is_unsigned_v<T>) {
      const std::uint64_t number = read_varint();
      if (number > std::numeric_limits<T>::max()) fail();
      value = static_cast<T>(number);
    } else if constexpr (std::is_integral_v<T>) {
      const std::uint64_t number = read_varint();
      value = static_cast<T>(number >> 1 ^ -(number & 1));
    } else {
      const auto length = read_fixed<std::uint32_t>();
      const std::string_view fields = take(ExactAggregate<T> ? length & ~kExtendedAggregateFlag : length);
      if (failed_) return;
      const char* outer_end = std::exchange(end_, position_);
      position_ = fields.data();
      for_each_field(value, [this](auto& field) {
        if (position_ != end_) this->read(field);
      });
      if (ExactAggregate<T> && position_ != end_) reject_unknown_fields();
      position_ = std::exchange(end_, outer_end);
    }
  }
  template <typename Tag>
  void read(StrongId<Tag>& id) {
    id.value = read_fixed<std::uint64_t>();
  }
  template <typename Tag>
  void read(Counter<Tag>& counter) {
    counter = read_varint();
  }
  template <typename T>
  void read(std::vector<T>& elements) {
    elements.clear();
    for (std::uint64_t count = read_varint(); count > 0 && !failed_; --count) read(elements.emplace_back());
  }
  template <typename T>
  void read(std::optional<T>& value) {
    value.reset();
    if (read_varint() != 0) read(value.emplace());
  }
  template <typename... Alternatives>
  void read(std::variant<Alternatives...>& value) {
    const std::uint64_t index = read_varint();
    if (index >= sizeof...(Alternatives)) fail();
    [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      ((Index == index ? read(value.template emplace<Index>()) : void()), ...);
    }(std::index_sequence_for<Alternatives...>{});
  }
  void read(std::string& text);
  void read(Bytes& bytes);

  bool is_complete() const { return !failed_ && position_ == end_; }
  // Precondition: !is_complete().
  std::unexpected<Error> get_error(std::size_t input_size) const;

 private:
  template <typename T>
  T read_fixed() {
    T value{};
    if (const std::string_view bytes = take(sizeof value); !bytes.empty()) std::memcpy(&value, &bytes[0], sizeof value);
    return value;
  }
  std::uint64_t read_varint() {
    const bool is_short = position_ != end_ && static_cast<std::uint8_t>(*position_) < 0x80;
    return is_short ? static_cast<std::uint8_t>(*position_++) : read_long_varint();
  }
  std::uint64_t read_long_varint();
  std::string_view take(std::uint64_t length) {
    if (length <= static_cast<std::uint64_t>(end_ - position_))
      return {std::exchange(position_, position_ + length), length};
    fail();
    return {};
  }
  void reject_unknown_fields();
  void fail() {
    failed_ = true;
    position_ = end_;
  }

  const char* position_;
  const char* end_;
  const Bytes* source_;
  bool failed_ = false;
  bool has_unknown_field_ = false;
};

template <typename T>
ByteChain encode_chain(const T& value) {
  Encoder encoder;
  encoder.write(value);
  return std::move(encoder).finish();
}

template <typename T>
Bytes encode(const T& value) {
  Encoder encoder;
  encoder.write(value);
  return std::move(encoder).finish_contiguous();
}

// Fails with `corrupt` if `input` is truncated or malformed, and with `unsupported` if an ExactAggregate uses a field
// that this version lacks.
template <typename T>
Result<T> decode(std::string_view input, const Bytes* source = nullptr) {
  Result<T> value{std::in_place};
  Decoder decoder(input, source);
  decoder.read(*value);
  if (!decoder.is_complete()) value = decoder.get_error(input.size());
  return value;
}

// Bytes fields of the result share the buffer of `input`.
template <typename T>
Result<T> decode(const Bytes& input) {
  return decode<T>(input.view(), &input);
}

}  // namespace fhv
