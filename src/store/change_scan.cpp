#include "store/change_scan.h"

#include <list>
#include <ranges>

#include "base/try.h"

namespace fhv::store {
namespace {

// Bounds one call's time on the event loop, in units of about 50 ns.
constexpr std::int64_t kScanBudget = 16384;
// What the scan of a layer may take once the others have used that up.
constexpr std::int64_t kMinLayerBudget = 256;
// The cost of an index entry, and of each KiB of its value.
constexpr std::int64_t kEntryCost = 4;
// Small values share buffers of this size.
constexpr std::size_t kValueBufferSize = 16 * kKiB;
// An entry that is selected through the filter needs a second lookup.
constexpr std::int64_t kVerifiedEntryCost = 8 * kEntryCost;

// A flattened range does not show when an extent was offloaded.
Extent select_stamps(Extent extent, const ChangeRange& range) {
  if (range.is_flattened && extent.is_remote()) extent.offload_stamp = extent.stamp;
  return extent;
}

// Visits a range's changes in address order, within the budget. The consumer has:
//   std::int64_t kExtentCost             of a selected extent;
//   std::uint64_t get_remaining_bytes()  0 stops the scan;
//   void add_key(Sequence, std::string_view key, std::optional<std::string_view> value);
//   void add_extent(const Extent&)       for each extent. A local one has at most get_remaining_bytes();
//   bool keeps_checksums()               optional. If true, an extent with a checksum may have more, and stays whole.
template <typename Consumer>
class ChangeScan {
 public:
  ChangeScan(ContentIndex& index, const ContentSummary& copy, const ChangeRange& range, Consumer& consumer,
             std::int64_t budget = kScanBudget)
      : index_(index), copy_(copy), range_(range), consumer_(consumer), budget_(budget) {
    if (range.after > 0) filter_ = {copy.id, range.after};
  }

  // Returns the address at which the scan stopped.
  Result<Address> run() {
    std::optional<Address> next;
    if (range_.start < range_.end && range_.after < std::min(range_.through, copy_.highest_stamp)) {
      if (range_.start.space == Address::Space::keys) {
        // The change index has no reserved key.
        const auto intervals = range_.is_flattened
                                   ? select_change_intervals(copy_.change_intervals, range_.after, range_.through)
                                   : std::nullopt;
        next = intervals ? scan_indexed_keys(*intervals) : scan_keys();
      }
      if (!next && range_.end.space != Address::Space::keys) next = scan_extents();
    }
    return make_result(index_.take_status(), next.value_or(range_.end));
  }

  std::int64_t get_remaining_budget() const { return budget_; }

 private:
  bool is_selected(Sequence stamp) const { return stamp > range_.after && stamp <= range_.through; }
  bool is_exhausted() const { return budget_ <= 0 || consumer_.get_remaining_bytes() == 0; }

  bool is_divisible(const Extent& extent) const {
    if constexpr (requires { consumer_.keeps_checksums(); }) {
      if (extent.checksum != 0 && consumer_.keeps_checksums()) return false;
    }
    return extent.is_local();
  }

  void charge_entry(Sequence stamp, std::size_t value_size) {
    budget_ -= (filter_ && stamp > filter_->after ? kVerifiedEntryCost : kEntryCost) +
               kEntryCost * static_cast<std::int64_t>(value_size / kKiB);
  }

  IndexKey make_end_key(KeyKind kind, CopyId id) const {
    return range_.end.space == Address::Space::keys ? IndexKey(kind, {id}, range_.end.key) : IndexKey(kind, {id + 1});
  }

  Table::Cursor open_key_cursor(KeyKind kind) {
    return {index_.get_key_table(), IndexKey(kind, {copy_.id}, range_.start.key), make_end_key(kind, copy_.id),
            filter_};
  }

  void offer_key(const Table::Cursor& cursor) {
    const std::string_view value = cursor.get_value();
    if (!is_selected(get_stamp(value))) return;
    const bool is_live = static_cast<KeyKind>(cursor.get_key().front()) == KeyKind::live_key;
    consumer_.add_key(get_stamp(value), get_key_text(cursor.get_key(), 1),
                      is_live ? std::optional(value.substr(kStampSize)) : std::nullopt);
  }

