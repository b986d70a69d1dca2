#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "io/future.h"
#include "store/space_ledger.h"

namespace fhv {

// A volume's content is an ordered key-value map plus sparse byte arrays ("objects") addressed by a 64-bit id. Extents
// have byte granularity. Every key and byte range is stamped with the sequence of the mutation that last changed it,
// and a deletion leaves a stamped tombstone, so "newer data wins" (R17) is a comparison of stamps.
//
// A snapshot is a sequence. At each address it sees the version with the highest stamp up to that sequence. The
// snapshots divide the stamps into layers, and a copy keeps the newest version that each layer has at an address.
//
// The bytes of a remote extent are in another volume. See store/remote_extent.h.

inline constexpr std::size_t kMaxKeySize = 4 * kKiB;
inline constexpr std::size_t kMaxValueSize = kMiB;
inline constexpr std::size_t kMaxMutationSize = 40 * kMiB;
inline constexpr std::uint64_t kMaxObjectSize = 1ULL << 63;  // Bounds offset + length.
inline constexpr std::size_t kMaxSnapshotCount = 1024;
// In place of a snapshot: the current content.
inline constexpr Sequence kHead = std::numeric_limits<Sequence>::max();

// Keys that start with this byte belong to the replication layer, and to no snapshot.
inline constexpr char kReservedKeyPrefix = '\0';
// Its value is the encoded SnapshotSet::sequences. The only sequence that a mutation may add is its own.
inline constexpr std::string_view kSnapshotSetKey{"\0S", 2};
inline bool is_reserved_key(std::string_view key) { return key.starts_with(kReservedKeyPrefix); }

struct SnapshotSet {
  Sequence stamp = 0;               // Of the mutation that last changed it.
  std::vector<Sequence> sequences;  // Ascending.
  bool operator==(const SnapshotSet&) const = default;
};

// What a read sees: a snapshot or the head.
struct ContentView {
  ContentView(VolumeId volume_id, Sequence snapshot_sequence = kHead)
      : volume(volume_id), snapshot(snapshot_sequence) {}
  VolumeId volume;
  Sequence snapshot;
  bool skips_remote_extents = false;  // read_extent yields zeros for them instead of failing with `unsupported`.
  // The caller knows that the key of get_value has changed since the snapshot, which saves the lookup in the head.
  bool is_key_replaced = false;
};

struct Operation {
  // lose_extent stands for allocated bytes that are unreadable at the source of a transfer or a restore.
  enum class Type : std::uint8_t { put_key, delete_key, write_extent, punch_extent, lose_extent, remote_extent };
  Type type = Type::put_key;
  std::string key;  // Of a remote_extent: its RemoteDescriptor.
  std::uint64_t object = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;  // Of an extent without `data`. The cost of a punch depends on the data it removes.
  Bytes data;                // The value, or the extent's bytes.
  // Of a write_extent in a Change: compute_extent_checksum of the bytes when they were first written, or 0 if unknown.
  std::uint32_t checksum = 0;
};

// An atomic batch. Later operations override earlier ones.
struct Mutation {
  static constexpr std::size_t kBaseFieldCount = 2;
  Sequence sequence = 0;
  std::vector<Operation> operations;
  // It writes kSnapshotSetKey. A version that keeps no layers cannot decode such a mutation.
  bool changes_snapshots = false;
};

// Stored content or a tombstone, with its stamp.
struct Change {
  Sequence sequence = 0;
  Operation operation;
};

// A position in a volume's content. Keys sort before all extents. Equal on every copy, whatever its physical layout.
struct Address {
  enum class Space : std::uint8_t { keys, extents, end };
  Space space = Space::keys;
  std::string key;
  std::uint64_t object = 0;
  std::uint64_t offset = 0;
  auto operator<=>(const Address&) const = default;
};

// Selects the content and tombstones of all layers in [start, end) that are stamped in (after, through].
struct ChangeRange {
  Sequence after = 0;
  Sequence through = std::numeric_limits<Sequence>::max();
  Address start;
  Address end{.space = Address::Space::end};
  // Selects only what the snapshot `through`, or kHead, sees: one version per address, no reserved key, and no
  // tombstone if `after` is 0. The read fails with `not_found` if the copy has no such snapshot.
  bool is_flattened = false;
};

struct ChangeBatch {
  static constexpr std::size_t kBaseFieldCount = 2;
  // Clipped to the range. First the keys, each with its versions from the newest to the oldest. Then the head's extents
  // and those of each layer, from the newest to the oldest, each in address order.
  std::vector<Change> changes;
  Address next;  // Where to continue; the range's end once it is exhausted.
  // The source's, unless it has none or the range is flattened. A version that keeps no layers cannot decode it.
  std::optional<SnapshotSet> snapshots;
};

// A ChangeBatch whose extent data is one payload, which the event loop need not touch. See store/packed_changes.h.
struct PackedChanges {
  ChangeBatch batch;                   // Each write_extent has `length` instead of `data`.
  ByteChain payload;                   // The data of those operations in order, fragmented arbitrarily.
  std::uint64_t payload_checksum = 0;  // The XXH3 of `payload`.
};

// See store/payload_stream.h.
struct StreamedChanges;
class IncomingPayload;
// Says whether the bytes of a write_extent, which has `length` instead of `data`, are needed.
using ExtentFilter = std::function<bool(const Change&)>;

// The priority of disk I/O, from the highest to the lowest.
enum class IoClass : std::uint8_t { tenant, repair, drain, collection, scrub };

// The part of a ChangeRange from the previous chunk's end, or the range's start, to `end`.
struct ChangeChunk {
  Address end;
  std::uint64_t byte_count = 0;  // Keys, values and extent bytes.
};

// The copy lacks the changes stamped in (after, through] at addresses from `cursor` on.
struct Gap {
  Sequence after = 0;
  Sequence through = 0;
  Address cursor;
  bool operator==(const Gap&) const = default;
};

struct CopyState {
  Sequence applied = 0;               // Reads see the mutations up to this one, except those in `gaps`.
  std::deque<Mutation> tail;          // Logged and not applied; consecutive from applied + 1.
  std::vector<Gap> gaps;              // In sequence order.
  Sequence tombstone_horizon = 0;     // Tombstones stamped at or below this may be missing.
  std::uint64_t allocated_bytes = 0;  // Live keys, values and extent bytes, of all layers.
  // A punch or write over many extents is finishing in the background. Reads see all of it, but allocated_bytes lags.
  bool is_punching = false;
  SnapshotSet snapshots;
  std::uint64_t snapshot_bytes = 0;  // The part of allocated_bytes that the head does not see.
  // What only a deleted snapshot saw is being freed in the background. No read sees it, but the byte counts do.
  bool is_merging_layers = false;
  // is_punching holds for a write. All its bytes count as growth until then, so callers add no data if they can wait.
  bool is_overwriting = false;
  // The part of allocated_bytes that is extent data. It also counts the keys that a release before 0.5.0 stored.
  std::uint64_t extent_bytes = 0;
  // The lengths of the remote extents, which allocated_bytes omits, in all layers and in the head.
  std::uint64_t remote_bytes = 0;
  std::uint64_t remote_head_bytes = 0;

