// Tenants' traffic, backfills and replanned moves make some hosts finish later than the plan expected. Some of
// their moves start again on hosts that finish sooner (journal/decisions/drain-balance.md).

#include <algorithm>
#include <numeric>

#include "orchestrator/planners.h"

namespace fhv {
namespace {

constexpr double kMaxDiscardedShare = 0.05;  // Of the bytes of the planner's own moves.
// The limit is this many times as high for a move to a host that has finished, whose link has nothing else to receive.
constexpr double kIdleHostBudgetFactor = 4;
// An abort counts as discarding at least this share of its volume, so that the number of aborts is bounded too.
constexpr double kMinAbortCostShare = 0.1;
constexpr double kTolerance = 0.08;
// A host that is late by this factor, for a cause other than its link, may displace small moves of another host.
constexpr double kDisplacementFactor = 1.15;
constexpr double kMinDisplacingRateShare = 0.5;
constexpr double kMinDelaySeconds = 0.5;  // Less would not pay for the abort and the new seed.

double add_tolerance(double seconds) { return seconds * (1 + kTolerance) + kMinDelaySeconds; }

bool is_late(const Host& host, double limit_seconds) {
  return host.get_receive_seconds() > add_tolerance(limit_seconds);
}

// A move that waits for its volume's backfill can be redirected too.
bool is_restartable(const VolumeView& volume) {
  return volume.state == VolumeState::attached ||
         (volume.state == VolumeState::degraded &&
          volume.complete_copies == std::vector{volume.configuration.owner.name} &&
          volume.move->plan.source == volume.configuration.owner.id);
}

class RedirectPlanner {
 public:
  RedirectPlanner(Planner& planner, RedirectBudget& budget) : planner_(planner), budget_(budget) {}

  void add_redirects() {
    if (!collect_moves() || !planner_.get_typical_rate()) return;
    const double limit_seconds = get_mean_seconds();
    std::vector<const Candidate*> late_nodes;
    for (const Candidate& candidate : planner_.get_placement().get_candidates()) {
      if (own_moves_.contains(candidate.host) && is_late(*candidate.host, limit_seconds))
        late_nodes.push_back(&candidate);
    }
    std::ranges::sort(late_nodes, std::greater(),
                      [](const Candidate* node) { return std::pair(node->host->get_receive_seconds(), node); });
    for (const Candidate* node : late_nodes) {
      Host& host = *node->host;
      while (is_late(host, limit_seconds) &&
             (add_best_redirect(host, limit_seconds, false) ||
              (may_displace_moves(host, limit_seconds) && add_best_redirect(host, limit_seconds, true)))) {
      }
    }
  }

 private:
  Role get_source_role(const VolumeView& volume) const {
    return find_role(volume.configuration, volume.move->plan.source);
  }

  // Returns false if the receivers' loads mean nothing now: the operator limits the drain, or moves are being replaced.
  bool collect_moves() {
    const PlanInput& input = planner_.get_input();
    double own_bytes = 0;
    for (const VolumeView* active : planner_.get_active_volumes().get_volumes()) {
      const VolumeView& volume = *active;
      if (!volume.move) continue;
      const MovePlan& plan = volume.move->plan;
      const Candidate* destination = planner_.get_placement().find_candidate(plan.destination_name);
      if (plan.initiator != kDrainInitiator || !input.own_moves.contains(plan.id) || destination == nullptr) continue;
      own_bytes += static_cast<double>(get_planned_bytes(volume));
      // A failover can replace the source while the destination still reports the move.
      if (!is_copy(get_source_role(volume))) continue;
      if (!planner_.get_attempts(volume).is_waiting && is_restartable(volume) &&
          volume.move->phase < MovePhase::ready) {
        own_moves_[destination->host].push_back(&volume);
      }
    }
    if (own_bytes == 0) budget_ = {};
    budget_.limit_bytes = std::max(budget_.limit_bytes, kMaxDiscardedShare * own_bytes);
    return !planner_.has_new_moves() && !planner_.is_drain_limited();
  }

