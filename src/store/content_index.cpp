#include "store/content_index.h"

#include <ranges>

#include "store/log_record.h"
#include "store/merge_steps.h"
#include "store/snapshots.h"

namespace fhv::store {
namespace {

constexpr std::size_t kTombstonesPerStep = 64;
constexpr std::size_t kExaminedExtentsPerStep = 512;
// Listing these takes about 2 ms.
constexpr std::size_t kMaxListedExtents = 65536;
constexpr std::uint64_t kMaxCompleteListingLength = kMiB;  // A bucket checks a whole chunk with one listing.
// A seek costs about as much as the lookups of this many keys.
constexpr std::size_t kMinJoinedKeys = 4;

struct QueuedTombstone {
  bool is_key = false;
  std::string key;
  ExtentRange range;
};

bool is_key_operation(const Operation& operation) {
  return operation.type == Operation::Type::put_key || operation.type == Operation::Type::delete_key;
}

QueuedTombstone decode_tombstone(std::string_view queue_key) {
  return decode<QueuedTombstone>(get_key_text(queue_key, 2)).value_or(QueuedTombstone{});
}

// `data_position` is that of a write_extent's data.
Extent make_extent(const Operation& operation, Sequence stamp, Position data_position) {
  const ExtentRange range{operation.object, operation.offset, std::max(operation.length, get_extent_size(operation))};
  // Only a mutation's write has its bytes here, and the checksum field belongs to a change.
  if (operation.type == Operation::Type::write_extent)
    return {range, stamp, data_position, 0,
            operation.data.empty() ? filter_checksum(operation.checksum, range.length) : 0};
  if (!is_remote_extent(operation))
    return {range, stamp, operation.type == Operation::Type::lose_extent ? Extent::kLost : Extent::kTombstone};
  const auto [base, version_stamp] = decode_descriptor(operation);
  return {range, version_stamp, base, std::max(stamp, version_stamp)};
}

KeyRange get_index_range(KeyKind kind, const KeyRun& keys) {
  return {std::string(IndexKey(kind, {keys.copy}, keys.start)), std::string(IndexKey(kind, {keys.copy}, keys.end))};
}

// Each tombstone is looked up in every layer.
std::size_t get_tombstone_budget(const Layers& layers) {
  return std::max<std::size_t>(kExaminedExtentsPerStep / (1 + layers.get_all().size()), 1);
}

}  // namespace

Status ContentIndex::take_status() {
  Status key_status = key_table_.take_status();
  Status extent_status = extent_table_.take_status();
  return extent_status ? key_status : extent_status;
}

void ContentIndex::set_read_mode(ReadMode mode) {
  extent_table_.set_read_mode(mode);
  key_table_.set_read_mode(mode);
}

std::vector<Table::Miss> ContentIndex::take_misses() {
  std::vector<Table::Miss> misses;
  extent_table_.take_misses(misses);
  key_table_.take_misses(misses);
  return misses;
}

void ContentIndex::prefetch_operation(const ContentSummary& copy, const Layers& layers, const Operation& operation,
                                      Sequence stamp) {
  if (is_key_operation(operation)) {
    const IndexKey live_key(KeyKind::live_key, {copy.id}, operation.key);
    const bool is_live = !key_table_.is_buffered(live_key) && find_live_entry(live_key);
    if (!is_live && copy.deleted_key_count > 0)
      key_table_.find_value(IndexKey(KeyKind::deleted_key, {copy.id}, operation.key));
    if (key_table_.take_status() && !layers.is_empty() && !is_reserved_key(operation.key)) {
      const Sequence head_stamp = find_key_version(copy, operation.key).value_or(Change{stamp}).sequence;
      if (const Layer* layer = layers.find_layer(std::min(stamp, head_stamp), std::max(stamp, head_stamp)))
        find_key_version(layer->content, operation.key);
      std::ignore = key_table_.take_status();
    }
    return;
  }
  const Extent extent = make_extent(operation, stamp, 0);
  const std::size_t allowance = extent.is_local() ? DeferredPunches::get_write_allowance(extent.range.length) : 0;
  layers.load_extents(extents_, copy.id, extent, DeferredPunches::kFirstStepExtents + allowance);
  std::ignore = extent_table_.take_status();
}

void ContentIndex::prefetch_changes(const ContentSummary& copy, const Layers& layers, std::span<const Change> changes) {
  const std::vector<bool> is_new = find_new_keys(copy, changes);
  if (!key_table_.take_status()) return;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    if (!is_new[index]) prefetch_operation(copy, layers, changes[index].operation, changes[index].sequence);
  }
}

