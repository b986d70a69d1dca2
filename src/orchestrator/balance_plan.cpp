// A host's share of a rack is the bytes of its copies whose other copies are in that rack. When the rack is drained or
// lost, the host has to send them, so a large share sets the drain's time. Thin volumes grow unevenly after they are
// placed, and this planner moves copies until the shares are within a bound again (journal/decisions/sender-bound.md).
// It bounds the bytes that two hosts share too, which one sends alone if the other fails.

#include <algorithm>

#include "orchestrator/planners.h"
#include "orchestrator/repair_bound.h"

namespace fhv {
namespace {

constexpr double kBoundFactor = 1.05;  // Of the bytes that a destination receives in the drain.
// The part of a rack's own links that sends the bytes above the bound. The rest helps hosts that are below it.
constexpr double kRackLinkShare = 0.5;
constexpr std::uint64_t kMinCopyBytes = RepairLoad::kMinCopyBytes;
constexpr std::size_t kMinRackCopyCount = 32;  // The drain of fewer copies is not worth preparing.
constexpr double kMinGainShare = 0.25;         // Of a copy's bytes. Each move lowers the excess, so balancing ends.
constexpr double kMaxDestinationFill = 0.7;    // Below the fill at which copies are evicted.
constexpr std::size_t kMaxAttemptCount = 8;    // Copies per share, each of which costs a pass over all nodes.
// Of the roofline of a repair. With the links' overhead, that takes one and a half, so a tighter bound earns no move.
constexpr double kMinPairBoundFactor = 1.4;
constexpr std::size_t kPairAttemptsPerHost = 4;  // In one plan.
constexpr std::uint64_t kRescanGrowthDivisor = 10;

struct Copy {
  const VolumeView* volume;
  Role role;
  const Candidate* node;
  const Candidate* other_node;
};

struct Rack {
  std::set<const Host*> hosts;
  double byte_count = 0;
  double largest_copy_bytes = 0;
  std::size_t copy_count = 0;
  double bound = 0;                                  // For each host's share of this rack.
  std::map<const Host*, std::vector<Copy>> senders;  // The movable copies in each share.
};

struct HostLoad : RepairLoad {
  std::map<const Host*, double> shared_bytes;  // By the host of the other copy.
};

class SenderBalancer {
 public:
  SenderBalancer(Planner& planner, const std::set<VolumeId>& skipped)
      : planner_(planner), placement_(planner.get_placement()) {
    for (const Candidate& candidate : placement_.get_candidates())
      racks_[candidate.location.rack_index].hosts.insert(candidate.host);
    for (const PlannedAction& action : planner.get_actions()) {
      planned_.insert(action.volume);
      if (std::holds_alternative<SeedRequest>(action.request)) mark_busy(action.node_name);
    }
    for (const auto& [id, volume] : planner.get_input().view.volumes) {
      if (is_live(volume)) count_volume(volume, !skipped.contains(id));
    }
  }

  // Returns true if a move of this planner is new or in progress.
  bool add_moves() {
    if (racks_.size() < 2) return has_moves_;
    set_bounds();
    for (auto& [rack_index, rack] : racks_) {
      if (rack.copy_count >= kMinRackCopyCount) balance_rack(rack_index, rack);
    }
    balance_pairs();
    for (const VolumeView* volume : running_moves_) {
      if (planned_.contains(volume->configuration.volume) || planner_.get_attempts(*volume).is_waiting) continue;
      if (uses_repairing_host(*volume, volume->move->plan.destination_name))
        planner_.add_abort(*volume, "which would delay a repair");
    }
    return has_moves_;
  }

 private:
  void mark_busy(std::string_view node_name) { busy_hosts_.insert(placement_.find_host(node_name)); }

  // A move pulls from both copies, and a source gives repairs no priority on its link.
  bool uses_repairing_host(const VolumeView& volume, std::string_view destination_name) const {
    const std::array<std::string_view, 3> names{volume.configuration.owner.name, volume.configuration.mirror.name,
                                                destination_name};
    return std::ranges::any_of(names, [&](auto name) { return repairing_hosts_.contains(placement_.find_host(name)); });
  }

