#pragma once

#include "client/file_client.h"
#include "simulation/oracle.h"
#include "simulation/scenario.h"
#include "volume/snapshot/commands.h"

namespace fhv::simulation {

// Makes `scenario` one for a ShardedTree.
void enable_sharded_tree(Scenario& scenario);

// A file tree that outgrows its shard size. One writer changes its files, and creates, deletes, restores and clones its
// snapshots, each until it has succeeded. So the content is known, and readers compare every byte that they get.
class ShardedTree {
 public:
  static VolumeProperties get_properties();

  ShardedTree(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report);
  ~ShardedTree();

  void start_clients();
  // Lets the writer finish its operation, which must succeed without faults.
  void stop_clients();
  // Reads the tree and each snapshot through a new client.
  void check_content();
  // The same after an accepted loss. A read may fail, but each byte must have been written at its position.
  void check_remaining_content();
  // R29, R30: the root must shrink to the shard size, and the data shards must come to hold exactly what it refers to.
  void check_space();

 private:
  static constexpr std::size_t kFileCount = 2;
  using Content = std::array<std::string, kFileCount>;
  struct Snapshot {
    snapshot::SnapshotInfo info;
    std::size_t version = 0;
  };

  Task<> run_writer();
  Task<> run_reader(std::shared_ptr<VolumeClient> tree);
  Task<> change_file(VolumeClient& tree);
  Task<> create_snapshot(VolumeClient& tree);
  Task<> delete_snapshot(VolumeClient& tree);
  Task<> restore_snapshot(VolumeClient& tree);
  Task<> clone_snapshot(Snapshot snapshot);
  // Repeats each read until it succeeds.
  Task<bool> compare_files(std::shared_ptr<VolumeClient> tree, std::size_t version);
  Task<bool> compare_all_views();
  Task<bool> compare_remaining_bytes();

  SimulatedCluster& cluster_;
  Simulator& random_ = cluster_.simulator;
  const Scenario& scenario_;
  Oracle& oracle_;
  Report& report_;
  std::array<file::InodeNumber, kFileCount> inodes_{};
  std::deque<Content> versions_{1};  // The last one can be in progress.
  std::size_t acknowledged_version_ = 0;
  std::vector<Snapshot> snapshots_;
  std::size_t clone_count_ = 0;
  bool is_stopping_ = false;
  bool has_stopped_ = false;
  std::unique_ptr<SimulatedCaller> caller_;
  std::unique_ptr<Client> writer_client_, reader_client_;
};

}  // namespace fhv::simulation
