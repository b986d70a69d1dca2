// An incremental stream is written into the volume while that is locked as for a restore of the base. Unless the import
// commits, the root's owner turns it into that restore (volume/snapshot/import_commands.cpp).

#include "backup/import.h"
#include "backup/locked_bucket.h"
#include "backup/tree_changes.h"
#include "client/bucket_settings.h"
#include "client/snapshot_client.h"
#include "fleet/feature_level.h"
#include "fleet/snapshots.h"
#include "fleet/tenant_sizes.h"
#include "io/partial_effect.h"
#include "ownership/shards.h"

namespace fhv::backup {
namespace {

using namespace snapshot;

constexpr Duration kRetryTimeout = 30s;
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kMaxPollInterval = 100ms;
// A shorter stream that is invalid thus never makes the disk unavailable, and leaves nothing to roll back.
constexpr std::uint64_t kVerifiedPrefixBytes = 16 * kMiB;
// A renewal waits behind these bytes on the root's connection.
constexpr std::size_t kWindowBytes = 8 * kMiB;
constexpr int kMaxLockAttemptCount = 8;
constexpr std::size_t kMaxBucketCommandCount = 128;
constexpr std::uint64_t kComparisonSize = kMiB;
constexpr std::size_t kMaxComparisonCount = 8;
constexpr std::size_t kMaxPunchBatchCount = 8;

// Compares one locked shard with the base snapshot. The ranges written since then can be equal, as after a restore.
class ShardComparison {
 public:
  // A `base_cut` of 0 is the empty shard.
  ShardComparison(VolumeClient& shard, CutNumber base_cut, CutNumber import_number)
      : shard_(shard), base_cut_(base_cut), import_number_(import_number) {}

  // Stops at the first difference.
  Task<Status> compare_shard() {
    const std::uint64_t size = get_local_size(shard_.get_configuration().properties);
    for (std::uint64_t offset = 0; offset < size;) {
      FHV_TRY_VALUE(co_return, extents,
                    co_await execute_command(shard_, MapChanges{base_cut_, import_number_, {offset, size - offset}}));
      std::vector<Task<Status>> comparisons;
      for (const ChangedExtent& extent : extents) {
        if (extent.is_changed) comparisons.push_back(compare_range(offset, offset + extent.length));
        offset += extent.length;
      }
      FHV_TRY(co_return, co_await await_first_failure(std::move(comparisons), kMaxComparisonCount));
    }
    co_return Status();
  }

  bool has_difference() const { return has_difference_; }

 private:
  Task<Status> compare_range(std::uint64_t offset, std::uint64_t end) {
    while (offset < end && !has_difference_) {
      if (end - offset > kComparisonSize) {
        FHV_TRY_VALUE(co_return, current_hole, co_await measure_hole(import_number_, offset, end));
        FHV_TRY_VALUE(co_return, base_hole, co_await measure_hole(base_cut_, offset, end));
        offset += std::min(current_hole, base_hole);
        if (std::min(current_hole, base_hole) > 0) continue;
      }
      const block::Read range{offset, std::min(end - offset, kComparisonSize)};
      FHV_TRY_VALUE(co_return, current, co_await read_range(import_number_, range));
      FHV_TRY_VALUE(co_return, base, co_await read_range(base_cut_, range));
      has_difference_ |= current != base;
      offset += range.length;
    }
    co_return Status();
  }

  // Yields the length of a hole that starts at `offset`, or 0.
  Task<Result<std::uint64_t>> measure_hole(CutNumber cut, std::uint64_t offset, std::uint64_t end) {
    if (cut == 0) co_return end - offset;
    FHV_TRY_VALUE(co_return, reply, co_await execute_at(cut, block::MapExtents{offset, end - offset, 1}));
    FHV_TRY_VALUE(co_return, extents, decode<std::vector<block::Extent>>(reply.result));
    co_return extents.empty() || extents.front().is_allocated ? 0 : extents.front().length;
  }

  Task<Result<Bytes>> read_range(CutNumber cut, block::Read range) {
    if (cut == 0) co_return Bytes::allocate_zeroed(range.length);
    FHV_TRY_VALUE(co_return, reply, co_await execute_at(cut, range));
    co_return Bytes::concatenate(reply.data);
  }

