#pragma once

#include "simulation/cell_access.h"
#include "simulation/oracle.h"
#include "simulation/scenario.h"
#include "simulation/snapshot_workload.h"

namespace fhv::simulation {

// Runs production clients against the volumes, and records what they send and get back.
class Workload {
 public:
  Workload(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report);
  ~Workload();

  // Starts the client, or crashes and restarts it.
  void restart_client(std::size_t index);
  void stop_clients();
  // Makes idle clients issue a burst of requests, so that I/O is in progress when something happens.
  void trigger_burst() { burst_signal_.notify_all(); }
  SimulatedCaller& get_caller(std::size_t index);

  // Reads every cell of every live volume and snapshot, and then writes one in each shard, through a new client. Checks
  // that this succeeds.
  void check_availability(Duration timeout, const std::set<VolumeId>& stopped_volumes = {});
  void check_histories();

 private:
  struct ClientProcess;
  struct Session;
  using CellKey = std::pair<VolumeId, std::size_t>;

  Task<> run_worker(ClientProcess& process);
  Task<> run_session(ClientProcess& process, std::shared_ptr<VolumeClient> volume);
  Task<std::unique_ptr<Session>> open_session(VolumeClient& volume);
  Task<> abandon_write(ClientProcess& process, VolumeClient& volume, Session& session, CellRequest request);
  Task<> fence_writers(std::shared_ptr<VolumeClient> volume);
  void check_abandoned_writes(const CellKey& key, const std::vector<RegisterOperation>& history);
  Task<> access_all_cells(ClientProcess& process, VolumeId id);
  Task<std::shared_ptr<VolumeClient>> open_volume(ClientProcess& process, std::string name);
  CellRequest draw_request(const Configuration& configuration);
  Task<bool> run_request(ClientProcess& process, VolumeClient& volume, CellRequest request);

  SimulatedCluster& cluster_;
  const Scenario& scenario_;
  Oracle& oracle_;
  Report& report_;
  std::map<CellKey, std::vector<RegisterOperation>> histories_;
  std::uint64_t event_count_ = 0;
  std::map<std::uint64_t, std::uint64_t> close_times_;  // Of each abandoned write's connection, by the written value.
  std::map<VolumeId, std::vector<std::pair<std::uint64_t, std::uint64_t>>> takeover_times_;  // Start and end.
  std::set<VolumeId> unavailable_volumes_;
  SnapshotWorkload snapshots_{cluster_.simulator, scenario_, report_, event_count_};
  Signal burst_signal_;
  std::vector<std::unique_ptr<ClientProcess>> clients_;
};

}  // namespace fhv::simulation
