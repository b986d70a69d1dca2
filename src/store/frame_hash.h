#pragma once

#include <cstddef>
#include <cstdint>

namespace fhv::store {

inline constexpr std::size_t kHashedFrameSize = 1019;

// Returns the XXH3 of the first kHashedFrameSize bytes. Precondition: on x86-64, the processor has AVX2.
std::uint64_t hash_frame_with_avx2(const char* frame);
// XXH3_64bits_update on the XXH3_state_t at `state`, with the same precondition.
void update_hash_with_avx2(void* state, const char* data, std::size_t size);

}  // namespace fhv::store