  // No key is in two of the cursors.
  std::optional<Address> scan_indexed_keys(std::span<const ChangeInterval> intervals) {
    std::list<Table::Cursor> cursors;
    for (const ChangeInterval& interval : intervals) {
      if (interval.byte_count == 0) continue;
      for (const KeyKind kind : {KeyKind::live_key, KeyKind::deleted_key}) {
        cursors.emplace_back(index_.get_key_table(), IndexKey(kind, {interval.id}, range_.start.key),
                             make_end_key(kind, interval.id));
        if (!cursors.back().is_valid()) cursors.pop_back();
      }
    }
    const auto get_text = [](const Table::Cursor& cursor) { return get_key_text(cursor.get_key(), 1); };
    for (bool has_advanced = false; !cursors.empty(); has_advanced = true) {
      const auto cursor = std::ranges::min_element(cursors, {}, get_text);
      if (has_advanced && is_exhausted()) return Address{.key = std::string(get_text(*cursor))};
      offer_key(*cursor);
      budget_ -= static_cast<std::int64_t>(cursors.size() / 4 + kEntryCost * (1 + cursor->get_value().size() / kKiB));
      cursor->advance();
      if (!cursor->is_valid()) cursors.erase(cursor);
    }
    return std::nullopt;
  }

  std::optional<Address> scan_keys() {
    Table::Cursor live = open_key_cursor(KeyKind::live_key);
    Table::Cursor deleted = open_key_cursor(KeyKind::deleted_key);
    std::string last_key;
    bool has_advanced = false;
    while (live.is_valid() || deleted.is_valid()) {
      const bool is_live =
          !deleted.is_valid() || (live.is_valid() && live.get_key().substr(1) < deleted.get_key().substr(1));
      Table::Cursor& cursor = is_live ? live : deleted;
      const std::string_view key = get_key_text(cursor.get_key(), 1);
      // Through the filter, one key can be in both cursors, and the scan must not stop between the two.
      if (has_advanced && is_exhausted() && key != last_key) return Address{.key = std::string(key)};
      offer_key(cursor);
      charge_entry(get_stamp(cursor.get_value()), cursor.get_value().size());
      if (is_exhausted()) last_key = key;
      has_advanced = true;
      cursor.advance();
    }
    return std::nullopt;
  }

  static Address make_address(ByteAddress address) {
    return {Address::Space::extents, {}, address.object, address.offset};
  }

  PageCursor open_page_cursor(ByteAddress start, std::optional<StampFilter> filter) {
    return {index_.get_extent_table(), &index_.get_extent_index().get_cache(), copy_.id, start, filter};
  }

  std::optional<Address> scan_extents() {
    Address first = std::max(range_.start, make_address({}));
    const Address last = std::min(range_.end, make_address(kAddressLimit));
    if (first >= last) return std::nullopt;
    const ByteAddress start{first.object, first.offset}, end{last.object, last.offset};
    ByteAddress next = start;
    if (is_exhausted()) return first;
    for (PageCursor cursor = open_page_cursor(start, filter_);; cursor.advance()) {
      if (!cursor.is_valid()) return std::nullopt;
      budget_ -= filter_ && !cursor.get_extents().empty() ? kVerifiedEntryCost : kEntryCost;
      if (auto stop = visit_page(cursor.get_extents(), start, end)) return stop;
      next = cursor.get_end();
      if (next >= end || is_exhausted()) break;
    }
    // Through the filter, `next` can be the end of an outdated page, and lie within one that was not visited.
    if (filter_) {
      const PageCursor cursor = open_page_cursor(next, std::nullopt);
      if (cursor.is_valid()) {
        if (auto stop = visit_page(cursor.get_extents(), start, std::min(next, end))) return stop;
      }
    }
    return next < end ? std::optional(make_address(next)) : std::nullopt;
  }

  // Offers the parts of `extents` in [start, end). Returns the first address that the consumer did not accept, if any.
  std::optional<Address> visit_page(std::span<const Extent> extents, ByteAddress start, ByteAddress end) {
    for (const Extent& extent : extents.subspan(find_extent_slot(extents, start))) {
      if (extent.get_start_address() >= end) break;
      if (auto stop = visit_extent(extent, start, end)) return stop;
    }
    return std::nullopt;
  }

