#pragma once

#include "client/snapshot_client.h"
#include "simulation/report.h"
#include "simulation/scenario.h"

namespace fhv::simulation {

// Workload does not access the volumes whose names start with this.
inline constexpr std::string_view kReservedVolumePrefix = "modelled";
inline constexpr Duration kRetryDelay = 200ms;

// A volume with clients of its own, which know what it must contain. It suffers the faults and the operators' actions.
class ModelledVolume {
 public:
  ModelledVolume(SimulatedCluster& cluster, const Scenario& scenario, Report& report);
  virtual ~ModelledVolume() = default;

  virtual VolumeProperties get_properties() const = 0;
  void start_clients();
  // Lets the clients finish their operations, which must succeed without faults.
  void stop_clients();
  // Reads the volume and each snapshot through a new client.
  void check_content();
  // Called once, when no fault remains and every volume is redundant.
  virtual void check_settled_state() {}
  // False if the run must not continue beyond the fault budget.
  virtual bool can_check_losses() const { return false; }
  // Follows an accepted loss.
  virtual void check_remaining_content() {}

 protected:
  static constexpr Duration kCheckTimeout = 10min;

  // Yields once `is_stopping_` is set and no operation is in progress.
  virtual Task<> run_clients() = 0;
  virtual Task<> compare_content() = 0;
  // Records a violation unless `check` ends within kCheckTimeout.
  void run_check(Task<> check, std::string_view description);
  // Yields nothing if it has killed `command`.
  Task<std::optional<Status>> run_or_kill(Task<Status> command, std::string counter_prefix);
  // Yields once the volume has returned to `source`.
  Task<> run_restore(VolumeClient& root, snapshot::SnapshotInfo source);
  // The result returns true if run_restore has been in progress at any time since this call.
  std::function<bool()> watch_restores() const;

  SimulatedCluster& cluster_;
  Simulator& random_ = cluster_.simulator;
  const Scenario& scenario_;
  Report& report_;
  bool is_stopping_ = false;
  // A subclass whose tasks use its members cancels them in its destructor.
  const std::unique_ptr<SimulatedCaller> caller_;

 private:
  bool has_stopped_ = false;
  std::size_t started_restore_count_ = 0, finished_restore_count_ = 0;
  Duration last_command_duration_ = 100ms;
};

// Leaves `scenario` one further volume and client, and no node of an earlier version.
void enable_modelled_volume(Scenario& scenario, ModelledKind kind);

Task<std::shared_ptr<VolumeClient>> open_until_success(Client& client, std::string name);
// Yields the catalog once it has neither an incomplete snapshot nor a restore.
Task<snapshot::Catalog> wait_for_settled_catalog(VolumeClient& root);
// Yields nothing if the root's owner has given up the creation.
Task<std::optional<snapshot::SnapshotInfo>> create_settled_snapshot(VolumeClient& root);

// Repeats `command` until it succeeds. `repeat_code` is the error of a command that has already taken effect.
template <typename Command>
Task<> change_catalog(VolumeClient& root, Command command, std::optional<ErrorCode> repeat_code = {}) {
  for (;; co_await sleep_for(kRetryDelay)) {
    const auto reply = co_await snapshot::execute_command(root, command);
    if (reply || reply.error().code == repeat_code) co_return;
  }
}

}  // namespace fhv::simulation
