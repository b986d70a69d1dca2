#pragma once

// Planning turns a view of the fleet into requests. It is pure: no I/O, no clock and no randomness, so that two
// orchestrators with one view send the same requests, and the nodes refuse the second of each.

#include <memory>
#include <optional>
#include <set>
#include <variant>

#include "fleet/view.h"
#include "orchestrator/active_volumes.h"
#include "orchestrator/link_rate.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"

namespace fhv {

// The initiators of the moves that planners start, by which any later planner recognizes them.
inline constexpr std::string_view kDrainInitiator = "drain";
inline constexpr std::string_view kRepairInitiator = "repair";
inline constexpr std::string_view kRebalanceInitiator = "rebalance";
inline constexpr std::string_view kSenderBalanceInitiator = "sender balance";

// Most restarts, freezes and partitions end within this time. A drain waits for it before it discards copied data.
inline constexpr Duration kBriefOutageDuration = 10s;

struct PlannedAction {
  VolumeId volume;
  std::string node_name;  // The receiver.
  // A seed has no move id yet.
  std::variant<SeedRequest, VerbRequest, ReportUnresponsiveRequest, InformRequest> request;
  std::string description;
  // For a seed that replaces a move: the abort, which goes to the owner first and must succeed.
  std::optional<VerbRequest> preceding_abort;
};

// A volume that has not reached the planner's goal.
struct PendingVolume {
  VolumeId volume;
  std::string cause;          // Why it makes no progress; empty if it does.
  bool is_permanent = false;  // Only a change of the inventory, of a cordon or of free space removes the cause.
  // Set if its relocation exceeds PlanInput::relocation_limits: the bytes that it will copy.
  std::optional<std::uint64_t> deferred_bytes;
  bool lacks_space = false;  // The cause is that no node has room.
};

struct Plan {
  std::vector<PlannedAction> actions;
  std::vector<PendingVolume> pending;
};

// What has happened to the recent actions on one volume.
struct AttemptHistory {
  std::uint32_t count = 0;  // Under the current generation.
  bool is_waiting = false;  // An action is in progress or backing off, so no other is planned.
  std::string last_error;
};

struct PlanInput {
  const FleetView& view;
  std::set<std::string> draining_nodes;
  std::set<std::string> maintenance_nodes;  // Includes nodes that were in maintenance when they last answered.
  std::map<std::string, Duration> unresponsive_durations;  // By the name of each unreachable node.
  std::map<VolumeId, AttemptHistory> attempts;
  ReceiveRates receive_rates;  // Empty unless a drain runs.
  double peak_fleet_rate = 0;  // The sum of the nodes' LinkRateMeter::get_peak_rate.
  std::set<MoveId> own_moves;  // The moves that this planner started.
  // By an owner's name, the nodes that it cannot reach or whose return was overdue. They get a role in its volumes only
  // if no other node qualifies.
  std::map<std::string, std::set<std::string>> unreachable_peers;
  std::set<MoveId> cut_off_moves;       // Their destinations and owners run, but do not reach each other.
  Duration grace = 60s;                 // How long an unresponsive node may take to return before it loses its roles.
  std::set<std::string> crashed_nodes;  // The unreachable nodes that refuse connections.
  // For each volume with an incomplete mirror, the time since its displaced node first answered or began its return.
  std::map<VolumeId, Duration> return_delays;
  // By the name of a draining node, how many of its roles one plan relocates at most.
  std::map<std::string, std::size_t> relocation_limits;
  // Of `view` and `draining_nodes`. If null, each planner derives them.
  std::shared_ptr<const ActiveVolumes> active_volumes;
};

// A new node for one member of a volume.
struct Relocation {
  Role role = Role::none;
  Candidate* destination = nullptr;
  Candidate* new_witness = nullptr;  // For a copy, if its handoff also replaces the witness.
  MemberNames members;               // The result.
};

// Collects the actions of one pass, and accounts for each in the placement of the next. An add method that returns
// false has added nothing. `input` must outlive it.
class Planner {
 public:
  explicit Planner(const PlanInput& input);
  Plan finish() && { return std::move(plan_); }

