#include "client/bucket_changes.h"

#include "client/bucket_snapshot.h"
#include "client/snapshot_client.h"

namespace fhv::bucket {
namespace {

using snapshot::ListObjectChanges;

constexpr std::size_t kMaxDifferenceCount = 256;

const RangeEntry& find_entry(const CutLayout& layout, std::string_view key) {
  const auto get_end = [](const RangeEntry& entry) { return std::string_view(entry.bounds.end); };
  const auto found = std::ranges::upper_bound(layout.ranges, key, {}, get_end);
  return found != layout.ranges.end() ? *found : layout.ranges.back();
}

ListObjectChanges make_listing(snapshot::CutNumber earlier_cut, snapshot::CutNumber later_cut, Table table,
                               const KeyBounds& bounds) {
  return {earlier_cut, later_cut, make_key(table, bounds.start), make_key(table, bounds.end)};
}

Task<Result<snapshot::ObjectChanges>> list_rows(VolumeClient& root, std::uint32_t index, ListObjectChanges command) {
  FHV_TRY_VALUE(co_return, range, co_await open_bucket_shard(root, index));
  co_return co_await snapshot::execute_command(*range, std::move(command));
}

template <typename Entry>
auto get_position(const Entry& entry) {
  return std::pair(std::string_view(entry.key), ~entry.record.info.get_version_id().ordinal);
}

}  // namespace

std::uint32_t CutLayout::find_range(std::string_view key) const { return find_entry(*this, key).shard; }

Task<Result<CutLayout>> read_cut_layout(VolumeClient& root, snapshot::CutNumber cut, std::uint32_t shard_count) {
  FHV_TRY_VALUE(co_return, ranges, co_await list_snapshot_ranges(root, cut, shard_count));
  co_return CutLayout{cut, std::move(ranges)};
}

bool VersionDifference::has_same_content() const {
  if (!earlier || !later) return false;
  const auto get_identity = [](const ObjectRecord& record) {
    const ObjectInfo& info = record.info;
    return std::tie(info.version, info.is_delete_marker, info.blob, info.size, info.published_unix_ms,
                    info.attributes.etag, record.inline_data);
  };
  return get_identity(*earlier) == get_identity(*later);
}

Task<Result<std::vector<VersionDifference>>> VersionComparison::read_differences() {
  std::vector<VersionDifference> differences;
  while (differences.size() < kMaxDifferenceCount) {
    for (Cursor& cursor : cursors_) {
      while (cursor.entries.empty() && cursor.command.start < cursor.command.end)
        FHV_TRY(co_return, co_await fill_cursor(cursor));
    }
    std::optional<VersionDifference> difference = take_lowest_entries();
    if (!difference && next_key_ == kKeySpaceEnd) break;
    if (!difference) {
      open_next_cursors();
    } else if (!difference->has_same_content() ||
               describe_version({}, *difference->earlier) != describe_version({}, *difference->later)) {
      differences.push_back(std::move(*difference));
    }
  }
  co_return differences;
}

void VersionComparison::open_next_cursors() {
  const RangeEntry& later = find_entry(later_, next_key_);
  const RangeEntry& earlier = earlier_.cut != 0 ? find_entry(earlier_, next_key_) : later;
  const KeyBounds bounds{next_key_, std::min(earlier.bounds.end, later.bounds.end)};
  next_key_ = bounds.end;
  cursors_.clear();
  for (const Table table : kObjectTables) {
    // The stamps of two ranges are unrelated, and the later range lacks the deletions that preceded a slice.
    const bool has_moved = earlier.shard != later.shard;
    if (has_moved) cursors_.push_back({earlier.shard, make_listing(0, earlier_.cut, table, bounds), true});
    cursors_.push_back({later.shard, make_listing(has_moved ? 0 : earlier_.cut, later_.cut, table, bounds)});
  }
  for (Cursor& cursor : cursors_) request_page(cursor);
}

void VersionComparison::request_page(Cursor& cursor) {
  if (cursor.command.start < cursor.command.end)
    cursor.next_page = start_task(scope_, list_rows(root_, cursor.range, cursor.command));
}

Task<Status> VersionComparison::fill_cursor(Cursor& cursor) {
  FHV_TRY_VALUE(co_return, changes, co_await cursor.next_page);
  cursor.command.start = std::move(changes.next);
  request_page(cursor);
  co_await sleep_for(0s);  // Sends the request.
  std::deque<Entry>& entries = cursor.entries;
  for (const snapshot::ObjectChanges::Row& row : changes.rows) {
    for (const Bytes* value : {&row.earlier, &row.later}) {
      if (value->empty()) continue;
      FHV_TRY_VALUE(co_return, record, decode<ObjectRecord>(*value));
      if (record.version != kFormatVersion) {
        co_return make_error(ErrorCode::unsupported, "bucket record has format version {}, expected {}", record.version,
                             kFormatVersion);
      }
      entries.push_back(
          {std::string(get_object_key(row.key)), value == &row.later && !cursor.reads_earlier_cut, std::move(record)});
    }
    // A row of Table::objects can have two different versions.
    if (entries.size() >= 2 && get_position(entries.back()) < get_position(entries[entries.size() - 2]))
      std::swap(entries.back(), entries[entries.size() - 2]);
  }
  co_return Status();
}

std::optional<VersionDifference> VersionComparison::take_lowest_entries() {
  const Entry* lowest = nullptr;
  for (const Cursor& cursor : cursors_) {
    if (!cursor.entries.empty() && (lowest == nullptr || get_position(cursor.entries.front()) < get_position(*lowest)))
      lowest = &cursor.entries.front();
  }
  if (lowest == nullptr) return std::nullopt;
  VersionDifference difference{lowest->key};
  const auto position = std::pair(std::string_view(difference.key), get_position(*lowest).second);
  for (Cursor& cursor : cursors_) {
    for (; !cursor.entries.empty() && get_position(cursor.entries.front()) == position; cursor.entries.pop_front()) {
      Entry& entry = cursor.entries.front();
      (entry.is_later ? difference.later : difference.earlier) = std::move(entry.record);
    }
  }
  return difference;
}

Task<Result<bool>> find_bucket_change(VolumeClient& root, snapshot::SnapshotInfo snapshot) {
  std::vector<std::uint32_t> indexes{0};
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    if (indexes[position] >= snapshot.shard_count) co_return true;
    for (const Table table : kObjectTables) {
      for (auto command = make_listing(snapshot.cut, 0, table, make_full_bounds()); command.start < command.end;) {
        FHV_TRY_VALUE(co_return, changes, co_await list_rows(root, indexes[position], command));
        if (!changes.rows.empty() || (position == 0 && changes.have_settings_changed)) co_return true;
        command.start = std::move(changes.next);
      }
    }
    // The root's replies have made its map current.
    if (position == 0)
      std::ranges::copy(list_shard_indexes(root.get_configuration().properties, ShardType::range),
                        std::back_inserter(indexes));
  }
  co_return false;
}

Task<Result<std::uint64_t>> estimate_large_object_bytes(VolumeClient& root, const CutLayout& layout) {
  std::uint64_t byte_count = 0;
  for (const RangeEntry& range : layout.ranges) {
    const ListObjectChanges command = make_listing(0, layout.cut, Table::objects, {});
    FHV_TRY_VALUE(co_return, changes, co_await list_rows(root, range.shard, command));
    byte_count += changes.large_object_bytes;
  }
  co_return byte_count;
}

}  // namespace fhv::bucket
