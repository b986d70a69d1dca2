// Snapshots against a model that copies the whole volume for each, and so shares no logic with the layers.

#include "base/codec.h"
#include "random_workload.h"
#include "store/packed_changes.h"
#include "store/snapshots.h"

namespace fhv {
namespace {

constexpr VolumeId kDestination{2};
constexpr std::uint64_t kBlockSize = 4 * kKiB;

class SnapshotTest : public DiskStoreTest {
 protected:
  const CopyState& get_copy(VolumeId volume = kVolume) { return store_->get_copy(volume); }

  Sequence add_snapshot() {
    std::vector<Sequence> snapshots = get_copy().snapshots.sequences;
    snapshots.push_back(get_copy().applied + 1);
    commit({make_snapshot_set_operation(snapshots)});
    return snapshots.back();
  }

  void remove_snapshot(Sequence snapshot) {
    std::vector<Sequence> snapshots = get_copy().snapshots.sequences;
    std::erase(snapshots, snapshot);
    commit({make_snapshot_set_operation(snapshots)});
  }

  Result<Bytes> read_snapshot(Sequence snapshot, ExtentRange range) {
    return wait_for_result(store_->read_extent({kVolume, snapshot}, range));
  }

  std::size_t count_tombstones() {
    return std::ranges::count_if(store_->list_changes(kVolume, {}, kMiB).value().changes, is_tombstone,
                                 &Change::operation);
  }
};

TEST_F(SnapshotTest, KeepsOneVersionPerSnapshotAndNoReservedKey) {
  open_store();
  const std::string reserved_key{kReservedKeyPrefix, 'r'};
  const Bytes old_data = make_random_bytes(kBlockSize);
  commit({make_write(0, old_data), make_put(reserved_key, old_data)});
  const Sequence snapshot = add_snapshot();
  for (int count = 0; count < 3; ++count)
    commit({make_write(0, make_random_bytes(kBlockSize)), make_put(reserved_key, make_random_bytes(kBlockSize))});
  EXPECT_EQ(get_copy().snapshot_bytes, kBlockSize);
  EXPECT_TRUE(read_snapshot(snapshot, {0, 0, kBlockSize}).value() == old_data);
  EXPECT_FALSE(store_->get_value({kVolume, snapshot}, reserved_key).value());
}

TEST_F(SnapshotTest, ReadOfADeletedSnapshotFailsAtOnce) {
  open_store();
  commit({make_write(0, make_random_bytes(kBlockSize)), make_put("key", {})});
  const ContentView view{kVolume, add_snapshot()};
  remove_snapshot(view.snapshot);
  EXPECT_EQ(read_snapshot(view.snapshot, {0, 0, 1}).error().code, ErrorCode::not_found);
  EXPECT_EQ(store_->get_value(view, "key").error().code, ErrorCode::not_found);
  EXPECT_EQ(store_->scan_keys(view, "a", "z", 1).error().code, ErrorCode::not_found);
  EXPECT_EQ(store_->list_extents(view, {0, 0, 1}, 1).error().code, ErrorCode::not_found);
  EXPECT_EQ(store_->list_changes(kVolume, {.through = view.snapshot, .is_flattened = true}, kMiB).error().code,
            ErrorCode::not_found);
}

TEST_F(SnapshotTest, TombstoneOfADiskStaysIfItFollowsASnapshot) {
  open_store();
  const Sequence first = add_snapshot();
  commit({make_write(0, make_random_bytes(kBlockSize)), make_put("key", {})});
  commit({make_punch({0, 0, kBlockSize})});
  commit({make_delete("key")});  // Tombstones expire in the order of their stamps.
  const Sequence second = add_snapshot();
  store_->raise_tombstone_horizon(kVolume, second);
  ASSERT_TRUE(wait_until([&] { return count_tombstones() < 2; }));
  EXPECT_TRUE(encode(list_changed_extents(*store_, {kVolume, second}, {0, 0, kMiB}, first, 9).value()) ==
              encode(std::vector<ExtentRange>{{0, 0, kBlockSize}}));
}

TEST_F(SnapshotTest, TombstonesOfADiskExpireOnceNoSnapshotIsBelowThem) {
  constexpr std::uint64_t kHoleCount = 600;  // Their removal takes several steps.
  open_store();
  commit({make_write(0, make_random_bytes(kBlockSize)), make_put("old", {})});
  const Sequence first = add_snapshot();
  for (std::uint64_t index = 0; index < kHoleCount; ++index)
    commit({make_punch({0, 2 * index * kBlockSize, kBlockSize})});
  commit({make_delete("old")});
  const Sequence second = add_snapshot();
  commit({make_punch({0, kBlockSize, kBlockSize}), make_put("new", {})});
  commit({make_delete("new")});
  store_->raise_tombstone_horizon(kVolume, get_copy().applied);
  ASSERT_TRUE(wait_until([&] { return count_tombstones() == kHoleCount + 2; }));
  sync_store();
  open_store();
  run_for(10 * options_.maintenance_interval);
  EXPECT_TRUE(read_snapshot(second, {0, 0, kBlockSize}).value() == Bytes::allocate_zeroed(kBlockSize));
  EXPECT_EQ(count_tombstones(), kHoleCount + 2);
  remove_snapshot(first);
  EXPECT_TRUE(wait_until([&] { return count_tombstones() == 1; }));
  EXPECT_TRUE(encode(list_changed_extents(*store_, kVolume, {0, 0, kMiB}, second, 9).value()) ==
              encode(std::vector<ExtentRange>{{0, kBlockSize, kBlockSize}}));
  remove_snapshot(second);
  EXPECT_TRUE(wait_until([&] { return count_tombstones() == 0; }));
}

TEST_F(SnapshotTest, TombstoneExpiresOnlyOnceNoSnapshotIsBelowIt) {
  constexpr std::uint64_t kObject = 1;  // A file's. A disk's tombstones also mark its changes.
  open_store();
  commit({make_write(0, make_random_bytes(kBlockSize), kObject), make_put("old", {})});
  const Sequence first = add_snapshot();
  commit({make_write(2 * kBlockSize, make_random_bytes(kBlockSize), kObject), make_put("new", {})});
  commit({make_punch({kObject, 0, kBlockSize}), make_punch({kObject, 2 * kBlockSize, kBlockSize}), make_delete("old"),
          make_delete("new")});
  const Sequence second = add_snapshot();
  store_->raise_tombstone_horizon(kVolume, second);
  ASSERT_TRUE(wait_until([&] { return count_tombstones() == 2; }));
  sync_store();
  open_store();
  run_for(10 * options_.maintenance_interval);
  EXPECT_TRUE(read_snapshot(second, {kObject, 0, kBlockSize}).value() == Bytes::allocate_zeroed(kBlockSize));
  EXPECT_FALSE(store_->get_value({kVolume, second}, "old").value());
  EXPECT_TRUE(encode(list_changed_extents(*store_, {kVolume, second}, {kObject, 0, kMiB}, first, 9).value()) ==
              encode(std::vector<ExtentRange>{{kObject, 0, kBlockSize}}));
  remove_snapshot(first);
  EXPECT_TRUE(wait_until([&] { return count_tombstones() == 0; }));
}

TEST_F(SnapshotTest, DeletionFreesTheSegmentsAndKeepsWhatTheNextSnapshotSees) {
  open_store();
  constexpr std::uint64_t kBlockCount = 4096, kKeptInterval = 16;
  const Bytes data = make_random_bytes(kBlockCount * kBlockSize);
  for (std::uint64_t offset = 0; offset < data.size(); offset += kMiB)
    commit({make_write(offset, data.slice(offset, kMiB))});
  const Sequence first = add_snapshot();
  for (std::uint64_t block = 0; block < kBlockCount; block += kKeptInterval)
    commit({make_punch({0, (block + 1) * kBlockSize, (kKeptInterval - 1) * kBlockSize})});
  const Sequence second = add_snapshot();
  commit({make_punch({0, 0, data.size()})});
  sync_store();
  run_for(10 * options_.maintenance_interval);
  EXPECT_EQ(get_copy().snapshot_bytes, data.size());
  EXPECT_TRUE(read_snapshot(first, {0, 0, data.size()}).value() == data);

  remove_snapshot(first);
  sync_store();
  EXPECT_TRUE(wait_until([&] { return get_disk_bytes(get_segment_directory()) < data.size() / 4; }));
  EXPECT_EQ(get_copy().snapshot_bytes, data.size() / kKeptInterval);
  open_store();
  for (std::uint64_t offset = 0; offset < data.size(); offset += kKeptInterval * kBlockSize)
    ASSERT_TRUE(read_snapshot(second, {0, offset, kBlockSize}).value() == data.slice(offset, kBlockSize));
}

// Every segment holds blocks of the head too, so the space returns only through garbage collection.
TEST_F(SnapshotTest, StoreThatSnapshotsHaveFilledStartsAndFreesThem) {
  options_.capacity_bytes = 64 * kMiB;
  open_store();
  const Bytes data = make_random_bytes(16 * kBlockSize);
  const std::uint64_t initial_free_bytes = store_->get_usage().free_bytes;
  std::uint64_t kept_end = data.size();
  while (store_->get_usage().free_bytes > 0) {
    commit(
        {make_write(0, data), make_write(std::exchange(kept_end, kept_end + kBlockSize), data.slice(0, kBlockSize))});
    add_snapshot();
    sync_store();
  }
  open_store();
  ASSERT_LT(store_->get_usage().free_bytes, initial_free_bytes / 8);
  commit({make_snapshot_set_operation({})});
  sync_store();
  EXPECT_TRUE(wait_until([&] { return get_disk_bytes(get_segment_directory()) < initial_free_bytes / 4; }));
  EXPECT_GT(store_->get_usage().free_bytes, initial_free_bytes * 3 / 4);
  EXPECT_EQ(get_copy().snapshot_bytes, 0);
  EXPECT_TRUE(read_extent({0, 0, data.size()}).value() == data);
}

TEST_F(SnapshotTest, HoldsTheMaximumCount) {
  open_store();
  std::map<Sequence, Bytes> contents;
  for (std::size_t count = 0; count < kMaxSnapshotCount; ++count) {
    const Bytes data = make_random_bytes(kBlockSize);
    commit({make_write(0, data), make_put("key", data.slice(0, 8))});
    contents[add_snapshot()] = data;
  }
  sync_store();
  open_store();
  for (const auto& [snapshot, data] : contents) {
    ASSERT_TRUE(read_snapshot(snapshot, {0, 0, kBlockSize}).value() == data);
    ASSERT_TRUE(store_->get_value({kVolume, snapshot}, "key").value() == data.slice(0, 8));
  }
}

TEST_F(SnapshotTest, DamagedVersionIsRepairedInItsLayer) {
  open_store();
  const Bytes data = make_random_bytes(4 * kBlockSize);
  commit({make_write(0, data)});
  const Sequence first = add_snapshot(), second = add_snapshot();
  commit({make_write(0, make_random_bytes(data.size()))});
  wait_for_result(store_->take_checkpoint());
  store_.reset();
  flip_bit(get_segment_directory(), data.view().substr(2 * kBlockSize, 16));
  open_store();
  EXPECT_TRUE(read_extent({0, 0, data.size()}));
  EXPECT_EQ(read_snapshot(second, {0, 0, data.size()}).error().code, ErrorCode::corrupt);
  // The repair reaches the next layer before the damaged version does.
  remove_snapshot(first);
  wait_for_result(store_->merge(kVolume, {{1, make_write(0, data)}}));
  ASSERT_TRUE(wait_until([&] { return !get_copy().is_merging_layers; }));
  EXPECT_TRUE(read_snapshot(second, {0, 0, data.size()}).value() == data);
}

TEST_F(SnapshotTest, MergedKeyReplacesAnEqualStampInADeletedLayer) {
  constexpr int kKeyCount = 100;  // std::sort keeps the order of equal elements only in short ranges.
  open_store();
  const Bytes merged_value = Bytes::copy_from("merged");
  std::vector<Operation> puts;
  std::vector<Change> changes;
  for (int index = 0; index < kKeyCount; ++index) {
    puts.push_back(make_put(fmt::format("key{}", index), Bytes::copy_from("replaced")));
    changes.push_back({1, make_put(puts.back().key, merged_value)});
  }
  commit(puts);
  const Sequence first = add_snapshot(), second = add_snapshot();
  commit(puts);
  const auto count_merged_values = [&] {
    return std::ranges::count(store_->scan_keys({kVolume, second}, "k", "l", kKeyCount).value(), merged_value,
                              &KeyValue::value);
  };
  remove_snapshot(first);
  wait_for_result(store_->merge(kVolume, changes));
  EXPECT_EQ(count_merged_values(), kKeyCount);
  ASSERT_TRUE(wait_until([&] { return !get_copy().is_merging_layers; }));
  EXPECT_EQ(count_merged_values(), kKeyCount);
}

// The parameter's lowest bit selects the reference implementation.
class RandomSnapshotTest : public SnapshotTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr std::uint64_t kSize = 256 * kKiB;