  Sequence get_last_sequence() const { return applied + tail.size(); }
};

struct KeyValue {
  std::string key;
  Bytes value;
};

struct ExtentRange {
  std::uint64_t object = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

struct RemoteExtent {
  ExtentRange range;
  std::uint64_t address = 0;  // Of its first byte.
};

// Growth stops this fraction of the capacity below the point at which overwrites would be refused. The margin absorbs
// the growth that is in flight and that of the index, and keeps garbage collection at about 10 relocated bytes per
// written one.
inline constexpr std::uint64_t kGrowthMarginDivisor = 20;

struct StoreUsage {
  std::uint64_t capacity_bytes = 0;
  // How much the live content may still grow. It does not depend on the garbage, and leaves room for overwrites.
  std::uint64_t free_bytes = 0;
  Duration sync_stall{};  // The age of the oldest sync that has not completed, or of a write that has no room.
  // The largest write that fits once the garbage is collected, if that is more than free_bytes.
  std::uint64_t overwrite_bytes = 0;
  bool is_reserve_exhausted = false;  // Not even a deletion within a volume fits. Metadata and drops still do.
  std::uint64_t tail_bytes = 0;       // The extent data of all copies' tails, which is not live yet.
  std::uint64_t promised_bytes = 0;   // What the SpaceLedger has subtracted from free_bytes.