  std::optional<Address> visit_extent(Extent extent, ByteAddress start, ByteAddress end) {
    extent = select_stamps(extent, range_);
    if (!is_selected(extent.stamp) && !is_selected(extent.get_change_stamp())) return std::nullopt;
    budget_ -= Consumer::kExtentCost;
    const std::uint64_t object = extent.range.object;
    extent = extent.clip(object == start.object ? start.offset : 0, object == end.object ? end.offset : kMaxObjectSize);
    while (extent.range.length > 0) {
      const std::uint64_t remaining = consumer_.get_remaining_bytes();
      if (remaining == 0) return Address{Address::Space::extents, {}, object, extent.range.offset};
      const std::uint64_t length =
          is_divisible(extent) ? std::min(extent.range.length, remaining) : extent.range.length;
      consumer_.add_extent(extent.clip(0, extent.range.offset + length));
      extent = extent.clip(extent.range.offset + length, kMaxObjectSize);
    }
    return std::nullopt;
  }

  ContentIndex& index_;
  const ContentSummary& copy_;
  const ChangeRange& range_;
  Consumer& consumer_;
  std::optional<StampFilter> filter_;
  std::int64_t budget_;
};

struct PlanBuilder {
  static constexpr std::int64_t kExtentCost = kEntryCost;
  std::uint64_t remaining_bytes = 0;
  ChangePlan plan;
  Status status;
  Bytes value_buffer;  // Its unused part.

  std::uint64_t get_remaining_bytes() const { return remaining_bytes; }

  void add_key(Sequence stamp, std::string_view key, std::optional<std::string_view> value) {
    const auto type = value ? Operation::Type::put_key : Operation::Type::delete_key;
    const Change& change = plan.batch.changes.emplace_back(
        stamp, Operation{.type = type, .key = std::string(key), .data = copy_value(value.value_or(""))});
    remaining_bytes -= std::min<std::uint64_t>(remaining_bytes, get_payload_size(change.operation));
  }

  Bytes copy_value(std::string_view value) {
    if (value.size() > kValueBufferSize / 8) return Bytes::copy_from(value);
    if (value.size() > value_buffer.size()) value_buffer = Bytes::allocate(kValueBufferSize);
    Bytes copy = value_buffer.slice(0, value.size());
    std::ranges::copy(value, copy.mutable_data());
    value_buffer = value_buffer.slice(value.size());
    return copy;
  }

  void list_extent(const Extent& extent) {
    if (extent.is_remote()) {
      plan.batch.changes.push_back(
          {extent.offload_stamp, make_remote_operation(extent.get_remote_extent(), extent.stamp)});
      return;
    }
    const auto& [object, offset, length] = extent.range;
    const auto type = extent.is_allocated() ? Operation::Type::write_extent : Operation::Type::punch_extent;
    plan.batch.changes.push_back(
        {extent.stamp,
         {.type = type, .object = object, .offset = offset, .length = length, .checksum = extent.checksum}});
  }

  void add_extent(const Extent& extent) {
    list_extent(extent);
    if (!extent.is_local()) return;
    const std::uint64_t length = extent.range.length;
    if (!extent.has_data()) status = make_lost_extent_error(extent.range);
    if (extent.has_parent()) {
      plan.parts.push_back(extent);
      plan.part_indexes.push_back(plan.batch.changes.size() - 1);
    }
    plan.pieces.push_back({{extent.position, length}, plan.extent_bytes});
    plan.extent_bytes += length;
    remaining_bytes -= length;
  }
};

// Plans no read, so an extent of any length is listed whole.
struct ListBuilder : PlanBuilder {
  std::uint64_t get_remaining_bytes() const { return remaining_bytes == 0 ? 0 : kMaxObjectSize; }
  void add_extent(const Extent& extent) { list_extent(extent); }
};

struct VersionCollector : PlanBuilder {
  bool counts_extents = false;
  std::vector<Extent> extents;