  struct Content {
    std::string bytes = std::string(kSize, '\0');
    std::map<std::string, Bytes> values;
  };

  void SetUp() override {
    random_.seed(GetParam());
    if (GetParam() % 2 == 0) return open_store();
    store_ = std::make_unique<MemoryStore>(MemoryStoreOptions{.max_examined_entries = 16});
  }

  Operation draw_operation() {
    Content& head = contents_[kHead];
    const std::string key = fmt::format("key{}", random_() % 20);
    const std::uint64_t offset = random_() % kSize;
    const std::uint64_t length = std::min(1 + random_() % (random_() % 50 == 0 ? kSize : 3000), kSize - offset);
    switch (random_() % 8) {
      case 0:
        return make_put(key, head.values[key] = make_random_bytes(random_() % 100));
      case 1:
        head.values.erase(key);
        return make_delete(key);
      case 2:
        head.bytes.replace(offset, length, length, '\0');
        return make_punch({0, offset, length});
      default:
        const Bytes data = make_random_bytes(length);
        head.bytes.replace(offset, length, data.view());
        return make_write(offset, data);
    }
  }

  // Returns the mutation that it has committed.
  Mutation modify_volume() {
    Mutation mutation{get_copy().applied + 1, {draw_operation(), draw_operation()}};
    if (random_() % 20 == 0) {
      while (random_() % 16 < contents_.size() - 1)
        contents_.erase(std::next(contents_.begin(), random_() % (contents_.size() - 1)));
      contents_[mutation.sequence] = contents_[kHead];
      std::vector<Sequence> snapshots;
      for (const auto& [snapshot, content] : contents_) {
        if (snapshot != kHead) snapshots.push_back(snapshot);
      }
      mutation.operations.push_back(make_snapshot_set_operation(snapshots));
    }
    commit(mutation.operations);
    return mutation;
  }

