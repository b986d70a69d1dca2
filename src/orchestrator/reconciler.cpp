#include "orchestrator/reconciler.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/metrics.h"
#include "fleet/erasure.h"
#include "fleet/feature_level.h"
#include "fleet/name_index_builder.h"
#include "fleet/record_audit.h"
#include "fleet/scan.h"
#include "fleet/shards.h"
#include "fleet/volumes.h"
#include "orchestrator/draining_peers.h"
#include "orchestrator/planners.h"

namespace fhv {
namespace {

// The least time between full scans: after a change of health or intent, while roles change or a volume is not
// redundant, and otherwise. A scan transfers about 200 bytes per changed record, and 9 per other one.
constexpr Duration kUrgentScanInterval = 1s;
constexpr Duration kActiveScanInterval = 5s;
constexpr Duration kIdleScanInterval = 30s;
// The archived records are read this often, while a restarted node may lack some, and after the return of a node that
// the last audit missed.
constexpr Duration kFullAuditInterval = 1h;
// No audit confirms a restarted node while a member of some volume is unresponsive, so its retries back off up to this.
constexpr Duration kMaxAuditBackoff = 5min;
constexpr Duration kBlockedRefreshInterval = 1s;
constexpr Duration kBackgroundPassInterval = 500ms;
constexpr Duration kReturnQueryTimeout = 500ms;
constexpr Duration kMinBackoff = 20ms;
constexpr Duration kMaxBackoff = 10s;
// For the moves that the RoleChangePacer does not start. It has the reason.
constexpr Duration kRoleChangeInterval = 10ms;
constexpr Duration kMaxRoleChangeDelay = 1s;
constexpr int kImmediateRoleChangeCount = 6;
// A move is large above this part of the new moves to its destination.
constexpr std::uint64_t kLargeMoveDivisor = 16;
constexpr std::size_t kRankedNodesPerPlan = 10'000'000;  // About 50 ms.
constexpr std::size_t kMinRelocationLimit = 4;
// For this long after an owner has failed to reach a node, its volumes go elsewhere.
constexpr Duration kPeerFailureLifetime = 60s;
// A volume is blocked once its owner has reached no node that could take the role for this long.
constexpr Duration kCutOffTimeout = 20s;
constexpr CallOptions kActionCall{.timeout = 15s};

bool has_same_boot_and_intent(const NodeStatus& first, const NodeStatus& second) {
  return first.node == second.node && encode(first.intent) == encode(second.intent);
}

bool has_same_roles(const NodeStatus& first, const NodeStatus& second) {
  const auto get_counts = [](const NodeStatus& status) {
    return std::tie(status.owner_count, status.mirror_count, status.witness_count, status.incoming_move_count);
  };
  return get_counts(first) == get_counts(second);
}

// Returns the node that `action` takes a role from, or an empty name if there is none.
std::string_view get_leaving_node(const FleetView& view, const PlannedAction& action) {
  if (const auto* seed = std::get_if<SeedRequest>(&action.request)) return seed->plan.source_name;
  const Configuration& configuration = view.volumes.at(action.volume).configuration;
  if (std::holds_alternative<ReportUnresponsiveRequest>(action.request))
    return action.node_name == configuration.owner.name ? configuration.mirror.name : configuration.owner.name;
  const auto* verb = std::get_if<VerbRequest>(&action.request);
  if (verb == nullptr || verb->verb != Verb::replace_witness) return {};
  return configuration.witness.name;
}

// True if a later plan repeats `action` unless it was sent. The other planners account for their moves in advance.
bool is_deferrable(const PlannedAction& action) {
  const auto* seed = std::get_if<SeedRequest>(&action.request);
  return seed == nullptr || (seed->plan.initiator == kDrainInitiator && !action.preceding_abort);
}

// Returns the node that `action` gives a role to, or an empty name if there is none.
std::string get_joining_node(const PlannedAction& action) {
  if (const auto* seed = std::get_if<SeedRequest>(&action.request)) return seed->plan.destination_name;
  const auto* verb = std::get_if<VerbRequest>(&action.request);
  return verb != nullptr && verb->verb == Verb::replace_witness ? verb->node_name : "";
}

std::uint64_t get_seed_bytes(const FleetView& view, const PlannedAction& action) {
  return std::holds_alternative<SeedRequest>(action.request) ? get_planned_bytes(view.volumes.at(action.volume)) : 0;
}

// A destination runs its moves in the order of their arrival. The large ones must run from the start, since each has
// only two senders. The others follow in the order of their random ids, so that handoffs come at an even rate: in the
// order of their sizes, half of them would fall into the last tenth of a drain. The paced actions come last. Each
// reconciler orders those by its own odd `id_factor`, so that two seldom send the same one.
std::vector<const PlannedAction*> order_actions(const FleetView& view, const std::vector<PlannedAction>& actions,
                                                std::uint64_t id_factor) {
  std::map<std::string_view, std::uint64_t> received_bytes;
  for (const PlannedAction& action : actions) received_bytes[action.node_name] += get_seed_bytes(view, action);
  std::vector<std::tuple<std::uint64_t, std::uint64_t, const PlannedAction*>> ranks;
  for (const PlannedAction& action : actions) {
    const std::uint64_t byte_count = get_seed_bytes(view, action);
    const bool is_large = byte_count > received_bytes[action.node_name] / kLargeMoveDivisor;
    if (byte_count < RoleChangePacer::kLargeMoveBytes) {
      ranks.emplace_back(0, action.volume.value * id_factor, &action);
    } else {
      ranks.emplace_back(is_large ? byte_count : 1, action.volume.value, &action);
    }
  }
  std::ranges::sort(ranks, std::greater());
  const auto ordered = std::views::elements<2>(ranks);
  return {ordered.begin(), ordered.end()};
}

// Removes the seeds that their destinations would refuse as `busy`, since thousands of refusals stall a node. Later
// passes plan them again.
void defer_excess_seeds(const ActiveVolumes& active_volumes, std::vector<PlannedAction>& actions) {
  if (actions.empty()) return;
  std::map<std::string, std::uint32_t> move_counts;
  for (const VolumeView* volume : active_volumes.get_volumes()) {
    if (volume->move && !is_return(volume->move->plan)) ++move_counts[volume->move->plan.destination_name];
  }
  std::erase_if(actions, [&](const PlannedAction& action) {
    return std::holds_alternative<SeedRequest>(action.request) &&
           ++move_counts[action.node_name] > kMaxIncomingMoveCount;
  });
}

Task<Result<VolumeStatus>> send_requests(Transport& transport, const PlannedAction& action) {
  if (action.preceding_abort) {
    const std::string& owner_name = std::get<SeedRequest>(action.request).owner.name;
    Result<VolumeStatus> aborted = co_await transport.call(owner_name, *action.preceding_abort, kActionCall);
    if (!aborted) co_return aborted;
  }
  co_return co_await std::visit(
      [&](const auto& request) { return transport.call(action.node_name, request, kActionCall); }, action.request);
}

void count_action(const PlannedAction& action, bool is_accepted) {
  static constexpr std::string_view kNames[] = {"seed", "verb", "report_silent", "inform"};
  ++get_metric(MetricType::counter, "fhv_orchestrator_actions_total", "Requests that the orchestrator sent to nodes",
               format_metric_label("action", kNames[action.request.index()]) + "," +
                   format_metric_label("result", is_accepted ? "accepted" : "failed"));
}

bool can_store_deletions(const NodeStatus& status) { return !status.intent.is_draining && !has_hung_disk(status); }

}  // namespace

Task<bool> Reconciler::update_view() {
  update_answering_boots();
  if (options_.is_background) update_drained_nodes();
  bool is_full_scan = false;
  is_view_partial_ = false;
  if (is_scan_due()) {
    is_full_scan = options_.is_background || is_scan_requested_;
    co_await run_scan();
  } else {
    co_await refresh_pending();
  }
  if (options_.is_background) co_await scan_returned_nodes();
  monitor_.set_unlisted_nodes(view_.nodes);
  update_election();
  co_return is_full_scan;
}

void Reconciler::update_intents(const NodeTable& replies) {
  for (const NodeView& reply : replies) {
    NodeView* node = view_.nodes.find_node(reply.entry.name);
    if (!reply.status || node == nullptr) continue;
    if (node->status && node->status->node == reply.status->node) {
      node->status->intent = reply.status->intent;
    } else {
      request_scan();
    }
  }
}

// Resets the audit's backoff if a node has restarted or returned.
void Reconciler::update_answering_boots() {
  std::set<BootId> boots;
  for (const auto& [name, health] : monitor_.get_nodes()) {
    if (health.last_status && !health.unresponsive_since) boots.insert(health.last_status->node.boot);
  }
  if (!std::ranges::includes(answering_boots_, boots)) node_return_time_ = audit_retry_time_ = get_time();
  answering_boots_ = std::move(boots);
}

// The end of a drain needs an audit, which copies the node's archived records of deletions.
void Reconciler::update_drained_nodes() {
  std::set<NodeId> ids;
  for (const auto& [name, health] : monitor_.get_nodes()) {
    const std::optional<NodeStatus>& status = health.last_status;
    if (status && status->intent.is_draining && count_roles(*status) == 0) ids.insert(status->node.id);
  }
  if (!std::ranges::includes(drained_ids_, ids)) full_audit_time_ = Instant::min();
  drained_ids_ = std::move(ids);
}

void Reconciler::update_election() {
  std::set<std::string> names = list_draining_names();
  std::erase_if(names, [&](const std::string& name) {
    const NodeView* node = view_.nodes.find_node(name);
    return node == nullptr || !node->status || count_roles(*node->status) == 0;
  });
  election_.set_draining_nodes(names);
}

const NodeStatus* Reconciler::find_last_status(const std::string& node_name) const {
  if (const NodeView* node = view_.nodes.find_node(node_name); node != nullptr && node->status) return &*node->status;
  const auto health = monitor_.get_nodes().find(node_name);
  return health != monitor_.get_nodes().end() && health->second.last_status ? &*health->second.last_status : nullptr;
}

// The partners' own checks then run during the rest of the probe's timeout, and not after it. A verdict applies to all
// volumes of a pair of nodes, so each partner gets one report.
void Reconciler::report_silent_nodes(const std::set<std::string>& node_names) {
  std::set<std::pair<NodeId, NodeId>> reported_pairs;
  for (const auto& [id, volume] : view_.volumes) {
    const Configuration& configuration = volume.configuration;
    for (const Role role : {Role::owner, Role::mirror}) {
      const Member& silent = get_member(configuration, role);
      const Member& partner = get_other_copy(configuration, role);
      if (!is_live(volume) || !node_names.contains(silent.name) ||
          !reported_pairs.emplace(silent.id, partner.id).second)
        continue;
      actions_.spawn([](Task<Result<VolumeStatus>> call) -> Task<> {
        co_await call;
      }(transport_.call(partner.name, ReportUnresponsiveRequest{{id, partner.id, configuration.generation},
                                                                /*is_from_planner=*/true})));
    }
  }
}

bool Reconciler::is_scan_due() const {
  if (is_scan_requested_) return true;
  const Duration age = get_time() - *scan_time_;
  if (age < std::max(kUrgentScanInterval, 2 * scan_duration_)) return false;
  if (age >= kIdleScanInterval || monitor_.get_nodes().size() != view_.nodes.size()) return true;
  // The queued volumes are not refreshed, and another reconciler may have moved them.
  if (has_outdated_queue_ && !queued_volumes_.empty() && age >= kActiveScanInterval) return true;
  const bool is_active_scan_due = options_.is_background && age >= kActiveScanInterval;
  if (is_active_scan_due && full_audit_time_ == Instant::min()) return true;
  for (const auto& [name, health] : monitor_.get_nodes()) {
    const NodeView* node = view_.nodes.find_node(name);
    const auto scanned = scanned_statuses_.find(name);
    if (health.unresponsive_since || !health.last_status) {
      if (health.unresponsive_since && scanned != scanned_statuses_.end()) return true;
    } else if (node == nullptr || !node->status || scanned == scanned_statuses_.end() ||
               !has_same_boot_and_intent(scanned->second, *health.last_status) ||
               (options_.is_background && may_need_eviction(scanned->second, *health.last_status)) ||
               (is_active_scan_due && (!has_same_roles(scanned->second, *health.last_status) ||
                                       may_need_sender_balance(scanned->second, *health.last_status)))) {
      return true;
    }
  }
  return is_active_scan_due && std::ranges::any_of(view_.volumes, [](const auto& entry) {
           return is_live(entry.second) && !is_redundant(entry.second);
         });
}

std::set<std::string> Reconciler::list_draining_names() const {
  if (!options_.draining_nodes.empty()) return options_.draining_nodes;
  std::set<std::string> names = list_draining_peers(view_.nodes);
  for (const auto& [name, health] : monitor_.get_nodes()) {
    if (const NodeStatus* status = find_last_status(name); status && status->intent.is_draining) names.insert(name);
  }
  return names;
}

// A new disk under the name of a drained node can gain moves and roles before its first probe, and a plan would undo
// them. So the view is followed by a query of the unresponsive draining nodes, if a volume depends on them. So it
// is once for each move to another unresponsive node, which may have returned for that move.
Task<> Reconciler::scan_returned_nodes() {
  std::set<std::string> names = list_draining_names();
  const std::set<MoveId> checked_moves = std::exchange(moves_to_unresponsive_nodes_, {});
  for (const auto& [id, volume] : view_.volumes) {
    if (!volume.move || view_.nodes.get_status(volume.move->plan.destination_name)) continue;
    moves_to_unresponsive_nodes_.insert(volume.move->plan.id);
    if (!checked_moves.contains(volume.move->plan.id)) names.insert(volume.move->plan.destination_name);
  }
  std::vector<NodeEntry> entries;
  for (const NodeView& node : view_.nodes) {
    if (!node.status && names.contains(node.entry.name)) entries.push_back(node.entry);
  }
  names = get_node_names(entries);
  const auto is_dependent = [&](const auto& entry) { return depends_on_nodes(view_, entry.second, names); };
  if (names.empty() || std::ranges::none_of(view_.volumes, is_dependent)) co_return;
  const NodeTable replies = co_await query_nodes(transport_, std::move(entries), kReturnQueryTimeout);
  std::erase_if(names, [&](const std::string& name) { return !is_schedulable(*replies.find_node(name)); });
  if (!names.empty()) co_await run_scan(std::move(names));
}

Task<> Reconciler::run_scan(std::set<std::string> returned_names) {
  outdated_volumes_.clear();
  has_outdated_queue_ = false;
  ScanOptions scan_options{.includes_archived = options_.is_background && get_time() >= full_audit_time_,
                           .proves_absence = std::exchange(is_scan_requested_, false) && !options_.is_background,
                           .caches = &scan_caches_};
  const bool may_retry_audit = options_.is_background && get_time() >= audit_retry_time_;
  std::vector<Member> running_boots;
  for (const auto& [name, health] : monitor_.get_nodes()) {
    if (health.last_status) running_boots.push_back(health.last_status->node);
    if (health.last_status && !health.unresponsive_since && may_retry_audit) {
      scan_options.includes_archived |= health.last_status->may_lack_records ||
                                        (unaudited_names_.contains(name) && can_store_deletions(*health.last_status));
    }
    if (health.unresponsive_since && !returned_names.contains(name)) scan_options.skipped_nodes.insert(name);
  }
  // The view must show why no node answers, which can be a refused credential.
  if (scan_options.skipped_nodes.size() == monitor_.get_nodes().size()) scan_options.skipped_nodes.clear();
  const Instant start_time = get_time();
  is_scanning_ = true;
  view_ = co_await scan_fleet(transport_, scan_options);
  active_volumes_.reset();
  is_scanning_ = false;
  for (const auto& [name, health] : monitor_.get_nodes()) {
    NodeView* node = view_.nodes.find_node(name);
    if (node != nullptr && scan_options.skipped_nodes.contains(name)) node->error = health.failure;
  }
  if (options_.is_background) {
    RecordAudit audit = plan_record_audit(view_, running_boots);
    if (view_.includes_archived) {
      full_audit_time_ = get_time() + (audit.deletion_copies.empty() ? kFullAuditInterval : 0s);
      audit_retry_time_ = get_time() + std::min(start_time - node_return_time_, kMaxAuditBackoff);
      unaudited_names_.clear();
      for (const NodeView& node : view_.nodes) {
        if (!node.status || !can_store_deletions(*node.status)) unaudited_names_.insert(node.entry.name);
      }
    }
    if (!is_updating_name_index_) actions_.spawn(maintain_name_index());
    actions_.spawn(record_node_level(transport_, view_.nodes));
    actions_.spawn(reconcile_draining_peers(transport_, view_.nodes));
    actions_.spawn(send_record_audit(transport_, std::move(audit)));
    const std::set<VolumeId> abandoned_ids = pending_shards_.find_abandoned_ids(view_, get_time());
    actions_.spawn(correct_volumes(transport_, list_uncorrected_names(view_, get_unix_milliseconds(), abandoned_ids),
                                   "orchestrator", abandoned_ids));
  }
  plan_ = {};
  has_idle_plan_ = false;
  scan_time_ = get_time();
  scan_duration_ = *scan_time_ - start_time;
  scanned_statuses_.clear();
  for (const NodeView& node : view_.nodes) {
    if (node.status) scanned_statuses_.emplace(node.entry.name, *node.status);
  }
}

Task<> Reconciler::maintain_name_index() {
  NameIndexUpdate update{.may_shrink = true};
  for (const NodeView& node : view_.nodes) {
    if (node.status && !has_hung_disk(*node.status)) continue;
    const auto health = monitor_.get_nodes().find(node.entry.name);
    const std::optional<Instant> since =
        health == monitor_.get_nodes().end() ? std::nullopt : health->second.unresponsive_since;
    if (!since || get_time() < *since + options_.grace) update.awaited_names.insert(node.entry.name);
  }
  if (view_.includes_archived && get_time() >= name_index_scan_time_ + kFullAuditInterval) {
    name_index_scan_time_ = get_time();
    update.scanned_entries = list_name_entries(view_, /*includes_unknown=*/false);
  }
  is_updating_name_index_ = true;
  const Result<NameRoster> roster = co_await update_name_index(transport_, view_.nodes, std::move(update));
  is_updating_name_index_ = false;
  if (!roster && roster.error().code != ErrorCode::busy) log_message(LogLevel::warning, "{}", roster.error().message);
}

Task<> Reconciler::refresh_pending() {
  const bool includes_blocked = get_time() >= blocked_refresh_time_;
  if (includes_blocked) blocked_refresh_time_ = get_time() + kBlockedRefreshInterval;
  std::set<VolumeId> outdated = std::exchange(outdated_volumes_, {});
  std::vector<VolumeId> moving;
  for (const PendingVolume& pending : plan_.pending) {
    is_view_partial_ |= !pending.cause.empty() && !includes_blocked;
    const auto attempts = attempts_.find(pending.volume);
    if ((attempts != attempts_.end() && attempts->second.running_count > 0) || outdated.contains(pending.volume) ||
        queued_volumes_.contains(pending.volume) || pending.deferred_bytes ||
        (!pending.cause.empty() && !includes_blocked)) {
      continue;
    }
    const VolumeView& volume = view_.volumes.at(pending.volume);
    // A backfill's progress shows only on the members.
    const bool is_backfilling = volume.state == VolumeState::degraded && !includes_blocked;
    if (volume.move && (volume.state == VolumeState::attached || is_backfilling)) {
      is_view_partial_ |= is_backfilling;
      moving.push_back(pending.volume);
    } else {
      outdated.insert(pending.volume);
    }
  }
  for (const VolumeId id : co_await poll_moves(transport_, view_, std::move(moving))) outdated.insert(id);
  std::erase_if(outdated, [&](VolumeId id) { return !view_.volumes.contains(id); });
  co_await refresh_volumes(transport_, view_, {outdated.begin(), outdated.end()},
                           {.timeout = 1500ms, .caches = &scan_caches_});
}

// A placement ranks every node, and the next plan discards those that have not started. So a plan of a large fleet
// holds only twice as many as the last one has started.
std::map<std::string, std::size_t> Reconciler::choose_relocation_limits(const std::set<std::string>& draining_names) {
  std::map<std::string, std::size_t> limits;
  for (const std::string& name : draining_names) {
    const std::size_t min_count =
        kRankedNodesPerPlan / std::max<std::size_t>(view_.nodes.size(), 1) / draining_names.size();
    limits[name] =
        election_.is_outbid(name) ? 0 : std::max({kMinRelocationLimit, min_count, 2 * started_counts_[name]});
  }
  started_counts_.clear();
  return limits;
}

// Besides the volumes of a plan, those of earlier actions are refreshed or changed.
void Reconciler::update_active_volumes(const std::set<std::string>& draining_names) {
  if (active_volumes_ && active_volumes_->get_draining_nodes() == draining_names) return;
  active_volumes_ = std::make_shared<ActiveVolumes>(view_, draining_names);
  for (const VolumeId id : std::views::keys(attempts_)) active_volumes_->activate_volume(id);
  for (const VolumeId id : std::views::keys(observed_moves_)) active_volumes_->activate_volume(id);
  for (const VolumeId id : outdated_volumes_) active_volumes_->activate_volume(id);
}

PlanInput Reconciler::make_input() {
  PlanInput input{.view = view_, .draining_nodes = list_draining_names(), .grace = options_.grace};
  update_active_volumes(input.draining_nodes);
  input.active_volumes = active_volumes_;
  for (const auto& [name, health] : monitor_.get_nodes()) {
    const NodeStatus* status = find_last_status(name);
    if (status && status->intent.is_in_maintenance) input.maintenance_nodes.insert(name);
    if (health.unresponsive_since) input.unresponsive_durations[name] = get_time() - *health.unresponsive_since;
    if (health.has_crashed) input.crashed_nodes.insert(name);
    input.peak_fleet_rate += health.link_meter.get_peak_rate();
  }
  for (auto entry = attempts_.begin(); entry != attempts_.end();) {
    const auto& [id, attempts] = *entry;
    const auto volume = view_.volumes.find(id);
    const bool is_obsolete = volume == view_.volumes.end() ||
                             volume->second.configuration.generation != attempts.generation ||
                             get_time() > attempts.retry_time + 2 * kIdleScanInterval;
    if (is_obsolete && attempts.running_count == 0) {
      entry = attempts_.erase(entry);
      continue;
    }
    if (!is_obsolete && attempts.unconfirmed_move && !volume->second.move) {
      volume->second.move = MoveStatus{*attempts.unconfirmed_move};
    }
    const bool is_waiting =
        attempts.running_count > 0 || get_time() < attempts.retry_time || outdated_volumes_.contains(id);
    input.attempts[id] = {attempts.count, is_waiting, attempts.last_error};
    ++entry;
  }
  std::erase_if(own_moves_, [&](const auto& entry) {
    const auto volume = view_.volumes.find(entry.first);
    return volume == view_.volumes.end() || (!volume->second.move && !attempts_.contains(entry.first));
  });
  for (const auto& [id, move] : own_moves_) input.own_moves.insert(move);
  if (input.draining_nodes.empty() || is_drain_limited(input)) {
    receive_meter_ = {};
  } else {
    if (!is_view_partial_) receive_meter_.add_sample(view_, pending_ids_, get_time());
    input.receive_rates = receive_meter_.get_rates();
  }
  input.relocation_limits = choose_relocation_limits(input.draining_nodes);
  record_rolled_back_moves();
  update_unreachable_peers(input);
  update_return_delays(input);
  return input;
}

void Reconciler::update_return_delays(PlanInput& input) {
  const std::map<VolumeId, Instant> previous_times = std::exchange(return_wait_times_, {});
  for (const VolumeView* volume : active_volumes_->get_volumes()) {
    const Member* displaced = find_displaced_member(*volume);
    if (displaced == nullptr) continue;
    const VolumeId id = volume->configuration.volume;
    const auto previous = previous_times.find(id);
    const NodeStatus* status = view_.nodes.find_status(*displaced);
    // A return can delay its node's replies beyond their timeout, so a missing status does not restart the delay.
    const bool is_returning = previous != previous_times.end() || has_repair_to(*volume, *displaced);
    if (status != nullptr ? status->intent.is_in_maintenance : !is_returning) continue;
    return_wait_times_[id] = previous != previous_times.end() ? previous->second : get_time();
    input.return_delays[id] = get_time() - return_wait_times_[id];
  }
  std::erase_if(overdue_return_times_,
                [](const auto& entry) { return get_time() > entry.second + kPeerFailureLifetime; });
  for (const auto& [owner_name, node_name] : std::views::keys(overdue_return_times_))
    input.unreachable_peers[owner_name].insert(node_name);
}

// Repeated rollbacks end a move to a slow disk. That node retains the data, so placement would prefer it again.
void Reconciler::record_rolled_back_moves() {
  std::erase_if(observed_moves_, [&](const auto& entry) { return !view_.volumes.contains(entry.first); });
  for (const VolumeView* active : active_volumes_->get_volumes()) {
    const VolumeView& volume = *active;
    const Configuration& configuration = volume.configuration;
    const VolumeId id = configuration.volume;
    if (const auto observed = observed_moves_.find(id); observed != observed_moves_.end()) {
      const auto& [plan, generation] = observed->second;
      if (volume.move && volume.move->plan.id == plan.id) continue;
      if (configuration.generation > generation && !has_copy_on(configuration, plan.destination_name))
        peer_failure_times_[{configuration.owner.name, plan.destination_name}] = get_time();
      observed_moves_.erase(observed);
    }
    if (volume.move && is_planned_move(volume.move->plan))
      observed_moves_[id] = {volume.move->plan, configuration.generation};
  }
}

// A failure between two nodes shows a partition only if both were running.
void Reconciler::update_unreachable_peers(PlanInput& input) {
  const auto get_return_time = [&](const std::string& name) {
    const auto health = monitor_.get_nodes().find(name);
    const bool is_running = health != monitor_.get_nodes().end() && !health->second.unresponsive_since;
    return is_running ? health->second.return_time : get_time();
  };
  for (const VolumeView* active : active_volumes_->get_volumes()) {
    const VolumeView& volume = *active;
    if (!volume.move) continue;
    const std::string& owner_name = volume.configuration.owner.name;
    if (volume.move->disconnected_ms < kMoveDisconnectionLimitMs) {
      const std::optional<Instant> failure_start = mtu_check_.check_move(*volume.move, owner_name);
      if (!failure_start || get_return_time(volume.move->plan.destination_name) > *failure_start) continue;
    }
    if (get_time() - get_return_time(owner_name) < kMoveDisconnectionLimitMs * 1ms) continue;
    peer_failure_times_[{owner_name, volume.move->plan.destination_name}] = get_time();
    input.cut_off_moves.insert(volume.move->plan.id);
  }
  // Another planner may have aborted the moves first, and this one must not choose that destination again.
  for (const std::string& name : mtu_check_.list_failed_nodes()) {
    for (const NodeView& node : view_.nodes) peer_failure_times_[{node.entry.name, name}] = get_time();
  }
  std::erase_if(peer_failure_times_, [&](const auto& entry) {
    const auto& [names, failure_time] = entry;
    return get_time() > failure_time + kPeerFailureLifetime ||
           std::max(get_return_time(names.first), get_return_time(names.second)) > failure_time;
  });
  for (const auto& [names, failure_time] : peer_failure_times_)
    input.unreachable_peers[names.first].insert(names.second);
}

void Reconciler::mark_cut_off_volumes() {
  for (PendingVolume& pending : plan_.pending) {
    const auto entry = attempts_.find(pending.volume);
    if (entry == attempts_.end()) continue;
    const Attempts& attempts = entry->second;
    if (!attempts.cut_off_time || get_time() < *attempts.cut_off_time + kCutOffTimeout) continue;
    const std::string& owner_name = view_.volumes.at(pending.volume).configuration.owner.name;
    if (!peer_failure_times_.contains({owner_name, attempts.peer_name})) continue;
    pending.cause =
        fmt::format("its owner {} cannot reach {}, and no other node qualifies", owner_name, attempts.peer_name);
    pending.is_permanent = true;
  }
}

bool Reconciler::is_idle() const {
  return has_idle_plan_ && std::ranges::all_of(std::views::values(monitor_.get_nodes()), [](const NodeHealth& health) {
           return !health.unresponsive_since && health.last_status && !health.last_status->intent.is_draining;
         });
}

const Plan& Reconciler::update_plan(const PlanFunction& plan_function) {
  const PlanInput input = make_input();
  Planner planner(input);
  plan_function(planner);
  plan_ = std::move(planner).finish();
  defer_excess_seeds(*active_volumes_, plan_.actions);
  pending_ids_.clear();
  for (const PendingVolume& pending : plan_.pending) {
    active_volumes_->activate_volume(pending.volume);
    pending_ids_.push_back(pending.volume);
  }
  for (const PlannedAction& action : plan_.actions) active_volumes_->activate_volume(action.volume);
  mark_cut_off_volumes();
  has_idle_plan_ = plan_.actions.empty() && plan_.pending.empty() && attempts_.empty() && peer_failure_times_.empty() &&
                   input.unresponsive_durations.empty() && input.draining_nodes.empty() &&
                   input.maintenance_nodes.empty();
  return plan_;
}

void Reconciler::send_actions() {
  std::map<std::string_view, int> total_counts, started_counts;
  for (const PlannedAction& action : plan_.actions) ++total_counts[get_leaving_node(view_, action)];
  std::vector<RoleChangePacer::RoleChange> changes;
  queued_volumes_.clear();
  for (const PlannedAction* action : order_actions(view_, plan_.actions, order_factor_)) {
    const std::string_view name = get_leaving_node(view_, *action);
    if (!name.empty() && is_deferrable(*action)) {
      const NodeView* node = view_.nodes.find_node(std::string(name));
      changes.push_back({*action, node != nullptr ? node->entry : NodeEntry{std::string(name)},
                         node != nullptr && node->status, get_seed_bytes(view_, *action)});
      queued_volumes_[action->volume] = view_.volumes.at(action->volume).configuration.generation;
      continue;
    }
    const Duration interval = std::min(kRoleChangeInterval, kMaxRoleChangeDelay / total_counts[name]);
    const int delayed_count = name.empty() ? 0 : std::max(0, ++started_counts[name] - kImmediateRoleChangeCount);
    actions_.spawn(run_action(*action, interval * delayed_count));
  }
  pacer_.count_transfers(view_.nodes);
  pacer_.replace_changes(std::move(changes));
}

// A scan may have replaced the view since the plan.
Task<> Reconciler::run_queued_action(PlannedAction action) {
  const auto queued = queued_volumes_.extract(action.volume);
  const auto volume = view_.volumes.find(action.volume);
  if (!queued || volume == view_.volumes.end() || volume->second.configuration.generation != queued.mapped()) co_return;
  if (volume->second.move && std::holds_alternative<SeedRequest>(action.request)) co_return;
  ++started_counts_[std::string(get_leaving_node(view_, action))];
  co_await run_action(std::move(action), 0s);
}

Task<> Reconciler::run_action(PlannedAction action, Duration delay) {
  VolumeView& volume = view_.volumes.at(action.volume);  // Valid until the first suspension.
  const std::string description =
      fmt::format("volume {}: {}", get_display_name(volume.configuration.properties), action.description);
  Attempts& attempts = attempts_[action.volume];
  attempts.generation = volume.configuration.generation;
  attempts.retry_time = get_time();
  ++attempts.count;
  ++attempts.running_count;
  auto* seed = std::get_if<SeedRequest>(&action.request);
  // A node whose return or resync has been ended retains the data, so placement would prefer it as the next
  // destination.
  const auto* verb = std::get_if<VerbRequest>(&action.request);
  const bool ends_displacement = verb != nullptr && verb->verb == Verb::end_displacement;
  const Member* displaced = return_wait_times_.contains(action.volume) ? find_displaced_member(volume) : nullptr;
  if (ends_displacement && displaced != nullptr) {
    overdue_return_times_[{volume.configuration.owner.name, displaced->name}] = get_time();
  } else if (volume.move && (ends_displacement || (action.preceding_abort && volume.move->resync_ms > 0))) {
    overdue_return_times_[{volume.configuration.owner.name, volume.move->plan.destination_name}] = get_time();
  }
  if (seed != nullptr) {
    seed->plan.id = draw_id<MoveId>();
    if (!action.preceding_abort) own_moves_.erase(action.volume);
    own_moves_.emplace(action.volume, seed->plan.id);
    attempts.unconfirmed_move = seed->plan;
    volume.move = MoveStatus{seed->plan};
  }
  const std::pair peers(volume.configuration.owner.name, get_joining_node(action));
  const bool is_last_resort = peer_failure_times_.contains(peers);
  if (delay > 0s) co_await sleep_for(delay);
  const Result<VolumeStatus> reply = co_await send_requests(transport_, action);
  --attempts.running_count;
  attempts.unconfirmed_move.reset();
  const bool is_peer_failure = !reply && reply.error().code == ErrorCode::unreachable && !peers.second.empty();
  if (is_peer_failure) peer_failure_times_[peers] = get_time();
  if (reply && !peers.second.empty()) election_.record_progress();
  has_outdated_queue_ |= !reply && !is_connection_failure(reply.error().code);
  attempts.peer_name = peers.second;
  attempts.cut_off_time =
      is_peer_failure && is_last_resort ? std::optional(attempts.cut_off_time.value_or(get_time())) : std::nullopt;
  attempts.last_error = reply ? "" : fmt::format("cannot {}: {}", action.description, reply.error().message);
  const Duration backoff = std::min<Duration>(kMaxBackoff, kMinBackoff * (1 << std::min(attempts.count - 1, 10U)));
  attempts.retry_time = get_time() + backoff;
  // A poll of the destination follows an accepted seed, unless a scan has replaced the view since.
  const auto current = view_.volumes.find(action.volume);
  if (seed == nullptr || !reply || current == view_.volumes.end() || !current->second.move || is_scanning_) {
    outdated_volumes_.insert(action.volume);
  }
  count_action(action, reply.has_value());
  log_message(options_.is_background ? LogLevel::info : LogLevel::debug, "{}: {}", description,
              reply ? "accepted" : reply.error().message);
}

Task<> Reconciler::wait_for_pass() {
  if (is_scan_requested_) co_return;
  std::uint64_t remaining_bytes = 0;
  for (const PendingVolume& pending : plan_.pending) {
    const VolumeView& volume = view_.volumes.at(pending.volume);
    remaining_bytes += volume.move
                           ? volume.allocated_bytes - std::min(volume.allocated_bytes, volume.move->copied_bytes)
                           : std::max(get_backfill_bytes(volume), pending.deferred_bytes.value_or(0));
  }
  for (const PlannedAction& action : plan_.actions) {
    if (std::holds_alternative<SeedRequest>(action.request) && queued_volumes_.contains(action.volume))
      remaining_bytes += view_.volumes.at(action.volume).allocated_bytes;
  }
  co_await sleep_for(options_.is_background
                         ? kBackgroundPassInterval
                         : pass_schedule_.choose_interval(get_time(), plan_.pending.size(), remaining_bytes));
}

}  // namespace fhv