  const PlanInput& get_input() const { return input_; }
  const ActiveVolumes& get_active_volumes() const { return *active_volumes_; }
  Placement& get_placement() { return placement_; }
  // The bytes per second that a typical host receives, if that has been measured.
  std::optional<double> get_typical_rate() const { return typical_rate_; }
  const std::vector<PlannedAction>& get_actions() const { return plan_.actions; }
  const std::vector<PendingVolume>& get_pending_volumes() const { return plan_.pending; }
  // Zero if the member answers. A node that was retired, removed or replaced by an empty disk is unresponsive forever.
  Duration get_unresponsive_duration(const Member& member) const;
  bool is_unresponsive(const Member& member) const { return input_.view.nodes.find_status(member) == nullptr; }
  Duration get_maintenance_timeout() const { return kMaintenanceGraceFactor * std::max<Duration>(input_.grace, 1s); }
  // False for a node that has been away for longer than a maintenance may take.
  bool is_in_maintenance(const Member& member) const {
    return maintenance_nodes_.contains(member.name) && get_unresponsive_duration(member) < get_maintenance_timeout();
  }
  // True while several hosts outside the drain have been silent for less than the grace period. The cause is then more
  // likely a network, a rack's power or an overload than their disks, and replacing them would add to the load.
  bool has_mass_outage() const { return has_mass_outage_; }
  // How long a drain waits for the unresponsive node before it gives up that node's copies and incoming moves.
  Duration get_outage_timeout(const std::string& node_name) const;
  bool has_outlasted_brief_outage(const Member& member) const {
    return is_unresponsive(member) && get_unresponsive_duration(member) >= get_outage_timeout(member.name);
  }
  // A move continues from one copy, and a volume with I/O fails over by itself.
  bool is_failover_due(const VolumeView& volume) const {
    return !volume.move || is_owner_isolated(volume) || has_outlasted_brief_outage(volume.configuration.owner) ||
           has_outlasted_brief_outage(volume.configuration.mirror);
  }
  // True if the owner runs ballots that have not reached its mirror.
  static bool is_owner_isolated(const VolumeView& volume);
  bool has_crashed(const std::string& node_name) const { return input_.crashed_nodes.contains(node_name); }
  bool is_draining(const std::string& node_name) const { return input_.draining_nodes.contains(node_name); }
  // For the drain of nodes that cannot store NodeIntent::keeps_racks_apart, because they are unresponsive or too old.
  void keep_racks_apart() { keeps_racks_apart_ = true; }
  // The separation limits, unless the drain of the volume's members may use shared racks.
  PlacementLimits get_drain_limits(const VolumeView& volume) const;
  const AttemptHistory& get_attempts(const VolumeView& volume) const;
  const Topology& get_topology() const { return placement_.get_topology(); }
  // The limits under which the volume's members share no more racks or hosts than they do now.
  PlacementLimits get_separation_limits(const VolumeView& volume) const;

  // Replaces the member with `role` in `members`, which are the volume's or follow from them. The relocation of a copy
  // also replaces a witness that is draining, is on the destination's host, or shares a rack needlessly. Returns
  // nullopt if no node qualifies.
  std::optional<Relocation> choose_relocation(const VolumeView& volume, const MemberNames& members, Role role,
                                              const PlacementLimits& limits);
  std::optional<Relocation> choose_relocation(const VolumeView& volume, Role role, const PlacementLimits& limits) {
    return choose_relocation(volume, MemberNames::from_configuration(volume.configuration), role, limits);
  }
  // Accounts for `relocation` in later choices, without an action.
  void assign_relocation(const VolumeView& volume, const Relocation& relocation);
  // `relocation` must have been chosen for the volume's current members.
  bool add_relocation(const VolumeView& volume, const std::optional<Relocation>& relocation,
                      std::string_view initiator);
  // Aborts the volume's move, and starts `relocation` instead.
  void add_redirect(const VolumeView& volume, const Relocation& relocation);
  bool add_witness_change(const VolumeView& volume, std::string_view initiator, const PlacementLimits& limits = {}) {
    return add_relocation(volume, choose_relocation(volume, Role::witness, limits), initiator);
  }
  // Moves an incomplete mirror if the backfills of its node would use that node's headroom.
  bool add_backfill_relocation(const VolumeView& volume, std::string_view initiator, const PlacementLimits& limits);
  // Adds nothing unless exactly one copy is unresponsive.
  bool add_unresponsive_report(const VolumeView& volume);
  // Rotates the copy with `role` out, even if the other members reach it.
  void add_failover(const VolumeView& volume, Role role);
  // Sends `request` to the owner.
  void add_verb(const VolumeView& volume, VerbRequest request, std::string description);
  // `reason` is a relative clause about the destination.
  void add_abort(const VolumeView& volume, std::string_view reason);
  bool add_informs(const VolumeView& volume);
  // Aborts the move of `volume` if its destination is dead, draining, cut off or full, and commits a planner's move
  // that stays ready. It never aborts a move for being slow (R4). Returns why the move makes no progress, or an empty
  // string.
  std::string supervise_move(const VolumeView& volume);