  void check_contents(VolumeId volume) {
    for (const auto& [snapshot, content] : contents_) {
      SCOPED_TRACE(snapshot);
      const ContentView view{volume, snapshot};
      ASSERT_TRUE(wait_for_result(store_->read_extent(view, {0, 0, kSize})).value().view() == content.bytes);
      std::map<std::string, Bytes> values;
      for (const KeyValue& row : store_->scan_keys(view, "k", "l", 100).value()) values.emplace(row.key, row.value);
      ASSERT_TRUE(values == content.values);
      for (const auto& [key, value] : values) ASSERT_TRUE(store_->get_value(view, key).value() == value);
    }
  }

  // Applying the changed ranges to a snapshot yields any later one.
  void check_increments() {
    for (auto earlier = contents_.begin(); earlier->first != kHead; ++earlier) {
      const auto& [snapshot, content] =
          *std::next(earlier, 1 + random_() % (std::distance(earlier, contents_.end()) - 1));
      std::string bytes = earlier->second.bytes;
      for (std::uint64_t offset = 0; offset < kSize;) {
        const std::vector<ExtentRange> ranges =
            list_changed_extents(*store_, {kVolume, snapshot}, {0, offset, kSize - offset}, earlier->first, SIZE_MAX)
                .value();
        for (const ExtentRange& range : ranges)
          bytes.replace(range.offset, range.length, content.bytes, range.offset, range.length);
        offset = !ranges.empty() && ranges.back().length == 0 ? ranges.back().offset : kSize;
      }
      ASSERT_TRUE(bytes == content.bytes);
    }
  }