  std::uint64_t get_remaining_bytes() const {
    return counts_extents || remaining_bytes == 0 ? remaining_bytes : kMaxObjectSize;
  }
  void add_extent(const Extent& extent) {
    extents.push_back(extent);
    if (counts_extents && extent.is_local()) remaining_bytes -= extent.range.length;
  }
};

struct ChunkBuilder {
  static constexpr std::int64_t kExtentCost = 1;
  std::uint64_t chunk_bytes = 0;
  std::size_t max_count = 0;
  std::vector<ChangeChunk> chunks{1};
  std::size_t key_count = 0;  // Of the last chunk.

  bool keeps_checksums() const { return chunk_bytes >= 4 * kMaxChecksummedSize; }
  bool is_chunk_full() const {
    return chunks.back().byte_count >= chunk_bytes || key_count >= kMaxScannedChunkKeyCount;
  }

  std::uint64_t get_remaining_bytes() const {
    if (!is_chunk_full()) return chunk_bytes - chunks.back().byte_count;
    return chunks.size() < max_count ? chunk_bytes : 0;
  }

  void add_key(Sequence, std::string_view key, std::optional<std::string_view> value) {
    if (is_chunk_full()) start_chunk({.key = std::string(key)});
    chunks.back().byte_count += key.size() + value.value_or("").size();
    ++key_count;
  }

  void add_extent(const Extent& extent) {
    if (is_chunk_full()) {
      start_chunk({Address::Space::extents, {}, extent.range.object, extent.range.offset});
    }
    if (extent.is_local()) chunks.back().byte_count += extent.range.length;
  }

