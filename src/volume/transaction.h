#pragma once

#include "ownership/configuration.h"
#include "store/store.h"

namespace fhv {

// One request's view of a volume on its owner. A request runs without suspension, so it is atomic and isolated.
//
// A mutating request reads its own writes and those of all earlier requests. A read-only request reads what is on both
// copies and must not write. A store error, such as a checksum mismatch, makes reads return nothing; the caller of
// execute_command then discards the writes and the result.
class Transaction {
 public:
  virtual ~Transaction() = default;

  virtual const VolumeProperties& get_properties() const = 0;
  virtual VolumeId get_volume_id() const = 0;
  // Unlike a sequence, a generation is never used again (R19).
  virtual Generation get_generation() const { return 1; }
  virtual Generation get_loss_generation() const { return 0; }  // Of the latest accepted loss, or 0.
  // A node's time at the oldest generation in the volume's history, which is its creation until that is trimmed.
  virtual std::uint64_t get_history_start_ms() const { return 0; }
  virtual bool is_read_only() const = 0;
  // The sequence that this request's mutation gets. It is unique in the volume's history, so it can serve as an id.
  // A read-only request gets the one after the last mutation that it sees.
  virtual Sequence get_sequence() const = 0;
  // The owner's wall clock, which can jump. It dates what users see.
  virtual std::uint64_t get_unix_nanoseconds() const = 0;
  // The time of the VolumeClock, which cannot jump ahead. Every deadline that removes something must use it.
  virtual std::uint64_t get_volume_time_ms() { return get_unix_nanoseconds() / 1'000'000; }
  virtual std::uint64_t get_allocated_bytes() const = 0;          // Of the head.
  virtual std::uint64_t get_remote_bytes() const { return 0; }    // Of the head. The allocated bytes omit them.
  virtual std::uint64_t get_snapshot_bytes() const { return 0; }  // What only snapshots hold.
  virtual std::uint64_t get_free_bytes() const = 0;
  // Whether a punch is finishing in the background. Listing its range then takes as long as before the punch.
  virtual bool is_punching() const { return false; }

  // Makes the following reads see `snapshot`, or kHead. Writes and reserved keys always concern the head. A read of a
  // snapshot that is not committed, or whose deletion is, fails the request with `not_found`.
  virtual void select_snapshot(Sequence snapshot) = 0;
  virtual bool is_snapshot_selected() const { return false; }
  // Like list_extents, for the ranges that were written or punched after the snapshot `after`.
  virtual std::vector<ExtentRange> list_changed_extents(ExtentRange range, Sequence after, std::size_t max_count) = 0;
  // False only if no mutation above `after`, committed or not, has written or punched any of `range`.
  virtual bool may_have_changed(ExtentRange /*range*/, Sequence /*after*/) { return true; }
  // Returns a prefix, from `start` on, of the committed keys and extents that are stamped above the snapshot `after`,
  // as Store::list_changes does for a flattened range.
  virtual ChangeBatch list_changes(Sequence after, Address start, std::size_t max_bytes) = 0;

  virtual std::optional<Bytes> get_value(std::string_view key) = 0;
  // The same for a key that list_changes has returned as changed since the selected snapshot.
  virtual std::optional<Bytes> get_replaced_value(std::string_view key) { return get_value(key); }
  // Whether an earlier request has deleted `key`, and its tombstone has not expired.
  virtual bool has_tombstone(const std::string& /*key*/) { return false; }
  // Returns the first `max_count` keys in [start, end).
  virtual std::vector<KeyValue> scan_keys(std::string_view start, std::string_view end, std::size_t max_count) = 0;
  // Returns the first `max_count` allocated ranges within `range`. Extents of uncommitted mutations are not included.
  virtual std::vector<ExtentRange> list_extents(ExtentRange range, std::size_t max_count) = 0;
  // As in Store. Extents of uncommitted mutations are not included.
  virtual std::vector<RemoteExtent> list_remote_extents(ExtentRange /*range*/) { return {}; }
  // Makes the remote extents within the attached ranges read as zeros. Otherwise they fail the request.
  virtual void skip_remote_extents() {}
  // Read-only requests only. Appends the bytes of `range`, as of this transaction, to IoReply::data. All ranges of a
  // request must be of one snapshot.
  virtual void attach_extent(ExtentRange range) = 0;
  // Read-only requests only. Counts against the volume's bandwidth limit what the caller transfers with a shard.
  virtual void charge_bandwidth(std::uint64_t /*byte_count*/) {}

  virtual void put_value(std::string key, Bytes value) = 0;
  virtual void delete_key(std::string key) = 0;
  virtual void write_extent(std::uint64_t object, std::uint64_t offset, Bytes data) = 0;
  virtual void punch_extent(ExtentRange range) = 0;
  // Reads of `range` then fail with `corrupt` until it is overwritten.
  virtual void lose_extent(ExtentRange range) = 0;
  // Stores a new version whose bytes are those at the address.
  virtual void write_remote_extent(const RemoteExtent& extent) = 0;
};

// Runs one IoRequest and returns its IoReply::result. `command` and `data` are untrusted. An error discards the writes
// and is a refusal. An outcome of the kind's own protocol, such as ENOENT or NoSuchKey, belongs in the result. The
// result of a mutation is replicated for deduplication, so it should be small.
using CommandExecutor = Result<Bytes> (*)(Transaction& transaction, const Bytes& command, const Bytes& data);

Result<Bytes> execute_block_command(Transaction& transaction, const Bytes& command, const Bytes& data);
Result<Bytes> execute_file_command(Transaction& transaction, const Bytes& command, const Bytes& data);
Result<Bytes> execute_bucket_command(Transaction& transaction, const Bytes& command, const Bytes& data);

}  // namespace fhv
