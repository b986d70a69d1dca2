#pragma once

#include <map>

#include "protocol/peer_messages.h"
#include "replication/volume_clock.h"
#include "volume/transaction.h"

namespace fhv {

// The keys that logged but unapplied mutations change, so that a later mutation can build on them without waiting.
class PendingKeys {
 public:
  struct Entry {
    Sequence sequence = 0;
    std::optional<Bytes> value;  // nullopt is a deletion.
  };
  using Map = std::map<std::string, Entry, std::less<>>;

  void add_mutation(const Mutation& mutation);
  void remove_mutation(const Mutation& mutation);
  const Map& get_entries() const { return entries_; }

 private:
  Map entries_;
};

// A read of the store's index that failed its checksum.
struct DamagedRead {
  AddressRange range;
  std::function<bool()> is_repaired;  // Repeats the read. It does not refer to the transaction.
};

class OwnerTransaction final : public Transaction {
 public:
  // `pending` is null for a read-only request. Without `clock`, the volume's time is that of the wall clock.
  OwnerTransaction(Store& store, const Configuration& configuration, const PendingKeys* pending,
                   std::uint64_t free_bytes, VolumeClock* clock = nullptr)
      : store_(store), configuration_(configuration), pending_(pending), free_bytes_(free_bytes), clock_(clock) {}

  const VolumeProperties& get_properties() const override { return configuration_.properties; }
  VolumeId get_volume_id() const override { return configuration_.volume; }
  Generation get_generation() const override { return configuration_.generation; }
  Generation get_loss_generation() const override { return configuration_.reported_loss.accepted_generation; }
  std::uint64_t get_history_start_ms() const override {
    return configuration_.history.empty() ? 0 : configuration_.history.front().unix_ms;
  }
  bool is_read_only() const override { return pending_ == nullptr; }
  Sequence get_sequence() const override {
    const CopyState& copy = store_.get_copy(get_volume_id());
    return (is_read_only() ? copy.applied : copy.get_last_sequence()) + 1;
  }
  std::uint64_t get_unix_nanoseconds() const override;
  std::uint64_t get_volume_time_ms() override {
    if (!volume_time_ms_)
      volume_time_ms_ = clock_ != nullptr ? clock_->read_time_ms(*this) : Transaction::get_volume_time_ms();
    return *volume_time_ms_;
  }
  // For a transaction that has operations.
  void store_volume_time() {
    if (clock_ != nullptr) clock_->store_time(*this);
  }
  std::uint64_t get_allocated_bytes() const override {
    const CopyState& copy = store_.get_copy(get_volume_id());
    return copy.allocated_bytes - copy.snapshot_bytes;
  }
  std::uint64_t get_remote_bytes() const override { return store_.get_copy(get_volume_id()).remote_head_bytes; }
  std::uint64_t get_snapshot_bytes() const override { return store_.get_copy(get_volume_id()).snapshot_bytes; }
  std::uint64_t get_free_bytes() const override { return free_bytes_; }
  bool is_punching() const override { return store_.get_copy(get_volume_id()).is_punching; }

  void select_snapshot(Sequence snapshot) override {
    snapshot_ = snapshot;
    is_snapshot_selected_ = true;
  }
  bool is_snapshot_selected() const override { return is_snapshot_selected_; }
  std::vector<ExtentRange> list_changed_extents(ExtentRange range, Sequence after, std::size_t max_count) override;
  bool may_have_changed(ExtentRange range, Sequence after) override;
  ChangeBatch list_changes(Sequence after, Address start, std::size_t max_bytes) override;

  std::optional<Bytes> get_value(std::string_view key) override;
  std::optional<Bytes> get_replaced_value(std::string_view key) override;
  bool has_tombstone(const std::string& key) override;
  std::vector<KeyValue> scan_keys(std::string_view start, std::string_view end, std::size_t max_count) override;
  std::vector<ExtentRange> list_extents(ExtentRange range, std::size_t max_count) override;
  std::vector<RemoteExtent> list_remote_extents(ExtentRange range) override;
  void skip_remote_extents() override { skips_remote_extents_ = true; }
  void attach_extent(ExtentRange range) override;
  void charge_bandwidth(std::uint64_t byte_count) override { charged_bytes_ += byte_count; }

  void put_value(std::string key, Bytes value) override;
  void delete_key(std::string key) override;
  void write_extent(std::uint64_t object, std::uint64_t offset, Bytes data) override;
  void punch_extent(ExtentRange range) override { add_range_operation(Operation::Type::punch_extent, range); }
  void lose_extent(ExtentRange range) override { add_range_operation(Operation::Type::lose_extent, range); }
  void write_remote_extent(const RemoteExtent& extent) override;

  // The first store error or violated limit. If it is set, the transaction must be discarded.
  const std::optional<Error>& get_error() const { return error_; }
  const std::optional<DamagedRead>& get_damaged_read() const { return damaged_read_; }
  const std::vector<ExtentRange>& get_attached_extents() const { return attached_extents_; }
  ContentView get_attached_view() const {
    ContentView view{get_volume_id(), attached_snapshot_};
    view.skips_remote_extents = skips_remote_extents_;
    return view;
  }
  std::uint64_t get_charged_bytes() const { return charged_bytes_; }
  std::vector<Operation> take_operations() { return std::move(operations_); }

 private:
  // Records the damage if `result` is `corrupt`. `describe_read` returns a DamagedRead.
  template <typename T>
  T unwrap_result(Result<T> result, const auto& describe_read);
  // Returns the result of `read`, which takes the store and must own what it uses.
  template <typename Read>
  auto read_range(AddressRange range, Read read);
  ContentView get_key_view(std::string_view key) const {
    return {get_volume_id(), is_reserved_key(key) ? kHead : snapshot_};
  }
  std::optional<Bytes> read_stored_value(ContentView view, std::string_view key);
  DamagedRead describe_scan(std::string start, std::string end, std::size_t max_count) const;
  void reject(std::unexpected<Error> error);
  bool check_range(const ExtentRange& range);
  void add_operation(Operation operation);
  void add_range_operation(Operation::Type type, ExtentRange range);
  // Brings own_keys_ up to date. It is built lazily, because most requests never read after they write.
  void index_own_keys();

  Store& store_;
  const Configuration& configuration_;
  const PendingKeys* pending_;
  std::uint64_t free_bytes_;
  VolumeClock* clock_;
  Sequence snapshot_ = kHead;
  bool is_snapshot_selected_ = false;  // An import selects kHead.
  Sequence attached_snapshot_ = kHead;
  bool skips_remote_extents_ = false;
  std::vector<Operation> operations_;
  std::size_t mutation_bytes_ = 0;
  PendingKeys::Map own_keys_;
  std::size_t indexed_count_ = 0;
  std::vector<ExtentRange> attached_extents_;
  std::uint64_t attached_bytes_ = 0;
  std::uint64_t charged_bytes_ = 0;
  std::optional<Error> error_;
  std::optional<DamagedRead> damaged_read_;
  // A request has one time, so each clock is read at most once.
  mutable std::optional<std::uint64_t> unix_nanoseconds_;
  std::optional<std::uint64_t> volume_time_ms_;
};

}  // namespace fhv
