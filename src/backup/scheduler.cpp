#include "backup/scheduler.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "base/try.h"
#include "fleet/reserved_names.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "ownership/bucket_names.h"
#include "ownership/shards.h"

namespace fhv::backup {
namespace {

constexpr std::size_t kMaxCheckCount = 64;
// Bounds the load on both clusters.
constexpr std::size_t kMaxTransferCount = 4;
constexpr Duration kMetricInterval = 1s;
constexpr Duration kPollInterval = 20ms;

// An outdated record of a deleted volume can share the name of a live one. It is then `unknown`, and comes later.
std::vector<Configuration> list_root_configurations(const FleetView& view) {
  std::vector<const VolumeView*> volumes = list_live_volumes(view);
  std::ranges::partition(volumes, [](const VolumeView* volume) { return volume->state != VolumeState::unknown; });
  std::vector<Configuration> configurations;
  for (const VolumeView* volume : volumes) {
    if (!has_parent(volume->configuration.properties)) configurations.push_back(volume->configuration);
  }
  return configurations;
}

// False only if `transport`'s cluster has no bucket that S3 knows as `name`.
Task<bool> may_have_bucket(Transport& transport, std::string name) {
  for (const std::string& volume_name : std::vector{name, make_displaced_name(name)}) {
    const Result<LocatedVolume> located = co_await find_volume_members(transport, volume_name);
    if (located ? located->get_configuration().properties.kind == VolumeKind::bucket
                : located.error().code != ErrorCode::not_found)
      co_return true;
  }
  co_return false;
}

}  // namespace

BackupScheduler::BackupScheduler(BackupSite source, BackupSite standby, BackupPolicy policy,
                                 std::vector<std::string> names)
    : source_(source), standby_(standby), policy_(std::move(policy)), names_(std::move(names)) {
  scope_.spawn(run_metric_updates());
}

Task<Status> BackupScheduler::start_pass() {
  if (!std::exchange(is_copying_revocations_, true)) scope_.spawn(run_revocation_copy());
  std::vector<Configuration> configurations;
  bool is_complete = true;
  if (names_.empty()) {
    const FleetView view = co_await scan_fleet(source_.transport);
    FHV_TRY(co_return, view.nodes.require_any_answer());
    configurations = list_root_configurations(view);
    is_complete = view.nodes.can_prove_absence();
    if (is_complete) {
      for (auto& [name, state] : volumes_) state.is_listed = false;
    } else {
      record_failure(std::string(kUnlistedVolumesName),
                     {ErrorCode::unreachable, fmt::format("volumes may exist on the unreachable nodes {}",
                                                          fmt::join(view.nodes.list_unreachable(), ", "))});
    }
  }
  for (const std::string& name : names_) {
    const Result<LocatedVolume> located = co_await find_unique_volume(source_.transport, name);
    if (!located) {
      record_failure(name, located.error());
      is_complete = false;
    } else {
      configurations.push_back(located->get_configuration());
      if (located->get_configuration().properties.kind == VolumeKind::bucket) continue;
    }
    is_complete &= co_await add_displaced_bucket(name, configurations);
  }
  if (is_complete) listing_time_ = get_time();
  for (Configuration& configuration : configurations) {
    const bool is_displaced = is_displaced_name(configuration.properties.name);
    VolumeState& state = volumes_[configuration.properties.name];
    state.is_listed = true;
    if (std::exchange(state.is_check_pending, true)) continue;
    if (state.configuration.volume != configuration.volume) state.recovery_unix_ms = 0;
    state.configuration = std::move(configuration);
    check_queue_.insert(is_displaced ? check_queue_.begin() : check_queue_.end(), &state);
  }
  for (std::size_t count = std::min(check_queue_.size(), kMaxCheckCount - check_worker_count_); count > 0; --count) {
    ++check_worker_count_;
    scope_.spawn(run_checks());
  }
  co_return Status();
}

// A name that has selected a bucket keeps selecting it after a disk or a file tree has taken that name (R25). Yields
// false if such a bucket may be missing from `configurations`.
Task<bool> BackupScheduler::add_displaced_bucket(std::string name, std::vector<Configuration>& configurations) {
  const std::string displaced_name = make_displaced_name(name);
  if (is_displaced_name(name) || displaced_name.size() > kMaxVolumeNameLength) co_return true;
  const Result<LocatedVolume> bucket = co_await find_unique_volume(source_.transport, displaced_name);
  const bool is_absent = !bucket && bucket.error().code == ErrorCode::not_found;
  if (is_absent || !co_await may_have_bucket(standby_.transport, name)) {
    if (const auto found = volumes_.find(displaced_name); found != volumes_.end()) found->second.is_listed = false;
    co_return true;
  }
  if (!bucket) {
    record_failure(displaced_name, bucket.error());
    co_return false;
  }
  configurations.push_back(bucket->get_configuration());
  co_return true;
}

Task<> BackupScheduler::wait_until_idle() {
  while (check_worker_count_ > 0 || transfer_worker_count_ > 0 || is_copying_revocations_) co_await changed_.wait();
}

Task<> BackupScheduler::run_revocation_copy() {
  if (const Status status = co_await policy_.copy_revocations(); !status)
    record_failure(std::string(kRevocationsName), status.error());
  is_copying_revocations_ = false;
  changed_.notify_all();
}

Task<> BackupScheduler::run_checks() {
  while (!check_queue_.empty()) {
    VolumeState& state = *check_queue_.front();
    check_queue_.pop_front();
    const Status status = co_await check_volume(state);
    if (!status) record_failure(state.configuration.properties.name, status.error());
    state.is_check_pending = false;
  }
  --check_worker_count_;
  changed_.notify_all();
}

Task<Status> BackupScheduler::check_volume(VolumeState& state) {
  const std::string& name = state.configuration.properties.name;
  if (state.configuration.properties.kind == VolumeKind::bucket) {
    const std::uint64_t start_unix_ms = get_unix_milliseconds();
    FHV_TRY(co_return, co_await policy_.copy_access_keys(state.configuration));
    if (name.starts_with(kKeyVolumePrefix)) {
      state.recovery_unix_ms = start_unix_ms;
      co_return Status();
    }
  }
  if (state.transfer) co_return Status();
  auto backup = std::make_unique<VolumeBackup>(source_, standby_, policy_, state.configuration, state.recovery_unix_ms);
  FHV_TRY_VALUE(co_return, is_current, co_await backup->check_standby());
  if (is_current) {
    ++summary_.unchanged_count;
    co_return Status();
  }
  if (state.recovery_unix_ms == 0) co_await wait_for_displaced_bucket(name);
  state.transfer = std::move(backup);
  transfer_queue_.push_back(&state);
  if (transfer_worker_count_ < kMaxTransferCount) {
    ++transfer_worker_count_;
    scope_.spawn(run_transfers());
  }
  co_return Status();
}

// A volume's first import renames the standby's bucket of that name. So the bucket must exist by then, and no import
// may be about to open it by its old name.
Task<> BackupScheduler::wait_for_displaced_bucket(std::string name) {
  const auto found = volumes_.find(make_displaced_name(name));
  if (found == volumes_.end()) co_return;
  const VolumeState& bucket = found->second;
  while (bucket.is_check_pending || bucket.transfer) co_await sleep_for(kPollInterval);
}

Task<> BackupScheduler::run_transfers() {
  while (!transfer_queue_.empty()) {
    VolumeState& state = *transfer_queue_.front();
    transfer_queue_.pop_front();
    if (const Status status = co_await state.transfer->send_changes()) {
      ++summary_.copied_count;
    } else {
      record_failure(state.configuration.properties.name, status.error());
    }
    state.transfer.reset();
  }
  --transfer_worker_count_;
  changed_.notify_all();
}

void BackupScheduler::record_failure(const std::string& name, Error error) {
  log_message(LogLevel::warning, "backup of '{}': {}", name, error.message);
  ++get_metric(MetricType::counter, "fhv_backup_failures_total", "Attempts to back up a volume that failed");
  summary_.failures.insert_or_assign(name, std::move(error));
}

Task<> BackupScheduler::run_metric_updates() {
  Metric& listing_age = get_metric(MetricType::gauge, "fhv_backup_listing_age_seconds",
                                   "The time since the backup last found all its volumes at the source");
  while (true) {
    listing_age = (get_time() - listing_time_) / 1s;
    const std::uint64_t unix_ms = get_unix_milliseconds();
    for (auto& [name, state] : volumes_) {
      if (state.lag == nullptr) {
        state.lag = &get_metric(MetricType::gauge, "fhv_backup_lag_seconds",
                                "The age of the standby's content of a volume", format_metric_label("volume", name));
      }
      const std::uint64_t recovery_unix_ms =
          state.recovery_unix_ms != 0 ? state.recovery_unix_ms : state.configuration.properties.created_unix_ms;
      *state.lag =
          state.is_listed ? static_cast<std::int64_t>((unix_ms - std::min(unix_ms, recovery_unix_ms)) / 1000) : 0;
    }
    co_await sleep_for(kMetricInterval);
  }
}

}  // namespace fhv::backup