  // Divides `bytes_per_second` among the new moves off each node, so that they end together.
  void limit_move_rates(std::uint64_t bytes_per_second);
  void add_pending(const VolumeView& volume, std::string cause = {}, bool is_permanent = false,
                   bool lacks_space = false);
  // Returns true, and leaves the volume pending, if the member with `role` has reached its relocation limit.
  bool defer_relocation(const VolumeView& volume, Role role);

 private:
  void infer_maintenance_nodes();
  void count_copies();
  void count_recopied_bytes();
  std::size_t count_silent_hosts() const;
  Duration get_destination_timeout(const VolumeView& volume) const;
  bool needs_other_rack(const VolumeView& volume);
  bool has_draining_member(const VolumeView& volume) const;
  PlacementRequest make_request(const VolumeView& volume, Purpose purpose) const;
  void add_move(const VolumeView& volume, const Relocation& relocation, std::string_view initiator);

  const PlanInput& input_;
  std::shared_ptr<const ActiveVolumes> active_volumes_;
  Placement placement_;
  std::set<std::string> maintenance_nodes_;
  std::set<NodeId> retired_nodes_;
  std::map<std::string_view, std::uint64_t> backfill_bytes_;  // By the mirror's name.
  std::uint64_t recopied_bytes_ = 0;                          // To copy again if no crashed node returns.
  std::map<std::string, std::size_t> relocation_counts_;      // By the name of the node that loses the role.
  std::optional<double> typical_rate_;
  bool keeps_racks_apart_ = false;
  bool has_mass_outage_ = false;
  Plan plan_;
};

// True if the operator has paused a drain or limited its rate, so that measured rates say nothing about the hosts.
bool is_drain_limited(const PlanInput& input);
const Member& get_other_copy(const Configuration& configuration, Role role);
inline std::uint64_t get_planned_bytes(const VolumeView& volume) { return round_planned_bytes(volume.allocated_bytes); }
inline CopyLoad get_copy_load(const VolumeView& volume) {
  return CopyLoad::from_volume(volume.configuration.properties, volume.allocated_bytes);
}
// The planned bytes that the destination of the volume's move, if any, has yet to receive.
std::uint64_t get_uncopied_bytes(const VolumeView& volume);
// Returns the displaced node whose return the volume's incomplete mirror may wait for, or nullptr.
const Member* find_displaced_member(const VolumeView& volume);
bool has_repair_to(const VolumeView& volume, const Member& destination);
// The bytes that the volume's mirror has yet to receive, or 0 if it waits for a displaced node or is being replaced.
std::uint64_t get_running_backfill_bytes(const NodeTable& nodes, const VolumeView& volume);
// The node names of the volume's two copies once its move, if any, has been committed.
std::pair<std::string_view, std::string_view> get_final_copies(const VolumeView& volume);
void sort_largest_first(std::vector<const VolumeView*>& volumes);
bool is_planned_move(const MovePlan& plan);
std::string describe_unknown_state(const VolumeView& volume);

}  // namespace fhv
