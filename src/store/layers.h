#pragma once

#include "store/change_index.h"
#include "store/extent_index.h"

namespace fhv::store {

// What the index knows about the head or one layer of a copy, apart from its entries. Part of the stored format: append
// only.
struct ContentSummary {
  CopyId id = 0;  // 0 has no entries.
  std::uint64_t allocated_bytes = 0;
  std::uint64_t deleted_key_count = 0;
  Sequence highest_stamp = 0;                                           // Offload stamps count too.
  Sequence lowest_queued_stamp = std::numeric_limits<Sequence>::max();  // A lower bound for the tombstone queue.
  std::uint64_t remote_bytes = 0;
  // The part of allocated_bytes that keys have added since release 0.5.0, modulo 2^64.
  std::uint64_t key_bytes = 0;
  // Only of the head. A release before 0.5.0 omits them when it changes the copy, so they are never outdated.
  ChangeIntervals change_intervals;

  void add_growth(ByteGrowth growth) {
    allocated_bytes += growth.local_bytes;
    remote_bytes += growth.remote_bytes;
  }
  void add_key_bytes(std::uint64_t byte_count) {
    allocated_bytes += byte_count;
    key_bytes += byte_count;
  }
  void remove_key_bytes(std::uint64_t byte_count) { add_key_bytes(-byte_count); }
};

// The versions that `snapshot` is the oldest to see, and that the head has replaced. Part of the stored format: append
// only.
struct Layer {
  Sequence snapshot = 0;
  ContentSummary content;
  // The snapshot is deleted. The layer takes no further version, and has none left below `merge_cursor`.
  bool is_deleted = false;
  Address merge_cursor;
};

// The layers of one copy. Each is indexed like a copy of its own, so the head's entries are the same as without them.
// Invariant of a copy without gaps: wherever a layer has a version, the head has a newer one.
class Layers {
 public:
  Layers() = default;
  explicit Layers(std::vector<Layer> layers) : layers_(std::move(layers)) { index_layers(); }

  bool is_empty() const { return layers_.empty(); }
  // From the oldest to the newest, the deleted ones included. The caller may change only contents and merge cursors.
  std::span<Layer> get_all() { return layers_; }
  std::span<const Layer> get_all() const { return layers_; }
  const std::vector<Sequence>& get_snapshots() const { return snapshots_; }
  bool has_deleted_layer() const { return snapshots_.size() < layers_.size(); }
  // Returns the newest, which has any repair of an older one's data. Precondition: has_deleted_layer().
  Layer& get_deleted_layer() { return layers_[find_deleted_index()]; }
  const Layer& get_deleted_layer() const { return layers_[find_deleted_index()]; }
  // Removes the result of get_deleted_layer, which must have no entries.
  void remove_deleted_layer();
  // Adds a layer for each new element of `snapshots`, with the result of `allocate_id`, and marks the omitted ones.
  void change_snapshots(const std::vector<Sequence>& snapshots, const std::function<CopyId()>& allocate_id);

  // Returns the layer that keeps a version stamped `stamp` below one stamped `newer_stamp`, or nullptr if no snapshot
  // sees it.
  const Layer* find_layer(Sequence stamp, Sequence newer_stamp = kHead) const;
  Layer* find_layer(Sequence stamp, Sequence newer_stamp = kHead) {
    return const_cast<Layer*>(std::as_const(*this).find_layer(stamp, newer_stamp));
  }

  // Like the method of ExtentIndex for the copy `head`. Where two versions meet, the older one goes to its layer.
  ByteGrowth store_prefix(ExtentIndex& index, CopyId head, Extent& remainder, std::size_t& budget);
  // Loads the pages that it will change with a budget of `max_count`.
  void load_extents(ExtentIndex& index, CopyId head, const Extent& extent, std::size_t max_count) const;

  // Shortens `range` to a prefix that takes about as long as `max_count` extents, and returns what `snapshot`, or
  // kHead, sees of it, clipped to it, with tombstones.
  ExtentList find_visible_extents(ExtentIndex& index, CopyId head, Sequence snapshot, ExtentRange& range,
                                  std::size_t max_count) const;

 private:
  void index_layers();
  std::size_t find_deleted_index() const;

  std::vector<Layer> layers_;
  // Of each layer that is not deleted, the snapshot and the index in layers_.
  std::vector<Sequence> snapshots_;
  std::vector<std::size_t> layer_indexes_;
};

void store_layer_extent(ExtentIndex& index, Layer& layer, const Extent& extent);
// Returns the prefix of `extent` that intersects at most `max_count` extents of `copy`.
Extent limit_extent(ExtentIndex& index, CopyId copy, const Extent& extent, std::size_t max_count);
// Returns at each address the extent with the higher stamp. Between equal stamps, `preferred` wins if it overrides.
// All three lists are in address order and without overlaps.
std::vector<Extent> overlay_extents(std::span<const Extent> preferred, std::span<const Extent> other);

}  // namespace fhv::store