void ContentIndex::prefetch_tombstones(const ContentSummary& copy, const Layers& layers, Sequence horizon) {
  Sequence next_stamp = 0;
  const std::size_t budget = get_tombstone_budget(layers);
  for (const std::string& queue_key : list_queued_tombstones(copy, horizon, budget, next_stamp)) {
    const QueuedTombstone tombstone = decode_tombstone(queue_key);
    std::ignore = take_status();
    if (tombstone.is_key) {
      key_table_.find_value(IndexKey(KeyKind::deleted_key, {copy.id}, tombstone.key));
      is_key_in_layers(layers, tombstone.key);
    } else {
      extents_.load_extents(copy.id, tombstone.range, budget);
      is_range_in_layers(layers, tombstone.range);
    }
  }
}

void ContentIndex::store_operation(ContentSummary& copy, Layers& layers, DeferredPunches& punches,
                                   const Operation& operation, Sequence stamp, Position data_position,
                                   std::span<const std::uint32_t>& checksums) {
  copy.highest_stamp = std::max(copy.highest_stamp, stamp);
  if (is_key_operation(operation)) return store_head_key(copy, layers, operation, stamp);
  if (operation.type == Operation::Type::punch_extent) queue_tombstone(copy, operation, stamp);
  const Extent extent = make_extent(operation, stamp, data_position);
  if (checksums.empty() || operation.type != Operation::Type::write_extent)
    return copy.add_growth(punches.start_change(extents_, copy.id, layers, extent));
  for (std::uint64_t offset = 0; offset < extent.range.length; offset += kMaxChecksummedSize) {
    Extent part = extent.clip(operation.offset + offset, operation.offset + offset + kMaxChecksummedSize);
    part.checksum = checksums.front();
    checksums = checksums.subspan(1);
    copy.add_growth(punches.start_change(extents_, copy.id, layers, part));
  }
}

void ContentIndex::store_changes(ContentSummary& copy, Layers& layers, DeferredPunches& punches,
                                 std::span<const Change> changes, Position data_position) {
  std::vector<bool> is_new = find_new_keys(copy, changes);
  // The lookups meet the error again if it concerns these keys.
  if (!key_table_.take_status()) is_new.assign(changes.size(), false);
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const auto& [stamp, operation] = changes[index];
    if (is_new[index]) {
      store_head_key(copy, layers, operation, stamp, /*is_new=*/true);
    } else {
      std::span<const std::uint32_t> no_checksums;
      store_operation(copy, layers, punches, operation, stamp, data_position, no_checksums);
    }
    data_position += get_extent_size(operation);
  }
}

bool ContentIndex::can_adopt_keys(const ContentSummary& copy, const KeyRun& keys) {
  const bool is_unused =
      keys.copy == copy.id && key_table_.is_range_unused(get_index_range(KeyKind::live_key, keys)) &&
      (copy.deleted_key_count == 0 || key_table_.is_range_unused(get_index_range(KeyKind::deleted_key, keys)));
  return key_table_.take_status() && is_unused;
}

void ContentIndex::adopt_keys(ContentSummary& copy, KeyRun keys) {
  copy.highest_stamp = std::max(copy.highest_stamp, keys.highest_stamp);
  copy.add_key_bytes(keys.key_bytes);
  values_.invalidate_absent_keys();
  if (!copy.change_intervals.empty() && keys.highest_stamp > copy.change_intervals.front().after) {
    for (auto next = keys.entries->find_lower_bound({}); const auto* entry = next.get_entry(); next.advance()) {
      const std::string_view value = entry->get_value().substr(kStampSize);
      replace_indexed_key(key_table_, copy.change_intervals, get_key_text(entry->key, 1), std::nullopt,
                          KeyVersion{KeyKind::live_key, get_stamp(entry->get_value()), value.size()}, value);
    }
  }
  const KeyRange range = get_index_range(KeyKind::live_key, keys);
  key_table_.adopt_entries(range, std::move(keys.entries));
}

