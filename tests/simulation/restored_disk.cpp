#include "simulation/restored_disk.h"

#include <fmt/ranges.h>

#include <ranges>

#include "backup/descriptor_io.h"
#include "client/caller_connection.h"
#include "fleet/snapshots.h"
#include "simulation/cell_access.h"
#include "simulation/stream_files.h"

namespace fhv::simulation {
namespace {

constexpr const char* kDiskName = "modelled-disk";
constexpr const char* kCounterPrefix = "restores";
constexpr std::size_t kCellSize = kShardSizeUnit;
constexpr std::size_t kCellCount = 6;
constexpr std::size_t kMaxSnapshotCount = 3;
constexpr std::size_t kMaxCopyCount = 2;

// The stream changes the cells in which `content` differs from `base_content`.
UniqueDescriptor encode_increment(const backup::StreamHeader& header, const std::vector<std::uint64_t>& base_content,
                                  const std::vector<std::uint64_t>& content) {
  backup::StreamEncoder encoder;
  ByteChain stream;
  FHV_CHECK(encoder.append_header(stream, header).has_value());
  for (std::size_t cell = 0; cell < kCellCount; ++cell) {
    if (content[cell] == base_content[cell]) continue;
    encoder.append_extent(stream, {cell * kCellSize, kCellSize,
                                   content[cell] == 0 ? Bytes() : encode_cell(content[cell], cell, kCellSize)});
  }
  encoder.append_end(stream);
  UniqueDescriptor file = create_stream_file();
  FHV_CHECK(backup::write_fully(file.get(), stream));
  return file;
}

Task<Result<std::vector<std::uint64_t>>> read_cells(block::DiskClient& disk) {
  FHV_TRY_VALUE(co_return, data, co_await disk.read_range(0, kCellCount * kCellSize));
  std::vector<std::uint64_t> content(kCellCount);
  for (std::size_t cell = 0; cell < kCellCount; ++cell)
    content[cell] = decode_cell(data.slice(cell * kCellSize, kCellSize), cell, kCellSize);
  co_return content;
}

Task<std::unique_ptr<block::DiskClient>> open_disk_until_success(Client& client, std::string name) {
  for (;; co_await sleep_for(kRetryDelay)) {
    if (auto disk = co_await block::DiskClient::open_disk(client, name, "", 1s)) co_return std::move(*disk);
  }
}

}  // namespace

VolumeProperties RestoredDisk::get_properties() const {
  return {
      .name = kDiskName, .kind = VolumeKind::block, .size_bytes = kCellCount * kCellSize, .shard_size = 2 * kCellSize};
}

Task<> RestoredDisk::run_clients() {
  versions_.push_back({Content(kCellCount)});
  const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {1s});
  const std::shared_ptr<VolumeClient> root = co_await open_until_success(*client, kDiskName);
  TaskScope reader;
  reader.spawn(run_reader());
  while (!is_stopping_) {
    if (random_.draw_chance(0.3)) co_await sleep_for(draw_jitter(scenario_.fault_phase_duration / 100));
    const std::uint64_t choice = random_.draw_below(100);
    if (snapshots_.size() > kMaxSnapshotCount) {
      const snapshot::Delete command{snapshots_.front().info.name, snapshots_.front().info.id};
      snapshots_.erase(snapshots_.begin());
      co_await change_catalog(*root, command, ErrorCode::not_found);
    } else if (choice < 25) {
      co_await write_cell(*root);
    } else if (choice < 45 || snapshots_.empty()) {
      if (const auto info = co_await create_settled_snapshot(*root))
        snapshots_.push_back({*info, versions_.back().content});
    } else if (choice < 60) {
      co_await restore_snapshot(random_.draw_element(snapshots_));
    } else if (choice < 68) {
      co_await replace_open_disk(root, random_.draw_element(snapshots_));
    } else if (choice < 95 || copy_count_ == kMaxCopyCount) {
      co_await import_increment(*root, snapshots_.back());
    } else {
      co_await import_copy(*client, random_.draw_element(snapshots_));
    }
  }
  for (const Reading& reading : readings_) check_reading(reading);
}

