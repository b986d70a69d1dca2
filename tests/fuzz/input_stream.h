#pragma once

#include <algorithm>

#include "io/stream.h"

namespace fhv {

// Delivers a fuzzer's input and discards what is written. The first byte selects how many bytes each read returns.
class InputStream final : public Stream {
 public:
  InputStream(const std::uint8_t* data, std::size_t size) : input_(reinterpret_cast<const char*>(data), size) {
    if (size == 0) return;
    if (data[0] < 0x20) segment_size_ = data[0] + 1;
    input_.remove_prefix(1);
  }

  Task<Result<std::size_t>> read_some(std::span<char> buffer) override {
    const std::size_t count = input_.copy(buffer.data(), std::min(buffer.size(), segment_size_));
    input_.remove_prefix(count);
    co_return count;
  }
  Task<Status> write_all(ByteChain) override { co_return Status{}; }
  void shut_down() override { input_ = {}; }
  std::string get_peer_host() const override { return {}; }
  int get_descriptor() const override { return -1; }

 private:
  std::string_view input_;
  std::size_t segment_size_ = SIZE_MAX;
};

}  // namespace fhv
