#include "base/codec.h"
#include "random_workload.h"
#include "store/snapshots.h"

namespace fhv {
namespace {

class ReferenceComparisonTest : public RandomWorkloadTest, public testing::WithParamInterface<int> {
 protected:
  ReferenceComparisonTest() {
    has_remote_extents_ = GetParam() >= kFirstRemoteSeed;
    has_snapshots_ = has_remote_extents_ ? GetParam() % 2 == 0 : GetParam() >= kFirstSnapshotSeed;
  }

  void commit_to_both(const std::vector<Operation>& operations) {
    commit(operations);
    reference_->append(kVolume, {store_->get_copy(kVolume).applied, operations});
    reference_->apply(kVolume, store_->get_copy(kVolume).applied);
  }

  void change_snapshots() {
    if (!has_snapshots_ || draw_below(3) != 0) return;
    std::vector<Sequence> snapshots = store_->get_copy(kVolume).snapshots.sequences;
    if (draw_below(6) < snapshots.size()) snapshots.erase(snapshots.begin() + draw_below(snapshots.size()));
    snapshots.push_back(store_->get_copy(kVolume).applied + 1);
    commit_to_both({make_snapshot_set_operation(snapshots)});
  }

  void compare_keys(ContentView volume) {
    const std::string key = draw_key(), end = draw_key();
    ASSERT_TRUE(store_->get_value(volume, key).value() == reference_->get_value(volume, key).value());
    const std::size_t max_count = draw_below(40);
    ASSERT_TRUE(encode(store_->scan_keys(volume, key, end, max_count).value()) ==
                encode(reference_->scan_keys(volume, key, end, max_count).value()));
    if (volume.snapshot != kHead) compare_changed_keys(volume);
  }

  // As an increment reads them.
  void compare_changed_keys(ContentView base) {
    const ChangeRange range{.after = base.snapshot, .end = {Address::Space::extents}, .is_flattened = true};
    ASSERT_TRUE(collect_changes(*store_, base.volume, range, 1000) ==
                collect_changes(*reference_, base.volume, range, kMiB));
    ContentView replaced = base;
    replaced.is_key_replaced = true;
    const ChangeBatch batch = store_->list_changes(base.volume, range, kMiB).value();
    for (const auto& [stamp, operation] : batch.changes)
      ASSERT_TRUE(store_->get_value(replaced, operation.key).value() ==
                  reference_->get_value(base, operation.key).value());
  }

  void compare_extents(ContentView volume) {
    const ExtentRange range = draw_range();
    const std::size_t max_count = draw_below(6);
    ASSERT_TRUE(encode(store_->list_extents(volume, range, max_count).value()) ==
                encode(reference_->list_extents(volume, range, max_count).value()));
    const std::vector<RemoteExtent> remote_extents = reference_->list_remote_extents(volume, range).value();
    ASSERT_TRUE(encode(store_->list_remote_extents(volume, range).value()) == encode(remote_extents));
    if (!remote_extents.empty())
      ASSERT_EQ(wait_for_result(store_->read_extent(volume, range)).error().code, ErrorCode::unsupported);
    volume.skips_remote_extents = !remote_extents.empty();
    // The read must not see the modifications that are made while it is in progress.
    const auto actual = store_->read_extent(volume, range);
    const auto expected = reference_->read_extent(volume, range);
    modify_stores();
    ASSERT_TRUE(wait_for_result(actual).value() == wait_for_result(expected).value());
  }

