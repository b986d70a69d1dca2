// A drain places its moves before it knows the hosts' rates. Each pass then takes moves from the hosts that would
// finish late, and starts them on hosts that finish sooner (journal/decisions/drain-tail.md).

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
// A host is late beyond this share of the remaining time, so the noise of its rate moves little until the end is near.
constexpr double kTolerance = 0.25;
constexpr double kRestartSeconds = 0.5;  // Of an abort and a new seed.
// A move counts as unstarted up to this share of its bytes. Even a queued one stores forwarded writes.
constexpr double kMaxUnstartedShare = 1.0 / 16;
// The abort of a started move must shorten its time by this factor.
constexpr double kMinSpeedup = 1.3;

double add_tolerance(double seconds) { return seconds * (1 + kTolerance) + kRestartSeconds; }

// A move that waits for its volume's backfill can be redirected too.
bool is_restartable(const VolumeView& volume) {
  return volume.state == VolumeState::attached ||
         (volume.state == VolumeState::degraded &&
          volume.complete_copies == std::vector{volume.configuration.owner.name} &&
          volume.move->plan.source == volume.configuration.owner.id);
}

double get_copied_share(const VolumeView& volume) {
  return static_cast<double>(volume.move->copied_bytes) / static_cast<double>(get_planned_bytes(volume));
}

class RedirectPlanner {
 public:
  RedirectPlanner(Planner& planner, RedirectBudget& budget) : planner_(planner), budget_(budget) {}

  void add_redirects() {
    collect_moves();
    if (!planner_.get_typical_rate()) return;
    mean_seconds_ = get_mean_seconds();
    std::vector<Host*> late_hosts;
    for (Host& host : planner_.get_placement().get_hosts()) {
      if (is_late(host)) late_hosts.push_back(&host);
    }
    std::ranges::sort(late_hosts, std::greater(),
                      [](const Host* host) { return std::pair(host->get_receive_seconds(), host); });
    for (Host* host : late_hosts) {
      redirect_started_moves(*host);
      for (const bool displaces_moves : {false, true}) redirect_unstarted_moves(*host, displaces_moves);
    }
  }

 private:
  struct HostMoves {
    // Those that may be aborted.
    std::vector<const VolumeView*> unstarted;
    std::vector<const VolumeView*> started;
    bool is_receiving = false;         // A backfill or any move has left the queue.
    std::uint64_t outgoing_bytes = 0;  // Uncopied, of the moves of which it has a complete copy.
  };

  Role get_source_role(const VolumeView& volume) const {
    return find_role(volume.configuration, volume.move->plan.source);
  }

  void collect_moves() {
    const PlanInput& input = planner_.get_input();
    Placement& placement = planner_.get_placement();
    std::set<VolumeId> planned_volumes;
    for (const PlannedAction& action : planner_.get_actions()) planned_volumes.insert(action.volume);
    double own_bytes = 0;
    for (const VolumeView* active : planner_.get_active_volumes().get_volumes()) {
      const VolumeView& volume = *active;
      if (get_backfill_bytes(volume) > 0)
        hosts_[placement.find_host(volume.configuration.mirror.name)].is_receiving = true;
      if (!volume.move) continue;
      for (const std::string& name : volume.complete_copies)
        hosts_[placement.find_host(name)].outgoing_bytes += get_uncopied_bytes(volume);
      const MovePlan& plan = volume.move->plan;
      hosts_[placement.find_host(plan.destination_name)].is_receiving |= volume.move->phase == MovePhase::seeding;
      const Candidate* destination = placement.find_candidate(plan.destination_name);
      if (plan.initiator != kDrainInitiator || !input.own_moves.contains(plan.id) || destination == nullptr) continue;
      own_bytes += static_cast<double>(get_planned_bytes(volume));
      // A failover can replace the source while the destination still reports the move.
      if (!is_copy(get_source_role(volume)) || planner_.get_attempts(volume).is_waiting || !is_restartable(volume) ||
          volume.move->phase >= MovePhase::ready || planned_volumes.contains(volume.configuration.volume)) {
        continue;
      }
      HostMoves& moves = hosts_[destination->host];
      (get_copied_share(volume) <= kMaxUnstartedShare ? moves.unstarted : moves.started).push_back(&volume);
    }
    if (own_bytes == 0) budget_ = {};
    budget_.limit_bytes = std::max(budget_.limit_bytes, kMaxDiscardedShare * own_bytes);
  }

  // The time in which all hosts would finish together.
  double get_mean_seconds() const {
    std::set<const Host*> hosts;
    double total_bytes = 0;
    double total_rate = 0;
    for (const Candidate& candidate : planner_.get_placement().get_candidates()) {
      if (!hosts.insert(candidate.host).second) continue;
      total_bytes += static_cast<double>(candidate.host->incoming_bytes);
      total_rate += candidate.host->receive_rate;
    }
    return total_bytes / total_rate;
  }

  bool is_late(const Host& host) const { return host.get_receive_seconds() > add_tolerance(mean_seconds_); }

