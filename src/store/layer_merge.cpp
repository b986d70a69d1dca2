#include "store/layer_merge.h"

#include "base/try.h"
#include "store/change_scan.h"

namespace fhv::store {
namespace {

// Lists about 128 versions.
constexpr std::int64_t kStepBudget = 512;
// Of the head's extents above those.
constexpr std::size_t kStepExtentCount = 256;

Result<Address> list_step_versions(ContentIndex& index, const Layer& layer, Versions& versions) {
  std::int64_t budget = kStepBudget;
  return collect_versions(index, layer.content, {.start = layer.merge_cursor}, kMaxObjectSize, /*counts_extents=*/false,
                          budget, versions);
}

// Where the head has no version, a salvage has left a gap, whose transfer also supplies the layers.
void merge_key(ContentIndex& index, ContentSummary& head, Layers& layers, Layer& source, const Change& version) {
  index.remove_layer_key(source, version);
  const std::optional<Change> newest = index.find_key_version(head, version.operation.key);
  if (!newest) return;
  if (Layer* target = layers.find_layer(version.sequence, newest->sequence)) {
    // An equal stamp in the target was merged later, and replaces this version.
    const std::optional<Change> existing = index.find_key_version(target->content, version.operation.key);
    if (!existing || existing->sequence < version.sequence) index.store_layer_key(*target, version);
  } else if (newest->operation.type == Operation::Type::delete_key) {
    index.queue_tombstone(head, newest->operation, newest->sequence);
  }
}

void move_extent(ExtentIndex& extents, Layer& target, const Extent& extent) {
  const ExtentList replaced = extents.find_extents(target.content.id, extent.range);
  store_layer_extent(extents, target, extent);
  // The same version can be in the target already, as the repair of this one.
  for (const Extent& other : replaced) {
    if (other.stamp == extent.stamp && other.position != Extent::kLost) store_layer_extent(extents, target, other);
  }
}

// Merges a prefix of `extent`, and returns its end. Subtracts its cost from `budget`, which must be positive.
std::uint64_t merge_extent(ContentIndex& index, ContentSummary& head, Layers& layers, Layer& source, Extent extent,
                           std::size_t& budget) {
  ExtentIndex& extents = index.get_extent_index();
  const std::uint64_t whole_end = extent.get_end();
  if (const Layer* target = layers.find_layer(extent.stamp))
    extent = limit_extent(extents, target->content.id, extent, budget);
  const ExtentList newest = extents.find_extents(head.id, extent.range, budget);
  if (newest.size() == budget) extent = extent.clip(0, newest.back().get_end());
  budget -= extent.get_end() < whole_end ? budget : newest.size();
  source.content.add_growth(extents.remove_extents(source.content.id, extent.range));
  for (const Extent& above : newest) {
    const auto [object, offset, length] = above.range;
    if (Layer* target = layers.find_layer(extent.stamp, above.stamp)) {
      move_extent(extents, *target, extent.clip(offset, offset + length));
    } else if (!above.is_allocated()) {
      index.queue_tombstone(head, {Operation::Type::punch_extent, {}, object, offset, length}, above.stamp);
    }
  }
  return extent.get_end();
}

}  // namespace

Result<bool> run_layer_merge_step(ContentIndex& index, ContentSummary& head, Layers& layers) {
  Layer& source = layers.get_deleted_layer();
  Versions versions;
  FHV_TRY_VALUE(return, next, list_step_versions(index, source, versions));
  for (const Change& version : versions.keys) merge_key(index, head, layers, source, version);
  for (std::size_t budget = kStepExtentCount; const Extent& extent : versions.extents) {
    const std::uint64_t end = merge_extent(index, head, layers, source, extent, budget);
    if (budget > 0) continue;
    next = {Address::Space::extents, {}, extent.range.object, end};
    break;
  }
  source.merge_cursor = std::move(next);
  return make_result(index.take_status(), source.merge_cursor.space == Address::Space::end);
}

void prefetch_layer_merge_step(ContentIndex& index, const ContentSummary& head, const Layers& layers) {
  const Layer& source = layers.get_deleted_layer();
  Versions versions;
  if (!list_step_versions(index, source, versions)) return;
  for (const auto& [stamp, operation] : versions.keys) index.prefetch_operation(head, layers, operation, stamp);
  for (const Extent& extent : versions.extents) {
    index.get_extent_index().load_extents(source.content.id, extent.range, 1);
    layers.load_extents(index.get_extent_index(), head.id, extent, kStepExtentCount);
    std::ignore = index.take_status();
  }
}

}  // namespace fhv::store
