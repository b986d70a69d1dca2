#include "base/try.h"
#include "ownership/shards.h"
#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

using State = BlobRecord::State;

// An id has the low 16 bits of its generation, and below them a root's sequence, which never reaches these two flags.
constexpr int kBlobIdSequenceBits = 48;
constexpr std::uint64_t kRangeShardIdFlag = 1ULL << 47;  // Followed by 33 bits of the sequence, and the shard's index.
constexpr std::uint64_t kLocalIdFlag = 1ULL << 46;       // Followed by SplitState::local_id_count.
// A deletion must work on a full node, so a retired blob is indexed only with this much space. Otherwise it stays
// behind if its key changes ranges, which ends the gets that read it.
constexpr std::uint64_t kMinFreeBytesForIndex = kMiB;
// It holds what is overwritten during the shorter grace period at 2 GB/s, so the longer one refuses no put.
constexpr std::uint64_t kMinFreeBytesForGrace = 8 * kGiB;
constexpr std::size_t kMaxReaderCount = 32;

BlobId get_generation_bits(const Transaction& transaction) {
  return (transaction.get_generation() - 1) << kBlobIdSequenceBits;
}

// The caller stores `blob`.
void index_blob(Bucket& bucket, BlobId id, BlobRecord& blob, std::string_view key) {
  if (bucket.get_transaction().get_properties().is_kept_whole) return;
  blob.object_key = key;
  bucket.get_transaction().put_value(make_transient_key(key, id), {});
}

// No split moves a part, so small ones too need a data shard once the range is full of blobs or of snapshots.
bool is_excess_small_part(Bucket& bucket, const StageBlob& command) {
  const VolumeProperties& properties = bucket.get_transaction().get_properties();
  return command.upload != 0 && command.size != 0 && command.size <= kMaxRootOnlySize && !properties.is_kept_whole &&
         (get_fixed_bytes(bucket) >= get_shard_size(properties) || needs_evacuation(bucket.get_transaction()));
}

Handled<std::optional<ShardBlob>> find_shard_blob(Bucket& bucket, const StageBlob& command) {
  if (command.assigned) return command.assigned;
  if (has_parent(bucket.get_transaction().get_properties()) ||
      (!needs_data_shard(bucket, command.size) && !is_excess_small_part(bucket, command)))
    return std::nullopt;
  return choose_shard(bucket, {command.may_overfill, command.avoided_shards});
}

void erase_expiration(Bucket& bucket, BlobId id, const BlobRecord& blob) {
  if (blob.expiry_ms != 0) bucket.get_transaction().delete_key(make_key(Table::expirations, blob.expiry_ms, id));
}

// Call it before the record of blob `id` gets `charged_bytes`.
void update_recount(Bucket& bucket, BlobId id, std::uint64_t charged_bytes) {
  const std::string key = make_key(Table::blobs, id);
  if (Recount* recount = find_recount(bucket, key)) {
    recount->used_bytes += charged_bytes;
    recount->used_bytes -= bucket.load<BlobRecord>(key).value_or(BlobRecord{}).charged_bytes;
  }
}

// Takes the next free range of the upload's extents.
Handled<ExtentRange> allocate_part_range(Bucket& bucket, const StageBlob& command, BlobRecord& upload) {
  const ExtentRange range{command.upload, upload.range.length, command.size};
  if (range.offset > kMaxObjectSize / 2) return bucket.reject("upload {} has no free offsets", command.upload);
  upload.range.length += get_part_stride(command.size);
  store_blob(bucket, command.upload, upload, upload.expiry_ms);
  return range;
}

void add_reader(BlobRecord& blob, std::uint64_t reader, std::uint64_t now_ms) {
  if (blob.state == State::published && blob.reader_expiry_ms + kReaderLeaseMs <= now_ms) blob.readers.clear();
  if (std::ranges::count(blob.readers, reader) == 0 && blob.readers.size() >= kMaxReaderCount) reader = 0;
  if (std::ranges::count(blob.readers, reader) == 0) blob.readers.push_back(reader);
}

