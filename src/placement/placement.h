#pragma once

// Decides where a member of a volume goes, for creation, drains, repair, rebalancing, witnesses and failovers. Pure:
// the same nodes and the same calls give the same choices (journal/decisions/placement.md).

#include <array>
#include <limits>
#include <map>
#include <set>

#include "ownership/shards.h"
#include "placement/node_view.h"
#include "placement/topology.h"

namespace fhv {

// No copy is placed on a node that it would fill beyond this share of its usable bytes. The rest is for tenants'
// growth.
inline constexpr double kMaxPlacedFill = 0.9;

// The live data that the node can hold. Unlike its free bytes, this does not change with writes or moves.
inline std::uint64_t get_usable_bytes(const NodeStatus& status) {
  return status.allocated_bytes + status.reserved_bytes + status.free_bytes;
}
// The bytes that the node can receive within kMaxPlacedFill.
std::uint64_t get_placeable_bytes(const NodeStatus& status);

// One copy, or the sum of several.
struct CopyLoad {
  std::uint64_t allocated_bytes = 0;
  std::uint64_t provisioned_bytes = 0;  // The size or quota of each copy, or its allocated bytes if those are more.
  std::uint32_t copy_count = 0;

  static CopyLoad from_volume(const VolumeProperties& properties, std::uint64_t allocated_bytes) {
    constexpr std::uint64_t kMaxCountedSize = 16 * kTiB;  // More than a node holds. It keeps the sums in range.
    return {allocated_bytes, std::max(std::min(get_local_size(properties), kMaxCountedSize), allocated_bytes), 1};
  }
  void add_load(const CopyLoad& other);
  // Precondition: `other` has been added.
  void remove_load(const CopyLoad& other);
};

// The nodes of one machine, which share its link.
struct Host {
  std::multiset<std::uint64_t> move_sizes;  // The bytes that each incoming move or backfill has yet to receive.
  std::uint64_t incoming_bytes = 0;         // Their sum.
  double receive_rate = 1;  // Bytes per second for moves. It is equal for all hosts until it has been measured.
  std::uint64_t foreground_rate = 0;
  std::uint32_t node_count = 0;
  std::uint64_t usable_bytes = 0;  // Of the nodes that answered.
  // Its copies, by the rack index of their other copies. It sends them when that rack is drained or lost. Missing
  // elements are zero.
  std::vector<CopyLoad> rack_shares;
  std::map<VolumeId, std::uint32_t> shard_counts;  // Its copies of each sharded volume, by the root's id.

  CopyLoad get_rack_share(std::size_t rack_index) const {
    return rack_index < rack_shares.size() ? rack_shares[rack_index] : CopyLoad();
  }
  std::uint32_t get_shard_count(VolumeId root) const;
  void add_rack_share(std::size_t rack_index, const CopyLoad& load);
  void add_move(std::uint64_t byte_count);
  // Precondition: `byte_count` is in `move_sizes`.
  void remove_move(std::uint64_t byte_count);
  std::uint64_t get_largest_move() const { return move_sizes.empty() ? 0 : *move_sizes.rbegin(); }
  // The time for all incoming moves, and a further one of `extra_bytes`.
  double get_receive_seconds(std::uint64_t extra_bytes = 0) const;
  // The same with a further move, which counts twice as far as another one is as large.
  double rank_move(std::uint64_t byte_count) const;
};

// A node that accepts new roles, including its incoming moves and what has been assigned to it so far.
struct Candidate {
  const NodeView* node = nullptr;
  Host* host = nullptr;
  Location location;
  std::uint64_t usable_bytes = 0;
  CopyLoad load;
  std::uint64_t incoming_bytes = 0;  // Still to be received for moves.
  std::uint32_t owner_count = 0;
  std::uint32_t witness_count = 0;
  double witness_weight = 1;  // The candidates' mean capacity over its own.