  void start_chunk(Address start) {
    chunks.back().end = std::move(start);
    chunks.emplace_back();
    key_count = 0;
  }
};

struct LayeredBatch {
  Versions versions;
  Address next;
};

// Scans the head and then each layer, up to where the earlier ones stopped. Each supplies at most `max_bytes`.
Result<LayeredBatch> scan_layers(ContentIndex& index, const ContentSummary& copy, const Layers& layers,
                                 ChangeRange range, std::uint64_t max_bytes, bool counts_extents) {
  std::vector<LayerVersions> sources;
  std::int64_t total_budget = kScanBudget;
  const auto scan_source = [&](Sequence snapshot, const ContentSummary& content) -> Status {
    const std::int64_t granted = std::max(total_budget / 2, kMinLayerBudget);
    std::int64_t budget = granted;
    FHV_TRY_VALUE(return, next,
                        collect_versions(index, content, range, max_bytes, counts_extents, budget,
                                         sources.emplace_back(snapshot).versions));
    total_budget -= granted - budget;
    range.end = std::move(next);
    return {};
  };
  FHV_TRY(return, scan_source(kHead, copy));
  Sequence newest_snapshot = layers.get_snapshots().empty() ? Sequence{} : layers.get_snapshots().back();
  if (range.is_flattened) newest_snapshot = range.through == kHead ? Sequence{} : range.through;
  for (const Layer& layer : layers.get_all() | std::views::reverse) {
    if (layer.snapshot <= newest_snapshot && layer.content.highest_stamp > range.after)
      FHV_TRY(return, scan_source(layer.snapshot, layer.content));
  }
  for (LayerVersions& source : sources) source.versions.clip(range.end);
  if (!range.is_flattened) return LayeredBatch{combine_layers(std::move(sources), layers.get_snapshots()), range.end};
  Versions versions = flatten_layers(std::move(sources));
  if (range.after == 0) {
    std::erase_if(versions.keys,
                  [](const Change& change) { return change.operation.type == Operation::Type::delete_key; });
    std::erase_if(versions.extents, [](const Extent& extent) { return !extent.is_allocated(); });
  }
  return LayeredBatch{std::move(versions), range.end};
}

// Passes about builder.remaining_bytes of `range` to a PlanBuilder or a ListBuilder, and returns where it stopped.
template <typename Builder>
Result<Address> build_plan(ContentIndex& index, const ContentSummary& copy, const Layers& layers,
                           const ChangeRange& range, Builder& builder) {
  if (layers.is_empty() && !range.is_flattened) return ChangeScan(index, copy, range, builder).run();
  constexpr bool kCountsExtents = !std::is_same_v<Builder, ListBuilder>;
  const std::uint64_t max_bytes = std::exchange(builder.remaining_bytes, kMaxObjectSize);
  FHV_TRY_VALUE(return, batch, scan_layers(index, copy, layers, range, max_bytes, kCountsExtents));
  Address next = split_versions(batch.versions, batch.next, max_bytes, SIZE_MAX, 1).front().end;
  if (!kCountsExtents && next.space != Address::Space::keys) next = batch.next;
  batch.versions.clip(next);
  builder.plan.batch.changes = std::move(batch.versions.keys);
  for (const Extent& extent : batch.versions.extents) builder.add_extent(extent);
  return next;
}

}  // namespace

void ChangePlan::select_pieces(const ExtentFilter& filter) {
  const std::vector<ReadPiece> all_pieces = std::exchange(pieces, {});
  extent_bytes = 0;
  for (auto piece = all_pieces.begin(); const Change& change : batch.changes) {
    if (change.operation.type != Operation::Type::write_extent) continue;
    const StreamRange range = (piece++)->range;
    if (!filter(change)) continue;
    pieces.push_back({range, extent_bytes});
    extent_bytes += range.length;
  }
}

Result<Address> collect_versions(ContentIndex& index, const ContentSummary& content, const ChangeRange& range,
                                 std::uint64_t max_bytes, bool counts_extents, std::int64_t& budget,
                                 Versions& versions) {
  VersionCollector collector{{.remaining_bytes = max_bytes}, counts_extents};
  ChangeScan scan(index, content, range, collector, budget);
  Result<Address> next = scan.run();
  budget = scan.get_remaining_budget();
  versions = {std::move(collector.plan.batch.changes), std::move(collector.extents)};
  return next;
}

Result<ChangePlan> plan_changes(ContentIndex& index, const ContentSummary& copy, const Layers& layers,
                                const ChangeRange& range, std::size_t max_bytes) {
  PlanBuilder builder{.remaining_bytes = std::clamp<std::size_t>(max_bytes, 1, kMaxMutationSize)};
  Result<Address> next = build_plan(index, copy, layers, range, builder);
  if (!next) return std::unexpected(next.error());
  builder.plan.batch.next = std::move(*next);
  return make_result(builder.status, std::move(builder.plan));
}

Result<ChangeBatch> list_changes(ContentIndex& index, const ContentSummary& copy, const Layers& layers,
                                 const ChangeRange& range, std::size_t max_bytes) {
  ListBuilder builder{{.remaining_bytes = std::max<std::size_t>(max_bytes, 1)}};
  Result<Address> next = build_plan(index, copy, layers, range, builder);
  if (!next) return std::unexpected(next.error());
  return ChangeBatch{std::move(builder.plan.batch.changes), std::move(*next)};
}

Result<std::vector<ChangeChunk>> split_changes(ContentIndex& index, const ContentSummary& copy, const Layers& layers,
                                               const ChangeRange& range, std::size_t chunk_bytes,
                                               std::size_t max_count) {
  ChunkBuilder builder{.chunk_bytes = std::max<std::size_t>(chunk_bytes, 1), .max_count = max_count};
  if (!layers.is_empty() || range.is_flattened) {
    const std::uint64_t max_bytes = std::min(builder.chunk_bytes, kMaxObjectSize / max_count) * max_count;
    FHV_TRY_VALUE(return, batch, scan_layers(index, copy, layers, range, max_bytes, /*counts_extents=*/true));
    return split_versions(batch.versions, batch.next, builder.chunk_bytes, kMaxScannedChunkKeyCount, max_count);
  }
  Result<Address> next = ChangeScan(index, copy, range, builder).run();
  if (!next) return std::unexpected(next.error());
  builder.chunks.back().end = std::move(*next);
  return std::move(builder.chunks);
}

std::unexpected<Error> make_lost_extent_error(const ExtentRange& range) {
  return make_error(ErrorCode::corrupt, "the {} bytes at offset {} of object {} failed their checksum earlier",
                    range.length, range.offset, range.object);
}

}  // namespace fhv::store
