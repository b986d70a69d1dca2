#include "store/packed_changes.h"

#include <xxhash.h>

#include "store_fixture.h"

namespace fhv {
namespace {

constexpr VolumeId kDestination{2};
constexpr std::uint64_t kBlockBytes = 4 * kKiB;

class PackedChangesTest : public DiskStoreTest {
 protected:
  // Writes each block separately, in random order, and returns the content.
  Bytes write_aged_volume(std::uint64_t size) {
    const Bytes content = make_random_bytes(size);
    std::vector<std::uint64_t> offsets;
    for (std::uint64_t offset = 0; offset < size; offset += kBlockBytes) offsets.push_back(offset);
    std::ranges::shuffle(offsets, random_);
    for (const std::uint64_t offset : offsets) commit({make_write(offset, content.slice(offset, kBlockBytes))});
    return content;
  }

  PackedChanges read_chunk() {
    return loop_.run(store_->read_packed_changes(kVolume, {}, kMaxMutationSize, IoClass::drain)).value();
  }

  Task<Status> merge_chunk(PackedChanges chunk, VolumeId volume = kDestination) {
    return store_->merge_packed_changes(volume, std::move(chunk), IoClass::drain);
  }

  PackedChanges make_chunk(Bytes data) { return pack_changes({{{1, make_write(0, std::move(data))}}}); }
};

TEST_F(PackedChangesTest, StoresAnAgedChunkContiguouslyFromAnyFragments) {
  open_store();
  const Bytes content = write_aged_volume(3 * options_.segment_bytes);
  PackedChanges chunk = read_chunk();
  ASSERT_TRUE(Bytes::concatenate(chunk.payload) == content);
  EXPECT_EQ(chunk.payload_checksum, XXH3_64bits(content.data(), content.size()));
  chunk.payload = {Bytes()};
  for (std::size_t offset = 0; offset < content.size(); offset += chunk.payload.back().size()) {
    chunk.payload.push_back(content.slice(offset, std::min(content.size() - offset, random_() % 8 * random_() % 5000)));
  }
  sync_store();
  const std::int64_t written_before = get_counter("fhv_store_written_bytes_total");
  ASSERT_TRUE(loop_.run(merge_chunk(std::move(chunk))));
  EXPECT_LT(get_counter("fhv_store_written_bytes_total") - written_before, 1.05 * content.size());
  sync_store();
  open_store();
  EXPECT_TRUE(read_extent({0, 0, content.size()}, kDestination).value() == content);
}

TEST_F(PackedChangesTest, RefusesOnlyTheDamagedChunkOfABatch) {
  options_.merge_write_interval = 10ms;
  open_store();
  std::vector<Bytes> contents;
  std::vector<Task<Status>> merges;
  for (std::uint64_t index = 0; index < 3; ++index) {
    PackedChanges chunk = make_chunk(contents.emplace_back(make_random_bytes(5000)));
    if (index == 1) contents.back().mutable_data()[4999] ^= 1;
    merges.push_back(merge_chunk(std::move(chunk), VolumeId{index + 1}));
  }
  const std::vector<Status> results = loop_.run(await_all(std::move(merges)));
  ASSERT_FALSE(results[1]);
  EXPECT_EQ(results[1].error().code, ErrorCode::io_error);
  EXPECT_EQ(store_->get_copy(VolumeId{2}).allocated_bytes, 0U);
  for (const std::uint64_t index : {0, 2}) {
    EXPECT_TRUE(results[index]);
    EXPECT_TRUE(read_extent({0, 0, 5000}, VolumeId{index + 1}).value() == contents[index]);
  }
}

TEST_F(PackedChangesTest, RefusesLengthsThatDifferFromThePayload) {
  open_store();
  for (const std::uint64_t length : {99ULL, 101ULL, ~0ULL}) {
    PackedChanges chunk = make_chunk(make_random_bytes(100));
    chunk.batch.changes.front().operation.length = length;
    EXPECT_FALSE(loop_.run(merge_chunk(std::move(chunk))));
  }
  EXPECT_EQ(store_->get_copy(kDestination).allocated_bytes, 0U);
}

TEST_F(PackedChangesTest, ReadsTheStateAtTheCallWhileTheSourceIsDropped) {
  open_store();
  const Bytes content = write_aged_volume(4 * options_.segment_bytes);
  // Most of them wait for the scheduler.
  std::vector<Task<Result<PackedChanges>>> reads;
  reads.reserve(200);
  for (int count = 0; count < 200; ++count) {
    reads.push_back(store_->read_packed_changes(kVolume, {}, kMaxMutationSize, IoClass::scrub));
  }
  store_->drop(kVolume);
  wait_for_result(store_->take_checkpoint());
  for (auto& read : reads) ASSERT_TRUE(loop_.run(std::move(read)).value().payload.front() == content);
}

}  // namespace
}  // namespace fhv