  Task<Result<IoReply>> execute_at(CutNumber cut, const block::Command& command) {
    return shard_.execute(make_call(ReadAt{cut, encode(command)}));
  }

  VolumeClient& shard_;
  const CutNumber base_cut_;
  const CutNumber import_number_;
  bool has_difference_ = false;
};

class IncrementImporter {
 public:
  IncrementImporter(Transport& transport, std::shared_ptr<VolumeClient> root, const StreamHeader& header,
                    const ImportOptions& options)
      : transport_(transport), root_(std::move(root)), header_(header), options_(options) {}

  // Checks what needs neither the stream's data nor the lock.
  Task<Status> check_volume() {
    FHV_TRY_VALUE(co_return, catalog, co_await wait_until_unlocked(*root_));
    for (const SnapshotInfo& snapshot : catalog.snapshots) {
      if (snapshot.id.value == header_.base->id) base_ = snapshot;
      if (snapshot.name != header_.snapshot.name && snapshot.id.value != header_.snapshot.id) continue;
      co_return make_error(ErrorCode::exists, "snapshot '{}' {}", format_path(snapshot.name),
                           snapshot.id.value == header_.snapshot.id ? "is already imported" : "exists");
    }
    if (!is_complete(base_)) {
      co_return make_error(ErrorCode::wrong_state,
                           "the stream is based on snapshot '{}' with id {:016x}, which {} '{}' lacks; import the "
                           "earlier streams first",
                           format_snapshot_path({header_.volume_name, header_.base->name}), header_.base->id,
                           get_noun(), get_name());
    }
    // A bucket's clients hold no state that an import could invalidate, and the comparison finds their writes.
    if (is_bucket()) co_return co_await check_shards_restorable(*root_, base_);
    co_return co_await check_restorable(transport_, *root_, base_);
  }

  // Locks the disk, compares it with the base, and unlocks it. With `input`, it commits the stream in between.
  Task<Status> run_import(StreamInput* input) {
    SnapshotInfo snapshot = make_snapshot_info(header_);
    if (input == nullptr) snapshot.size_bytes = base_.size_bytes;
    // A node of 0.5 would commit without the staged changes.
    const bool is_staged =
        co_await confirm_common_level(transport_, root_->get_configuration().owner.name, FeatureLevel::release_0_6);
    FHV_TRY_VALUE(co_return, number,
                  co_await execute_command(*root_, BeginImport{base_.name, base_.id, snapshot, is_staged}));
    number_ = number;
    TaskScope renewals;
    renewals.spawn(run_renewals());
    Status status = co_await lock_shards();
    if (status && input != nullptr) status = co_await write_stream(*input);
    if (status && input != nullptr) status = co_await admit_content();
    if (status && input != nullptr) status = co_await confirm_locks();
    const ImportStage outcome = status && input != nullptr ? ImportStage::committed : ImportStage::aborted;
    const Status decided = co_await advance_stage(outcome);
    renewals.cancel();
    if (outcome == ImportStage::committed && !decided) status = decided;
    if (!status && is_outcome_unknown(status.error().code) && outcome == ImportStage::aborted)
      status.error().code = ErrorCode::unreachable;
    const Result<Catalog> catalog = co_await wait_until_unlocked(*root_, number_);
    // The root's owner would do that too, but later than a revocation is expected to hold.
    if (catalog && status && bucket_) std::ignore = co_await bucket::publish_settings(*root_);
    if (catalog) co_return status;
    if (!status) {
      co_return make_error(ErrorCode::unknown, "{}; the volume refuses I/O until this is resolved: {}",
                           status.error().message, catalog.error().message);
    }
    co_return make_error(ErrorCode::unknown, "the import into volume '{}' ends once this is resolved: {}", get_name(),
                         catalog.error().message);
  }

  bool has_read_input() const { return has_read_input_; }

 private:
  const std::string& get_name() const { return root_->get_configuration().properties.name; }
  bool is_tree() const { return header_.kind == VolumeKind::file; }
  bool is_bucket() const { return header_.kind == VolumeKind::bucket; }
  std::string_view get_noun() const {
    if (is_bucket()) return "bucket";
    return is_tree() ? "file tree" : "disk";
  }
  std::string format_path(const std::string& name) const { return format_snapshot_path({get_name(), name}); }