  void count_volume(const VolumeView& volume, bool may_move) {
    const Configuration& configuration = volume.configuration;
    if (volume.move) {
      const bool is_own = volume.move->plan.initiator == kSenderBalanceInitiator;
      has_moves_ |= is_own;
      if (is_own) running_moves_.push_back(&volume);
      mark_busy(volume.move->plan.source_name);
      mark_busy(volume.move->plan.destination_name);
    }
    if (get_backfill_bytes(volume) > 0) {
      for (const Member* copy : {&configuration.owner, &configuration.mirror}) {
        mark_busy(copy->name);
        if (planner_.is_unresponsive(configuration.witness)) repairing_hosts_.insert(placement_.find_host(copy->name));
      }
    }
    const auto [first_name, second_name] = get_final_copies(volume);
    const Candidate* first = placement_.find_candidate(first_name);
    const Candidate* second = placement_.find_candidate(second_name);
    const bool is_counted = volume.allocated_bytes >= kMinCopyBytes;
    for (const Candidate* node : {first, second}) {
      if (node == nullptr) continue;
      Rack& rack = racks_[node->location.rack_index];
      rack.byte_count += static_cast<double>(volume.allocated_bytes);
      rack.largest_copy_bytes = std::max(rack.largest_copy_bytes, static_cast<double>(volume.allocated_bytes));
      rack.copy_count += is_counted ? 1 : 0;
    }
    if (!is_counted || first == nullptr || second == nullptr) return;
    const auto byte_count = static_cast<double>(volume.allocated_bytes);
    for (const Candidate* node : {first, second}) hosts_[node->host].add_copy(byte_count);
    add_shared_bytes(*first, *second, byte_count);
    largest_copy_bytes_ = std::max(largest_copy_bytes_, byte_count);
    if (!may_move || volume.move || volume.state != VolumeState::attached || !is_redundant(volume) ||
        is_witness_displaced(configuration) || planner_.get_attempts(volume).is_waiting ||
        first->location.rack_index == second->location.rack_index) {
      return;
    }
    racks_[second->location.rack_index].senders[first->host].push_back({&volume, Role::owner, first, second});
    racks_[first->location.rack_index].senders[second->host].push_back({&volume, Role::mirror, second, first});
  }

  void add_shared_bytes(const Candidate& first, const Candidate& second, double byte_count) {
    hosts_[first.host].shared_bytes[second.host] += byte_count;
    hosts_[second.host].shared_bytes[first.host] += byte_count;
  }

  // One bound for all racks: no drain is to take longer than that of the fullest rack must. A rack that holds less is
  // not worth a move, and neither is a share below the rack's largest copy, which one link receives in any case.
  void set_bounds() {
    double bytes_per_host = 0;
    for (const auto& [rack_index, rack] : racks_) {
      const std::size_t other_host_count =
          std::max(placement_.get_host_count(), rack.hosts.size() + 1) - rack.hosts.size();
      bytes_per_host = std::max(bytes_per_host, rack.byte_count / static_cast<double>(other_host_count));
    }
    for (auto& [rack_index, rack] : racks_)
      rack.bound = kBoundFactor * std::max(bytes_per_host, rack.largest_copy_bytes);
  }

  // The bytes by which the host's share of the rack would exceed the bound after a change of `extra_bytes`.
  double get_excess(const Host& host, std::size_t rack_index, double extra_bytes = 0) const {
    const auto share = static_cast<double>(host.get_rack_share(rack_index).allocated_bytes);
    return std::max(0.0, share + extra_bytes - racks_.at(rack_index).bound);
  }

  // The same for two hosts. The bound is that of the fuller one, or else an almost empty host would shed its copies.
  // It uses the fleet's largest copy, so that it does not jump when a copy moves.
  double get_pair_excess(const Host* first, const Host* second, double extra_bytes = 0) {
    HostLoad& first_load = hosts_[first];
    RepairLoad load = std::max<RepairLoad>(first_load, hosts_[second], [](const auto& left, const auto& right) {
      return left.byte_count < right.byte_count;
    });
    if (load.copy_count < RepairLoad::kMinCopyCount) return 0;
    load.largest_copy_bytes = largest_copy_bytes_;
    const double roofline_bytes = load.byte_count / static_cast<double>(placement_.get_host_count() - 1);
    const double bound = std::max(load.compute_link_bound(placement_), kMinPairBoundFactor * roofline_bytes);
    return std::max(0.0, first_load.shared_bytes[second] + extra_bytes - bound);
  }

  // By how much the shares that a copy on `node` counts in would add to the excess, with a change of `extra_bytes`.
  double get_excess_change(const Candidate& node, const Candidate& other_node, double extra_bytes) {
    const std::size_t rack_index = node.location.rack_index;
    const std::size_t other_rack_index = other_node.location.rack_index;
    return get_excess(*node.host, other_rack_index, extra_bytes) - get_excess(*node.host, other_rack_index) +
           get_excess(*other_node.host, rack_index, extra_bytes) - get_excess(*other_node.host, rack_index) +
           get_pair_excess(other_node.host, node.host, extra_bytes) - get_pair_excess(other_node.host, node.host);
  }

  void balance_rack(std::size_t rack_index, Rack& rack) {
    std::vector<std::pair<double, const Host*>> excesses;
    double total_excess = 0;
    for (const auto& [host, copies] : rack.senders) {
      const double excess = get_excess(*host, rack_index);
      total_excess += excess;
      if (excess > 0) excesses.emplace_back(excess, host);
    }
    std::ranges::sort(excesses, std::greater());
    const double allowed_excess = kRackLinkShare * static_cast<double>(rack.hosts.size()) * rack.bound;
    for (const auto& [excess, host] : excesses) {
      // A few large copies can be sent by only as many of the rack's hosts.
      if (total_excess <= allowed_excess && excess <= kRackLinkShare * rack.bound) break;
      if (busy_hosts_.contains(host) || !add_best_move(rack.senders[host], excess)) continue;
      total_excess -= excess - get_excess(*host, rack_index);
    }
  }

