#pragma once

#include "store/content_index.h"
#include "store/log_record.h"

namespace fhv::store {

// Describes the extent data of a mutation of a tail.
struct TailData {
  SegmentUsage::TailPin pin;
  WriteChecksums checksums;
};

struct Copy {
  CopyState state;
  ContentSummary content;  // Of the head.
  Layers layers;
  std::deque<TailData> tail_data;  // Of each mutation of state.tail.
  DeferredPunches punches;
  bool is_dirty = false;
  Sequence prefetched_sequence = 0;
  std::optional<Future<Done>> tail_load;  // Of the index entries that the tail up to prefetched_sequence replaces.

  // Of the head and of each layer.
  std::vector<ContentSummary*> list_contents();
  void update_byte_counts();
};

// Returns the ids of the head and the layers in the table's value for a copy, and not those of its change index.
Result<std::vector<CopyId>> decode_copy_ids(std::string_view value);

// Held by the merges of one copy that are in progress.
struct MergeToken {
  bool is_discarded = false;  // The copy was dropped.
};

// Part of the stored format: append only.
struct CheckpointRecord {
  std::uint64_t number = 0;
  Position replay_start = 0;
  CopyId next_copy_id = 1;
  SegmentId next_bulk_segment = kFirstBulkSegment;
  // Set by recovery, whose `replay_start` is in a new segment, and kept until the log has a record there.
  std::optional<Position> recovered_end;
};

// The state that log records change. Both a modification and its replay go through execute_record.
class Catalog {
 public:
  explicit Catalog(ContentIndex& index) : index_(index), table_(index.get_extent_table()) {}

  // Loads the committed checkpoint. Its tails have no extent data yet.
  Result<CheckpointRecord> load();
  // Writes the state to the tables as the next checkpoint, and returns its number.
  std::uint64_t save(Position replay_start, SegmentId next_bulk_segment, std::optional<Position> recovered_end = {});

  // `data_position` is where an AppendRecord's extent data is. Fails with `invalid_argument` if `record` violates a
  // precondition of Store. After any failure, the catalog must not be used.
  Status execute_record(LogRecord&& record, Position data_position);

  // Has the effect of the MergeRecord from which `keys` was prepared. Precondition: ContentIndex::can_adopt_keys.
  void adopt_keys(VolumeId volume, KeyRun keys);

  // Returns an empty copy if `volume` has none.
  const Copy& get_copy(VolumeId volume) const;
  std::unordered_map<VolumeId, Copy>& get_copies() { return copies_; }
  bool has_metadata() const { return has_metadata_; }
  Result<std::map<std::string, Bytes>> load_metadata();
  Result<std::optional<Bytes>> find_metadata(const std::string& key);
  bool is_live(CopyId copy) const { return live_copies_.contains(copy); }
  std::uint64_t get_next_checkpoint_number() const { return checkpoint_.number + 1; }
  // No extent data is in the log from here on.
  Position get_log_data_end() const { return log_data_end_; }

  // Returns a dropped copy whose entries are all in checkpoint `committed_number`.
  std::optional<CopyId> find_dropped_copy(std::uint64_t committed_number) const;
  bool has_uncommitted_drop(std::uint64_t committed_number) const;
  // Precondition: the live bytes of `copy` are queued for removal from the segments.
  void forget_dropped_copy(CopyId copy);

  // While the result is held, no tombstone of `volume` is removed, since it may have to override a merged change.
  std::shared_ptr<const MergeToken> start_merge(VolumeId volume);
  void discard_merges(VolumeId volume);

  bool has_deferred_punches() const { return !punching_volumes_.empty(); }
  // Notified when a punch is deferred.
  Signal& get_punch_signal() { return punch_deferred_; }
  // Advances the deferred punches of one volume by a bounded step. Precondition: has_deferred_punches().
  Status run_punch_step();
  // Loads what that step will change.
  void prefetch_punch_step();
  // Must precede each scan of changes. Returns a nonempty prefix of `range` in which no punch is deferred.
  Result<ChangeRange> complete_punches(VolumeId volume, ChangeRange range);

  // Returns the volumes that have the layer of a deleted snapshot.
  std::vector<VolumeId> find_deleted_layers() const;
  // Merges a bounded part of such a layer. Returns false if `volume` had none.
  Result<bool> merge_deleted_layer(VolumeId volume);
  // Loads what that will read.
  void prefetch_deleted_layer(VolumeId volume);
  // The first checkpoint that holds every move of data to a layer so far.
  std::uint64_t get_layer_checkpoint_number() const { return layer_checkpoint_number_; }

  // Returns the volumes that may have removable tombstones.
  std::vector<VolumeId> find_expired_tombstones() const;
  // Removes a bounded number of tombstones. Returns false if none was left to remove.
  Result<bool> remove_tombstones(VolumeId volume);
  // Loads what that will read.
  void prefetch_tombstones(VolumeId volume);

 private:
  Copy& modify_copy(VolumeId volume);
  void push_mutation(Copy& copy, Mutation mutation, Position data_position, WriteChecksums checksums);
  Status load_copies();
  CopyId allocate_copy_id();
  // Leaves the entries of `id` to the Reclaimer.
  void drop_entries(CopyId id);
  // Drops the oldest `count`.
  void drop_change_intervals(Copy& copy, std::size_t count);
  // Must precede the storing of `operation`, which can change the snapshots.
  void update_snapshots(Copy& copy, const Operation& operation, Sequence stamp);
  // To be called after a change to the content of `copy`.
  void update_state(VolumeId volume, Copy& copy);

  // Each returns whether the record's preconditions hold.
  bool execute(AppendRecord& record, Position data_position);
  bool execute(const ApplyRecord& record);
  bool execute(const TruncateRecord& record);
  bool execute(const SkipRecord& record);
  bool execute(GapsRecord& record);
  bool execute(const HorizonRecord& record);
  bool execute(const MergeRecord& record);
  bool execute(const DropRecord& record);
  bool execute(const RenameRecord& record);
  bool execute(const MetadataRecord& record);
  static bool execute(const MarkerRecord&) { return true; }

  ContentIndex& index_;
  Table& table_;
  CheckpointRecord checkpoint_;
  std::unordered_map<VolumeId, Copy> copies_;
  std::set<CopyId> live_copies_;
  std::unordered_map<VolumeId, std::shared_ptr<MergeToken>> merge_tokens_;
  std::map<CopyId, std::uint64_t> dropped_copies_;  // With the first checkpoint that holds the drop.
  std::uint64_t layer_checkpoint_number_ = 0;
  bool has_metadata_ = false;
  Position log_data_end_ = 0;
  std::deque<VolumeId> punching_volumes_;  // In the order of their next steps.
  Signal punch_deferred_;
};

}  // namespace fhv::store
