#include "store/table.h"

#include <rocksdb/db.h>

#include "store_fixture.h"

namespace fhv {
namespace {

using store::Family;
using store::Table;

class TableTest : public DiskStoreTest {
 protected:
  void change_keys(int count) {
    for (; count > 0; --count) {
      const std::string key = draw_key();
      if (random_() % 3 == 0) {
        table_.delete_key(key);
        expected_.erase(key);
      } else {
        table_.put_value(key, expected_[key] = std::to_string(random_()));
      }
    }
  }

  void compare_ranges() {
    for (int count = 0; count < 20; ++count) {
      const std::string start = draw_key(), end = std::max(start, draw_key());
      std::map<std::string, std::string> actual;
      for (Table::Cursor cursor(table_, start, end); cursor.is_valid(); cursor.advance()) {
        ASSERT_TRUE(actual.empty() || actual.rbegin()->first < cursor.get_key());
        actual.emplace(cursor.get_key(), cursor.get_value());
      }
      ASSERT_EQ(actual, std::map(expected_.lower_bound(start), expected_.lower_bound(end)));
      const auto next = expected_.lower_bound(start);
      ASSERT_TRUE(next == expected_.end() || table_.find_value(next->first) == next->second);
    }
  }

  std::string draw_key() { return fmt::format("z{:04}", random_() % 5000); }

  std::unique_ptr<store::Database> database_ = store::Database::open(root_ / "index", /*should_create=*/true).value();
  Table table_{*database_, Family::extents};
  std::map<std::string, std::string> expected_;
};

TEST_F(TableTest, CursorsMergeTheDatabaseWithBothBuffers) {
  for (const int frozen_count : {50, 3000, 300, 1000, 6000}) {
    SCOPED_TRACE(frozen_count);
    change_keys(frozen_count);
    const store::WriteBuffers buffers{table_.freeze(), std::make_shared<store::WriteBuffer>()};
    change_keys(200);
    compare_ranges();
    ASSERT_TRUE(database_->commit(buffers));
    compare_ranges();
    table_.release_frozen();
    compare_ranges();
  }
}

// The deletions lie in both buffers and in the database.
TEST_F(TableTest, CursorsThatStopAmongDeletedKeysOmitNoLiveOne) {
  Table table(*database_, Family::keys);
  std::size_t stop_count = 0;
  const auto change_and_compare = [&] {
    for (int run_count = 0; run_count < 3; ++run_count) {
      const bool is_deletion = random_() % 3 != 0;
      for (int number = random_() % 20'000, end = number + random_() % 2500; number < end; ++number) {
        const std::string key = fmt::format("z{:05}", number);
        if (is_deletion && random_() % 1000 != 0) {
          table.delete_key(key);
          expected_.erase(key);
        } else {
          table.put_value(key, expected_[key] = std::to_string(random_()));
        }
      }
    }
    const std::string start = fmt::format("z{:05}", random_() % 10'000), end = "z21000";
    std::map<std::string, std::string> actual;
    for (std::vector<Table::Miss> misses(1); !misses.empty();) {
      misses.clear();
      actual.clear();
      table.set_read_mode(store::ReadMode::cached);
      for (Table::Cursor cursor(table, start, end); cursor.is_valid(); cursor.advance())
        actual.emplace(cursor.get_key(), cursor.get_value());
      table.take_misses(misses);
      ASSERT_EQ(table.take_status().has_value(), misses.empty());
      for (const Table::Miss& miss : misses) {
        if (miss.is_at_deletions) ++stop_count;
        if (!miss.is_at_deletions) Table::load_miss(*database_, miss);
      }
    }
    ASSERT_TRUE(actual == std::map(expected_.lower_bound(start), expected_.lower_bound(end)));
  };
  for (int round = 0; round < 12; ++round) {
    change_and_compare();
    const store::WriteBuffers buffers{std::make_shared<store::WriteBuffer>(), table.freeze()};
    change_and_compare();
    ASSERT_TRUE(database_->commit(buffers));
    change_and_compare();
    table.release_frozen();
    change_and_compare();
  }
  EXPECT_GT(stop_count, 0U);
}

// RocksDB opens only 16 tables at its start, and the other ones of level 0 when it creates an iterator.
TEST_F(TableTest, MissOfACursorOverAnEmptyRangeDoesNotFailTheNextRead) {
  const std::filesystem::path path = root_ / "uncompacted";
  rocksdb::Options options;
  options.create_if_missing = options.disable_auto_compactions = true;
  rocksdb::DB* writer = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, path, &writer).ok());
  for (int count = 0; count < 24; ++count) ASSERT_TRUE(writer->Put({}, "key", "value").ok() && writer->Flush({}).ok());
  rocksdb::ColumnFamilyHandle* keys = nullptr;
  ASSERT_TRUE(writer->CreateColumnFamily(options, "keys", &keys).ok());
  delete keys;
  delete writer;

  const auto database = store::Database::open_for_salvage(path).value();
  Table table(*database, Family::extents);
  table.set_read_mode(store::ReadMode::cached);
  EXPECT_FALSE(Table::Cursor(table, "key", "key").is_valid());
  std::ignore = table.take_status();
  table.set_read_mode(store::ReadMode::blocking);
  EXPECT_EQ(table.find_value("key"), "value");
  EXPECT_TRUE(Table::Cursor(table, "a", "z").is_valid());
  EXPECT_TRUE(table.take_status());
}

}  // namespace
}  // namespace fhv
