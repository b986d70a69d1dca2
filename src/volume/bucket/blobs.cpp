#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

using State = BlobRecord::State;

// Parts start at multiples of this, so that no two share a disk block.
constexpr std::uint64_t kPartAlignment = 4 * kKiB;

bool contains_range(const ExtentRange& range, std::uint64_t offset, std::uint64_t length) {
  return offset <= range.length && length <= range.length - offset;
}

void erase_expiration(Bucket& bucket, BlobId id, const BlobRecord& blob) {
  if (blob.expiry_ms != 0) bucket.get_transaction().delete_key(make_key(Table::expirations, blob.expiry_ms, id));
}

// Takes the next free range of the upload's extents.
Handled<ExtentRange> allocate_part_range(Bucket& bucket, const StageBlob& command) {
  auto upload = load_upload(bucket, command.key, command.upload);
  if (!upload) return std::unexpected(upload.error());
  const ExtentRange range{command.upload, upload->range.length, command.size};
  if (range.offset > kMaxObjectSize / 2) return bucket.reject("upload {} has no free offsets", command.upload);
  upload->range.length += (command.size / kPartAlignment + 1) * kPartAlignment;
  store_blob(bucket, command.upload, *upload, upload->expiry_ms);
  return range;
}

Handled<ExtentRange> allocate_object_range(Bucket& bucket, const StageBlob& command) {
  if (command.size <= kChunkSize) return bucket.reject("an object of {} bytes is put without staging", command.size);
  const auto replaced = find_replaced_object(bucket, command.key, command.condition);
  if (!replaced) return std::unexpected(replaced.error());
  return ExtentRange{bucket.get_transaction().get_sequence(), 0, command.size};
}

}  // namespace

std::optional<BlobRecord> load_blob(Bucket& bucket, BlobId id, State expected_state) {
  auto blob = bucket.load<BlobRecord>(make_key(Table::blobs, id));
  return blob && blob->state == expected_state ? blob : std::nullopt;
}

void store_blob(Bucket& bucket, BlobId id, BlobRecord& blob, std::uint64_t expiry_ms) {
  if (expiry_ms != blob.expiry_ms) erase_expiration(bucket, id, blob);
  if (expiry_ms != blob.expiry_ms && expiry_ms != 0) {
    bucket.get_transaction().put_value(make_key(Table::expirations, expiry_ms, id), {});
    std::uint64_t& next_expiry_ms = bucket.get_state().next_expiry_ms;
    if (next_expiry_ms == 0 || expiry_ms < next_expiry_ms) next_expiry_ms = expiry_ms;
  }
  blob.expiry_ms = expiry_ms;
  bucket.store(make_key(Table::blobs, id), blob);
}

void erase_blob(Bucket& bucket, BlobId id, const BlobRecord& blob) {
  erase_expiration(bucket, id, blob);
  bucket.get_transaction().delete_key(make_key(Table::blobs, id));
}

void release_blob(Bucket& bucket, BlobId id, BlobRecord& blob, State state, std::uint64_t expiry_ms) {
  bucket.get_state().used_bytes -= std::exchange(blob.charged_bytes, 0);
  blob.state = state;
  store_blob(bucket, id, blob, expiry_ms);
}

Handled<BlobReply> handle_command(Bucket& bucket, StageBlob& command) {
  if (command.size > kMaxBlobSize) return bucket.reject("blob size {} exceeds {}", command.size, kMaxBlobSize);
  if (!bucket.fits_quota(get_charge(command.size))) return std::unexpected(Outcome::quota_exceeded);
  const auto range =
      command.upload != 0 ? allocate_part_range(bucket, command) : allocate_object_range(bucket, command);
  if (!range) return std::unexpected(range.error());
  const BlobId id = bucket.get_transaction().get_sequence();
  BlobRecord blob{.range = *range, .charged_bytes = get_charge(command.size)};
  bucket.get_state().used_bytes += blob.charged_bytes;
  store_blob(bucket, id, blob, bucket.get_time_ms() + kLeaseMs);
  return BlobReply{id};
}

Handled<NoReply> handle_command(Bucket& bucket, WriteChunk& command) {
  const auto blob = load_blob(bucket, command.blob, State::staged);
  if (!blob) return std::unexpected(Outcome::blob_expired);
  const Bytes& data = bucket.get_request_data();
  if (data.empty() || !contains_range(blob->range, command.offset, data.size())) {
    return bucket.reject("cannot write {} bytes at offset {} of a blob of {} bytes", data.size(), command.offset,
                         blob->range.length);
  }
  bucket.get_transaction().write_extent(blob->range.object, blob->range.offset + command.offset, data);
  return {};
}

Handled<ChunkReply> handle_command(Bucket& bucket, ReadChunk& command) {
  const auto blob = bucket.load<BlobRecord>(make_key(Table::blobs, command.blob));
  if (!blob || (blob->state != State::published && blob->state != State::retired)) {
    return std::unexpected(Outcome::blob_expired);
  }
  const auto [offset, length] = command.segment;
  if (length > kChunkSize || !contains_range(blob->range, offset, length)) {
    return bucket.reject("cannot read {} bytes at offset {} of a blob of {} bytes", length, offset, blob->range.length);
  }
  if (length != 0) bucket.get_transaction().attach_extent({command.blob, offset, length});
  return ChunkReply{blob->state == State::retired};
}

Handled<NoReply> handle_command(Bucket& bucket, RenewBlob& command) {
  auto blob = bucket.load<BlobRecord>(make_key(Table::blobs, command.blob));
  if (!blob || (blob->state != State::staged && blob->state != State::retired)) {
    return std::unexpected(Outcome::blob_expired);
  }
  const std::uint64_t now_ms = bucket.get_time_ms();
  const std::uint64_t reader_expiry_ms = std::min(now_ms + kReaderLeaseMs, blob->retired_ms + kMaxRetirementMs);
  store_blob(bucket, command.blob, *blob, blob->state == State::staged ? now_ms + kLeaseMs : reader_expiry_ms);
  return {};
}

Handled<NoReply> handle_command(Bucket& bucket, DiscardBlob& command) {
  if (auto blob = load_blob(bucket, command.blob, State::staged)) {
    release_blob(bucket, command.blob, *blob, State::dead, bucket.get_time_ms());
  }
  return {};
}

}  // namespace fhv::bucket
