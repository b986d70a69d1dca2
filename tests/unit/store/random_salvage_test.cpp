// Index damage beyond the parity, in any level of the database. A copy without a new gap must be whole, and so must one
// whose gap has been filled.

#include <algorithm>
#include <fstream>
#include <map>

#include "base/codec.h"
#include "random_workload.h"
#include "store/parity_file.h"

namespace fhv {
namespace {

namespace fs = std::filesystem;

class RandomSalvageTest : public RandomWorkloadTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr std::uint64_t kBlockSize = 4096;

  // Damages one block of a table and all parity of that table.
  void destroy_random_block() {
    std::vector<fs::path> tables;
    for (const auto& entry : fs::directory_iterator(options_.directory / "index")) {
      if (entry.path().extension() == ".sst") tables.push_back(entry.path());
    }
    std::ranges::sort(tables);
    const fs::path path = tables.at(draw_below(tables.size()));
    const std::uint64_t data_size = store::ParityFile::open(path).value()->get_data_size();
    const std::uint64_t parity_start = (data_size + 2 * kBlockSize - 1) / kBlockSize * kBlockSize;
    const Bytes parity = make_random_bytes(fs::file_size(path) - kBlockSize - parity_start);
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(parity_start)) << parity.view();
    file.seekp(static_cast<std::streamoff>(draw_below(data_size))) << make_random_bytes(8).view();
  }

  // Returns the encoded index entries of a copy, unless it has a gap or a read fails. Does not run the event loop.
  std::optional<std::string> list_entries(VolumeId volume) {
    std::string entries;
    for (Address start; start.space != Address::Space::end;) {
      const Result<ChangeBatch> batch = store_->list_changes(volume, {.start = start}, kMiB);
      if (!batch) return std::nullopt;
      entries += encode(batch->changes).view();
      start = batch->next;
    }
    if (!store_->get_copy(volume).gaps.empty()) return std::nullopt;
    return entries;
  }

  // Returns false if the store refuses to open because its catalog is damaged.
  bool try_open_store() {
    store_.reset();
    auto opened = open_disk_store(options_);
    if (!opened) {
      EXPECT_EQ(opened.error().code, ErrorCode::corrupt) << opened.error().message;
      return false;
    }
    store_ = std::move(*opened);
    return true;
  }

  bool open_salvaged_store() {
    if (!try_open_store()) return false;
    bool has_failed_read = false;
    for (const auto& [volume, expected] : original_entries_) {
      const std::optional<std::string> entries = list_entries(volume);
      EXPECT_TRUE(!entries || *entries == expected) << "a read of volume " << volume.value << " skipped the damage";
      has_failed_read |= !entries && store_->get_copy(volume).gaps.empty();
    }
    const fs::path marker = options_.directory / "index/DAMAGED";
    EXPECT_TRUE(!has_failed_read || fs::exists(marker));
    // Only the reclaimer reads a dropped copy. On damage it creates the marker too, but then ends the process.
    std::ofstream(marker).close();
    return try_open_store();
  }

  // Returns whether the copy had a gap.
  bool fill_gap(VolumeId volume) {
    const std::vector<Gap> gaps = store_->get_copy(volume).gaps;
    if (gaps.empty()) return false;
    EXPECT_EQ(gaps.size(), 1U);
    for (ChangeRange range{.start = gaps[0].cursor}; range.start < range.end;) {
      const ChangeBatch batch = wait_for_result(reference_->read_changes(volume, range, kMiB)).value();
      wait_for_result(store_->merge(volume, batch.changes));
      range.start = batch.next;
    }
    store_->set_gaps(volume, {});
    return true;
  }

  void write_random_history() {
    for (int step = 1; step <= 3000; ++step) {
      modify_stores();
      if (step % 400 == 0) wait_for_result(store_->take_checkpoint());
    }
    for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value) {
      execute_modification([=](Store& store) {
        // A gap covers only applied sequences, as a transfer never merges a change that no mutation will bring.
        store.apply(volume, store.get_copy(volume).get_last_sequence());
        store.skip_to(volume, store.get_copy(volume).applied + 10);
        store.set_gaps(volume, {});
      });
    }
    sync_store();
  }

  std::map<VolumeId, std::string> original_entries_;
};

TEST_P(RandomSalvageTest, EveryLostEntryIsInAGap) {
  random_.seed(GetParam());
  has_snapshots_ = GetParam() >= kFirstSnapshotSeed;
  options_.maintenance_interval = 1h;
  options_.checkpoint_log_bytes = kGiB;
  open_store();
  write_random_history();
  store_.reset();
  fs::copy(options_.directory, root_ / "original", fs::copy_options::recursive);
  open_store();
  for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value) {
    original_entries_[volume] = list_entries(volume).value();
  }
  int gap_count = 0;
  for (int round = 0; round < 6 || gap_count == 0; ++round) {
    SCOPED_TRACE(round);
    ASSERT_LT(round, 50);
    store_.reset();
    fs::remove_all(options_.directory);
    fs::copy(root_ / "original", options_.directory, fs::copy_options::recursive);
    for (int count = 0; count <= round % 2; ++count) destroy_random_block();
    if (!open_salvaged_store()) continue;
    for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value) gap_count += fill_gap(volume);
    ASSERT_EQ(hash_state(*store_), hash_state(*reference_));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSalvageTest, testing::Range(0, get_seed_count()));
INSTANTIATE_TEST_SUITE_P(Snapshots, RandomSalvageTest, list_snapshot_seeds());

}  // namespace
}  // namespace fhv
