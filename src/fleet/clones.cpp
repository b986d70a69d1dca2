// A clone has its source's shard map, so each of its copies pulls one shard of the snapshot
// (journal/decisions/clones.md). A file tree's data shards have no snapshots. They are copied whole, after the root,
// and so with all that it refers to.

#include "fleet/clones.h"

#include "client/data_shard_client.h"
#include "client/snapshot_client.h"
#include "fleet/feature_level.h"
#include "fleet/initial_content.h"
#include "fleet/scan.h"
#include "io/task_pool.h"
#include "ownership/shards.h"
#include "protocol/claim_messages.h"

namespace fhv {
namespace {

// Each outlasts a failover of the source.
constexpr Duration kSourceRetryTimeout = 30s;
constexpr Duration kFailureTimeout = 30s;
constexpr Duration kResumeDelay = 200ms;
constexpr Duration kSweepPollInterval = 20ms;
constexpr CallOptions kPullCall{.timeout = 20s};
constexpr std::size_t kSourcesPerPull = 2;

struct SourceShard {
  std::shared_ptr<VolumeClient> volume;
  snapshot::CutDescription cut;
  // That all copies get. The `cut` of a data shard advances with each description, but a copy cannot follow it.
  Sequence copied_sequence = 0;
  bool has_inherited_blobs = false;  // Of a data shard.

  std::vector<ClaimSource> list_copies() const {
    const Configuration& configuration = volume->get_configuration();
    return {{configuration.owner, configuration.volume, configuration.generation},
            {configuration.mirror, configuration.volume, configuration.generation}};
  }
};

// Decides when and from where each copy of one shard pulls. A node receives the content over its link once, and makes
// its further copies from that one. Each node that has it supplies another, so their number doubles with each round.
class Distribution {
 public:
  // With `is_source_mutable`, only one copy pulls from `sources`, since a second one could receive something else.
  Distribution(const std::vector<ClaimSource>& sources, bool is_source_mutable)
      : is_source_mutable_(is_source_mutable) {
    for (const ClaimSource& source : sources) holders_.try_emplace(source.member.name, source);
  }

  // Waits until a copy on `node_name` may start. Call end_pull afterwards.
  Task<std::vector<ClaimSource>> start_pull(std::string node_name) {
    while (is_source_mutable_ && std::exchange(is_source_in_use_, true)) co_await changed_.wait();
    while (!holders_.contains(node_name) && (suppliers_.contains(node_name) || suppliers_.size() >= holders_.size()))
      co_await changed_.wait();
    if (holders_.contains(node_name)) co_return std::vector{holders_.at(node_name).source};
    std::vector<Holder*> suppliers;
    suppliers.reserve(holders_.size());
    for (auto& [name, holder] : holders_) suppliers.push_back(&holder);
    std::ranges::sort(suppliers, {}, &Holder::receiver_count);
    suppliers.resize(std::min(suppliers.size(), kSourcesPerPull));
    std::vector<ClaimSource> sources;
    for (Holder* holder : suppliers) {
      ++holder->receiver_count;
      sources.push_back(holder->source);
    }
    suppliers_.emplace(std::move(node_name), std::move(suppliers));
    co_return sources;
  }

  void end_pull(const ClaimSource& copy, bool is_complete) {
    if (const auto entry = suppliers_.extract(copy.member.name)) {
      for (Holder* holder : entry.mapped()) --holder->receiver_count;
    }
    is_source_in_use_ = false;
    if (is_complete && std::exchange(is_source_mutable_, false)) holders_.clear();
    if (is_complete) holders_.try_emplace(copy.member.name, copy);
    changed_.notify_all();
  }

 private:
  struct Holder {
    ClaimSource source;
    std::size_t receiver_count = 0;
  };

  std::map<std::string, Holder> holders_;                  // By node name.
  std::map<std::string, std::vector<Holder*>> suppliers_;  // By the name of the node that they send to.
  bool is_source_mutable_;
  bool is_source_in_use_ = false;
  Signal changed_;
};

class SnapshotContent final : public InitialContent {
 public:
  SnapshotContent(Transport& transport, CloneObserver observer)
      : transport_(transport), observer_(std::move(observer)) {}