  void compare_changes(VolumeId volume) {
    ChangeRange range;
    const Sequence applied = reference_->get_copy(volume).applied;
    if (draw_below(4) != 0) range.after = applied - draw_below(applied + 1) / (1 + draw_below(8));
    if (draw_below(2) == 0) range.through = range.after + draw_below(applied + 1);
    if (draw_below(2) == 0) range.start = draw_address();
    if (draw_below(2) == 0) range.end = std::max(range.start, draw_address());
    range.is_flattened = has_snapshots_ && draw_below(2) == 0;
    if (range.is_flattened) range.through = draw_view(volume).snapshot;
    // A deleted layer can still supply a version whose replacement is above the range, as a copy that lags would.
    if (!range.is_flattened && range.through < applied)
      ASSERT_TRUE(wait_until([&] { return !store_->get_copy(volume).is_merging_layers; }));
    const std::size_t max_bytes = 1000 + draw_below(200'000);
    ASSERT_TRUE(collect_changes(*store_, volume, range, max_bytes) ==
                collect_changes(*reference_, volume, range, kMiB));
    if (range.start < range.end) check_chunks(volume, range, max_bytes);
  }

  void check_chunks(VolumeId volume, ChangeRange range, std::size_t chunk_bytes) {
    const auto chunks = store_->split_changes(volume, range, chunk_bytes, 5).value();
    ASSERT_TRUE(!chunks.empty() && chunks.size() <= 5 && chunks.back().end <= range.end);
    for (const ChangeChunk& chunk : chunks) {
      ASSERT_TRUE(chunk.end > range.start);
      range.end = chunk.end;
      const ChangeBatch batch = wait_for_result(store_->read_changes(volume, range, kMaxMutationSize)).value();
      std::uint64_t byte_count = 0;
      for (const auto& [stamp, operation] : batch.changes)
        byte_count += is_remote_extent(operation) ? 0 : get_payload_size(operation);
      // Tombstones can be removed between the two calls, and a key's tombstone counts its length.
      ASSERT_LE(byte_count, chunk.byte_count);
      const std::size_t layer_count = 1 + store_->get_copy(volume).snapshots.sequences.size();
      ASSERT_LE(chunk.byte_count, std::min(byte_count, chunk_bytes) + layer_count * 8 * kKiB);
      range.start = chunk.end;
    }
  }
};

TEST_P(ReferenceComparisonTest, AgreesAcrossCheckpointsCollectionAndRestarts) {
  random_.seed(GetParam());
  options_.checkpoint_log_bytes = 128 * kKiB << GetParam() % 5;
  const std::int64_t relocated_before = get_counter("fhv_store_relocated_bytes_total");
  open_store();
  for (int step = 0; step < 4000; ++step) {
    SCOPED_TRACE(step);
    modify_stores();
    const std::uint64_t choice = draw_below(1000);
    if (choice < 100) compare_keys(draw_view(draw_volume()));
    if (choice >= 100 && choice < 200) compare_extents(draw_view(draw_volume()));
    if (choice >= 200 && choice < 220) compare_changes(draw_volume());
    if (choice >= 900) sync_store();
    if (choice >= 995) run_for(30ms);
    if (choice >= 998) open_store();
    ASSERT_FALSE(HasFailure());
    ASSERT_EQ(hash_positions(*store_), hash_positions(*reference_));
  }
  EXPECT_TRUE(wait_until([&] { return get_counter("fhv_store_relocated_bytes_total") > relocated_before; }));
  EXPECT_EQ(hash_state(*store_), hash_state(*reference_));
  for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value) {
    EXPECT_TRUE(wait_until([&] { return !store_->get_copy(volume).is_merging_layers; }));
    EXPECT_EQ(store_->get_copy(volume).snapshot_bytes, reference_->get_copy(volume).snapshot_bytes);
    EXPECT_EQ(store_->get_copy(volume).extent_bytes, reference_->get_copy(volume).extent_bytes);
    EXPECT_EQ(store_->get_copy(volume).remote_bytes, reference_->get_copy(volume).remote_bytes);
    EXPECT_EQ(store_->get_copy(volume).remote_head_bytes, reference_->get_copy(volume).remote_head_bytes);
  }

