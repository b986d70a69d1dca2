#include "placement/placement.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <tuple>
#include <utility>

namespace fhv {
namespace {

// A host is busy above this multiple of the mean rate. A finer order would make two planners choose differently.
constexpr std::uint64_t kBusyRateFactor = 3;
constexpr std::uint64_t kMinBusyRate = 256 * kKiB;
// Destinations up to this far above the typical fill are equal, so that a drain uses all their links.
constexpr double kFillTolerance = 0.05;
// The share of its provisioned but unwritten bytes that a volume is expected to write.
constexpr double kExpectedGrowthShare = 0.5;

// Returns a pseudo-random number in [0, 1) that depends only on the volume and the node.
double hash_pair(VolumeId volume, const Candidate& candidate) {
  std::uint64_t hash = (get_drawn_value(volume) * 0x9e3779b97f4a7c15) ^ candidate.node->status->node.id.value;
  for (int round = 0; round < 2; ++round) hash = (hash ^ hash >> 32) * 0xd6e8feb86659fd93;
  return static_cast<double>(hash >> 11) * 0x1p-53;
}

double get_capacity_bytes(const Candidate& candidate) {
  return static_cast<double>(std::max(candidate.node->status->capacity_bytes, kMiB));
}

}  // namespace

std::uint64_t get_placeable_bytes(const NodeStatus& status) {
  const auto headroom_bytes =
      static_cast<std::uint64_t>((1 - kMaxPlacedFill) * static_cast<double>(get_usable_bytes(status)));
  return status.free_bytes - std::min(status.free_bytes, headroom_bytes);
}

std::uint64_t round_planned_bytes(std::uint64_t allocated_bytes) {
  // The middle of the interval, since rounding up would overrate the hosts that receive many small volumes.
  const std::uint64_t unit = std::max(32 * kKiB, std::bit_floor(allocated_bytes) / 128);
  return allocated_bytes / unit * unit + unit / 2;
}

std::uint32_t Host::get_shard_count(VolumeId root) const {
  const auto found = shard_counts.find(root);
  return found == shard_counts.end() ? 0 : found->second;
}

void Host::add_move(std::uint64_t byte_count) {
  move_sizes.insert(byte_count);
  incoming_bytes += byte_count;
}

void Host::remove_move(std::uint64_t byte_count) {
  move_sizes.extract(byte_count);
  incoming_bytes -= byte_count;
}

double Host::get_receive_seconds(std::uint64_t extra_bytes) const {
  return static_cast<double>(incoming_bytes + extra_bytes) / receive_rate;
}

double Host::rank_move(std::uint64_t byte_count) const {
  return get_receive_seconds(byte_count) + static_cast<double>(std::min(byte_count, get_largest_move())) / receive_rate;
}

void Host::add_rack_share(std::size_t rack_index, const CopyLoad& load) {
  if (rack_index >= rack_shares.size()) rack_shares.resize(rack_index + 1);
  rack_shares[rack_index].add_load(load);
}

void CopyLoad::add_load(const CopyLoad& other) {
  allocated_bytes += other.allocated_bytes;
  provisioned_bytes += other.provisioned_bytes;
  copy_count += other.copy_count;
}

void CopyLoad::remove_load(const CopyLoad& other) {
  allocated_bytes -= other.allocated_bytes;
  provisioned_bytes -= other.provisioned_bytes;
  copy_count -= other.copy_count;
}

Placement::Placement(std::span<const NodeView> nodes, const std::set<std::string>& excluded_nodes) {
  for (const NodeView& node : nodes) topology_.add_node(node.entry);
  hosts_.resize(topology_.get_host_count());
  std::uint64_t total_foreground_rate = 0;
  const FeatureLevel common_level = get_common_node_level(nodes);
  for (const NodeView& node : nodes) {
    const Location location = *topology_.find_location(node.entry.name);
    Host& host = hosts_[location.host_index];
    ++host.node_count;
    if (!node.status) continue;
    host.usable_bytes += get_usable_bytes(*node.status);
    host.foreground_rate += node.status->recent_foreground_rate;
    total_foreground_rate += node.status->recent_foreground_rate;
    for (const RackShare& share : node.status->rack_shares) {
      if (const std::optional<std::size_t> rack_index = topology_.find_rack(share.rack))
        host.add_rack_share(*rack_index, {share.allocated_bytes, share.provisioned_bytes, share.copy_count});
    }
    if (is_schedulable(node) && node.status->feature_level >= common_level && !excluded_nodes.contains(node.entry.name))
      add_candidate(node, location);
  }
  busy_foreground_rate_ =
      std::max(kMinBusyRate, kBusyRateFactor * total_foreground_rate / std::max(hosts_.size(), 1UL));
  if (!candidates_.empty()) summarize_candidates();
}

void Placement::add_candidate(const NodeView& node, const Location& location) {
  const NodeStatus& status = *node.status;
  index_by_name_.emplace(node.entry.name, candidates_.size());
  Candidate& candidate = candidates_.emplace_back(
      Candidate{.node = &node,
                .host = &hosts_[location.host_index],
                .location = location,
                .usable_bytes = std::max<std::uint64_t>(get_usable_bytes(status), 1),
                .load = {status.allocated_bytes + status.reserved_bytes, status.provisioned_bytes.value_or(0),
                         status.owner_count + status.mirror_count + status.incoming_move_count},
                .owner_count = status.owner_count,
                .witness_count = status.witness_count});
  if (status.free_bytes == 0) candidate.load.allocated_bytes = candidate.usable_bytes;
}

void Placement::summarize_candidates() {
  std::set<std::size_t> rack_indexes, host_indexes;
  std::vector<double> fills;
  CopyLoad total;
  double mean_capacity_bytes = 0;
  for (const Candidate& candidate : candidates_) {
    rack_indexes.insert(candidate.location.rack_index);
    host_indexes.insert(candidate.location.host_index);
    fills.push_back(candidate.get_fill());
    total.add_load(candidate.load);
    total_usable_bytes_ += static_cast<double>(candidate.usable_bytes);
    mean_capacity_bytes += get_capacity_bytes(candidate) / static_cast<double>(candidates_.size());
  }
  for (Candidate& candidate : candidates_)
    candidate.witness_weight = mean_capacity_bytes / get_capacity_bytes(candidate);
  rack_count_ = rack_indexes.size();
  host_count_ = host_indexes.size();
  std::ranges::sort(fills);
  typical_fill_ =
      std::max(fills[(fills.size() - 1) / 2], static_cast<double>(total.allocated_bytes) / total_usable_bytes_);
  copy_overhead_ = std::max(kMiB, total.allocated_bytes / std::max(total.copy_count, 1U) / 4);
}

Candidate* Placement::choose_node(const PlacementRequest& request) {
  const std::optional<Location> members[] = {topology_.find_location(request.copy_name),
                                             topology_.find_location(request.other_member_name)};
  const Candidate* other_copy = find_candidate(request.copy_name);
  const Candidate* excluded = find_candidate(request.excluded_name);
  const Candidate* retaining = find_candidate(request.retaining_name);
  const bool is_witness = request.purpose == Purpose::witness;
  const int cost_factors[] = {is_witness ? 1 : kSharedCopyFactor, 1};
  const Host* source_host = find_host(request.excluded_name);
  const auto get_missing_bytes = [&](const Candidate& candidate) -> std::uint64_t {
    if (&candidate == excluded) return 0;
    const std::uint64_t byte_count = request.copy.allocated_bytes;
    return byte_count - (&candidate == retaining ? std::min(byte_count, request.retained_bytes) : 0);
  };
  // Returns nullopt if the candidate does not meet the constraints.
  const auto find_sharing_cost = [&](const Candidate& candidate) -> std::optional<int> {
    if (!is_witness && is_slow(candidate.node->status->intent)) return std::nullopt;
    int sharing_cost = 0;
    for (std::size_t index = 0; index < std::size(members); ++index) {
      if (!members[index]) continue;
      const Proximity proximity = get_proximity(*members[index], candidate.location);
      if (proximity == Proximity::same_host) return std::nullopt;
      sharing_cost += cost_factors[index] * get_sharing_cost(proximity);
    }
    const bool lacks_room = !is_witness && candidate.get_fill(get_missing_bytes(candidate)) > request.limits.max_fill;
    return lacks_room || sharing_cost > request.limits.max_sharing_cost ? std::nullopt : std::optional(sharing_cost);
  };
  const auto has_other_shard = [&](const Candidate& candidate) {
    return !is_witness && request.root &&
           candidate.host->get_shard_count(request.root) > (candidate.host == source_host ? 1U : 0U);
  };

  Candidate* best = nullptr;
  std::tuple<bool, int, bool, Score> best_rank;
  // Once no candidate can beat the best one before the score's second element, a lower bound of that excludes most
  // candidates in a few cycles.
  double cutoff = std::numeric_limits<double>::infinity();
  const std::uint64_t planned_bytes = round_planned_bytes(request.copy.allocated_bytes);
  const Host* ranked_host = nullptr;
  double host_rank = 0;
  const auto exceeds_cutoff = [&](const Candidate& candidate) {
    if (is_witness) return candidate.witness_count * candidate.witness_weight > cutoff;
    if (request.purpose != Purpose::moved_copy || &candidate == retaining) return false;
    if (std::exchange(ranked_host, candidate.host) != candidate.host)
      host_rank = candidate.host->rank_move(planned_bytes);
    return host_rank > cutoff;
  };
  const auto consider_candidate = [&](Candidate& candidate) {
    const std::optional<int> sharing_cost = find_sharing_cost(candidate);
    if (!sharing_cost || &candidate == excluded) return;
    const bool is_avoided = request.avoided_nodes != nullptr && request.avoided_nodes->contains(candidate.get_name());
    const std::tuple rank(is_avoided, *sharing_cost, has_other_shard(candidate),
                          compute_score(request, candidate, other_copy, get_missing_bytes(candidate)));
    if (best != nullptr && rank >= best_rank) return;
    best = &candidate;
    best_rank = rank;
    if (rank < std::tuple(false, 0, false, Score{0, std::numeric_limits<double>::infinity()}))
      cutoff = std::get<Score>(rank)[1];
  };
  for (Candidate& candidate : request.limits.scope.empty() ? get_candidates() : std::span<Candidate>()) {
    if (!exceeds_cutoff(candidate)) consider_candidate(candidate);
  }
  for (Candidate* candidate : request.limits.scope) consider_candidate(*candidate);
  if (best == nullptr || request.limits.scope.empty() || !has_other_shard(*best)) return best;
  const bool has_free_host = std::ranges::any_of(candidates_, [&](const Candidate& candidate) {
    const std::optional<int> sharing_cost = find_sharing_cost(candidate);
    return sharing_cost && *sharing_cost <= std::get<int>(best_rank) && !has_other_shard(candidate);
  });
  return has_free_host ? nullptr : best;
}

Placement::Score Placement::compute_score(const PlacementRequest& request, const Candidate& candidate,
                                          const Candidate* other_copy, std::uint64_t missing_bytes) const {
  const double hash = hash_pair(request.volume, candidate);
  const double fill = candidate.get_fill(missing_bytes);
  if (request.purpose == Purpose::witness) {
    return {fill > kMaxPlacedFill || is_slow(candidate.node->status->intent) ? 1.0 : 0.0,
            (candidate.witness_count + hash) * candidate.witness_weight};
  }
  const Host& host = *candidate.host;
  CopyLoad own_share, other_share;
  if (other_copy != nullptr) {
    own_share = host.get_rack_share(other_copy->location.rack_index);
    other_share = other_copy->host->get_rack_share(candidate.location.rack_index);
  }
  double expected_fill = get_expected_fill(candidate.usable_bytes, candidate.load);
  if (request.purpose == Purpose::new_copy) {
    expected_fill += (1 + hash) * get_expected_fill(candidate.usable_bytes, request.copy);
    if (other_copy != nullptr) {
      expected_fill += get_expected_fill(host.usable_bytes, own_share) +
                       get_expected_fill(other_copy->host->usable_bytes, other_share);
    }
    // The ratio is rounded, so that hosts of about one capacity tie, and their fill decides.
    const double relative_capacity =
        static_cast<double>(host.usable_bytes) * static_cast<double>(host_count_) / total_usable_bytes_;
    return {host.get_shard_count(request.root) / std::max(1.0, std::round(4 * relative_capacity)), expected_fill};
  }
  // Fills change with every write, so they are rounded: two planners are to choose alike.
  const std::uint64_t byte_count = round_planned_bytes(missing_bytes);
  const double fill_on_typical_node = typical_fill_ + static_cast<double>(request.copy.allocated_bytes) *
                                                          static_cast<double>(candidates_.size()) / total_usable_bytes_;
  const std::uint64_t shared_move_count = std::max(own_share.allocated_bytes, other_share.allocated_bytes) / byte_count;
  return {std::floor(std::max(0.0, fill - fill_on_typical_node) / kFillTolerance),
          host.rank_move(byte_count),
          host.foreground_rate > busy_foreground_rate_ ? 1.0 : 0.0,
          static_cast<double>(shared_move_count),
          static_cast<double>(candidate.incoming_bytes),
          std::floor(expected_fill / kFillTolerance),
          static_cast<double>(candidate.load.copy_count),
          hash};
}

void Placement::assign_copy(Candidate& candidate, const CopyLoad& copy) {
  candidate.load.add_load(copy);
  typical_fill_ += static_cast<double>(copy.allocated_bytes) / total_usable_bytes_;
}

void Placement::assign_new_volume(Candidate& owner, Candidate& mirror, const CopyLoad& copy, VolumeId root) {
  for (Candidate* candidate : {&owner, &mirror}) {
    assign_copy(*candidate, copy);
    count_shard_copy(root, candidate->get_name());
  }
  add_rack_shares(owner.get_name(), mirror.get_name(), copy);
}

void Placement::add_rack_shares(std::string_view first_name, std::string_view second_name, const CopyLoad& copy) {
  const std::optional<Location> first = topology_.find_location(first_name);
  const std::optional<Location> second = topology_.find_location(second_name);
  if (!first || !second) return;
  hosts_[first->host_index].add_rack_share(second->rack_index, copy);
  hosts_[second->host_index].add_rack_share(first->rack_index, copy);
}

void Placement::remove_rack_shares(std::string_view first_name, std::string_view second_name, const CopyLoad& copy) {
  const std::optional<Location> first = topology_.find_location(first_name);
  const std::optional<Location> second = topology_.find_location(second_name);
  if (!first || !second) return;
  hosts_[first->host_index].rack_shares[second->rack_index].remove_load(copy);
  hosts_[second->host_index].rack_shares[first->rack_index].remove_load(copy);
}

void Placement::count_shard_copy(VolumeId root, std::string_view node_name) {
  if (!root) return;
  if (const std::optional<Location> location = topology_.find_location(node_name))
    ++hosts_[location->host_index].shard_counts[root];
}

void Placement::remove_shard_copy(VolumeId root, std::string_view node_name) {
  const std::optional<Location> location = topology_.find_location(node_name);
  if (location && hosts_[location->host_index].get_shard_count(root) > 0)
    --hosts_[location->host_index].shard_counts[root];
}

void Placement::raise_load(Candidate& candidate, const CopyLoad& load) {
  const auto get_excess = [&](auto field) { return load.*field - std::min(load.*field, candidate.load.*field); };
  assign_copy(candidate, {get_excess(&CopyLoad::allocated_bytes), get_excess(&CopyLoad::provisioned_bytes),
                          get_excess(&CopyLoad::copy_count)});
}

void Placement::add_incoming_bytes(Candidate& candidate, std::uint64_t byte_count) {
  candidate.incoming_bytes += byte_count;
  candidate.host->add_move(byte_count);
}

Candidate* Placement::find_candidate(std::string_view name) {
  const auto found = index_by_name_.find(name);
  return found == index_by_name_.end() ? nullptr : &candidates_[found->second];
}

const Host* Placement::find_host(std::string_view node_name) const {
  const std::optional<Location> location = topology_.find_location(node_name);
  return location ? &hosts_[location->host_index] : nullptr;
}

double Placement::get_expected_fill(std::uint64_t usable_bytes, const CopyLoad& load) const {
  const std::uint64_t unwritten_bytes = load.provisioned_bytes - std::min(load.provisioned_bytes, load.allocated_bytes);
  return (static_cast<double>(load.allocated_bytes + load.copy_count * copy_overhead_) +
          kExpectedGrowthShare * static_cast<double>(unwritten_bytes)) /
         static_cast<double>(std::max<std::uint64_t>(usable_bytes, 1));
}

}  // namespace fhv
