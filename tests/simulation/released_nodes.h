#pragma once

#include "simulation/report.h"
#include "simulation/scenario.h"

namespace fhv::simulation {

// Makes some hosts speak the wire format of version 0.5.0 until their upgrade. They run today's code, but each call to
// or from one loses the fields that were appended since, and a later method is answered `unsupported`.
class ReleasedNodes final : public CallFilter {
 public:
  ReleasedNodes(SimulatedCluster& cluster, const Scenario& scenario, Report& report);

  Result<Bytes> filter_request(const ReceivedCall& call) override;
  Result<Bytes> filter_reply(const ReceivedCall& call, Result<Bytes> reply) override;

 private:
  bool is_released(const std::string& host_name);
  bool involves_released_host(const ReceivedCall& call);

  SimulatedCluster& cluster_;
  Report& report_;
  std::map<std::string, Instant> upgrade_times_;  // The first boot after this time has today's format.
  std::map<std::string, BootId> released_boots_;
};

}  // namespace fhv::simulation