// The keys of a transfer are sorted and nearly all new, so one seek replaces a lookup of each.
std::vector<bool> ContentIndex::find_new_keys(const ContentSummary& copy, std::span<const Change> changes) {
  std::vector<bool> is_new(changes.size());
  const auto get_key = [&](std::size_t index) { return std::string_view(changes[index].operation.key); };
  std::size_t count = 0;
  while (count < changes.size() && is_key_operation(changes[count].operation) &&
         (count == 0 || get_key(count - 1) < get_key(count)))
    ++count;
  if (count < kMinJoinedKeys) return is_new;
  std::fill_n(is_new.begin(), count, true);
  for (const KeyKind kind : {KeyKind::live_key, KeyKind::deleted_key}) {
    if (kind == KeyKind::deleted_key && copy.deleted_key_count == 0) break;
    Table::Cursor cursor(key_table_, IndexKey(kind, {copy.id}, get_key(0)),
                         IndexKey(kind, {copy.id}, std::string(get_key(count - 1)) + '\0'));
    // Where the copy has more keys than the changes, the cursor falls behind, and the rest is looked up.
    for (std::size_t index = 0, step_count = 0; index < count && cursor.is_valid(); ++index) {
      while (cursor.is_valid() && get_key_text(cursor.get_key(), 1) < get_key(index) && step_count++ < count)
        cursor.advance();
      if (cursor.is_valid() && get_key_text(cursor.get_key(), 1) <= get_key(index)) is_new[index] = false;
    }
  }
  return is_new;
}

void ContentIndex::store_head_key(ContentSummary& copy, Layers& layers, const Operation& operation, Sequence stamp,
                                  bool is_new) {
  if (!is_new && !layers.is_empty() && !is_reserved_key(operation.key)) {
    if (const std::optional<Change> head = find_key_version(copy, operation.key)) {
      if (Layer* layer = layers.find_layer(std::min(stamp, head->sequence), std::max(stamp, head->sequence)))
        store_layer_key(*layer, head->sequence < stamp ? *head : Change{stamp, operation});
    }
  }
  if (store_key(copy, operation, stamp, is_new) && operation.type == Operation::Type::delete_key)
    queue_tombstone(copy, operation, stamp);
}

bool ContentIndex::store_key(ContentSummary& copy, const Operation& operation, Sequence stamp, bool is_new) {
  copy.highest_stamp = std::max(copy.highest_stamp, stamp);
  const IndexKey live_key(KeyKind::live_key, {copy.id}, operation.key);
  const IndexKey deleted_key(KeyKind::deleted_key, {copy.id}, operation.key);
  // A transaction or a prefetch has usually just looked the key up.
  const std::optional<ValueCache::Value> cached = values_.invalidate_value(live_key);
  const auto cached_view = cached && *cached ? std::optional((*cached)->view()) : std::nullopt;
  const bool may_be_deleted = !is_new && copy.deleted_key_count > 0;
  const bool is_put = operation.type == Operation::Type::put_key;
  std::optional<KeyVersion> old_entry;
  if (const auto value = cached || is_new ? cached_view : key_table_.find_value(live_key)) {
    if (get_stamp(*value) > stamp) return false;
    old_entry = {KeyKind::live_key, get_stamp(*value), value->size() - kStampSize};
    copy.remove_key_bytes(operation.key.size() + value->size() - kStampSize);
    if (!is_put) key_table_.delete_key(live_key);
  } else if (const auto tombstone = may_be_deleted ? key_table_.find_value(deleted_key) : std::nullopt) {
    if (get_stamp(*tombstone) > stamp) return false;
    old_entry = {KeyKind::deleted_key, get_stamp(*tombstone)};
    --copy.deleted_key_count;
    if (is_put) key_table_.delete_key(deleted_key);
  }
  if (is_put) {
    key_table_.put_value(live_key, view_object(stamp), operation.data.view());
    copy.add_key_bytes(get_payload_size(operation));
  } else {
    key_table_.put_value(deleted_key, view_object(stamp));
    ++copy.deleted_key_count;
  }
  const std::string_view new_value = is_put ? operation.data.view() : std::string_view();
  replace_indexed_key(key_table_, copy.change_intervals, operation.key, old_entry,
                      KeyVersion{is_put ? KeyKind::live_key : KeyKind::deleted_key, stamp, new_value.size()},
                      new_value);
  return true;
}

