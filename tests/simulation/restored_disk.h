#pragma once

#include "client/block_client.h"
#include "simulation/modelled_volume.h"

namespace fhv::simulation {

// A sharded disk that one operator writes, restores, exports and imports increments into, with commands that are often
// killed. A reader must never see a part of a restore or an import (R27), and neither may begin while the disk is open.
class RestoredDisk final : public ModelledVolume {
 public:
  using ModelledVolume::ModelledVolume;
  ~RestoredDisk() override { caller_->cancel_tasks(); }

  VolumeProperties get_properties() const override;
  // The lease of a client that has stored no record must prevent a restore and a deletion too.
  void check_settled_state() override;

 private:
  using Content = std::vector<std::uint64_t>;  // By cell, as in encode_cell.
  struct Version {
    Content content;
    bool is_write = false;  // Otherwise it replaces its predecessor in all shards at once.
  };
  struct Snapshot {
    snapshot::SnapshotInfo info;
    Content content;
  };
  struct Reading {
    std::size_t first_version = 0;
    std::size_t last_version = 0;
    Content content;
  };

  Task<> run_clients() override;
  Task<> compare_content() override;
  Task<> run_reader();
  Task<> write_cell(VolumeClient& root);
  Task<> restore_snapshot(Snapshot source);
  Task<> import_increment(VolumeClient& root, Snapshot base);
  Task<> import_copy(Client& client, Snapshot source);
  Task<> replace_open_disk(std::shared_ptr<VolumeClient> root, Snapshot source);
  Task<> check_leases();
  Task<> compare_disk(Client& client, std::string name, Content expected);
  void check_reading(const Reading& reading);

  std::deque<Version> versions_;  // The last one can be in progress.
  std::size_t acknowledged_version_ = 0;
  std::vector<Snapshot> snapshots_;
  std::vector<Reading> readings_;
  std::uint64_t last_value_ = 0;
  std::size_t copy_count_ = 0;
};

}  // namespace fhv::simulation
