// No request of a tenant, and no queue of them, occupies the event loop for long.

#include "replication/owner_pipeline.h"
#include "store/cached_reads.h"
#include "store/snapshots.h"
#include "store_fixture.h"
#include "support/acknowledging_transport.h"
#include "volume/block/commands.h"
#include "volume/snapshot/records.h"

namespace fhv {
namespace {

constexpr std::uint64_t kFragmentedSize = 128 * kKiB;

class RequestWork : public DiskStoreTest {
 protected:
  RequestWork() {
    open_store();
    scope_.spawn(count_passes());
  }

  // Maps the first `length` bytes, and expects all of them to be allocated.
  int count_block_status_requests(std::uint64_t length, bool reads_snapshot) {
    start_pipeline();
    int request_count = 0;
    for (std::uint64_t offset = 0; offset < length; ++request_count) {
      const Bytes command =
          encode(block::Command{block::MapExtents{.offset = offset, .length = length - offset, .max_count = 4}});
      const auto reply =
          reads_snapshot ? start_request({.snapshot_command = snapshot::encode_command(snapshot::ReadAt{1, command})})
                         : start_request({.command = command});
      const auto extents = decode<std::vector<block::Extent>>(wait_for_result(reply).value().result).value();
      EXPECT_EQ(extents.size(), 1);
      EXPECT_TRUE(extents.at(0).is_allocated);
      offset += extents.at(0).length;
    }
    return request_count;
  }

  // Writes `data` as extents of `extent_size` bytes, which divides its size.
  void write_fragments(const Bytes& data, std::size_t extent_size = 1, std::uint64_t start_offset = 0) {
    for (const std::size_t first_index : {0, 1}) {
      std::vector<Operation> operations;
      for (std::size_t offset = first_index * extent_size; offset < data.size(); offset += 2 * extent_size)
        operations.push_back(make_write(start_offset + offset, data.slice(offset, extent_size)));
      commit(std::move(operations));
    }
    sync_store();
  }

  // It is also cut 1.
  Sequence add_snapshot() {
    const Sequence sequence = store_->get_copy(kVolume).applied + 1;
    commit({make_snapshot_set_operation({sequence}),
            make_put(snapshot::make_cut_key(1), encode(snapshot::CutRecord{1, sequence}))});
    return sequence;
  }

  void start_pipeline() {
    Configuration configuration{.volume = kVolume, .generation = 1};
    configuration.properties = {.name = "disk", .size_bytes = kGiB};
    configuration.history.push_back({.generation = 1});
    pipeline_.emplace(*store_, links_, neighbours_, configuration, 10min, OwnerPipelineEvents{.on_active = [] {}});
    pipeline_->start();
    ASSERT_TRUE(wait_until([&] { return pipeline_->is_active(); }));
  }

  Future<Result<IoReply>> start_request(IoRequest request) {
    return start_task(scope_, pipeline_->execute(std::move(request)));
  }
  Future<Result<IoReply>> start_read(std::uint64_t length) {
    return start_request({.command = encode(block::Command(block::Read{.length = length}))});
  }

  std::uint64_t pass_count_ = 0;

 private:
  Task<> count_passes() {
    for (;; ++pass_count_) co_await sleep_for(0s);
  }

