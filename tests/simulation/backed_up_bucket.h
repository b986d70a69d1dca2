#pragma once

#include "simulation/backed_up_volume.h"
#include "simulation/sharded_bucket.h"

namespace fhv::simulation {

// Both the source and the standby split and merge all the time. In half of the runs, the source has versions.
class BackedUpBucket final : public BackedUpVolume {
 public:
  static constexpr const char* kCounterPrefix = "bucket_backups";

  BackedUpBucket(SimulatedCluster& cluster, const Scenario& scenario, Report& report);
  ~BackedUpBucket() override;

  VolumeProperties get_properties() const override;

 private:
  Task<> change_content(std::shared_ptr<VolumeClient> root) override;
  // Reads each object through an S3 gateway.
  Task<> compare_standby(VolumeClient& standby, const StreamContent& expected) override;
  Task<> delete_version(VolumeClient& root);

  const bool has_versions_ = random_.draw_chance(0.5);
  std::uint64_t last_value_ = 0;
  std::unique_ptr<Client> gateway_client_;
  std::optional<S3Process> gateway_;
};

}  // namespace fhv::simulation