  // The time that `host` needs for a further move of `extra_bytes`, once it has given up its unstarted moves of less
  // than `displaced_limit` bytes.
  double get_seconds_after_displacement(const Host& host, std::uint64_t displaced_limit, std::uint64_t extra_bytes) {
    std::uint64_t byte_count = host.incoming_bytes + extra_bytes;
    for (const VolumeView* volume : hosts_[&host].unstarted) {
      if (get_planned_bytes(*volume) < displaced_limit) byte_count -= get_uncopied_bytes(*volume);
    }
    return static_cast<double>(byte_count) / host.receive_rate;
  }

  // The time in which the sources could send all of `volume` to any host. Each divides its rate among its moves by
  // their bytes, and is taken to send as fast as it receives.
  double get_send_seconds(const VolumeView& volume) {
    Placement& placement = planner_.get_placement();
    double share_per_second = 0;
    for (const std::string& name : volume.complete_copies) {
      const Candidate* source = placement.find_candidate(name);
      const double rate = source != nullptr ? source->host->receive_rate : *planner_.get_typical_rate();
      share_per_second +=
          rate / static_cast<double>(hosts_[placement.find_host(name)].outgoing_bytes + volume.move->copied_bytes + 1);
    }
    return 1 / share_per_second;
  }

  std::optional<Relocation> choose_other_host(const VolumeView& volume, const Host& host) {
    const std::optional<Relocation> relocation =
        planner_.choose_relocation(volume, get_source_role(volume), planner_.get_drain_limits(volume));
    return relocation && relocation->destination->host != &host ? relocation : std::nullopt;
  }

  // Returns false if the budget does not allow it. A queued move is free unless it is about to start: such moves could
  // be redirected without end.
  bool add_redirect(const VolumeView& volume, Host& host, const Relocation& relocation) {
    const double copied_share = get_copied_share(volume);
    if (volume.move->phase != MovePhase::queued || copied_share > kMaxUnstartedShare || !hosts_[&host].is_receiving) {
      const double cost = std::max(copied_share, kMinAbortCostShare) * static_cast<double>(get_planned_bytes(volume));
      const double factor = relocation.destination->host->incoming_bytes == 0 ? kIdleHostBudgetFactor : 1;
      if (budget_.discarded_bytes + cost > factor * budget_.limit_bytes) return false;
      budget_.discarded_bytes += cost;
    }
    planner_.add_redirect(volume, relocation);
    host.remove_move(get_uncopied_bytes(volume));
    return true;
  }

  // The largest go first, which takes the fewest aborts and keeps the small ones for the end. With `displaces_moves`,
  // the new host may become late in turn, if it can give up smaller moves.
  void redirect_unstarted_moves(Host& host, bool displaces_moves) {
    std::vector<const VolumeView*>& volumes = hosts_[&host].unstarted;
    sort_largest_first(volumes);
    for (const VolumeView* volume : std::vector(volumes)) {
      if (!is_late(host)) return;
      const std::optional<Relocation> relocation = choose_other_host(*volume, host);
      if (!relocation) continue;
      const std::uint64_t byte_count = get_planned_bytes(*volume);
      double seconds = get_seconds_after_displacement(*relocation->destination->host,
                                                      displaces_moves ? byte_count / 2 : 0, byte_count);
      if (displaces_moves) seconds = std::max(seconds, add_tolerance(mean_seconds_));
      // The rates are noisy, so the new host must gain half of what this one is late by.
      if (seconds < std::midpoint(host.get_receive_seconds(), mean_seconds_) &&
          add_redirect(*volume, host, *relocation))
        std::erase(volumes, volume);
    }
  }

  // Only while the host would be late without its unstarted moves, and the least copied first.
  void redirect_started_moves(Host& host) {
    std::vector<const VolumeView*>& volumes = hosts_[&host].started;
    std::ranges::sort(volumes, {}, [](const VolumeView* volume) {
      return std::pair(get_copied_share(*volume), volume->configuration.volume);
    });
    for (const VolumeView* volume : volumes) {
      const double host_seconds = get_seconds_after_displacement(host, UINT64_MAX, 0);
      if (host_seconds <= add_tolerance(mean_seconds_)) return;
      const std::optional<Relocation> relocation = choose_other_host(*volume, host);
      if (!relocation) continue;
      const double seconds = std::max(
          get_seconds_after_displacement(*relocation->destination->host, UINT64_MAX, get_planned_bytes(*volume)),
          get_send_seconds(*volume));
      if (kMinSpeedup * seconds + kRestartSeconds < host_seconds) add_redirect(*volume, host, *relocation);
    }
  }

  Planner& planner_;
  RedirectBudget& budget_;
  std::map<const Host*, HostMoves> hosts_;
  double mean_seconds_ = 0;
};

}  // namespace

void plan_redirects(Planner& planner, RedirectBudget& budget) { RedirectPlanner(planner, budget).add_redirects(); }

std::optional<double> estimate_remaining_seconds(Planner& planner) {
  if (!planner.get_typical_rate()) return std::nullopt;
  double seconds = 0;
  for (const Candidate& candidate : planner.get_placement().get_candidates())
    seconds = std::max(seconds, candidate.host->get_receive_seconds());
  return seconds;
}

}  // namespace fhv
