#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace fhv {

inline constexpr std::uint64_t kKiB = 1024, kMiB = kKiB * 1024, kGiB = kMiB * 1024, kTiB = kGiB * 1024;

// A reference-counted slice of a buffer. Copying and slicing share the buffer, also between threads.
class Bytes {
 public:
  Bytes() = default;
  Bytes(const std::shared_ptr<void>& owner, char* data, std::size_t size) : data_(owner, data), size_(size) {}

  // The contents are uninitialized. `alignment` is a power of two.
  static Bytes allocate(std::size_t size, std::size_t alignment = 1);
  static Bytes allocate_zeroed(std::size_t size);
  static Bytes copy_from(std::string_view source);
  // Shares the buffer if `parts` has one element.
  static Bytes concatenate(std::span<const Bytes> parts);

  const char* data() const { return data_.get(); }
  // Only for filling a range that no other holder reads yet.
  char* mutable_data() const { return data_.get(); }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data_.get(), size_}; }

  // Precondition: offset + length <= size().
  Bytes slice(std::size_t offset, std::size_t length) const;
  Bytes slice(std::size_t offset) const { return slice(offset, size_ - offset); }
  // Like `*this = slice(length)`, without the atomic operations on the reference count.
  void remove_prefix(std::size_t length);

  bool operator==(const Bytes& other) const { return view() == other.view(); }

 private:
  std::shared_ptr<char> data_;
  std::size_t size_ = 0;
};

// The concatenation of its elements, for scatter-gather I/O.
using ByteChain = std::vector<Bytes>;

std::size_t get_total_size(std::span<const Bytes> chain);

}  // namespace fhv
