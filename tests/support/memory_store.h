#pragma once

#include "store/store.h"
#include "support/stamped_content.h"

namespace fhv {

struct MemoryCopy {
  CopyState state;
  StampedContent content;  // The head.
  // By snapshot, the newest versions after the previous one that the head has replaced.
  std::map<Sequence, StampedContent> layers;

  void store_change(const Change& change);
  // Returns what `snapshot`, or kHead, sees in [start, end), with tombstones.
  StampedContent flatten_layers(Sequence snapshot, const Address& start, const Address& end) const;
};

// Everything that a disk holds. A copy of it is a disk snapshot.
struct StoreImage {
  std::map<std::string, Bytes> metadata;
  std::map<VolumeId, MemoryCopy> copies;
  std::uint64_t log_offset = 0;  // The number of modifications that led to it.

  // Returns an empty copy if `volume` has none.
  const MemoryCopy& get_copy(VolumeId volume) const;
};

// Each latency is drawn between half and all of its value. With zero latencies every Future is ready at once, and the
// store needs no Scheduler.
struct MemoryStoreOptions {
  Duration sync_latency{};
  Duration read_latency{};
  Duration merge_latency{};
  std::uint64_t capacity_bytes = kTiB;
  std::size_t max_examined_entries = 4096;  // Per call of read_changes or split_changes.
  std::uint64_t index_miss_interval = 0;  // One of this many cached reads and prefetches takes read_latency; 0 is none.
  std::uint64_t overwrite_bytes = 0;      // The room for garbage, beyond the capacity.
  bool consumes_overwrite_bytes = false;  // Content beyond the capacity, or after set_full, takes that room.
};

// Lets a checker follow a MemoryStore. The methods must not modify the store.
class StoreObserver {
 public:
  virtual ~StoreObserver() = default;
  virtual void observe_metadata(const std::string& key) = 0;
  virtual void observe_apply(VolumeId volume, const Mutation& mutation) = 0;
  virtual void observe_drop(VolumeId volume) = 0;
  // These are called when a modification becomes durable.
  virtual void observe_durable_metadata(const std::string& key) = 0;
  virtual void observe_durable_copy(VolumeId volume) = 0;
};

// The reference implementation of Store, with fault injection. It aborts on a violated precondition, and removes each
// tombstone as early as the contract allows.
class MemoryStore final : public Store {
 public:
  explicit MemoryStore(MemoryStoreOptions options = {}, StoreImage image = {});

  Future<Done> sync() override;
  void set_sync_observer(SyncObserver observer) override { sync_observer_ = std::move(observer); }
  std::uint64_t get_recovered_log_offset() override { return durable_image_.log_offset - durable_count_; }
  std::uint64_t get_modification_count() override { return durable_count_ + unsynced_.size(); }
  StoreUsage measure_usage() override;
  std::map<std::string, Bytes> load_metadata() override { return image_.metadata; }
  std::optional<Bytes> find_metadata(const std::string& key) override;
  void put_metadata(const std::string& key, Bytes value) override;

  const CopyState& get_copy(VolumeId volume) override { return image_.get_copy(volume).state; }
  void append(VolumeId volume, Mutation mutation) override;
  void apply(VolumeId volume, Sequence through) override;
  void truncate(VolumeId volume, Sequence last_kept) override;
  void skip_to(VolumeId volume, Sequence through) override;
  void set_gaps(VolumeId volume, std::vector<Gap> gaps) override;
  void raise_tombstone_horizon(VolumeId volume, Sequence horizon) override;
  void merge_snapshots(VolumeId volume, const SnapshotSet& snapshots) override;
  Future<Done> merge(VolumeId volume, std::vector<Change> changes) override;
  void drop(VolumeId volume) override;
  void rename_copy(VolumeId volume, VolumeId target) override;

  Future<Done> prefetch_tail(VolumeId volume) override;
  void begin_cached_reads() override { is_index_missing_ = draw_index_miss(); }
  std::optional<Future<Done>> end_cached_reads() override;

