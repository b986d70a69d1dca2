#include "store/extent_index.h"

#include "store_fixture.h"

namespace fhv::store {
namespace {

auto get_fields(const Extent& extent) {
  return std::tuple(extent.range.object, extent.range.offset, extent.range.length, extent.stamp, extent.position);
}

TEST(ExtentPageTest, RoundTripsEveryWidthOfEveryField) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000; ++round) {
    const auto draw_number = [&, shift = random() % 64] { return random() >> std::max(shift, random() % 64); };
    std::vector<Extent> extents;
    Extent extent{{draw_number() / 2}};
    for (std::size_t count = 1 + random() % kMaxPageExtents; count > 0; --count) {
      const bool is_new_object = random() % 4 == 0 || extent.get_end() == kMaxObjectSize;
      const std::uint64_t start = is_new_object ? 0 : extent.get_end();
      const Position adjacent = extent.has_data() ? extent.position + extent.range.length : 0;
      extent.range.object += is_new_object ? 1 + draw_number() / 256 : 0;
      extent.range.offset = start + random() % 2 * draw_number() % (kMaxObjectSize - start);
      const std::array<std::uint64_t, 3> lengths{kBlockSize, 1 + draw_number() / 2, kMaxObjectSize};
      extent.range.length = std::min(lengths[random() % 3], kMaxObjectSize - extent.range.offset);
      if (random() % 4 != 0) extent.stamp = draw_number();
      extent.position =
          std::array<Position, 4>{draw_number(), adjacent, Extent::kLost, Extent::kTombstone}[random() % 4];
      extents.push_back(extent);
    }
    std::string value;
    encode_page(extents, value);
    EXPECT_EQ(get_stamp(value), std::ranges::max(extents, {}, &Extent::stamp).stamp);
    std::vector<Extent> decoded;
    const IndexKey key = make_page_key(1, kAddressLimit);
    ASSERT_TRUE(decode_page(key, value, decoded));
    ASSERT_TRUE(std::ranges::equal(extents, decoded, {}, get_fields, get_fields)) << "round " << round;
    EXPECT_FALSE(decode_page(key, value.substr(0, std::min<std::size_t>(value.size() - 2, 23)), decoded));
  }
}

// Compares the index, with a cache of a few pages, to one stamp and one position per byte.
class ExtentIndexTest : public DiskStoreTest, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr CopyId kCopy = 2;
  static constexpr std::uint64_t kObjectCount = 3, kObjectSize = 3000;
  using Byte = std::pair<Sequence, Position>;  // Stamp 0 is a hole.

  ExtentRange draw_range() {
    const std::uint64_t offset = random_() % kObjectSize, limit = random_() % 300 == 0 ? kObjectSize : 4;
    return {random_() % kObjectCount, offset, std::min(1 + random_() % limit, kObjectSize - offset)};
  }

  static Byte get_byte(const Extent& extent, std::uint64_t offset) {
    return {extent.stamp, extent.clip(offset, offset + 1).position};
  }

  void record_extent(const Extent& extent) {
    for (std::uint64_t offset = extent.range.offset; offset < extent.get_end(); ++offset) {
      Byte& byte = expected_[extent.range.object * kObjectSize + offset];
      if (byte.first <= extent.stamp) byte = get_byte(extent, offset);
    }
  }

  void store_format_1_entries() {
    for (std::uint64_t offset = 0; offset < kObjectSize; offset += 2 + random_() % 2) {
      const Extent extent{{1, offset, std::min<std::uint64_t>(2, kObjectSize - offset)}, 1, next_position_ += 2};
      const std::array<std::uint64_t, 3> value{extent.stamp, extent.range.length, extent.position};
      table_.put_value(make_page_key(kCopy, extent.get_end_address()), view_object(value));
      usage_.add_live_data(extent.position, {kCopy, extent.range});
      record_extent(extent);
    }
  }

  void change_extents(Sequence sequence) {
    const ExtentRange range = draw_range();
    if (random_() % 20 == 0) {
      for (std::size_t budget = SIZE_MAX; const Extent& extent : index_.find_extents(kCopy, range)) {
        if (extent.is_allocated()) continue;
        index_.remove_tombstones(kCopy, extent.range, [](const Extent&) { return true; }, budget);
        std::fill_n(&expected_[range.object * kObjectSize + extent.range.offset], extent.range.length, Byte{});
      }
      return;
    }
    Extent remainder{
        range, sequence - random_() % 2 * (random_() % sequence),
        random_() % 5 == 0 ? Extent::kTombstone : std::exchange(next_position_, next_position_ + range.length)};
    record_extent(remainder);
    while (remainder.range.length > 0) {
      std::size_t budget = 1 + random_() % 200;
      index_.store_prefix(kCopy, remainder, budget);
    }
  }

  void commit_table() {
    index_.save_pages();
    ASSERT_TRUE(database_->commit({table_.freeze(), std::make_shared<WriteBuffer>()}));
    table_.release_frozen();
  }

  // Returns the number of pages.
  std::size_t compare_scan(const ExtentCache* cache) {
    std::vector<Byte> actual(expected_.size());
    std::size_t page_count = 0;
    ByteAddress previous_end;
    for (PageCursor cursor(table_, cache, kCopy, {}); cursor.is_valid(); cursor.advance(), ++page_count) {
      for (const Extent& extent : cursor.get_extents()) {
        EXPECT_LE(std::exchange(previous_end, extent.get_end_address()), extent.get_start_address());
        for (std::uint64_t offset = extent.range.offset; offset < extent.get_end(); ++offset) {
          actual[extent.range.object * kObjectSize + offset] = get_byte(extent, offset);
        }
      }
      EXPECT_LE(std::exchange(previous_end, cursor.get_end()), cursor.get_end());
    }
    EXPECT_TRUE(actual == expected_);
    return page_count;
  }

  void compare_lookup() {
    const ExtentRange range = draw_range();
    std::vector<Byte> actual(range.length);
    for (const Extent& whole : index_.find_extents(kCopy, range)) {
      const Extent extent = whole.clip(range.offset, range.offset + range.length);
      ASSERT_GT(extent.range.length, 0);
      for (std::uint64_t offset = extent.range.offset; offset < extent.get_end(); ++offset)
        actual[offset - range.offset] = get_byte(extent, offset);
    }
    EXPECT_TRUE(std::ranges::equal(
        actual, std::span(expected_).subspan(range.object * kObjectSize + range.offset, range.length)));
  }

  std::unique_ptr<Database> database_ = Database::open(root_ / "index", /*should_create=*/true).value();
  Table table_{*database_, Family::extents};
  Layout layout_;
  SegmentUsage usage_{layout_, table_};
  ExtentIndex index_{table_, usage_, GetParam()};
  std::vector<Byte> expected_{kObjectCount * kObjectSize};
  Position next_position_ = 0;
};