  std::uint64_t get_write_limit() const { return std::max(free_bytes, overwrite_bytes); }
};

// One node's durable state. Not thread-safe.
//
// A modification takes effect in memory at once and is logged in call order, across all volumes and the metadata.
// Recovery from a crash yields a prefix of the modifications that includes everything before the last completed sync.
// A failed write or fsync terminates the process (R14), so modifications return no error; callers check get_usage
// before they add content. A volume with no copy behaves as an empty CopyState.
class Store {
 public:
  virtual ~Store() = default;

  // Yields once every earlier modification is on stable storage. Syncs complete in call order and share disk writes.
  virtual Future<Done> sync() = 0;
  // The same, and a start then needs no log record for those modifications. A clean stop ends with it.
  virtual Future<Done> take_checkpoint() { return sync(); }
  // A log offset grows with the modifications of one process. `observer` is called before each sync completes, with an
  // offset that covers its modifications. It must not modify the store. An empty function removes it.
  using SyncObserver = std::function<void(std::uint64_t log_offset)>;
  virtual void set_sync_observer(SyncObserver observer) = 0;
  // The offset at which the log of the last process that modified the store ended when this store was opened. It is
  // below an offset that the observer of that process got only if the disk has lost synced modifications.
  virtual std::uint64_t get_recovered_log_offset() = 0;
  // Since this store was opened.
  virtual std::uint64_t get_modification_count() = 0;
  // The space that `volume` may use, which excludes what the ledger has promised to others.
  StoreUsage get_usage(VolumeId volume = {}) { return ledger_.subtract_promises(measure_usage(), *this, volume); }
  virtual StoreUsage measure_usage() = 0;
  SpaceLedger& get_ledger() { return ledger_; }
  // Paces the volumes' writes by the rate of garbage collection. Returns zero if `byte_count` bytes may be appended
  // now, and charges them to `volume`; otherwise the delay before the next attempt. A write above StoreUsage's write
  // limit takes the reserve or waits indefinitely, so a caller that can refuse it must do that instead.
  virtual Duration admit_write(VolumeId /*volume*/, std::uint64_t /*byte_count*/) { return {}; }
  // `observer` is called with content that fails its checksum in the background, where no caller gets the error. It
  // must not modify the store. An empty function removes it.
  using DamageObserver = std::function<void(VolumeId, ExtentRange)>;
  virtual void set_damage_observer(const DamageObserver& /*observer*/) {}

  // Small node-level values, such as ownership records. They take no memory, and can be written on a full disk.
  virtual std::map<std::string, Bytes> load_metadata() = 0;
  // Terminates the process if the value is unreadable, which must never pass for absence.
  virtual std::optional<Bytes> find_metadata(const std::string& key) = 0;
  virtual void put_metadata(const std::string& key, Bytes value) = 0;

