// The commands of an import run in this process, and their writes go to the claims of the new bucket.

#include "backup/new_bucket.h"

#include "backup/bucket_reader.h"
#include "backup/claim_writes.h"
#include "base/log.h"
#include "client/snapshot_client.h"
#include "fleet/snapshots.h"
#include "volume/bucket/snapshot_support.h"

namespace fhv::backup {
namespace {

using namespace bucket;

// Ids derive from sequences. The commands get lower ones than this, and the bucket's own mutations higher ones.
constexpr Sequence kClaimSequence = 1ULL << 40;
constexpr std::size_t kBatchBytes = kMiB;
constexpr WriteWindow kWindow{24 * kMiB, 8192};
// Outlasts a failover of the source.
constexpr Duration kSourceRetryTimeout = 30s;

// The commands for one claim. A full stream stores each version once, so they read and rewrite only the totals, which
// stay here until the end. All other rows read as absent.
class ClaimTransaction final : public Transaction {
 public:
  explicit ClaimTransaction(const Configuration& claim) : claim_(claim) {}

  Result<Bytes> execute_command(ImportCommand command, const Bytes& data) {
    ++sequence_;
    return execute_import_command(*this, std::move(command), data);
  }
  void release_totals() {
    for (auto& [key, value] : std::exchange(totals_, {})) operations_.push_back({.key = key, .data = std::move(value)});
  }
  bool has_full_batch() const { return batch_bytes_ >= kBatchBytes; }
  Task<Status> send_batch(ClaimWriter& writer) {
    batch_bytes_ = 0;
    return writer.write_operations(get_shard_index(claim_.properties), std::exchange(operations_, {}),
                                   std::exchange(payload_, {}));
  }

  const VolumeProperties& get_properties() const override { return claim_.properties; }
  VolumeId get_volume_id() const override { return claim_.volume; }
  bool is_read_only() const override { return false; }
  Sequence get_sequence() const override { return sequence_; }
  std::uint64_t get_unix_nanoseconds() const override { return get_unix_milliseconds() * 1'000'000; }
  std::uint64_t get_allocated_bytes() const override { return 0; }
  std::uint64_t get_free_bytes() const override { return UINT64_MAX; }

  std::optional<Bytes> get_value(std::string_view key) override {
    const auto found = totals_.find(key);
    return found != totals_.end() ? std::optional(found->second) : std::nullopt;
  }
  std::vector<KeyValue> scan_keys(std::string_view start, std::string_view end, std::size_t max_count) override {
    std::vector<KeyValue> rows;
    for (auto row = totals_.lower_bound(start); row != totals_.end() && row->first < end && rows.size() < max_count;
         ++row)
      rows.push_back({row->first, row->second});
    return rows;
  }
  void put_value(std::string key, Bytes value) override {
    const Table table = get_table(key);
    if (table == Table::state || table == Table::available_shards || table == Table::shard_usage) {
      totals_.insert_or_assign(std::move(key), std::move(value));
    } else {
      batch_bytes_ += key.size() + value.size();
      operations_.push_back({.key = std::move(key), .data = std::move(value)});
    }
  }
  void delete_key(std::string key) override { totals_.erase(key); }
  void write_extent(std::uint64_t object, std::uint64_t offset, Bytes data) override {
    batch_bytes_ += data.size();
    operations_.push_back({Operation::Type::write_extent, {}, object, offset, data.size()});
    payload_.push_back(std::move(data));
  }

  void select_snapshot(Sequence) override { FHV_CHECK(false); }
  std::vector<ExtentRange> list_changed_extents(ExtentRange, Sequence, std::size_t) override { return {}; }
  ChangeBatch list_changes(Sequence, Address, std::size_t) override { return {}; }
  std::vector<ExtentRange> list_extents(ExtentRange, std::size_t) override { return {}; }
  void attach_extent(ExtentRange) override { FHV_CHECK(false); }
  void punch_extent(ExtentRange) override { FHV_CHECK(false); }
  void lose_extent(ExtentRange) override { FHV_CHECK(false); }
  void write_remote_extent(const RemoteExtent&) override { FHV_CHECK(false); }

 private:
  const Configuration& claim_;
  Sequence sequence_ = 0;
  std::map<std::string, Bytes, std::less<>> totals_;
  std::vector<Operation> operations_;
  ByteChain payload_;
  std::size_t batch_bytes_ = 0;
};

class ClaimedBucket final : public BucketTarget {
 public:
  explicit ClaimedBucket(ClaimWriter& writer)
      : writer_(writer), shards_(writer.get_claims().begin(), writer.get_claims().end()) {}

  std::uint32_t find_range(std::string_view /*key*/) const override { return 0; }
  bool has_data_shards() const override { return shards_.size() > 1; }
  Task<Result<Bytes>> execute_command(std::uint32_t shard, ImportCommand command, Bytes data) override {
    FHV_TRY_VALUE(co_return, reply, shards_[shard].execute_command(std::move(command), data));
    if (shards_[shard].has_full_batch()) FHV_TRY(co_return, co_await shards_[shard].send_batch(writer_));
    co_return std::move(reply);
  }

