#include "volume/file/data_shard.h"

#include "base/codec.h"
#include "base/try.h"
#include "ownership/shards.h"
#include "store/remote_extent.h"

namespace fhv::file {
namespace {

static_assert(kMaxShardCount * kShardOffsetLimit <= kRemoteAddressLimit);

constexpr std::uint64_t kBlobObject = 0;
constexpr std::size_t kMaxListedRangeCount = 8192;
// Its value is the encoded id of the shard whose tree may read the blobs. It is copied with them. Nodes of 0.5
// ignore it, so a clone's creator has it stored only once the fleet's common level is FeatureLevel::release_0_6.
constexpr std::string_view kHolderKey = "h";

bool has_inherited_blobs(Transaction& transaction) {
  const std::optional<Bytes> holder = transaction.get_value(kHolderKey);
  return holder && decode<VolumeId>(*holder) != transaction.get_volume_id();
}

std::uint64_t get_next_offset(const Transaction& transaction) { return transaction.get_sequence() * kMaxBlobSize; }

// After a loss of the root's writes too, `min_offset` could be too low, so an accepted loss ends all appends.
bool has_unused_addresses(const Transaction& transaction, std::uint64_t min_offset) {
  return transaction.get_loss_generation() == 0 && transaction.get_sequence() < kShardOffsetLimit / kMaxBlobSize &&
         get_next_offset(transaction) >= min_offset;
}

Status check_ranges(const std::vector<BlobRange>& ranges) {
  if (ranges.size() > kMaxBlobRangeCount) {
    return make_error(ErrorCode::invalid_argument, "the command has {} ranges; the limit is {}", ranges.size(),
                      kMaxBlobRangeCount);
  }
  for (const auto& [offset, length] : ranges) {
    if (length == 0 || offset >= kShardOffsetLimit || length > kShardOffsetLimit - offset)
      return make_error(ErrorCode::invalid_argument, "{} bytes at offset {} are no range of a blob", length, offset);
  }
  return {};
}

}  // namespace

std::string make_blob_end_key(std::uint32_t shard_index) {
  return {kReservedKeyPrefix, 'b', static_cast<char>(shard_index >> 8), static_cast<char>(shard_index)};
}

Result<DataShardStatus> run_command(Transaction& transaction, const DescribeDataShard& command) {
  return DataShardStatus{transaction.get_sequence() - 1, transaction.get_allocated_bytes(),
                         transaction.get_free_bytes(), has_unused_addresses(transaction, command.min_offset),
                         has_inherited_blobs(transaction)};
}

Result<std::uint64_t> run_command(Transaction& transaction, const AppendBlob& command, const Bytes& data) {
  if (data.empty() || data.size() > kMaxBlobSize)
    return make_error(ErrorCode::invalid_argument, "a blob has 1 to {} bytes, not {}", kMaxBlobSize, data.size());
  if (!has_unused_addresses(transaction, command.min_offset)) {
    return make_error(ErrorCode::no_space, "data shard '{}' has no unused address at sequence {}",
                      get_display_name(transaction.get_properties()), transaction.get_sequence());
  }
  transaction.write_extent(kBlobObject, get_next_offset(transaction), data);
  return get_next_offset(transaction);
}

Result<bool> run_command(Transaction& transaction, const ReadBlobRanges& command) {
  FHV_TRY(return, check_ranges(command.ranges));
  if (has_inherited_blobs(transaction)) {
    return make_error(ErrorCode::busy, "data shard '{}' awaits the first sweep of its clone",
                      get_display_name(transaction.get_properties()));
  }
  for (const auto& [offset, length] : command.ranges) {
    const std::vector<ExtentRange> allocated = transaction.list_extents({kBlobObject, offset, length}, 1);
    if (allocated.empty() || allocated.front().length != length) return false;
  }
  for (const auto& [offset, length] : command.ranges) transaction.attach_extent({kBlobObject, offset, length});
  return true;
}

Result<std::vector<BlobRange>> run_command(Transaction& transaction, const ListBlobRanges& command) {
  const std::uint64_t start = std::min(command.start, kShardOffsetLimit);
  const std::vector<ExtentRange> extents =
      transaction.list_extents({kBlobObject, start, kShardOffsetLimit - start}, kMaxListedRangeCount);
  std::vector<BlobRange> ranges;
  ranges.reserve(extents.size());
  for (const ExtentRange& extent : extents) ranges.push_back({extent.offset, extent.length});
  return ranges;
}

Result<std::uint64_t> run_command(Transaction& transaction, const FreeBlobRanges& command) {
  FHV_TRY(return, check_ranges(command.ranges));
  std::uint64_t byte_count = 0;
  for (const auto& [offset, length] : command.ranges) {
    transaction.punch_extent({kBlobObject, offset, length});
    byte_count += length;
  }
  if (command.adopts_inherited_blobs)
    transaction.put_value(std::string(kHolderKey), encode(transaction.get_volume_id()));
  return byte_count;
}

}  // namespace fhv::file
