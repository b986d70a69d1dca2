#include <fstream>
#include <thread>

#include "store_fixture.h"

namespace fhv {
namespace {

namespace fs = std::filesystem;

TEST_F(DiskStoreTest, RefusesASecondOpen) {
  open_store();
  EXPECT_EQ(get_open_error(), ErrorCode::busy);
}

TEST_F(DiskStoreTest, RefusesAnInvalidSegmentSize) {
  options_.segment_bytes = 300 * kKiB;
  EXPECT_EQ(get_open_error(), ErrorCode::invalid_argument);
}

TEST_F(DiskStoreTest, RepeatsAnInterruptedFormat) {
  fs::create_directories(options_.directory / "index");
  std::ofstream(options_.directory / "format.new") << "partial";
  std::ofstream(options_.directory / "index" / "CURRENT") << "partial";
  open_store();
  EXPECT_TRUE(store_->load_metadata().empty());
}

TEST_F(DiskStoreTest, StaysSmallWithOnlyMetadata) {
  options_ = {.directory = options_.directory};
  open_store();
  for (int index = 0; index < 300; ++index) {
    store_->put_metadata(std::to_string(index), make_random_bytes(300));
    sync_store();
  }
  EXPECT_LT(get_disk_bytes(options_.directory), 10 * kMiB);
}

TEST_F(DiskStoreTest, StopsItsTimerWhenIdle) {
  open_store();
  commit({make_write(0, make_random_bytes(2 * kMiB)), make_put("key", make_random_bytes(10))});
  commit({make_punch({0, 100, 2 * kMiB})});
  store_->raise_tombstone_horizon(kVolume, 2);
  ASSERT_TRUE(wait_until([&] { return loop_.get_next_deadline().has_value(); }));
  int idle_count = 0;
  EXPECT_TRUE(wait_until([&] { return (idle_count = loop_.get_next_deadline() ? 0 : idle_count + 1) == 100; }));
}

TEST_F(DiskStoreTest, TakesACheckpointThatIsRequiredWhileAnIdleTickIsDue) {
  open_store();
  for (int round = 0; round < 3; ++round) {
    // The event loop is blocked, so the checkpointer finds the tick and the request together.
    std::this_thread::sleep_for(2 * options_.maintenance_interval);
    const Future<Done> checkpoint = store_->take_checkpoint();
    ASSERT_TRUE(wait_until([&] { return checkpoint.is_ready(); })) << round;
  }
}

TEST_F(DiskStoreTest, StoresTheLargestMutationKeyAndValue) {
  open_store();
  const Bytes data = make_random_bytes(kMaxMutationSize - kMaxKeySize - kMaxValueSize);
  const Bytes value = make_random_bytes(kMaxValueSize);
  const std::string key(kMaxKeySize, 'k');
  store_->append(kVolume, {1, {make_write(kMaxObjectSize - data.size(), data), make_put(key, value)}});
  sync_store();
  open_store();
  store_->apply(kVolume, 1);
  EXPECT_TRUE(read_extent({0, kMaxObjectSize - data.size(), data.size()}).value() == data);
  EXPECT_TRUE(store_->get_value(kVolume, key).value() == value);
}

TEST_F(DiskStoreTest, DiscardsAMergeThatADropOvertakes) {
  open_store();
  const Future<Done> merged = store_->merge(kVolume, {{5, make_write(0, make_random_bytes(100))}});
  store_->drop(kVolume);
  wait_for_result(merged);
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, 0U);
}

TEST_F(DiskStoreTest, KeepsTheTombstonesThatAMergeInProgressNeeds) {
  options_.merge_write_interval = 20 * options_.maintenance_interval;
  open_store();
  const Change stale{1, make_write(0, make_random_bytes(100))};
  store_->skip_to(kVolume, 1);
  wait_for_result(store_->merge(kVolume, {stale}));
  store_->set_gaps(kVolume, {});
  const Future<Done> merged = store_->merge(kVolume, {stale});
  commit({make_punch({0, 0, 100})});
  store_->raise_tombstone_horizon(kVolume, 2);
  wait_for_result(merged);
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, 0U);
}

TEST_F(DiskStoreTest, RecoversALargeMerge) {
  open_store();
  const Bytes data = make_random_bytes(kMiB);
  std::vector<Change> changes;
  for (std::size_t offset = 0; offset < data.size(); offset += kKiB) {
    changes.push_back({offset + 1, make_write(offset, data.slice(offset, kKiB))});
  }
  wait_for_result(store_->merge(kVolume, changes));
  sync_store();
  open_store();
  EXPECT_TRUE(read_extent({0, 0, data.size()}).value() == data);
}

