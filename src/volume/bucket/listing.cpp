#include "ownership/shards.h"
#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

// One command ends its page at either limit, which keeps it near a millisecond of the owner's event loop.
constexpr std::size_t kMaxScanCount = 128;
constexpr std::size_t kMaxScannedBytes = kMiB;

// After a common prefix the rest of a batch is likely to be skipped, so batches restart small and then double.
constexpr std::size_t kMinimumBatchSize = 2;
constexpr std::size_t kMaxBatchSize = 128;

std::string find_start_key(const ListEntries& command, Table table) {
  // Object keys hold no NUL, so the suffix \1 skips exactly the key `after` and its uploads.
  std::string start = make_key(table, command.after) + '\1';
  if (const std::string_view common_prefix = find_common_prefix(command, command.after); !common_prefix.empty()) {
    start = get_prefix_end(make_key(table, common_prefix));
  } else if (command.lists_uploads && command.after_upload != 0) {
    start = make_upload_key(command.after, command.after_upload) + '\0';
  } else if (command.lists_versions && command.after_version) {
    start.pop_back();
  }
  return std::max(start, make_key(table, std::max(command.prefix, command.from)));
}

ListEntry describe_entry(Bucket& bucket, const ListEntries& command, std::string_view name, const KeyValue& stored) {
  ListEntry entry{.name = std::string(name)};
  if (command.lists_uploads) {
    entry.upload = parse_number(std::string_view(stored.key).substr(name.size() + 2));
    if (auto record = bucket.parse<UploadRecord>(stored.value)) entry.modified_unix_ms = record->created_unix_ms;
  } else if (auto record = bucket.parse<ObjectRecord>(stored.value)) {
    entry.size = record->info.size;
    entry.modified_unix_ms = record->info.modified_unix_ms;
    entry.etag = std::move(record->info.attributes.etag);
  }
  return entry;
}

}  // namespace

std::string_view find_common_prefix(const ListEntries& command, std::string_view name) {
  if (command.delimiter.empty() || !name.starts_with(command.prefix)) return {};
  const std::size_t position = name.find(command.delimiter, command.prefix.size());
  return position == std::string_view::npos ? std::string_view() : name.substr(0, position + command.delimiter.size());
}

std::string get_first_listed_key(const ListEntries& command) {
  const std::string start = find_start_key(command, Table::uploads);
  // Any range can answer that nothing follows the key space.
  return std::string(start < make_key(Table::uploads, kKeySpaceEnd) ? get_object_key(start) : "");
}

Handled<ListReply> handle_command(Bucket& bucket, ListEntries& command) {
  const std::size_t longest = std::max({command.prefix.size(), command.delimiter.size(), command.after.size(),
                                        std::max<std::size_t>(command.from.size(), 1) - 1});
  if (longest > kMaxObjectKeySize || command.prefix.contains('\0')) {
    return bucket.reject("listing argument of {} bytes exceeds {}, or the prefix has a NUL", longest,
                         kMaxObjectKeySize);
  }
  if (command.max_count == 0 || command.max_count > kMaxPageSize) {
    return bucket.reject("max_count {} is not between 1 and {}", command.max_count, kMaxPageSize);
  }
  const Table table = command.lists_uploads ? Table::uploads : Table::objects;
  std::string end = get_prefix_end(make_key(table, command.prefix));
  std::string start = find_start_key(command, table);
  ListReply reply;
  if (is_split(bucket.get_transaction().get_properties()) && bucket.get_range().bounds.end != kKeySpaceEnd) {
    const std::string bounds_end = make_key(table, bucket.get_range().bounds.end);
    if (start < bounds_end && bounds_end < end) reply.next_key = bucket.get_range().bounds.end;
    end = std::min(end, bounds_end);
  }
  if (command.lists_versions && !command.lists_uploads) {
    list_versions(bucket, command, start, end, reply);
    return reply;
  }
  std::size_t batch_size = command.delimiter.empty() ? kMaxBatchSize : kMinimumBatchSize;
  std::size_t scanned_bytes = 0;
  for (std::size_t scan_count = 0; start < end; ++scan_count) {
    const bool has_budget = scan_count < kMaxScanCount && scanned_bytes < kMaxScannedBytes;
    const std::size_t max_count = has_budget ? command.max_count : reply.entries.size();
    // One key past the page shows whether the listing is truncated.
    const std::size_t requested_count = std::min(batch_size, max_count - reply.entries.size() + 1);
    const std::vector<KeyValue> batch = bucket.get_transaction().scan_keys(start, end, requested_count);
    for (const KeyValue& stored : batch) {
      scanned_bytes += stored.value.size();
      if (stored.key < start) continue;
      reply.is_truncated = reply.entries.size() == max_count;
      if (reply.is_truncated) return reply;
      const std::string_view name = get_object_key(stored.key);
      const std::string_view common_prefix = find_common_prefix(command, name);
      const bool is_prefix = !common_prefix.empty();
      reply.entries.push_back(is_prefix ? ListEntry{std::string(common_prefix), true}
                                        : describe_entry(bucket, command, name, stored));
      start = is_prefix ? get_prefix_end(make_key(table, common_prefix)) : stored.key + '\0';
    }
    if (batch.size() < requested_count) break;
    batch_size = reply.entries.back().is_prefix ? kMinimumBatchSize : std::min(batch_size * 2, kMaxBatchSize);
  }
  return reply;
}

}  // namespace fhv::bucket
