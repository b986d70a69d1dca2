#include "support/memory_store.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "support/manual_scheduler.h"

namespace fhv {
namespace {

constexpr VolumeId kVolume{7};

Operation make_write(std::uint64_t offset, std::string_view data) {
  return {.type = Operation::Type::write_extent, .offset = offset, .data = Bytes::copy_from(data)};
}

Operation make_punch(std::uint64_t offset, std::uint64_t length) {
  return {.type = Operation::Type::punch_extent, .offset = offset, .length = length};
}

void commit_operation(Store& store, Operation operation) {
  const Sequence sequence = store.get_copy(kVolume).get_last_sequence() + 1;
  store.append(kVolume, {sequence, {std::move(operation)}});
  store.apply(kVolume, sequence);
}

// Holes are shown as '.'.
std::string read_text(Store& store, std::uint64_t length) {
  std::string text(store.read_extent(kVolume, {.length = length}).get_value().value().view());
  std::ranges::replace(text, '\0', '.');
  return text;
}

std::size_t count_changes(Store& store) { return store.read_changes(kVolume, {}, kMiB).get_value()->changes.size(); }

TEST(MemoryStore, MergeKeepsNewerBytesAndTombstones) {
  MemoryStore store;
  store.skip_to(kVolume, 5);
  commit_operation(store, make_write(2, "NN"));
  commit_operation(store, make_punch(5, 2));
  ASSERT_TRUE(store.merge(kVolume, {{3, make_write(0, "oooooooo")}}).is_ready());
  EXPECT_EQ(read_text(store, 9), "ooNNo..o.");
  EXPECT_EQ(store.get_copy(kVolume).allocated_bytes, 6);
  EXPECT_EQ(store.list_extents(kVolume, {.length = 9}, 9)->size(), 2);
}

TEST(MemoryStore, RemovesTombstonesOnlyWithoutGaps) {
  MemoryStore store;
  store.skip_to(kVolume, 1);
  commit_operation(store, make_punch(0, 4));
  store.raise_tombstone_horizon(kVolume, 2);
  EXPECT_EQ(count_changes(store), 1);
  store.set_gaps(kVolume, {});
  EXPECT_EQ(count_changes(store), 0);
}

TEST(MemoryStore, SmallBatchesReproduceTheContent) {
  MemoryStore source({.max_examined_entries = 2});
  commit_operation(source, make_write(0, "abcdefghij"));
  commit_operation(source, make_punch(3, 2));
  commit_operation(source, {.key = "key", .data = Bytes::copy_from("value")});
  MemoryStore destination;
  for (ChangeRange range; range.start < range.end;) {
    const ChangeBatch batch = source.read_changes(kVolume, range, 2).get_value().value();
    ASSERT_TRUE(destination.merge(kVolume, batch.changes).is_ready());
    range.start = batch.next;
  }
  EXPECT_EQ(read_text(destination, 10), "abc..fghij");
  EXPECT_EQ(destination.get_value(kVolume, "key").value()->view(), "value");
}

TEST(MemoryStore, CrashKeepsSyncedModificationsAndAPrefixOfTheRest) {
  MemoryStore store;
  commit_operation(store, make_write(0, "a"));
  ASSERT_TRUE(store.sync().is_ready());
  commit_operation(store, make_write(1, "b"));
  commit_operation(store, make_write(2, "c"));
  std::set<std::string> outcomes;
  for (std::uint64_t random = 0; random < 10; ++random) {
    MemoryStore recovered({}, store.get_crash_image(random));
    outcomes.insert(read_text(recovered, 3));
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"a..", "ab.", "abc"}));
}

TEST(MemoryStore, StalledLogDelaysSync) {
  ManualScheduler scheduler;
  MemoryStore store({.sync_latency = 1ms});
  store.set_stalled(true);
  store.put_metadata("key", Bytes::copy_from("value"));
  const Future<Done> synced = store.sync();
  scheduler.advance_time(3s);
  EXPECT_EQ(store.get_usage().sync_stall, 3s);
  EXPECT_TRUE(store.get_durable_image().metadata.empty());
  store.set_stalled(false);
  scheduler.advance_time(0s);
  EXPECT_TRUE(synced.is_ready());
  EXPECT_EQ(store.get_durable_image().metadata.size(), 1);
}

TEST(MemoryStore, DropDiscardsAPendingMerge) {
  ManualScheduler scheduler;
  MemoryStore store({.merge_latency = 1ms});
  const Future<Done> merged = store.merge(kVolume, {{1, make_write(0, "a")}});
  store.drop(kVolume);
  scheduler.advance_time(1s);
  EXPECT_TRUE(merged.is_ready());
  EXPECT_EQ(read_text(store, 1), ".");
}

TEST(MemoryStore, MergeWithAnEqualStampRepairsCorruption) {
  MemoryStore store;
  commit_operation(store, make_write(0, "abc"));
  store.inject_corruption(kVolume, make_extent_address(0, 0));
  EXPECT_EQ(store.read_extent(kVolume, {.length = 1}).get_value().error().code, ErrorCode::corrupt);
  EXPECT_EQ(store.read_changes(kVolume, {}, kMiB).get_value().error().code, ErrorCode::corrupt);
  ASSERT_TRUE(store.merge(kVolume, {{1, make_write(0, "abc")}}).is_ready());
  EXPECT_EQ(read_text(store, 3), "abc");
}

TEST(MemoryStore, AbortsOnAViolatedPrecondition) {
  MemoryStore store;
  EXPECT_DEATH(store.append(kVolume, {.sequence = 2}), "invariant violated");
  EXPECT_DEATH(store.apply(kVolume, 1), "invariant violated");
}

}  // namespace
}  // namespace fhv