  // Waits for a restore, and for an import until its importer proves to be alive. With `own_number`, an import with
  // another number is of no concern.
  static Task<Result<Catalog>> wait_until_unlocked(VolumeClient& root, CutNumber own_number = 0) {
    std::optional<std::pair<CutNumber, std::uint64_t>> first_renewal;
    for (Duration interval = 1ms;; interval = std::min(2 * interval, kMaxPollInterval)) {
      FHV_TRY_VALUE(co_return, catalog, co_await fetch_catalog(root));
      const std::optional<PendingRestore>& restore = catalog.state.restore;
      if (!restore || (own_number != 0 && restore->pending_import && restore->number != own_number)) co_return catalog;
      const std::string& name = root.get_configuration().properties.name;
      if (restore->failure)
        co_return make_error(ErrorCode::wrong_state, "volume '{}' is being restored: {}", name,
                             restore->failure->message);
      if (restore->pending_import && own_number == 0) {
        const std::pair renewal(restore->number, restore->pending_import->renewal_count);
        if (first_renewal.value_or(renewal) != renewal && is_open_import(*restore))
          co_return make_error(ErrorCode::busy, "another import into volume '{}' is running", name);
        first_renewal = renewal;
      }
      co_await sleep_for(interval);
    }
  }

  Task<Status> advance_stage(ImportStage stage) {
    AdvanceImport command{number_, stage};
    // A rollback keeps a bucket's settings, so they change only with the commit.
    if (is_bucket() && stage == ImportStage::committed)
      command.bucket_command = bucket::encode_import_command(header_.bucket_settings);
    FHV_TRY(co_return, co_await execute_command(*root_, std::move(command)));
    co_return Status();
  }

  Task<> run_renewals() {
    while (true) {
      co_await sleep_for(kRenewalInterval);
      std::ignore = co_await advance_stage(ImportStage::checking);
    }
  }

  Task<Status> lock_shards() {
    FHV_TRY_VALUE(co_return, catalog, co_await fetch_catalog(*root_));
    if (!catalog.state.restore || catalog.state.restore->number != number_)
      co_return make_error(ErrorCode::fenced, "the import into volume '{}' has timed out", get_name());
    properties_ = root_->get_configuration().properties;
    shards_.assign(count_cut_shards(properties_), root_);
    std::vector<Task<Status>> locks;
    locks.reserve(shards_.size());
    for (std::uint32_t index = 0; index < shards_.size(); ++index) locks.push_back(lock_shard(index, catalog));
    FHV_TRY(co_return, co_await await_first_failure(std::move(locks), kMaxComparisonCount));
    // The new snapshot would not include such a shard.
    FHV_TRY(co_return, co_await fetch_catalog(*root_));
    if (count_cut_shards(root_->get_configuration().properties) !=
        catalog.state.restore->pending_import->snapshot.shard_count)
      co_return make_error(ErrorCode::busy, "{} '{}' has got a shard while it was being locked", get_noun(),
                           get_name());
    if (!is_bucket()) co_return Status();
    FHV_TRY_VALUE(co_return, is_equal, co_await bucket_.emplace(*root_, number_).compare_content(base_));
    co_return is_equal ? Status() : make_difference_error();
  }

  Task<Status> lock_shard(std::uint32_t index, const Catalog& catalog) {
    const BeginRestore command = make_shard_restore(catalog, index);
    if (index > 0) {
      FHV_TRY_VALUE(co_return, shard,
                    co_await root_->open_shard(get_shard_id(root_->get_configuration().volume, properties_, index)));
      shards_[index] = shard;
      FHV_TRY(co_return, co_await execute_command(*shard, command));
    }
    if (is_bucket()) co_return Status();
    if (is_tree()) {
      FHV_TRY_VALUE(co_return, is_equal, co_await compare_tree(root_, command.source_cut, number_));
      if (is_equal) co_return Status();
    } else {
      ShardComparison comparison(*shards_[index], command.source_cut, number_);
      FHV_TRY(co_return, co_await comparison.compare_shard());
      if (!comparison.has_difference()) co_return Status();
    }
    co_return make_difference_error();
  }

