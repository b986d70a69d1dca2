#pragma once

#include "store_fixture.h"
#include "support/memory_store.h"

namespace fhv {

// Applies one seeded sequence of modifications to the disk store and to the reference implementation.
class RandomWorkloadTest : public DiskStoreTest {
 protected:
  static constexpr std::uint64_t kVolumeCount = 3;

  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  VolumeId draw_volume() { return VolumeId{1 + draw_below(kVolumeCount)}; }
  std::string draw_key();
  ExtentRange draw_range();
  Address draw_address();
  // Makes one call on each store.
  void modify_stores();

  // Returns the changes in a form that does not depend on the layout, without the tombstones that may be missing.
  std::vector<Bytes> collect_changes(Store& store, VolumeId volume, ChangeRange range, std::size_t max_bytes);
  // Returns a hash of the whole state of `store`.
  std::size_t hash_state(Store& store);
  // Returns a hash of the state of `store` apart from the applied content.
  static std::size_t hash_positions(Store& store);

  std::optional<MemoryStore> reference_{std::in_place};

 private:
  Operation draw_operation();
  std::function<void(Store&)> draw_modification();
};

}  // namespace fhv