  // The time in which all hosts would finish together.
  double get_mean_seconds() const {
    std::set<const Host*> hosts;
    double total_bytes = 0;
    double total_rate = 0;
    for (const Candidate& candidate : planner_.get_placement().get_candidates()) {
      if (!hosts.insert(candidate.host).second) continue;
      total_bytes += candidate.host->get_receive_seconds() * candidate.host->receive_rate;
      total_rate += candidate.host->receive_rate;
    }
    return total_bytes / total_rate;
  }

  bool may_displace_moves(const Host& host, double limit_seconds) const {
    return is_late(host, kDisplacementFactor * limit_seconds) &&
           host.receive_rate > kMinDisplacingRateShare * *planner_.get_typical_rate();
  }

  // The time in which `host` would finish with a further move of `byte_count` bytes, once later passes have redirected
  // its moves of less than half that size.
  double get_seconds_after_displacement(Host host, const std::vector<const VolumeView*>& volumes,
                                        std::uint64_t byte_count, double limit_seconds) const {
    for (const VolumeView* volume : volumes) {
      if (get_planned_bytes(*volume) < byte_count / 2) host.remove_move(get_uncopied_bytes(*volume));
    }
    return std::max(host.get_receive_seconds(byte_count), add_tolerance(limit_seconds));
  }

  // Redirects the move that lets the later of the two hosts finish first. Of those that reach `limit_seconds`, it takes
  // the smallest.
  bool add_best_redirect(Host& host, double limit_seconds, bool displaces_moves) {
    std::vector<const VolumeView*>& volumes = own_moves_.at(&host);
    const VolumeView* best = nullptr;
    Relocation best_relocation;
    std::pair<double, std::uint64_t> best_rank{host.get_receive_seconds(), 0};
    for (const VolumeView* volume : volumes) {
      const std::uint64_t byte_count = get_planned_bytes(*volume);
      const std::optional<Relocation> relocation =
          planner_.choose_relocation(*volume, get_source_role(*volume), planner_.get_drain_limits(*volume));
      if (!relocation || relocation->destination->host == &host) continue;
      const Host& other_host = *relocation->destination->host;
      if (!may_abort(*volume, other_host)) continue;
      const double destination_seconds =
          displaces_moves
              ? get_seconds_after_displacement(other_host, own_moves_[&other_host], byte_count, limit_seconds)
              : other_host.get_receive_seconds(byte_count);
      Host relieved_host = host;
      relieved_host.remove_move(get_uncopied_bytes(*volume));
      const std::pair rank(std::max({destination_seconds, relieved_host.get_receive_seconds(), limit_seconds}),
                           byte_count);
      // The estimates are noisy, so the new host must gain half of what this one is late by.
      const bool is_clear_gain = destination_seconds < std::midpoint(host.get_receive_seconds(), limit_seconds);
      if (rank >= best_rank || !is_clear_gain) continue;
      best = volume;
      best_relocation = *relocation;
      best_rank = rank;
    }
    if (best == nullptr) return false;
    planner_.add_redirect(*best, best_relocation);
    budget_.discarded_bytes += get_abort_cost(*best);
    host.remove_move(get_uncopied_bytes(*best));
    std::erase(volumes, best);
    return true;
  }

  // A move that is mostly copied costs the fleet more than it relieves its host, unless the other link would be idle.
  bool may_abort(const VolumeView& volume, const Host& other_host) const {
    const double discarded_bytes = budget_.discarded_bytes + get_abort_cost(volume);
    if (other_host.incoming_bytes == 0) return discarded_bytes <= kIdleHostBudgetFactor * budget_.limit_bytes;
    return discarded_bytes <= budget_.limit_bytes && volume.move->copied_bytes <= get_planned_bytes(volume) * 2 / 3;
  }

  static double get_abort_cost(const VolumeView& volume) {
    return std::max(static_cast<double>(volume.move->copied_bytes),
                    kMinAbortCostShare * static_cast<double>(get_planned_bytes(volume)));
  }

  Planner& planner_;
  RedirectBudget& budget_;
  std::map<const Host*, std::vector<const VolumeView*>> own_moves_;  // Those that may be aborted, by destination.
};

}  // namespace

void plan_redirects(Planner& planner, RedirectBudget& budget) { RedirectPlanner(planner, budget).add_redirects(); }

}  // namespace fhv
