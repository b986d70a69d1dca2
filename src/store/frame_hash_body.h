#pragma once

// Each file that includes this gets its own copy, for its own instruction set. So it includes nothing that the linker
// could share between files.

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "store/frame_hash.h"

namespace fhv::store {

static constexpr HashFunctions kCompiledHashFunctions{
    [](const char* frame) -> std::uint64_t { return XXH3_64bits(frame, kHashedFrameSize); },
    [](void* state, const char* data, std::size_t size) {
      XXH3_64bits_update(static_cast<XXH3_state_t*>(state), data, size);
    },
    [](const char* data, std::size_t size) -> std::uint64_t { return XXH3_64bits(data, size); }};

}  // namespace fhv::store