void ContentIndex::remove_layer_key(Layer& layer, const Change& version) {
  const bool is_live = version.operation.type == Operation::Type::put_key;
  const IndexKey key(is_live ? KeyKind::live_key : KeyKind::deleted_key, {layer.content.id}, version.operation.key);
  values_.invalidate_value(key);
  key_table_.delete_key(key);
  if (is_live) {
    layer.content.remove_key_bytes(get_payload_size(version.operation));
  } else {
    --layer.content.deleted_key_count;
  }
}

std::optional<Change> ContentIndex::find_key_version(const ContentSummary& content, std::string_view key) {
  if (content.highest_stamp == 0) return std::nullopt;
  if (const std::optional<Bytes> entry = find_live_entry(IndexKey(KeyKind::live_key, {content.id}, key)))
    return Change{get_stamp(entry->view()), {.key = std::string(key), .data = entry->slice(kStampSize)}};
  if (content.deleted_key_count == 0) return std::nullopt;
  const auto tombstone = key_table_.find_value(IndexKey(KeyKind::deleted_key, {content.id}, key));
  if (!tombstone) return std::nullopt;
  return Change{get_stamp(*tombstone), {Operation::Type::delete_key, std::string(key)}};
}

bool ContentIndex::is_key_in_layers(const Layers& layers, std::string_view key) {
  return !is_reserved_key(key) && std::ranges::any_of(layers.get_all(), [&](const Layer& layer) {
    return find_key_version(layer.content, key).has_value();
  });
}

bool ContentIndex::is_range_in_layers(const Layers& layers, ExtentRange range) {
  return std::ranges::any_of(layers.get_all(), [&](const Layer& layer) {
    return layer.content.highest_stamp != 0 && !extents_.find_extents(layer.content.id, range, 1).empty();
  });
}

void ContentIndex::queue_tombstone(ContentSummary& copy, const Operation& operation, Sequence stamp) {
  const QueuedTombstone tombstone{operation.type == Operation::Type::delete_key,
                                  operation.key,
                                  {operation.object, operation.offset, operation.length}};
  key_table_.put_value(IndexKey(KeyKind::tombstone_queue, {copy.id, stamp}, encode(tombstone).view()), {});
  copy.lowest_queued_stamp = std::min(copy.lowest_queued_stamp, stamp);
}

std::vector<std::string> ContentIndex::list_queued_tombstones(const ContentSummary& copy, Sequence horizon,
                                                              std::size_t max_count, Sequence& next_stamp) {
  std::vector<std::string> queue_keys;
  Table::Cursor cursor(key_table_, IndexKey(KeyKind::tombstone_queue, {copy.id, copy.lowest_queued_stamp}),
                       IndexKey(KeyKind::tombstone_queue, {copy.id + 1}));
  for (;; cursor.advance()) {
    next_stamp = cursor.is_valid() ? get_key_number(cursor.get_key(), 1) : std::numeric_limits<Sequence>::max();
    if (!cursor.is_valid() || next_stamp > horizon || queue_keys.size() == std::min(max_count, kTombstonesPerStep))
      return queue_keys;
    queue_keys.emplace_back(cursor.get_key());
  }
}

// A tombstone that stays leaves the queue. The merge of a deleted layer queues it again.
void ContentIndex::remove_tombstones(ContentSummary& copy, const Layers& layers, Sequence horizon) {
  std::size_t budget = get_tombstone_budget(layers);
  const std::vector<std::string> queue_keys = list_queued_tombstones(copy, horizon, budget, copy.lowest_queued_stamp);
  const auto is_expired = [&](const Extent& extent) {
    return extent.stamp <= horizon &&
           !marks_change_since_snapshot(layers.get_snapshots(), extent.range.object, extent.stamp) &&
           !is_range_in_layers(layers, extent.range);
  };
  for (const std::string& queue_key : queue_keys) {
    const Sequence stamp = get_key_number(queue_key, 1);
    if (budget == 0) {
      copy.lowest_queued_stamp = std::min(copy.lowest_queued_stamp, stamp);
      break;
    }
    key_table_.delete_key(queue_key);
    const QueuedTombstone tombstone = decode_tombstone(queue_key);
    if (!tombstone.is_key) {
      const auto [object, offset, length] = extents_.remove_tombstones(copy.id, tombstone.range, is_expired, budget);
      if (length > 0) queue_tombstone(copy, {Operation::Type::punch_extent, {}, object, offset, length}, stamp);
      continue;
    }
    const IndexKey key(KeyKind::deleted_key, {copy.id}, tombstone.key);
    const std::optional<Sequence> key_stamp = key_table_.find_value(key).transform(get_stamp);
    if (!key_stamp || *key_stamp > horizon || is_key_in_layers(layers, tombstone.key)) continue;
    key_table_.delete_key(key);
    --copy.deleted_key_count;
    replace_indexed_key(key_table_, copy.change_intervals, tombstone.key, KeyVersion{KeyKind::deleted_key, *key_stamp},
                        std::nullopt, {});
  }
}

