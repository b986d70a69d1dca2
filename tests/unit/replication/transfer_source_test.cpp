#include <gtest/gtest.h>

#include "replication/transfer/source.h"
#include "support/manual_scheduler.h"
#include "support/memory_store.h"

namespace fhv {
namespace {

constexpr VolumeId kVolume{1};

// A damaged range is read several times. The receiver must learn of each tombstone that is removed before the last.
TEST(TransferSource, ReportsATombstoneHorizonThatRisesDuringThePullOfADamagedRange) {
  ManualScheduler scheduler;
  MemoryStore store({.read_latency = 10ms});
  store.append(kVolume, {1, {{.type = Operation::Type::write_extent, .data = Bytes::allocate_zeroed(kSectorSize)}}});
  store.append(kVolume, {2, {{.type = Operation::Type::delete_key, .key = "deleted"}}});
  store.apply(kVolume, 2);
  store.inject_corruption(kVolume, {.space = Address::Space::extents});
  TransferSource source(store);
  const PullChangesRequest request{
      .target = {kVolume}, .range = {.through = 2}, .max_bytes = kMiB, .accepts_lost_extents = true};
  TaskScope scope;
  const auto pull = start_task(scope, source.serve_pull(request, [](const AddressRange&) {}));
  store.raise_tombstone_horizon(kVolume, 2);
  const auto await_pull = [](Future<Result<PullChangesReply>> result) -> Task<Result<PullChangesReply>> {
    co_return co_await result;
  };
  const PullChangesReply reply = scheduler.run_task(await_pull(pull)).value();
  ASSERT_EQ(reply.batch.changes.size(), 1);
  EXPECT_EQ(reply.batch.changes.front().operation.type, Operation::Type::lose_extent);
  EXPECT_EQ(reply.tombstone_horizon, 2);
}

TEST(TransferSource, GivesAReceiverThatAcceptsNoLostExtentWhatPrecedesTheDamage) {
  ManualScheduler scheduler;
  MemoryStore store;
  for (Sequence sequence = 1; sequence <= 3; ++sequence) {
    store.append(kVolume, {sequence,
                           {{.type = Operation::Type::write_extent,
                             .offset = (sequence - 1) * kSectorSize,
                             .data = Bytes::allocate_zeroed(kSectorSize)}}});
  }
  store.apply(kVolume, 3);
  const Address damaged = make_extent_address(0, kSectorSize);
  store.inject_corruption(kVolume, damaged);
  TransferSource source(store);
  const auto pull_from = [&](const Address& start) {
    return scheduler.run_task(source.serve_pull(
        {.target = {kVolume}, .range = {.through = 3, .start = start}, .max_bytes = kMiB}, [](const AddressRange&) {}));
  };
  const Result<PullChangesReply> prefix = pull_from({});
  ASSERT_TRUE(prefix);
  ASSERT_EQ(prefix->batch.changes.size(), 1);
  EXPECT_EQ(prefix->batch.changes.front().operation.data.size(), kSectorSize);
  EXPECT_TRUE(prefix->batch.next == damaged);
  const Result<PullChangesReply> remainder = pull_from(damaged);
  ASSERT_FALSE(remainder);
  EXPECT_EQ(remainder.error().code, ErrorCode::corrupt);
}

}  // namespace
}  // namespace fhv
