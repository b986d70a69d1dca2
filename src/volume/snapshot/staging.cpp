#include "volume/snapshot/staging.h"

#include "base/log.h"
#include "volume/bucket/snapshot_support.h"
#include "volume/file/snapshot_support.h"

namespace fhv::snapshot {
namespace {

// One step takes the event loop about as long as a DeleteObjects.
constexpr std::size_t kMaxStepOperationCount = 1024;
constexpr std::size_t kMaxStepBytes = 128 * kKiB;
constexpr std::size_t kScanBatchSize = 32;
// These follow the import's number in a staged key.
constexpr char kRecordTag = 'k';
constexpr char kPunchTag = 'p';

struct StagedChange {
  std::optional<Bytes> value;  // Of the record that the key names. It is absent for a deletion.
  std::vector<ExtentRange> punches;
};

std::string make_import_prefix(CutNumber number) {
  return make_key(KeyType::staged_change, fmt::format("{:016x}", number));
}

class StagingTransaction final : public Transaction {
 public:
  StagingTransaction(Transaction& shard, CutNumber number) : shard_(shard), prefix_(make_import_prefix(number)) {}

  Status finish_staging() {
    if (error_) return std::unexpected(*error_);
    for (std::size_t start = 0; start < punches_.size(); start += kMaxStepOperationCount) {
      const auto part = std::span(punches_).subspan(start, std::min(kMaxStepOperationCount, punches_.size() - start));
      shard_.put_value(fmt::format("{}{}{:x}.{:x}", prefix_, kPunchTag, get_sequence(), start),
                       encode(StagedChange{.punches = {part.begin(), part.end()}}));
    }
    return {};
  }

  std::optional<Bytes> get_value(std::string_view key) override {
    std::optional<Bytes> value = shard_.get_value(key);
    return value ? find_staged_value(key, std::move(*value)) : std::nullopt;
  }
  std::vector<KeyValue> scan_keys(std::string_view start, std::string_view end, std::size_t max_count) override {
    std::vector<KeyValue> rows;
    for (std::string next(start); rows.size() < max_count;) {
      const std::size_t scan_count = max_count - rows.size();
      std::vector<KeyValue> stored_rows = shard_.scan_keys(next, end, scan_count);
      for (KeyValue& row : stored_rows) {
        if (auto value = find_staged_value(row.key, std::move(row.value))) rows.push_back({row.key, std::move(*value)});
      }
      if (stored_rows.size() < scan_count) break;
      next = stored_rows.back().key + '\0';
    }
    return rows;
  }
  void put_value(std::string key, Bytes value) override {
    if (!is_restored_key(shard_, key) || !shard_.get_value(key))
      return shard_.put_value(std::move(key), std::move(value));
    shard_.put_value(make_record_key(key), encode(StagedChange{std::move(value)}));
  }
  void delete_key(std::string key) override {
    if (!is_restored_key(shard_, key)) return shard_.delete_key(std::move(key));
    if (shard_.get_value(key)) shard_.put_value(make_record_key(key), encode(StagedChange{}));
  }
  void punch_extent(ExtentRange range) override { punches_.push_back(range); }

  const VolumeProperties& get_properties() const override { return shard_.get_properties(); }
  VolumeId get_volume_id() const override { return shard_.get_volume_id(); }
  Generation get_generation() const override { return shard_.get_generation(); }
  Generation get_loss_generation() const override { return shard_.get_loss_generation(); }
  std::uint64_t get_history_start_ms() const override { return shard_.get_history_start_ms(); }
  bool is_read_only() const override { return shard_.is_read_only(); }
  Sequence get_sequence() const override { return shard_.get_sequence(); }
  std::uint64_t get_unix_nanoseconds() const override { return shard_.get_unix_nanoseconds(); }
  std::uint64_t get_volume_time_ms() override { return shard_.get_volume_time_ms(); }
  std::uint64_t get_allocated_bytes() const override { return shard_.get_allocated_bytes(); }
  std::uint64_t get_remote_bytes() const override { return shard_.get_remote_bytes(); }
  std::uint64_t get_snapshot_bytes() const override { return shard_.get_snapshot_bytes(); }
  std::uint64_t get_free_bytes() const override { return shard_.get_free_bytes(); }
  bool has_tombstone(const std::string& key) override { return shard_.has_tombstone(key); }
  void write_extent(std::uint64_t object, std::uint64_t offset, Bytes data) override {
    shard_.write_extent(object, offset, std::move(data));
  }

