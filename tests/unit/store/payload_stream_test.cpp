#include "store/payload_stream.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <thread>

#include "store/packed_changes.h"
#include "store_fixture.h"

namespace fhv {
namespace {

constexpr VolumeId kDestination{2};
constexpr std::uint64_t kRecordSize = 9 * PayloadWriter::kAlignment;

// The parameter selects a file system in memory, where no background job takes part.
class PayloadStreamTest : public DiskStoreTest, public testing::WithParamInterface<bool> {
 protected:
  PayloadStreamTest() {
    if (GetParam()) options_.directory = std::filesystem::path("/dev/shm") / root_.filename();
    open_store();
  }
  ~PayloadStreamTest() override {
    store_.reset();
    std::filesystem::remove_all(options_.directory);
  }

  // Writes extents of irregular sizes in random order, over several segments, and returns the content.
  Bytes write_aged_volume() {
    const Bytes content = make_random_bytes(3 * options_.segment_bytes + 5);
    std::vector<Operation> writes;
    for (std::uint64_t offset = 0; offset < content.size(); offset += writes.back().data.size())
      writes.push_back(
          make_write(offset, content.slice(offset, std::min(content.size() - offset, 1 + random_() % 40'000))));
    std::ranges::shuffle(writes, random_);
    for (const Operation& write : writes) commit({write});
    return content;
  }

  StreamedChanges read_chunk(const ExtentFilter& filter = {}) {
    return loop_.run(store_->read_streamed_changes(kVolume, {}, kMaxMutationSize, IoClass::drain, filter)).value();
  }
  static std::optional<Bytes> read_bytes(const PayloadReader& payload, std::uint64_t offset, std::size_t length) {
    const Bytes bytes = Bytes::allocate(length);
    return payload.read_bytes(offset, {bytes.mutable_data(), length}) ? std::optional(bytes) : std::nullopt;
  }
  std::unique_ptr<IncomingPayload> open_payload(std::uint64_t size) {
    return loop_.run(store_->open_payload(kDestination, size, IoClass::drain));
  }
  static Status write_record(PayloadWriter& writer, std::uint64_t offset, const Bytes& data) {
    return writer.write_record(offset, data, compute_payload_checksum({&data, 1}));
  }
  static ChangeBatch describe_write(std::uint64_t size) {
    return {{{1, {.type = Operation::Type::write_extent, .length = size}}}};
  }
};

TEST_P(PayloadStreamTest, AnotherThreadCopiesAnAgedChunkInAnyOrder) {
  const Bytes content = write_aged_volume();
  const StreamedChanges chunk = read_chunk();
  ASSERT_EQ(chunk.payload->get_size(), content.size());
  const auto incoming = open_payload(content.size());
  std::vector<std::uint64_t> offsets;
  for (std::uint64_t offset = 0; offset < content.size(); offset += kRecordSize) offsets.push_back(offset);
  std::ranges::shuffle(offsets, random_);
  std::thread([&, writer = incoming->get_writer()] {
    for (const std::uint64_t offset : offsets) {
      const Bytes record = read_bytes(*chunk.payload, offset, std::min(kRecordSize, content.size() - offset)).value();
      EXPECT_TRUE(write_record(*writer, offset, record));
    }
  }).join();
  ASSERT_TRUE(loop_.run(incoming->merge_changes(chunk.batch)));
  sync_store();
  open_store();
  EXPECT_TRUE(read_extent({0, 0, content.size()}, kDestination).value() == content);
}

TEST_P(PayloadStreamTest, PayloadOmitsTheExtentsThatTheFilterRejects) {
  const Bytes first = make_random_bytes(5000), second = make_random_bytes(7000), third = make_random_bytes(100);
  commit({make_write(0, first), make_punch({0, 5000, 1}), make_write(6000, second), make_write(20'000, third)});
  const StreamedChanges chunk = read_chunk([](const Change& change) { return change.operation.offset != 6000; });
  EXPECT_EQ(chunk.batch.changes.size(), 4);
  EXPECT_TRUE(read_bytes(*chunk.payload, 0, chunk.payload->get_size()) == Bytes::concatenate(ByteChain{first, third}));
}

TEST_P(PayloadStreamTest, MemorySizeIncludesTheFramesAroundScatteredExtents) {
  constexpr std::size_t kExtentCount = 50, kExtentSize = 512, kStride = 8 * kKiB;
  commit({make_write(0, make_random_bytes(kExtentCount * kStride))});
  for (std::size_t index = 0; index < kExtentCount; ++index)
    commit({make_punch({0, index * kStride + kExtentSize, kStride - kExtentSize})});
  const StreamedChanges chunk = read_chunk();
  ASSERT_EQ(chunk.payload->get_size(), kExtentCount * kExtentSize);
  struct statfs file_system{};
  ASSERT_EQ(::statfs(options_.directory.c_str(), &file_system), 0);
  if (file_system.f_type == TMPFS_MAGIC) {
    EXPECT_EQ(chunk.payload->get_memory_size(), chunk.payload->get_size());
  } else {
    EXPECT_GE(chunk.payload->get_memory_size(), (kExtentCount - 1) * kStride);
  }
}

TEST_P(PayloadStreamTest, OnlyTheDamagedRecordIsUnreadable) {
  const Bytes content = make_random_bytes(3 * kRecordSize);
  commit({make_write(0, content)});
  sync_store();
  flip_bit(get_segment_directory(), content.view().substr(kRecordSize + 2000, 16));
  const StreamedChanges chunk = read_chunk();
  EXPECT_TRUE(read_bytes(*chunk.payload, 0, kRecordSize) == content.slice(0, kRecordSize));
  EXPECT_FALSE(read_bytes(*chunk.payload, kRecordSize, kRecordSize));
  EXPECT_TRUE(read_bytes(*chunk.payload, 2 * kRecordSize, kRecordSize) == content.slice(2 * kRecordSize));
}

TEST_P(PayloadStreamTest, ReaderKeepsNoSpaceAndReturnsNoOtherBytes) {
  const Bytes content = write_aged_volume();
  const StreamedChanges chunk = read_chunk();
  const std::filesystem::path oldest = std::ranges::min(std::vector<std::filesystem::path>(
      std::filesystem::directory_iterator(get_segment_directory()), std::filesystem::directory_iterator()));
  store_->drop(kVolume);
  ASSERT_TRUE(wait_until([&] { return !std::filesystem::exists(oldest); }));
  write_aged_volume();
  sync_store();
  EXPECT_TRUE(read_bytes(*chunk.payload, 0, content.size()).value_or(content) == content);
}

TEST_P(PayloadStreamTest, PayloadWithAChangedOrMissingRecordIsNotMerged) {
  const Bytes record = make_random_bytes(kRecordSize);
  const auto incoming = open_payload(2 * kRecordSize);
  ASSERT_TRUE(write_record(*incoming->get_writer(), 0, record));
  const std::uint64_t checksum = compute_payload_checksum({&record, 1});
  record.mutable_data()[kRecordSize - 1] ^= 1;
  EXPECT_EQ(incoming->get_writer()->write_record(kRecordSize, record, checksum).error().code, ErrorCode::io_error);
  EXPECT_EQ(loop_.run(incoming->merge_changes(describe_write(2 * kRecordSize))).error().code, ErrorCode::io_error);
  EXPECT_EQ(store_->get_copy(kDestination).allocated_bytes, 0);
}

TEST_P(PayloadStreamTest, AbandonedPayloadTakesNoFurtherRecordAndItsSpaceIsFreed) {
  const Bytes record = make_random_bytes(kRecordSize);
  const std::uint64_t size = 16 * options_.segment_bytes / kRecordSize * kRecordSize;
  auto incoming = open_payload(size);
  const std::shared_ptr<PayloadWriter> writer = incoming->get_writer();
  for (std::uint64_t offset = kRecordSize; offset < size; offset += kRecordSize)
    ASSERT_TRUE(write_record(*writer, offset, record));
  incoming.reset();
  EXPECT_EQ(write_record(*writer, 0, record).error().code, ErrorCode::busy);
  commit({make_write(0, record)});
  EXPECT_TRUE(wait_until([&] { return get_disk_bytes(get_segment_directory()) < size / 2; }));
}

INSTANTIATE_TEST_SUITE_P(DiskAndMemory, PayloadStreamTest, testing::Bool());

}  // namespace
}  // namespace fhv