TEST_P(ExtentIndexTest, AgreesWithReferenceThroughEvictionsAndCheckpoints) {
  store_format_1_entries();
  commit_table();
  const std::size_t format_1_count = compare_scan(nullptr);

  for (Sequence sequence = 2; sequence <= 20000 && !HasFailure(); ++sequence) {
    change_extents(sequence);
    compare_lookup();
    if (sequence % 50 == 0) compare_scan(&index_.get_cache());
    if (sequence % 300 == 0) index_.save_pages(random_() % 20);
    if (sequence % 2000 != 0) continue;
    commit_table();
    compare_scan(nullptr);
  }
  EXPECT_LT(compare_scan(nullptr), format_1_count / 5);
  EXPECT_EQ(usage_.get_live_bytes(),
            std::ranges::count_if(expected_, [](Byte byte) { return byte.first != 0 && byte.second < Extent::kLost; }));
  EXPECT_TRUE(table_.take_status());
}

TEST_P(ExtentIndexTest, SummaryListsTheEntriesOfBothFormats) {
  std::multiset<std::tuple<CopyId, std::uint64_t, std::uint64_t, std::uint64_t>> expected{{1, 2, 3, 4}}, actual;
  table_.put_value(IndexKey(KeyKind::segment_summary, {0, 0}), "\1\2\3\4");
  for (int count = 0; count < 5000; ++count) {
    const SummaryEntry entry{1 + random_() % 3,
                             {random_() % 3 - 1, random_() >> (1 + random_() % 2 * 30), 1 + random_() % 2 * 4095}};
    usage_.add_live_data(std::exchange(next_position_, next_position_ + entry.range.length), entry);
    expected.emplace(entry.copy, entry.range.object, entry.range.offset, entry.range.length);
  }
  usage_.save(1);
  const std::vector<SummaryEntry> summary = SegmentUsage::read_summary(table_, 0).value();
  for (const auto& [copy, range] : summary) actual.emplace(copy, range.object, range.offset, range.length);
  EXPECT_TRUE(actual == expected);
}

INSTANTIATE_TEST_SUITE_P(CacheBytes, ExtentIndexTest, testing::Values(0, 32 * kKiB, kMiB));

using IndexSizeTest = DiskStoreTest;

TEST_F(IndexSizeTest, ListingOfALongRunStopsWithAMarker) {
  constexpr std::uint64_t kExtentCount = 100'000;
  open_store();
  std::vector<Operation> operations;
  operations.reserve(kExtentCount);
  for (std::uint64_t offset = 0; offset < kExtentCount; ++offset)
    operations.push_back(make_write(offset, make_random_bytes(1)));
  commit(operations);
  for (const std::uint64_t length : {kTiB, kMiB + 1}) {
    const std::vector<ExtentRange> prefix = store_->list_extents(kVolume, {0, 0, length}, 1).value();
    ASSERT_EQ(prefix.size(), 2U);
    EXPECT_LT(prefix[0].length, kExtentCount);
    EXPECT_EQ(std::pair(prefix[1].offset, prefix[1].length), std::pair(prefix[0].length, std::uint64_t{0}));
    const std::vector<ExtentRange> suffix = store_->list_extents(kVolume, {0, prefix[1].offset, length}, 1).value();
    ASSERT_EQ(suffix.size(), 1U);
    EXPECT_EQ(prefix[0].length + suffix[0].length, kExtentCount);
  }
  const std::vector<ExtentRange> whole = store_->list_extents(kVolume, {0, 0, kMiB}, 1).value();
  ASSERT_EQ(whole.size(), 1U);
  EXPECT_EQ(whole[0].length, kExtentCount);
}

TEST_F(IndexSizeTest, AgedVolumeTakesHalfAPercentOfItsData) {
  constexpr std::uint64_t kBlockCount = 40'000;
  open_store();
  const std::uint64_t empty_bytes = get_disk_bytes(options_.directory / "index");
  std::vector<Change> changes;
  const Bytes block = make_random_bytes(kBlockSize);
  changes.reserve(kBlockCount);
  for (std::uint64_t index = 0; index < kBlockCount; ++index)
    changes.push_back({1 + random_() % (1U << 30), make_write(index * kBlockSize, block)});
  std::ranges::shuffle(changes, random_);
  wait_for_result(store_->merge(kVolume, std::move(changes)));
  wait_for_result(store_->take_checkpoint());
  EXPECT_TRUE(wait_until([&] {
    return get_disk_bytes(options_.directory / "index") < empty_bytes + kBlockCount * kBlockSize / 200;
  })) << get_disk_bytes(options_.directory / "index");
}

}  // namespace
}  // namespace fhv::store
