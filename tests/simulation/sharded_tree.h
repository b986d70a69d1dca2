#pragma once

#include "client/file_client.h"
#include "simulation/modelled_volume.h"
#include "simulation/oracle.h"

namespace fhv::simulation {

// A file tree that outgrows its shard size. One writer changes its files, and creates, deletes, restores and clones its
// snapshots, each until it has succeeded. So the content is known, and readers compare every byte that they get.
class ShardedTree final : public ModelledVolume {
 public:
  ShardedTree(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report);
  ~ShardedTree() override;

  VolumeProperties get_properties() const override;
  bool can_check_losses() const override { return true; }
  // A read may fail, but each byte must have been written at its position.
  void check_remaining_content() override;
  // R29, R30: the root must shrink to the shard size, and the data shards must come to hold exactly what it refers to.
  void check_settled_state() override;

 private:
  static constexpr std::size_t kFileCount = 2;
  using Content = std::array<std::string, kFileCount>;
  struct Snapshot {
    snapshot::SnapshotInfo info;
    std::size_t version = 0;
  };

  Task<> run_clients() override;
  Task<> compare_content() override;
  Task<> run_reader(std::shared_ptr<VolumeClient> tree);
  Task<> change_file(VolumeClient& tree);
  Task<> create_snapshot(VolumeClient& tree);
  Task<> delete_snapshot(VolumeClient& tree);
  Task<> restore_snapshot(VolumeClient& tree);
  Task<> clone_snapshot(Snapshot snapshot);
  // Repeats each read until it succeeds.
  Task<> compare_files(std::shared_ptr<VolumeClient> tree, std::size_t version);
  Task<> compare_remaining_bytes();

  Oracle& oracle_;
  std::array<file::InodeNumber, kFileCount> inodes_{};
  std::deque<Content> versions_{1};  // The last one can be in progress.
  std::size_t acknowledged_version_ = 0;
  std::vector<Snapshot> snapshots_;
  std::size_t clone_count_ = 0;
  std::unique_ptr<Client> writer_client_, reader_client_;
};

}  // namespace fhv::simulation
