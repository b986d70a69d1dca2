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

// It must also save its host this share of the time that the new host needs for the discarded bytes.
constexpr double kMinSavedShare = 0.75;
constexpr Duration kMinReturnDelay = 5s;  // A return gets this long beyond the time of the backfill that it saves.
constexpr double kAssumedRate = kMiB;     // Bytes per second of a backfill, if no rate has been measured.

double add_tolerance(double seconds) { return seconds * (1 + kTolerance) + kRestartSeconds; }

// A volume with an incomplete mirror qualifies too.
bool is_restartable(const VolumeView& volume) {
  return volume.state == VolumeState::attached ||
         (volume.state == VolumeState::degraded &&
          volume.complete_copies == std::vector{volume.configuration.owner.name});
}

double get_copied_share(const VolumeView& volume) {
  return static_cast<double>(volume.move->copied_bytes) / static_cast<double>(get_planned_bytes(volume));
}

class RedirectPlanner {
 public:
  RedirectPlanner(Planner& planner, RedirectBudget& budget) : planner_(planner), budget_(budget) {}

  void add_redirects() {
    if (is_drain_limited(planner_.get_input())) return;
    for (const PlannedAction& action : planner_.get_actions()) planned_volumes_.insert(action.volume);
    has_brief_outage_ = std::ranges::any_of(planner_.get_input().view.nodes, [&](const NodeView& node) {
      const Member member{.name = node.entry.name};
      return !node.status && !planner_.is_in_maintenance(member) && !planner_.has_outlasted_brief_outage(member);
    });
    collect_moves();
    if (planner_.get_typical_rate()) {
      mean_seconds_ = get_mean_seconds(0);
      mean_seconds_without_returns_ = get_mean_seconds(return_bytes_);
    }
    restart_overdue_resyncs();
    collect_backfills();
    if (!planner_.get_typical_rate()) return;
    std::vector<Host*> late_hosts;
    for (Host& host : planner_.get_placement().get_hosts()) {
      if (is_late(host)) late_hosts.push_back(&host);
    }
    std::ranges::sort(late_hosts, std::greater(),
                      [](const Host* host) { return std::pair(host->get_receive_seconds(), host); });
    for (Host* host : late_hosts) {
      if (!has_brief_outage_) replace_backfills(*host);
      redirect_started_moves(*host);
      for (const bool displaces_moves : {false, true}) redirect_unstarted_moves(*host, displaces_moves);
    }
  }

 private:
  struct HostMoves {
    // Those that may be aborted.
    std::vector<const VolumeView*> unstarted;
    std::vector<const VolumeView*> started;
    std::vector<const VolumeView*> backfills;  // Those that the drain waits for.
    bool is_receiving = false;                 // A backfill or any move has left the queue.
    std::uint64_t backfill_bytes = 0;          // Uncopied, of all its backfills.
    std::uint64_t outgoing_bytes = 0;          // Uncopied, of the moves of which it has a complete copy.
  };

  Role get_source_role(const VolumeView& volume) const {
    return volume.move ? find_role(volume.configuration, volume.move->plan.source) : Role::mirror;
  }

  bool may_add_action(const VolumeView& volume) const {
    return is_restartable(volume) && !planner_.get_attempts(volume).is_waiting &&
           !planned_volumes_.contains(volume.configuration.volume);
  }

  void collect_moves() {
    const PlanInput& input = planner_.get_input();
    Placement& placement = planner_.get_placement();
    double own_bytes = 0;
    for (const VolumeView* active : planner_.get_active_volumes().get_volumes()) {
      const VolumeView& volume = *active;
      if (const std::uint64_t byte_count = get_running_backfill_bytes(input.view.nodes, volume); byte_count > 0) {
        HostMoves& moves = hosts_[placement.find_host(volume.configuration.mirror.name)];
        moves.backfill_bytes += byte_count;
        moves.is_receiving = true;
      }
      if (!volume.move) continue;
      for (const std::string& name : volume.complete_copies)
        hosts_[placement.find_host(name)].outgoing_bytes += get_uncopied_bytes(volume);
      const MovePlan& plan = volume.move->plan;
      hosts_[placement.find_host(plan.destination_name)].is_receiving |= volume.move->phase == MovePhase::seeding;
      const Candidate* destination = placement.find_candidate(plan.destination_name);
      if (is_return(plan) && destination != nullptr) return_bytes_ += get_uncopied_bytes(volume);
      if (plan.initiator != kDrainInitiator || !input.own_moves.contains(plan.id) || destination == nullptr) continue;
      own_bytes += static_cast<double>(get_planned_bytes(volume));
      // A failover can replace the source while the destination still reports the move.
      if (!is_copy(get_source_role(volume)) || !may_add_action(volume) || volume.move->phase >= MovePhase::ready)
        continue;
      HostMoves& moves = hosts_[destination->host];
      (get_copied_share(volume) <= kMaxUnstartedShare ? moves.unstarted : moves.started).push_back(&volume);
    }
    if (own_bytes == 0) budget_ = {};
    budget_.limit_bytes = std::max(budget_.limit_bytes, kMaxDiscardedShare * own_bytes);
  }