// After its last reader, a retired blob keeps only the grace period of the gets without a lease.
void remove_reader(Bucket& bucket, BlobId id, BlobRecord& blob, std::uint64_t reader) {
  if (reader == 0 || std::erase(blob.readers, reader) == 0) return;
  std::uint64_t expiry_ms = blob.expiry_ms;
  if (blob.readers.empty()) {
    blob.reader_expiry_ms = 0;
    bucket.set_retained_bytes(blob, 0);
    expiry_ms = std::min(expiry_ms, bucket.get_time_ms() + kMinRetirementGraceMs);
    if (blob.state == State::retired) expiry_ms = std::max(expiry_ms, get_grace_end_ms(bucket, blob));
  }
  store_blob(bucket, id, blob, expiry_ms);
}

}  // namespace

// The sequence alone is unique within a history. The low bits of the generation keep a caller that staged a blob in a
// lost history from writing or publishing the blob that got its sequence again (R19).
BlobId make_blob_id(Bucket& bucket) {
  Transaction& transaction = bucket.get_transaction();
  if (!has_parent(transaction.get_properties())) return get_generation_bits(transaction) | transaction.get_sequence();
  BlobId id = make_range_shard_id(transaction);
  while (transaction.get_value(make_key(Table::blobs, id))) id += 1ULL << kBlobIdSequenceBits;
  return id;
}

BlobId make_range_shard_id(const Transaction& transaction) {
  const std::uint64_t number =
      transaction.get_sequence() * kMaxShardCount + get_shard_index(transaction.get_properties());
  return get_generation_bits(transaction) | kRangeShardIdFlag | number % kRangeShardIdFlag;
}

BlobId make_local_id(Bucket& bucket) {
  return get_generation_bits(bucket.get_transaction()) | kLocalIdFlag | ++bucket.get_split_state().local_id_count;
}

void unindex_blob(Bucket& bucket, BlobId id, BlobRecord& blob) {
  if ((blob.state == State::staged || blob.state == State::retired) && !blob.object_key.empty())
    bucket.delete_named_key(make_transient_key(std::exchange(blob.object_key, {}), id));
}

Handled<NoReply> write_chunk(Bucket& bucket, const ExtentRange& range, std::uint64_t offset) {
  const Bytes& data = bucket.get_request_data();
  if (data.empty() || !contains_range(range, offset, data.size())) {
    return bucket.reject("cannot write {} bytes at offset {} of a blob of {} bytes", data.size(), offset, range.length);
  }
  bucket.get_transaction().write_extent(range.object, range.offset + offset, data);
  return {};
}

Handled<void> check_chunk(Bucket& bucket, const ExtentRange& range, Segment segment) {
  const auto [offset, length] = segment;
  if (length <= kChunkSize && contains_range(range, offset, length)) return {};
  return bucket.reject("cannot read {} bytes at offset {} of a blob of {} bytes", length, offset, range.length);
}

// Every byte of a readable blob was written, so a hole is a write that an accepted loss has removed.
Handled<void> attach_chunk(Bucket& bucket, const ExtentRange& range) {
  const std::vector<ExtentRange> extents = bucket.get_transaction().list_extents(range, 1);
  if (extents.empty() || extents.front().length != range.length) return report_lost_data(bucket, range.object);
  bucket.get_transaction().attach_extent(range);
  return {};
}

std::unexpected<Outcome> report_lost_data(Bucket& bucket, BlobId id) {
  return bucket.fail(make_error(ErrorCode::corrupt,
                                "bucket '{}' has lost data of blob {}; replace or delete the object",
                                bucket.get_transaction().get_properties().name, id));
}

std::optional<BlobRecord> load_blob(Bucket& bucket, BlobId id, State expected_state) {
  auto blob = bucket.load<BlobRecord>(make_key(Table::blobs, id));
  return blob && blob->state == expected_state && !blob->is_fenced ? blob : std::nullopt;
}

void store_blob(Bucket& bucket, BlobId id, BlobRecord& blob, std::uint64_t expiry_ms) {
  if (expiry_ms != blob.expiry_ms) erase_expiration(bucket, id, blob);
  if (expiry_ms != blob.expiry_ms && expiry_ms != 0) {
    bucket.get_transaction().put_value(make_key(Table::expirations, expiry_ms, id), {});
    std::uint64_t& next_expiry_ms = bucket.get_state().next_expiry_ms;
    if (next_expiry_ms == 0 || expiry_ms < next_expiry_ms) next_expiry_ms = expiry_ms;
  }
  blob.expiry_ms = expiry_ms;
  update_recount(bucket, id, blob.charged_bytes);
  bucket.store(make_key(Table::blobs, id), blob);
}

