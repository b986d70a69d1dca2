// The store's accounting of space, its pacing of writes, and the steps in which it removes a large volume.

#include "store_fixture.h"

namespace fhv {
namespace {

constexpr VolumeId kNeighbour{2};
constexpr std::uint64_t kBlockSize = 64 * kKiB;

class SpaceTest : public DiskStoreTest {
 protected:
  void write_block(std::uint64_t index, VolumeId volume = kVolume) {
    ASSERT_TRUE(wait_until([&] { return store_->admit_write(volume, kBlockSize) == Duration(); }));
    commit({make_write(index * kBlockSize, make_random_bytes(kBlockSize))}, volume);
    if (index % 8 == 0) sync_store();
  }

  // Returns the number of blocks.
  std::uint64_t fill_store() {
    std::uint64_t count = 0;
    while (store_->get_usage().free_bytes >= kBlockSize && !HasFailure()) write_block(count++);
    return count;
  }
};

TEST_F(SpaceTest, StaysWithinItsCapacityUnderOverwritesAtTheGrowthLimit) {
  options_.capacity_bytes = 64 * kMiB;
  open_store();
  const std::uint64_t block_count = fill_store();
  EXPECT_GT(block_count * kBlockSize, options_.capacity_bytes * 3 / 4);
  for (std::uint64_t count = 0; count < block_count / 2; ++count) {
    ASSERT_GE(store_->get_usage().get_write_limit(), kMiB);
    ASSERT_LT(store_->get_usage().free_bytes, kMiB) << "garbage collection must not change the free bytes";
    ASSERT_NO_FATAL_FAILURE(write_block(random_() % block_count));
  }
  EXPECT_TRUE(wait_until([&] { return get_disk_bytes(options_.directory) <= options_.capacity_bytes; }));
}

TEST_F(SpaceTest, DelaysOnlyTheVolumeThatWritesMuch) {
  options_.capacity_bytes = 32 * kMiB;
  open_store();
  fill_store();
  sync_store();
  options_.maintenance_interval = 1h;  // A volume may write the writable bytes once in this time.
  open_store();
  std::uint64_t admitted_bytes = 0;
  while (admitted_bytes < 32 * kMiB && store_->admit_write(kVolume, kBlockSize) == Duration()) {
    admitted_bytes += kBlockSize;
  }
  EXPECT_LT(admitted_bytes, store_->get_usage().get_write_limit() / 2);
  EXPECT_EQ(store_->admit_write(kNeighbour, 4 * kKiB), Duration());
}

TEST_F(SpaceTest, ReportsAWriteThatCanNeverFitAsAStall) {
  options_.capacity_bytes = 16 * kMiB;
  open_store();
  EXPECT_TRUE(wait_until([&] {
    EXPECT_GT(store_->admit_write(kVolume, 32 * kMiB), Duration());
    return store_->get_usage().sync_stall > 50ms;
  }));
  EXPECT_EQ(store_->admit_write(kNeighbour, kBlockSize), Duration());
  EXPECT_TRUE(wait_until([&] { return store_->get_usage().sync_stall == Duration(); }));
}

TEST_F(SpaceTest, NoReadCheckpointOrRestartCompletesALargePunch) {
  constexpr std::uint64_t kExtentCount = 200'000, kStride = 4 * kKiB;
  open_store();
  for (std::uint64_t index = 0; index < kExtentCount; ++index)
    commit({make_write(index * kStride, make_random_bytes(8))});
  wait_for_result(store_->take_checkpoint());
  options_.checkpoint_log_bytes = kGiB;
  open_store();
  commit({make_punch({0, 0, kMaxObjectSize})});
  // Each of these lands in the deferred part, from its end backwards.
  const Bytes data = make_random_bytes(8);
  for (std::uint64_t index = 1; index <= 1000; ++index)
    commit({make_write((kExtentCount - 7 * index) * kStride, data)});
  EXPECT_EQ(store_->split_changes(kVolume, {}, kMiB, 1).value().back().byte_count, 0U);
  EXPECT_TRUE(store_->get_copy(kVolume).is_punching);
  // A start stores a checkpoint, and the second one loads the punch from there.
  sync_store();
  open_store();
  open_store();
  std::vector<ExtentRange> listed{{}};
  while (!listed.empty() && listed.back().length == 0) {  // An empty range is where the last listing stopped.
    const std::uint64_t offset = listed.back().offset;
    listed.pop_back();
    std::ranges::copy(store_->list_extents(kVolume, {0, offset, kMaxObjectSize}, kExtentCount).value(),
                      std::back_inserter(listed));
  }
  EXPECT_EQ(listed.size(), 1000U);
  EXPECT_TRUE(store_->get_copy(kVolume).is_punching);
  EXPECT_TRUE(read_extent({0, (kExtentCount - 7) * kStride, 8}).value() == data);
  ASSERT_TRUE(wait_until([&] { return !store_->get_copy(kVolume).is_punching; }));
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, 1000 * data.size());
}

TEST_F(SpaceTest, DefersManySmallPunchesOfOneMutation) {
  constexpr std::uint64_t kObjectCount = 100, kExtentCount = 100;
  open_store();
  std::vector<Operation> punches;
  for (std::uint64_t object = 0; object < kObjectCount; ++object) {
    for (std::uint64_t index = 0; index < kExtentCount; ++index)
      commit({make_write(index, make_random_bytes(1), object)});
    punches.push_back(make_punch({object, 0, kMaxObjectSize}));
  }
  commit(punches);
  EXPECT_GT(store_->get_copy(kVolume).allocated_bytes, kObjectCount * kExtentCount / 2);
  EXPECT_TRUE(store_->list_extents(kVolume, {kObjectCount - 1, 0, kMaxObjectSize}, 1).value().empty());
  EXPECT_TRUE(wait_until([&] { return store_->get_copy(kVolume).allocated_bytes == 0; }));
}

TEST_F(SpaceTest, FreesEverySegmentOfADropThatTakesSeveralSteps) {
  options_.checkpoint_log_bytes = 64 * kMiB;
  open_store();
  for (std::uint64_t index = 0; index < 600 * options_.segment_bytes / kBlockSize; ++index) write_block(index);
  store_->drop(kVolume);
  // The first of these holds the drop, and the next one starts while the segments' live bytes are being removed.
  for (int count = 0; count < 3; ++count) wait_for_result(store_->take_checkpoint());
  open_store();
  EXPECT_TRUE(wait_until([&] { return get_disk_bytes(get_segment_directory()) < options_.segment_bytes; }));
}

}  // namespace
}  // namespace fhv