  Task<Status> open_source(const snapshot::SnapshotPath& path) {
    path_ = format_snapshot_path(path);
    FHV_TRY_VALUE(co_return, root, co_await client_->open_volume(path.volume_name));
    FHV_TRY(co_return, check_volume_id(path, root->get_configuration().volume));
    FHV_TRY_VALUE(co_return, found, co_await snapshot::find_snapshot(*root, path.snapshot_name));
    snapshot_ = found;
    properties_ = root->get_configuration().properties;
    if (properties_.kind == VolumeKind::bucket)
      co_return make_error(ErrorCode::invalid_argument, "the nodes cannot copy snapshot '{}' of a bucket", path_);
    const std::uint64_t last_offset = std::max<std::uint64_t>(snapshot_.size_bytes, 1) - 1;
    shards_.resize(file::has_data_shards(properties_) ? count_shards(properties_)
                                                      : 1 + find_shard_range(properties_, last_offset, 1).index);
    shards_.front().volume = root;
    std::vector<Task<Status>> descriptions;
    descriptions.reserve(shards_.size());
    for (std::uint32_t index = 0; index < shards_.size(); ++index) descriptions.push_back(describe_shard(index));
    co_return co_await await_first_failure(std::move(descriptions), kMaxConcurrentShardCount);
  }

  Result<VolumeSpec> complete_spec(CloneSpec clone) const {
    VolumeSpec& spec = clone.volume;
    VolumeProperties& properties = spec.properties;
    FHV_TRY(return, inherit_clone_properties(clone, properties_, snapshot_.size_bytes, path_));
    const bool is_disk = properties.kind == VolumeKind::block;
    if (is_disk && properties.size_bytes < snapshot_.size_bytes) {
      return make_error(ErrorCode::invalid_argument, "size {} of clone '{}' is below size {} of snapshot '{}'",
                        properties.size_bytes, properties.name, snapshot_.size_bytes, path_);
    }
    if (is_disk) spec.min_root_size = shards_.size() > 1 ? properties_.root_size : snapshot_.size_bytes;
    if (shards_.size() == 1) return spec;
    if (properties.shard_size != properties_.shard_size) {
      return make_error(ErrorCode::invalid_argument, "clone '{}' needs the shard size {} of snapshot '{}'",
                        properties.name, properties_.shard_size, path_);
    }
    // A clone of a sharded volume cannot be kept whole.
    spec.min_shard_count = shards_.size();
    if (!spec.owner_name.empty() && spec.shard_nodes.empty())
      spec.shard_nodes.push_back({std::exchange(spec.owner_name, {}), std::exchange(spec.mirror_name, {})});
    return spec;
  }

  std::uint64_t estimate_bytes(std::uint32_t shard_index) const override {
    return shard_index < shards_.size() ? shards_[shard_index].cut.allocated_bytes : 0;
  }

  Task<std::vector<Status>> fill_claims(const std::vector<VolumeClaims>& volumes) override {
    snapshot::OpenHold hold(shards_.front().volume, snapshot_.cut);
    std::vector<Status> results(volumes.size());
    std::vector<Task<Status>> fills;
    copied_bytes_ = total_bytes_ = 0;
    if (properties_.kind == VolumeKind::file) is_fleet_upgraded_ = co_await record_upgrade();
    for (std::uint32_t index = 0; index < shards_.size(); ++index) {
      total_bytes_ += 2 * volumes.size() * estimate_bytes(index);
      fills.push_back(fill_shard(index, volumes, results));
    }
    if (file::has_data_shards(properties_)) {
      const Status status = co_await fill_tree(std::move(fills));
      for (Status& result : results) result = result ? status : result;
    } else {
      std::ignore = co_await await_first_failure(std::move(fills), kMaxConcurrentShardCount);
    }
    co_await hold.release();
    co_return results;
  }

  // The data shards of a file tree's clone serve no read before its first sweep.
  Task<Status> wait_for_sweep(std::string clone_name) {
    if (!file::has_data_shards(properties_)) co_return Status();
    FHV_TRY_VALUE(co_return, root, co_await client_->open_volume(clone_name));
    for (std::uint32_t index = 1; index < shards_.size(); ++index) {
      FHV_TRY_VALUE(co_return, shard, co_await file::open_data_shard(*root, index));
      for (;; co_await sleep_for(kSweepPollInterval)) {
        FHV_TRY_VALUE(co_return, status, co_await snapshot::execute_command(*shard, file::DescribeDataShard{}));
        if (!status.has_inherited_blobs) break;
      }
    }
    co_return Status();
  }

