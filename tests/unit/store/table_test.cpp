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