  Status record_import() { return bucket::record_import(shards_.front()); }

  Task<Status> send_remainders() {
    for (ClaimTransaction& shard : shards_) {
      shard.release_totals();
      FHV_TRY(co_return, co_await shard.send_batch(writer_));
    }
    co_return Status();
  }

 private:
  ClaimWriter& writer_;
  std::vector<ClaimTransaction> shards_;
};

Task<Status> fill_bucket(Transport& transport, NewBucketContent& content, const VolumeClaims& claims) {
  if (content.claim_observer) FHV_TRY(co_return, co_await content.claim_observer());
  ClaimWriter writer(transport, claims, kClaimSequence);
  ClaimedBucket bucket(writer);
  FHV_TRY(co_return, co_await bucket.execute_command(0, std::move(content.settings), {}));
  FHV_TRY(co_return, co_await write_bucket_items(content.source, bucket, kWindow));
  if (content.snapshot) FHV_TRY(co_return, bucket.record_import());
  FHV_TRY(co_return, co_await bucket.send_remainders());
  co_return co_await writer.complete_claims(content.snapshot);
}

// A clone grants no access that its creator has not chosen.
Task<Result<std::vector<BucketItem>>> read_private_items(BucketReader& reader, const CloneObserver& observer,
                                                         std::uint64_t& copied_bytes) {
  FHV_TRY_VALUE(co_return, items, co_await reader.read_items());
  for (BucketItem& item : items) {
    if (auto* change = std::get_if<VersionChange>(&item)) change->version.attributes.acl = CannedAcl::owner_only;
    copied_bytes += get_item_size(item);
  }
  if (observer) observer(copied_bytes, copied_bytes);
  co_return std::move(items);
}

Task<Status> clone_bucket(Transport& transport, std::shared_ptr<VolumeClient> root,
                          const snapshot::SnapshotPath& source, CloneSpec clone, std::string initiator,
                          const CloneObserver& observer) {
  FHV_TRY(co_return, check_volume_id(source, root->get_configuration().volume));
  FHV_TRY_VALUE(co_return, info, co_await snapshot::find_snapshot(*root, source.snapshot_name));
  if (clone.expected_cut != 0 && clone.expected_cut != info.cut)
    co_return make_error(ErrorCode::busy, "snapshot '{}' was replaced", format_snapshot_path(source));
  FHV_TRY(co_return, inherit_clone_properties(clone, root->get_configuration().properties, info.size_bytes,
                                              format_snapshot_path(source)));
  FHV_TRY_VALUE(co_return, settings, co_await read_bucket_settings(*root));
  std::erase_if(settings.settings, [](const Setting& setting) { return setting.name != kVersioningSetting; });
  snapshot::OpenHold hold(root, info.cut);
  Status status;
  std::uint64_t copied_bytes = 0;
  BucketReader reader(*root);
  if (const Result<std::uint64_t> large_object_bytes = co_await reader.start_reading(info)) {
    NewBucketContent content{[&] { return read_private_items(reader, observer, copied_bytes); },
                             {std::move(settings.settings)},
                             *large_object_bytes};
    status =
        co_await create_filled_bucket(transport, std::move(clone.volume), std::move(content), std::move(initiator));
  } else {
    status = std::unexpected(large_object_bytes.error());
  }
  co_await hold.release();
  co_return status;
}

}  // namespace

Task<Status> create_filled_bucket(Transport& transport, VolumeSpec spec, NewBucketContent content,
                                  std::string initiator) {
  FHV_TRY(co_return, snapshot::check_snapshots_allowed(spec.properties.name));
  if (spec.owner_name.empty())
    spec.min_shard_count = 1 + count_needed_data_shards(spec.properties, content.large_object_bytes);
  const auto fill_claims = [&](const VolumeClaims& claims) { return fill_bucket(transport, content, claims); };
  co_return co_await create_written_volume(transport, std::move(spec), fill_claims, std::move(initiator));
}

Task<std::vector<Status>> clone_snapshot(Transport& transport, snapshot::SnapshotPath source,
                                         std::vector<CloneSpec> specs, std::string initiator, CloneObserver observer) {
  const std::unique_ptr<Client> client = create_client(transport, {kSourceRetryTimeout});
  const Result<std::shared_ptr<VolumeClient>> root = co_await client->open_volume(source.volume_name);
  if (!root) co_return std::vector<Status>(specs.size(), std::unexpected(root.error()));
  if ((*root)->get_configuration().properties.kind != VolumeKind::bucket)
    co_return co_await create_clones(transport, source, std::move(specs), std::move(initiator), std::move(observer));
  std::vector<Status> results;
  results.reserve(specs.size());
  for (CloneSpec& spec : specs)
    results.push_back(co_await clone_bucket(transport, *root, source, std::move(spec), initiator, observer));
  co_return results;
}

}  // namespace fhv::backup
