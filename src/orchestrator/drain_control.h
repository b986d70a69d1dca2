#pragma once

// Inspects and changes a drain without waiting for it. `label`, such as "rack r1", names `nodes` in errors.

#include "orchestrator/operations.h"

namespace fhv {

enum class DrainState : std::uint8_t {
  none,
  draining,
  paused,
  blocked,  // It continues only after an operator has acted.
  drained,  // The nodes are cordoned, and can be erased.
};
std::string_view get_state_name(DrainState state);

struct DrainStatus {
  DrainState state = DrainState::none;
  std::size_t pending_count = 0;      // Of volumes that depend on the nodes.
  std::uint64_t remaining_bytes = 0;  // To copy.
  std::vector<BlockedVolume> blocked;
  Status obstacle;  // Why a new drain would be refused, or why the end of this one cannot be confirmed.

  bool needs_end_check() const { return state != DrainState::none && pending_count == 0; }
  // `result` is that of check_drain_end.
  void apply_end_check(Status result);
};

// Describes the drain of `nodes` from `view`, and from a `plan` that covers those nodes. A drain exists if each of them
// that answers has the intent or is about to get it; if none answers, it exists if `is_requested` or if other nodes
// store it. The state is never `drained`.
DrainStatus describe_drain(const FleetView& view, const Plan& plan, const std::vector<NodeEntry>& nodes,
                           bool is_requested);
// Succeeds if `fhv drain` would exit 0 at once. `view` is from a scan with ScanOptions::proves_absence.
Task<Status> check_drain_end(Transport& transport, const FleetView& view, std::set<std::string> node_names);
// Both of these from a new scan.
Task<Result<DrainStatus>> inspect_drain(Transport& transport, std::vector<NodeEntry> nodes, bool is_requested);

// Yields the changed nodes. Fails with `wrong_state` if none of `nodes` is known to be draining, and with
// `unknown` if a node does not answer.
Task<Result<NodeTable>> change_drain_settings(Transport& transport, std::vector<NodeEntry> nodes, std::string label,
                                              std::optional<bool> is_paused, std::optional<std::uint64_t> rate_limit);
// Like cancel_drain, but fails with `wrong_state` if there is no drain: naming the wrong rack must neither uncordon it
// nor look like a success.
Task<Result<std::size_t>> cancel_existing_drain(Transport& transport, std::vector<NodeEntry> nodes, std::string label);

}  // namespace fhv
