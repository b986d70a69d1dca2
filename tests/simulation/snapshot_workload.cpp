#include "simulation/snapshot_workload.h"

#include "client/snapshot_client.h"
#include "fleet/snapshots.h"

namespace fhv::simulation {
namespace {

using Type = RegisterOperation::Type;

constexpr std::size_t kMaxLiveCount = 6;  // Per volume.

// Returns 0 if no single mutation of `history` is known to have stored `value`.
std::uint64_t find_write_start(const std::vector<RegisterOperation>& history, std::uint64_t value) {
  for (const RegisterOperation& operation : history) {
    if ((operation.type == Type::write && value != 0 && operation.value == value) ||
        (operation.type == Type::increment && operation.result == value))
      return operation.start_time;
  }
  return 0;
}

}  // namespace

void enable_snapshots(Scenario& scenario, std::uint64_t seed) {
  if (seed % 3 != 2) return;
  VolumeProperties& first = scenario.volumes.front();
  if (first.kind == VolumeKind::bucket && first.shard_size != 0) return;
  if (first.kind == VolumeKind::bucket) first = {first.name, VolumeKind::block, kMiB};
  Simulator random(seed);
  scenario.snapshot_interval = scenario.fault_phase_duration / (10 + random.draw_below(150));
  // Snapshots differ only if writes fall between them.
  scenario.think_time /= 2;
}

std::vector<SnapshotWorkload::Snapshot*> SnapshotWorkload::list_snapshots(const std::string& volume_name) {
  std::vector<Snapshot*> snapshots;
  for (Snapshot& snapshot : snapshots_) {
    if (snapshot.path.volume_name == volume_name && !snapshot.is_deleted) snapshots.push_back(&snapshot);
  }
  return snapshots;
}

Task<> SnapshotWorkload::run_operator(Transport& transport, Client& client) {
  while (true) {
    co_await sleep_for(draw_jitter(scenario_.snapshot_interval));
    const VolumeProperties& properties = random_.draw_element(scenario_.volumes);
    if (properties.kind == VolumeKind::bucket) continue;
    const std::vector<Snapshot*> snapshots = list_snapshots(properties.name);
    if (snapshots.empty() || (snapshots.size() < kMaxLiveCount && random_.draw_chance(0.5))) {
      co_await await_with_timeout(create_snapshot(transport, properties.name), 5s);
    } else if (random_.draw_chance(0.5)) {
      co_await await_with_timeout(delete_snapshot(transport, *random_.draw_element(snapshots)), 5s);
    } else if (const auto volume = co_await client.open_volume(properties.name)) {
      co_await await_with_timeout(read_snapshot(*volume, *random_.draw_element(snapshots)), 5s);
    }
  }
}

void SnapshotWorkload::record_completion(Snapshot& snapshot) {
  if (snapshot.end_time == RegisterOperation::kNever) snapshot.end_time = ++event_count_;
}

Task<bool> SnapshotWorkload::create_snapshot(Transport& transport, std::string volume_name) {
  Snapshot& snapshot = snapshots_.emplace_back(
      Snapshot{.path = {std::move(volume_name), fmt::format("s{}", snapshots_.size())}, .start_time = ++event_count_});
  const Result<snapshot::SnapshotInfo> created = co_await snapshot::create_snapshot(transport, snapshot.path);
  report_.increment_counter(created ? "snapshots.created" : "snapshots.creation_failed");
  if (created) record_completion(snapshot);
  co_return created.has_value();
}

Task<bool> SnapshotWorkload::delete_snapshot(Transport& transport, Snapshot& snapshot) {
  snapshot.may_be_deleted = true;
  const Status deleted = co_await snapshot::delete_snapshot(transport, snapshot.path, /*is_forced=*/true);
  snapshot.is_deleted = deleted || deleted.error().code == ErrorCode::not_found;
  if (deleted) report_.increment_counter("snapshots.deleted");
  co_return deleted.has_value();
}

Task<bool> SnapshotWorkload::read_snapshot(std::shared_ptr<VolumeClient> volume, Snapshot& snapshot) {
  const std::string name = snapshot.path.volume_name + '@' + snapshot.path.snapshot_name;
  const auto is_absent = [&](const Error& error) {
    if (error.code != ErrorCode::not_found) return false;
    if (snapshot.end_time != RegisterOperation::kNever && !snapshot.may_be_deleted)
      report_.record_violation("snapshot lost: {}: {}", name, error.message);
    return true;
  };
  const Result<snapshot::SnapshotInfo> info = co_await snapshot::find_snapshot(*volume, snapshot.path.snapshot_name);
  if (!info) co_return is_absent(info.error());
  record_completion(snapshot);
  snapshot.volume = volume->get_configuration().volume;
  const bool is_disk = volume->get_configuration().properties.kind == VolumeKind::block;
  const std::size_t cell_count =
      std::min(scenario_.cell_count, is_disk ? info->size_bytes / scenario_.cell_size : SIZE_MAX);
  const std::shared_ptr<VolumeClient> view = snapshot::make_snapshot_view(volume, info->cut);
  std::size_t cell = 0;
  while (cell < cell_count) {
    const CellRequest request{.first_cell = cell,
                              .cell_count = is_disk ? std::min<std::size_t>(4, cell_count - cell) : 1,
                              .cell_size = scenario_.cell_size};
    const Result<std::vector<std::uint64_t>> values = co_await access_cells(*view, request);
    if (!values) co_return is_absent(values.error());
    for (const std::uint64_t value : *values) {
      if (const std::uint64_t first = snapshot.values.try_emplace(cell, value).first->second; first != value)
        report_.record_violation("snapshot changed: cell {} of {} from {} to {}", cell, name, first, value);
      ++cell;
    }
  }
  report_.increment_counter("snapshots.read");
  co_return true;
}

Task<> SnapshotWorkload::read_all_snapshots(std::shared_ptr<VolumeClient> volume) {
  for (Snapshot* snapshot : list_snapshots(volume->get_configuration().properties.name)) {
    while (!co_await read_snapshot(volume, *snapshot)) co_await sleep_for(1s);
  }
}

void SnapshotWorkload::add_reads(Histories& histories) const {
  for (const Snapshot& snapshot : snapshots_) {
    // The instant is after the start of every write that the snapshot holds, in whichever cell.
    std::set<std::uint64_t, std::greater<>> start_times{snapshot.start_time};
    for (const auto& [cell, value] : snapshot.values)
      start_times.insert(std::min(find_write_start(histories[{snapshot.volume, cell}], value), snapshot.end_time));
    start_times.erase(snapshot.end_time);  // The cell of such a write is not linearizable.
    for (const auto& [cell, value] : snapshot.values) {
      std::vector<RegisterOperation>& history = histories[{snapshot.volume, cell}];
      const auto is_unused = [&](std::uint64_t time) {
        return std::ranges::count(history, time, &RegisterOperation::start_time) == 0;
      };
      history.push_back({.result = value,
                         .start_time = *std::ranges::find_if(start_times, is_unused),
                         .end_time = snapshot.end_time});
    }
  }
}

}  // namespace fhv::simulation
