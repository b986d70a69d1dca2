#pragma once

// The retirement of nodes that will never return (R21).

#include "fleet/view.h"
#include "protocol/admin_messages.h"
#include "protocol/name_index_messages.h"

namespace fhv {

// What the operator has verified. A retirement asks for it only if a copy would continue alone or a volume may need
// the nodes' data, and the nodes that answer cannot prove it.
struct RetirementAssertions {
  bool are_nodes_powered_off = false;  // No answer proves this: any set of nodes can be serving behind a partition.
  bool is_inventory_current = false;
  bool are_volumes_undeleted = false;      // Other than those of `deleted_names`.
  std::vector<std::string> deleted_names;  // Of volumes that are shown to be deleted. Their copies are discarded.
};

struct AffectedVolume {
  std::string name;
  Generation generation = 0;  // 0 if no node that answered has a record.
  std::vector<std::string> surviving_copies;
  // False if fewer than two members survive, so that nothing can show whether the survivor's disk is outdated.
  bool is_cross_checked = false;
  // No surviving copy is known to be complete, and a retired node may hold what they lack. Clears is_cross_checked.
  bool may_lose_backfill = false;
  std::size_t survivor_count = 0;  // Of the three members.
  VolumeId id;
};

struct Retirement {
  std::vector<NodeId> node_ids;
  std::vector<AffectedVolume> volumes;  // Those that are not cross-checked come first.
  std::vector<NodeEntry> survivors;
  std::vector<std::string> vacant_names;
  std::vector<std::string> missed_nodes;  // Unreachable and not retired. If there are any, no member continues alone.
  std::vector<std::string> unidentified_names;  // No node knows an id under these, so none is banned.
  bool may_omit_volumes = false;  // Without the name index, nothing shows a volume whose members are all retired.
  std::vector<std::pair<std::string, InformRequest>> deletions;  // With their receivers' names.
  bool are_nodes_powered_off = false;                            // As in RetirementAssertions.
  Status assertion_check;                                        // In a dry run, the refusal for a missing assertion.
  std::vector<PeerDrain> vacancies;                              // For the nodes that start with a new disk later.
};

// The first phase: bans the ids on every other node, and only then scans for later generations. `node_names` selects
// each id that is known under that name and that does not answer. Fails if another node reaches one of them, if other
// nodes are unreachable and a volume would keep fewer than two members, or if one of `assertions` is needed and absent.
// With `is_dry_run`, nothing is banned, and no assertion is needed.
Task<Result<Retirement>> prepare_retirement(Transport& transport, std::vector<std::string> node_names, bool is_dry_run,
                                            RetirementAssertions assertions = {});
// The second phase: lets the survivors continue without the banned nodes.
Task<Status> commit_retirement(Transport& transport, const Retirement& retirement);

// Yields the nodes under `names` that do not answer, also those that no volume lists any more.
Task<std::vector<Member>> fetch_known_nodes(Transport& transport, const NodeTable& nodes, const NameRoster& roster,
                                            const std::set<std::string>& names);

// Yields those of `node_names` that are vacant, and under which neither a record nor a node knows an unbanned id.
Task<std::set<std::string>> select_retired_names(Transport& transport, const FleetView& view,
                                                 std::set<std::string> node_names);

}  // namespace fhv
