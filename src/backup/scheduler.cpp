#include "backup/scheduler.h"

#include "base/log.h"
#include "base/try.h"
#include "fleet/reserved_names.h"
#include "fleet/volumes.h"

namespace fhv::backup {
namespace {

constexpr std::size_t kMaxWorkerCount = 64;
// Bounds the load on both clusters.
constexpr std::size_t kMaxTransferCount = 4;
constexpr Duration kMetricInterval = 1s;

}  // namespace

BackupScheduler::BackupScheduler(BackupSite source, BackupSite standby, BackupPolicy policy,
                                 std::vector<std::string> names)
    : source_(source), standby_(standby), policy_(std::move(policy)), names_(std::move(names)) {
  scope_.spawn(run_metric_updates());
}

Task<Status> BackupScheduler::start_pass() {
  std::vector<Configuration> configurations;
  if (names_.empty()) {
    FHV_TRY_VALUE(co_return, listed, co_await list_volumes(source_.transport));
    configurations = std::move(listed);
    for (auto& [name, state] : volumes_) state.is_listed = false;
  }
  for (const std::string& name : names_) {
    const Result<LocatedVolume> located = co_await find_unique_volume(source_.transport, name);
    if (!located) {
      record_failure(name, located.error());
    } else if (located->get_configuration().properties.kind == VolumeKind::bucket) {
      record_failure(name, make_error(ErrorCode::unsupported, "only disks and file trees have backups").error());
    } else {
      configurations.push_back(located->get_configuration());
    }
  }
  if (names_.empty() || configurations.size() == names_.size()) listing_time_ = get_time();
  summary_.skipped_bucket_count = 0;
  for (Configuration& configuration : configurations) {
    const VolumeProperties& properties = configuration.properties;
    if (properties.kind == VolumeKind::bucket && !properties.name.starts_with(kKeyVolumePrefix))
      ++summary_.skipped_bucket_count;
    VolumeState& state = volumes_[properties.name];
    state.is_listed = true;
    if (std::exchange(state.is_pending, true)) continue;
    if (state.configuration.volume != configuration.volume) state.recovery_unix_ms = 0;
    state.configuration = std::move(configuration);
    queue_.push_back(&state);
  }
  for (std::size_t count = std::min(queue_.size(), kMaxWorkerCount - worker_count_); count > 0; --count) {
    ++worker_count_;
    scope_.spawn(run_worker());
  }
  co_return Status();
}

Task<> BackupScheduler::wait_until_idle() {
  while (worker_count_ > 0) co_await changed_.wait();
}

Task<> BackupScheduler::run_worker() {
  while (!queue_.empty()) {
    VolumeState& state = *queue_.front();
    queue_.pop_front();
    const Status status = co_await back_up_volume(state);
    if (!status) record_failure(state.configuration.properties.name, status.error());
    state.is_pending = false;
  }
  --worker_count_;
  changed_.notify_all();
}

Task<Status> BackupScheduler::back_up_volume(VolumeState& state) {
  if (state.configuration.properties.kind == VolumeKind::bucket) {
    const std::uint64_t start_unix_ms = get_unix_milliseconds();
    FHV_TRY(co_return, co_await policy_.copy_access_keys(state.configuration));
    state.recovery_unix_ms = start_unix_ms;
    co_return Status();
  }
  VolumeBackup backup(source_, standby_, policy_, state.configuration, state.recovery_unix_ms);
  FHV_TRY_VALUE(co_return, is_current, co_await backup.check_standby());
  if (is_current) {
    ++summary_.unchanged_count;
    co_return Status();
  }
  while (transfer_count_ >= kMaxTransferCount) co_await changed_.wait();
  ++transfer_count_;
  const Status status = co_await backup.send_changes();
  --transfer_count_;
  changed_.notify_all();
  if (status) ++summary_.copied_count;
  co_return status;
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
      // A lag would suggest that the standby has the bucket's objects.
      if (state.configuration.properties.kind == VolumeKind::bucket && !name.starts_with(kKeyVolumePrefix)) continue;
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