  // Returns the bytes of extents that it has transferred.
  std::uint64_t transfer_chunk(ChangeRange range) {
    std::uint64_t byte_count = 0;
    while (range.start < range.end) {
      PackedChanges changes = loop_.run(store_->read_packed_changes(kVolume, range, 20'000, IoClass::drain)).value();
      range.start = changes.batch.next;
      byte_count += get_total_size(changes.payload);
      loop_.run(store_->merge_packed_changes(kDestination, std::move(changes), IoClass::drain)).value();
    }
    return byte_count;
  }

  // Fills the gap of the destination in random order, while both apply further mutations.
  void synchronize_destination() {
    const Gap gap{get_copy(kDestination).applied, get_copy().applied};
    const std::uint64_t stored_bytes = get_copy().allocated_bytes;
    store_->skip_to(kDestination, gap.through);
    store_->merge_snapshots(kDestination, get_copy().snapshots);
    std::vector<ChangeRange> chunks;
    for (ChangeRange range{gap.after, gap.through}; range.start < range.end;) {
      for (const ChangeChunk& chunk : store_->split_changes(kVolume, range, 30'000, 4).value())
        chunks.push_back({gap.after, gap.through, std::exchange(range.start, chunk.end), chunk.end});
    }
    std::ranges::shuffle(chunks, random_);
    std::uint64_t sent_bytes = 0;
    for (const ChangeRange& chunk : chunks) {
      for (auto count = random_() % 5; count > 0; --count) store_->append(kDestination, modify_volume());
      if (random_() % 2 == 0) store_->apply(kDestination, get_copy().applied);
      sent_bytes += transfer_chunk(chunk);
    }
    EXPECT_LE(sent_bytes, stored_bytes);
    store_->apply(kDestination, get_copy().applied);
    store_->set_gaps(kDestination, {});
  }

  std::map<Sequence, Content> contents_{{kHead, {}}};
};

TEST_P(RandomSnapshotTest, EverySnapshotKeepsItsContentInBothCopies) {
  for (int round = 0; round < 12; ++round) {
    SCOPED_TRACE(round);
    if (round % 4 == 3) store_->drop(kDestination);
    for (int count = 0; count < 200; ++count) modify_volume();
    ASSERT_NO_FATAL_FAILURE(check_contents(kVolume));
    synchronize_destination();
    ASSERT_NO_FATAL_FAILURE(check_contents(kDestination));
    for (const VolumeId volume : {kVolume, kDestination}) store_->raise_tombstone_horizon(volume, get_copy().applied);
    sync_store();
    if (GetParam() % 2 == 0 && round % 3 == 0) open_store();
    ASSERT_TRUE(wait_until([&] { return !get_copy().is_merging_layers && !get_copy(kDestination).is_merging_layers; }));
    ASSERT_EQ(get_copy(kDestination).allocated_bytes, get_copy().allocated_bytes);
    ASSERT_NO_FATAL_FAILURE(check_increments());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSnapshotTest, testing::Range(0, 2 * get_seed_count()));

}  // namespace
}  // namespace fhv
