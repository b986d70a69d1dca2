#include "store/payload_hasher.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <new>

#include "store/frame_hash.h"

namespace fhv::store {

void PayloadHasher::reset_state() {
  static_assert(sizeof(XXH3_state_t) <= sizeof state_);
  XXH3_64bits_reset(new (state_.data()) XXH3_state_t);
}

void PayloadHasher::add_bytes(std::string_view bytes) {
  auto* state = std::launder(reinterpret_cast<XXH3_state_t*>(state_.data()));
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return update_hash_with_avx2(state, bytes.data(), bytes.size());
#endif
  XXH3_64bits_update(state, bytes.data(), bytes.size());
}

std::uint64_t PayloadHasher::take_checksum() {
  const std::uint64_t checksum = XXH3_64bits_digest(std::launder(reinterpret_cast<XXH3_state_t*>(state_.data())));
  reset_state();
  return checksum;
}

}  // namespace fhv::store
