#pragma once

#include "client/snapshot_client.h"
#include "node/roles/owner_work.h"

namespace fhv::snapshot {

// Brings the shards of a volume in line with its catalog: it cuts the incomplete snapshots, drops unused cuts and leads
// a restore. It runs on the root's owner, for one generation, so the shard map is constant and it has no competitor
// that could change the catalog. All progress is stored in the volume, and the next owner continues from there.
class Coordinator {
 public:
  // Both must outlive it.
  Coordinator(Transport& transport, VolumeClient& root) : transport_(transport), root_(root) {}

  // Does the next part of the work. The caller repeats it, also after a failure, until it yields `idle`.
  Task<Result<Progress>> run_step();
  // Why the pending restore cannot continue, according to the catalog of the last step.
  const std::optional<Failure>& get_restore_failure() const { return restore_failure_; }

 private:
  struct Creation {
    SnapshotId id;
    Instant deadline;
    Duration hold_time{};
  };

  // The latest sign of an importer.
  struct ImportRenewal {
    CutNumber number = 0;
    std::uint64_t count = 0;
    Instant time;  // It excludes the periods in which the root did not serve.
    Instant observation_time;
    Instant next_store_time;  // Of PendingImport::idle_ms.
  };

  void update_hold_renewal(const CatalogState& state);
  Task<Status> synchronize_shards(const Catalog& catalog);
  Task<Status> create_snapshot(const Catalog& catalog, const SnapshotInfo& snapshot);
  Task<Status> attempt_cut(const Catalog& catalog, const SnapshotInfo& snapshot);
  Task<Result<Progress>> watch_import(const PendingRestore& restore);
  Task<Result<Progress>> advance_restore(const Catalog& catalog);
  // Precondition: every shard is locked.
  Task<Status> check_locks(const PendingRestore& restore);
  Task<Status> end_restore(const PendingRestore& restore);
  Task<Result<Progress>> settle_restore(CutNumber number);
  // Clears `are_all_copied` unless shard `index` has finished its copy.
  Task<Status> advance_shard_restore(std::uint32_t index, const Catalog& catalog, bool& are_all_copied);

  std::uint32_t get_shard_count() const;
  // A failure names the shard.
  template <typename Request>
  Task<Result<typename Request::Reply>> execute_on_shard(std::uint32_t index, Request command);
  template <typename Request>
  Task<Status> execute_on_shards(Request command, std::uint32_t first_index, std::size_t max_running_count);

  Transport& transport_;
  VolumeClient& root_;
  Creation creation_;
  ImportRenewal import_renewal_;
  std::optional<Failure> restore_failure_;
  SnapshotId held_snapshot_id_;  // Of the restore for which hold_renewal_ runs.
  TaskScope hold_renewal_;
};

}  // namespace fhv::snapshot
