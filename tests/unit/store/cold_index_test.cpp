#include <fcntl.h>
#include <sys/uio.h>

#include "io/descriptor.h"
#include "store/cached_reads.h"
#include "store_fixture.h"

namespace fhv {
namespace {

// Every test starts with an index that is neither in the store's caches nor in the kernel's, and ends by checking that
// workers did all the waiting.
class ColdIndexTest : public DiskStoreTest {
 protected:
  static constexpr std::uint64_t kEntryCount = 60'000, kStride = 4096, kExtentSize = 8;

  void SetUp() override {
    open_store();
    std::vector<Operation> operations;
    for (std::uint64_t index = 0; index < kEntryCount; ++index) {
      operations.push_back(make_put(make_key(index), make_value(index)));
      operations.push_back(make_write(index * kStride, make_value(index)));
    }
    commit(operations);
    wait_for_result(store_->take_checkpoint());
    open_store();
    if (!evict_index()) GTEST_SKIP() << "the file system of " << root_ << " cannot report a miss of the page cache";
    blocking_count_ = get_counter("fhv_store_blocking_index_reads_total");
    load_count_ = get_counter("fhv_store_index_loads_total");
  }

  void TearDown() override {
    if (IsSkipped()) return;
    EXPECT_EQ(get_counter("fhv_store_blocking_index_reads_total"), blocking_count_);
    // A compaction can cache the entries again, and a fast disk can answer before a nonblocking read returns.
    if (!HasFailure() && get_counter("fhv_store_index_loads_total") == load_count_)
      GTEST_SKIP() << "no read of the index missed the page cache";
  }

  static std::string make_key(std::uint64_t index) { return fmt::format("key-{:06}", index); }
  static Bytes make_value(std::uint64_t index) { return Bytes::copy_from(fmt::format("{:0{}}", index, kExtentSize)); }

  // Returns false if the tables stay readable without the disk, as on tmpfs.
  bool evict_index() const {
    bool has_missed = false;
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory / "index")) {
      const UniqueDescriptor descriptor(::open(entry.path().c_str(), O_RDONLY));
      char byte = 0;
      const iovec vector{&byte, 1};
      ::posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
      ::posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_RANDOM);
      has_missed |= ::preadv2(descriptor.get(), &vector, 1, 0, RWF_NOWAIT) < 0 && errno == EAGAIN;
    }
    return has_missed;
  }

  template <typename Read>
  auto run_read(Read read) {
    return loop_.run(run_cached_read(*store_, read));
  }

  void commit_prefetched(std::vector<Operation> operations) {
    const Sequence sequence = store_->get_copy(kVolume).get_last_sequence() + 1;
    store_->append(kVolume, {sequence, std::move(operations)});
    wait_for_result(store_->prefetch_tail(kVolume));
    store_->apply(kVolume, sequence);
  }

  std::int64_t blocking_count_ = 0;
  std::int64_t load_count_ = 0;
};

TEST_F(ColdIndexTest, ServesLookups) {
  for (int count = 0; count < 200; ++count) {
    const std::uint64_t index = random_() % kEntryCount;
    EXPECT_EQ(run_read([&] { return store_->get_value(kVolume, make_key(index)); }).value(), make_value(index));
    const auto read = run_read([&] { return store_->read_extent(kVolume, {0, index * kStride, kExtentSize}); });
    EXPECT_EQ(wait_for_result(read).value(), make_value(index));
  }
}

TEST_F(ColdIndexTest, ServesLongListings) {
  EXPECT_EQ(run_read([&] { return store_->scan_keys(kVolume, "", "z", SIZE_MAX); }).value().size(), kEntryCount);
  EXPECT_EQ(run_read([&] { return store_->list_extents(kVolume, {0, 0, kMaxObjectSize}, SIZE_MAX); }).value().size(),
            kEntryCount);
}

TEST_F(ColdIndexTest, ServesTransfers) {
  std::string expected, actual;
  for (std::uint64_t index = 0; index < 2 * kEntryCount; ++index) expected += make_value(index % kEntryCount).view();
  for (ChangeRange range; range.start < range.end;) {
    const ChangeBatch batch =
        wait_for_result(run_read([&] { return store_->read_changes(kVolume, range, kMiB); })).value();
    for (const Change& change : batch.changes) actual += change.operation.data.view();
    range.start = batch.next;
  }
  EXPECT_TRUE(actual == expected);
}

TEST_F(ColdIndexTest, AppliesMutations) {
  const std::uint64_t allocated_bytes = store_->get_copy(kVolume).allocated_bytes;
  for (int count = 0; count < 100; ++count) {
    commit_prefetched({make_put(make_key(random_() % kEntryCount), make_value(0)),
                       make_write(random_() % kEntryCount * kStride, make_value(0))});
  }
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, allocated_bytes);
}

TEST_F(ColdIndexTest, MergesChanges) {
  const std::uint64_t allocated_bytes = store_->get_copy(kVolume).allocated_bytes;
  std::vector<Change> changes;
  for (std::uint64_t index = 0; index < kEntryCount; index += 97)
    changes.push_back({1, make_put(make_key(index), make_value(0))});
  for (std::uint64_t index = 0; index < kEntryCount; index += 97)
    changes.push_back({1, make_write(index * kStride, make_value(0))});
  wait_for_result(store_->merge(kVolume, changes));
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, allocated_bytes);
}

TEST_F(ColdIndexTest, FinishesALargePunchAndRemovesItsTombstones) {
  commit_prefetched({make_punch({0, 0, kMaxObjectSize})});
  store_->raise_tombstone_horizon(kVolume, 2);
  ASSERT_TRUE(wait_until([&] { return !store_->get_copy(kVolume).is_punching; }));
  EXPECT_EQ(store_->get_copy(kVolume).allocated_bytes, kEntryCount * (make_key(0).size() + kExtentSize));
  const ChangeRange extents{.start = {.space = Address::Space::extents}};
  EXPECT_TRUE(wait_until(
      [&] { return run_read([&] { return store_->list_changes(kVolume, extents, kMiB); }).value().changes.empty(); }));
}

}  // namespace
}  // namespace fhv
