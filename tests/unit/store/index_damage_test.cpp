// Damage to the index's files, within their parity and beyond it.

#include <algorithm>
#include <fstream>

#include "base/codec.h"
#include "store/index_schema.h"
#include "store/parity_file.h"
#include "store_fixture.h"

namespace fhv {
namespace {

namespace fs = std::filesystem;

constexpr VolumeId kOtherVolume{2};
constexpr std::uint64_t kBlock = 4096;

std::string read_file(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

void overwrite_range(const fs::path& path, std::uint64_t offset, std::uint64_t length) {
  std::fstream(path, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(offset))
      << std::string(length, 'x');
}

// Joins the adjacent parts of an extent, which a relocation can split.
void append_change(std::vector<Change>& changes, const Change& change) {
  const Operation& operation = change.operation;
  Operation* last = changes.empty() || changes.back().sequence != change.sequence ? nullptr : &changes.back().operation;
  if (last != nullptr && operation.type == Operation::Type::write_extent && last->type == operation.type &&
      last->object == operation.object && last->offset + last->data.size() == operation.offset) {
    last->data = Bytes::concatenate(std::array{last->data, operation.data});
  } else {
    changes.push_back(change);
  }
}

class IndexDamageTest : public DiskStoreTest {
 protected:
  static constexpr int kKeyCount = 1500, kExtentCount = 60'000;

  IndexDamageTest() {
    options_.maintenance_interval = 1h;
    options_.checkpoint_log_bytes = kGiB;
    open_store();
    store_->put_metadata("node", identity_);
  }

  static std::string make_key(int index) { return fmt::format("key-{:05}", index); }
  fs::path get_index_directory() const { return options_.directory / "index"; }

  void put_keys(VolumeId volume) {
    std::vector<Operation> operations;
    operations.reserve(kKeyCount);
    for (int index = 0; index < kKeyCount; ++index) {
      operations.push_back(make_put(make_key(index), make_random_bytes(500)));
    }
    commit(operations, volume);
  }

  void write_extents(VolumeId volume, int extent_count = kExtentCount) {
    std::vector<Operation> operations;
    operations.reserve(extent_count);
    for (int index = 0; index < extent_count; ++index) {
      operations.push_back(make_write(index * kBlock, make_random_bytes(50)));
    }
    commit(operations, volume);
  }

  void stop_cleanly() {
    wait_for_result(store_->take_checkpoint());
    store_.reset();
  }

  std::vector<Change> read_content(VolumeId volume, ChangeRange range = {}) {
    std::vector<Change> changes;
    while (range.start < range.end) {
      const ChangeBatch batch = wait_for_result(store_->read_changes(volume, range, kMiB)).value();
      for (const Change& change : batch.changes) append_change(changes, change);
      range.start = batch.next;
    }
    return changes;
  }

  // Returns the table that holds `pattern`, and the offset there.
  std::pair<fs::path, std::uint64_t> find_pattern(std::string_view pattern) const {
    for (const auto& entry : fs::directory_iterator(get_index_directory())) {
      const std::size_t offset = read_file(entry.path()).find(pattern);
      if (offset != std::string::npos) return {entry.path(), offset};
    }
    throw std::runtime_error("no index file holds the pattern");
  }

  // Overwrites 17 blocks, of which the first and the last are in one parity group.
  void destroy_blocks(const std::pair<fs::path, std::uint64_t>& start) {
    overwrite_range(start.first, start.second / kBlock * kBlock, 17 * kBlock);
  }

  // Supplies what the gap of kVolume selects, as a transfer does.
  void fill_gap(const std::vector<Change>& content) {
    const std::vector<Gap> gaps = store_->get_copy(kVolume).gaps;
    ASSERT_EQ(gaps.size(), 1U);
    EXPECT_EQ(gaps[0].after, 0U);
    EXPECT_EQ(gaps[0].through, store_->get_copy(kVolume).applied);
    std::vector<Change> changes;
    std::ranges::copy_if(content, std::back_inserter(changes), [&](const Change& change) {
      const Operation& operation = change.operation;
      const auto space = operation.key.empty() ? Address::Space::extents : Address::Space::keys;
      return Address{space, operation.key, operation.object, operation.offset} >= gaps[0].cursor;
    });
    wait_for_result(store_->merge(kVolume, changes));
    store_->set_gaps(kVolume, {});
  }

  Bytes identity_ = make_random_bytes(16);
};

TEST_F(IndexDamageTest, ReclaimerMarksDamageInADroppedCopyForTheNextStart) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  // The child process creates its directory within this one.
  const std::string temporary_directory = fs::temp_directory_path();
  const fs::path child_root = root_ / "child";
  fs::create_directory(child_root);
  ::setenv("TMPDIR", child_root.c_str(), 1);
  const auto reclaim_damaged_copy = [&] {
    put_keys(kVolume);
    commit({make_put("key", Bytes::copy_from("value"))}, kOtherVolume);
    stop_cleanly();
    destroy_blocks(find_pattern(make_key(kKeyCount / 2)));
    options_.maintenance_interval = 1ms;
    open_store();
    store_->drop(kVolume);
    for (const Instant deadline = get_time() + 60s; get_time() < deadline;) wait_for_result(store_->take_checkpoint());
  };
  EXPECT_EXIT(reclaim_damaged_copy(), testing::ExitedWithCode(EXIT_FAILURE), "terminating after a storage failure");
  ::setenv("TMPDIR", temporary_directory.c_str(), 1);
  store_.reset();
  options_.directory = fs::directory_iterator(child_root)->path() / fs::relative(options_.directory, root_);
  EXPECT_TRUE(fs::exists(get_index_directory() / "DAMAGED"));
  open_store();
  EXPECT_EQ(store_->get_value(kOtherVolume, "key").value().value().view(), "value");
}

TEST_F(IndexDamageTest, RestoresEveryBlockOfEveryFile) {
  commit({make_put("key", make_random_bytes(20'000)), make_write(0, make_random_bytes(100))});
  const Bytes content = encode(read_content(kVolume));
  stop_cleanly();
  fs::copy(options_.directory, root_ / "original", fs::copy_options::recursive);
  int damaged_count = 0;
  for (const auto& entry : fs::directory_iterator(root_ / "original" / "index")) {
    for (std::uint64_t offset = 0; offset < entry.file_size(); offset += kBlock, ++damaged_count) {
      SCOPED_TRACE(fmt::format("{} at {}", entry.path().string(), offset));
      store_.reset();
      fs::remove_all(options_.directory);
      fs::copy(root_ / "original", options_.directory, fs::copy_options::recursive);
      overwrite_range(get_index_directory() / entry.path().filename(), offset, kBlock);
      open_store();
      ASSERT_TRUE(store_->find_metadata("node") == identity_);
      ASSERT_TRUE(store_->get_copy(kVolume).gaps.empty());
      ASSERT_TRUE(encode(read_content(kVolume)) == content);
    }
  }
  EXPECT_GT(damaged_count, 20);
}

TEST_F(IndexDamageTest, RewritesARunOfBadSectorsWhenItIsRead) {
  put_keys(kVolume);
  const std::vector<Change> content = read_content(kVolume);
  stop_cleanly();
  const auto [path, offset] = find_pattern(content[100].operation.data.view());
  const std::string original = read_file(path);
  overwrite_range(path, offset / kBlock * kBlock, 16 * kBlock);
  open_store();
  EXPECT_TRUE(encode(read_content(kVolume)) == encode(content));
  EXPECT_TRUE(read_file(path) == original);
}

TEST_F(IndexDamageTest, WritesAndCompactsOverAFlippedBit) {
  put_keys(kVolume);
  const std::vector<Change> content = read_content(kVolume);
  stop_cleanly();
  const fs::path path = find_pattern(content[100].operation.data.view()).first;
  flip_bit(get_index_directory(), content[100].operation.data.view());
  open_store();
  ASSERT_TRUE(wait_until([&] {
    commit({make_put(make_key(0), {}), make_put(make_key(kKeyCount - 1), {})});
    wait_for_result(store_->take_checkpoint());
    return !fs::exists(path);
  }));
  EXPECT_TRUE(store_->get_value(kVolume, make_key(100)).value() == content[100].operation.data);
}

TEST_F(IndexDamageTest, AddsParityToTheTablesOfFormat1) {
  store_.reset();
  fs::remove_all(options_.directory);
  const std::string archive = FHV_SOURCE_DIRECTORY "/tests/unit/store/format_1.tar.gz";
  ASSERT_EQ(std::system(fmt::format("tar -xzf '{}' -C '{}'", archive, root_.string()).c_str()), 0);
  open_store();
  const Bytes content = encode(read_content(kVolume));
  store_.reset();
  int table_count = 0;
  for (const auto& entry : fs::directory_iterator(get_index_directory())) {
    if (entry.path().extension() != ".sst") continue;
    EXPECT_TRUE(store::ParityFile::open(entry.path()).value()->has_parity());
    overwrite_range(entry.path(), 0, kBlock);
    ++table_count;
  }
  EXPECT_GT(table_count, 0);
  open_store();
  EXPECT_TRUE(encode(read_content(kVolume)) == content);
}

TEST_F(IndexDamageTest, FailsOnlyTheReadsOfKeysBeyondTheParityAndSalvagesTheRest) {
  put_keys(kVolume);
  put_keys(kOtherVolume);
  const std::vector<Change> content = read_content(kVolume), other_content = read_content(kOtherVolume);
  const std::uint64_t allocated_bytes = store_->get_copy(kVolume).allocated_bytes;
  stop_cleanly();
  destroy_blocks(find_pattern(content[100].operation.data.view()));
  destroy_blocks(find_pattern(content[1000].operation.data.view()));
  open_store();
  EXPECT_EQ(store_->get_value(kVolume, make_key(100)).error().code, ErrorCode::corrupt);
  EXPECT_EQ(store_->scan_keys(kVolume, "a", "z", kKeyCount).error().code, ErrorCode::corrupt);
  EXPECT_EQ(wait_for_result(store_->read_changes(kVolume, {}, kMiB)).error().code, ErrorCode::corrupt);
  EXPECT_TRUE(store_->get_value(kVolume, make_key(0)).value() == content[0].operation.data);

  open_store();
  open_store();
  EXPECT_TRUE(store_->find_metadata("node") == identity_);
  EXPECT_TRUE(store_->get_copy(kOtherVolume).gaps.empty());
  EXPECT_TRUE(encode(read_content(kOtherVolume)) == encode(other_content));
  // Each run spans 68 KiB and two partial RocksDB blocks of 8 KiB, at 0.5 KiB per key.
  EXPECT_GE(read_content(kVolume).size(), kKeyCount - 2 * 2 * (68 + 16));
  ASSERT_NO_FATAL_FAILURE(fill_gap(content));
  EXPECT_TRUE(encode(read_content(kVolume)) == encode(content));
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, allocated_bytes);
}

TEST_F(IndexDamageTest, SalvagesWhenTheReplayMeetsExtentsBeyondTheParity) {
  write_extents(kVolume);
  write_extents(kOtherVolume, kExtentCount / 3);
  wait_for_result(store_->take_checkpoint());
  for (int index = 0; index < kExtentCount; index += 50) commit({make_write(index * kBlock, make_random_bytes(50))});
  store_->set_gaps(kVolume, {{.after = 0, .through = 1}});
  store_->set_gaps(kVolume, {});
  sync_store();
  const std::vector<Change> content = read_content(kVolume), other_content = read_content(kOtherVolume);
  store_.reset();
  // The summaries take the first quarter of the table, and the extents of kVolume the next half.
  const fs::path path = find_pattern(identity_.view()).first;
  destroy_blocks({path, fs::file_size(path) / 3});
  open_store();
  EXPECT_TRUE(store_->get_copy(kOtherVolume).gaps.empty());
  EXPECT_TRUE(encode(read_content(kOtherVolume)) == encode(other_content));
  EXPECT_LT(read_content(kVolume).size(), content.size());
  ASSERT_NO_FATAL_FAILURE(fill_gap(content));
  EXPECT_TRUE(encode(read_content(kVolume)) == encode(content));

  // Any error in the rebuilt live bytes would leave a segment behind, or fail a check.
  store_->drop(kVolume);
  store_->drop(kOtherVolume);
  sync_store();
  options_.maintenance_interval = 20ms;
  open_store();
  EXPECT_TRUE(wait_until([&] { return get_disk_bytes(get_segment_directory()) < options_.segment_bytes / 2; }));
}

TEST_F(IndexDamageTest, SalvagesTheOtherVolumesAfterTheLossOfATable) {
  put_keys(kVolume);
  commit({make_write(0, identity_)}, kOtherVolume);
  const std::vector<Change> content = read_content(kVolume);
  stop_cleanly();
  fs::remove(find_pattern(content[0].operation.data.view()).first);
  open_store();
  EXPECT_TRUE(store_->get_copy(kOtherVolume).gaps.empty());
  EXPECT_TRUE(read_extent({0, 0, identity_.size()}, kOtherVolume).value() == identity_);
  ASSERT_NO_FATAL_FAILURE(fill_gap(content));
  EXPECT_TRUE(encode(read_content(kVolume)) == encode(content));
}

TEST_F(IndexDamageTest, CompletesASalvageThatWasInterruptedBetweenItsRenames) {
  stop_cleanly();
  fs::rename(get_index_directory(), options_.directory / "index.new");
  fs::create_directory(options_.directory / "index.old");
  open_store();
  EXPECT_TRUE(store_->find_metadata("node") == identity_);
  EXPECT_FALSE(fs::exists(options_.directory / "index.old"));
}

TEST_F(IndexDamageTest, ACanceledCompactionIsNoDamage) {
  put_keys(kVolume);
  stop_cleanly();
  const auto database = store::Database::open(get_index_directory(), /*should_create=*/false).value();
  database->cancel_compactions();
  // The range leaves out some keys of the table, which is therefore not simply deleted.
  const store::KeyRange range{std::string(store::IndexKey(store::KeyKind::live_key, {1}, make_key(1))), "l"};
  EXPECT_EQ(database->compact_range(store::Family::keys, range).error().code, ErrorCode::io_error);
  EXPECT_FALSE(store::Database::is_marked_damaged(get_index_directory()));
}

TEST_F(IndexDamageTest, RefusesToOpenWithMetadataBeyondTheParity) {
  write_extents(kVolume);
  stop_cleanly();
  destroy_blocks(find_pattern(identity_.view()));
  EXPECT_EQ(get_open_error(), ErrorCode::corrupt);
  EXPECT_EQ(get_open_error(), ErrorCode::corrupt);
}

}  // namespace
}  // namespace fhv
