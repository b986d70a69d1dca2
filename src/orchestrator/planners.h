#pragma once

// The goals that a Planner can be given. Each is a pure function of its arguments.

#include "orchestrator/plan.h"

namespace fhv {

// Moves every role off PlanInput::draining_nodes, all at once and largest first. A volume stays pending until it has
// two complete copies and a confirmed witness elsewhere. `tracked` holds the pending volumes of the previous pass,
// which may no longer show any trace of those nodes; it is replaced with those of this pass.
void plan_drain(Planner& planner, std::set<VolumeId>& tracked);

struct RedirectBudget {
  double limit_bytes = 0;
  double discarded_bytes = 0;
};
// Follows plan_drain. Replaces moves to hosts that would finish later than the others, if a new start elsewhere
// finishes sooner. It touches only PlanInput::own_moves, so planners do not compete and an adopted move is never copied
// twice. A move that waits behind others discards nothing. For the rest, `budget` limits the discarded bytes to a
// twentieth of those moves' bytes, or to a fifth for hosts that have finished, so that a drain always progresses.
// Of the volumes that the drain waits for, it also replaces an incomplete mirror on such a host, and ends a
// displacement whose return is overdue.
void plan_redirects(Planner& planner, RedirectBudget& budget);
// Follows plan_redirects. Returns the time in which the latest host will have its moves and backfills, or nullopt if
// the hosts' rates are not known.
std::optional<double> estimate_remaining_seconds(Planner& planner);

// Restores redundancy and the separation of hosts and racks for the volumes that are not in `skipped`, and then runs
// plan_evictions. A mirror that shares only a rack with its owner is moved only if the volume is in `overdue`. Returns
// the volumes whose copies share a rack or a host.
std::set<VolumeId> plan_repair(Planner& planner, const std::set<VolumeId>& skipped, const std::set<VolumeId>& overdue);

// Moves copies off the nodes that are more than three quarters full, before their tenants run out of space. A
// destination stays a tenth of its space emptier than the source was, so only growth can bring a copy back.
void plan_evictions(Planner& planner, const std::set<VolumeId>& skipped);
// True if a node has grown so much since the status `scanned` that plan_evictions needs a new view.
bool may_need_eviction(const NodeStatus& scanned, const NodeStatus& current);

// Bounds the bytes that each host shares with each rack, which it has to send when that rack is drained or lost,
// and with each other host (journal/decisions/sender-bound.md). Plans at most one move for each host, and none for a
// host that has a transfer or for a volume in `skipped`. Aborts its moves that compete with the repair of a failed
// node. Returns true if one of its moves is new or in progress.
bool plan_sender_balance(Planner& planner, const std::set<VolumeId>& skipped);
// True if a node has grown so much since the status `scanned` that plan_sender_balance needs a new view.
bool may_need_sender_balance(const NodeStatus& scanned, const NodeStatus& current);

// Moves copies from the highest fills to the lowest, until each is within a twentieth of the mean or no move helps.
// Plans one move per volume. `moves` holds the earlier moves of this run. A copy on the source or the destination of
// one of them stays, so that a run ends whatever tenants write.
using MoveLog = std::multimap<VolumeId, MovePlan>;
void plan_rebalance(Planner& planner, const MoveLog& moves);
// Returns true while a rebalancing move is in progress, which the next plan_rebalance has to wait for.
bool supervise_rebalance(Planner& planner, const MoveLog& moves);

}  // namespace fhv
