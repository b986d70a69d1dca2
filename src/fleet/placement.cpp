#include "fleet/placement.h"

#include <algorithm>
#include <tuple>

namespace fhv {
namespace {

constexpr int kHostCostFactor = 4;
// One move has only two senders, and its destination's link idles whenever both are busy.
constexpr double kLargestMoveOverhead = 0.1;
// A host is busy above this multiple of the mean rate. A finer order would make two planners choose differently.
constexpr std::uint64_t kBusyRateFactor = 3;
constexpr std::uint64_t kMinBusyRate = 256 * kKiB;

// Returns a pseudo-random number in [0, 1) that depends only on the volume and the node.
double hash_pair(VolumeId volume, const Candidate& candidate) {
  std::uint64_t hash = (volume.value * 0x9e3779b97f4a7c15) ^ candidate.node->status->node.id.value;
  for (int round = 0; round < 2; ++round) hash = (hash ^ hash >> 32) * 0xd6e8feb86659fd93;
  return static_cast<double>(hash >> 11) * 0x1p-53;
}

}  // namespace

void Host::add_move(std::uint64_t byte_count) {
  move_sizes.insert(byte_count);
  incoming_bytes += byte_count;
}

void Host::remove_move(std::uint64_t byte_count) {
  move_sizes.extract(byte_count);
  incoming_bytes -= byte_count;
}

double Host::get_receive_seconds(std::uint64_t extra_bytes) const {
  const double overhead_bytes = kLargestMoveOverhead * static_cast<double>(std::max(get_largest_move(), extra_bytes));
  return (static_cast<double>(incoming_bytes + extra_bytes) + overhead_bytes) / receive_rate;
}

Placement::Placement(const NodeTable& nodes, const std::set<std::string>& excluded_nodes) {
  std::unordered_map<std::string_view, std::size_t> rack_indexes;
  std::uint64_t total_bytes = 0;
  std::uint64_t total_copy_count = 0;
  std::uint64_t total_foreground_rate = 0;
  for (const NodeView& node : nodes) {
    const std::size_t rack_index = rack_indexes.try_emplace(node.entry.rack, rack_indexes.size()).first->second;
    rack_by_node_name_.emplace(node.entry.name, rack_index);
    Host* host = host_by_node_name_[node.entry.name] = &hosts_[get_host_name(node.entry)];
    ++host->node_count;
    const std::uint64_t foreground_rate = node.status ? node.status->recent_foreground_rate : 0;
    host->foreground_rate += foreground_rate;
    total_foreground_rate += foreground_rate;
    if (!is_schedulable(node) || excluded_nodes.contains(node.entry.name)) continue;
    const NodeStatus& status = *node.status;
    index_by_name_.emplace(node.entry.name, candidates_.size());
    candidates_.push_back({.node = &node,
                           .host = host,
                           .rack_index = rack_index,
                           .allocated_bytes = status.allocated_bytes,
                           .free_bytes = status.free_bytes,
                           .copy_count = status.owner_count + status.mirror_count + status.incoming_move_count,
                           .owner_count = status.owner_count,
                           .witness_count = status.witness_count});
    candidate_racks_.insert(rack_index);
    total_bytes += status.allocated_bytes;
    total_copy_count += candidates_.back().copy_count;
  }
  for (Candidate& candidate : candidates_) {
    for (const RackShare& share : candidate.node->status->rack_shares) {
      const auto rack = rack_indexes.find(share.rack);
      if (rack != rack_indexes.end())
        candidate.get_rack_share(rack->second) = {share.allocated_bytes, share.copy_count};
    }
  }
  busy_foreground_rate_ =
      std::max(kMinBusyRate, kBusyRateFactor * total_foreground_rate / std::max(hosts_.size(), 1UL));
  copy_overhead_ = std::max(kMiB, total_bytes / std::max<std::uint64_t>(total_copy_count, 1) / 4);
}

template <typename ScoreFunction>
Candidate* Placement::choose_candidate(std::span<const Separation> separations, ScoreFunction get_score) {
  struct Constraint {
    const Candidate* candidate;
    const Host* host;
    std::optional<std::size_t> rack_index;
    int rack_cost;
  };
  std::vector<Constraint> constraints;
  for (const auto& [name, cost] : separations)
    constraints.push_back({find_candidate(name), find_host(name), find_rack(name), cost});

  Candidate* best = nullptr;
  std::pair<int, typename std::invoke_result_t<ScoreFunction, Candidate&>::value_type> best_rank;
  for (Candidate& candidate : candidates_) {
    int rack_cost = 0;
    bool is_excluded = false;
    for (const Constraint& constraint : constraints) {
      is_excluded |= constraint.candidate == &candidate;
      if (constraint.rack_index == candidate.rack_index) rack_cost += constraint.rack_cost;
      if (constraint.host == candidate.host) rack_cost += kHostCostFactor * constraint.rack_cost;
    }
    const auto score = is_excluded ? std::nullopt : get_score(candidate);
    if (!score || (best != nullptr && std::pair(rack_cost, *score) >= best_rank)) continue;
    best = &candidate;
    best_rank = {rack_cost, *score};
  }
  return best;
}

Candidate* Placement::choose_copy(VolumeId volume, std::span<const Separation> separations) {
  const Candidate* other = separations.empty() ? nullptr : find_candidate(separations.front().node_name);
  return choose_candidate(separations, [&](const Candidate& candidate) -> std::optional<std::pair<bool, double>> {
    if (candidate.free_bytes == 0) return std::nullopt;
    const auto jitter_bytes =
        static_cast<std::uint64_t>(hash_pair(volume, candidate) * static_cast<double>(copy_overhead_));
    double fill = get_fill(candidate, {candidate.allocated_bytes + jitter_bytes, candidate.copy_count});
    if (other != nullptr)
      fill += get_shared_fill(candidate, other->rack_index) + get_shared_fill(*other, candidate.rack_index);
    return std::pair(!has_headroom(candidate, 0), fill);
  });
}

Candidate* Placement::choose_destination(VolumeId volume, std::uint64_t byte_count,
                                         std::span<const Separation> separations) {
  using Score = std::tuple<bool, double, bool, std::uint64_t, std::uint32_t, double>;
  return choose_candidate(separations, [&](const Candidate& candidate) -> std::optional<Score> {
    if (candidate.free_bytes <= byte_count) return std::nullopt;
    const Host& host = *candidate.host;
    const double overlap_seconds =
        static_cast<double>(std::min(byte_count, host.get_largest_move())) / host.receive_rate;
    // Allocated bytes change with every write, so they would make two planners choose differently.
    return Score(!has_headroom(candidate, byte_count), host.get_receive_seconds(byte_count) + overlap_seconds,
                 host.foreground_rate > busy_foreground_rate_, candidate.incoming_bytes, candidate.copy_count,
                 hash_pair(volume, candidate));
  });
}

Candidate* Placement::choose_witness(VolumeId volume, std::string_view owner_name, std::string_view mirror_name,
                                     std::string_view excluded_name) {
  const Separation separations[] = {{owner_name}, {mirror_name}, {excluded_name, 0}};
  return choose_candidate(separations, [&](const Candidate& candidate) {
    return std::optional(candidate.witness_count + hash_pair(volume, candidate));
  });
}

void Placement::assign_copy(Candidate& candidate, std::uint64_t byte_count) {
  ++candidate.copy_count;
  candidate.allocated_bytes += byte_count;
  add_incoming_bytes(candidate, byte_count);
  candidate.free_bytes -= std::min(candidate.free_bytes, byte_count);
}

void Placement::assign_new_volume(Candidate& owner, Candidate& mirror) {
  for (const auto& [copy, other] : {std::pair(&owner, &mirror), std::pair(&mirror, &owner)}) {
    assign_copy(*copy, 0);
    ++copy->get_rack_share(other->rack_index).copy_count;
  }
}

void Placement::add_incoming_bytes(Candidate& candidate, std::uint64_t byte_count) {
  candidate.incoming_bytes += byte_count;
  candidate.host->add_move(byte_count);
}

Candidate* Placement::find_candidate(std::string_view name) {
  const auto found = index_by_name_.find(name);
  return found == index_by_name_.end() ? nullptr : &candidates_[found->second];
}

std::optional<std::size_t> Placement::find_rack(std::string_view node_name) const {
  const auto found = rack_by_node_name_.find(node_name);
  return found == rack_by_node_name_.end() ? std::nullopt : std::optional(found->second);
}

bool Placement::is_same_rack(std::string_view first_name, std::string_view second_name) const {
  const std::optional<std::size_t> rack = find_rack(first_name);
  return rack && rack == find_rack(second_name);
}

const Host* Placement::find_host(std::string_view node_name) const {
  const auto found = host_by_node_name_.find(node_name);
  return found == host_by_node_name_.end() ? nullptr : found->second;
}

Proximity Placement::get_proximity(std::string_view first_name, std::string_view second_name) const {
  if (first_name == second_name) return Proximity::same_node;
  const Host* host = find_host(first_name);
  if (host != nullptr && host == find_host(second_name)) return Proximity::same_host;
  return is_same_rack(first_name, second_name) ? Proximity::same_rack : Proximity::different_racks;
}

double Placement::get_fill(const Candidate& candidate, CopyLoad load) const {
  return static_cast<double>(load.allocated_bytes + load.copy_count * copy_overhead_) /
         static_cast<double>(std::max(candidate.node->status->capacity_bytes, kMiB));
}

double Placement::get_shared_fill(const Candidate& candidate, std::size_t rack_index) const {
  return rack_index < candidate.rack_shares.size() ? get_fill(candidate, candidate.rack_shares[rack_index]) : 0;
}

bool Placement::has_headroom(const Candidate& candidate, std::uint64_t byte_count) {
  return candidate.free_bytes >= byte_count + candidate.node->status->capacity_bytes / 20;
}

}  // namespace fhv
