#include "store/frame_hash.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace fhv::store {
namespace {

TEST(FrameHash, EverySupportedInstructionSetComputesXxh3) {
  std::vector<const HashFunctions*> candidates{&kPortableHashFunctions, &get_hash_functions()};
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) candidates.push_back(&kAvx2HashFunctions);
  if (__builtin_cpu_supports("avx512f")) candidates.push_back(&kAvx512HashFunctions);
#endif
  std::string text(40'000, '\0');
  std::ranges::generate(text, std::minstd_rand(1));
  for (const HashFunctions* functions : candidates) {
    XXH3_state_t state;
    XXH3_64bits_reset(&state);
    for (std::size_t offset = 0, size = 1; offset + size + kHashedFrameSize <= text.size();
         offset += size, size += 61) {
      ASSERT_EQ(functions->hash_frame(&text[offset]), XXH3_64bits(&text[offset], kHashedFrameSize)) << offset;
      functions->update_hash(&state, &text[offset], size);
      ASSERT_EQ(XXH3_64bits_digest(&state), XXH3_64bits(text.data(), offset + size)) << offset;
    }
  }
}

}  // namespace
}  // namespace fhv::store
