#pragma once

#include <functional>

#include "fleet/scan.h"
#include "fleet/shards.h"
#include "orchestrator/drain_election.h"
#include "orchestrator/mtu_check.h"
#include "orchestrator/node_monitor.h"
#include "orchestrator/pass_schedule.h"
#include "orchestrator/role_change_pacer.h"
#include "orchestrator/slow_host_detector.h"

namespace fhv {

struct ReconcilerOptions {
  Duration grace = 60s;                  // See PlanInput.
  std::set<std::string> draining_nodes;  // If empty, the nodes whose intent says so.
  // A background reconciler polls less often, notices the changes that others make, and logs its actions.
  bool is_background = false;
  bool marks_slow_hosts = true;  // Only if `is_background`.
};

// Keeps a view of the fleet current, and sends what a planning function derives from it. All its state is a cache, so
// any number may run, and a new one adopts the moves in progress by finding them in its first scan.
//
// A full scan happens at the start, on request, when a node's health or intent changes, and periodically. Between scans
// only the plan's pending volumes are queried, and both transfer only the records that have changed.
class Reconciler {
 public:
  using PlanFunction = std::function<void(Planner&)>;
  // `transport` must outlive the reconciler.
  Reconciler(Transport& transport, ReconcilerOptions options)
      : transport_(transport), options_(std::move(options)), monitor_(transport) {
    if (options_.is_background && options_.marks_slow_hosts) slow_host_detector_.emplace(transport_, monitor_);
    if (options_.is_background)
      monitor_.set_silence_observer([this](const auto& names) { report_silent_nodes(names); });
  }

  // Yields true if it ran a full scan. Unless ReconcilerOptions::is_background, only a requested scan counts, which
  // alone has ScanOptions::proves_absence.
  Task<bool> update_view();
  // True if the last plan has nothing to do or to wait for, and nothing has happened since that could change that. A
  // plan visits every volume.
  bool is_idle() const;
  const Plan& update_plan(const PlanFunction& plan_function);
  // Starts the actions of the plan, and does not wait for their replies. Those of a drain or a repair that take a role
  // from a node are paced, and the next plan replaces the ones that have not started.
  void send_actions();
  // Yields when the next pass is due.
  Task<> wait_for_pass();
  void request_scan() { is_scan_requested_ = true; }
  // Puts the replies to a change of intent into the view, so that a plan need not wait for another scan.
  void update_intents(const NodeTable& replies);

  const FleetView& get_view() const { return view_; }
  const Plan& get_plan() const { return plan_; }
  // Returns the node's status in the view, or else its last answer to a probe, or nullptr.
  const NodeStatus* find_last_status(const std::string& node_name) const;
  // Absent until the first scan has ended.
  std::optional<Instant> get_scan_time() const { return scan_time_; }

 private:
  struct Attempts {
    Generation generation = 0;
    std::uint32_t count = 0;
    std::uint32_t running_count = 0;
    Instant retry_time;
    std::string last_error;
    std::optional<MovePlan> unconfirmed_move;  // A seed that a scan may not show yet.
    // Since then, the plans have chosen only nodes that the owner was known not to reach, the last being `peer_name`.
    std::optional<Instant> cut_off_time;
    std::string peer_name;
  };

  void update_answering_boots();
  void update_drained_nodes();
  void update_election();
  bool is_scan_due() const;
  std::set<std::string> list_draining_names() const;
  Task<> scan_returned_nodes();
  // Skips the nodes whose last probe failed, except `returned_names`.
  Task<> run_scan(std::set<std::string> returned_names = {});
  Task<> maintain_name_index();
  Task<> refresh_pending();
  void update_active_volumes(const std::set<std::string>& draining_names);
  PlanInput make_input();
  std::map<std::string, std::size_t> choose_relocation_limits(const std::set<std::string>& draining_names);
  void update_unreachable_peers(PlanInput& input);
  void report_silent_nodes(const std::set<std::string>& node_names);
  void record_rolled_back_moves();
  void update_return_delays(PlanInput& input);
  void mark_cut_off_volumes();
  Task<> run_action(PlannedAction action, Duration delay);
  Task<> run_queued_action(PlannedAction action);

  Transport& transport_;
  ReconcilerOptions options_;
  NodeMonitor monitor_;
  std::optional<SlowHostDetector> slow_host_detector_;
  MtuCheck mtu_check_{transport_};
  ScanCaches scan_caches_;
  FleetView view_;
  std::shared_ptr<ActiveVolumes> active_volumes_;  // Of view_. Null until its first plan.
  Plan plan_;
  std::vector<VolumeId> pending_ids_;  // Of the last plan, which a scan does not clear.
  bool is_view_partial_ = false;       // The last update_view has not refreshed the blocked volumes and the backfills.
  std::map<VolumeId, Attempts> attempts_;
  // The seeds that this reconciler has sent. An earlier one continues if the abort that preceded the last one failed.
  std::multimap<VolumeId, MoveId> own_moves_;
  // The planned moves of the last pass, each with the generation in which it was first seen.
  std::map<VolumeId, std::pair<MovePlan, Generation>> observed_moves_;
  // By the names of an owner and of a destination or new witness, when they last failed to reach each other or to
  // complete a handoff.
  std::map<std::pair<std::string, std::string>, Instant> peer_failure_times_;
  std::map<VolumeId, Instant> return_wait_times_;  // The starts of PlanInput::return_delays.
  // When a displacement was ended during a return, by the names of the owner and of the displaced node.
  std::map<std::pair<std::string, std::string>, Instant> overdue_return_times_;
  std::set<VolumeId> outdated_volumes_;
  std::map<VolumeId, Generation> queued_volumes_;      // Those whose actions wait in pacer_, as of the plan.
  std::map<std::string, std::size_t> started_counts_;  // Of the last plan's role changes, by the leaving node.
  bool has_outdated_queue_ = false;                    // A node has refused a role change since the last scan.
  std::uint64_t order_factor_ = draw_random() | 1;
  DrainElection election_{transport_, /*is_command=*/!options_.is_background};
  PassSchedule pass_schedule_;
  ReceiveRateMeter receive_meter_;
  bool is_scan_requested_ = true;
  bool is_scanning_ = false;
  std::optional<Instant> scan_time_;
  bool has_idle_plan_ = false;  // Of the current view, while all nodes answered.
  Duration scan_duration_{};
  Instant blocked_refresh_time_;
  PendingShards pending_shards_;
  Instant full_audit_time_ = Instant::min();
  Instant audit_retry_time_;  // Until then, a node that may lack records causes no read of the archived records.
  std::set<std::string> unaudited_names_;      // The nodes whose records the last audit could not read or add to.
  Instant name_index_scan_time_ = get_time();  // When the name index was last compared with a scan.
  bool is_updating_name_index_ = false;
  Instant node_return_time_;                      // When answering_boots_ last gained an element.
  std::set<MoveId> moves_to_unresponsive_nodes_;  // Those whose destination has been queried.
  std::set<BootId> answering_boots_;
  std::set<NodeId> drained_ids_;                        // The draining nodes without a role.
  std::map<std::string, NodeStatus> scanned_statuses_;  // Of the nodes that answered the last full scan.
  TaskScope actions_;
  RoleChangePacer pacer_{transport_, monitor_, std::bind_front(&Reconciler::run_queued_action, this)};
};

}  // namespace fhv
