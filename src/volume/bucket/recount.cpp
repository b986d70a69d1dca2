// Counts a bucket's totals again, in bounded steps. An accepted loss can omit a mutation and keep later totals that
// include it, and an owner before release 0.4 returns only a part of an object's charge. One before release 0.5 does
// not count the movable bytes. The count also ends each upload of which a loss has kept only one record, and
// makes the expirations agree with the blobs and objects.

#include "ownership/shards.h"
#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

constexpr std::size_t kMaxRecordsPerStep = 256;

// A loss can omit the deletion of an object, and keep a later write of its key.
bool is_orphaned(Bucket& bucket, BlobId id, const BlobRecord& blob) {
  if (blob.state != BlobRecord::State::published || blob.version_key.empty() || !is_loss_uncounted(bucket) ||
      !bucket.serves_key(blob.version_key))
    return false;
  const auto refers_to_blob = [&](const std::string& row_key) {
    const auto record = bucket.load<ObjectRecord>(row_key);
    return record && record->info.blob == id;
  };
  return !refers_to_blob(make_key(Table::objects, blob.version_key)) &&
         !refers_to_blob(make_version_key(blob.version_key, blob.version_ordinal));
}

// No listing shows an upload without its row, and it can lack its expiration too. No trimming finds a blob without its
// row.
void count_record(Bucket& bucket, Recount& recount, std::string_view key, BlobRecord& blob) {
  const BlobId id = parse_number(key.substr(1));
  const bool is_upload = blob.state == BlobRecord::State::upload;
  const std::string row_key =
      is_upload ? make_upload_key(blob.object_key, id) : make_transient_key(blob.object_key, id);
  const bool lacks_row = (is_upload || !blob.object_key.empty()) && !bucket.get_transaction().get_value(row_key);
  if (lacks_row && !bucket.serves_key(blob.object_key)) {
    bucket.set_retained_bytes(blob, 0);
    erase_blob(bucket, id, blob);  // Another range can refer to its bytes (R23).
  } else if (lacks_row && is_upload) {
    abort_upload(bucket, id, blob);
  } else if (is_orphaned(bucket, id, blob)) {
    retire_blob(bucket, blob.version_key, {.size = blob.range.length, .blob = id});
  } else {
    recount.used_bytes += blob.charged_bytes;
    std::string expiration_key = make_key(Table::expirations, blob.expiry_ms, id);
    if (blob.expiry_ms != 0 && !bucket.get_transaction().get_value(expiration_key))
      bucket.get_transaction().put_value(std::move(expiration_key), {});
  }
}

// The rows of Table::expirations have no value.
struct Expiration {};

void check_expiration(Bucket& bucket, std::string_view key) {
  const auto blob = bucket.load<BlobRecord>(make_key(Table::blobs, key.substr(key.size() - sizeof(BlobId))));
  if (!blob || blob->expiry_ms != parse_number(key.substr(1))) bucket.get_transaction().delete_key(std::string(key));
}

// A loss can omit a publication and keep a later write of the object's row, or omit a deletion and keep a later write
// of the retired blob. That blob must not expire.
void keep_referenced_blob(Bucket& bucket, std::string_view key, const ObjectInfo& info) {
  if (!has_blob_record(info) || bucket.get_transaction().get_loss_generation() == 0) return;
  auto blob = bucket.load<BlobRecord>(make_key(Table::blobs, info.blob));
  if (!blob || (blob->state != BlobRecord::State::staged && blob->state != BlobRecord::State::retired)) return;
  blob->is_fenced = false;
  blob->set_version(key, info.version);
  release_blob(bucket, info.blob, *blob, BlobRecord::State::published, 0);
}

// A row without its upload would be listed for ever.
void count_record(Bucket& bucket, Recount&, std::string_view key, UploadRecord&) {
  if (!load_upload(bucket, get_object_key(key), parse_number(key.substr(key.size() - sizeof(BlobId)))))
    bucket.delete_named_key(std::string(key));
}

void count_record(Bucket& bucket, Recount& recount, std::string_view key, ObjectRecord& object) {
  keep_referenced_blob(bucket, get_object_key(key), object.info);
  recount.object_count += 1;
  recount.used_bytes += get_charge(get_object_key(key), object.info);
  *recount.movable_bytes += get_movable_bytes(get_object_key(key), object.info);
}

// Returns true once the cursor has passed `table`.
template <typename Record>
bool count_table(Bucket& bucket, Recount& recount, Table table) {
  const std::string end = get_prefix_end(make_key(table));
  if (recount.cursor >= end) return true;
  const std::vector<KeyValue> rows =
      bucket.get_transaction().scan_keys(std::max(recount.cursor, make_key(table)), end, kMaxRecordsPerStep);
  for (const KeyValue& row : rows) {
    if constexpr (std::is_same_v<Record, Expiration>) {
      check_expiration(bucket, row.key);
    } else if (auto record = bucket.parse<Record>(row.value)) {
      count_record(bucket, recount, row.key, *record);
    }
  }
  recount.cursor = rows.size() < kMaxRecordsPerStep ? end : rows.back().key + '\0';
  return recount.cursor == end;
}

}  // namespace

bool needs_recount(Bucket& bucket) {
  const Transaction& transaction = bucket.get_transaction();
  const VolumeProperties& properties = transaction.get_properties();
  if (bucket.get_state().counted_generation != transaction.get_loss_generation() || bucket.get_state().recount)
    return true;
  return !bucket.get_state().movable_bytes && !properties.is_kept_whole && !is_data_shard(properties) &&
         transaction.get_allocated_bytes() >= get_shard_size(properties) / 2;
}

bool is_loss_uncounted(Bucket& bucket) {
  const Generation loss_generation = bucket.get_transaction().get_loss_generation();
  return loss_generation != 0 && bucket.get_state().counted_generation != loss_generation;
}

Recount* find_recount(Bucket& bucket, std::string_view key) {
  std::optional<Recount>& recount = bucket.get_state().recount;
  return recount && key < recount->cursor ? &*recount : nullptr;
}

void advance_recount(Bucket& bucket) {
  if (!needs_recount(bucket) || !bucket.are_bounds_confirmed()) return;
  StateRecord& state = bucket.get_state();
  const Generation loss_generation = bucket.get_transaction().get_loss_generation();
  if (!state.recount || state.recount->loss_generation != loss_generation || !state.recount->movable_bytes)
    state.recount = Recount{.loss_generation = loss_generation, .movable_bytes = 0};
  Recount& recount = *state.recount;
  if (!count_table<BlobRecord>(bucket, recount, Table::blobs) ||
      !count_table<Expiration>(bucket, recount, Table::expirations) ||
      !count_table<ObjectRecord>(bucket, recount, Table::objects) ||
      !count_table<UploadRecord>(bucket, recount, Table::uploads) ||
      !count_table<ObjectRecord>(bucket, recount, Table::versions))
    return;
  if (is_loss_uncounted(bucket)) record_rollback(bucket);
  state.object_count = recount.object_count;
  state.used_bytes = recount.used_bytes;
  state.movable_bytes = recount.movable_bytes;
  state.counted_generation = loss_generation;
  state.recount.reset();
  // A loss can omit the deletion of an expiration and keep a later next_expiry_ms. No object's blob has one by now.
  state.next_expiry_ms = 1;
}

}  // namespace fhv::bucket
