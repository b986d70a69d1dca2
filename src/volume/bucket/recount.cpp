// Counts a bucket's totals again, in bounded steps. An accepted loss can omit a mutation and keep later totals that
// include it, and an owner before release 0.4 returns only a part of an object's charge. One before release 0.5 does
// not count the movable bytes. The count also ends each upload of which a loss has kept only one record.

#include "ownership/shards.h"
#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

constexpr std::size_t kMaxRecordsPerStep = 256;

// No listing shows an upload without its row, and it can lack its expiration too.
void count_record(Bucket& bucket, Recount& recount, std::string_view key, BlobRecord& blob) {
  const BlobId id = parse_number(key.substr(1));
  if (blob.state != BlobRecord::State::upload ||
      bucket.get_transaction().get_value(make_upload_key(blob.object_key, id))) {
    recount.used_bytes += blob.charged_bytes;
  } else if (bucket.serves_key(blob.object_key)) {
    abort_upload(bucket, id, blob);
  } else {
    erase_blob(bucket, id, blob);  // Another range can refer to its parts (R23).
  }
}

// A row without its upload would be listed for ever.
void count_record(Bucket& bucket, Recount&, std::string_view key, UploadRecord&) {
  if (!load_upload(bucket, get_object_key(key), parse_number(key.substr(key.size() - sizeof(BlobId)))))
    bucket.delete_named_key(std::string(key));
}

void count_record(Bucket&, Recount& recount, std::string_view key, ObjectRecord& object) {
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
    if (auto record = bucket.parse<Record>(row.value)) count_record(bucket, recount, row.key, *record);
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
      !count_table<ObjectRecord>(bucket, recount, Table::objects) ||
      !count_table<UploadRecord>(bucket, recount, Table::uploads) ||
      !count_table<ObjectRecord>(bucket, recount, Table::versions))
    return;
  state.object_count = recount.object_count;
  state.used_bytes = recount.used_bytes;
  state.movable_bytes = recount.movable_bytes;
  state.counted_generation = loss_generation;
  state.recount.reset();
}

}  // namespace fhv::bucket
