#include "simulation/modelled_volume.h"

namespace fhv::simulation {
namespace {

Task<> record_completion(Task<> task, bool& is_complete) {
  co_await task;
  is_complete = true;
}

}  // namespace

ModelledVolume::ModelledVolume(SimulatedCluster& cluster, const Scenario& scenario, Report& report)
    : cluster_(cluster),
      scenario_(scenario),
      report_(report),
      caller_(cluster.create_caller("c0")) {}  // The first client's machine, so that partitions affect it.

void ModelledVolume::start_clients() { caller_->spawn(record_completion(run_clients(), has_stopped_)); }

void ModelledVolume::stop_clients() {
  is_stopping_ = true;
  if (!random_.run_until([&] { return has_stopped_ || !report_.violation.empty(); }, kCheckTimeout))
    report_.record_violation("I/O does not resume: the clients of {}", get_properties().name);
}

void ModelledVolume::check_content() { run_check(compare_content(), "the comparison of the content"); }

void ModelledVolume::run_check(Task<> check, std::string_view description) {
  bool is_complete = false;
  caller_->spawn(record_completion(std::move(check), is_complete));
  if (random_.run_until([&] { return is_complete; }, kCheckTimeout)) return;
  caller_->cancel_tasks();
  report_.record_violation("I/O does not resume: {} of {}", description, get_properties().name);
}

Task<std::optional<Status>> ModelledVolume::run_or_kill(Task<Status> command, std::string counter_prefix) {
  const Instant start_time = get_time();
  const Duration timeout = random_.draw_chance(0.25) ? random_.draw_duration(1us, last_command_duration_) : 5min;
  const std::optional<Status> status = co_await await_with_timeout(std::move(command), timeout);
  if (status && *status) last_command_duration_ = get_time() - start_time;
  if (!status) report_.increment_counter(counter_prefix + ".killed_commands");
  co_return status;
}

Task<> ModelledVolume::run_restore(VolumeClient& root, snapshot::SnapshotInfo source) {
  ++started_restore_count_;
  const snapshot::Restore command{source.name, source.id};
  co_await change_catalog(root, command);
  co_await wait_for_settled_catalog(root);
  ++finished_restore_count_;
}

std::function<bool()> ModelledVolume::watch_restores() const {
  return [this, finished_count = finished_restore_count_] { return started_restore_count_ > finished_count; };
}

void enable_modelled_volume(Scenario& scenario, ModelledKind kind) {
  scenario.modelled_kind = kind;
  scenario.released_node_probability = 0;
  scenario.volumes.resize(1);
  scenario.client_count = scenario.workers_per_client = 1;
  scenario.action_weights[std::to_underlying(OperatorAction::verify)] += 4;
}

Task<std::shared_ptr<VolumeClient>> open_until_success(Client& client, std::string name) {
  for (;; co_await sleep_for(kRetryDelay)) {
    if (auto volume = co_await client.open_volume(name)) co_return std::move(*volume);
  }
}

Task<snapshot::Catalog> wait_for_settled_catalog(VolumeClient& root) {
  for (;; co_await sleep_for(kRetryDelay / 4)) {
    Result<snapshot::Catalog> catalog = co_await snapshot::fetch_catalog(root);
    if (catalog && !catalog->state.restore && std::ranges::all_of(catalog->snapshots, snapshot::is_complete))
      co_return std::move(*catalog);
  }
}

Task<std::optional<snapshot::SnapshotInfo>> create_settled_snapshot(VolumeClient& root) {
  const auto id = draw_id<snapshot::SnapshotId>();
  const snapshot::Create command{fmt::format("s{:x}", id.value), id};
  co_await change_catalog(root, command, ErrorCode::exists);
  const snapshot::Catalog catalog = co_await wait_for_settled_catalog(root);
  const auto created = std::ranges::find(catalog.snapshots, id, &snapshot::SnapshotInfo::id);
  co_return created == catalog.snapshots.end() ? std::nullopt : std::optional(*created);
}

}  // namespace fhv::simulation
