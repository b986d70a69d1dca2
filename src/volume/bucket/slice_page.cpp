#include "volume/bucket/slice_page.h"

#include <unordered_set>

#include "ownership/shards.h"
#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

using State = BlobRecord::State;

LocationRecord make_pinned_location(Bucket& bucket, const ExtentRange& address) {
  const std::uint32_t shard = get_shard_index(bucket.get_transaction().get_properties());
  return {.blob = {shard, {address.object, address.offset}}, .length = address.length};
}

class PageCollector {
 public:
  PageCollector(Bucket& bucket, bool is_for_conversion) : bucket_(bucket), is_for_conversion_(is_for_conversion) {}

  bool is_full() const {
    return page.records.size() + future_record_count_ >= kMaxPageRecordCount || byte_count_ >= kMaxPageBytes;
  }

  void add_row(KeyValue row) {
    const Table table = get_table(row.key);
    if (is_object_table(table)) return add_object(std::move(row));
    if (table == Table::null_versions) return add_record(std::move(row));
    const BlobId id = parse_number(std::string_view(row.key).substr(row.key.size() - sizeof id));
    auto blob = bucket_.load<BlobRecord>(make_key(Table::blobs, id));
    // An accepted loss, or an owner of release 0.4, can leave a row whose blob has moved on.
    const bool is_current = blob && blob->object_key == get_object_key(row.key) &&
                            (table == Table::uploads ? blob->state == State::upload
                                                     : blob->state == State::staged || blob->state == State::retired);
    add_record(std::move(row));
    if (is_current) add_blob(id, std::move(*blob));
  }

  SlicePage page;

 private:
  void add_record(KeyValue row) {
    byte_count_ += row.key.size() + row.value.size();
    page.records.push_back({std::move(row.key), std::move(row.value)});
  }

  void add_object(KeyValue row) {
    auto record = bucket_.parse<ObjectRecord>(row.value);
    if (!record) return;
    const ObjectInfo& info = page.objects.emplace_back(page.records.size(), std::move(*record)).record.info;
    add_record(std::move(row));
    if (has_own_extent(info) && is_for_conversion_) {
      future_record_count_ += kRecordsPerLargeObject - 1;
    } else if (has_own_extent(info)) {
      byte_count_ += info.size;
    }
    if (!has_blob_record(info)) return;
    if (auto blob = load_blob(bucket_, info.blob, State::published)) add_blob(info.blob, std::move(*blob));
  }

  // Dead parts are not included. They stay, with the blobs that reclaim them.
  void add_blob(BlobId id, BlobRecord blob) {
    add_record({make_key(Table::blobs, id), encode(blob)});
    const std::optional<Bytes> manifest = blob.state == State::published || blob.state == State::retired
                                              ? bucket_.get_transaction().get_value(make_key(Table::manifests, id))
                                              : std::nullopt;
    if (manifest) {
      add_manifest(id, *manifest);
    } else if (blob.state == State::upload) {
      for (KeyValue& row : list_parts(id)) {
        const Segment segment = bucket_.parse<PartRecord>(row.value).value_or(PartRecord{}).part.segment;
        add_record(std::move(row));
        add_bytes({id, segment.offset, segment.length});
      }
    } else {
      add_bytes(blob.range);
    }
    page.blobs.emplace_back(id, std::move(blob));
  }

  void add_manifest(BlobId id, const Bytes& value) {
    add_record({make_key(Table::manifests, id), value});
    std::unordered_set<std::uint64_t> used_offsets;
    const ManifestRecord manifest = bucket_.parse<ManifestRecord>(value).value_or(ManifestRecord{});
    for (const Segment& segment : manifest.segments) {
      if (used_offsets.insert(segment.offset).second) add_bytes({id, segment.offset, segment.length});
    }
    // Without the manifest, the reclamation of these PartRecords would take their parts for unused.
    for (KeyValue& row : list_parts(id)) {
      if (used_offsets.contains(bucket_.parse<PartRecord>(row.value).value_or(PartRecord{}).part.segment.offset))
        page.obsolete_keys.push_back(std::move(row.key));
    }
  }

