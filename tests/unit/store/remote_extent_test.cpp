#include "store/remote_extent.h"

#include "store/snapshots.h"
#include "store_fixture.h"

namespace fhv {
namespace {

using RemoteExtentTest = DiskStoreTest;

TEST_F(RemoteExtentTest, RepairWithTheSameStampDoesNotMakeItLocal) {
  open_store();
  const Operation write = make_write(0, make_random_bytes(4096));
  commit({write});
  commit({make_remote_operation({{0, 0, 4096}, kMiB}, 1)});
  wait_for_result(store_->merge(kVolume, {{1, write}}));
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, 0);
  EXPECT_EQ(store_->get_copy(kVolume).remote_bytes, 4096);
}

// A copy without the version would let the tombstone above it expire, and a later snapshot would then see the version.
TEST_F(RemoteExtentTest, GapThatEndsBeforeTheOffloadSuppliesTheVersion) {
  open_store();
  commit({make_write(0, make_random_bytes(4096))});
  commit({make_snapshot_set_operation({2})});
  commit({{.type = Operation::Type::punch_extent, .length = 4096}});
  commit({make_remote_operation({{0, 0, 4096}, kMiB}, 1)});
  const auto count_remote_extents = [&](Sequence after, Sequence through) {
    const ChangeBatch batch = store_->list_changes(kVolume, {after, through}, kMiB).value();
    return std::ranges::count_if(batch.changes, is_remote_extent, &Change::operation);
  };
  EXPECT_EQ(count_remote_extents(0, 3), 1);
  EXPECT_EQ(count_remote_extents(1, 3), 0);
  EXPECT_EQ(count_remote_extents(3, 4), 1);
}

TEST_F(RemoteExtentTest, SteppedReadOfASnapshotYieldsNoZerosForWhatIsOffloadedMeanwhile) {
  constexpr std::uint64_t kExtentCount = 20'000;
  open_store();
  std::vector<Operation> writes;
  writes.reserve(kExtentCount);
  for (std::uint64_t index = 0; index < kExtentCount; ++index)
    writes.push_back(make_write(2 * index, Bytes::copy_from("x")));
  commit(std::move(writes));
  commit({make_snapshot_set_operation({2})});
  ContentView view{kVolume, 2};
  view.skips_remote_extents = true;
  const Future<Result<Bytes>> read = store_->read_extent(view, {0, 0, 2 * kExtentCount});
  commit({make_remote_operation({{0, 2 * (kExtentCount - 1), 1}, kMiB}, 1)});
  const Result<Bytes> data = wait_for_result(read);
  ASSERT_FALSE(data);
  EXPECT_EQ(data.error().code, ErrorCode::busy);
}

}  // namespace
}  // namespace fhv
