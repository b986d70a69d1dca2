// Scans of keys on a worker thread must yield what the event loop's scan yields at the time of their call.

#include <fmt/format.h>

#include "base/codec.h"
#include "store/snapshots.h"
#include "store_fixture.h"

namespace fhv {
namespace {

constexpr std::size_t kKeyCount = 3000;
const Address kKeysEnd{Address::Space::extents};

class KeyScannerTest : public DiskStoreTest {
 protected:
  void change_keys(std::size_t count) {
    std::vector<Operation> operations;
    for (std::size_t index = 0; index < count; ++index) {
      std::string key = fmt::format("key{:04}", random_() % kKeyCount);
      operations.push_back(random_() % 4 == 0 ? make_delete(key) : make_put(key, make_random_bytes(random_() % 40)));
    }
    commit(std::move(operations));
  }

  std::vector<Change> list_on_event_loop(ChangeRange range) {
    std::vector<Change> changes;
    while (range.start < range.end) {
      ChangeBatch batch = store_->list_changes(kVolume, range, kMiB).value();
      std::ranges::move(batch.changes, std::back_inserter(changes));
      range.start = std::move(batch.next);
    }
    return changes;
  }
};

TEST_F(KeyScannerTest, ListingSeesTheStateAtItsCallInEveryLayer) {
  open_store();
  change_keys(2 * kKeyCount);
  commit({make_write(0, make_random_bytes(10))});
  std::vector<Sequence> snapshots;
  for (int round = 0; round < 24; ++round) {
    const Sequence applied = store_->get_copy(kVolume).applied;
    ChangeRange range{.start = {.key = fmt::format("key{:04}", random_() % (kKeyCount / 2))}};
    if (round % 3 == 1) range.after = random_() % applied;
    if (round % 4 == 3) range = {.through = snapshots.back(), .start = range.start, .is_flattened = true};
    ChangeRange keys = range;
    keys.end = kKeysEnd;
    std::vector<Change> expected = list_on_event_loop(keys);
    const auto listing = store_->start_key_listing(kVolume, range, 1 + random_() % (64 * kKiB));
    ASSERT_TRUE(listing);
    change_keys(random_() % (2 * kKeyCount));
    if (round % 5 == 0) {
      snapshots.push_back(store_->get_copy(kVolume).applied + 1);
      commit({make_snapshot_set_operation(snapshots)});
    }
    const Future<Done> checkpoint = round % 2 == 0 ? store_->take_checkpoint() : Future<Done>::make_ready({});
    const ChangeBatch batch = wait_for_result(*listing).value();
    ASSERT_TRUE(batch.next > range.start && batch.next <= kKeysEnd);
    std::erase_if(expected, [&](const Change& change) { return Address{.key = change.operation.key} >= batch.next; });
    ASSERT_TRUE(encode(batch.changes).view() == encode(expected).view()) << "round " << round;
    if (round % 4 == 0) wait_for_result(checkpoint);
  }
}

TEST_F(KeyScannerTest, ChunksCoverTheKeysWithTheirBytes) {
  open_store();
  change_keys(2 * kKeyCount);
  wait_for_result(store_->take_checkpoint());
  ChangeRange range;
  const std::vector<ChangeChunk> chunks =
      wait_for_result(*store_->start_key_split(kVolume, range, 16 * kKiB, 100)).value();
  EXPECT_GT(chunks.size(), 2);
  EXPECT_EQ(chunks.back().end, kKeysEnd);
  for (const ChangeChunk& chunk : chunks) {
    range.end = chunk.end;
    std::uint64_t byte_count = 0;
    for (const Change& change : list_on_event_loop(range)) byte_count += get_payload_size(change.operation);
    EXPECT_EQ(chunk.byte_count, byte_count);
    range.start = chunk.end;
  }
}

TEST_F(KeyScannerTest, FewKeysAreLeftToTheEventLoop) {
  open_store();
  change_keys(10);
  EXPECT_FALSE(store_->start_key_listing(kVolume, {}, kMiB));
}

TEST_F(KeyScannerTest, ScanOfADroppedCopyFails) {
  open_store();
  change_keys(kKeyCount);
  const auto listing = store_->start_key_listing(kVolume, {}, kMiB);
  store_->drop(kVolume);
  EXPECT_EQ(wait_for_result(*listing).error().code, ErrorCode::wrong_state);
}

TEST_F(KeyScannerTest, StoreClosesDuringScans) {
  open_store();
  change_keys(kKeyCount);
  for (int count = 0; count < 16; ++count) EXPECT_TRUE(store_->start_key_listing(kVolume, {}, kMiB));
  open_store();
}

}  // namespace
}  // namespace fhv
