#include "store/layers.h"

#include <ranges>

namespace fhv::store {
namespace {

// Passing an extent through this many layers costs as much as reading it.
constexpr std::size_t kLayersPerExtentCost = 8;

Extent intersect_extents(const Extent& extent, const Extent& other) {
  return extent.clip(other.range.offset, other.get_end());
}

// Returns the one with the lower stamp, clipped to the other.
Extent select_older_part(const Extent& first, const Extent& second) {
  return first.stamp < second.stamp ? intersect_extents(first, second) : intersect_extents(second, first);
}

// Joins `extent` to the last of `extents` if it continues that. A checksum describes only its own extent.
void append_extent(std::vector<Extent>& extents, const Extent& extent) {
  if (!extents.empty()) {
    Extent& last = extents.back();
    if (last.get_end_address() == extent.get_start_address() && last.stamp == extent.stamp &&
        last.offload_stamp == extent.offload_stamp && last.checksum == 0 && extent.checksum == 0 &&
        last.shares_parent(extent) && last.position + (last.has_data() ? last.range.length : 0) == extent.position) {
      last.range.length += extent.range.length;
      return;
    }
  }
  extents.push_back(extent);
}

// Keeps the first `max_count` of `extents`. If there were more, `range` then ends with those.
void truncate_extents(ExtentList& extents, ExtentRange& range, std::size_t max_count) {
  if (extents.size() <= max_count) return;
  extents.resize(max_count);
  range.length = extents.back().get_end() - range.offset;
}

ExtentList find_clipped_extents(ExtentIndex& index, CopyId copy, ExtentRange& range, std::size_t max_count) {
  ExtentList extents = index.find_extents(copy, range, max_count + 1);
  for (Extent& extent : extents) extent = intersect_extents(extent, {range});
  truncate_extents(extents, range, max_count);
  return extents;
}

std::uint64_t sum_lengths(const ExtentList& extents, ExtentRange range, Sequence after) {
  std::uint64_t length = 0;
  for (const Extent& extent : extents) {
    if (extent.range.offset >= range.offset + range.length) break;
    if (extent.stamp > after) length += intersect_extents(extent, {range}).range.length;
  }
  return length;
}

}  // namespace

void Layers::index_layers() {
  snapshots_.clear();
  layer_indexes_.clear();
  for (std::size_t index = 0; index < layers_.size(); ++index) {
    if (layers_[index].is_deleted) continue;
    snapshots_.push_back(layers_[index].snapshot);
    layer_indexes_.push_back(index);
  }
}

std::size_t Layers::find_deleted_index() const {
  std::size_t index = layers_.size() - 1;
  while (!layers_[index].is_deleted) --index;
  return index;
}

void Layers::remove_deleted_layer() {
  layers_.erase(layers_.begin() + static_cast<std::ptrdiff_t>(find_deleted_index()));
  index_layers();
}

void Layers::change_snapshots(const std::vector<Sequence>& snapshots, const std::function<CopyId()>& allocate_id) {
  for (Layer& layer : layers_) layer.is_deleted |= !std::ranges::binary_search(snapshots, layer.snapshot);
  for (const Sequence snapshot : snapshots) {
    if (std::ranges::binary_search(snapshots_, snapshot)) continue;
    layers_.insert(std::ranges::upper_bound(layers_, snapshot, {}, &Layer::snapshot), {snapshot, {allocate_id()}});
  }
  index_layers();
}

const Layer* Layers::find_layer(Sequence stamp, Sequence newer_stamp) const {
  if (snapshots_.empty() || stamp > snapshots_.back()) return nullptr;
  const auto found = std::ranges::lower_bound(snapshots_, stamp);
  return *found < newer_stamp ? &layers_[layer_indexes_[found - snapshots_.begin()]] : nullptr;
}

ByteGrowth Layers::store_prefix(ExtentIndex& index, CopyId head, Extent& remainder, std::size_t& budget) {
  if (snapshots_.empty()) return index.store_prefix(head, remainder, budget);
  Extent extent = remainder;
  // A merged change can lie below one extent of the head, and above many of its own layer.
  if (const Layer* layer = find_layer(extent.stamp)) extent = limit_extent(index, layer->content.id, extent, budget);
  const ExtentList covered = index.find_extents(head, extent.range, budget);
  if (covered.size() == budget) extent = extent.clip(0, covered.back().get_end());
  budget -= extent.range.length < remainder.range.length ? budget : covered.size();
  remainder = remainder.clip(extent.get_end(), kMaxObjectSize);

  const ByteGrowth growth = index.store_extent(head, extent);
  for (const Extent& existing : covered) {
    const Extent older = select_older_part(existing, extent);
    if (Layer* layer = find_layer(older.stamp, std::max(existing.stamp, extent.stamp)))
      store_layer_extent(index, *layer, older);
  }
  return growth;
}

void Layers::load_extents(ExtentIndex& index, CopyId head, const Extent& extent, std::size_t max_count) const {
  if (snapshots_.empty()) return index.load_extents(head, extent.range, max_count);
  if (const Layer* layer = find_layer(extent.stamp)) index.load_extents(layer->content.id, extent.range, max_count);
  for (const Extent& existing : index.find_extents(head, extent.range, max_count)) {
    const Extent older = select_older_part(existing, extent);
    if (const Layer* layer = find_layer(older.stamp, std::max(existing.stamp, extent.stamp)))
      index.load_extents(layer->content.id, older.range, max_count);
  }
}

ExtentList Layers::find_visible_extents(ExtentIndex& index, CopyId head, Sequence snapshot, ExtentRange& range,
                                        std::size_t max_count) const {
  if (snapshot == kHead) return find_clipped_extents(index, head, range, max_count);
  max_count = std::max<std::size_t>(max_count / (1 + layers_.size() / kLayersPerExtentCost), 1);
  const ExtentList head_extents = find_clipped_extents(index, head, range, max_count);
  ExtentList visible;
  std::ranges::copy_if(head_extents, std::back_inserter(visible),
                       [&](const Extent& extent) { return extent.stamp <= snapshot; });
  if (visible.size() == head_extents.size()) return visible;
  for (const Layer& layer : layers_ | std::views::reverse) {
    if (layer.snapshot > snapshot || layer.content.highest_stamp == 0) continue;
    const ExtentList found = find_clipped_extents(index, layer.content.id, range, max_count);
    if (found.empty()) continue;
    const std::vector<Extent> combined =
        overlay_extents({visible.data(), visible.size()}, {found.data(), found.size()});
    visible.assign(combined.begin(), combined.end());
    while (visible.back().range.offset >= range.offset + range.length) visible.pop_back();
    visible.back() = intersect_extents(visible.back(), {range});
    truncate_extents(visible, range, max_count);
    // The older layers hold no stamp above their snapshots.
    const Sequence older_snapshot = &layer == layers_.data() ? Sequence{} : std::prev(&layer)->snapshot;
    if (sum_lengths(visible, range, older_snapshot) == sum_lengths(head_extents, range, 0)) break;
  }
  return visible;
}

void store_layer_extent(ExtentIndex& index, Layer& layer, const Extent& extent) {
  layer.content.highest_stamp = std::max(layer.content.highest_stamp, extent.get_change_stamp());
  layer.content.add_growth(index.store_extent(layer.content.id, extent));
}

Extent limit_extent(ExtentIndex& index, CopyId copy, const Extent& extent, std::size_t max_count) {
  const ExtentList covered = index.find_extents(copy, extent.range, max_count);
  return covered.size() < max_count ? extent : extent.clip(0, covered.back().get_end());
}

std::vector<Extent> overlay_extents(std::span<const Extent> preferred, std::span<const Extent> other) {
  std::vector<Extent> result;
  result.reserve(preferred.size() + other.size());
  // Returns the first part of `extents` that the result does not cover yet.
  const auto find_next = [&](std::span<const Extent>& extents) -> std::optional<Extent> {
    const ByteAddress end = result.empty() ? ByteAddress{} : result.back().get_end_address();
    while (!extents.empty() && extents.front().get_end_address() <= end) extents = extents.subspan(1);
    if (extents.empty()) return std::nullopt;
    return extents.front().clip(extents.front().range.object == end.object ? end.offset : 0, kMaxObjectSize);
  };
  for (;;) {
    std::optional<Extent> first = find_next(preferred), second = find_next(other);
    if (!first && !second) return result;
    const auto rank = [](const Extent& extent) {
      return std::tuple(extent.get_start_address(), ~extent.stamp, ~extent.offload_stamp,
                        extent.position == Extent::kLost);
    };
    if (!first || (second && rank(*second) < rank(*first))) std::swap(first, second);
    if (second && second->range.object == first->range.object)
      first = first->clip(0, second->range.offset > first->range.offset ? second->range.offset : second->get_end());
    append_extent(result, *first);
  }
}

}  // namespace fhv::store