 private:
  // Runs the `fills` of a file tree's root and data shards.
  Task<Status> fill_tree(std::vector<Task<Status>> fills) {
    FHV_TRY(co_return, co_await std::move(fills.front()));
    fills.erase(fills.begin());
    FHV_TRY(co_return, co_await await_first_failure(std::move(fills), kMaxConcurrentShardCount));
    // After a forced deletion of the snapshot, the data shards can have freed its bytes.
    co_return co_await describe_shard(0);
  }

  // Yields true if no node of 0.5 can own a shard of a clone.
  Task<bool> record_upgrade() {
    return confirm_common_level(transport_, shards_.front().volume->get_configuration().owner.name,
                                FeatureLevel::release_0_6);
  }

  bool is_data_shard(std::uint32_t index) const { return index != 0 && file::has_data_shards(properties_); }

  // Also updates the shard's configuration.
  Task<Status> describe_shard(std::uint32_t index) {
    SourceShard& shard = shards_[index];
    if (!shard.volume) {
      VolumeClient& root = *shards_.front().volume;
      FHV_TRY_VALUE(co_return, volume,
                    co_await root.open_shard(get_shard_id(root.get_configuration().volume, properties_, index)));
      shard.volume = std::move(volume);
    }
    if (is_data_shard(index)) {
      FHV_TRY_VALUE(co_return, status, co_await snapshot::execute_command(*shard.volume, file::DescribeDataShard{}));
      shard.cut = {status.sequence, status.allocated_bytes};
      shard.has_inherited_blobs = status.has_inherited_blobs;
      co_return Status();
    }
    FHV_TRY_VALUE(co_return, cut, co_await execute_command(*shard.volume, snapshot::DescribeCut{snapshot_.cut}));
    shard.cut = cut;
    co_return Status();
  }

  // The failures of pulls go into `results`.
  Task<Status> fill_shard(std::uint32_t index, const std::vector<VolumeClaims>& volumes, std::vector<Status>& results) {
    if (is_data_shard(index)) {
      FHV_TRY(co_return, co_await describe_shard(index));
      if (shards_[index].cut.sequence == 0) co_return Status();
      if (is_fleet_upgraded_ && !shards_[index].has_inherited_blobs) {
        // The copies then count as inherited, as those of a shard with inherited blobs already do.
        file::FreeBlobRanges adoption{.adopts_inherited_blobs = true};
        FHV_TRY(co_return, co_await snapshot::execute_command(*shards_[index].volume, std::move(adoption)));
        FHV_TRY(co_return, co_await describe_shard(index));
      }
    }
    shards_[index].copied_sequence = shards_[index].cut.sequence;
    Distribution distribution(shards_[index].list_copies(), file::has_data_shards(properties_));
    TaskScope fills;
    for (std::size_t volume_index = 0; volume_index < volumes.size(); ++volume_index) {
      const Configuration& claim = volumes[volume_index][index];
      for (const Member* copy : {&claim.owner, &claim.mirror})
        fills.spawn(fill_copy(index, {*copy, claim.volume}, distribution, results[volume_index]));
    }
    co_await fills.join();
    co_return Status();
  }

  Task<> fill_copy(std::uint32_t index, ClaimSource copy, Distribution& distribution, Status& volume_result) {
    std::vector<ClaimSource> sources = co_await distribution.start_pull(copy.member.name);
    Status status = co_await run_pull(index, copy, std::move(sources), volume_result);
    distribution.end_pull(copy, status.has_value());
    if (volume_result) volume_result = std::move(status);
  }

  // Stops once another copy of the volume has failed. A transfer that fails resumes from the snapshot's own copies.
  Task<Status> run_pull(std::uint32_t index, const ClaimSource& copy, std::vector<ClaimSource> sources,
                        const Status& volume_result) {
    PullClaimRequest request{{copy.volume, copy.member.id},
                             shards_[index].copied_sequence,
                             std::move(sources),
                             index == 0 && is_fleet_upgraded_};
    std::uint64_t copied_bytes = 0;
    std::optional<Instant> deadline;
    while (volume_result) {
      const Result<PullClaimReply> reply = co_await transport_.call(copy.member.name, request, kPullCall);
      if (!reply) {
        co_return make_error(ErrorCode::busy, "node {} stopped copying snapshot '{}': {}", copy.member.name, path_,
                             reply.error().message);
      }
      if (reply->copied_bytes > copied_bytes) {
        copied_bytes_ += reply->copied_bytes - std::exchange(copied_bytes, reply->copied_bytes);
        deadline.reset();
      }
      if (observer_) observer_(copied_bytes_, std::max(copied_bytes_, total_bytes_));
      if (reply->is_complete) co_return Status();
      if (!reply->failure) continue;
      if (!deadline) deadline = get_time() + kFailureTimeout;
      Error failure = *reply->failure;
      if (failure.code == ErrorCode::conflict) co_return std::unexpected(std::move(failure));
      // Even `no_space` can pass: a source answers so while it has too many bytes waiting to be sent.
      if (get_time() < *deadline) {
        co_await sleep_for(kResumeDelay);
        const Status described = co_await describe_shard(index);
        if (!file::has_data_shards(properties_) || request.sources.front().generation != 0)
          request.sources = shards_[index].list_copies();
        if (described) continue;
        failure = described.error();
      }
      // Other nodes for the clone would not help, and nothing has been created.
      const bool is_kept = failure.code == ErrorCode::no_space || failure.code == ErrorCode::not_found ||
                           failure.code == ErrorCode::corrupt;
      co_return make_error(is_kept ? failure.code : ErrorCode::unreachable, "node {} cannot copy snapshot '{}': {}",
                           copy.member.name, path_, failure.message);
    }
    co_return volume_result;
  }

