// What replication must know about snapshots: the space that they keep, and how they reach another copy.

#include <gtest/gtest.h>

#include <numeric>

#include "base/codec.h"
#include "replication/copy.h"
#include "replication/index_comparison.h"
#include "replication/intact_changes.h"
#include "replication/space_check.h"
#include "store/packed_changes.h"
#include "store/snapshots.h"
#include "support/manual_scheduler.h"
#include "support/memory_store.h"

namespace fhv {
namespace {

constexpr VolumeId kVolume{1}, kOtherVolume{2};
constexpr std::uint64_t kBlockSize = 4 * kKiB;

Operation make_write(std::uint64_t block) {
  return {
      .type = Operation::Type::write_extent, .offset = block * kBlockSize, .data = Bytes::allocate_zeroed(kBlockSize)};
}

// Block 0 has the stamps 1 and 3, and block 1 the stamp 1. The snapshot is at 2.
class LayeredCopy : public testing::Test {
 protected:
  LayeredCopy() {
    commit({make_write(0), make_write(1)});
    commit({make_snapshot_set_operation({2})});
    commit({make_write(0)});
  }

  void append(std::vector<Operation> operations) {
    const bool changes_snapshots = std::ranges::any_of(operations, is_snapshot_set_operation);
    store_.append(kVolume,
                  {store_.get_copy(kVolume).get_last_sequence() + 1, std::move(operations), changes_snapshots});
  }
  void commit(std::vector<Operation> operations) {
    append(std::move(operations));
    store_.apply(kVolume, store_.get_copy(kVolume).get_last_sequence());
  }
  bool fits_full_node(const Operation& operation, std::uint64_t overwrite_bytes = kMiB) {
    return check_space(store_, {.volume = kVolume}, {operation}, {.overwrite_bytes = overwrite_bytes}).has_value();
  }
  CompareIndexReply compare_index(VolumeId volume) {
    return serve_index_comparison(store_, {{volume}, {.through = 3}}).value();
  }

  ManualScheduler scheduler_;
  MemoryStore store_;
};

TEST_F(LayeredCopy, OverwriteOfWhatASnapshotSeesIsGrowth) {
  EXPECT_TRUE(fits_full_node(make_write(0)));
  EXPECT_FALSE(fits_full_node(make_write(1)));
  append({make_snapshot_set_operation({2, 4})});
  EXPECT_FALSE(fits_full_node(make_write(0)));
}

TEST_F(LayeredCopy, DiscardAndDeletionNeedOnlyTheReserve) {
  EXPECT_TRUE(fits_full_node({.type = Operation::Type::punch_extent, .length = kMiB}, 0));
  std::vector<Sequence> snapshots(kMaxSnapshotCount - 1);
  std::iota(snapshots.begin(), snapshots.end(), 1ULL << 40);
  EXPECT_TRUE(fits_full_node(make_snapshot_set_operation(snapshots), 0));
}

TEST_F(LayeredCopy, StreamTellsOfTheSnapshotsInItsGap) {
  ASSERT_FALSE(join_stream(store_, kOtherVolume, make_stream_start(store_.get_copy(kVolume))));
  EXPECT_EQ(store_.get_copy(kOtherVolume).snapshots, (SnapshotSet{2, {2}}));
}

TEST_F(LayeredCopy, BatchFromALaterSetOfSnapshotsKeepsTheLayersOfTheGap) {
  commit({make_snapshot_set_operation({2, 4})});
  ASSERT_FALSE(join_stream(store_, kOtherVolume, {3}));
  ChangeBatch batch = scheduler_.run_task(read_intact_changes(store_, kVolume, {.through = 3}, kMiB)).value();
  ASSERT_TRUE(scheduler_.run_task(store_.merge_packed_changes(kOtherVolume, pack_changes(batch), IoClass::repair)));
  store_.set_gaps(kOtherVolume, {});
  store_.append(kOtherVolume, {4, {make_snapshot_set_operation({2, 4})}, true});
  store_.apply(kOtherVolume, 4);
  EXPECT_EQ(compare_index(kOtherVolume).digest, compare_index(kVolume).digest);
}

TEST_F(LayeredCopy, ComparisonCoversTheLayers) {
  ASSERT_FALSE(join_stream(store_, kOtherVolume, make_stream_start(store_.get_copy(kVolume))));
  store_.set_gaps(kOtherVolume, {});
  std::ignore = store_.merge(kOtherVolume, {{3, make_write(0)}, {1, make_write(1)}});
  EXPECT_NE(compare_index(kOtherVolume).digest, compare_index(kVolume).digest);
  std::ignore = store_.merge(kOtherVolume, {{1, make_write(0)}});
  EXPECT_EQ(compare_index(kOtherVolume).digest, compare_index(kVolume).digest);
}

TEST_F(LayeredCopy, ComparisonTellsOfALoggedDeletion) {
  EXPECT_EQ(compare_index(kVolume).snapshot_count, 1);
  append({make_snapshot_set_operation({})});
  EXPECT_EQ(compare_index(kVolume).snapshot_count, 0);
}

TEST_F(LayeredCopy, DamageInALayerLosesOnlyThatVersion) {
  store_.inject_corruption(kVolume, {Address::Space::extents}, 2);
  const ChangeRange range{.start = {Address::Space::extents}, .end = make_extent_address(0, kBlockSize)};
  const ChangeBatch batch = scheduler_.run_task(read_intact_changes(store_, kVolume, range, kMiB)).value();
  std::map<std::pair<Sequence, bool>, std::uint64_t> lengths;
  for (const Change& change : batch.changes)
    lengths[{change.sequence, is_lost_extent(change)}] += change.operation.length + change.operation.data.size();
  EXPECT_EQ(lengths, (decltype(lengths){{{3, false}, kBlockSize}, {{1, true}, kBlockSize}}));
  EXPECT_EQ(batch.snapshots, store_.get_copy(kVolume).snapshots);
}

// The messages of the versions without layers.
struct EarlierMutation {
  Sequence sequence = 0;
  std::vector<Operation> operations;
};
struct EarlierStreamStart {
  Sequence base = 0;
  Sequence tombstone_horizon = 0;
};
struct EarlierChangeBatch {
  std::vector<Change> changes;
  Address next;
};

TEST_F(LayeredCopy, EarlierVersionDecodesNothingOfItUntilTheLastSnapshotIsDeleted) {
  const auto count_decodable_messages = [&] {
    return int{decode<EarlierStreamStart>(encode(make_stream_start(store_.get_copy(kVolume)))).has_value()} +
           int{decode<EarlierChangeBatch>(encode(store_.list_changes(kVolume, {}, kMiB).value())).has_value()};
  };
  EXPECT_EQ(count_decodable_messages(), 0);
  append({make_snapshot_set_operation({})});
  append({make_write(0)});
  EXPECT_FALSE(decode<EarlierMutation>(encode(store_.get_copy(kVolume).tail.front())));
  EXPECT_TRUE(decode<EarlierMutation>(encode(store_.get_copy(kVolume).tail.back())));
  commit({});
  EXPECT_EQ(count_decodable_messages(), 2);
}

}  // namespace
}  // namespace fhv
