#include "orchestrator/operations.h"

#include <algorithm>
#include <ranges>

#include "base/try.h"
#include "fleet/drain_members.h"
#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "fleet/reachability.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "io/partial_effect.h"
#include "orchestrator/draining_peers.h"
#include "orchestrator/witness_plan.h"

namespace fhv {
namespace {

constexpr Duration kBlockedTimeout = 5s;
// A store that is being written reports the space of a deleted copy only after its next checkpoint, up to 8 s later.
constexpr Duration kSpaceTimeout = 20s;
constexpr Duration kBlockedRebalanceTimeout = 60s;
// How long nodes without a role may take to become erasable. A former copy asks for its release at least every 10 s.
constexpr Duration kErasureTimeout = 30s;
// The command that stores a drain's intent starts its moves within a second. A plan from a scan in the middle of that
// would collide with them, and unbalance the destinations.
constexpr Duration kAdoptionDelay = 1200ms;
// The links belong to a drain, and to the repairs that may follow it, until this long after its end.
constexpr Duration kBalanceDelayAfterDrain = 60s;
// Bounds the traffic of the sender balance, and keeps it from undoing an operator's move at once.
constexpr Duration kMinCopyAge = 1h;
constexpr int kMaxCancelRoundCount = 20;

class ProgressTracker {
 public:
  explicit ProgressTracker(ProgressObserver observer) : observer_(std::move(observer)) {}

  Progress report_progress(const FleetView& view, const Plan& plan, std::optional<double> remaining_seconds = {}) {
    Progress progress{.remaining_seconds = remaining_seconds};
    std::set<VolumeId> pending_roots, seeded_volumes;
    for (const PlannedAction& action : plan.actions) {
      if (std::holds_alternative<SeedRequest>(action.request)) seeded_volumes.insert(action.volume);
    }
    for (const PendingVolume& pending : plan.pending) {
      const VolumeView& volume = view.volumes.at(pending.volume);
      std::uint64_t& moved_bytes = moved_bytes_[pending.volume];
      if (volume.move || pending.deferred_bytes > 0 || seeded_volumes.contains(pending.volume)) {
        moved_bytes = volume.allocated_bytes;
        progress.remaining_bytes += moved_bytes - std::min(moved_bytes, volume.move ? volume.move->copied_bytes : 0);
      } else if (const std::uint64_t backfill_bytes = get_backfill_bytes(volume); backfill_bytes > 0) {
        moved_bytes = std::max(moved_bytes, backfill_bytes);
        progress.remaining_bytes += backfill_bytes;
      }
      pending_roots.insert(get_root_id(volume.configuration));
      if (!pending.cause.empty()) add_blocked_volume(progress.blocked, volume, pending.cause);
    }
    roots_.insert(pending_roots.begin(), pending_roots.end());
    progress.pending_count = pending_roots.size();
    progress.volume_count = roots_.size();
    for (const auto& [id, byte_count] : moved_bytes_) progress.total_bytes += byte_count;
    if (plan.pending.empty()) progress.shared_rack_count = count_shared_racks(view);
    if (observer_) observer_(progress);
    return progress;
  }

 private:
  std::size_t count_shared_racks(const FleetView& view) const {
    Topology topology;
    for (const NodeView& node : view.nodes) topology.add_node(node.entry);
    std::set<VolumeId> roots;
    for (const auto& [id, byte_count] : moved_bytes_) {
      const auto volume = view.volumes.find(id);
      if (volume == view.volumes.end() || !is_live(volume->second)) continue;
      const Configuration& configuration = volume->second.configuration;
      if (topology.get_sharing_cost(MemberNames::from_configuration(configuration)) > 0)
        roots.insert(get_root_id(configuration));
    }
    return roots.size();
  }

  ProgressObserver observer_;
  std::map<VolumeId, std::uint64_t> moved_bytes_;  // By shard.
  std::set<VolumeId> roots_;
};

// Keeps a drain's intent on its nodes, and notices its cancellation.
class DrainIntent {
 public:
  DrainIntent(Transport& transport, std::vector<NodeEntry> nodes, std::optional<std::uint64_t> rate_limit,
              bool keeps_racks_apart, DrainScope scope)
      : transport_(transport), nodes_(std::move(nodes)), request_(make_drain_request(rate_limit, keeps_racks_apart)) {
    request_.drain_scope = scope;
  }