  void balance_pairs() {
    std::vector<std::tuple<double, const Candidate*, const Candidate*>> excesses;
    std::map<const Host*, const Candidate*> nodes;  // One of each host.
    for (const Candidate& candidate : placement_.get_candidates()) nodes.emplace(candidate.host, &candidate);
    for (const auto& [host, node] : nodes) {
      if (busy_hosts_.contains(host)) continue;
      for (const auto& [other_host, byte_count] : hosts_[host].shared_bytes) {
        if (byte_count <= RepairLoad::kToleratedBytes) continue;
        if (const double excess = get_pair_excess(host, other_host); excess > 0)
          excesses.emplace_back(excess, node, nodes.at(other_host));
      }
    }
    std::ranges::sort(excesses, std::greater());
    excesses.resize(std::min(excesses.size(), kPairAttemptsPerHost * nodes.size()));
    for (const auto& [initial_excess, node, other_node] : excesses) {
      const double excess = get_pair_excess(node->host, other_node->host);
      if (excess == 0 || busy_hosts_.contains(node->host)) continue;
      std::vector<Copy> copies = racks_[other_node->location.rack_index].senders[node->host];
      std::erase_if(copies, [&](const Copy& copy) { return copy.other_node->host != other_node->host; });
      add_best_move(std::move(copies), excess);
    }
  }

  // Tries the copies in the order of their distance from `excess`, as a factor.
  bool add_best_move(std::vector<Copy> copies, double excess) {
    std::ranges::sort(copies, {}, [&](const Copy& copy) {
      const auto byte_count = static_cast<double>(copy.volume->allocated_bytes);
      return std::pair(std::max(byte_count / excess, excess / byte_count), copy.volume->configuration.volume);
    });
    copies.resize(std::min(copies.size(), kMaxAttemptCount));
    return std::ranges::any_of(copies, [&](const Copy& copy) { return add_move(copy); });
  }

  bool add_move(const Copy& copy) {
    const VolumeView& volume = *copy.volume;
    if (planned_.contains(volume.configuration.volume) || uses_repairing_host(volume, copy.node->get_name()))
      return false;
    const auto byte_count = static_cast<double>(volume.allocated_bytes);
    const double relief = -get_excess_change(*copy.node, *copy.other_node, -byte_count);
    // Within one rack, the other copy's share is relieved and burdened alike. Removing the copy first accounts for
    // that.
    const CopyLoad load = get_copy_load(volume);
    placement_.remove_rack_shares(copy.node->get_name(), copy.other_node->get_name(), load);
    add_shared_bytes(*copy.node, *copy.other_node, -byte_count);
    std::vector<Candidate*> destinations;
    for (Candidate& candidate : placement_.get_candidates()) {
      if (candidate.location.rack_index != copy.other_node->location.rack_index &&
          !busy_hosts_.contains(candidate.host) &&
          relief - get_excess_change(candidate, *copy.other_node, byte_count) >= kMinGainShare * byte_count) {
        destinations.push_back(&candidate);
      }
    }
    PlacementLimits limits = planner_.get_separation_limits(volume);
    limits.max_fill = std::clamp(copy.node->get_fill(), kMaxDestinationFill, kMaxPlacedFill);
    limits.scope = destinations;
    const std::optional<Relocation> relocation =
        destinations.empty() ? std::nullopt : planner_.choose_relocation(volume, copy.role, limits);
    if (!planner_.add_relocation(volume, relocation, kSenderBalanceInitiator)) {
      placement_.add_rack_shares(copy.node->get_name(), copy.other_node->get_name(), load);
      add_shared_bytes(*copy.node, *copy.other_node, byte_count);
      return false;
    }
    add_shared_bytes(*relocation->destination, *copy.other_node, byte_count);
    planner_.add_pending(volume);
    planned_.insert(volume.configuration.volume);
    busy_hosts_.insert({copy.node->host, relocation->destination->host});
    return has_moves_ = true;
  }

  Planner& planner_;
  Placement& placement_;
  std::map<std::size_t, Rack> racks_;  // Those with a candidate, by their index.
  std::map<const Host*, HostLoad> hosts_;
  double largest_copy_bytes_ = 0;
  std::set<const Host*> busy_hosts_;
  std::set<const Host*> repairing_hosts_;  // They send or receive the copies of an unresponsive node.
  std::vector<const VolumeView*> running_moves_;
  std::set<VolumeId> planned_;
  bool has_moves_ = false;
};

}  // namespace

bool plan_sender_balance(Planner& planner, const std::set<VolumeId>& skipped) {
  return SenderBalancer(planner, skipped).add_moves();
}

bool may_need_sender_balance(const NodeStatus& scanned, const NodeStatus& current) {
  return current.allocated_bytes >
         scanned.allocated_bytes + std::max(kMinCopyBytes, scanned.allocated_bytes / kRescanGrowthDivisor);
}

}  // namespace fhv
