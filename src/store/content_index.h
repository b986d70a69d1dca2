#pragma once

#include "store/deferred_punches.h"
#include "store/value_cache.h"

namespace fhv::store {

struct KeyRun;

// The keys and extents of all copies. Deleted keys are stored apart from live ones, so that scans do not meet them,
// and every deletion is also queued in stamp order, so that removing tombstones needs no scan of the content.
//
// After a database error, modifications leave the index inconsistent, so callers must check take_status.
class ContentIndex {
 public:
  ContentIndex(const Database& database, const Layout& layout)
      : extent_table_(database, Family::extents), key_table_(database, Family::keys), usage_(layout, extent_table_) {}

  Table& get_extent_table() { return extent_table_; }
  Table& get_key_table() { return key_table_; }
  SegmentUsage& get_segment_usage() { return usage_; }
  ExtentIndex& get_extent_index() { return extents_; }
  Status take_status();
  void set_read_mode(ReadMode mode);
  std::vector<Table::Miss> take_misses();

  // These read what store_operation or remove_tombstones will, and keep it in memory. They continue after an error, so
  // that one call finds all the misses.
  void prefetch_operation(const ContentSummary& copy, const Layers& layers, const Operation& operation, Sequence stamp);
  void prefetch_changes(const ContentSummary& copy, const Layers& layers, std::span<const Change> changes);
  void prefetch_tombstones(const ContentSummary& copy, const Layers& layers, Sequence horizon);

  // Stores the effect of `operation` wherever the existing stamp is not above `stamp`. `data_position` is that of a
  // write_extent's data. Removes the operation's share of its mutation's WriteChecksums from `checksums`.
  void store_operation(ContentSummary& copy, Layers& layers, DeferredPunches& punches, const Operation& operation,
                       Sequence stamp, Position data_position, std::span<const std::uint32_t>& checksums);
  // The same for each of `changes`, whose extent data is contiguous from `data_position` on.
  void store_changes(ContentSummary& copy, Layers& layers, DeferredPunches& punches, std::span<const Change> changes,
                     Position data_position);
  // True if `keys` was prepared for `copy`, which has no live or deleted key in its range. False after an error.
  bool can_adopt_keys(const ContentSummary& copy, const KeyRun& keys);
  // Has the effect of store_changes for the changes of `keys`. Precondition: can_adopt_keys(copy, keys).
  void adopt_keys(ContentSummary& copy, KeyRun keys);
  // Removes a bounded number of the tombstones that are stamped at or below `horizon` and hide nothing in `layers`.
  void remove_tombstones(ContentSummary& copy, const Layers& layers, Sequence horizon);
  void queue_tombstone(ContentSummary& copy, const Operation& operation, Sequence stamp);

  // Returns the put_key or delete_key that the head or layer `content` holds.
  std::optional<Change> find_key_version(const ContentSummary& content, std::string_view key);
  void store_layer_key(Layer& layer, const Change& version) {
    store_key(layer.content, version.operation, version.sequence);
  }
  // Precondition: `layer` holds `version`.
  void remove_layer_key(Layer& layer, const Change& version);

  Result<std::optional<Bytes>> get_value(CopyId copy, std::string_view key);
  Result<std::optional<Bytes>> get_snapshot_value(const ContentSummary& copy, const Layers& layers, ContentView view,
                                                  std::string_view key);
  Result<std::vector<KeyValue>> scan_keys(CopyId copy, std::string_view start, std::string_view end,
                                          std::size_t max_count);
  Result<std::vector<ExtentRange>> list_extents(CopyId copy, const DeferredPunches& punches, ExtentRange range,
                                                std::size_t max_count);

 private:
  // Returns, for each of `changes`, whether it is known to be a key that the copy has neither live nor deleted.
  std::vector<bool> find_new_keys(const ContentSummary& copy, std::span<const Change> changes);
  // Returns the entry's value, with its stamp.
  std::optional<Bytes> find_live_entry(std::string_view live_key);
  // Returns the keys of the next tombstones to remove. Sets `next_stamp` to that of the one after them.
  std::vector<std::string> list_queued_tombstones(const ContentSummary& copy, Sequence horizon, std::size_t max_count,
                                                  Sequence& next_stamp);
  // Returns false if `copy` has a higher stamp.
  bool store_key(ContentSummary& copy, const Operation& operation, Sequence stamp, bool is_new = false);
  void store_head_key(ContentSummary& copy, Layers& layers, const Operation& operation, Sequence stamp,
                      bool is_new = false);
  // Whether any layer has a version of that key or range.
  bool is_key_in_layers(const Layers& layers, std::string_view key);
  bool is_range_in_layers(const Layers& layers, ExtentRange range);

  Table extent_table_;
  Table key_table_;
  SegmentUsage usage_;
  ExtentIndex extents_{extent_table_, usage_};
  ValueCache values_;
};

}  // namespace fhv::store