  Task<> store_intent(Reconciler& reconciler, std::vector<NodeEntry> nodes) {
    const NodeTable replies = co_await set_intent(transport_, std::move(nodes), request_);
    for (const NodeView& node : replies) {
      if (node.status) confirmed_ids_.insert(node.status->node.id);
    }
    reconciler.update_intents(replies);
  }

  // Stores the intent, once, on each node that is unresponsive in `nodes` but that a peer reaches.
  Task<> store_through_peers(const NodeTable& nodes) {
    std::vector<std::string> names;
    for (const NodeEntry& entry : nodes_) {
      if (!nodes.get_status(entry.name)) names.push_back(entry.name);
    }
    for (const ReachedNode& reached : co_await probe_through_peers(transport_, nodes, std::move(names))) {
      if (confirmed_ids_.contains(reached.node.id)) continue;
      if (co_await relay_intent(transport_, reached, request_)) confirmed_ids_.insert(reached.node.id);
    }
  }

  // Returns the unresponsive nodes whose drain no peer stores, such as one that failed just after the first scan.
  std::set<std::string> list_unstored_names(const NodeTable& nodes) const {
    const std::set<std::string> stored_names = list_draining_peers(nodes);
    std::set<std::string> names = get_node_names(nodes_);
    std::erase_if(names,
                  [&](const std::string& name) { return nodes.get_status(name) || stored_names.contains(name); });
    return names;
  }

  // Call it once the view is newer than add_draining_peers, which overrides the cancellations of earlier drains.
  void follow_peers() { follows_peers_ = true; }

  // Also stores the intent on nodes that were unresponsive at first, and then requests a scan.
  Task<Status> check_intent(Reconciler& reconciler) {
    std::vector<NodeEntry> returned_nodes;
    for (const NodeEntry& entry : nodes_) {
      const Result<NodeStatus> status = reconciler.get_view().nodes.get_status(entry.name);
      // A request that has timed out can still take effect. Scans skip a node whose disk hangs, but probes do not.
      const NodeStatus* last_status = reconciler.find_last_status(entry.name);
      if (last_status != nullptr && last_status->intent.is_draining) confirmed_ids_.insert(last_status->node.id);
      if (status && status->intent.is_draining) continue;
      const bool is_cancelled = (status && confirmed_ids_.contains(status->node.id)) ||
                                (follows_peers_ && is_peer_drain_cancelled(reconciler.get_view().nodes, entry.name));
      if (is_cancelled) co_return make_error(ErrorCode::io_error, "the drain of node '{}' was cancelled", entry.name);
      if (status) returned_nodes.push_back(entry);
    }
    if (returned_nodes.empty()) co_return Status();
    co_await store_intent(reconciler, std::move(returned_nodes));
    reconciler.request_scan();
    co_return Status();
  }

 private:
  Transport& transport_;
  std::vector<NodeEntry> nodes_;
  SetIntentRequest request_;
  std::set<NodeId> confirmed_ids_;
  bool follows_peers_ = false;
};

Plan preview_plan(const FleetView& view, std::set<std::string> draining_nodes,
                  const Reconciler::PlanFunction& plan_function) {
  const PlanInput input{.view = view, .draining_nodes = std::move(draining_nodes)};
  Planner planner(input);
  plan_function(planner);
  return std::move(planner).finish();
}

std::set<std::string> list_draining_nodes(const NodeTable& nodes) {
  std::set<std::string> names = list_draining_peers(nodes);
  for (const NodeView& node : nodes) {
    if (node.status && node.status->intent.is_draining) names.insert(node.entry.name);
  }
  return names;
}

// Yields the number of aborted moves.
Task<Result<std::size_t>> abort_moves(Transport& transport, std::function<bool(const MovePlan&)> is_selected) {
  std::set<MoveId> aborted_moves;
  // A planner may still send seeds from a view that it took before the cancellation, so one clean scan is not enough.
  for (int round = 0, clean_count = 0; clean_count < 2; ++round) {
    if (round == kMaxCancelRoundCount) co_return make_error(ErrorCode::timeout, "some moves could not be aborted");
    if (round > 0) co_await sleep_for(500ms);
    const FleetView view = co_await scan_fleet(transport, {.includes_residual = false});
    FHV_TRY(co_return, view.nodes.require_any_answer());
    std::vector<std::pair<MoveId, Task<Result<VolumeStatus>>>> calls;
    for (const auto& [id, volume] : view.volumes) {
      if (!volume.move || !is_selected(volume.move->plan)) continue;
      const Configuration& configuration = volume.configuration;
      // Only an owner aborts a move, and an idle volume does not fail over by itself.
      if (view.nodes.find_status(configuration.owner) == nullptr) {
        std::ignore =
            transport.start_request(configuration.mirror.name,
                                    ReportUnresponsiveRequest{{id, configuration.mirror.id, configuration.generation}});
      }
      const VerbRequest request{
          .target = get_owner_target(configuration), .verb = Verb::abort, .move = volume.move->plan.id};
      calls.emplace_back(request.move, transport.call(configuration.owner.name, request));
    }
    clean_count = calls.empty() ? clean_count + 1 : 0;
    for (auto& [move, call] : calls) {
      if (co_await call) aborted_moves.insert(move);
    }
  }
  co_return aborted_moves.size();
}

// The moves of a rebalance that have not been seen to succeed. An eviction can take a placed copy away again.
class UnconfirmedMoves {
 public:
  void add_move(VolumeId volume, const MovePlan& plan) { moves_.emplace(volume, plan); }
  void update_moves(const FleetView& view) {
    std::erase_if(moves_, [&](const auto& entry) {
      const auto found = view.volumes.find(entry.first);
      return found == view.volumes.end() || !is_live(found->second) ||
             has_copy_on(found->second.configuration, entry.second.destination_name);
    });
  }
  std::size_t get_count() const { return moves_.size(); }

