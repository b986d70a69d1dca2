// Bit flips, torn writes and lost files.

#include <xxhash.h>

#include <fstream>

#include "store_fixture.h"

namespace fhv {
namespace {

namespace fs = std::filesystem;

class DamageTest : public DiskStoreTest {
 protected:
  DamageTest() {
    options_.maintenance_interval = 1h;
    open_store();
  }

  // Returns the value, which is unique, so that it can be found in the files.
  Bytes put_synced_metadata(const std::string& key) {
    Bytes value = make_random_bytes(16);
    store_->put_metadata(key, value);
    sync_store();
    return value;
  }

  std::string list_metadata_keys() {
    std::string keys;
    for (const auto& [key, value] : store_->load_metadata()) keys += key;
    return keys;
  }

  // Returns how many damaged records the store reported.
  std::int64_t reopen_after_flip(const Bytes& pattern) {
    store_.reset();
    flip_bit(get_segment_directory(), pattern.view().substr(0, 16));
    const std::int64_t reported_before = get_counter("fhv_store_log_damage_total");
    open_store();
    return get_counter("fhv_store_log_damage_total") - reported_before;
  }
};

TEST_F(DamageTest, DiscardsTornTailWithoutReportingDamage) {
  put_synced_metadata("a");
  const Bytes torn = make_random_bytes(10'000);
  store_->put_metadata("b", torn);
  store_->put_metadata("c", make_random_bytes(10'000));
  sync_store();
  EXPECT_EQ(reopen_after_flip(torn), 0);
  EXPECT_EQ(list_metadata_keys(), "a");

  // The intact frames of "c" must not become part of the log again.
  put_synced_metadata("d");
  open_store();
  EXPECT_EQ(list_metadata_keys(), "ad");
}

TEST_F(DamageTest, RecoversADamagedRecordFromItsDuplicate) {
  put_synced_metadata("a");
  const Bytes damaged = put_synced_metadata("b");
  put_synced_metadata("c");
  EXPECT_EQ(reopen_after_flip(damaged), 1);
  EXPECT_EQ(list_metadata_keys(), "abc");
  EXPECT_TRUE(store_->find_metadata("b") == damaged);
}

TEST_F(DamageTest, KeepsThePrefixIfARecordAndItsDuplicateAreDamaged) {
  put_synced_metadata("a");
  const Bytes damaged = put_synced_metadata("b");
  put_synced_metadata("c");
  put_synced_metadata("d");
  store_.reset();
  flip_bit(get_segment_directory(), damaged.view());
  EXPECT_EQ(reopen_after_flip(damaged), 1);
  EXPECT_EQ(list_metadata_keys(), "a");
}

TEST_F(DamageTest, LosesOnlyTheDamagedExtentBytesOfTheLogAndReportsThem) {
  constexpr VolumeId kOtherVolume{2};
  const Bytes data = make_random_bytes(20'000), other_data = make_random_bytes(20'000);
  commit({make_write(0, data)});
  sync_store();
  commit({make_write(0, other_data)}, kOtherVolume);
  sync_store();
  options_.maintenance_interval = 20ms;
  EXPECT_EQ(reopen_after_flip(data.slice(10'000)), 1);
  EXPECT_EQ(read_extent({0, 10'000, 1}).error().code, ErrorCode::corrupt);
  EXPECT_TRUE(read_extent({0, 0, 8000}).value() == data.slice(0, 8000));
  EXPECT_TRUE(read_extent({0, 12'000, 8000}).value() == data.slice(12'000));
  EXPECT_TRUE(read_extent({0, 0, 20'000}, kOtherVolume).value() == other_data);

  std::vector<std::pair<VolumeId, std::uint64_t>> reports;
  store_->set_damage_observer([&](VolumeId volume, ExtentRange range) { reports.emplace_back(volume, range.length); });
  ASSERT_TRUE(wait_until([&] { return !reports.empty(); }));
  EXPECT_EQ(reports, (decltype(reports){{kVolume, 20'000}}));
}

TEST_F(DamageTest, RecoversEveryRecordOfALongRunOfBadSectors) {
  options_.segment_bytes = 4 * kMiB;
  options_.checkpoint_log_bytes = kGiB;
  options_.directory = root_ / "large";
  open_store();
  constexpr std::uint64_t kWriteCount = 150, kRunSize = 200 * kKiB;
  const Bytes data = make_random_bytes(kWriteCount * 4096);
  for (std::uint64_t offset = 0; offset < data.size(); offset += 4096) {
    commit({make_write(offset, data.slice(offset, 4096))});
    sync_store();
  }
  store_.reset();
  std::fstream(get_segment_directory() / "000000000", std::ios::in | std::ios::out).seekp(100 * kKiB)
      << std::string(kRunSize, 'x');
  open_store();
  ASSERT_EQ(store_->get_copy(kVolume).applied, kWriteCount);
  std::uint64_t lost_count = 0;
  for (std::uint64_t offset = 0; offset < data.size(); offset += 4096) {
    const Result<Bytes> block = read_extent({0, offset, 4096});
    lost_count += !block;
    EXPECT_TRUE(block ? *block == data.slice(offset, 4096) : block.error().code == ErrorCode::corrupt);
  }
  EXPECT_LE(lost_count, kRunSize / 8192 + 1);  // Each write takes two blocks.
}

TEST_F(DamageTest, ReplaysNothingAfterACheckpoint) {
  const Bytes damaged = put_synced_metadata("a");
  wait_for_result(store_->take_checkpoint());
  const std::int64_t replayed_before = get_counter("fhv_store_replayed_records_total");
  EXPECT_EQ(reopen_after_flip(damaged), 0);
  EXPECT_EQ(get_counter("fhv_store_replayed_records_total"), replayed_before);
  EXPECT_EQ(list_metadata_keys(), "a");
}

TEST_F(DamageTest, ReportsDamageToTheLastRecordOfAnIdleStore) {
  put_synced_metadata("a");
  options_.maintenance_interval = 20ms;
  open_store();
  // The checkpoint that frees the old segment must not include the record.
  ASSERT_TRUE(wait_until([&] { return !fs::exists(get_segment_directory() / "000000000"); }));
  const std::int64_t written_before = get_counter("fhv_store_written_bytes_total");
  const Bytes damaged = put_synced_metadata("b");
  ASSERT_TRUE(wait_until([&] { return get_counter("fhv_store_written_bytes_total") - written_before > 4096; }));
  sync_store();
  EXPECT_EQ(reopen_after_flip(damaged), 1);
  EXPECT_EQ(list_metadata_keys(), "ab");
}

TEST_F(DamageTest, RefusesToOpenAsEmptyAfterLosingTheFirstRecord) {
  const Bytes damaged = put_synced_metadata("a");
  put_synced_metadata("b");
  put_synced_metadata("c");
  store_.reset();
  flip_bit(get_segment_directory(), damaged.view());
  flip_bit(get_segment_directory(), damaged.view());  // Its duplicate.
  EXPECT_EQ(get_open_error(), ErrorCode::corrupt);
}

TEST_F(DamageTest, RefusesToOpenWithAMissingFile) {
  put_synced_metadata("a");
  store_.reset();
  for (const char* name : {"format", "index", "index/CURRENT", "segments", "segments/000000000"}) {
    SCOPED_TRACE(name);
    fs::rename(options_.directory / name, root_ / "removed");
    EXPECT_EQ(get_open_error(), ErrorCode::corrupt);
    fs::remove_all(options_.directory / name);
    fs::rename(root_ / "removed", options_.directory / name);
  }
  open_store();
  EXPECT_EQ(list_metadata_keys(), "a");
}

TEST_F(DamageTest, TruncatesACheckpointedTailAtDamagedData) {
  const Bytes intact = make_random_bytes(5000), damaged = make_random_bytes(5000);
  store_->append(kVolume, {1, {make_write(0, intact)}});
  sync_store();
  store_->append(kVolume, {2, {make_write(0, damaged)}});
  sync_store();
  open_store();
  EXPECT_EQ(reopen_after_flip(damaged), 1);
  ASSERT_EQ(store_->get_copy(kVolume).get_last_sequence(), 1U);
  EXPECT_TRUE(store_->get_copy(kVolume).tail[0].operations[0].data == intact);
}

TEST_F(DamageTest, AppliesTheIntactBytesOfADamagedTailOnRequest) {
  const Bytes damaged = make_random_bytes(20'000), later = make_random_bytes(600 * kKiB);
  store_->append(kVolume, {1, {make_put("first", damaged.slice(0, 10))}});
  store_->append(kVolume, {2, {make_write(0, damaged), make_write(0, later.slice(0, 100))}});
  sync_store();
  store_->append(kVolume, {3, {make_write(kMiB, later)}});
  store_->append(kVolume, {4, {make_delete("first")}});
  sync_store();
  reopen_after_flip(damaged.slice(10'000));
  ASSERT_EQ(store_->get_copy(kVolume).get_last_sequence(), 1U);
  wait_for_result(store_->take_checkpoint());  // It must not free the segments of the cut mutations.

  store_->apply_damaged_tail(kVolume, 3);
  store_->apply_damaged_tail(kVolume, 4);
  sync_store();
  open_store();
  EXPECT_EQ(store_->get_copy(kVolume).applied, 3U);
  EXPECT_TRUE(store_->get_copy(kVolume).tail.empty() && store_->get_copy(kVolume).gaps.empty());
  EXPECT_TRUE(store_->get_value(kVolume, "first").value().has_value());
  EXPECT_EQ(read_extent({0, 10'000, 1}).error().code, ErrorCode::corrupt);
  EXPECT_TRUE(read_extent({0, 0, 100}).value() == later.slice(0, 100));
  EXPECT_TRUE(read_extent({0, 100, 8000}).value() == damaged.slice(100, 8000));
  EXPECT_TRUE(read_extent({0, kMiB, later.size()}).value() == later);
}

TEST_F(DamageTest, KeepsAnExtentCorruptThroughCollectionUntilItIsRepaired) {
  const Bytes data = make_random_bytes(20'000);
  commit({make_write(0, data)});
  commit({make_write(kMiB, make_random_bytes(600 * kKiB))});
  sync_store();
  options_.maintenance_interval = 20ms;
  open_store();
  flip_bit(get_segment_directory(), data.view().substr(10'000, 16));
  const auto check_reads = [&] {
    EXPECT_EQ(read_extent({0, 10'000, 1}).error().code, ErrorCode::corrupt);
    EXPECT_EQ(wait_for_result(store_->read_changes(kVolume, {}, kMiB)).error().code, ErrorCode::corrupt);
    EXPECT_TRUE(read_extent({0, 0, 8000}).value() == data.slice(0, 8000));
    EXPECT_TRUE(read_extent({0, 12'000, 8000}).value() == data.slice(12'000));
  };
  check_reads();

  commit({make_punch({0, kMiB, kMiB})});
  ASSERT_TRUE(wait_until([&] { return !fs::exists(get_segment_directory() / "000000000"); }));
  open_store();
  check_reads();
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, data.size());

  wait_for_result(store_->merge(kVolume, {{1, make_write(0, data)}}));
  EXPECT_TRUE(read_extent({0, 0, data.size()}).value() == data);
}

TEST_F(DamageTest, FailsReadsOfAMissingSegment) {
  commit({make_write(0, make_random_bytes(100))});
  sync_store();
  open_store();
  fs::remove(get_segment_directory() / "000000000");
  EXPECT_EQ(read_extent({0, 0, 100}).error().code, ErrorCode::corrupt);
}

TEST_F(DamageTest, RefusesALaterFormatVersion) {
  store_.reset();
  std::fstream file(options_.directory / "format", std::ios::in | std::ios::out | std::ios::binary);
  std::array<std::uint64_t, 5> fields{};
  file.read(reinterpret_cast<char*>(fields.data()), sizeof fields);
  ++fields[1];
  fields[4] = XXH3_64bits(fields.data(), 4 * sizeof fields[0]);
  file.seekp(0).write(reinterpret_cast<const char*>(fields.data()), sizeof fields).flush();
  EXPECT_EQ(get_open_error(), ErrorCode::unsupported);
}

TEST_F(DamageTest, RestoresEitherCopyInTheFormatFileAndRefusesTheLossOfBoth) {
  put_synced_metadata("a");
  const auto damage_copy = [&](std::streamoff offset) {
    store_.reset();
    std::fstream(options_.directory / "format", std::ios::in | std::ios::out).seekp(offset + 8).put(100);
  };
  for (const std::streamoff offset : {0, 8192, 0}) {
    damage_copy(offset);
    open_store();
    EXPECT_EQ(list_metadata_keys(), "a");
  }
  damage_copy(0);
  damage_copy(8192);
  EXPECT_EQ(get_open_error(), ErrorCode::corrupt);
}

}  // namespace
}  // namespace fhv
