#pragma once

// Chooses nodes for copies and witnesses. Pure: the same view and the same calls give the same choices.

#include <set>
#include <span>

#include "fleet/view.h"

namespace fhv {

// The nodes whose addresses differ only in the port. They share one link, and fail together. A node on a loopback
// address counts as a host of its own.
struct Host {
  std::multiset<std::uint64_t> move_sizes;  // The bytes that each incoming move or backfill has yet to receive.
  std::uint64_t incoming_bytes = 0;         // Their sum.
  double receive_rate = 1;  // Bytes per second for moves. It is equal for all hosts until it has been measured.
  std::uint64_t foreground_rate = 0;
  std::uint32_t node_count = 0;

  void add_move(std::uint64_t byte_count);
  // Precondition: `byte_count` is in `move_sizes`.
  void remove_move(std::uint64_t byte_count);
  std::uint64_t get_largest_move() const { return move_sizes.empty() ? 0 : *move_sizes.rbegin(); }
  // The time for all incoming moves, and a further one of `extra_bytes`.
  double get_receive_seconds(std::uint64_t extra_bytes = 0) const;
};

enum class Proximity : std::uint8_t { different_racks, same_rack, same_host, same_node };

struct CopyLoad {
  std::uint64_t allocated_bytes = 0;
  std::uint32_t copy_count = 0;
};

// A node that accepts new roles, including what has been assigned to it so far.
struct Candidate {
  const NodeView* node = nullptr;
  Host* host = nullptr;
  std::size_t rack_index = 0;
  std::uint64_t allocated_bytes = 0;
  std::uint64_t free_bytes = 0;
  std::uint64_t incoming_bytes = 0;  // Still to be received for moves.
  std::uint32_t copy_count = 0;
  std::uint32_t owner_count = 0;
  std::uint32_t witness_count = 0;
  std::vector<CopyLoad> rack_shares;  // By the rack index of the other copies. Missing elements are zero.

  const std::string& get_name() const { return node->entry.name; }
  CopyLoad& get_rack_share(std::size_t other_rack_index) {
    if (other_rack_index >= rack_shares.size()) rack_shares.resize(other_rack_index + 1);
    return rack_shares[other_rack_index];
  }
};

// A node to choose another node apart from. The choice is never that node, and shares its rack only if every candidate
// shares a rack that is as costly. Sharing its host costs more than sharing the racks of all separations.
struct Separation {
  std::string_view node_name;
  int rack_cost = 1;
};

class Placement {
 public:
  // The candidates are the schedulable nodes that are not in `excluded_nodes`. `nodes` must outlive this object.
  explicit Placement(const NodeTable& nodes, const std::set<std::string>& excluded_nodes = {});
  Placement(const Placement&) = delete;
  Placement& operator=(const Placement&) = delete;

  // The choose methods return nullptr if no candidate qualifies, and do not record the choice.
  // For a new copy: the lowest fill. If the first separation names the other copy, what each of the two nodes already
  // shares with the other's rack counts twice, which evens out the senders of any rack's drain. Equal nodes are chosen
  // by a hash of `volume`, which spreads the node pairs.
  Candidate* choose_copy(VolumeId volume, std::span<const Separation> separations);
  // For a move of `byte_count` bytes: the host that would have them first, so that all links finish together. A large
  // move avoids hosts that have another one, since only small moves are cheap to redirect. Of equal hosts, those with
  // heavy tenant traffic come last, so they get smaller moves.
  Candidate* choose_destination(VolumeId volume, std::uint64_t byte_count, std::span<const Separation> separations);
  Candidate* choose_witness(VolumeId volume, std::string_view owner_name, std::string_view mirror_name,
                            std::string_view excluded_name = {});

  static void assign_copy(Candidate& candidate, std::uint64_t byte_count);
  static void assign_new_volume(Candidate& owner, Candidate& mirror);
  static void add_incoming_bytes(Candidate& candidate, std::uint64_t byte_count);
  Candidate* find_candidate(std::string_view name);
  std::span<Candidate> get_candidates() { return candidates_; }
  // The number of racks that have a candidate.
  std::size_t get_rack_count() const { return candidate_racks_.size(); }
  // Returns nullopt if the node is not in the inventory.
  std::optional<std::size_t> find_rack(std::string_view node_name) const;
  bool is_same_rack(std::string_view first_name, std::string_view second_name) const;
  Proximity get_proximity(std::string_view first_name, std::string_view second_name) const;
  // Returns nullptr if the node is not in the inventory.
  const Host* find_host(std::string_view node_name) const;

  // True if the candidate keeps a twentieth of its capacity free after it receives `byte_count` bytes.
  static bool has_headroom(const Candidate& candidate, std::uint64_t byte_count);

 private:
  // `get_score(candidate)` returns nullopt for a candidate that does not qualify. The lowest score wins.
  template <typename ScoreFunction>
  Candidate* choose_candidate(std::span<const Separation> separations, ScoreFunction get_score);
  // The allocated bytes and copy overheads of `load`, as a fraction of the candidate's capacity.
  double get_fill(const Candidate& candidate, CopyLoad load) const;
  double get_shared_fill(const Candidate& candidate, std::size_t rack_index) const;

  std::vector<Candidate> candidates_;
  std::unordered_map<std::string_view, std::size_t> index_by_name_;
  std::unordered_map<std::string_view, std::size_t> rack_by_node_name_;
  std::unordered_map<std::string, Host> hosts_;
  std::unordered_map<std::string_view, Host*> host_by_node_name_;
  std::set<std::size_t> candidate_racks_;
  std::uint64_t busy_foreground_rate_ = 0;
  std::uint64_t copy_overhead_ = kMiB;  // What a copy counts for beyond its allocated bytes, since thin volumes grow.
};

}  // namespace fhv