// The success of a repetition fences the client's earlier attempts.
Task<> RestoredDisk::write_cell(VolumeClient& root) {
  const std::size_t cell = random_.draw_below(kCellCount);
  versions_.push_back({versions_.back().content, /*is_write=*/true});
  versions_.back().content[cell] = ++last_value_;
  const CellRequest request{{RegisterOperation::Type::write, last_value_}, cell, 1, kCellSize};
  while (!co_await access_cells(root, request)) co_await sleep_for(kRetryDelay);
  ++acknowledged_version_;
}

// A killed command's request can still begin a restore, until a later restore has begun.
Task<> RestoredDisk::restore_snapshot(Snapshot source) {
  versions_.push_back({source.content});
  const snapshot::SnapshotPath path{kDiskName, source.info.name};
  for (;; co_await sleep_for(kRetryDelay)) {
    const auto status =
        co_await run_or_kill(snapshot::restore_snapshot(caller_->get_transport(), path), kCounterPrefix);
    if (status && *status) break;
  }
  ++acknowledged_version_;
  report_.increment_counter("restores.restores");
}

Task<> RestoredDisk::import_increment(VolumeClient& root, Snapshot base) {
  const Content previous = versions_.back().content;
  Content content = base.content;
  for (std::uint64_t& value : content) {
    if (random_.draw_chance(0.6)) value = random_.draw_chance(0.2) ? 0 : ++last_value_;
  }
  const auto id = draw_id<snapshot::SnapshotId>();
  const backup::StreamHeader header{.volume_name = kDiskName,
                                    .snapshot = {fmt::format("s{:x}", id.value), id.value},
                                    .base = backup::SnapshotLabel{base.info.name, base.info.id.value},
                                    .size_bytes = kCellCount * kCellSize};
  versions_.push_back({content});
  const std::optional<Status> status = co_await run_or_kill(
      import_file(caller_->get_transport(), encode_increment(header, base.content, content), kDiskName),
      kCounterPrefix);
  const snapshot::Catalog catalog = co_await wait_for_settled_catalog(root);
  const auto imported = std::ranges::find(catalog.snapshots, id, &snapshot::SnapshotInfo::id);
  const bool is_imported = imported != catalog.snapshots.end();
  if (status && (*status || !is_outcome_unknown(status->error().code)) && status->has_value() != is_imported)
    report_.record_violation("wrong outcome of an import: {}", *status ? "success" : status->error().message);
  if (is_imported && previous != base.content)
    report_.record_violation("import overwrote a write: the disk differed from {}", base.info.name);
  if (is_imported) snapshots_.push_back({*imported, content});
  if (!is_imported) versions_.back().content = previous;
  ++acknowledged_version_;
  report_.increment_counter(is_imported ? "restores.increments" : "restores.increments_without_effect");
}

Task<> RestoredDisk::import_copy(Client& client, Snapshot source) {
  const snapshot::SnapshotPath path{kDiskName, source.info.name};
  Result<UniqueDescriptor> file = co_await export_file(client, path);
  if (!file) co_return;
  const std::string name = fmt::format("{}-copy{}", kDiskName, ++copy_count_);
  const auto status =
      co_await run_or_kill(import_file(caller_->get_transport(), std::move(*file), name), kCounterPrefix);
  if (!status || !*status) co_return;
  co_await compare_disk(client, name, source.content);
  report_.increment_counter("restores.full_imports");
}

// The writer's record must prevent a restore whatever has failed, and also once its lease has ended.
Task<> RestoredDisk::replace_open_disk(std::shared_ptr<VolumeClient> root, Snapshot source) {
  SocketConnection connection(nullptr, /*is_pipelined=*/false);
  const Result<std::unique_ptr<block::DiskClient>> opened = co_await block::DiskClient::open_disk(root, "");
  if (!opened) co_return;
  block::DiskClient& disk = **opened;
  disk.bind_connection(connection, {.writer = draw_id<block::WriterId>(),
                                    .peer = draw_id<block::PeerId>(),
                                    .group = draw_id<block::ConnectionGroupId>()});
  if (co_await disk.store_client_record(1s, /*waits_if_detached=*/false)) {
    if (random_.draw_chance(0.5)) disk.release_lease();
    const snapshot::SnapshotPath path{kDiskName, source.info.name};
    const Status status = co_await snapshot::restore_snapshot(caller_->get_transport(), path);
    if (status) report_.record_violation("restore of an open disk: {}", source.info.name);
    if (!status && status.error().code == ErrorCode::busy) report_.increment_counter("restores.refusals_in_use");
    // A request with an unknown outcome may take effect once the record is gone.
    if (status || !is_outcome_unknown(status.error().code)) source.content.clear();
  } else {
    source.content.clear();
  }
  if (!source.content.empty()) versions_.push_back({source.content});
  // The reset also fences a record whose request is still on its way.
  while (!co_await disk.reset_writers()) co_await sleep_for(kRetryDelay);
  disk.release_lease();
  if (source.content.empty()) co_return;
  co_await restore_snapshot(source);
  ++acknowledged_version_;
}

