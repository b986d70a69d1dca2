// Merges the current objects with the other versions.

#include <deque>

#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

// As in a listing of objects.
constexpr std::size_t kMaxScanCount = 128;
constexpr std::size_t kMaxScannedBytes = kMiB;
constexpr std::size_t kMinBatchSize = 2;
constexpr std::size_t kMaxBatchSize = 128;

// Reads the rows of one table in batches, which restart small after a skip.
class RowCursor {
 public:
  RowCursor(Transaction& transaction, std::string start, std::string end)
      : transaction_(transaction), start_(std::move(start)), end_(std::move(end)) {}

  // Returns null at the end.
  const KeyValue* peek_row() {
    if (rows_.empty() && start_ < end_) {
      std::ranges::move(transaction_.scan_keys(start_, end_, batch_size_), std::back_inserter(rows_));
      start_ = rows_.size() < batch_size_ ? end_ : rows_.back().key + '\0';
      batch_size_ = std::min(2 * batch_size_, kMaxBatchSize);
      scan_count += 1;
      for (const KeyValue& row : rows_) scanned_bytes += row.value.size();
    }
    return rows_.empty() ? nullptr : &rows_.front();
  }
  void pop_row() { rows_.pop_front(); }
  void skip_to(const std::string& key) {
    while (!rows_.empty() && rows_.front().key < key) rows_.pop_front();
    if (start_ >= key) return;
    start_ = key;
    batch_size_ = kMinBatchSize;
  }

  std::size_t scan_count = 0;
  std::size_t scanned_bytes = 0;

 private:
  Transaction& transaction_;
  std::string start_;
  std::string end_;
  std::deque<KeyValue> rows_;
  std::size_t batch_size_ = kMinBatchSize;
};

// Keeps an end that is past Table::objects past `table`.
std::string change_table(std::string key, Table table) {
  key.front() = static_cast<char>(std::to_underlying(table) + key.front() - std::to_underlying(Table::objects));
  return key;
}

// The id of a null version does not show its position. One that is gone is taken for the oldest.
std::uint64_t find_ordinal(Bucket& bucket, std::string_view key, VersionId id) {
  if (id != VersionId()) return id.ordinal;
  const std::optional<StoredVersion> version = find_version(bucket, key, id);
  return version ? version->record.info.get_version_id().ordinal : 0;
}

}  // namespace

void list_versions(Bucket& bucket, const ListEntries& command, const std::string& start, const std::string& end,
                   ListReply& reply) {
  RowCursor objects(bucket.get_transaction(), start, end);
  RowCursor versions(bucket.get_transaction(), change_table(start, Table::versions),
                     change_table(end, Table::versions));
  if (command.after_version && start == make_key(Table::objects, command.after)) {
    const std::uint64_t ordinal = find_ordinal(bucket, command.after, *command.after_version);
    versions.skip_to(make_version_key(command.after, ordinal) + '\0');
    // If the caller has deleted the listed versions, an unlisted one is now current.
    const auto current = bucket.load<ObjectRecord>(start);
    if (!current || current->info.get_version_id().ordinal >= ordinal) objects.skip_to(start + '\0');
  }
  while (true) {
    const KeyValue* object = objects.peek_row();
    const KeyValue* version = versions.peek_row();
    if (object == nullptr && version == nullptr) return;
    const bool has_budget = objects.scan_count + versions.scan_count < kMaxScanCount &&
                            objects.scanned_bytes + versions.scanned_bytes < kMaxScannedBytes;
    reply.is_truncated = reply.entries.size() == command.max_count || (!has_budget && !reply.entries.empty());
    if (reply.is_truncated) return;
    const bool is_object_first =
        version == nullptr || (object != nullptr && get_object_key(object->key) <= get_object_key(version->key));
    const KeyValue& row = is_object_first ? *object : *version;
    const std::string name(get_object_key(row.key));
    if (const std::string_view common_prefix = find_common_prefix(command, name); !common_prefix.empty()) {
      reply.entries.push_back({std::string(common_prefix), true});
      objects.skip_to(get_prefix_end(make_key(Table::objects, common_prefix)));
      versions.skip_to(get_prefix_end(make_key(Table::versions, common_prefix)));
      continue;
    }
    auto record = bucket.parse<ObjectRecord>(row.value);
    if (!record) return;
    reply.entries.push_back({.name = name,
                             .size = record->info.size,
                             .modified_unix_ms = record->info.modified_unix_ms,
                             .etag = std::move(record->info.attributes.etag),
                             .version = record->info.version,
                             .is_noncurrent = record->noncurrent_unix_ms != 0,
                             .is_delete_marker = record->info.is_delete_marker});
    (is_object_first ? objects : versions).pop_row();
  }
}

}  // namespace fhv::bucket