  // `address` is one object or part.
  void add_bytes(const ExtentRange& address) {
    if (address.length == 0) return;
    std::string key = make_location_key(address);
    const std::optional<Bytes> location = bucket_.get_transaction().get_value(key);
    if (!location) page.unpinned.push_back({address, address});
    add_record({std::move(key), location ? *location : encode(make_pinned_location(bucket_, address))});
  }

  std::vector<KeyValue> list_parts(BlobId id) {
    const std::string prefix = make_key(Table::parts, id);
    return bucket_.get_transaction().scan_keys(prefix, get_prefix_end(prefix), kMaxPartCount);
  }

  Bucket& bucket_;
  const bool is_for_conversion_;
  std::uint64_t byte_count_ = 0;
  std::size_t future_record_count_ = 0;  // What the conversion adds.
};

void import_object(Bucket& bucket, const SliceRecord& row, Bytes& data) {
  auto record = bucket.parse<ObjectRecord>(row.value);
  if (!record) return;
  charge_record(bucket, row.key, record->info);
  if (!has_own_extent(record->info))
    return bucket.get_transaction().put_value(row.key, Bytes::copy_from(row.value.view()));
  record->extent_object = make_local_id(bucket);
  bucket.store(row.key, *record);
  if (!row.has_data) return;
  const std::uint64_t size = record->info.size;
  if (size > data.size()) {
    std::ignore = bucket.reject("a slice has {} bytes left for an object of {}", data.size(), size);
    return;
  }
  bucket.get_transaction().write_extent(record->extent_object, 0, std::exchange(data, data.slice(size)).slice(0, size));
}

// Each volume has its own clock, so the deadlines keep their distance from the present.
void import_blob(Bucket& bucket, const SliceRecord& row, std::uint64_t donor_time_ms) {
  auto blob = bucket.parse<BlobRecord>(row.value);
  if (!blob) return;
  for (std::uint64_t* time_ms : {&blob->expiry_ms, &blob->retired_ms, &blob->reader_expiry_ms}) {
    if (*time_ms != 0) *time_ms = std::max(*time_ms + bucket.get_time_ms(), donor_time_ms + 1) - donor_time_ms;
  }
  bucket.get_state().used_bytes += blob->charged_bytes;
  bucket.set_retained_bytes(*blob, std::exchange(blob->retained_bytes, 0));
  store_blob(bucket, parse_number(std::string_view(row.key).substr(1)), *blob, std::exchange(blob->expiry_ms, 0));
}

}  // namespace

SlicePage collect_page(Bucket& bucket, const KeyBounds& bounds, const std::string& cursor, bool is_for_conversion) {
  PageCollector collector(bucket, is_for_conversion);
  for (const Table table : kKeyedTables) {
    const std::string end = make_key(table, bounds.end);
    for (std::string start = std::max(cursor, make_key(table, bounds.start)); start < end;) {
      std::vector<KeyValue> rows = bucket.get_transaction().scan_keys(start, end, kScanBatchSize);
      start = rows.size() < kScanBatchSize ? end : rows.back().key + '\0';
      for (KeyValue& row : rows) {
        if (collector.is_full()) {
          collector.page.next_cursor = std::move(row.key);
          return std::move(collector.page);
        }
        collector.add_row(std::move(row));
      }
    }
  }
  return std::move(collector.page);
}

void pin_blobs(Bucket& bucket, SlicePage& page) {
  for (const SlicePage::LocalBytes& bytes : std::exchange(page.unpinned, {})) {
    const LocationRecord location = make_pinned_location(bucket, bytes.address);
    bucket.store(make_shard_blob_key(location.blob.id), ShardBlobRecord{.range = bytes.extent, .is_sealed = true});
    bucket.store(make_location_key(bytes.address), location);
  }
}