void store_leased_blob(Bucket& bucket, BlobId id, BlobRecord& blob, std::uint64_t expiry_ms) {
  blob.lease_generation = bucket.get_transaction().get_generation();
  store_blob(bucket, id, blob, expiry_ms);
}

void erase_blob(Bucket& bucket, BlobId id, const BlobRecord& blob) {
  erase_expiration(bucket, id, blob);
  update_recount(bucket, id, 0);
  bucket.get_transaction().delete_key(make_key(Table::blobs, id));
}

void release_blob(Bucket& bucket, BlobId id, BlobRecord& blob, State state, std::uint64_t expiry_ms) {
  bucket.release_quota(std::exchange(blob.charged_bytes, 0));
  bucket.set_retained_bytes(blob, 0);
  unindex_blob(bucket, id, blob);
  blob.state = state;
  store_blob(bucket, id, blob, expiry_ms);
}

bool has_short_grace(Bucket& bucket) { return bucket.get_transaction().get_free_bytes() < kMinFreeBytesForGrace; }

std::uint64_t get_grace_end_ms(Bucket& bucket, const BlobRecord& blob) {
  return blob.retired_ms + (has_short_grace(bucket) ? kMinRetirementGraceMs : kRetirementGraceMs);
}

void retire_blob(Bucket& bucket, std::string_view key, const ObjectInfo& info) {
  auto blob = load_blob(bucket, info.blob, State::published);
  if (!blob) return;
  const std::uint64_t now_ms = bucket.get_time_ms();
  blob->state = State::retired;
  if (bucket.get_transaction().get_free_bytes() >= kMinFreeBytesForIndex) index_blob(bucket, info.blob, *blob, key);
  blob->retired_ms = now_ms;
  blob->object_size = info.size;
  if (blob->reader_expiry_ms + kReaderLeaseMs <= now_ms) blob->reader_expiry_ms = 0;
  if (blob->reader_expiry_ms != 0) bucket.set_retained_bytes(*blob, info.size);
  const std::uint64_t lease_end_ms =
      std::clamp(blob->reader_expiry_ms, now_ms + kMinRetirementGraceMs, now_ms + kReaderLeaseMs);
  store_blob(bucket, info.blob, *blob, blob->reader_expiry_ms != 0 ? lease_end_ms : get_grace_end_ms(bucket, *blob));
}

Handled<BlobReply> handle_command(Bucket& bucket, StageBlob& command) {
  if (command.size > kMaxBlobSize) return bucket.reject("blob size {} exceeds {}", command.size, kMaxBlobSize);
  const bool fits_one_put = command.upload == 0 && command.size <= kChunkSize;
  Handled<BlobRecord> upload;
  std::uint64_t credited_bytes = 0;
  std::optional<VersionId> reserved_version;
  if (command.upload != 0) {
    upload = load_upload(bucket, command.key, command.upload);
    if (!upload) return std::unexpected(upload.error());
  } else {
    const auto replaced = find_replaced_object(bucket, command.key, command.condition);
    if (!replaced) return std::unexpected(replaced.error());
    if (command.reserves_version) reserved_version = reserve_version(bucket, command.key, *replaced);
    if (fits_one_put && get_replaced_charge(bucket, command.key, *replaced) != 0)
      credited_bytes = get_charge(std::min(command.size, (*replaced)->info.size));
  }
  if (is_split(bucket.get_transaction().get_properties()) && !command.may_overfill &&
      is_excess_small_part(bucket, command))
    return BlobReply{.needs_assignment = true};
  const bool is_optional = fits_one_put && !command.is_required;
  if (is_optional && !needs_data_shard(bucket, command.size)) return BlobReply{};
  if (credited_bytes != 0 && bucket.check_quota(get_charge(command.size))) credited_bytes = 0;
  if (auto fits = bucket.check_quota(get_charge(command.size), credited_bytes); !fits)
    return std::unexpected(fits.error());
  if (auto fits = bucket.check_overhead(); !fits) return std::unexpected(fits.error());
  FHV_TRY_VALUE(return, shard_blob, find_shard_blob(bucket, command));
  if (is_optional && !shard_blob) return BlobReply{};

  const BlobId id = make_blob_id(bucket);
  const auto range =
      command.upload != 0 ? allocate_part_range(bucket, command, *upload) : ExtentRange{id, 0, command.size};
  if (!range) return std::unexpected(range.error());
  BlobRecord blob{.range = *range, .charged_bytes = get_charge(command.size) - credited_bytes};
  bucket.set_retained_bytes(blob, credited_bytes);
  bucket.get_state().used_bytes += blob.charged_bytes;
  index_blob(bucket, id, blob, command.key);
  store_leased_blob(bucket, id, blob, bucket.get_time_ms() + kLeaseMs);
  if (shard_blob) bucket.store(make_location_key(*range), LocationRecord{.blob = *shard_blob, .length = command.size});
  if (shard_blob && !command.assigned) change_shard_usage(bucket, shard_blob->shard, command.size, 0);
  // The root's count of a shard's blobs omits those that only snapshots hold.
  const bool needs_size_check =
      shard_blob && !command.may_overfill && bucket.get_transaction().get_snapshot_bytes() != 0;
  return BlobReply{.blob = id,
                   .shard_blob = shard_blob,
                   .shard_size = needs_size_check ? get_shard_size(bucket.get_transaction().get_properties()) : 0,
                   .counts_snapshots = true,
                   .reserved_version = reserved_version};
}

