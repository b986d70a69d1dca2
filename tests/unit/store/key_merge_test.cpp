// A worker prepares the index entries of a large merge of keys. Its effect must be that of the log's replay.

#include <fmt/format.h>

#include <map>

#include "store_fixture.h"

namespace fhv {
namespace {

constexpr std::uint64_t kKeyCount = 4000;

std::string format_key(std::uint64_t number) { return fmt::format("key{:06}", number); }

class KeyMerge : public DiskStoreTest {
 protected:
  KeyMerge() {
    open_store();
    store_->skip_to(kVolume, Sequence{10});
  }

  // Merges every key with a stamp that is below those of the commits.
  Future<Done> start_merge(std::string_view value) {
    std::vector<Change> changes;
    changes.reserve(kKeyCount);
    for (std::uint64_t number = 0; number < kKeyCount; ++number)
      changes.push_back({Sequence{5}, make_put(format_key(number), Bytes::copy_from(value))});
    return store_->merge(kVolume, std::move(changes));
  }
  void merge_keys(std::string_view value) { wait_for_result(start_merge(value)); }

  static std::map<std::string, std::string> make_content(const std::string& value) {
    std::map<std::string, std::string> content;
    for (std::uint64_t number = 0; number < kKeyCount; ++number) content[format_key(number)] = value;
    return content;
  }

  void expect_content(const std::map<std::string, std::string>& expected) {
    for (const bool is_replayed : {false, true}) {
      SCOPED_TRACE(is_replayed ? "after a restart" : "before a restart");
      if (is_replayed) {
        sync_store();
        open_store();
      }
      std::map<std::string, std::string> actual;
      std::uint64_t byte_count = 0;
      const Result<std::vector<KeyValue>> entries = store_->scan_keys(kVolume, "key", "kez", 2 * kKeyCount);
      for (const auto& [key, value] : entries.value()) {
        actual[key] = value.view();
        byte_count += key.size() + value.size();
        ASSERT_EQ(store_->get_value(kVolume, key).value(), value) << key;
      }
      EXPECT_TRUE(actual == expected);
      EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, byte_count);
    }
  }
};

TEST_F(KeyMerge, KeepsLaterValuesAndDeletions) {
  std::map<std::string, std::string> expected = make_content("old");
  // The first, an inner and the last key of a step. The restart moves the first changes out of the write buffer.
  for (const std::uint64_t offset : {0, 2048}) {
    for (const std::uint64_t number : {offset, offset + 300, offset + 767}) {
      commit({make_put(format_key(number), Bytes::copy_from("later")), make_delete(format_key(number + 1024))});
      expected[format_key(number)] = "later";
      expected.erase(format_key(number + 1024));
    }
    sync_store();
    if (offset == 0) open_store();
  }
  merge_keys("old");
  expect_content(expected);
}

TEST_F(KeyMerge, ReplacesTheCachedAbsenceOfAKey) {
  ASSERT_EQ(store_->get_value(kVolume, format_key(700)).value(), std::nullopt);
  merge_keys("new");
  expect_content(make_content("new"));
}

TEST_F(KeyMerge, RepeatedMergeReplacesEqualStampsAndCountsEachKeyOnce) {
  merge_keys("damaged");
  merge_keys("repaired");
  expect_content(make_content("repaired"));
}

TEST_F(KeyMerge, MergedKeysAreChangedLikeAnyOther) {
  merge_keys("old");
  commit({make_put(format_key(1), Bytes::copy_from("a longer value")), make_delete(format_key(2)),
          make_put(format_key(3) + "x", Bytes::copy_from("inserted"))});
  std::map<std::string, std::string> expected = make_content("old");
  expected[format_key(1)] = "a longer value";
  expected.erase(format_key(2));
  expected[format_key(3) + "x"] = "inserted";
  expect_content(expected);
}

TEST_F(KeyMerge, DropDiscardsAMergeThatAWorkerStillPrepares) {
  const Future<Done> merged = start_merge("old");
  store_->drop(kVolume);
  wait_for_result(merged);
  expect_content({});
}

}  // namespace
}  // namespace fhv
