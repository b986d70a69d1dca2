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
  get_hash_functions().update_hash(state_.data(), bytes.data(), bytes.size());
}

std::uint64_t PayloadHasher::take_checksum() {
  const std::uint64_t checksum = XXH3_64bits_digest(std::launder(reinterpret_cast<XXH3_state_t*>(state_.data())));
  reset_state();
  return checksum;
}

}  // namespace fhv::store