  // No command of an import uses these.
  void select_snapshot(Sequence) override { FHV_CHECK(false); }
  std::vector<ExtentRange> list_changed_extents(ExtentRange, Sequence, std::size_t) override { FHV_CHECK(false); }
  ChangeBatch list_changes(Sequence, Address, std::size_t) override { FHV_CHECK(false); }
  std::vector<ExtentRange> list_extents(ExtentRange, std::size_t) override { FHV_CHECK(false); }
  void attach_extent(ExtentRange) override { FHV_CHECK(false); }
  void lose_extent(ExtentRange) override { FHV_CHECK(false); }
  void write_remote_extent(const RemoteExtent&) override { FHV_CHECK(false); }

 private:
  std::string make_record_key(std::string_view key) const { return (prefix_ + kRecordTag).append(key); }

  // Only a key that the shard stores can have a staged change.
  std::optional<Bytes> find_staged_value(std::string_view key, Bytes stored_value) {
    if (!is_restored_key(shard_, key)) return stored_value;
    Result<std::optional<StagedChange>> change = find_record<StagedChange>(shard_, make_record_key(key));
    if (!change) error_ = change.error();
    if (!change || !*change) return stored_value;
    return std::move((*change)->value);
  }

  Transaction& shard_;
  const std::string prefix_;
  std::vector<ExtentRange> punches_;
  std::optional<Error> error_;
};

// `name` is what follows the import's number in the staged key.
void apply_change(Transaction& transaction, std::string_view name, const StagedChange& change) {
  for (const ExtentRange& range : change.punches) transaction.punch_extent(range);
  if (!name.starts_with(kRecordTag)) return;
  if (change.value) return transaction.put_value(std::string(name.substr(1)), *change.value);
  transaction.delete_key(std::string(name.substr(1)));
}

}  // namespace

bool is_restored_key(const Transaction& transaction, std::string_view key) {
  if (is_reserved_key(key)) return false;
  const VolumeKind kind = transaction.get_properties().kind;
  if (kind == VolumeKind::bucket) return bucket::is_restored_key(key);
  return kind == VolumeKind::file && file::is_restored_key(key);
}

Result<Bytes> stage_changes(Transaction& transaction, CutNumber number,
                            const std::function<Result<Bytes>(Transaction&)>& write_import) {
  StagingTransaction staging(transaction, number);
  FHV_TRY_VALUE(return, reply, write_import(staging));
  FHV_TRY(return, staging.finish_staging());
  return reply;
}

Result<std::optional<StagingCursor>> resolve_staged_changes(Transaction& transaction, StagingCursor cursor,
                                                            bool is_committed) {
  const std::string prefix = make_import_prefix(cursor.import_number);
  std::size_t operation_count = 0, byte_count = 0;
  // A scan merges the mutation's own deletions, so each starts after the previous one.
  while (true) {
    const std::vector<KeyValue> rows = transaction.scan_keys(prefix + cursor.name, prefix + '\xff', kScanBatchSize);
    for (const KeyValue& row : rows) {
      cursor.name = row.key.substr(prefix.size());
      if (operation_count >= kMaxStepOperationCount || byte_count >= kMaxStepBytes) return cursor;
      FHV_TRY_VALUE(return, change, decode<StagedChange>(row.value));
      if (is_committed) apply_change(transaction, cursor.name, change);
      transaction.delete_key(row.key);
      operation_count += std::max<std::size_t>(change.punches.size(), 1);
      byte_count += row.key.size() + row.value.size();
    }
    if (rows.size() < kScanBatchSize) return std::nullopt;
    cursor.name += '\0';
  }
}

bool is_staged_key(std::string_view key) { return key.starts_with(make_key(KeyType::staged_change)); }

}  // namespace fhv::snapshot