  // Any error in the accounting of live bytes would now leave a segment behind.
  for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value) store_->drop(volume);
  sync_store();
  open_store();
  EXPECT_TRUE(wait_until([&] { return get_disk_bytes(get_segment_directory()) < options_.segment_bytes / 2; }));
}

TEST_P(ReferenceComparisonTest, AgreesWhilePunchesAreDeferred) {
  random_.seed(GetParam());
  open_store();
  constexpr std::uint64_t kExtentCount = 4000, kStride = 128;
  for (int round = 0; round < 12; ++round) {
    SCOPED_TRACE(round);
    std::vector<Operation> writes;
    writes.reserve(kExtentCount);
    for (std::uint64_t index = 0; index < kExtentCount; ++index) {
      writes.push_back(make_write(index * kStride, make_random_bytes(1 + draw_below(kStride))));
    }
    commit_to_both(writes);
    change_snapshots();
    // The write follows the punch within one mutation, so both have the same stamp.
    commit_to_both({make_punch({0, draw_below(1000), (kExtentCount - draw_below(1000)) * kStride}),
                    make_write(draw_below(kExtentCount * kStride), make_random_bytes(300))});
    ASSERT_TRUE(store_->get_copy(kVolume).is_punching);
    for (auto count = draw_below(20); count > 0; --count) {
      const ExtentRange range{0, draw_below(kExtentCount * kStride), draw_below(draw_below(4) == 0 ? 200'000 : 2000)};
      commit_to_both({draw_below(3) == 0 ? make_punch(range) : make_write(range.offset, make_random_bytes(200))});
      change_snapshots();
      const ContentView view = draw_view(kVolume);
      const ExtentRange probe{0, draw_below(kExtentCount * kStride), 3000};
      ASSERT_TRUE(encode(store_->list_extents(view, probe, 100).value()) ==
                  encode(reference_->list_extents(view, probe, 100).value()));
      ASSERT_TRUE(wait_for_result(store_->read_extent(view, range)).value() ==
                  wait_for_result(reference_->read_extent(view, range)).value());
    }
    if (round % 4 == 0) compare_changes(kVolume);
    if (round % 4 == 1) store_->raise_tombstone_horizon(kVolume, store_->get_copy(kVolume).applied);
    reference_->raise_tombstone_horizon(kVolume, store_->get_copy(kVolume).tombstone_horizon);
    sync_store();
    if (round % 4 == 2) open_store();
    ASSERT_TRUE(wait_until([&] { return !store_->get_copy(kVolume).is_punching; }));
    ASSERT_EQ(hash_state(*store_), hash_state(*reference_));
  }
}

TEST_P(ReferenceComparisonTest, AgreesWhileWritesAreDeferred) {
  random_.seed(GetParam());
  open_store();
  constexpr std::uint64_t kExtentCount = 4000, kStride = 8, kSpan = kExtentCount * kStride;
  const auto draw_change = [&] {
    const ExtentRange range{0, draw_below(kSpan), 1 + draw_below(draw_below(3) == 0 ? kSpan / 2 : 200)};
    return draw_below(3) == 0 ? make_punch(range) : make_write(range.offset, make_random_bytes(range.length));
  };
  for (int round = 0; round < 12; ++round) {
    SCOPED_TRACE(round);
    std::vector<Operation> writes;
    writes.reserve(kExtentCount);
    for (std::uint64_t index = 0; index < kExtentCount; ++index)
      writes.push_back(make_write(index * kStride, make_random_bytes(1 + draw_below(kStride))));
    commit_to_both(writes);
    change_snapshots();
    if (has_remote_extents_) {
      commit_to_both(
          {make_remote_operation({{0, draw_below(1000), kSpan / 2}, kMiB}, store_->get_copy(kVolume).applied + 1)});
      ASSERT_TRUE(store_->get_copy(kVolume).is_punching);
    }
    // The first write fills whole segments, to which only its deferred part refers.
    commit_to_both({make_write(draw_below(1000), make_random_bytes(3 * options_.segment_bytes)), draw_change()});
    ASSERT_TRUE(store_->get_copy(kVolume).is_overwriting);
    // The event loop does not run until all reads have started, so no deferred change advances.
    std::vector<std::pair<Future<Result<Bytes>>, Future<Result<Bytes>>>> reads;
    for (auto count = draw_below(20); count > 0; --count) {
      commit_to_both({draw_change(), draw_change()});
      change_snapshots();
      ContentView view = draw_view(kVolume);
      view.skips_remote_extents = has_remote_extents_;
      const ExtentRange range{0, draw_below(kSpan), draw_below(kSpan / 4)};
      reads.emplace_back(store_->read_extent(view, range), reference_->read_extent(view, range));
      const std::size_t max_count = draw_below(4);
      ASSERT_TRUE(encode(store_->list_extents(kVolume, range, max_count).value()) ==
                  encode(reference_->list_extents(kVolume, range, max_count).value()));
    }
    const Future<Done> synced = store_->sync();
    for (const auto& [actual, expected] : reads)
      ASSERT_TRUE(wait_for_result(actual).value() == wait_for_result(expected).value());
    if (round % 3 == 0) compare_changes(kVolume);
    wait_for_result(synced);
    // The first start defers the write again as it replays the log, and the second loads it from the checkpoint.
    for (int count = 0; count < round % 3; ++count) open_store();
    if (round % 2 == 0)
      ASSERT_TRUE(collect_changes(*store_, kVolume, {}, kMiB) == collect_changes(*reference_, kVolume, {}, kMiB));
    wait_for_result(store_->take_checkpoint());
    ASSERT_TRUE(wait_until([&] { return !store_->get_copy(kVolume).is_punching; }));
    ASSERT_EQ(hash_state(*store_), hash_state(*reference_));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReferenceComparisonTest, testing::Range(0, get_seed_count()));
INSTANTIATE_TEST_SUITE_P(Snapshots, ReferenceComparisonTest, list_snapshot_seeds());
INSTANTIATE_TEST_SUITE_P(RemoteExtents, ReferenceComparisonTest,
                         testing::Range(kFirstRemoteSeed, kFirstRemoteSeed + get_seed_count() / 2));

}  // namespace
}  // namespace fhv
