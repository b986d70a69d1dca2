// The only file that is compiled with AVX2. It includes nothing that another file could share.

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "store/frame_hash.h"

namespace fhv::store {

std::uint64_t hash_frame_with_avx2(const char* frame) { return XXH3_64bits(frame, kHashedFrameSize); }

}  // namespace fhv::store
