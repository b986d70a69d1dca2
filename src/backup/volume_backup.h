#pragma once

// Brings the standby cluster's copy of one volume up to date. All state is in the two catalogs, and a source snapshot
// is deleted only if the standby has a later one or cannot get it any more, so a backup can end at any step, or run
// twice at once (R42).

#include <functional>

#include "client/client.h"
#include "volume/snapshot/commands.h"
#include "volume/snapshot/path.h"

namespace fhv::backup {

struct BackupSite {
  Transport& transport;
  Client& client;
};

struct SnapshotTransfer {
  snapshot::SnapshotPath path;
  std::string base_name;     // Empty for a full stream.
  std::string standby_name;  // Differs from the source's name if only one cluster has displaced the bucket (R25).
  // As in ImportOptions, but it runs on the EventLoop of the transfer's caller.
  std::function<Task<Status>()> confirm_lock;
};

struct BackupPolicy {
  std::string snapshot_prefix;  // Only snapshots whose names start with it are ever deleted.
  std::size_t keep_count = 1;   // On the standby. At least 1.
  // Exports the snapshot from the source, and imports it into the standby.
  std::function<Task<Status>(SnapshotTransfer transfer)> transfer_snapshot;
  // Copies the keys of a key volume, or the revocations of a bucket's keys.
  std::function<Task<Status>(Configuration volume)> copy_access_keys;
  // Copies the revocations that the source stores fleet-wide.
  std::function<Task<Status>()> copy_revocations;
};

// The references must outlive it.
class VolumeBackup {
 public:
  // `recovery_unix_ms` is raised to each time for which the standby is found to have the source's content.
  VolumeBackup(BackupSite source, BackupSite standby, const BackupPolicy& policy, Configuration volume,
               std::uint64_t& recovery_unix_ms)
      : source_(source),
        standby_(standby),
        policy_(policy),
        volume_(std::move(volume)),
        recovery_unix_ms_(recovery_unix_ms) {}

  // Yields true if there is nothing to send. It then has also finished the work of an earlier backup.
  Task<Result<bool>> check_standby();
  // Call it after check_standby has yielded false. Success means that the standby has a snapshot from after the call.
  Task<Status> send_changes();

 private:
  const std::string& get_name() const { return volume_.properties.name; }
  bool has_prefix(const snapshot::SnapshotInfo& snapshot) const;
  bool is_own_snapshot(const snapshot::SnapshotInfo& snapshot) const;
  const std::string& get_standby_name() const { return standby_root_->get_configuration().properties.name; }
  Task<Result<std::shared_ptr<VolumeClient>>> open_standby_volume();
  Task<Status> load_catalogs();
  Task<Status> load_source_catalog();
  Task<Result<bool>> find_change();
  Task<Result<bool>> is_base_outdated();
  Task<Status> send_snapshot(snapshot::SnapshotInfo snapshot);
  Task<Status> confirm_lock(const snapshot::SnapshotInfo& snapshot, TaskScope& deletions);
  bool is_unsent_snapshot(const snapshot::SnapshotInfo& snapshot) const;
  Task<> delete_unsent_snapshots(snapshot::CutNumber sent_cut);
  Task<Status> copy_properties();
  Task<> delete_old_snapshots();

  const BackupSite source_;
  const BackupSite standby_;
  const BackupPolicy& policy_;
  const Configuration volume_;
  std::uint64_t& recovery_unix_ms_;
  std::shared_ptr<VolumeClient> source_root_;
  std::shared_ptr<VolumeClient> standby_root_;  // Null before the first backup.
  snapshot::Catalog source_catalog_;
  snapshot::CutNumber max_imported_cut_ = 0;  // No later snapshot in source_catalog_ has come from an import.
  snapshot::Catalog standby_catalog_;
  std::optional<snapshot::SnapshotInfo> base_;  // The source's record of the standby's latest snapshot that both have.
  bool is_content_equal_ = false;               // As of check_standby.
};

}  // namespace fhv::backup