TEST_F(DiskStoreTest, PunchesAFragmentedSparseDisk) {
  open_store();
  constexpr std::uint64_t kCount = 10'000, kStride = 512 * kMiB;
  for (std::uint64_t index = 0; index < kCount; ++index) commit({make_write(index * kStride, make_random_bytes(10))});
  ASSERT_EQ(store_->list_extents(kVolume, {0, 0, kMaxObjectSize}, 2 * kCount).value().size(), kCount);
  commit({make_punch({0, 5, (kCount - 1) * kStride})});
  const auto extents = store_->list_extents(kVolume, {0, 0, kMaxObjectSize}, kCount).value();
  ASSERT_EQ(extents.size(), 2U);
  EXPECT_EQ(extents[1].offset, (kCount - 1) * kStride + 5);
  ASSERT_TRUE(wait_until([&] { return !store_->get_copy(kVolume).is_punching; }));
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, 10U);
}

TEST_F(DiskStoreTest, ReadsThousandsOfAdjacentOneByteExtents) {
  open_store();
  const Bytes data = make_random_bytes(3000);
  for (std::uint64_t offset = 0; offset < data.size(); ++offset) commit({make_write(offset, data.slice(offset, 1))});
  EXPECT_TRUE(read_extent({0, 0, data.size()}).value() == data);
  sync_store();
  open_store();
  EXPECT_TRUE(read_extent({0, 0, data.size()}).value() == data);
}