  Transport& transport_;
  const CloneObserver observer_;
  const std::unique_ptr<Client> client_ = create_client(transport_, {kSourceRetryTimeout});
  std::string path_;
  snapshot::SnapshotInfo snapshot_;
  VolumeProperties properties_;
  std::vector<SourceShard> shards_;  // Those that hold a part of the snapshot's range.
  bool is_fleet_upgraded_ = false;   // Determined only for a file tree.
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t total_bytes_ = 0;
};

}  // namespace

Status inherit_clone_properties(CloneSpec& clone, const VolumeProperties& source, std::uint64_t snapshot_size,
                                std::string_view snapshot_path) {
  VolumeProperties& properties = clone.volume.properties;
  properties.kind = source.kind;
  if (clone.expected_kind.value_or(properties.kind) != properties.kind) {
    return make_error(ErrorCode::invalid_argument, "snapshot '{}' has kind {}, not {}", snapshot_path,
                      get_kind_name(properties.kind), get_kind_name(*clone.expected_kind));
  }
  if (properties.size_bytes == 0) properties.size_bytes = snapshot_size;
  if (properties.shard_size == 0 && !properties.is_kept_whole) {
    properties.shard_size = source.shard_size;
    properties.is_kept_whole = source.is_kept_whole;
  }
  return {};
}

Task<std::vector<Status>> create_clones(Transport& transport, snapshot::SnapshotPath source,
                                        std::vector<CloneSpec> specs, std::string initiator, CloneObserver observer) {
  SnapshotContent content(transport, observer);
  std::vector<Status> results(specs.size(), co_await content.open_source(source));
  std::vector<VolumeSpec> valid_specs;
  for (std::size_t index = 0; index < specs.size(); ++index) {
    if (!results[index]) continue;
    if (Result<VolumeSpec> spec = content.complete_spec(specs[index])) {
      valid_specs.push_back(std::move(*spec));
    } else {
      results[index] = std::unexpected(std::move(spec.error()));
    }
  }
  const std::vector<Status> created =
      co_await create_filled_volumes(transport, std::move(valid_specs), content, initiator);
  auto next = created.begin();
  for (Status& result : results) {
    if (result) result = *next++;
  }
  std::vector<Task<Status>> sweeps;
  for (std::size_t index = 0; index < specs.size(); ++index) {
    if (results[index]) sweeps.push_back(content.wait_for_sweep(specs[index].volume.properties.name));
  }
  // The clones exist in any case, and their readers wait too.
  std::ignore =
      co_await await_with_timeout(await_first_failure(std::move(sweeps), kMaxConcurrentShardCount), kFailureTimeout);
  // A file tree has offloaded a part of the snapshot to a new shard meanwhile. That ends once all of it is offloaded.
  const auto lacks_shard = [](const Status& result) { return !result && result.error().code == ErrorCode::conflict; };
  std::vector<CloneSpec> repeated_specs;
  for (std::size_t index = 0; index < specs.size(); ++index) {
    if (lacks_shard(results[index])) repeated_specs.push_back(std::move(specs[index]));
  }
  if (repeated_specs.empty()) co_return results;
  const std::vector<Status> repeated =
      co_await create_clones(transport, source, std::move(repeated_specs), initiator, observer);
  next = repeated.begin();
  for (Status& result : results) {
    if (lacks_shard(result)) result = *next++;
  }
  co_return results;
}

}  // namespace fhv
