#pragma once

#include "store_fixture.h"
#include "support/memory_store.h"

namespace fhv {

// Returns $FHV_STORE_SEEDS, or a small default.
int get_seed_count();
// The workloads of the seeds from this one on create and delete snapshots.
inline constexpr int kFirstSnapshotSeed = 1'000'000;
inline auto list_snapshot_seeds() { return testing::Range(kFirstSnapshotSeed, kFirstSnapshotSeed + get_seed_count()); }
// Those from this one on also have remote extents, and every second one has snapshots.
inline constexpr int kFirstRemoteSeed = 2'000'000;

// Applies one seeded sequence of modifications to the disk store and to the reference implementation.
class RandomWorkloadTest : public DiskStoreTest {
 protected:
  static constexpr std::uint64_t kVolumeCount = 3;

  struct Modification {
    using Call = std::function<void(Store&)>;
    template <std::invocable<Store&> Function>
    Modification(const Function& function) : call(function), steps{call} {}

    Call call;
    std::deque<Call> steps;  // Together they equal `call`. A crash can keep any prefix of them.
  };

  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  VolumeId draw_volume() { return VolumeId{1 + draw_below(kVolumeCount)}; }
  // Returns the head, or a snapshot that the reference has.
  ContentView draw_view(VolumeId volume);
  std::string draw_key();
  ExtentRange draw_range();
  Address draw_address();
  // The result depends only on random_ and the reference's state.
  Modification draw_modification();
  // Makes one call on each store.
  void execute_modification(const Modification& modification);
  void modify_stores() { execute_modification(draw_modification()); }

  // Returns the changes in a form that does not depend on the layout, without the tombstones that may be missing.
  std::vector<Bytes> collect_changes(Store& store, VolumeId volume, ChangeRange range, std::size_t max_bytes);
  static std::vector<Bytes> normalize_changes(const std::vector<Change>& stored, Sequence horizon);
  // Returns a hash of the whole state of `store`.
  std::size_t hash_state(Store& store);
  // Returns a hash of the state of `store` apart from the applied content.
  static std::size_t hash_positions(Store& store, bool includes_tails = true);

  std::optional<MemoryStore> reference_{std::in_place};
  bool has_snapshots_ = false;
  bool has_remote_extents_ = false;

 private:
  Operation draw_operation();
  // Offloads parts of existing versions, and adds a new remote version, as a restore does.
  std::vector<Operation> draw_offload(VolumeId volume);
  Operation draw_snapshot_change(const CopyState& copy);
  Modification make_merge(VolumeId volume, const std::vector<Change>& changes);
};

}  // namespace fhv
