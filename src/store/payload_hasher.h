#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace fhv::store {

// Computes the XXH3 of a byte sequence in steps.
class PayloadHasher {
 public:
  PayloadHasher() { reset_state(); }

  void add_bytes(std::string_view bytes);
  // Also starts the next sequence.
  std::uint64_t take_checksum();

 private:
  void reset_state();

  alignas(64) std::array<char, 576> state_;  // An XXH3_state_t.
};

}  // namespace fhv::store