  void collect_backfills() {
    const PlanInput& input = planner_.get_input();
    for (const PendingVolume& pending : planner_.get_pending_volumes()) {
      const VolumeView& volume = input.view.volumes.at(pending.volume);
      if (volume.state != VolumeState::degraded || !may_add_action(volume) || planner_.has_mass_outage()) continue;
      if (!volume.move && get_running_backfill_bytes(input.view.nodes, volume) > 0) {
        // Placement knows the rate and the load of a candidate's host only.
        if (const Candidate* mirror = planner_.get_placement().find_candidate(volume.configuration.mirror.name))
          hosts_[mirror->host].backfills.push_back(&volume);
      } else if (is_return_overdue(volume)) {
        planner_.add_verb(volume, {.verb = Verb::end_displacement, .initiator = std::string(kDrainInitiator)},
                          "start the backfill, since the displaced node's return would delay a drain");
      }
    }
  }

  // The update of an outdated copy saves `saved_bytes`, but shows no progress, and takes as long as its host is
  // overloaded. The drain waits for it while it has other bytes to copy, and for at least the time of `saved_bytes`.
  bool is_update_overdue(Duration delay, std::uint64_t saved_bytes) const {
    const double seconds = static_cast<double>(saved_bytes) / planner_.get_typical_rate().value_or(kAssumedRate);
    return delay > kMinReturnDelay + seconds * 1s && mean_seconds_without_returns_ < add_tolerance(seconds);
  }

  void restart_overdue_resyncs() {
    for (const PendingVolume& pending : planner_.get_pending_volumes()) {
      const VolumeView& volume = planner_.get_input().view.volumes.at(pending.volume);
      if (!volume.move || volume.move->plan.initiator != kDrainInitiator || volume.move->phase >= MovePhase::ready ||
          !is_copy(get_source_role(volume)) || !may_add_action(volume) ||
          !is_update_overdue(volume.move->resync_ms * 1ms, get_planned_bytes(volume)))
        continue;
      Candidate* destination = planner_.get_placement().find_candidate(volume.move->plan.destination_name);
      if (destination == nullptr) continue;
      // Its host would otherwise look idle, and be chosen again.
      Placement::add_incoming_bytes(*destination, get_planned_bytes(volume) - get_uncopied_bytes(volume));
      const Host* host = destination->host;
      const std::optional<Relocation> relocation = choose_other_host(volume, *host);
      if (!relocation) continue;
      planner_.add_redirect(volume, *relocation);
      planned_volumes_.insert(pending.volume);
      std::erase(hosts_[host].started, &volume);
      std::erase(hosts_[host].unstarted, &volume);
    }
  }

  bool is_return_overdue(const VolumeView& volume) const {
    const PlanInput& input = planner_.get_input();
    const auto delay = input.return_delays.find(volume.configuration.volume);
    if (delay == input.return_delays.end()) return false;
    const Member& displaced = *find_displaced_member(volume);
    if (planner_.is_in_maintenance(displaced) || (volume.move && !has_repair_to(volume, displaced))) return false;
    return is_update_overdue(delay->second, get_backfill_bytes(volume));
  }