  // The reference is valid until the next modification of `volume`.
  virtual const CopyState& get_copy(VolumeId volume) = 0;
  // Precondition: mutation.sequence == get_last_sequence() + 1.
  virtual void append(VolumeId volume, Mutation mutation) = 0;
  // Applies the tail up to `through`, leaving alone whatever a merge stamped higher. Starts no disk write of its own.
  // Precondition: through <= get_last_sequence(). Has no effect if through <= applied.
  virtual void apply(VolumeId volume, Sequence through) = 0;
  // Removes the tail's mutations above `last_kept`. Precondition: last_kept >= applied.
  virtual void truncate(VolumeId volume, Sequence last_kept) = 0;
  // A start cuts a tail before the first mutation whose extent data is damaged, since that can be sent to no other
  // copy. This applies the tail and those cut mutations up to `through`, if it reaches any of them, and forgets the
  // rest. The damaged bytes then read as `corrupt`. An append, skip_to or drop forgets them too.
  virtual void apply_damaged_tail(VolumeId /*volume*/, Sequence /*through*/) {}
  // Atomically adds the gap (applied, through] and sets applied. Precondition: the tail is empty, through > applied.
  virtual void skip_to(VolumeId volume, Sequence through) = 0;
  // Records the progress of a transfer.
  virtual void set_gaps(VolumeId volume, std::vector<Gap> gaps) = 0;
  // Raises the horizon; a lower value has no effect. No tombstone is removed above an older version, if
  // marks_change_since_snapshot holds, while the copy has gaps, or while a merge that started before the horizon was
  // raised is in progress.
  virtual void raise_tombstone_horizon(VolumeId volume, Sequence horizon) = 0;
  // Stores `snapshots` as kSnapshotSetKey, if their stamp is above the current one. If it is also above the applied
  // sequence, it stores only the snapshots up to that sequence, provided that the copy lacks one.
  // The layer of a version follows from the snapshots, so a copy with a gap must learn those in the gap before it
  // merges or applies anything later.
  virtual void merge_snapshots(VolumeId volume, const SnapshotSet& snapshots) = 0;
  // Stores each change wherever the existing stamp is not higher; an equal stamp is replaced, which repairs corruption.
  // A lose_extent replaces only lower stamps, and its bytes then read as `corrupt`.
  // It counts as a modification from the moment the result is ready, and is discarded if drop is called before that.
  virtual Future<Done> merge(VolumeId volume, std::vector<Change> changes) = 0;
  // The same, with the per-byte work off the event loop. It starts with the call. Fails with `io_error`, and merges
  // nothing, if the bytes that go to the disk do not match the lengths or the checksum. It first merges the batch's
  // snapshots.
  virtual Task<Status> merge_packed_changes(VolumeId volume, PackedChanges changes, IoClass io_class);
  // Makes room for the `size` bytes of extent data of one such merge, which another thread then writes record by
  // record. Precondition: size > 0.
  virtual Task<std::unique_ptr<IncomingPayload>> open_payload(VolumeId volume, std::uint64_t size, IoClass io_class);
  // Resets the copy to an empty CopyState. Space is reclaimed in the background.
  virtual void drop(VolumeId volume) = 0;
  // Atomically drops the copy of `target` and replaces it with that of `volume`, which is then empty. The merges in
  // progress of both are discarded. Precondition: the ids differ, and the tail of `volume` is empty.
  virtual void rename_copy(VolumeId volume, VolumeId target) = 0;

  // Yields once the index entries that the current tail replaces are in memory, so that apply does not wait for the
  // disk.
  virtual Future<Done> prefetch_tail(VolumeId /*volume*/) { return Future<Done>::make_ready({}); }
  // Between these two calls, which no suspension may separate, a read fails with `busy` instead of waiting for the disk
  // to deliver index entries, or of scanning very many deleted keys of a snapshot. If any did, the second returns the
  // background work after which it succeeds. See store/cached_reads.h.
  virtual void begin_cached_reads() {}
  virtual std::optional<Future<Done>> end_cached_reads() { return std::nullopt; }

