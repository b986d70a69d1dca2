#pragma once

#include "simulation/modelled_volume.h"
#include "simulation/sharded_bucket.h"

namespace fhv::simulation {

// A bucket that splits and merges all the time, while one writer changes its objects and creates, deletes and restores
// its snapshots (R44). A second gateway reads every object, and writes further ones, also during the restores.
class RestoredBucket final : public ModelledVolume {
 public:
  RestoredBucket(SimulatedCluster& cluster, const Scenario& scenario, Report& report);
  ~RestoredBucket() override;

  VolumeProperties get_properties() const override;
  bool can_check_losses() const override { return true; }
  // A snapshot that is readable must be unchanged.
  void check_remaining_content() override;

 private:
  static constexpr std::size_t kCellCount = 8;
  // They follow the others, and need only be well-formed.
  static constexpr std::size_t kUnmodelledCellCount = kModelledObjectCount - kCellCount;
  using Content = std::array<std::uint64_t, kCellCount>;  // 0 is an absent object.
  struct Snapshot {
    snapshot::SnapshotInfo info;
    Content content{};
  };
  struct Gateway {
    explicit Gateway(Transport& transport) : client(create_client(transport, {1s})), process(transport, *client) {}
    std::unique_ptr<Client> client;
    S3Process process;
  };

  Task<> run_clients() override;
  Task<> compare_content() override;
  Task<> run_second_client();
  Task<> change_object(VolumeClient& root);
  Task<> create_snapshot(VolumeClient& root);
  Task<> delete_snapshot(VolumeClient& root);
  Task<> restore_snapshot(VolumeClient& root);
  Task<Result<Content>> read_snapshot(VolumeClient& root, snapshot::SnapshotInfo info);
  Task<Content> read_snapshot_until_success(VolumeClient& root, snapshot::SnapshotInfo info);
  Task<> compare_objects(Gateway& gateway, VolumeClient& root);
  Task<> compare_remaining_snapshots();

  std::deque<Content> versions_{1};  // The last one can be in progress.
  std::size_t acknowledged_version_ = 0;
  std::uint64_t last_value_ = 0;
  std::vector<Snapshot> snapshots_;
  std::optional<Gateway> writer_, second_client_;
};

}  // namespace fhv::simulation