Handled<WriteChunk::Reply> handle_command(Bucket& bucket, WriteChunk& command) {
  const auto blob = load_blob(bucket, command.blob, State::staged);
  if (!blob) return std::unexpected(Outcome::blob_expired);
  if (is_split(bucket.get_transaction().get_properties())) {
    if (const auto location = bucket.load<LocationRecord>(make_location_key(blob->range)))
      return WriteChunk::Reply{location->blob};
  }
  FHV_TRY(return, write_chunk(bucket, blob->range, command.offset));
  return {};
}

Handled<NoReply> handle_command(Bucket& bucket, AdmitChunk& command) {
  if (command.length > kChunkSize) return bucket.reject("chunk length {} exceeds {}", command.length, kChunkSize);
  if (!load_blob(bucket, command.blob, State::staged)) return std::unexpected(Outcome::blob_expired);
  bucket.get_transaction().charge_bandwidth(command.length);
  return {};
}

Handled<ChunkReply> handle_command(Bucket& bucket, ReadChunk& command) {
  const auto blob = bucket.load<BlobRecord>(make_key(Table::blobs, command.blob));
  if (!blob || (blob->state != State::published && blob->state != State::retired)) {
    return std::unexpected(Outcome::blob_expired);
  }
  if (blob->completed_unix_ms != 0 && command.published_unix_ms != 0 &&
      blob->completed_unix_ms != command.published_unix_ms)
    return std::unexpected(Outcome::blob_expired);
  if (auto valid = check_chunk(bucket, blob->range, command.segment); !valid) return std::unexpected(valid.error());
  const auto redirect = attach_or_redirect(bucket, {command.blob, command.segment.offset, command.segment.length});
  if (!redirect) return std::unexpected(redirect.error());
  return ChunkReply{blob->state == State::retired, *redirect};
}

Handled<NoReply> handle_command(Bucket& bucket, RenewBlob& command) {
  auto blob = bucket.load<BlobRecord>(make_key(Table::blobs, command.blob));
  if (!blob || blob->is_fenced) return std::unexpected(Outcome::blob_expired);
  const std::uint64_t now_ms = bucket.get_time_ms();
  if (blob->state == State::staged) {
    store_leased_blob(bucket, command.blob, *blob, now_ms + kLeaseMs);
    return {};
  }
  if (blob->state != State::published && blob->state != State::retired) return std::unexpected(Outcome::blob_expired);
  if (command.is_release) {
    remove_reader(bucket, command.blob, *blob, command.reader);
    return {};
  }
  add_reader(*blob, command.reader, now_ms);
  blob->reader_expiry_ms = now_ms + kReaderLeaseMs;
  std::uint64_t expiry_ms = 0;
  if (blob->state == State::retired) {
    bucket.set_retained_bytes(*blob, blob->object_size);
    expiry_ms = std::min(blob->reader_expiry_ms, blob->retired_ms + kMaxRetirementMs);
  }
  store_blob(bucket, command.blob, *blob, expiry_ms);
  return {};
}

Handled<NoReply> handle_command(Bucket& bucket, DiscardBlob& command) {
  if (auto blob = load_blob(bucket, command.blob, State::staged)) {
    release_blob(bucket, command.blob, *blob, State::dead, bucket.get_time_ms());
  }
  return {};
}

}  // namespace fhv::bucket
