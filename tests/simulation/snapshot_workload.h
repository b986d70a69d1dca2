#pragma once

#include "simulation/cell_access.h"
#include "simulation/oracle.h"
#include "simulation/scenario.h"
#include "volume/snapshot/path.h"

namespace fhv::simulation {

// Gives one seed in three snapshots, unless it has nodes of an earlier version or a sharded bucket.
void enable_snapshots(Scenario& scenario, std::uint64_t seed);

// Creates, reads and deletes snapshots of the permanent disks and file trees. A snapshot must equal a read of every
// cell at one instant of its creation, and must stay readable and unchanged until its deletion begins.
class SnapshotWorkload {
 public:
  using Histories = std::map<std::pair<VolumeId, std::size_t>, std::vector<RegisterOperation>>;

  // `event_count` is the clock of the histories.
  SnapshotWorkload(Simulator& random, const Scenario& scenario, Report& report, std::uint64_t& event_count)
      : random_(random), scenario_(scenario), report_(report), event_count_(event_count) {}

  // Never ends. Its process can crash at any step.
  Task<> run_operator(Transport& transport, Client& client);
  // Yields once it has read every cell of every snapshot of `volume`.
  Task<> read_all_snapshots(std::shared_ptr<VolumeClient> volume);
  // Adds what each snapshot holds as reads.
  void add_reads(Histories& histories) const;

 private:
  struct Snapshot {
    snapshot::SnapshotPath path;
    VolumeId volume;
    std::uint64_t start_time = 0;
    std::uint64_t end_time = RegisterOperation::kNever;  // When it was first known to be complete.
    bool may_be_deleted = false;
    bool is_deleted = false;
    std::map<std::size_t, std::uint64_t> values;  // By cell.
  };

  std::vector<Snapshot*> list_snapshots(const std::string& volume_name);
  // These yield whether they have succeeded.
  Task<bool> create_snapshot(Transport& transport, std::string volume_name);
  Task<bool> delete_snapshot(Transport& transport, Snapshot& snapshot);
  // Yields false if a request has failed, and the snapshot may exist.
  Task<bool> read_snapshot(std::shared_ptr<VolumeClient> volume, Snapshot& snapshot);
  void record_completion(Snapshot& snapshot);

  Simulator& random_;
  const Scenario& scenario_;
  Report& report_;
  std::uint64_t& event_count_;
  std::deque<Snapshot> snapshots_;
};

}  // namespace fhv::simulation