std::optional<Bytes> ContentIndex::find_live_entry(std::string_view live_key) {
  if (const auto* cached = values_.find_value(live_key)) return *cached;
  std::optional<Bytes> result;
  if (const auto value = key_table_.find_value(live_key)) result = Bytes::copy_from(*value);
  if (!key_table_.has_error()) values_.store_value(live_key, result);
  return result;
}

Result<std::optional<Bytes>> ContentIndex::get_value(CopyId copy, std::string_view key) {
  std::optional<Bytes> result = find_live_entry(IndexKey(KeyKind::live_key, {copy}, key));
  if (result) result->remove_prefix(kStampSize);
  return make_result(take_status(), std::move(result));
}

Result<std::optional<Bytes>> ContentIndex::get_snapshot_value(const ContentSummary& copy, const Layers& layers,
                                                              ContentView view, std::string_view key) {
  if (is_reserved_key(key)) return std::nullopt;
  const Sequence snapshot = view.snapshot;
  std::optional<Change> version = view.is_key_replaced ? std::nullopt : find_key_version(copy, key);
  if (view.is_key_replaced || (version && version->sequence > snapshot)) {
    version.reset();
    for (const Layer& layer : layers.get_all() | std::views::reverse) {
      if (version && version->sequence > layer.snapshot) break;
      std::optional<Change> found = layer.snapshot <= snapshot ? find_key_version(layer.content, key) : std::nullopt;
      if (found && (!version || found->sequence > version->sequence)) version = std::move(found);
    }
  }
  const bool is_live = version && version->operation.type == Operation::Type::put_key;
  return make_result(take_status(), is_live ? std::optional(std::move(version->operation.data)) : std::nullopt);
}

Result<std::vector<KeyValue>> ContentIndex::scan_keys(CopyId copy, std::string_view start, std::string_view end,
                                                      std::size_t max_count) {
  std::vector<KeyValue> result;
  if (max_count == 0) return result;
  for (Table::Cursor cursor(key_table_, IndexKey(KeyKind::live_key, {copy}, start),
                            IndexKey(KeyKind::live_key, {copy}, end));
       cursor.is_valid(); cursor.advance()) {
    result.push_back(
        {std::string(get_key_text(cursor.get_key(), 1)), Bytes::copy_from(cursor.get_value().substr(kStampSize))});
    if (result.size() == max_count) break;
  }
  return make_result(take_status(), std::move(result));
}

Result<std::vector<ExtentRange>> ContentIndex::list_extents(CopyId copy, const DeferredPunches& punches,
                                                            ExtentRange range, std::size_t max_count) {
  std::vector<ExtentRange> result;
  const auto add_part = [&](const Extent& part) {
    if (!result.empty() && result.back().offset + result.back().length == part.range.offset) {
      result.back().length += part.range.length;
      return true;
    }
    if (result.size() == max_count) return false;
    result.push_back(part.range);
    return true;
  };
  ExtentOverlay overlay = punches.select_range(range);
  std::size_t budget = range.length > kMaxCompleteListingLength ? kMaxListedExtents : SIZE_MAX;
  bool should_continue = true;
  visit_extents(extent_table_, &extents_.get_cache(), copy, range, [&](const Extent& extent) {
    if (budget-- == 0) {
      if (overlay.visit_hole(extent.range.offset, add_part)) result.push_back({range.object, extent.range.offset, 0});
      should_continue = false;
    } else {
      should_continue = overlay.visit_through(extent, add_part);
    }
    return should_continue;
  });
  if (should_continue) overlay.visit_hole(kMaxObjectSize, add_part);
  return make_result(take_status(), std::move(result));
}

}  // namespace fhv::store
