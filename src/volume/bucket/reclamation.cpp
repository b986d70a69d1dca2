// Frees expired blobs in bounded steps at the end of each mutation, so that a node needs no timer per bucket.

#include <unordered_set>

#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

using State = BlobRecord::State;

// The work of one mutation, in bytes punched. Visiting a blob or a part also counts, as kRecordCost.
constexpr std::int64_t kStepBudget = 256 * kMiB;
constexpr std::int64_t kRecordCost = kMiB;
constexpr std::size_t kMaxBlobsPerStep = 32;

// Punches the end of `range`, as far as `budget` allows, releases what data shards hold of that, and shortens `range`.
// Returns true if nothing is left.
bool punch_tail(Bucket& bucket, ExtentRange& range, std::int64_t& budget) {
  const auto length = std::min<std::uint64_t>(range.length, std::max(budget, kRecordCost));
  const ExtentRange tail{range.object, range.offset + range.length - length, length};
  const std::size_t release_count = release_locations(bucket, tail, kMaxBlobsPerStep);
  budget -= static_cast<std::int64_t>(length + release_count * kRecordCost);
  if (release_count == kMaxBlobsPerStep) return false;  // `tail` may have further locations.
  range.length -= length;
  if (length != 0) bucket.get_transaction().punch_extent(tail);
  return range.length == 0;
}

// The offsets of the parts that the object of `upload` consists of.
std::unordered_set<std::uint64_t> load_used_offsets(Bucket& bucket, BlobId upload) {
  std::unordered_set<std::uint64_t> used_offsets;
  if (const auto manifest = bucket.load<ManifestRecord>(make_key(Table::manifests, upload))) {
    for (const Segment& segment : manifest->segments) used_offsets.insert(segment.offset);
  }
  return used_offsets;
}

// True if the part at `range` is pinned and has no location here, so that only FreeShardBlobs may free it (R23).
bool has_left_in_slice(Bucket& bucket, const ExtentRange& range) {
  Transaction& transaction = bucket.get_transaction();
  return transaction.get_value(make_shard_blob_key({range.object, range.offset})) &&
         !transaction.get_value(make_location_key(range));
}

// An accepted loss can omit the mutation that deleted a record of the part at `range`, and keep its upload's
// completion.
bool is_used_part(Bucket& bucket, const ExtentRange& range) {
  return bucket.get_transaction().get_loss_generation() != 0 &&
         (load_used_offsets(bucket, range.object).contains(range.offset) || has_left_in_slice(bucket, range));
}

// Deletes PartRecords of an ended upload, and punches the parts that its object does not use. `cursor` is the first
// part number that may remain. Returns true if none does.
bool delete_parts(Bucket& bucket, BlobId upload, std::uint64_t& cursor, std::int64_t& budget) {
  const std::unordered_set<std::uint64_t> used_offsets = load_used_offsets(bucket, upload);
  const std::size_t max_count = budget / kRecordCost + 1;
  const std::vector<KeyValue> parts = bucket.get_transaction().scan_keys(
      make_key(Table::parts, upload, cursor), get_prefix_end(make_key(Table::parts, upload)), max_count);
  for (const KeyValue& stored : parts) {
    auto record = bucket.parse<PartRecord>(stored.value);
    if (!record) return false;
    cursor = record->part.number;
    Segment& segment = record->part.segment;
    ExtentRange range{upload, segment.offset, segment.length};
    const bool is_used = used_offsets.contains(segment.offset) ||
                         (bucket.get_transaction().get_loss_generation() != 0 && has_left_in_slice(bucket, range));
    if (!is_used && !punch_tail(bucket, range, budget)) {
      segment.length = range.length;
      bucket.store(stored.key, *record);
      return false;
    }
    bucket.get_transaction().delete_key(stored.key);
    budget -= kRecordCost;
    if (budget <= 0) return false;
  }
  return parts.size() < max_count;
}