  Status make_difference_error() const {
    return make_error(ErrorCode::wrong_state,
                      "{} '{}' differs from snapshot '{}', on which the stream is based; `fhv snapshot restore {}` "
                      "returns it to that",
                      get_noun(), get_name(), base_.name, format_path(base_.name));
  }

  Task<Status> admit_content() {
    if (!is_bucket() || properties_.tenant.empty()) co_return co_await options_.admit_content(data_bytes_);
    FHV_TRY_VALUE(co_return, base_bytes, co_await measure_bucket_cut(*root_, base_.cut, base_.shard_count));
    FHV_TRY_VALUE(co_return, used_bytes, co_await measure_bucket_cut(*root_, number_, count_cut_shards(properties_)));
    co_return co_await options_.admit_content(used_bytes - std::min(used_bytes, base_bytes));
  }

  Task<Status> confirm_locks() {
    std::vector<Task<Status>> confirmations;
    confirmations.reserve(shards_.size());
    for (std::uint32_t index = 0; index < shards_.size(); ++index) confirmations.push_back(confirm_lock(index));
    return await_first_failure(std::move(confirmations), kMaxConcurrentShardCount);
  }

  // An accepted loss revokes the lock, which the importer does not otherwise notice after its last write to the shard.
  Task<Status> confirm_lock(std::uint32_t index) {
    FHV_TRY_VALUE(co_return, shard, co_await execute_command(*shards_[index], DescribeShard{}));
    if (shard.restore && shard.restore->is_import && shard.restore->number == number_) co_return Status();
    co_return make_error(
        ErrorCode::fenced,
        "shard {} of {} '{}' has lost the import's lock, since a loss was accepted or the import has timed out", index,
        get_noun(), get_name());
  }

  Task<Status> write_stream(StreamInput& input) {
    has_read_input_ = true;
    FHV_TRY(co_return, co_await options_.confirm_lock());
    FHV_TRY(co_return, co_await advance_stage(ImportStage::writing));
    if (bucket_) {
      const BucketSource source = [&input] { return input.read_bucket_items(); };
      const WriteWindow window{kWindowBytes, kMaxBucketCommandCount};
      co_return co_await write_bucket_items(source, *bucket_, window, options_.bypasses_governance);
    }
    // Restores, clones and later increments rely on a snapshot having only holes beyond its size.
    std::optional<StreamExtent> hole;
    if (!is_tree() && header_.size_bytes < base_.size_bytes)
      hole = {header_.size_bytes, base_.size_bytes - header_.size_bytes};
    const StreamInput::BatchWriter writer = [this](ShardBatch batch) {
      data_bytes_ += get_total_size(batch.payload);
      defer_punches(batch);
      return write_batch(std::move(batch));
    };
    FHV_TRY(co_return, co_await input.copy_extents(properties_, kWindowBytes, writer, hole));
    std::vector<Task<Status>> punches;
    punches.reserve(deferred_punches_.size());
    for (const ShardPunches& deferred : deferred_punches_) punches.push_back(write_punches(deferred));
    co_return co_await await_first_failure(std::move(punches), kMaxPunchBatchCount);
  }

  struct ShardPunches {
    std::uint32_t shard_index = 0;
    std::vector<ExtentRange> ranges;
  };

  // A rollback must allocate each punched range again, so no punch precedes a write that can fill a node, even if the
  // shards apply it at once. The extents of a stream are disjoint, so their order does not affect the content.
  void defer_punches(ShardBatch& batch) {
    const auto is_punch = [](const Operation& operation) { return operation.type == Operation::Type::punch_extent; };
    ShardPunches deferred{batch.shard_index};
    for (const Operation& operation : batch.operations) {
      if (is_punch(operation)) deferred.ranges.push_back({operation.object, operation.offset, operation.length});
    }
    if (std::erase_if(batch.operations, is_punch) > 0) deferred_punches_.push_back(std::move(deferred));
  }

