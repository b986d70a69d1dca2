#include "replication/extent_conversion.h"

#include <gtest/gtest.h>

#include "store/snapshots.h"
#include "support/memory_store.h"

namespace fhv {
namespace {

constexpr VolumeId kVolume{1};
constexpr std::uint64_t kObject = 7, kAddress = 5000;

// The version of stamp 1 has 100 bytes, and has been offloaded to kAddress.
class ExtentConversion : public testing::Test {
 protected:
  ExtentConversion() { commit({make_write(0, 100)}); }

  static Operation make_write(std::uint64_t offset, std::size_t length) {
    return {Operation::Type::write_extent, {}, kObject, offset, 0, Bytes::allocate_zeroed(length)};
  }
  static Operation make_punch() { return {Operation::Type::punch_extent, {}, kObject, 0, 100}; }
  void append(std::vector<Operation> operations) {
    const bool changes_snapshots = std::ranges::any_of(operations, is_snapshot_set_operation);
    store.append(kVolume, {store.get_copy(kVolume).get_last_sequence() + 1, std::move(operations), changes_snapshots});
  }
  void commit(std::vector<Operation> operations) {
    append(std::move(operations));
    store.apply(kVolume, store.get_copy(kVolume).get_last_sequence());
  }
  Conversion plan() {
    return plan_conversion(store, kVolume, std::vector{OffloadedVersion{{{kObject, 0, 100}, kAddress}, 1}}).value();
  }

  MemoryStore store;
};

TEST_F(ExtentConversion, LeavesALaterWriteInPlace) {
  commit({make_write(10, 80)});
  commit(plan().operations);
  const std::vector<RemoteExtent> extents = store.list_remote_extents(kVolume, {kObject, 0, 100}).value();
  ASSERT_EQ(extents.size(), 2);
  EXPECT_EQ(extents.back().address, kAddress + 90);
  EXPECT_EQ(store.get_copy(kVolume).extent_bytes, 80);
}

TEST_F(ExtentConversion, ConvertsTheVersionThatOnlyASnapshotSees) {
  commit({make_snapshot_set_operation({2})});
  commit({make_write(0, 100)});
  commit(plan().operations);
  EXPECT_EQ(store.get_copy(kVolume).snapshot_bytes, 0);
  EXPECT_EQ(store.list_remote_extents({kVolume, 2}, {kObject, 0, 100}).value().size(), 1);
  EXPECT_EQ(store.get_copy(kVolume).remote_head_bytes, 0);
}

TEST_F(ExtentConversion, OmitsAVersionWhoseTombstoneHasExpired) {
  commit({make_punch()});
  store.raise_tombstone_horizon(kVolume, 2);
  EXPECT_TRUE(plan().operations.empty());
}

TEST_F(ExtentConversion, PostponesAVersionThatTheTailCanRemove) {
  for (const Operation& operation : {make_punch(), make_write(99, 1), make_snapshot_set_operation({})}) {
    append({operation});
    EXPECT_TRUE(plan().operations.empty());
    EXPECT_EQ(plan().postponed_stamp, 1);
    store.truncate(kVolume, 1);
  }
  append({make_write(100, 1)});
  EXPECT_EQ(plan().converted_bytes, 100);
}

TEST_F(ExtentConversion, GivesACopyWithAGapNoHeadWhereTheOwnerHasAHole) {
  commit({make_snapshot_set_operation({2})});
  commit({make_punch()});
  MemoryStore destination;
  destination.skip_to(kVolume, 3);
  destination.merge_snapshots(kVolume, store.get_copy(kVolume).snapshots);
  destination.append(kVolume, {4, plan().operations});
  destination.apply(kVolume, 4);
  EXPECT_EQ(destination.get_copy(kVolume).remote_bytes, 100);
  EXPECT_EQ(destination.get_copy(kVolume).remote_head_bytes, 0);
}

}  // namespace
}  // namespace fhv
