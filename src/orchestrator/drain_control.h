#pragma once

// Inspects and changes a drain without waiting for it. `label`, such as "rack r1", names `nodes` in errors.

#include "fleet/drain_members.h"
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
  std::vector<BlockedVolume> permanently_blocked;  // Those of them that wait for an operator.
  Status obstacle;  // Why a new drain would be refused, or why the end of this one cannot be confirmed.

  bool needs_end_check() const { return state != DrainState::none && pending_count == 0; }
  // `result` is that of check_erasable.
  void apply_end_check(Status result);
};

// Returns the nodes that had the intent of a drain when they last answered `reconciler`.
std::set<std::string> list_last_seen_draining(const Reconciler& reconciler);

// Describes the drain of `node_names` from `view`, and from a `plan` that covers those nodes. Its state is `none`
// unless all of them are among `members`, and is never `drained`.
DrainStatus describe_drain(const FleetView& view, const Plan& plan, const std::set<std::string>& node_names,
                           const DrainMembers& members);
// Combines describe_drain and check_erasable, from a new scan. With `is_running`, the caller is running the drain, so
// it covers the unresponsive nodes even before other nodes store that.
Task<Result<DrainStatus>> inspect_drain(Transport& transport, std::vector<NodeEntry> nodes,
                                        std::set<std::string> last_seen_draining_names = {}, bool is_running = false);

// Yields the changed nodes. Fails with `wrong_state` if none of `nodes` is known to be draining, and with
// `unknown` if a node does not answer.
Task<Result<NodeTable>> change_drain_settings(Transport& transport, std::vector<NodeEntry> nodes, std::string label,
                                              std::optional<bool> is_paused, std::optional<std::uint64_t> rate_limit);
// Like cancel_drain, but fails with `wrong_state` if there is no drain: naming the wrong rack must neither uncordon it
// nor look like a success.
Task<Result<std::size_t>> cancel_existing_drain(Transport& transport, std::vector<NodeEntry> nodes, std::string label);

}  // namespace fhv