  AcknowledgingTransport transport_;
  PeerLinks links_{transport_};
  NeighbourTracker neighbours_;
  std::optional<OwnerPipeline> pipeline_;
  TaskScope scope_;
};

TEST_F(RequestWork, FragmentedReadIsNotPlannedAtOnceAndNeverMixesTwoStates) {
  const Bytes data = make_random_bytes(kFragmentedSize);
  write_fragments(data);
  EXPECT_TRUE(read_extent({0, 0, data.size()}).value() == data);
  const Sequence snapshot = add_snapshot();
  const auto head_read = store_->read_extent(kVolume, {0, 0, data.size()});
  const auto snapshot_read = store_->read_extent({kVolume, snapshot}, {0, 0, data.size() + 1});
  commit({make_write(0, make_random_bytes(data.size()))});
  const Result<Bytes> head = wait_for_result(head_read);
  ASSERT_FALSE(head);
  EXPECT_EQ(head.error().code, ErrorCode::busy);
  EXPECT_TRUE(wait_for_result(snapshot_read).value().view() == std::string(data.view()) + '\0');
}

TEST_F(RequestWork, WriteWaitsForOneFragmentedReadAndOvertakesTheOthers) {
  const Bytes old_data = make_random_bytes(kFragmentedSize), new_data = make_random_bytes(kFragmentedSize);
  write_fragments(old_data);
  start_pipeline();
  std::vector<Future<Result<IoReply>>> reads(512);
  for (auto& read : reads) read = start_read(kFragmentedSize);
  ASSERT_TRUE(wait_for_result(start_request({.request_id = RequestId{ClientId{1}, 0, 1},
                                             .command = encode(block::Command(block::Write{})),
                                             .data = new_data})));
  std::size_t new_count = 0;
  for (const auto& read : reads) {
    const Bytes data = Bytes::concatenate(wait_for_result(read).value().data);
    ASSERT_TRUE(data == old_data || data == new_data);
    new_count += data == new_data;
  }
  EXPECT_GT(new_count, 0);
}

TEST_F(RequestWork, OverwriteOfAFragmentedRangeTakesManyPassesOfTheEventLoopAndDelaysTheNextWrite) {
  const Bytes old_data = make_random_bytes(kFragmentedSize), new_data = make_random_bytes(kFragmentedSize);
  write_fragments(old_data);
  const ContentView snapshot{kVolume, add_snapshot()};
  start_pipeline();
  const auto write_data = [&](std::uint64_t number, const Bytes& data) {
    return wait_for_result(start_request({.request_id = RequestId{ClientId{1}, 0, number},
                                          .command = encode(block::Command(block::Write{})),
                                          .data = data}));
  };
  const std::uint64_t first_pass = pass_count_;
  ASSERT_TRUE(write_data(1, new_data));
  const auto head_read = start_read(kFragmentedSize);
  const auto snapshot_read = store_->read_extent(snapshot, {0, 0, kFragmentedSize});
  EXPECT_LT(store_->get_copy(kVolume).snapshot_bytes, kFragmentedSize / 8);
  ASSERT_TRUE(write_data(2, new_data.slice(0, 1)));
  EXPECT_EQ(store_->get_copy(kVolume).snapshot_bytes, kFragmentedSize);
  EXPECT_GE(pass_count_ - first_pass, 100);
  EXPECT_TRUE(Bytes::concatenate(wait_for_result(head_read).value().data) == new_data);
  EXPECT_TRUE(wait_for_result(snapshot_read).value() == old_data);
}

TEST_F(RequestWork, DeferredWriteCountsAgainstTheFreeSpaceOnce) {
  constexpr std::uint64_t kWriteSize = 32 * kMiB;
  options_.capacity_bytes = 256 * kMiB;
  store_.reset();
  open_store();
  write_fragments(make_random_bytes(kFragmentedSize));
  const std::uint64_t initial_free_bytes = store_->get_usage().free_bytes;
  commit({make_write(0, make_random_bytes(kWriteSize))});
  ASSERT_TRUE(store_->get_copy(kVolume).is_overwriting);
  EXPECT_NEAR(initial_free_bytes - store_->get_usage().free_bytes, kWriteSize, 0.25 * kWriteSize);
  ASSERT_TRUE(wait_until([&] { return !store_->get_copy(kVolume).is_overwriting; }));
  EXPECT_NEAR(initial_free_bytes - store_->get_usage().free_bytes, kWriteSize, 0.25 * kWriteSize);
}

TEST_F(RequestWork, QueueOfExpensiveRequestsTakesManyPassesOfTheEventLoop) {
  write_fragments(make_random_bytes(kFragmentedSize));
  start_pipeline();
  const Bytes command = encode(block::Command(block::MapExtents{.length = kMiB, .max_count = 4}));
  std::vector<Future<Result<IoReply>>> replies(256);
  for (auto& reply : replies) reply = start_request({.command = command});
  // A request that has not executed in this pass sees the hole.
  commit({make_punch({0, 0, kSectorSize})});
  const auto extents = decode<std::vector<block::Extent>>(wait_for_result(replies.back()).value().result);
  EXPECT_FALSE(extents.value().front().is_allocated);
}

TEST_F(RequestWork, BlockStatusOfAFragmentedSnapshotStopsEarlyAndReportsNoDataAsAHole) {
  constexpr std::uint64_t kExtentSize = 100, kLength = kExtentSize * kFragmentedSize;
  write_fragments(make_random_bytes(kLength), kExtentSize);
  add_snapshot();
  EXPECT_GE(count_block_status_requests(kLength, /*reads_snapshot=*/true), 4);
}

TEST_F(RequestWork, BlockStatusOfAShortFragmentedRangeOfASnapshotStopsEarly) {
  write_fragments(make_random_bytes(kFragmentedSize));
  add_snapshot();
  EXPECT_GE(count_block_status_requests(kFragmentedSize, /*reads_snapshot=*/true), 4);
}

TEST_F(RequestWork, BlockStatusOfAFragmentedHeadStopsEarlyAndReportsNoDataAsAHole) {
  constexpr std::uint64_t kLength = kMiB + kFragmentedSize;
  for (std::uint64_t offset = 0; offset < kLength; offset += kFragmentedSize)
    write_fragments(make_random_bytes(kFragmentedSize), 1, offset);
  EXPECT_GE(count_block_status_requests(kLength, /*reads_snapshot=*/false), 2);
}

TEST_F(RequestWork, ScanOfTheHeadCrossesManyDeletedKeysOnceAndInManyPasses) {
  constexpr int kLiveKeyCount = 10, kDeletionsPerLiveKey = 5000;
  for (int group = 0; group < kLiveKeyCount; ++group) {
    std::vector<Operation> puts{make_put(fmt::format("k{}z", group), {})}, deletions;
    for (int index = 0; index < kDeletionsPerLiveKey; ++index) {
      puts.push_back(make_put(fmt::format("k{}{}", group, index), {}));
      deletions.push_back(make_delete(puts.back().key));
    }
    commit(std::move(puts));
    commit(std::move(deletions));
  }
  const auto scan = [&] { return store_->scan_keys(kVolume, "k", "l", 100); };
  const std::uint64_t first_pass = pass_count_;
  EXPECT_EQ(loop_.run(run_cached_read(*store_, scan)).value().size(), kLiveKeyCount);
  EXPECT_GE(pass_count_ - first_pass, 20);
  commit({make_put("k52500", {})});
  CachedReads reads(*store_);
  EXPECT_EQ(reads.try_read(scan).value().size(), kLiveKeyCount + 1);
  EXPECT_FALSE(reads.has_missed());
}

TEST_F(RequestWork, ScanOfASnapshotWithManyDeletedKeysTakesManyPassesOfTheEventLoop) {
  constexpr int kLiveKeyCount = 20, kDeletionsPerLiveKey = 5000;
  for (int group = 0; group < kLiveKeyCount; ++group) {
    std::vector<Operation> operations{make_put(fmt::format("k{:02}z", group), Bytes::copy_from("value"))};
    for (int index = 0; index < kDeletionsPerLiveKey; ++index)
      operations.push_back(make_delete(fmt::format("k{:02}{}", group, index)));
    commit(std::move(operations));
  }
  const ContentView view{kVolume, add_snapshot()};
  const std::uint64_t first_pass = pass_count_;
  const auto scan = [&] { return store_->scan_keys(view, "k", "l", 100); };
  const std::vector<KeyValue> rows = loop_.run(run_cached_read(*store_, scan)).value();
  EXPECT_GE(pass_count_ - first_pass, 20);
  ASSERT_EQ(rows.size(), kLiveKeyCount);
  for (int group = 0; group < kLiveKeyCount; ++group) EXPECT_EQ(rows[group].key, fmt::format("k{:02}z", group));
}

}  // namespace
}  // namespace fhv
