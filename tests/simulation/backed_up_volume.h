#pragma once

#include "simulation/modelled_volume.h"
#include "simulation/stream_files.h"

namespace fhv::simulation {

// A volume that changes all the time, and is sometimes restored, while an operator copies it to a standby volume with
// imports that are often killed. Each increment must turn the full stream of its base into that of its snapshot, and
// the standby must equal one whole snapshot after each import (R27).
class BackedUpVolume : public ModelledVolume {
 public:
  // The counters start with `counter_prefix`.
  BackedUpVolume(SimulatedCluster& cluster, const Scenario& scenario, Report& report, std::string counter_prefix);
  ~BackedUpVolume() override;

  // Without faults, a further backup must succeed.
  void check_settled_state() override;

 protected:
  struct Snapshot {
    snapshot::SnapshotInfo info;
    StreamContent content;  // Of its full stream.
  };

  // Makes one attempt, with any outcome.
  virtual Task<> change_content(std::shared_ptr<VolumeClient> root) = 0;
  // Compares the current content of the standby, which has no import in progress.
  virtual Task<> compare_standby(VolumeClient& /*standby*/, const StreamContent& /*expected*/) { co_return; }
  void increment_counter(std::string_view name);

  std::optional<Snapshot> base_;  // The standby's content.
  std::unique_ptr<Client> client_;

 private:
  Task<> run_clients() override;
  Task<> compare_content() override;
  Task<> run_writer(std::shared_ptr<VolumeClient> root);
  // Yields whether the standby has got a new snapshot.
  Task<bool> run_backup();
  Task<> run_final_backup();
  Task<bool> import_full_stream(const Snapshot& snapshot);
  Task<bool> import_increment(const Snapshot& snapshot);
  Task<UniqueDescriptor> export_until_success(std::string name, std::string snapshot_name, std::string base_name = {});
  Task<StreamContent> read_full_stream(std::string name, std::string snapshot_name);
  Task<> delete_snapshot(std::string name, snapshot::SnapshotInfo info);
  Task<std::optional<Status>> run_import(UniqueDescriptor file);

  const std::string counter_prefix_;
  std::string standby_name_;
  std::size_t standby_count_ = 0;
};

}  // namespace fhv::simulation
