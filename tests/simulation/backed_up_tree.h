#pragma once

#include "simulation/backed_up_volume.h"

namespace fhv::simulation {

// A tree that outgrows its shard size, and whose files are written, truncated, linked, renamed and removed.
class BackedUpTree final : public BackedUpVolume {
 public:
  static constexpr const char* kCounterPrefix = "tree_backups";

  BackedUpTree(SimulatedCluster& cluster, const Scenario& scenario, Report& report)
      : BackedUpVolume(cluster, scenario, report, kCounterPrefix) {}
  ~BackedUpTree() override { caller_->cancel_tasks(); }

  VolumeProperties get_properties() const override;

 private:
  Task<> change_content(std::shared_ptr<VolumeClient> root) override;

  std::uint64_t last_value_ = 0;
};

}  // namespace fhv::simulation