  Task<Status> write_punches(const ShardPunches& deferred) {
    ShardBatch batch{deferred.shard_index};
    for (const ExtentRange& range : deferred.ranges)
      batch.operations.push_back({.type = Operation::Type::punch_extent,
                                  .object = range.object,
                                  .offset = range.offset,
                                  .length = range.length});
    co_return co_await write_batch(std::move(batch), /*defers_punches=*/true);
  }

  Task<Status> write_batch(ShardBatch batch, bool defers_punches = false) {
    if (batch.operations.empty()) co_return Status();
    IoCall call = make_call(WriteImport{number_, std::move(batch.operations), header_.id_bound, defers_punches});
    call.data = Bytes::concatenate(batch.payload);
    FHV_TRY(co_return, co_await shards_[batch.shard_index]->execute(std::move(call)));
    co_return Status();
  }

  Transport& transport_;
  const std::shared_ptr<VolumeClient> root_;
  const StreamHeader& header_;
  const ImportOptions& options_;
  SnapshotInfo base_;
  CutNumber number_ = 0;
  bool has_read_input_ = false;
  std::uint64_t data_bytes_ = 0;  // That a disk or a tree has got.
  VolumeProperties properties_;   // As of the lock.
  std::vector<std::shared_ptr<VolumeClient>> shards_;
  std::vector<ShardPunches> deferred_punches_;
  std::optional<LockedBucket> bucket_;
};

}  // namespace

Task<Status> import_increment(Transport& transport, StreamInput& input, const StreamHeader& header, std::string name,
                              ImportOptions options) {
  const std::unique_ptr<Client> client = create_client(transport, {kRetryTimeout});
  Result<std::shared_ptr<VolumeClient>> root = co_await client->open_volume(name);
  if (!root && root.error().code == ErrorCode::not_found) root.error().message += "; import a full stream first";
  if (!root) co_return std::unexpected(std::move(root.error()));
  if (const VolumeKind kind = (*root)->get_configuration().properties.kind; kind != header.kind) {
    co_return make_error(ErrorCode::invalid_argument, "volume '{}' has kind {}, but the stream has kind {}", name,
                         get_kind_name(kind), get_kind_name(header.kind));
  }
  IncrementImporter importer(transport, *root, header, options);
  FHV_TRY(co_return, co_await importer.check_volume());
  const Configuration& configuration = (*root)->get_configuration();
  const bool grows_disk = header.kind == VolumeKind::block && header.size_bytes > configuration.properties.size_bytes;
  if (options.admission != nullptr) {
    VolumeProperties properties = configuration.properties;
    const std::uint64_t current_size = properties.size_bytes;
    if (grows_disk) properties.size_bytes = header.size_bytes;
    FHV_TRY(co_return, co_await options.admission->admit_volume(properties, current_size));
  }
  if (!grows_disk) {
    FHV_TRY(co_return, co_await input.verify_ahead(kVerifiedPrefixBytes));
  } else {
    // A disk cannot shrink, so everything that could refuse the stream precedes the growth.
    FHV_TRY(co_return, co_await input.verify_ahead(std::numeric_limits<std::uint64_t>::max()));
    FHV_TRY(co_return, co_await importer.check_volume());
    FHV_TRY(co_return, co_await importer.run_import(nullptr));
    const PropertyChange growth{.size_bytes = header.size_bytes, .expected_id = configuration.volume};
    FHV_TRY(co_return, co_await update_volume(transport, name, growth, options.initiator));
    if (options.admission != nullptr) co_await options.admission->confirm_size();
  }
  if (header.kind == VolumeKind::bucket)
    FHV_TRY(co_return, co_await prepare_bucket(transport, *root, header.large_object_bytes, options.initiator));
  // A client can have opened the disk while the input was awaited.
  Status status = co_await importer.check_volume();
  // A bucket gets shards and repairs its key ranges by itself.
  for (int attempt_count = 1; status; ++attempt_count) {
    status = co_await importer.run_import(&input);
    if (status || status.error().code != ErrorCode::busy || header.kind != VolumeKind::bucket ||
        importer.has_read_input() || attempt_count == kMaxLockAttemptCount)
      break;
    status = {};
  }
  if (status || !grows_disk) co_return status;
  co_return make_partial_failure(status.error(), fmt::format("disk '{}' has grown, but the import failed", name));
}

}  // namespace fhv::backup
