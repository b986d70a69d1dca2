// A host's share of a rack is the bytes of its copies whose other copies are in that rack. When the rack is drained or
// lost, the host has to send them, so a large share sets the drain's time. Thin volumes grow unevenly after they are
// placed, and this planner moves copies until the shares are within a bound again (journal/decisions/sender-bound.md).

#include <algorithm>

#include "orchestrator/planners.h"

namespace fhv {
namespace {

constexpr double kBoundFactor = 1.05;  // Of the bytes that a destination receives in the drain.
// The part of a rack's own links that sends the bytes above the bound. The rest helps hosts that are below it.
constexpr double kRackLinkShare = 0.5;
// A smaller copy costs more in round trips than in bytes, and the drain of fewer copies is not worth preparing.
constexpr std::uint64_t kMinCopyBytes = 256 * kKiB;
constexpr std::size_t kMinRackCopyCount = 32;
constexpr double kMinGainShare = 0.25;       // Of a copy's bytes. Each move lowers the excess, so balancing ends.
constexpr double kMaxDestinationFill = 0.7;  // Below the fill at which copies are evicted.
constexpr std::size_t kMaxAttemptCount = 8;  // Copies per share, each of which costs a pass over all nodes.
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
    return has_moves_;
  }

 private:
  void mark_busy(std::string_view node_name) { busy_hosts_.insert(placement_.find_host(node_name)); }

  void count_volume(const VolumeView& volume, bool may_move) {
    const Configuration& configuration = volume.configuration;
    if (volume.move) {
      has_moves_ |= volume.move->plan.initiator == kSenderBalanceInitiator;
      mark_busy(volume.move->plan.source_name);
      mark_busy(volume.move->plan.destination_name);
    } else if (get_backfill_bytes(volume) > 0) {
      mark_busy(configuration.owner.name);
      mark_busy(configuration.mirror.name);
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
    if (!may_move || !is_counted || first == nullptr || second == nullptr || volume.move ||
        volume.state != VolumeState::attached || !is_redundant(volume) || is_witness_displaced(configuration) ||
        planner_.get_attempts(volume).is_waiting || first->location.rack_index == second->location.rack_index) {
      return;
    }
    racks_[second->location.rack_index].senders[first->host].push_back({&volume, Role::owner, first, second});
    racks_[first->location.rack_index].senders[second->host].push_back({&volume, Role::mirror, second, first});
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

  // By how much the two shares that a copy on `node` counts in would add to the excess, with a change of `extra_bytes`.
  double get_excess_change(const Candidate& node, const Candidate& other_node, double extra_bytes) const {
    const std::size_t rack_index = node.location.rack_index;
    const std::size_t other_rack_index = other_node.location.rack_index;
    return get_excess(*node.host, other_rack_index, extra_bytes) - get_excess(*node.host, other_rack_index) +
           get_excess(*other_node.host, rack_index, extra_bytes) - get_excess(*other_node.host, rack_index);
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

  // Tries the copies in the order of their distance from `excess`, as a factor.
  bool add_best_move(std::vector<Copy>& copies, double excess) {
    std::ranges::sort(copies, {}, [&](const Copy& copy) {
      const auto byte_count = static_cast<double>(copy.volume->allocated_bytes);
      return std::pair(std::max(byte_count / excess, excess / byte_count), copy.volume->configuration.volume);
    });
    copies.resize(std::min(copies.size(), kMaxAttemptCount));
    return std::ranges::any_of(copies, [&](const Copy& copy) { return add_move(copy); });
  }

  bool add_move(const Copy& copy) {
    const VolumeView& volume = *copy.volume;
    if (planned_.contains(volume.configuration.volume)) return false;
    const auto byte_count = static_cast<double>(volume.allocated_bytes);
    const double relief = -get_excess_change(*copy.node, *copy.other_node, -byte_count);
    // Within one rack, the other copy's share is relieved and burdened alike. Removing the copy first accounts for
    // that.
    const CopyLoad load = get_copy_load(volume);
    placement_.remove_rack_shares(copy.node->get_name(), copy.other_node->get_name(), load);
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
      return false;
    }
    planner_.add_pending(volume);
    planned_.insert(volume.configuration.volume);
    busy_hosts_.insert({copy.node->host, relocation->destination->host});
    return has_moves_ = true;
  }

  Planner& planner_;
  Placement& placement_;
  std::map<std::size_t, Rack> racks_;  // Those with a candidate, by their index.
  std::set<const Host*> busy_hosts_;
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