void convert_small_objects(Bucket& bucket, SlicePage& page) {
  for (auto& [record_index, record] : page.objects) {
    if (!has_own_extent(record.info)) continue;
    BlobRecord blob{.state = State::published, .range = {record.info.blob, 0, record.info.size}};
    blob.set_version(get_object_key(page.records[record_index].key), record.info.version);
    store_blob(bucket, record.info.blob, blob, 0);
    page.unpinned.push_back({blob.range, record.get_extent()});
    const std::string key = page.records[record_index].key;
    uncharge_record(bucket, key, record.info);
    record.info.is_small_shard_blob = true;
    record.extent_object = 0;
    charge_record(bucket, key, record.info);
    bucket.store(key, record);
  }
}

Bytes export_page(Bucket& bucket, SlicePage page) {
  Transaction& transaction = bucket.get_transaction();
  for (const auto& [record_index, record] : page.objects) {
    if (!has_own_extent(record.info)) continue;
    // An object whose write an accepted loss has removed stays a hole.
    const std::vector<ExtentRange> extents = transaction.list_extents(record.get_extent(), 1);
    if (extents.empty() || extents.front().length != record.info.size) continue;
    transaction.attach_extent(record.get_extent());
    page.records[record_index].has_data = true;
  }
  const StateRecord& state = bucket.get_state();
  return encode(SliceRecords{std::move(page.records), bucket.get_time_ms(), state.object_clock.time_ms,
                             state.deleted_unix_ms,
                             state.features ? std::optional(get_named_settings_epoch(bucket)) : std::nullopt,
                             get_retention_time_ms(bucket), get_slice_pass_time_ms(bucket), state.rollback_unix_ms});
}

bool import_page(Bucket& bucket, const SliceRecords& page, Bytes data) {
  Transaction& transaction = bucket.get_transaction();
  const auto is_id_in_use = [&](const SliceRecord& row) {
    return get_table(row.key) == Table::blobs && transaction.get_value(row.key);
  };
  if (std::ranges::any_of(page.records, is_id_in_use)) return false;
  // Otherwise a key could return to rules that the donor has stopped to apply, such as those without versions.
  if (page.named_settings_epoch > get_named_settings_epoch(bucket)) return false;
  if (page.named_settings_epoch) bucket.edit_features();
  adopt_retention_time(bucket, page.retention_time_ms);
  require_pass(bucket, page.next_pass_unix_ms);
  for (const SliceRecord& row : page.records) {
    const Table table = get_table(row.key);
    if (is_object_table(table)) {
      import_object(bucket, row, data);
    } else if (table == Table::blobs) {
      import_blob(bucket, row, page.volume_time_ms);
    } else if (std::ranges::count(kKeyedTables, table) != 0 || table == Table::locations || table == Table::manifests ||
               table == Table::parts) {
      transaction.put_value(row.key, Bytes::copy_from(row.value.view()));
    } else {
      std::ignore = bucket.reject("a slice has no records of table {}", static_cast<int>(table));
    }
  }
  StateRecord& state = bucket.get_state();
  state.deleted_unix_ms = std::max(state.deleted_unix_ms, page.deleted_unix_ms);
  state.rollback_unix_ms = std::max(state.rollback_unix_ms, page.rollback_unix_ms);
  // Without a generation, the next reading treats it as another owner's.
  if (page.object_time_ms > state.object_clock.time_ms) state.object_clock = {.time_ms = page.object_time_ms};
  return true;
}

void erase_page(Bucket& bucket, SlicePage page) {
  Transaction& transaction = bucket.get_transaction();
  for (const auto& [record_index, record] : page.objects) {
    uncharge_record(bucket, page.records[record_index].key, record.info);
    if (has_own_extent(record.info)) transaction.punch_extent(record.get_extent());
  }
  for (auto& [id, blob] : page.blobs) {
    bucket.release_quota(blob.charged_bytes);
    bucket.set_retained_bytes(blob, 0);
    erase_blob(bucket, id, blob);
  }
  for (SliceRecord& row : page.records) {
    if (get_table(row.key) != Table::blobs) transaction.delete_key(std::move(row.key));
  }
  for (std::string& key : page.obsolete_keys) transaction.delete_key(std::move(key));
}

}  // namespace fhv::bucket