  // Every read sees the applied state at the time of the call, and verifies checksums, failing with `corrupt`.
  // A read of a snapshot that the copy lacks fails with `not_found`. It sees no reserved key.
  virtual Result<std::optional<Bytes>> get_value(ContentView view, std::string_view key) = 0;
  // Returns the first `max_count` live keys in [start, end).
  virtual Result<std::vector<KeyValue>> scan_keys(ContentView view, std::string_view start, std::string_view end,
                                                  std::size_t max_count) = 0;
  // Yields range.length bytes. Holes read as zeros. A range of very many extents is read in steps, with a pass of the
  // event loop between them. Such a read of the head fails with `busy` if a mutation is applied meanwhile.
  virtual Future<Result<Bytes>> read_extent(ContentView view, ExtentRange range) = 0;
  // Returns the end of one such read of the head, if any is in progress.
  virtual std::optional<Future<Done>> find_stepped_read(VolumeId /*volume*/) { return std::nullopt; }
  // Returns the first `max_count` maximal allocated ranges within `range`. If that has very many extents, the result
  // can stop early, except for up to 1 MiB of the head. It then ends with a further, empty range where it stopped.
  virtual Result<std::vector<ExtentRange>> list_extents(ContentView view, ExtentRange range, std::size_t max_count) = 0;
  // Returns the maximal remote extents within `range`. It visits every extent there, so the caller must bound those.
  virtual Result<std::vector<RemoteExtent>> list_remote_extents(ContentView view, ExtentRange range) = 0;

  // These bound the index entries that they examine, so they can stop early, even with no change, but always advance.
  // Yields about `max_bytes` of changes; the limit is exceeded by at most one key and value, or 4 KiB, per layer.
  virtual Future<Result<ChangeBatch>> read_changes(VolumeId volume, const ChangeRange& range,
                                                   std::size_t max_bytes) = 0;
  // The same, with the per-byte work off the event loop. It starts with the call.
  virtual Task<Result<PackedChanges>> read_packed_changes(VolumeId volume, const ChangeRange& range,
                                                          std::size_t max_bytes, IoClass io_class);
  // The same, but the extent data is verified and copied only when the result's reader is asked for it. The payload
  // omits the extents that `filter`, if given, rejects.
  virtual Task<Result<StreamedChanges>> read_streamed_changes(VolumeId volume, const ChangeRange& range,
                                                              std::size_t max_bytes, IoClass io_class,
                                                              ExtentFilter filter = {});
  // The same from the index alone: each write_extent has `length` instead of `data`, and does not count in `max_bytes`.
  virtual Result<ChangeBatch> list_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes) = 0;
  // Splits a prefix of `range` into 1 to `max_count` chunks of about `chunk_bytes` each, without reading extent data.
  // A chunk of small keys can be smaller.
  virtual Result<std::vector<ChangeChunk>> split_changes(VolumeId volume, const ChangeRange& range,
                                                         std::size_t chunk_bytes, std::size_t max_count) = 0;

  // The same for a prefix of the keys of `range`, with the per-key work off the event loop and far more keys per call.
  // They see the state at the call, which must not be among cached reads, and fail with `wrong_state` if the copy is
  // dropped meanwhile. They return nullopt if `range` starts with few keys.
  virtual std::optional<Future<Result<ChangeBatch>>> start_key_listing(VolumeId volume, const ChangeRange& range,
                                                                       std::size_t max_bytes) = 0;
  virtual std::optional<Future<Result<std::vector<ChangeChunk>>>> start_key_split(VolumeId volume,
                                                                                  const ChangeRange& range,
                                                                                  std::size_t chunk_bytes,
                                                                                  std::size_t max_count) = 0;

  // Calls `job`, which must own what it uses, on a low-priority thread if the store has any. For per-byte work.
  virtual Future<Done> run_background_job(std::move_only_function<void()> job);

 private:
  SpaceLedger ledger_;
};

// The bytes of keys, values and extents that `operations` carry.
std::size_t get_payload_size(const Operation& operation);
std::size_t get_payload_size(const std::vector<Operation>& operations);

}  // namespace fhv
