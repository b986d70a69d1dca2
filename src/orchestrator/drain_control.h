#pragma once

// Inspects and changes a drain without waiting for it. `label`, such as "rack r1", names `nodes` in errors.

#include "orchestrator/operations.h"

namespace fhv {

enum class DrainState : std::uint8_t {
  none,
  draining,
  paused,
  blocked,  // Only a change of the inventory, of a cordon or of free space lets it continue.
  drained,  // The nodes are cordoned, and can be switched off.
};
std::string_view get_state_name(DrainState state);

struct DrainStatus {
  DrainState state = DrainState::none;
  std::size_t pending_count = 0;      // Of volumes with a member on the nodes.
  std::uint64_t remaining_bytes = 0;  // To copy.
  std::vector<BlockedVolume> blocked;
  Status obstacle;  // Why a new drain would be refused, or why the end of this one cannot be confirmed.
};

// Describes the drain of `nodes` from `view`, and from a `plan` that covers those nodes. A drain exists if each of them
// that answers has the intent; if none answers, `is_requested` decides.
DrainStatus describe_drain(const FleetView& view, const Plan& plan, const std::vector<NodeEntry>& nodes,
                           bool is_requested);
// The same from a new scan.
Task<Result<DrainStatus>> inspect_drain(Transport& transport, std::vector<NodeEntry> nodes, bool is_requested);

// Yields the changed nodes. Fails with `wrong_state` if none of `nodes` is known to be draining.
Task<Result<NodeTable>> change_drain_settings(Transport& transport, std::vector<NodeEntry> nodes, std::string label,
                                              std::optional<bool> is_paused, std::optional<std::uint64_t> rate_limit);
// Like cancel_drain, but fails with `wrong_state` if there is no drain: naming the wrong rack must neither uncordon it
// nor look like a success.
Task<Result<std::size_t>> cancel_existing_drain(Transport& transport, std::vector<NodeEntry> nodes, std::string label);

}  // namespace fhv
