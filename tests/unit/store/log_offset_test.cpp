// The log offsets that show an old disk (R28).

#include "store_fixture.h"

namespace fhv {
namespace {

namespace fs = std::filesystem;

class LogOffset : public DiskStoreTest {
 protected:
  // Returns the offset that the sync reports.
  std::uint64_t write_and_sync(std::size_t size) {
    std::uint64_t synced_offset = 0;
    store_->set_sync_observer([&](std::uint64_t offset) { synced_offset = offset; });
    commit({make_write(0, make_random_bytes(size))});
    sync_store();
    store_->set_sync_observer({});
    return synced_offset;
  }
};

TEST_F(LogOffset, RecoveredOneCoversEverySync) {
  open_store();
  for (int round = 0; round < 12; ++round) {
    const std::uint64_t synced_offset = write_and_sync(1 + random_() % (round < 6 ? 8 * kKiB : 2 * kMiB));
    ASSERT_GT(synced_offset, 0);
    if (round % 3 == 0) wait_for_result(store_->take_checkpoint());
    if (round % 2 == 0) open_store();
    open_store();
    EXPECT_GE(store_->get_recovered_log_offset(), synced_offset) << "round " << round;
  }
}

// Each start continues in a new segment.
TEST_F(LogOffset, EarlierImageStaysBelowALaterSyncHoweverOftenItIsOpened) {
  open_store();
  write_and_sync(100);
  store_.reset();
  fs::copy(options_.directory, root_ / "image", fs::copy_options::recursive);
  open_store();
  const std::uint64_t synced_offset = write_and_sync(1);
  options_.directory = root_ / "image";
  for (int round = 0; round < 4; ++round) {
    open_store();
    EXPECT_LT(store_->get_recovered_log_offset(), synced_offset) << "round " << round;
    // The store takes one by itself while a node's start waits for its peers.
    if (round % 2 == 1) wait_for_result(store_->take_checkpoint());
  }
}

}  // namespace
}  // namespace fhv
