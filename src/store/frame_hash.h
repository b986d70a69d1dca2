#pragma once

#include <cstddef>
#include <cstdint>

namespace fhv::store {

inline constexpr std::size_t kHashedFrameSize = 1019;

// XXH3, compiled for one instruction set. All of them give the same results.
struct HashFunctions {
  // Returns the hash of the first kHashedFrameSize bytes.
  std::uint64_t (*hash_frame)(const char* frame);
  // XXH3_64bits_update on the XXH3_state_t at `state`.
  void (*update_hash)(void* state, const char* data, std::size_t size);
  std::uint64_t (*hash_bytes)(const char* data, std::size_t size);
};

// On x86-64, the processor must have the named extension.
extern const HashFunctions kPortableHashFunctions, kAvx2HashFunctions, kAvx512HashFunctions;

// The fastest that this processor supports.
const HashFunctions& get_hash_functions();

}  // namespace fhv::store
