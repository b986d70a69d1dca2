#include "base/codec.h"

#include <bit>

namespace fhv {
namespace {

static_assert(std::endian::native == std::endian::little);

// Below this size, a copy costs less than one more scatter-gather element.
constexpr std::size_t kMinimumReferenceSize = 1024;

}  // namespace

void Encoder::write(const std::string& text) {
  write_varint(text.size());
  buffer_ += text;
}

void Encoder::write(const Bytes& bytes) {
  write_varint(bytes.size());
  if (bytes.size() < kMinimumReferenceSize) {
    buffer_ += bytes.view();
    return;
  }
  references_.emplace_back(buffer_.size(), bytes);
  referenced_size_ += bytes.size();
}

ByteChain Encoder::finish() && {
  const Bytes fields = Bytes::copy_from(buffer_);
  ByteChain chain;
  chain.reserve(references_.size() * 2 + 2);  // One more than needed, for a frame header.
  std::size_t start = 0;
  for (auto& [offset, reference] : references_) {
    chain.push_back(fields.slice(start, offset - start));
    chain.push_back(std::move(reference));
    start = offset;
  }
  if (start < fields.size()) chain.push_back(fields.slice(start));
  return chain;
}

Bytes Encoder::finish_contiguous() && {
  return references_.empty() ? Bytes::copy_from(buffer_) : Bytes::concatenate(std::move(*this).finish());
}

void Decoder::read(Bytes& bytes) {
  const std::string_view contents = take(read_varint());
  const bool can_share = source_ != nullptr && !contents.empty();
  bytes = can_share ? source_->slice(contents.data() - source_->data(), contents.size()) : Bytes::copy_from(contents);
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

std::uint64_t Decoder::read_varint() {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64 && position_ != end_; shift += 7) {
    const auto byte = static_cast<std::uint8_t>(*position_++);
    value |= static_cast<std::uint64_t>(byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  fail();
  return 0;
}

std::string_view Decoder::take(std::uint64_t length) {
  if (length > static_cast<std::uint64_t>(end_ - position_)) {
    fail();
    return {};
  }
  return {std::exchange(position_, position_ + length), length};
}

}  // namespace fhv