TEST_F(DiskStoreTest, FindsRecentChangesWithoutExaminingOldOnes) {
  open_store();
  for (std::uint64_t index = 0; index < 30'000; ++index) {
    commit({make_put(std::to_string(index), {}), make_write(index * 2, make_random_bytes(1))}, kVolume);
  }
  sync_store();
  open_store();
  commit({make_put("9999", make_random_bytes(1)), make_punch({0, 59'000, 1})});
  const ChangeRange range{.after = 30'000};
  const ChangeBatch batch = wait_for_result(store_->read_changes(kVolume, range, kMiB)).value();
  EXPECT_EQ(batch.changes.size(), 2U);
  EXPECT_TRUE(batch.next == range.end);
}

TEST_F(DiskStoreTest, RemovesTombstonesBelowTheHorizonOnlyWithoutGaps) {
  open_store();
  const auto count_changes = [&] { return wait_for_result(store_->read_changes(kVolume, {}, kMiB))->changes.size(); };
  store_->skip_to(kVolume, 1);
  commit({make_delete("old"), make_punch({0, 0, 10})});
  commit({make_delete("new"), make_punch({0, 20, 10})});
  store_->raise_tombstone_horizon(kVolume, 2);
  run_for(10 * options_.maintenance_interval);
  EXPECT_EQ(count_changes(), 4U);
  store_->set_gaps(kVolume, {});
  EXPECT_TRUE(wait_until([&] { return count_changes() == 2; }));
}

TEST_F(DiskStoreTest, RemovesATombstoneThatManyWritesHaveSplit) {
  open_store();
  constexpr std::uint64_t kWriteCount = 1500;
  commit({make_punch({0, 0, 2 * kWriteCount})});
  for (std::uint64_t index = 0; index < kWriteCount; ++index) commit({make_write(2 * index, make_random_bytes(1))});
  const auto count_changes = [&] { return wait_for_result(store_->read_changes(kVolume, {}, kMiB))->changes.size(); };
  ASSERT_EQ(count_changes(), 2 * kWriteCount);
  store_->raise_tombstone_horizon(kVolume, 1);
  EXPECT_TRUE(wait_until([&] { return count_changes() == kWriteCount; }));
}

TEST_F(DiskStoreTest, ReturnsTheSpaceOfADroppedCopy) {
  options_.capacity_bytes = 256 * kMiB;
  open_store();
  const std::uint64_t initial_free_bytes = store_->get_usage().free_bytes;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    commit(
        {make_put(std::to_string(index), make_random_bytes(8000)), make_write(index * 8000, make_random_bytes(8000))});
    if (index % 50 == 0) sync_store();
  }
  ASSERT_TRUE(wait_until([&] { return store_->get_usage().free_bytes < initial_free_bytes - 15 * kMiB; }));
  store_->drop(kVolume);
  EXPECT_TRUE(wait_until([&] {
    return get_disk_bytes(get_segment_directory()) + get_disk_bytes(options_.directory / "index") < 2 * kMiB &&
           store_->get_usage().free_bytes > initial_free_bytes - 2 * kMiB;
  }));
  // The freed space shows nothing of the old contents.
  commit({make_write(4000, make_random_bytes(1))});
  EXPECT_TRUE(read_extent({0, 0, 4000}).value() == Bytes::allocate_zeroed(4000));
}

TEST_F(DiskStoreTest, RelocatesWhatRemainsOnlyAfterASeriesOfDrops) {
  options_.maintenance_interval = 100ms;
  options_.capacity_bytes = 256 * kMiB;
  open_store();
  constexpr std::uint64_t kVolumeCount = 10, kVolumeSize = 512 * kKiB, kBlockSize = 8 * kKiB;
  for (std::uint64_t index = 0; index < kVolumeCount * kVolumeSize / kBlockSize; ++index) {
    commit({make_write(index * kBlockSize, make_random_bytes(kBlockSize))}, VolumeId{1 + index % kVolumeCount});
  }
  const std::int64_t relocated_before = get_counter("fhv_store_relocated_bytes_total");
  for (VolumeId volume{2}; volume.value <= kVolumeCount; ++volume.value) {
    store_->drop(volume);
    const std::int64_t checkpoint_count = get_counter("fhv_store_checkpoints_total");
    ASSERT_TRUE(wait_until([&] { return get_counter("fhv_store_checkpoints_total") > checkpoint_count; }));
  }
  EXPECT_EQ(get_counter("fhv_store_relocated_bytes_total"), relocated_before);
  // The remaining volume takes three segments and the log one. Either stream may have allocated its next segment.
  EXPECT_TRUE(wait_until([&] { return get_disk_bytes(get_segment_directory()) <= 6 * options_.segment_bytes; }));
  EXPECT_LE(get_counter("fhv_store_relocated_bytes_total") - relocated_before, std::int64_t{kVolumeSize});
}

TEST_F(DiskStoreTest, SustainsOverwritesOfMoreThanHalfItsCapacity) {
  options_.capacity_bytes = 24 * kMiB;
  open_store();
  constexpr std::uint64_t kBlockSize = 16 * kKiB, kBlockCount = 13 * kMiB / kBlockSize;
  std::vector<Bytes> blocks(kBlockCount);
  for (std::uint64_t count = 0; count < 4 * kBlockCount; ++count) {
    ASSERT_GE(store_->get_usage().get_write_limit(), kBlockSize);
    ASSERT_TRUE(wait_until([&] { return store_->admit_write(kVolume, kBlockSize) == Duration(); }));
    const std::uint64_t index = count < kBlockCount ? count : random_() % kBlockCount;
    commit({make_write(index * kBlockSize, blocks[index] = make_random_bytes(kBlockSize))});
    if (count % 16 == 0) sync_store();
  }
  EXPECT_TRUE(read_extent({0, 0, kBlockCount * kBlockSize}).value() == Bytes::concatenate(blocks));
}

// The fixture holds a checkpoint, and after it a log with each type of record. It must never be regenerated.
TEST_F(DiskStoreTest, OpensFormat1) {
  ASSERT_EQ(std::system(fmt::format("tar -xzf '{}' -C '{}'", FHV_SOURCE_DIRECTORY "/tests/unit/store/format_1.tar.gz",
                                    root_.string())
                            .c_str()),
            0);
  open_store();
  EXPECT_EQ(store_->load_metadata().at("checkpointed").view(), "first");
  EXPECT_EQ(store_->load_metadata().at("logged").view(), "second");
  EXPECT_EQ(store_->find_metadata("checkpointed").value().view(), "first");
  EXPECT_EQ(store_->find_metadata("logged").value().view(), "second");
  EXPECT_FALSE(store_->find_metadata("absent"));
  EXPECT_EQ(store_->get_value(kVolume, "key").value().value().view(), "value");
  EXPECT_FALSE(store_->get_value(kVolume, "deleted").value());
  EXPECT_EQ(read_extent({0, 0, 14}).value().view(), std::string_view("ex\0\0nt merged\0", 14));
  const CopyState& copy = store_->get_copy(kVolume);
  EXPECT_EQ(std::tuple(copy.applied, copy.tombstone_horizon, copy.allocated_bytes), std::tuple(9U, 1U, 19U));
  ASSERT_EQ(std::tuple(copy.gaps.size(), copy.tail.size()), std::tuple(1U, 1U));
  EXPECT_EQ(std::tuple(copy.gaps[0].after, copy.gaps[0].through, copy.gaps[0].cursor.key),
            std::tuple(2U, 9U, "cursor"));
  EXPECT_EQ(copy.tail[0].operations[0].data.view(), "tail");
  EXPECT_EQ(store_->get_copy(VolumeId{2}).applied, 0U);
}

}  // namespace
}  // namespace fhv