Task<> RestoredDisk::run_reader() {
  const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {1s});
  while (true) {
    const std::unique_ptr<block::DiskClient> disk = co_await open_disk_until_success(*client, kDiskName);
    for (bool is_served = true; is_served; co_await sleep_for(draw_jitter(scenario_.fault_phase_duration / 300))) {
      const std::size_t first_version = acknowledged_version_;
      const Result<Content> content = co_await read_cells(*disk);
      is_served = content.has_value();
      if (is_served) readings_.push_back({first_version, versions_.size() - 1, *content});
    }
  }
}

// A read that spans shards is not atomic with respect to writes.
void RestoredDisk::check_reading(const Reading& reading) {
  const auto first = versions_.begin() + static_cast<std::ptrdiff_t>(reading.first_version);
  const auto end = versions_.begin() + static_cast<std::ptrdiff_t>(reading.last_version) + 1;
  const auto has_cell = [&](std::size_t cell) {
    return std::any_of(first, end,
                       [&](const Version& version) { return version.content[cell] == reading.content[cell]; });
  };
  const bool is_expected = std::any_of(first + 1, end, std::mem_fn(&Version::is_write))
                               ? std::ranges::all_of(std::views::iota(0UZ, kCellCount), has_cell)
                               : std::ranges::find(first, end, reading.content, &Version::content) != end;
  if (!is_expected) {
    report_.record_violation("wrong read of the restored disk: {} between {} and {}", reading.content, first->content,
                             (end - 1)->content);
  }
  report_.increment_counter("restores.reads");
}

Task<> RestoredDisk::compare_disk(Client& client, std::string name, Content expected) {
  for (;; co_await sleep_for(kRetryDelay)) {
    const std::unique_ptr<block::DiskClient> disk = co_await open_disk_until_success(client, name);
    const Result<Content> content = co_await read_cells(*disk);
    if (!content) continue;
    if (*content != expected)
      report_.record_violation("wrong content of a restored disk: {} has {}, not {}", name, *content, expected);
    co_return;
  }
}

Task<> RestoredDisk::compare_content() {
  const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {1s});
  co_await compare_disk(*client, kDiskName, versions_.back().content);
  for (const Snapshot& snapshot : snapshots_)
    co_await compare_disk(*client, fmt::format("{}@{}", kDiskName, snapshot.info.name), snapshot.content);
}

Task<> RestoredDisk::check_leases() {
  const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {1s});
  const std::shared_ptr<VolumeClient> root = co_await open_until_success(*client, kDiskName);
  const snapshot::SnapshotPath path{kDiskName, snapshots_.back().info.name};
  const std::shared_ptr<void> disk_hold = root->hold_open(HoldMode::open);
  const std::shared_ptr<void> snapshot_hold = root->hold_snapshot_open(snapshots_.back().info.cut, HoldMode::open);
  co_await sleep_for(10s);
  if (co_await snapshot::restore_snapshot(caller_->get_transport(), path))
    report_.record_violation("restore of an open disk: {}, despite a lease", path.snapshot_name);
  if (co_await snapshot::delete_snapshot(caller_->get_transport(), path))
    report_.record_violation("deletion of an open snapshot: {}", path.snapshot_name);
  report_.increment_counter("restores.refusals_by_lease");
}

void RestoredDisk::check_settled_state() {
  if (!snapshots_.empty()) run_check(check_leases(), "the check of the leases");
}

}  // namespace fhv::simulation