  // The time in which all hosts would finish together, if they did not receive `omitted_bytes`.
  double get_mean_seconds(std::uint64_t omitted_bytes) const {
    std::set<const Host*> hosts;
    double total_bytes = 0;
    double total_rate = 0;
    for (const Candidate& candidate : planner_.get_placement().get_candidates()) {
      if (!hosts.insert(candidate.host).second) continue;
      total_bytes += static_cast<double>(candidate.host->incoming_bytes);
      total_rate += candidate.host->receive_rate;
    }
    return (total_bytes - static_cast<double>(omitted_bytes)) / total_rate;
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
    const std::uint64_t added_bytes = volume.move ? volume.move->copied_bytes : get_planned_bytes(volume);
    double share_per_second = 0;
    for (const std::string& name : volume.complete_copies) {
      const Candidate* source = placement.find_candidate(name);
      const double rate = source != nullptr ? source->host->receive_rate : *planner_.get_typical_rate();
      share_per_second +=
          rate / static_cast<double>(hosts_[placement.find_host(name)].outgoing_bytes + added_bytes + 1);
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
      if (has_brief_outage_ || budget_.discarded_bytes + cost > factor * budget_.limit_bytes) return false;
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

  // Returns nullopt unless `host_seconds` is late, and a host other than `host` would have all of `volume` clearly
  // sooner.
  std::optional<Relocation> choose_restart(const VolumeView& volume, const Host& host, double host_seconds) {
    if (host_seconds <= add_tolerance(mean_seconds_)) return std::nullopt;
    const std::optional<Relocation> relocation = choose_other_host(volume, host);
    if (!relocation) return std::nullopt;
    const double seconds =
        std::max(get_seconds_after_displacement(*relocation->destination->host, UINT64_MAX, get_planned_bytes(volume)),
                 get_send_seconds(volume));
    return kMinSpeedup * seconds + kRestartSeconds < host_seconds ? relocation : std::nullopt;
  }

  // Only while the host would be late even without its unstarted moves. The least copied go first.
  void redirect_started_moves(Host& host) {
    std::vector<const VolumeView*>& volumes = hosts_[&host].started;
    std::ranges::sort(volumes, {}, [](const VolumeView* volume) {
      return std::pair(get_copied_share(*volume), volume->configuration.volume);
    });
    for (const VolumeView* volume : volumes) {
      const double seconds = get_seconds_after_displacement(host, UINT64_MAX, 0);
      const std::optional<Relocation> relocation = choose_restart(*volume, host, seconds);
      if (!relocation) continue;
      const Host& other_host = *relocation->destination->host;
      const double saved_seconds = static_cast<double>(get_uncopied_bytes(*volume)) / host.receive_rate;
      const double repeated_seconds = static_cast<double>(volume->move->copied_bytes) / other_host.receive_rate;
      if (saved_seconds > kMinSavedShare * repeated_seconds) add_redirect(*volume, host, *relocation);
    }
  }

  // The backfill continues beside the move that replaces its mirror, so nothing is discarded before that has ended. It
  // precedes its host's moves, so only the backfills count as that host's load.
  void replace_backfills(Host& host) {
    std::vector<const VolumeView*>& volumes = hosts_[&host].backfills;
    sort_largest_first(volumes);
    for (const VolumeView* volume : volumes) {
      const double seconds = static_cast<double>(hosts_[&host].backfill_bytes) / host.receive_rate;
      if (!planner_.add_relocation(*volume, choose_restart(*volume, host, seconds), kDrainInitiator)) continue;
      host.remove_move(get_backfill_bytes(*volume));
      hosts_[&host].backfill_bytes -= get_backfill_bytes(*volume);
    }
  }

  Planner& planner_;
  RedirectBudget& budget_;
  std::map<const Host*, HostMoves> hosts_;
  std::set<VolumeId> planned_volumes_;  // Those that had an action before.
  bool has_brief_outage_ = false;       // The delays that it causes may end with it, so nothing is discarded meanwhile.
  double mean_seconds_ = 0;
  double mean_seconds_without_returns_ = 0;
  std::uint64_t return_bytes_ = 0;  // Uncopied.
};

}  // namespace

void plan_redirects(Planner& planner, RedirectBudget& budget) { RedirectPlanner(planner, budget).add_redirects(); }

std::optional<double> estimate_remaining_seconds(Planner& planner) {
  if (!planner.get_typical_rate()) return std::nullopt;
  double seconds = 0;
  const auto count_receiver = [&](const std::string& name) {
    if (const Candidate* candidate = planner.get_placement().find_candidate(name))
      seconds = std::max(seconds, candidate->host->get_receive_seconds());
  };
  const FleetView& view = planner.get_input().view;
  for (const PendingVolume& pending : planner.get_pending_volumes()) {
    const VolumeView& volume = view.volumes.at(pending.volume);
    // A return can wait behind hundreds of others, but the drain ends it once it is overdue.
    if (volume.move && !volume.move->plan.is_repair) count_receiver(volume.move->plan.destination_name);
    if (get_running_backfill_bytes(view.nodes, volume) > 0) count_receiver(volume.configuration.mirror.name);
  }
  return seconds;
}

}  // namespace fhv
