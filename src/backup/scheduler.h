#pragma once

#include <deque>
#include <map>

#include "backup/volume_backup.h"
#include "base/metrics.h"

namespace fhv::backup {

// No volume can have these names.
inline constexpr std::string_view kRevocationsName = "the revocations";
inline constexpr std::string_view kUnlistedVolumesName = "the unlisted volumes";

struct BackupSummary {
  std::size_t copied_count = 0;
  std::size_t unchanged_count = 0;
  std::map<std::string, Error> failures;  // By volume name, or one of the above.
};

// Backs up many volumes, and publishes their lags. No transfer delays a pass, so lags and revocations stay current.
class BackupScheduler {
 public:
  // Without `names`, each pass takes all volumes and all access keys.
  BackupScheduler(BackupSite source, BackupSite standby, BackupPolicy policy, std::vector<std::string> names);

  // Lists the source's volumes, and queues those that are not queued or in progress. If unreachable nodes may hide
  // volumes, that is one failure, and the pass takes the others.
  Task<Status> start_pass();
  Task<> wait_until_idle();
  // Returns the outcomes since the last call.
  BackupSummary take_summary() { return std::exchange(summary_, {}); }

 private:
  struct VolumeState {
    Configuration configuration;
    std::uint64_t recovery_unix_ms = 0;
    Metric* lag = nullptr;
    bool is_check_pending = false;
    std::unique_ptr<VolumeBackup> transfer;  // While it is queued or running.
    bool is_listed = false;
  };

  Task<bool> add_displaced_bucket(std::string name, std::vector<Configuration>& configurations);
  Task<> run_revocation_copy();
  Task<> run_checks();
  Task<Status> check_volume(VolumeState& state);
  Task<> wait_for_displaced_bucket(std::string name);
  Task<> run_transfers();
  Task<> run_metric_updates();
  void record_failure(const std::string& name, Error error);

  const BackupSite source_;
  const BackupSite standby_;
  const BackupPolicy policy_;
  const std::vector<std::string> names_;
  std::map<std::string, VolumeState> volumes_;
  std::deque<VolumeState*> check_queue_;
  std::deque<VolumeState*> transfer_queue_;
  std::size_t check_worker_count_ = 0;
  std::size_t transfer_worker_count_ = 0;
  bool is_copying_revocations_ = false;
  Instant listing_time_ = get_time();
  BackupSummary summary_;
  Signal changed_;
  TaskScope scope_;
};

}  // namespace fhv::backup
