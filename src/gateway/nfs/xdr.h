#pragma once

// Typed use of the functions that rpcgen generates from nfs3.x.

#include <nfs3.h>

#include <string>

#include "base/bytes.h"
#include "base/log.h"

namespace fhv::file {

template <typename T>
using XdrFunction = bool_t (*)(XDR*, T*);

// A value decoded from the start of untrusted `input`. It owns the memory that the decoder allocated.
template <typename T>
class XdrValue {
 public:
  XdrValue(XdrFunction<T> function, std::string_view input) : function_(function) {
    XDR stream;
    xdrmem_create(&stream, const_cast<char*>(input.data()), input.size(), XDR_DECODE);
    is_valid_ = function_(&stream, &value_) != 0;
    size_ = xdr_getpos(&stream);
  }
  XdrValue(const XdrValue&) = delete;
  XdrValue& operator=(const XdrValue&) = delete;
  ~XdrValue() {
    XDR stream{.x_op = XDR_FREE};
    function_(&stream, &value_);
  }

  explicit operator bool() const { return is_valid_; }
  const T& operator*() const { return value_; }
  const T* operator->() const { return &value_; }
  // The number of bytes consumed.
  std::size_t get_size() const { return size_; }

 private:
  XdrFunction<T> function_;
  T value_{};
  bool is_valid_ = false;
  std::size_t size_ = 0;
};

// Appends the encoding of `value`. Precondition: it is within the bounds in nfs3.x.
template <typename T>
void append_xdr(std::string& output, XdrFunction<T> function, T value) {
  alignas(std::uint32_t) char buffer[9 * kKiB];  // Above the largest type, which holds one name3.
  XDR stream;
  xdrmem_create(&stream, buffer, sizeof buffer, XDR_ENCODE);
  FHV_CHECK(function(&stream, &value));
  output.append(buffer, xdr_getpos(&stream));
}

inline void append_words(std::string& output, std::initializer_list<unsigned> words) {
  for (const unsigned word : words) append_xdr(output, xdr_u_int, word);
}

// `Opaque` is name3 or nfs_fh3.
template <typename Opaque>
std::string_view view_opaque(const Opaque& opaque) {
  return {opaque.bytes.bytes_val, opaque.bytes.bytes_len};
}

// The result refers to `bytes`.
template <typename Opaque>
Opaque make_opaque(const std::string& bytes) {
  return {{static_cast<unsigned>(bytes.size()), const_cast<char*>(bytes.data())}};
}

}  // namespace fhv::file
