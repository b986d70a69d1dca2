// The only file that is compiled with AVX2. It includes nothing that another file could share.

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "store/frame_hash.h"

namespace fhv::store {

std::uint64_t hash_frame_with_avx2(const char* frame) { return XXH3_64bits(frame, kHashedFrameSize); }

void update_hash_with_avx2(void* state, const char* data, std::size_t size) {
  XXH3_64bits_update(static_cast<XXH3_state_t*>(state), data, size);
}

}  // namespace fhv::store
