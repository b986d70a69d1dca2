#include "store/extent_index.h"

namespace fhv::store {
namespace {

// A seek steps over deleted entries until they are compacted. An extent that replaces many is therefore stored in
// parts, each of which reuses the key of a replaced entry.
constexpr std::size_t kMaxConsecutiveDeletions = 64;

struct ExtentValue {
  Sequence stamp;
  std::uint64_t length;
  Position position;
};

// An entry is keyed by its end, so that one forward seek finds the extent that contains an offset.
IndexKey make_key(CopyId copy, const Extent& extent) {
  return {KeyKind::extent, {copy, extent.range.object, extent.get_end()}};
}

}  // namespace

Extent Extent::clip(std::uint64_t start, std::uint64_t end) const {
  start = std::clamp(start, range.offset, get_end());
  end = std::clamp(end, start, get_end());
  return {{range.object, start, end - start}, stamp, has_data() ? position + (start - range.offset) : position};
}

ExtentCursor::ExtentCursor(Table& table, CopyId copy, std::uint64_t object, std::uint64_t offset,
                           std::uint64_t last_object, std::optional<StampFilter> filter)
    : cursor_(table, IndexKey(KeyKind::extent, {copy, object, std::min(offset, kMaxObjectSize) + 1}),
              IndexKey(KeyKind::extent, {copy, last_object, kMaxObjectSize + 1}), filter) {}

Extent ExtentCursor::get_extent() const {
  ExtentValue value{};
  std::memcpy(&value, cursor_.get_value().data(), sizeof value);
  const std::string_view key = cursor_.get_key();
  return {{get_key_number(key, 1), get_key_number(key, 2) - value.length, value.length}, value.stamp, value.position};
}

std::int64_t ExtentIndex::store_extent(CopyId copy, const Extent& extent) {
  std::int64_t growth = 0;
  std::uint64_t stored_end = extent.range.offset;
  std::size_t deletion_count = 0;
  const auto store_up_to = [&](std::uint64_t end) {
    const Extent part = extent.clip(stored_end, end);
    add_extent(copy, part);
    if (part.is_allocated()) growth += part.range.length;
    stored_end = end;
    deletion_count = 0;
  };
  for (const Extent& existing : find_extents(copy, extent.range)) {
    if (existing.stamp > extent.stamp) {
      store_up_to(existing.range.offset);
      stored_end = existing.get_end();
      continue;
    }
    const Extent removed = cut_extent(copy, existing, extent.range.offset, extent.get_end());
    if (removed.is_allocated()) growth -= removed.range.length;
    if (existing.get_end() >= extent.get_end()) continue;
    if (++deletion_count > kMaxConsecutiveDeletions) {
      store_up_to(existing.get_end());
    } else {
      table_.delete_key(make_key(copy, existing));
    }
  }
  store_up_to(extent.get_end());
  return growth;
}

void ExtentIndex::relocate_extent(CopyId copy, const Extent& source, Position target) {
  for (const Extent& existing : find_extents(copy, source.range)) {
    const bool is_same_data = existing.position - existing.range.offset == source.position - source.range.offset;
    if (!existing.has_data() || !is_same_data) continue;
    const Extent removed = cut_extent(copy, existing, source.range.offset, source.get_end());
    add_extent(copy, Extent{source.range, existing.stamp, target}.clip(removed.range.offset, removed.get_end()));
  }
}

void ExtentIndex::remove_tombstones(CopyId copy, ExtentRange range, Sequence horizon) {
  for (const Extent& extent : find_extents(copy, range)) {
    if (!extent.is_allocated() && extent.stamp <= horizon) table_.delete_key(make_key(copy, extent));
  }
}

ExtentList ExtentIndex::find_extents(CopyId copy, ExtentRange range) {
  ExtentList extents;
  visit_extents(table_, copy, range, [&](const Extent& extent) {
    extents.push_back(extent);
    return true;
  });
  return extents;
}

void ExtentIndex::put_entry(CopyId copy, const Extent& extent) {
  if (extent.range.length == 0) return;
  table_.put_value(make_key(copy, extent),
                   view_object(ExtentValue{extent.stamp, extent.range.length, extent.position}));
}

void ExtentIndex::add_extent(CopyId copy, const Extent& extent) {
  put_entry(copy, extent);
  if (extent.has_data()) usage_.add_live_data(extent.position, {copy, extent.range});
}

Extent ExtentIndex::cut_extent(CopyId copy, const Extent& existing, std::uint64_t start, std::uint64_t end) {
  put_entry(copy, existing.clip(0, start));
  put_entry(copy, existing.clip(end, kMaxObjectSize));
  const Extent removed = existing.clip(start, end);
  if (removed.has_data()) usage_.remove_live_data({removed.position, removed.range.length});
  return removed;
}

}  // namespace fhv::store
