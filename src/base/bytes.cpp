#include "base/bytes.h"

#include <algorithm>
#include <cstring>

#include "base/log.h"

namespace fhv {

Bytes Bytes::allocate(std::size_t size, std::size_t alignment) {
  Bytes result;
  if (size == 0) return result;
  auto buffer = std::make_shared_for_overwrite<char[]>(size + alignment - 1);
  char* start = buffer.get() + (-reinterpret_cast<std::uintptr_t>(buffer.get()) & (alignment - 1));
  result.data_ = std::shared_ptr<char>(std::move(buffer), start);
  result.size_ = size;
  return result;
}

Bytes Bytes::allocate_zeroed(std::size_t size) {
  Bytes result = allocate(size);
  std::fill_n(result.mutable_data(), size, 0);
  return result;
}

Bytes Bytes::copy_from(std::string_view source) {
  Bytes result = allocate(source.size());
  std::ranges::copy(source, result.mutable_data());
  return result;
}

Bytes Bytes::concatenate(std::span<const Bytes> parts) {
  if (parts.size() == 1) return parts.front();
  Bytes result = allocate(get_total_size(parts));
  char* output = result.mutable_data();
  for (const Bytes& part : parts) output = std::copy_n(part.data(), part.size(), output);
  return result;
}

Bytes Bytes::slice(std::size_t offset, std::size_t length) const {
  FHV_CHECK(offset <= size_ && length <= size_ - offset);
  Bytes result;
  if (length == 0) return result;
  result.data_ = std::shared_ptr<char>(data_, data_.get() + offset);
  result.size_ = length;
  return result;
}

void Bytes::remove_prefix(std::size_t length) {
  FHV_CHECK(length <= size_);
  char* const start = data_.get() + length;
  size_ -= length;
  data_ = size_ == 0 ? nullptr : std::shared_ptr<char>(std::move(data_), start);
}

std::size_t get_total_size(std::span<const Bytes> chain) {
  std::size_t total = 0;
  for (const Bytes& part : chain) total += part.size();
  return total;
}

}  // namespace fhv