void reclaim_blob(Bucket& bucket, BlobId id, BlobRecord& blob, std::int64_t& budget) {
  // Only the range that serves the key may end the blob (R23).
  if (!blob.object_key.empty() && is_in_transit(bucket, blob.object_key))
    return store_blob(bucket, id, blob, bucket.get_time_ms() + kMinRetirementGraceMs);
  if (const std::uint64_t min_expiry_ms = bucket.get_state().min_upload_expiry_ms;
      blob.state == State::upload && min_expiry_ms > bucket.get_time_ms())
    return store_blob(bucket, id, blob, std::min(min_expiry_ms, bucket.get_time_ms() + kUploadIdleMs));
  // The second period starts only now, so a reader can still renew its lease after an outage of the bucket.
  if (blob.state == State::retired && std::exchange(blob.reader_expiry_ms, 0) != 0 &&
      blob.expiry_ms < blob.retired_ms + kMaxRetirementMs) {
    return store_blob(bucket, id, blob,
                      std::max(bucket.get_time_ms() + kReaderLeaseMs, get_grace_end_ms(bucket, blob)));
  }
  bucket.set_retained_bytes(blob, 0);
  unindex_blob(bucket, id, blob);
  if (blob.state == State::staged && is_used_part(bucket, blob.range)) blob.range.length = 0;
  if (blob.state == State::upload) abort_upload(bucket, id, blob);
  if (blob.state == State::retired) bucket.get_transaction().delete_key(make_key(Table::manifests, id));
  if (blob.state != State::part_index) blob.state = State::dead;
  bucket.release_quota(std::exchange(blob.charged_bytes, 0));
  const bool is_finished = blob.state == State::dead
                               ? punch_tail(bucket, blob.range, budget)
                               : delete_parts(bucket, blob.range.object, blob.range.offset, budget);
  if (is_finished) {
    erase_blob(bucket, id, blob);
  } else {
    store_blob(bucket, id, blob, blob.expiry_ms);
  }
  budget -= kRecordCost;
}

// A suspended tenant cannot continue its uploads, so their idle time starts again once it can.
void record_suspension(Bucket& bucket) {
  std::uint64_t& min_expiry_ms = bucket.get_state().min_upload_expiry_ms;
  if (bucket.get_transaction().get_properties().is_suspended) {
    min_expiry_ms = UINT64_MAX;
  } else if (min_expiry_ms == UINT64_MAX) {
    min_expiry_ms = bucket.get_time_ms() + kUploadIdleMs;
  }
}

}  // namespace

bool is_suspension_unrecorded(Bucket& bucket) {
  return bucket.get_transaction().get_properties().is_suspended &&
         bucket.get_state().min_upload_expiry_ms != UINT64_MAX;
}

void reclaim_expired_blobs(Bucket& bucket) {
  record_suspension(bucket);
  // After an accepted loss, an object can refer to a blob that still has an expiration, until the recount reaches it.
  if (is_loss_uncounted(bucket)) return;
  const std::uint64_t now_ms = bucket.get_time_ms();
  std::uint64_t& next_expiry_ms = bucket.get_state().next_expiry_ms;
  std::int64_t budget = kStepBudget;
  for (std::size_t blob_count = 0; next_expiry_ms != 0 && next_expiry_ms <= now_ms; ++blob_count) {
    if (!bucket.are_bounds_confirmed()) return;
    // Starting at next_expiry_ms skips the tombstones of earlier entries.
    const std::vector<KeyValue> entries = bucket.get_transaction().scan_keys(
        make_key(Table::expirations, next_expiry_ms), get_prefix_end(make_key(Table::expirations)), 1);
    const std::string_view key = entries.empty() ? std::string_view() : std::string_view(entries.front().key).substr(1);
    next_expiry_ms = parse_number(key);
    // An accepted loss, or an owner of release 0.3, can leave a total that no blob accounts for.
    if (entries.empty()) bucket.get_state().overhead.retained_bytes = 0;
    if (entries.empty() || next_expiry_ms > now_ms || budget <= 0 || blob_count == kMaxBlobsPerStep) return;
    const BlobId id = parse_number(key.substr(sizeof next_expiry_ms));
    auto blob = bucket.load<BlobRecord>(make_key(Table::blobs, id));
    if (blob && blob->expiry_ms == next_expiry_ms) {
      reclaim_blob(bucket, id, *blob, budget);
    } else {
      // An accepted loss can omit the mutation that deleted the entry, and keep later ones.
      bucket.get_transaction().delete_key(entries.front().key);
    }
  }
}

}  // namespace fhv::bucket
