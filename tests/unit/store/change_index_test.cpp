// A call of Store::list_changes examines a bounded number of index entries, so the number of calls measures a listing.

#include "store/snapshots.h"
#include "store_fixture.h"

namespace fhv {
namespace {

constexpr VolumeId kDestination{2};
constexpr std::size_t kKeyCount = 30'000;
constexpr std::size_t kValueSize = 50;

std::string make_key(std::size_t index) { return fmt::format("key{:06}", index); }

class ChangeIndexTest : public DiskStoreTest {
 protected:
  using Changes = std::map<std::string, Bytes>;  // An empty value is a deletion.
  struct Listing {
    Changes changes;
    std::size_t call_count = 0;
  };

  // The even indexes have keys. No checkpoint separates them from later changes, as after a compaction.
  ChangeIndexTest() {
    options_.checkpoint_log_bytes = kGiB;
    open_store();
    std::vector<Operation> puts(kKeyCount);
    for (std::size_t index = 0; index < kKeyCount; ++index)
      puts[index] = make_put(make_key(2 * index), make_random_bytes(kValueSize));
    commit(std::move(puts));
  }

  Sequence add_snapshot(Sequence removed = 0) {
    std::vector<Sequence> snapshots = store_->get_copy(kVolume).snapshots.sequences;
    std::erase(snapshots, removed);
    snapshots.push_back(store_->get_copy(kVolume).applied + 1);
    commit({make_snapshot_set_operation(snapshots)});
    return snapshots.back();
  }

  // Adds, replaces and deletes random keys, and returns `changes` with those.
  Changes change_keys(std::size_t count, Changes changes = {}) {
    std::vector<Operation> operations(count);
    for (Operation& operation : operations) {
      const std::string key = make_key(random_() % (2 * kKeyCount));
      operation = random_() % 4 == 0 ? make_delete(key) : make_put(key, make_random_bytes(kValueSize));
      changes[key] = operation.data;
    }
    commit(std::move(operations));
    return changes;
  }

  Listing list_changes(Sequence after, Sequence through, VolumeId volume = kVolume) {
    Listing listing;
    for (ChangeRange range{.after = after, .through = through, .is_flattened = true}; range.start < range.end;) {
      ChangeBatch batch = store_->list_changes(volume, range, kMiB).value();
      for (const auto& [stamp, operation] : batch.changes)
        EXPECT_TRUE(listing.changes.emplace(operation.key, operation.data).second) << operation.key;
      range.start = std::move(batch.next);
      ++listing.call_count;
    }
    return listing;
  }

  void expect_indexed(Sequence after, Sequence through, const Changes& expected, VolumeId volume = kVolume) {
    const Listing listing = list_changes(after, through, volume);
    EXPECT_TRUE(listing.changes == expected);
    EXPECT_EQ(listing.call_count, 1);
  }

  void copy_to_destination() {
    store_->skip_to(kDestination, store_->get_copy(kVolume).applied);
    store_->merge_snapshots(kDestination, store_->get_copy(kVolume).snapshots);
    for (ChangeRange range; range.start < range.end;) {
      ChangeBatch batch = store_->list_changes(kVolume, range, kMiB).value();
      wait_for_result(store_->merge(kDestination, std::move(batch.changes)));
      range.start = std::move(batch.next);
    }
    store_->set_gaps(kDestination, {});
  }
};

TEST_F(ChangeIndexTest, ListingExaminesOnlyTheChangesAlsoAfterARestartAndOnANewCopy) {
  const Sequence first = add_snapshot();
  const Changes changes = change_keys(150);
  const Sequence second = add_snapshot();
  const Changes all_changes = change_keys(150, changes);
  copy_to_destination();
  for (int round = 0; round < 3; ++round) {
    for (const VolumeId volume : {kVolume, kDestination}) {
      expect_indexed(first, second, changes, volume);
      expect_indexed(first, kHead, all_changes, volume);
    }
    sync_store();
    open_store();  // The first replays the log, and the second loads a checkpoint.
  }
}

// A transfer adopts runs of keys that are only put.
TEST_F(ChangeIndexTest, NewCopyIndexesAdoptedKeys) {
  const Sequence snapshot = add_snapshot();
  Changes changes;
  for (std::size_t index = 1; index < 2 * kKeyCount; index += 600) {
    changes[make_key(index)] = make_random_bytes(kValueSize);
    commit({make_put(make_key(index), changes[make_key(index)])});
  }
  copy_to_destination();
  expect_indexed(snapshot, kHead, changes, kDestination);
}

TEST_F(ChangeIndexTest, ExpiredTombstoneLeavesTheIndex) {
  const Sequence snapshot = add_snapshot();
  commit({make_put("temporary", make_random_bytes(kValueSize))});
  commit({make_delete("temporary"), make_delete(make_key(0))});
  store_->raise_tombstone_horizon(kVolume, store_->get_copy(kVolume).applied);
  EXPECT_TRUE(wait_until([&] { return list_changes(snapshot, kHead).changes.size() == 1; }));
  expect_indexed(snapshot, kHead, {{make_key(0), {}}});
}

TEST_F(ChangeIndexTest, OldSnapshotIsScannedOnceItsChangesExceedALimitAndTheLatestStaysIndexed) {
  for (const auto& [snapshot_count, change_count] : {std::pair(150, 2), std::pair(60, 250)}) {
    const Sequence old_snapshot = add_snapshot();
    Sequence base = 0;
    Changes all_changes;
    for (int count = 0; count < snapshot_count; ++count) {
      base = add_snapshot(base);
      Changes changes = change_keys(change_count);
      expect_indexed(base, kHead, changes);
      changes.merge(all_changes);
      all_changes = std::move(changes);
    }
    const Listing listing = list_changes(old_snapshot, kHead);
    EXPECT_TRUE(listing.changes == all_changes);
    EXPECT_GT(listing.call_count, kKeyCount / 4096);
  }
}

TEST_F(ChangeIndexTest, DeletionOfTheSnapshotFreesTheIndex) {
  add_snapshot();
  commit({make_put("large", make_random_bytes(600 * kKiB))});
  wait_for_result(store_->take_checkpoint());
  const std::uint64_t indexed_bytes = get_disk_bytes(options_.directory / "index");
  commit({make_snapshot_set_operation({})});
  sync_store();
  EXPECT_TRUE(wait_until([&] { return get_disk_bytes(options_.directory / "index") < indexed_bytes - 500 * kKiB; }));
}

}  // namespace
}  // namespace fhv
