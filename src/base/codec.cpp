#include "base/codec.h"

#include <algorithm>
#include <bit>

namespace fhv {
namespace {

static_assert(std::endian::native == std::endian::little);

// Below this size, a copy costs less than one more scatter-gather element.
constexpr std::size_t kMinimumReferenceSize = 1024;
constexpr std::size_t kMaxVarintSize = 10;

}  // namespace

void Encoder::write(const std::string& text) {
  write_varint(text.size());
  if (!text.empty()) std::memcpy(extend_buffer(text.size()), text.data(), text.size());
}

void Encoder::write(const Bytes& bytes) {
  write_varint(bytes.size());
  if (bytes.size() < kMinimumReferenceSize) {
    if (!bytes.empty()) std::memcpy(extend_buffer(bytes.size()), bytes.data(), bytes.size());
    return;
  }
  references_.emplace_back(get_buffered().size(), bytes);
  referenced_size_ += bytes.size();
}

void Encoder::write_long_varint(std::uint64_t value) {
  char* output = extend_buffer(kMaxVarintSize);
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output = static_cast<char>(value);
  position_ = output + 1;
}

void Encoder::grow_buffer(std::size_t free_size) {
  const std::string_view buffered = get_buffered();
  const std::size_t capacity = std::max(2 * buffered.size(), buffered.size() + free_size) + kInlineCapacity;
  auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
  start_ = buffer.get();
  position_ = std::ranges::copy(buffered, start_).out;
  end_ = start_ + capacity;
  heap_buffer_ = std::move(buffer);
}

ByteChain Encoder::finish() && {
  Bytes fields = Bytes::copy_from(get_buffered());
  ByteChain chain;
  chain.reserve(references_.size() * 2 + 2);  // One more than needed, for a frame header.
  std::size_t start = 0;
  for (auto& [offset, reference] : references_) {
    chain.push_back(fields.slice(start, offset - start));
    chain.push_back(std::move(reference));
    start = offset;
  }
  fields.remove_prefix(start);
  if (!fields.empty()) chain.push_back(std::move(fields));
  return chain;
}

Bytes Encoder::finish_contiguous() && {
  return references_.empty() ? Bytes::copy_from(get_buffered()) : Bytes::concatenate(std::move(*this).finish());
}

void Decoder::read(std::string& text) {
  const std::string_view contents = take(read_varint());
  text.clear();
  if (!contents.empty()) text.append(contents);
}

void Decoder::read(Bytes& bytes) {
  const std::string_view contents = take(read_varint());
  if (contents.empty()) {
    bytes = {};
  } else {
    bytes = source_ != nullptr ? source_->slice(contents.data() - source_->data(), contents.size())
                               : Bytes::copy_from(contents);
  }
}

std::unexpected<Error> Decoder::get_error(std::size_t input_size) const {
  if (!has_unknown_field_) return make_error(ErrorCode::corrupt, "malformed encoding of {} bytes", input_size);
  return make_error(ErrorCode::unsupported, "an encoding of {} bytes uses a field of a later version: upgrade fhv",
                    input_size);
}

void Decoder::reject_unknown_fields() {
  if (failed_ || std::string_view(position_, end_).find_first_not_of('\0') == std::string_view::npos) return;
  has_unknown_field_ = true;
  fail();
}

std::uint64_t Decoder::read_long_varint() {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64 && position_ != end_; shift += 7) {
    const auto byte = static_cast<std::uint8_t>(*position_++);
    value |= static_cast<std::uint64_t>(byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  fail();
  return 0;
}

}  // namespace fhv
