#include "simulation/sharded_tree.h"

#include <sys/stat.h>

#include <random>

#include "client/snapshot_client.h"
#include "fleet/clones.h"
#include "fleet/volumes.h"
#include "ownership/shards.h"
#include "support/tree_space.h"

namespace fhv::simulation {
namespace {

constexpr const char* kTreeName = "tree";
constexpr std::uint64_t kShardSize = 4 * kShardSizeUnit;
constexpr std::uint32_t kMaxFileLength = 24 * kKiB;
constexpr std::uint64_t kMaxChangeLength = 6 * kKiB;
constexpr std::size_t kMaxSnapshotCount = 3;
constexpr std::size_t kMaxCloneCount = 2;

// A later request of a client fences its earlier ones, and each of these has the same effect when it is repeated.
template <typename Command>
Task<typename Command::Reply> execute_until_success(VolumeClient& tree, Command command, Bytes data = {}) {
  const file::FileClient client({std::shared_ptr<void>(), &tree});
  for (;; co_await sleep_for(kRetryDelay)) {
    if (auto reply = co_await client.execute({}, command, data)) co_return std::move(*reply);
  }
}

std::string_view select_range(std::string_view content, const file::Read& read) {
  return content.substr(std::min<std::size_t>(read.offset, content.size()), read.length);
}

}  // namespace

VolumeProperties ShardedTree::get_properties() const {
  return {.name = kTreeName, .kind = VolumeKind::file, .shard_size = kShardSize};
}

ShardedTree::ShardedTree(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report)
    : ModelledVolume(cluster, scenario, report),
      oracle_(oracle),
      writer_client_(create_client(caller_->get_transport(), {1s})),
      reader_client_(create_client(caller_->get_transport(), {1s})) {}

ShardedTree::~ShardedTree() {
  const ProcessContext context(caller_->get_process());
  caller_->cancel_tasks();
  writer_client_.reset();
  reader_client_.reset();
}

Task<> ShardedTree::run_clients() {
  const std::shared_ptr<VolumeClient> tree = co_await open_until_success(*writer_client_, kTreeName);
  for (std::size_t index = 0; index < kFileCount; ++index) {
    const file::Create create{
        .entry = {file::kRootInode, fmt::format("data{}", index)}, .mode = S_IFREG, .existing_file_access = 0};
    inodes_[index] = (co_await execute_until_success(*tree, create)).attributes.inode;
  }
  TaskScope readers, clones;
  readers.spawn(run_reader(co_await open_until_success(*reader_client_, kTreeName)));
  while (!is_stopping_) {
    if (random_.draw_chance(0.3)) co_await sleep_for(draw_jitter(scenario_.fault_phase_duration / 100));
    const std::uint64_t choice = random_.draw_below(100);
    if (choice < 8 && snapshots_.size() < kMaxSnapshotCount) {
      co_await create_snapshot(*tree);
    } else if (choice >= 18 || snapshots_.empty()) {
      co_await change_file(*tree);
    } else if (choice < 13) {
      co_await delete_snapshot(*tree);
    } else if (choice < 17 || clone_count_ == kMaxCloneCount) {
      co_await restore_snapshot(*tree);
    } else {
      clones.spawn(clone_snapshot(random_.draw_element(snapshots_)));
    }
  }
  co_await clones.join();
}

Task<> ShardedTree::change_file(VolumeClient& tree) {
  const std::size_t index = random_.draw_below(kFileCount);
  std::string& content = versions_.emplace_back(Content(versions_.back()))[index];
  const std::uint64_t length = 1 + random_.draw_below(random_.draw_chance(0.2) ? 100 : kMaxChangeLength);
  const std::uint64_t offset = random_.draw_below(kMaxFileLength - length);
  if (random_.draw_chance(0.85)) {
    std::string data(length, '\0');
    std::ranges::generate(data, [engine = std::minstd_rand(random_.draw_random())]() mutable {
      return static_cast<char>(engine() >> 8);
    });
    content.resize(std::max(content.size(), offset + length));
    content.replace(offset, length, data);
    co_await execute_until_success(tree, file::Write{inodes_[index], offset}, Bytes::copy_from(data));
  } else if (random_.draw_chance(0.8)) {
    for (std::size_t position = offset; position < std::min(offset + length, content.size()); ++position)
      content[position] = 0;
    co_await execute_until_success(tree, file::Allocate{inodes_[index], offset, length, /*punches_hole=*/true});
  } else {
    content.resize(offset);
    co_await execute_until_success(tree, file::SetAttributes{inodes_[index], {.size = offset}});
  }
  ++acknowledged_version_;
  report_.increment_counter("trees.changes");
}

Task<> ShardedTree::create_snapshot(VolumeClient& tree) {
  if (const auto info = co_await create_settled_snapshot(tree)) snapshots_.push_back({*info, acknowledged_version_});
}

Task<> ShardedTree::delete_snapshot(VolumeClient& tree) {
  const auto deleted = snapshots_.begin() + static_cast<std::ptrdiff_t>(random_.draw_below(snapshots_.size()));
  const snapshot::Delete command{deleted->info.name, deleted->info.id};
  snapshots_.erase(deleted);
  co_await change_catalog(tree, command, ErrorCode::not_found);
}

Task<> ShardedTree::restore_snapshot(VolumeClient& tree) {
  const Snapshot source = random_.draw_element(snapshots_);
  versions_.push_back(Content(versions_[source.version]));
  const snapshot::Restore command{source.info.name, source.info.id};
  co_await change_catalog(tree, command);
  co_await wait_for_settled_catalog(tree);
  ++acknowledged_version_;
  report_.increment_counter("trees.restores");
}

// The writer continues meanwhile, and can delete the snapshot.
Task<> ShardedTree::clone_snapshot(Snapshot snapshot) {
  const std::string name = fmt::format("clone{}", ++clone_count_);
  const std::vector<CloneSpec> specs(1, CloneSpec{{{.name = name}}});
  const snapshot::SnapshotPath path{kTreeName, snapshot.info.name};
  if (!(co_await create_clones(caller_->get_transport(), path, specs, "operator", {})).front()) co_return;
  const std::shared_ptr<VolumeClient> clone = co_await open_until_success(*reader_client_, name);
  co_await compare_files(clone, snapshot.version);
  if (is_sharded(clone->get_configuration().properties)) report_.increment_counter("trees.sharded_clones");
}

Task<> ShardedTree::run_reader(std::shared_ptr<VolumeClient> tree) {
  while (true) {
    co_await sleep_for(draw_jitter(scenario_.fault_phase_duration / 300));
    const std::size_t index = random_.draw_below(kFileCount);
    const file::Read read{inodes_[index], random_.draw_below(kMaxFileLength / 2),
                          static_cast<std::uint32_t>(random_.draw_below(kMaxFileLength))};
    std::optional<Snapshot> snapshot;
    if (!snapshots_.empty() && random_.draw_chance(0.3)) snapshot = random_.draw_element(snapshots_);
    const std::size_t first_version = snapshot ? snapshot->version : acknowledged_version_;
    const file::FileClient client(snapshot ? snapshot::make_snapshot_view(tree, snapshot->info.cut) : tree);
    const file::FileResult<file::Read::Reply> reply = co_await client.execute({}, read);
    if (!reply && reply.error() == EIO && !report_.counters.contains("disk_loss.corruption"))
      report_.record_violation("offloaded data is unreadable: file {} at offset {}", index, read.offset);
    if (!reply) continue;
    bool is_expected = false;
    for (std::size_t version = first_version; version < (snapshot ? first_version + 1 : versions_.size()); ++version)
      is_expected |= reply->data.view() == select_range(versions_[version][index], read);
    if (!is_expected)
      report_.record_violation("wrong read of the sharded tree: file {} at offset {}", index, read.offset);
    report_.increment_counter("trees.reads");
  }
}

Task<> ShardedTree::compare_files(std::shared_ptr<VolumeClient> tree, std::size_t version) {
  for (std::size_t index = 0; index < kFileCount; ++index) {
    const file::Read::Reply reply =
        co_await execute_until_success(*tree, file::Read{inodes_[index], 0, kMaxFileLength});
    if (reply.data.view() == versions_[version][index]) continue;
    report_.record_violation("wrong content of a sharded tree: file {} of {} differs from version {}", index,
                             tree->get_configuration().properties.name, version);
  }
}

Task<> ShardedTree::compare_content() {
  const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {1s});
  const std::shared_ptr<VolumeClient> tree = co_await open_until_success(*client, kTreeName);
  for (const Snapshot& snapshot : snapshots_)
    co_await compare_files(snapshot::make_snapshot_view(tree, snapshot.info.cut), snapshot.version);
  co_await compare_files(tree, acknowledged_version_);
}

