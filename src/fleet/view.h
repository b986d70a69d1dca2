#pragma once

// What a scan learns about the fleet. It is a cache: only the nodes' records are authoritative.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "placement/node_view.h"

namespace fhv {

enum class VolumeState : std::uint8_t {
  attached,  // Serves, with two complete copies.
  detached,
  moving,    // Between the detach and the activation of a handoff.
  degraded,  // The generation is current, but a copy is unresponsive, incomplete or recovering.
  unknown,   // A later generation may exist on nodes that did not answer.
};

// The part of one node's VolumeStatus that differs between nodes.
struct RecordSummary {
  Member node;
  Generation generation = 0;
  LocalState state = LocalState::superseded;
  bool has_data = false;
  std::uint64_t allocated_bytes = 0;
  BranchState branch_state = BranchState::none;
};

struct VolumeView {
  Configuration configuration;  // The highest generation reported. It may be a claim or a deletion.
  VolumeState state = VolumeState::unknown;
  std::uint64_t allocated_bytes = 0;
  std::vector<std::string> authoritative;    // Every node that claims authority, at any generation.
  std::vector<std::string> complete_copies;  // The owner first.
  std::vector<std::string> needed_nodes;     // For `unknown`, the nodes whose answers would resolve it.
  std::optional<MoveStatus> move;
  std::vector<RecordSummary> records;
  bool is_witness_confirmed = false;      // The witness answered with this generation.
  bool has_disagreement = false;          // The nodes that answered differ, so a repeated query may change the result.
  std::uint64_t lost_mutation_count = 0;  // As the owner reports it.
  std::vector<Interruption> interruptions;     // As its recent owners report them, by generation.
  std::string damage;                          // As the owner reports it, or else the mirror.
  std::string proposed_witness_name;           // As the owner reports it.
  std::uint64_t snapshot_bytes = 0;            // From the same copy as allocated_bytes.
  std::vector<std::string> conflicting_nodes;  // They hold writes of another history, and await a decision (R46).
};

class NodeTable {
 public:
  NodeTable() = default;
  explicit NodeTable(std::vector<NodeEntry> entries);
  // Invalidates the pointers into the table.
  NodeView& add_node(NodeEntry entry);

  // The find methods return nullptr if there is no such node.
  const NodeView* find_node(const std::string& name) const;
  NodeView* find_node(const std::string& name);
  // Finds the node only if it answered with the id of `member`. An empty disk under the same name is another node.
  const NodeStatus* find_status(const Member& member) const;
  // Fails with `not_found` if `name` is not in the inventory, and with `unreachable` if the node did not answer.
  Result<NodeStatus> get_status(const std::string& name) const;
  std::vector<std::string> list_unreachable() const;
  // The names of retired nodes under which no new node has been heard from.
  std::set<std::string> list_vacant_names() const;
  // The unreachable nodes whose names are not vacant.
  std::vector<std::string> list_missing_names() const;
  // The highest epochs among the nodes that answered.
  NameIndexStatus get_name_index_status() const;
  // Changes the statuses of `node_names` in this table, so that no record or registrar is placed on them.
  void mark_as_draining(const std::set<std::string>& node_names);
  // Fails with `permission_denied` if a node refused the caller's credential and none accepted it.
  Status check_access() const;
  // Like check_access, and also fails with `unreachable` if there are nodes and none answered.
  Status require_any_answer() const;
  // True if no record of some volume may be on the nodes that answered (R16). One of those that may lack records is
  // assumed to lack it.
  bool can_hide_volume() const;
  // True if a rack is unresponsive that can hold every record of a volume, as after a cluster of one rack has grown. An
  // audited node in another rack shows that no such volume exists.
  bool can_hide_confined_volume() const;
  // Stricter than both, for a creator in a fleet that has no name index. A claim that was made while racks were
  // unresponsive spans only the others, so beyond two unresponsive nodes, the unresponsive racks must be a minority.
  bool can_hide_name() const;
  // True if a volume or a shard that the scan did not find may exist. It is exact if the scan has read the name index.
  // Otherwise it assumes only that the members of a volume are on three hosts, since racks can be edited, and that
  // all but count_lost_records() of them have its record.
  bool can_hide_all_members() const;
  // True if a lookup or a listing may deny a volume that no node reported. Racks prove nothing once the fleet has a
  // name index, since drains and lost disks can confine a volume's records to any of them.
  bool can_prove_absence() const;
  // The number of retired nodes that have left the inventory. A hidden volume may still list them as members.
  std::size_t count_removed_nodes() const;
  // The display names of the registered volumes, and of the shards, that no node reported. Absent unless the scan has
  // read the name index, which it does only while nodes are unresponsive.
  const std::optional<std::vector<std::string>>& get_unreported_volumes() const { return unreported_volumes_; }
  void set_unreported_volumes(std::vector<std::string> names) { unreported_volumes_ = std::move(names); }

  // The nodes' drain tables by digest, as far as fetch_drain_tables has needed them. That of a failed fetch is null.
  using DrainTables = std::map<std::uint64_t, std::shared_ptr<const std::vector<PeerDrain>>>;
  const DrainTables& get_drain_tables() const { return drain_tables_; }
  DrainTables& get_drain_tables() { return drain_tables_; }

  auto begin() const { return nodes_.begin(); }
  auto end() const { return nodes_.end(); }
  std::size_t size() const { return nodes_.size(); }

 private:
  // The number of one volume's records that may be neither on an answering nor on an unresponsive node.
  std::size_t count_lost_records() const;

  std::vector<NodeView> nodes_;
  std::unordered_map<std::string, std::size_t> index_by_name_;
  std::optional<std::vector<std::string>> unreported_volumes_;
  DrainTables drain_tables_;
};

struct FleetView {
  NodeTable nodes;
  std::map<VolumeId, VolumeView> volumes;
  bool includes_archived = false;  // Otherwise it omits the volumes of which every record is archived.
};

// False for a deleted volume, and for a claim that is known not to be activated.
bool is_live(const VolumeView& volume);
// Returns the live volumes, sorted by name.
std::vector<const VolumeView*> list_live_volumes(const FleetView& view);
const RecordSummary* find_record(const VolumeView& volume, NodeId node);
// Returns the bytes that a mirror which is being rebuilt still lacks; 0 if it is complete or did not answer.
std::uint64_t get_backfill_bytes(const VolumeView& volume);
// True if both copies are complete and the witness has confirmed the generation.
bool is_redundant(const VolumeView& volume);
// True if every record of `volume` is a residual one of an earlier member. Those nodes do not hear of a deletion.
bool has_only_former_members(const VolumeView& volume);
// True if three nodes store the volume's deletion.
bool has_redundant_deletion(const VolumeView& volume);
// True if a failover or maintenance rotated the witness out of a copy, and the nodes wait for it to return.
bool is_witness_displaced(const Configuration& configuration);
std::string_view get_state_name(VolumeState state);

// Derives a volume's state from what the nodes reported about it (R15). `latest` is the configuration with
// the highest known generation. A node that answered according to `nodes` but is not in `reports` has no record.
VolumeView resolve_volume(const Configuration& latest, const std::vector<VolumeStatus>& reports,
                          const NodeTable& nodes);

}  // namespace fhv
