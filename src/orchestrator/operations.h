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
};

using ProgressObserver = std::function<void(const Progress&)>;

// Stores the intent on `nodes`, and yields once they hold no role and their volumes are redundant elsewhere. Fails if
// the drain is cancelled, or if all remaining volumes stay blocked by a lack of nodes or space; the intent then
// remains.
Task<Status> drain_nodes(Transport& transport, std::vector<NodeEntry> nodes, std::optional<std::uint64_t> rate_limit,
                         ProgressObserver observer);
// Clears the intent and the cordon, and aborts the drain's moves off `nodes`. Yields the number of aborted moves.
Task<Result<std::size_t>> cancel_drain(Transport& transport, std::vector<NodeEntry> nodes);
// Moves each copy at most once.
Task<Status> rebalance_fleet(Transport& transport, RebalanceGoal goal, ProgressObserver observer);

struct DryRun {
  FleetView view;
  Plan plan;
};
// These plan the first pass, and change nothing.
Task<DryRun> preview_drain(Transport& transport, std::vector<NodeEntry> nodes);
Task<DryRun> preview_rebalance(Transport& transport, RebalanceGoal goal);

// Finishes the drains that the nodes' intents name, and repairs the fleet. Never yields.
Task<> run_orchestrator(Reconciler& reconciler);

}  // namespace fhv