Task<> ShardedTree::compare_remaining_bytes() {
  constexpr std::uint32_t kReadLength = kKiB;
  const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {1s});
  const file::FileClient tree(co_await open_until_success(*client, kTreeName));
  for (std::size_t index = 0; index < kFileCount; ++index) {
    for (std::uint64_t offset = 0; offset < kMaxFileLength; offset += kReadLength) {
      const file::FileResult<file::Read::Reply> reply =
          co_await tree.execute({}, file::Read{inodes_[index], offset, kReadLength});
      if (!reply) continue;
      report_.increment_counter("trees.reads_after_losses");
      for (std::size_t position = offset; const char byte : reply->data.view()) {
        const auto has_byte = [&](const Content& content) {
          return position < content[index].size() && content[index][position] == byte;
        };
        if (byte != 0 && std::ranges::none_of(versions_, has_byte))
          report_.record_violation("foreign data after an accepted loss: file {} at offset {}", index, position);
        ++position;
      }
    }
  }
}

void ShardedTree::check_remaining_content() {
  run_check(compare_remaining_bytes(), "the comparison after an accepted loss");
}

void ShardedTree::check_settled_state() {
  const auto is_root = [](const auto& entry) {
    const VolumeProperties& properties = entry.second.get_latest().properties;
    return properties.name == kTreeName && !has_parent(properties) && entry.second.is_live();
  };
  const VolumeHistory& root = std::ranges::find_if(oracle_.get_volumes(), is_root)->second;
  TreeSpace space;
  std::uint64_t root_bytes = 0;
  const auto wait_for_sweep = [&] {
    for (const Instant deadline = random_.get_time() + kCheckTimeout; random_.get_time() < deadline;
         random_.run_for(5s)) {
      std::vector<const MemoryCopy*> copies;
      const Configuration& latest = root.get_latest();
      for (std::uint32_t index = 0; index < count_shards(latest.properties); ++index) {
        const Configuration& shard =
            oracle_.get_volumes().at(get_shard_id(latest.volume, latest.properties, index)).get_latest();
        copies.push_back(&cluster_.get_host(shard.owner.name).get_image().get_copy(shard.volume));
        if (index > 0 && copies.back()->state.extent_bytes > 2 * kShardSize)
          report_.record_violation("a data shard is too large: {}", format_configuration(shard));
      }
      space = measure_tree_space(copies);
      root_bytes = copies.front()->state.extent_bytes;
      if (space.unreferenced_bytes == 0 && space.missing_bytes == 0 && root_bytes <= kShardSize) return true;
    }
    return false;
  };
  if (!wait_for_sweep() && space.unreferenced_bytes > 0) {
    // A deposed owner's blob can arrive after its successor's sweep. The next generation sweeps again.
    report_.increment_counter("trees.late_blobs");
    std::ignore = caller_->run_task(update_volume(caller_->get_transport(), kTreeName, {}, "operator"));
  }
  if (wait_for_sweep()) return report_.increment_counter("trees.offloaded_bytes", space.stored_bytes);
  report_.record_violation("wrong space of the sharded tree: the root has {} bytes, {} are unreferenced and {} missing",
                           root_bytes, space.unreferenced_bytes, space.missing_bytes);
}

}  // namespace fhv::simulation