  const std::string& get_name() const { return node->entry.name; }
  double get_fill(std::uint64_t extra_bytes = 0) const {
    return static_cast<double>(load.allocated_bytes + extra_bytes) / static_cast<double>(usable_bytes);
  }
};

enum class Purpose : std::uint8_t {
  // The lowest expected fill, which counts half of the provisioned bytes that are not written yet. What the two hosts
  // already share with each other's rack counts twice, which evens out the senders of any rack's drain.
  new_copy,
  // Of the nodes that stay near the fleet's typical fill, the one whose host would have the bytes first, so that all
  // links finish together. A large move avoids hosts that have another one, since only small moves are cheap to
  // redirect. Of equal hosts, those with heavy tenant traffic come last, so they get smaller moves, and then those
  // that share the most with the other copy's rack.
  moved_copy,
  // The fewest witness roles for its capacity. A witness is a future mirror, so a node that lacks room for the copy is
  // chosen only if no other is as far from the copies: a volume needs the third vote in any case.
  witness,
};

// Constraints beyond the hosts.
struct PlacementLimits {
  int max_sharing_cost = std::numeric_limits<int>::max();  // As in Topology::get_sharing_cost.
  double max_fill = kMaxPlacedFill;                        // With the copy. It does not apply to a witness.
  // If not empty, the only nodes to consider. One whose host has another shard of the volume is then refused while any
  // node outside the scope, the source included, meets the constraints without that.
  std::span<Candidate* const> scope;
};

// Returns 0 for a volume that has no shards.
inline VolumeId find_shard_root(const Configuration& configuration) {
  return is_sharded(configuration.properties) ? get_root_id(configuration) : VolumeId();
}

struct PlacementRequest {
  Purpose purpose = Purpose::new_copy;
  VolumeId volume;  // Its hash decides between equal nodes, which spreads the node pairs.
  CopyLoad copy;
  // From find_shard_root. Hosts without a copy of that volume come first. If there is none, a new shard goes where the
  // volume has the fewest copies for the host's capacity, and a move follows the links as usual.
  VolumeId root;
  // The members that stay, which may be empty names. The choice is never on their hosts, and in their racks only if
  // every other candidate is too.
  std::string_view copy_name;
  std::string_view other_member_name;
  std::string_view excluded_name;  // The source of a move.
  // A node that still has `retained_bytes` of the volume, from an aborted move or an earlier role, and needs only the
  // rest.
  std::string_view retaining_name;
  std::uint64_t retained_bytes = 0;
  const std::set<std::string>* avoided_nodes = nullptr;  // Chosen only if no other node meets the constraints.
  PlacementLimits limits;
};

class Placement {
 public:
  // The candidates are the schedulable nodes that are not in `excluded_nodes`. `nodes` must outlive this object.
  explicit Placement(std::span<const NodeView> nodes, const std::set<std::string>& excluded_nodes = {});
  Placement(const Placement&) = delete;
  Placement& operator=(const Placement&) = delete;

  // Returns nullptr if no candidate meets the constraints of `request`. Does not record the choice.
  Candidate* choose_node(const PlacementRequest& request);

  void assign_copy(Candidate& candidate, const CopyLoad& copy);
  void assign_new_volume(Candidate& owner, Candidate& mirror, const CopyLoad& copy, VolumeId root = {});
  // Counts a volume in the rack shares of its two copies' hosts. No effect if a node is not in the inventory.
  void add_rack_shares(std::string_view first_name, std::string_view second_name, const CopyLoad& copy);
  // Precondition: add_rack_shares has been called with the same arguments.
  void remove_rack_shares(std::string_view first_name, std::string_view second_name, const CopyLoad& copy);
  // No effect if `root` is 0, or if the node is not in the inventory.
  void count_shard_copy(VolumeId root, std::string_view node_name);
  void remove_shard_copy(VolumeId root, std::string_view node_name);
  // For a caller that knows of more copies on the node than its status, which may predate them.
  void raise_load(Candidate& candidate, const CopyLoad& load);
  static void add_incoming_bytes(Candidate& candidate, std::uint64_t byte_count);

  const Topology& get_topology() const { return topology_; }
  Candidate* find_candidate(std::string_view name);
  std::span<Candidate> get_candidates() { return candidates_; }
  std::span<Host> get_hosts() { return hosts_; }  // By Location::host_index.
  // The numbers of racks and of hosts that have a candidate.
  std::size_t get_rack_count() const { return rack_count_; }
  std::size_t get_host_count() const { return host_count_; }
  // Returns nullptr if the node is not in the inventory.
  const Host* find_host(std::string_view node_name) const;

 private:
  using Score = std::array<double, 8>;  // Compared in order; the lowest wins.

  void add_candidate(const NodeView& node, const Location& location);
  void summarize_candidates();
  // `missing_bytes` is what the candidate has to receive.
  Score compute_score(const PlacementRequest& request, const Candidate& candidate, const Candidate* other_copy,
                      std::uint64_t missing_bytes) const;
  double get_expected_fill(std::uint64_t usable_bytes, const CopyLoad& load) const;

  Topology topology_;
  std::vector<Host> hosts_;  // By Location::host_index.
  std::vector<Candidate> candidates_;
  std::unordered_map<std::string_view, std::size_t> index_by_name_;
  std::size_t rack_count_ = 0;
  std::size_t host_count_ = 0;
  double total_usable_bytes_ = 0;
  double typical_fill_ = 0;  // The higher of the candidates' mean and median, plus what has been assigned since.
  std::uint64_t busy_foreground_rate_ = 0;
  std::uint64_t copy_overhead_ = kMiB;  // What a copy counts for beyond its bytes, since one without a size grows too.
};

// The size by which moves are ordered and balanced. It is rounded, so that live writes seldom change a plan, and is not
// 0, so that an empty volume still counts.
std::uint64_t round_planned_bytes(std::uint64_t allocated_bytes);

}  // namespace fhv