  Result<std::optional<Bytes>> get_value(ContentView view, std::string_view key) override;
  Result<std::vector<KeyValue>> scan_keys(ContentView view, std::string_view start, std::string_view end,
                                          std::size_t max_count) override;
  Future<Result<Bytes>> read_extent(ContentView view, ExtentRange range) override;
  Result<std::vector<ExtentRange>> list_extents(ContentView view, ExtentRange range, std::size_t max_count) override;
  Result<std::vector<RemoteExtent>> list_remote_extents(ContentView view, ExtentRange range) override;
  Future<Result<ChangeBatch>> read_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes) override;
  Result<ChangeBatch> list_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes) override;
  Result<std::vector<ChangeChunk>> split_changes(VolumeId volume, const ChangeRange& range, std::size_t chunk_bytes,
                                                 std::size_t max_count) override;
  std::optional<Future<Result<ChangeBatch>>> start_key_listing(VolumeId volume, const ChangeRange& range,
                                                               std::size_t max_bytes) override;
  std::optional<Future<Result<std::vector<ChangeChunk>>>> start_key_split(VolumeId volume, const ChangeRange& range,
                                                                          std::size_t chunk_bytes,
                                                                          std::size_t max_count) override;

  const StoreImage& get_image() const { return image_; }
  // The state at the last completed sync.
  const StoreImage& get_durable_image() const { return durable_image_; }
  // What recovery finds after a crash that keeps a prefix of the unsynced modifications. `random` selects its length.
  StoreImage get_crash_image(std::uint64_t random) const;

  // No sync completes while the log is stalled.
  void set_stalled(bool is_stalled);
  void set_sync_latency(Duration latency) { options_.sync_latency = latency; }
  void set_full(bool is_full) { full_size_ = is_full ? std::optional(count_used_bytes()) : std::nullopt; }
  // As set_full, and even small changes of keys are refused.
  void set_reserve_exhausted(bool is_exhausted) { set_full(is_reserve_exhausted_ = is_exhausted); }
  // Makes reads of the key or extent that starts at `address` fail, until it is overwritten.
  void inject_corruption(VolumeId volume, const Address& address, Sequence layer = kHead);
  // `observer` must outlive the store.
  void set_observer(StoreObserver* observer) { observer_ = observer; }

  std::size_t max_listed_range_count = SIZE_MAX;  // Beyond it, list_extents stops early with an empty range.

 private:
  std::uint64_t count_used_bytes() const;
  using Modification = std::function<void(StoreImage&)>;
  struct PendingSync {
    Future<Done> result;
    std::uint64_t modification_count = 0;
    Instant start_time;
    Instant end_time;
  };

  void modify(Modification modification);
  void modify_copy(VolumeId volume, std::function<void(MemoryCopy&)> modification);
  bool draw_index_miss() const;
  void make_durable(std::uint64_t modification_count);
  Task<> complete_syncs();
  Task<Done> complete_merge(VolumeId volume, std::vector<Change> changes);
  template <typename T>
  Future<T> delay_read(T value);
  // Returns about `max_bytes` of changes, and sets `has_corruption` if one of them is corrupt.
  ChangeBatch select_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes,
                             bool& has_corruption) const;
  ChangeBatch select_layer_changes(const StampedContent& content, const ChangeRange& range, std::size_t max_bytes,
                                   bool& has_corruption) const;
  // Returns the keys of `range`, unless it has few.
  std::optional<ChangeRange> select_many_keys(VolumeId volume, ChangeRange range) const;
  Status check_range(VolumeId volume, const ChangeRange& range) const;

  MemoryStoreOptions options_;
  StoreImage image_;
  StoreImage durable_image_;
  std::deque<Modification> unsynced_;
  std::uint64_t durable_count_ = 0;
  std::deque<PendingSync> pending_syncs_;
  std::map<VolumeId, std::uint64_t> drop_counts_;
  std::size_t merge_count_ = 0;  // In progress.
  StoreObserver* observer_ = nullptr;
  SyncObserver sync_observer_;
  bool is_stalled_ = false;
  std::optional<std::uint64_t> full_size_;  // The used bytes at set_full.
  bool is_reserve_exhausted_ = false;
  bool is_index_missing_ = false;
  Signal stall_ended_;
  TaskScope tasks_;
};

}  // namespace fhv
