#pragma once

// Drains and rebalancing, driven by the caller's process, so that they need no running orchestrator. Cancelling one of
// these tasks cancels nothing on the nodes.

#include "orchestrator/drain_admission.h"
#include "orchestrator/planners.h"
#include "orchestrator/reconciler.h"

namespace fhv {

struct Progress {
  std::size_t volume_count = 0;  // Every volume that has been pending since this task started.
  std::size_t pending_count = 0;
  std::uint64_t total_bytes = 0;
  std::uint64_t remaining_bytes = 0;
  std::vector<BlockedVolume> blocked;
  std::uint64_t missing_bytes = 0;    // If a drain is refused for a lack of space.
  std::size_t shared_rack_count = 0;  // At the end, the counted volumes that have two members in one rack.
  // Of a drain's latest destination. Absent until the hosts' rates are measured, and under a rate limit.
  std::optional<double> remaining_seconds;
};

using ProgressObserver = std::function<void(const Progress&)>;

// Refuses, with no effect, what check_selection or admit_drain refuses. Stores the intent on `nodes`, and yields once
// their volumes are redundant elsewhere and prepare_erasure has succeeded. Fails if the drain is cancelled, or if all
// remaining volumes stay blocked by a lack of nodes or space; the intent then remains. Other nodes store the
// drain of those that are unresponsive.
Task<Status> drain_nodes(Transport& transport, std::vector<NodeEntry> nodes, std::optional<std::uint64_t> rate_limit,
                         ProgressObserver observer, bool allows_shared_rack = false);
// Clears the intent and the cordon, and aborts the drain's moves off `nodes`. Yields the number of aborted moves.
// Every failure is `unknown`.
Task<Result<std::size_t>> cancel_drain(Transport& transport, std::vector<NodeEntry> nodes);
// Moves each copy at most once, at up to `rate_limit` bytes per second off each node unless that is 0. Fails after a
// round in which a move was refused or aborted.
Task<Status> rebalance_fleet(Transport& transport, std::uint64_t rate_limit, ProgressObserver observer);
// Aborts the moves of every rebalance, which ends its process too. Yields the number of aborted moves.
Task<Result<std::size_t>> cancel_rebalance(Transport& transport);

struct DryRun {
  FleetView view;
  Plan plan;
  DrainAdmission admission;
};
// These plan the first pass, and change nothing.
Task<DryRun> preview_drain(Transport& transport, std::vector<NodeEntry> nodes, bool allows_shared_rack);
Task<DryRun> preview_rebalance(Transport& transport);

// Finishes the drains that the nodes' intents name, and repairs the fleet. Never yields.
Task<> run_orchestrator(Reconciler& reconciler);

}  // namespace fhv
