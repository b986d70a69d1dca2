#include "simulation/backed_up_volume.h"

#include "base/log.h"
#include "ownership/shards.h"

namespace fhv::simulation {
namespace {

// A full import that fails can leave its name claimed, so each takes a new one.
constexpr std::size_t kMaxStandbyCount = 4;

}  // namespace

BackedUpVolume::BackedUpVolume(SimulatedCluster& cluster, const Scenario& scenario, Report& report,
                               std::string counter_prefix)
    : ModelledVolume(cluster, scenario, report), counter_prefix_(std::move(counter_prefix)) {
  const ProcessContext context(caller_->get_process());
  client_ = create_client(caller_->get_transport(), {1s, nullptr, /*is_background=*/random_.draw_chance(0.5)});
}

BackedUpVolume::~BackedUpVolume() {
  const ProcessContext context(caller_->get_process());
  caller_->cancel_tasks();
  client_.reset();
}

void BackedUpVolume::increment_counter(std::string_view name) {
  report_.increment_counter(fmt::format("{}.{}", counter_prefix_, name));
}

Task<> BackedUpVolume::run_clients() {
  const std::shared_ptr<VolumeClient> root = co_await open_until_success(*client_, get_properties().name);
  TaskScope writer;
  writer.spawn(run_writer(root));
  while (!is_stopping_) {
    co_await sleep_for(draw_jitter(scenario_.fault_phase_duration / 30));
    if (base_ && random_.draw_chance(0.1)) {
      co_await run_restore(*root, base_->info);
      increment_counter("restores");
    } else if (base_ || standby_count_ < kMaxStandbyCount) {
      co_await run_backup();
    }
  }
  co_await writer.join();
}

Task<> BackedUpVolume::run_writer(std::shared_ptr<VolumeClient> root) {
  while (!is_stopping_) {
    co_await change_content(root);
    co_await sleep_for(draw_jitter(scenario_.fault_phase_duration / 100));
  }
}

Task<bool> BackedUpVolume::run_backup() {
  const std::string name = get_properties().name;
  const std::shared_ptr<VolumeClient> root = co_await open_until_success(*client_, name);
  const std::optional<snapshot::SnapshotInfo> info = co_await create_settled_snapshot(*root);
  if (!info) co_return false;
  Snapshot snapshot{*info, co_await read_full_stream(name, info->name)};
  const bool is_imported = co_await (base_ ? import_increment(snapshot) : import_full_stream(snapshot));
  log_message(LogLevel::debug, "the standby {} the snapshot {}", is_imported ? "has" : "lacks", info->name);
  if (!is_imported) {
    co_await delete_snapshot(name, *info);
  } else if (const std::optional<Snapshot> previous = std::exchange(base_, std::move(snapshot))) {
    co_await delete_snapshot(name, previous->info);
    co_await delete_snapshot(standby_name_, previous->info);
  }
  co_await compare_content();
  co_return is_imported;
}

Task<std::optional<Status>> BackedUpVolume::run_import(UniqueDescriptor file) {
  Task<Status> command = import_file(caller_->get_transport(), std::move(file), standby_name_);
  if (is_stopping_) co_return co_await command;
  co_return co_await run_or_kill(std::move(command), counter_prefix_);
}

Task<bool> BackedUpVolume::import_full_stream(const Snapshot& snapshot) {
  standby_name_ = fmt::format("{}-standby{}", get_properties().name, ++standby_count_);
  UniqueDescriptor file = co_await export_until_success(get_properties().name, snapshot.info.name);
  const std::optional<Status> status = co_await run_import(std::move(file));
  if (status && *status) increment_counter("full_imports");
  co_return status && *status;
}

Task<bool> BackedUpVolume::import_increment(const Snapshot& snapshot) {
  UniqueDescriptor file = co_await export_until_success(get_properties().name, snapshot.info.name, base_->info.name);
  StreamContent content = base_->content;
  content.apply_stream(file);
  if (content != snapshot.content)
    report_.record_violation("wrong increment: {} since {}", snapshot.info.name, base_->info.name);
  const std::optional<Status> status = co_await run_import(std::move(file));
  const std::shared_ptr<VolumeClient> standby = co_await open_until_success(*client_, standby_name_);
  const snapshot::Catalog catalog = co_await wait_for_settled_catalog(*standby);
  const bool is_imported = std::ranges::count(catalog.snapshots, snapshot.info.id, &snapshot::SnapshotInfo::id) != 0;
  const std::string outcome = !status ? "killed" : *status ? "success" : status->error().message;
  log_message(LogLevel::debug, "the import of {} has ended: {}", snapshot.info.name, outcome);
  if (status && (*status || !is_outcome_unknown(status->error().code)) && status->has_value() != is_imported)
    report_.record_violation("wrong outcome of an import: {}", outcome);
  // Only imports change the standby, so this means that one has taken effect in part.
  if (outcome.contains("differs from snapshot")) report_.record_violation("wrong content of a standby: {}", outcome);
  increment_counter(is_imported ? "increments" : "increments_without_effect");
  if (is_imported && count_shards(standby->get_configuration().properties) > 1) increment_counter("sharded_increments");
  co_return is_imported;
}

Task<UniqueDescriptor> BackedUpVolume::export_until_success(std::string name, std::string snapshot_name,
                                                            std::string base_name) {
  for (const snapshot::SnapshotPath path{name, snapshot_name};; co_await sleep_for(kRetryDelay)) {
    Result<UniqueDescriptor> file = co_await export_file(*client_, path, base_name);
    if (file) co_return std::move(*file);
    log_message(LogLevel::debug, "cannot export {}@{}: {}", name, snapshot_name, file.error().message);
    if (file.error().code == ErrorCode::corrupt && !report_.counters.contains("disk_loss.corruption"))
      report_.record_violation("wrong export of {}: {}", name, file.error().message);
  }
}

Task<StreamContent> BackedUpVolume::read_full_stream(std::string name, std::string snapshot_name) {
  StreamContent content;
  content.apply_stream(co_await export_until_success(name, snapshot_name));
  co_return content;
}

Task<> BackedUpVolume::delete_snapshot(std::string name, snapshot::SnapshotInfo info) {
  const std::shared_ptr<VolumeClient> root = co_await open_until_success(*client_, name);
  const snapshot::Delete command{info.name, info.id};
  co_await change_catalog(*root, command, ErrorCode::not_found);
}

Task<> BackedUpVolume::compare_content() {
  if (!base_) co_return;
  if (co_await read_full_stream(standby_name_, base_->info.name) != base_->content)
    report_.record_violation("wrong content of a standby: snapshot {} of {}", base_->info.name, standby_name_);
  const std::shared_ptr<VolumeClient> standby = co_await open_until_success(*client_, standby_name_);
  co_await compare_standby(*standby, base_->content);
}

Task<> BackedUpVolume::run_final_backup() {
  if (!co_await run_backup()) report_.record_violation("backup fails without faults: {}", get_properties().name);
}

void BackedUpVolume::check_settled_state() { run_check(run_final_backup(), "the final backup"); }

}  // namespace fhv::simulation
