// Extents that a transfer delivers as lost, and the listing of a copy without its extent data.

#include "store_fixture.h"

namespace fhv {
namespace {

class LostExtent : public DiskStoreTest {
 protected:
  void merge_lost_extent(Sequence stamp, std::uint64_t offset, std::uint64_t length) {
    const Operation operation{.type = Operation::Type::lose_extent, .offset = offset, .length = length};
    wait_for_result(store_->merge(kVolume, {{stamp, operation}}));
  }
};

TEST_F(LostExtent, IsUnreadableAfterARestartUntilItIsOverwrittenOrRepaired) {
  open_store();
  commit({make_write(0, make_random_bytes(4096))});
  store_->skip_to(kVolume, 2);
  merge_lost_extent(2, 1024, 1024);
  sync_store();
  open_store();
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, 4096);
  EXPECT_TRUE(read_extent({0, 0, 1024}));
  EXPECT_TRUE(read_extent({0, 2048, 2048}));
  for (const std::uint64_t offset : {1024, 1536})
    EXPECT_EQ(read_extent({0, offset, 512}).error().code, ErrorCode::corrupt);

  const Bytes data = make_random_bytes(512);
  commit({make_write(1024, data)});
  wait_for_result(store_->merge(kVolume, {{2, make_write(1536, data)}}));
  for (const std::uint64_t offset : {1024, 1536}) EXPECT_EQ(read_extent({0, offset, 512}).value().view(), data.view());
}

TEST_F(LostExtent, DoesNotReplaceDataWithAnEqualStamp) {
  open_store();
  const Bytes data = make_random_bytes(4096);
  commit({make_write(0, data)});
  merge_lost_extent(1, 0, 8192);
  EXPECT_EQ(read_extent({0, 0, 4096}).value().view(), data.view());
  EXPECT_FALSE(read_extent({0, 4096, 1}));
}

TEST_F(LostExtent, IsListedLikeReadableData) {
  open_store();
  commit({make_put("key", make_random_bytes(10)), make_write(0, make_random_bytes(4096))});
  merge_lost_extent(1, 8192, 4096);
  const ChangeBatch batch = store_->list_changes(kVolume, {}, 100).value();
  EXPECT_EQ(batch.next.space, Address::Space::end);
  ASSERT_EQ(batch.changes.size(), 3);
  EXPECT_EQ(batch.changes[0].operation.data.size(), 10);
  for (const std::size_t index : {1, 2}) {
    const Operation& operation = batch.changes[index].operation;
    EXPECT_EQ(operation.type, Operation::Type::write_extent);
    EXPECT_EQ(operation.offset, (index - 1) * 8192);
    EXPECT_EQ(operation.length, 4096);
    EXPECT_TRUE(operation.data.empty());
  }
}

}  // namespace
}  // namespace fhv
