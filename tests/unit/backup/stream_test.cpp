#include "backup/stream.h"

#include <gtest/gtest.h>

#include "base/try.h"

namespace fhv::backup {
namespace {

const StreamHeader kHeader{.volume_name = "vm1",
                           .snapshot = {"tuesday", 0xfedcba9876543210},
                           .base = SnapshotLabel{"monday", 7},
                           .size_bytes = 1024 * kTiB,
                           .shard_size = 64 * kGiB,
                           .created_unix_ms = 1'800'000'000'000};
const std::vector<StreamExtent> kExtents = {{0, 5, Bytes::copy_from("first")},
                                            {5, 5 * kTiB, {}},
                                            {6 * kTiB, 6, Bytes::copy_from("second")},
                                            {1024 * kTiB - 4, 4, Bytes::copy_from("last")}};

// The header, each extent and the end are one element each.
std::vector<std::string> encode_records(const StreamHeader& header, const std::vector<StreamExtent>& extents) {
  StreamEncoder encoder;
  std::vector<ByteChain> chains(extents.size() + 2);
  EXPECT_TRUE(encoder.append_header(chains.front(), header));
  for (std::size_t index = 0; index < extents.size(); ++index) encoder.append_extent(chains[index + 1], extents[index]);
  encoder.append_end(chains.back());
  std::vector<std::string> records;
  records.reserve(chains.size());
  for (const ByteChain& chain : chains) records.emplace_back(Bytes::concatenate(chain).view());
  return records;
}

std::string join_records(const std::vector<std::string>& records) {
  std::string stream;
  for (const std::string& record : records) stream += record;
  return stream;
}

Result<std::pair<StreamHeader, std::vector<StreamExtent>>> decode_stream(std::string_view input) {
  StreamDecoder decoder([&](std::size_t length) -> Result<Bytes> {
    Bytes bytes = Bytes::copy_from(input.substr(0, length));
    input.remove_prefix(bytes.size());
    return bytes;
  });
  FHV_TRY_VALUE(return, header, decoder.read_header());
  std::vector<StreamExtent> extents;
  while (true) {
    FHV_TRY_VALUE(return, extent, decoder.read_extent());
    if (!extent) return std::pair(header, extents);
    extents.push_back(*extent);
  }
}

std::string get_failure(std::string_view input) {
  const auto decoded = decode_stream(input);
  return decoded ? "accepted" : decoded.error().message;
}

TEST(BackupStream, DecodesWhatWasEncoded) {
  StreamHeader full = kHeader;
  full.base.reset();
  EXPECT_EQ(decode_stream(join_records(encode_records(kHeader, kExtents))).value(), std::pair(kHeader, kExtents));
  EXPECT_EQ(decode_stream(join_records(encode_records(full, {}))).value().first, full);
}

TEST(BackupStream, RefusesEveryTruncation) {
  const std::string stream = join_records(encode_records(kHeader, kExtents));
  for (std::size_t size = 0; size < stream.size(); ++size)
    EXPECT_EQ(get_failure(stream.substr(0, size)), fmt::format("the stream is truncated after {} bytes", size));
}

TEST(BackupStream, RefusesEveryFlippedBit) {
  const std::string stream = join_records(encode_records(kHeader, kExtents));
  for (std::size_t bit = 0; bit < 8 * stream.size(); ++bit) {
    std::string changed = stream;
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_FALSE(decode_stream(changed).has_value()) << "bit " << bit;
  }
}

TEST(BackupStream, RefusesRemovedRepeatedSwappedAndForeignRecords) {
  const std::vector<std::string> records = encode_records(kHeader, kExtents);
  StreamHeader other_header = kHeader;
  ++other_header.snapshot.id;
  const std::vector<std::string> other_records = encode_records(other_header, kExtents);
  for (std::size_t index = 0; index < records.size(); ++index) {
    std::vector<std::vector<std::string>> variants(4, records);
    variants[0][index].clear();
    variants[1][index] += records[index];
    std::swap(variants[2][index], variants[2][(index + 1) % records.size()]);
    variants[3][index] = other_records[index];
    for (const auto& variant : variants) EXPECT_FALSE(decode_stream(join_records(variant)).has_value()) << index;
  }
}

TEST(BackupStream, RefusesInvalidExtentsWithValidChecksums) {
  const std::vector<std::vector<StreamExtent>> cases = {{{4096, 512, {}}, {0, 512, {}}},
                                                        {{0, 512, {}}, {511, 512, {}}},
                                                        {{0, 0, {}}},
                                                        {{kHeader.size_bytes - 511, 512, {}}},
                                                        {{512, ~0ULL, {}}},
                                                        {{0, 512, Bytes::copy_from("short")}}};
  for (const std::vector<StreamExtent>& extents : cases)
    EXPECT_TRUE(get_failure(join_records(encode_records(kHeader, extents))).contains("is no extent"));
}

TEST(BackupStream, NamesTheCauseOfARefusal) {
  std::string stream = join_records(encode_records(kHeader, kExtents));
  EXPECT_TRUE(get_failure(stream + stream).contains("continues after the end"));
  EXPECT_TRUE(get_failure("QFI\xfb and more bytes").contains("not from `fhv snapshot export`"));
  StreamHeader unaligned = kHeader;
  unaligned.size_bytes = 513;
  EXPECT_TRUE(get_failure(join_records(encode_records(unaligned, {}))).contains("malformed header"));
  stream[8] = 2;
  EXPECT_TRUE(get_failure(stream).contains("has version 2"));
}

}  // namespace
}  // namespace fhv::backup
