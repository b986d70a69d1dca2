#pragma once

#include <deque>
#include <map>

#include "backup/volume_backup.h"
#include "base/metrics.h"

namespace fhv::backup {

struct BackupSummary {
  std::size_t copied_count = 0;
  std::size_t unchanged_count = 0;
  std::size_t skipped_bucket_count = 0;
  std::map<std::string, Error> failures;  // By volume name.
};

// Backs up many volumes, and publishes their lags. A long transfer does not delay the next pass over the others.
class BackupScheduler {
 public:
  // Without `names`, each pass takes all disks and file trees, and all access keys.
  BackupScheduler(BackupSite source, BackupSite standby, BackupPolicy policy, std::vector<std::string> names);

  // Lists the source's volumes, and queues those that are not queued or in progress.
  Task<Status> start_pass();
  Task<> wait_until_idle();
  // Returns the outcomes since the last call.
  BackupSummary take_summary() { return std::exchange(summary_, {}); }

 private:
  struct VolumeState {
    Configuration configuration;
    std::uint64_t recovery_unix_ms = 0;
    Metric* lag = nullptr;
    bool is_pending = false;
    bool is_listed = false;
  };

  Task<> run_worker();
  Task<Status> back_up_volume(VolumeState& state);
  Task<> run_metric_updates();
  void record_failure(const std::string& name, Error error);

  const BackupSite source_;
  const BackupSite standby_;
  const BackupPolicy policy_;
  const std::vector<std::string> names_;
  std::map<std::string, VolumeState> volumes_;
  std::deque<VolumeState*> queue_;
  std::size_t worker_count_ = 0;
  std::size_t transfer_count_ = 0;
  Instant listing_time_ = get_time();
  BackupSummary summary_;
  Signal changed_;
  TaskScope scope_;
};

}  // namespace fhv::backup