 private:
  MoveLog moves_;
};

// The volumes whose copies have changed their nodes within kMinCopyAge, as far as this process has seen.
class RecentMoves {
 public:
  void update_volumes(const FleetView& view) {
    std::erase_if(copies_, [&](const auto& entry) { return !view.volumes.contains(entry.first); });
    std::erase_if(move_times_, [](const auto& entry) { return get_time() > entry.second + kMinCopyAge; });
    for (const auto& [id, volume] : view.volumes) {
      const Copies copies{volume.configuration.owner.id, volume.configuration.mirror.id};
      if (std::exchange(copies_.try_emplace(id, copies).first->second, copies) != copies) move_times_[id] = get_time();
    }
  }
  std::set<VolumeId> list_volumes() const {
    const auto ids = std::views::keys(move_times_);
    return {ids.begin(), ids.end()};
  }

 private:
  using Copies = std::pair<NodeId, NodeId>;
  std::unordered_map<VolumeId, Copies> copies_;
  std::map<VolumeId, Instant> move_times_;
};

}  // namespace

Task<Status> drain_nodes(Transport& transport, std::vector<NodeEntry> nodes, std::optional<std::uint64_t> rate_limit,
                         ProgressObserver observer, bool allows_shared_rack) {
  Reconciler reconciler(transport, {.draining_nodes = get_node_names(nodes)});
  co_await reconciler.update_view();
  FHV_TRY(co_return, reconciler.get_view().nodes.require_any_answer());
  FHV_TRY(co_return, check_selection(reconciler.get_view(), get_node_names(nodes)));
  const DrainAdmission admission = admit_drain(reconciler.get_view(), get_node_names(nodes), allows_shared_rack);
  if (!admission.status) {
    if (observer) observer({.blocked = admission.blocked, .missing_bytes = admission.missing_bytes});
    co_return admission.status;
  }
  DrainIntent intent(transport, nodes, rate_limit, admission.keeps_racks_apart,
                     get_drain_scope(reconciler.get_view().nodes, get_node_names(nodes)));
  co_await intent.store_intent(reconciler, nodes);
  const auto store_on_peers = [&](std::set<std::string> names) {
    return add_draining_peers(transport, reconciler.get_view().nodes, std::move(names), rate_limit,
                              admission.keeps_racks_apart);
  };
  co_await store_on_peers(get_node_names(nodes));
  ProgressTracker tracker(std::move(observer));
  std::set<VolumeId> tracked;
  RedirectBudget redirect_budget;
  Instant progress_time = get_time();
  Instant pending_time = get_time();
  const std::optional<Instant> first_scan_time = reconciler.get_scan_time();
  // The first pass uses the view from before the cordon, which is no evidence that the nodes are empty.
  for (bool is_full_scan = false;; is_full_scan = co_await reconciler.update_view()) {
    if (reconciler.get_scan_time() != first_scan_time) intent.follow_peers();
    const Status cordon_check = check_drain_intents(reconciler.get_view().nodes, get_node_names(nodes));
    if (Status status = co_await intent.check_intent(reconciler); !status) co_return status;
    std::optional<double> remaining_seconds;
    const Plan& plan = reconciler.update_plan([&](Planner& planner) {
      if (admission.keeps_racks_apart) planner.keep_racks_apart();
      plan_drain(planner, tracked);
      plan_redirects(planner, redirect_budget);
      remaining_seconds = estimate_remaining_seconds(planner);
    });
    reconciler.send_actions();
    const Progress progress = tracker.report_progress(reconciler.get_view(), plan, remaining_seconds);
    if (!plan.pending.empty()) {
      pending_time = get_time();
    } else if (is_full_scan) {
      Status status = cordon_check;
      if (const auto names = intent.list_unstored_names(reconciler.get_view().nodes); status && !names.empty()) {
        co_await store_on_peers(names);
        status = make_error(ErrorCode::busy, "no other node stores the drain of the unreachable {}", *names.begin());
      }
      if (status) status = co_await prepare_erasure(transport, reconciler.get_view(), {get_node_names(nodes)});
      // After `wrong_state`, the next pass plans for the volume that a later scan has found.
      if (status || (status.error().code != ErrorCode::busy && status.error().code != ErrorCode::wrong_state))
        co_return status;
      if (get_time() > pending_time + kErasureTimeout)
        co_return make_partial_failure(status.error(), "the drain is blocked, and stays in effect");
      co_await intent.store_through_peers(reconciler.get_view().nodes);
      co_await sleep_for(std::clamp<Duration>(get_time() - pending_time, 50ms, 2s));
    }
    if (plan.pending.empty()) reconciler.request_scan();
    const bool lacks_space = std::ranges::any_of(plan.pending, &PendingVolume::lacks_space);
    if (plan.pending.empty() || !std::ranges::all_of(plan.pending, &PendingVolume::is_permanent)) {
      progress_time = get_time();
    } else if (get_time() > progress_time + (lacks_space ? kSpaceTimeout : kBlockedTimeout)) {
      if (is_full_scan) {
        co_return make_error(ErrorCode::io_error,
                             "the drain is blocked for {} volumes, and stays in effect; volume '{}': {}",
                             progress.blocked.size(), progress.blocked.front().name, progress.blocked.front().cause);
      }
      reconciler.request_scan();
    }
    co_await reconciler.wait_for_pass();
  }
}

Task<Result<std::size_t>> cancel_drain(Transport& transport, std::vector<NodeEntry> nodes) {
  const std::set<std::string> names = get_node_names(nodes);
  const auto is_selected = [&](const MovePlan& plan) {
    return plan.initiator == kDrainInitiator && names.contains(plan.source_name);
  };
  std::size_t total_count = 0;
  // A waiting drain that has never seen its intent on a node stores it again.
  do {
    const Status status = require_answers(co_await set_intent(transport, nodes, make_drain_cancellation()));
    const Result<std::size_t> move_count = co_await abort_moves(transport, is_selected);
    if (!status || !move_count)
      co_return make_partial_failure(status ? move_count.error() : status.error(), "the drain may be partly cancelled");
    total_count += *move_count;
  } while (!list_draining_nodes(co_await query_nodes(transport, nodes)).empty());
  co_return total_count;
}

Task<Status> rebalance_fleet(Transport& transport, std::uint64_t rate_limit, ProgressObserver observer) {
  Reconciler reconciler(transport, {});
  ProgressTracker tracker(std::move(observer));
  MoveLog moves;
  UnconfirmedMoves unconfirmed_moves;
  std::size_t failure_count = 0;
  Instant progress_time = get_time();
  while (true) {
    const bool is_full_scan = co_await reconciler.update_view();
    const Plan& plan = reconciler.update_plan([&](Planner& planner) {
      unconfirmed_moves.update_moves(planner.get_input().view);
      if (supervise_rebalance(planner, moves)) return;
      failure_count = unconfirmed_moves.get_count();
      if (failure_count > 0) return;
      plan_rebalance(planner, moves);
      if (rate_limit > 0) planner.limit_move_rates(rate_limit);
    });
    reconciler.send_actions();

    for (const PlannedAction& action : plan.actions) {
      const auto* seed = std::get_if<SeedRequest>(&action.request);
      if (seed == nullptr) continue;
      moves.emplace(action.volume, seed->plan);
      unconfirmed_moves.add_move(action.volume, seed->plan);
    }
    const Progress progress = tracker.report_progress(reconciler.get_view(), plan);
    const auto is_blocked = [](const PendingVolume& pending) { return !pending.cause.empty(); };
    if (plan.pending.empty() || !std::ranges::all_of(plan.pending, is_blocked)) {
      progress_time = get_time();
    } else if (get_time() > progress_time + kBlockedRebalanceTimeout) {
      co_return make_error(ErrorCode::io_error,
                           "the rebalance is blocked for {} volumes, whose moves remain; volume '{}': {}",
                           progress.blocked.size(), progress.blocked.front().name, progress.blocked.front().cause);
    }
    if (plan.pending.empty() && is_full_scan) break;
    if (plan.pending.empty()) reconciler.request_scan();
    co_await reconciler.wait_for_pass();
  }
  FHV_TRY(co_return, reconciler.get_view().nodes.require_any_answer());
  if (failure_count == 0) co_return Status();
  co_return make_error(ErrorCode::io_error, "{} of {} moves were refused, aborted or cancelled; run rebalance again",
                       failure_count, moves.size());
}

Task<Result<std::size_t>> cancel_rebalance(Transport& transport) {
  return abort_moves(transport, [](const MovePlan& plan) { return plan.initiator == kRebalanceInitiator; });
}

Task<DryRun> preview_drain(Transport& transport, std::vector<NodeEntry> nodes, bool allows_shared_rack) {
  DryRun result{co_await scan_fleet(transport, {.proves_absence = true})};
  result.admission.status = check_selection(result.view, get_node_names(nodes));
  if (result.admission.status) result.admission = admit_drain(result.view, get_node_names(nodes), allows_shared_rack);
  if (!result.admission.status) co_return result;
  result.plan = preview_plan(result.view, get_node_names(nodes), [&](Planner& planner) {
    if (result.admission.keeps_racks_apart) planner.keep_racks_apart();
    std::set<VolumeId> tracked;
    plan_drain(planner, tracked);
  });
  co_return result;
}

Task<DryRun> preview_rebalance(Transport& transport) {
  DryRun result{co_await scan_fleet(transport)};
  for (const NodeView& node : result.view.nodes) result.view.nodes.find_node(node.entry.name)->awaits_rebalance = false;
  result.plan = preview_plan(result.view, {}, [](Planner& planner) {
    if (!supervise_rebalance(planner, {})) plan_rebalance(planner, {});
  });
  co_return result;
}

Task<> run_orchestrator(Reconciler& reconciler) {
  std::set<VolumeId> drained_volumes;
  RedirectBudget redirect_budget;
  std::set<std::string> draining_nodes;
  std::map<VolumeId, Instant> shared_rack_times;
  RecentMoves recent_moves;
  Instant balance_time = Instant::min();
  bool is_balancing = false;
  while (true) {
    const bool is_full_scan = co_await reconciler.update_view();
    if (is_full_scan) recent_moves.update_volumes(reconciler.get_view());
    const std::set<std::string> previous =
        std::exchange(draining_nodes, list_draining_nodes(reconciler.get_view().nodes));
    if (!std::ranges::includes(previous, draining_nodes)) {
      balance_time = get_time() + kBalanceDelayAfterDrain;
      co_await sleep_for(kAdoptionDelay);
      reconciler.request_scan();
      continue;
    }
    if (reconciler.is_idle() && shared_rack_times.empty() && !is_balancing) {
      co_await reconciler.wait_for_pass();
      continue;
    }
    reconciler.update_plan([&](Planner& planner) {
      plan_drain(planner, drained_volumes);
      plan_redirects(planner, redirect_budget);
      // An operator who puts both copies in one rack may be about to move the other one.
      std::set<VolumeId> overdue;
      for (const auto& [id, start_time] : shared_rack_times) {
        if (get_time() >= start_time + planner.get_input().grace) overdue.insert(id);
      }
      const std::set<VolumeId> shared_rack_volumes = plan_repair(planner, drained_volumes, overdue);
      std::erase_if(shared_rack_times, [&](const auto& entry) { return !shared_rack_volumes.contains(entry.first); });
      for (const VolumeId id : shared_rack_volumes) shared_rack_times.try_emplace(id, get_time());
      if (std::ranges::any_of(drained_volumes,
                              [&](VolumeId id) { return planner.get_input().view.volumes.at(id).move.has_value(); }))
        balance_time = get_time() + kBalanceDelayAfterDrain;
      // Between scans, only the end of one of its own moves can give the balance more to do.
      if (get_time() >= balance_time && (is_full_scan || is_balancing))
        is_balancing = plan_sender_balance(planner, recent_moves.list_volumes());
      if (get_time() >= balance_time && is_full_scan) plan_witness_balance(planner);
    });
    reconciler.send_actions();
    co_await reconciler.wait_for_pass();
  }
}

}  // namespace fhv
