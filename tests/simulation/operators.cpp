#include "simulation/operators.h"

#include "fleet/intent.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "simulation/reconciler.h"
#include "simulation/sharded_bucket.h"
#include "simulation/sharding.h"

namespace fhv::simulation {
namespace {

constexpr CallOptions kVerbOptions{.timeout = 10s};

Verb get_verb(OperatorAction action) {
  switch (action) {
    case OperatorAction::abort:
      return Verb::abort;
    case OperatorAction::detach:
      return Verb::detach;
    case OperatorAction::attach:
      return Verb::attach;
    case OperatorAction::replace_witness:
      return Verb::replace_witness;
    case OperatorAction::failover:
      return Verb::failover;
    case OperatorAction::update:
      return Verb::update;
    default:
      return Verb::handoff;
  }
}

Task<> send_verb(Transport& transport, const Member& receiver, VerbRequest request) {
  request.target.node = receiver.id;
  log_message(LogLevel::debug, "{} sends verb {} for generation {} to {}", request.initiator,
              std::to_underlying(request.verb), request.target.generation, receiver.name);
  co_await transport.call(receiver.name, request, kVerbOptions);
}

}  // namespace

Operators::Operators(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report)
    : cluster_(cluster),
      random_(cluster.simulator),
      scenario_(scenario),
      oracle_(oracle),
      report_(report),
      callers_(scenario.operator_count) {}

void Operators::restart_operator(std::size_t index) {
  callers_[index] = cluster_.create_caller(fmt::format("r{}", index));
  callers_[index]->spawn(run_operator(*callers_[index]));
  if (scenario_.runs_reconciler && index < 2)
    callers_[index]->spawn(run_production_reconciler(callers_[index]->get_transport()));
}

void Operators::request_retirement(std::vector<NodeId> ids, std::string skipped_name) {
  callers_.front()->spawn(
      run_delayed_retirement(callers_.front()->get_transport(), std::move(ids), std::move(skipped_name)));
}

Task<> Operators::run_delayed_retirement(Transport& transport, std::vector<NodeId> ids, std::string skipped_name) {
  co_await sleep_for(random_.draw_duration(100ms, 60s));
  co_await retire_nodes(transport, std::move(ids), std::move(skipped_name));
  report_.increment_counter("retirements_during_faults");
}

const Configuration& Operators::draw_configuration() {
  const VolumeHistory* history = nullptr;
  while (history == nullptr || (!history->is_live() && random_.draw_chance(0.9))) {
    history = &random_.draw_element(oracle_.get_volumes()).second;
  }
  auto entry = history->configurations.rbegin();
  while (std::next(entry) != history->configurations.rend() && random_.draw_chance(0.1)) ++entry;
  return entry->second;
}

Task<> Operators::run_operator(SimulatedCaller& caller) {
  TaskScope actions;
  while (true) {
    co_await sleep_for(Duration(random_.draw_below(2 * scenario_.operator_count * scenario_.action_interval.count())));
    const auto action = static_cast<OperatorAction>(draw_weighted_index(random_, scenario_.action_weights));
    actions.spawn(run_action(caller.get_transport(), action, draw_configuration(),
                             fmt::format("{}{}", kUniqueInitiatorPrefix, ++action_count_)));
  }
}

Task<> Operators::run_action(Transport& transport, OperatorAction action, Configuration configuration,
                             std::string initiator) {
  const VolumeProperties& temporary = random_.draw_element(scenario_.temporary_volumes);
  switch (action) {
    case OperatorAction::move:
    case OperatorAction::manual_move:
    case OperatorAction::offline_move:
      co_return co_await run_move(transport, action, configuration, initiator);
    case OperatorAction::maintenance:
      co_return co_await run_intent(transport, &SetIntentRequest::is_in_maintenance);
    case OperatorAction::drain:
      co_return co_await run_intent(transport, &SetIntentRequest::is_draining);
    case OperatorAction::cordon:
      co_return co_await run_intent(transport, &SetIntentRequest::is_cordoned);
    case OperatorAction::rebalance:
      co_await await_with_timeout(rebalance_fleet(transport, {}, {}), 5s);
      co_return;
    case OperatorAction::scan:
      for (const FleetView view = co_await scan_fleet(transport, {.confirms_authority = true});
           const auto& [id, volume] : view.volumes) {
        if (volume.damage.contains("both serve")) report_.record_violation("ranges overlap: {}", volume.damage);
      }
      co_return;
    case OperatorAction::verify:
      if (scenario_.sweeps_buckets && is_sharded_bucket(configuration.properties))
        co_await sweep_bucket(transport, get_root_id(configuration), report_);
      if (const auto verified = co_await verify_volume(transport, configuration);
          verified && !verified->difference.empty() && !report_.counters.contains("disk_loss.corruption")) {
        report_.record_violation("verify finds a difference: {}", verified->difference);
      }
      co_return;
    case OperatorAction::create: {
      std::vector<Task<Status>> creations;
      for (std::size_t count = 1 + random_.draw_below(2); count > 0; --count) {
        const VolumeProperties& properties =
            random_.draw_chance(0.3) ? random_.draw_element(scenario_.volumes) : temporary;
        const VolumeSpec spec = random_.draw_chance(0.3) ? VolumeSpec{properties, draw_node_name(), draw_node_name()}
                                                         : VolumeSpec{properties};
        creations.push_back(create_volume(transport, spec, initiator));
      }
      co_await await_all(std::move(creations));
      co_return;
    }
    case OperatorAction::erase:
      co_await delete_volume(
          transport, temporary.name, "operator", {},
          may_split(temporary) && random_.draw_chance(0.5) ? DeletionMode::forced : DeletionMode::plain);
      co_return;
    case OperatorAction::update:
      if (may_have_shards(configuration.properties) && random_.draw_chance(0.7))
        co_return co_await grow_disk(transport, configuration.properties, report_);
      if (is_sharded_bucket(configuration.properties) && random_.draw_chance(0.7))
        co_return co_await grow_bucket(transport, configuration, report_);
      break;
    default:
      break;
  }
  VerbRequest request{.target = get_owner_target(configuration),
                      .verb = get_verb(action),
                      .properties = configuration.properties,
                      .initiator = initiator};
  if (action == OperatorAction::swap) request.node_name = configuration.mirror.name;
  if (action == OperatorAction::replace_witness) request.node_name = draw_node_name();
  if (action == OperatorAction::update) request.properties.iops_limit = random_.draw_chance(0.5) ? 0 : 100;
  const bool is_for_mirror = random_.draw_chance(action == OperatorAction::failover ? 0.5 : 0.05);
  co_await send_verb(transport, is_for_mirror ? configuration.mirror : configuration.owner, request);
}

Task<> Operators::run_move(Transport& transport, OperatorAction action, Configuration configuration,
                           std::string initiator) {
  const Member& source = random_.draw_chance(0.6) ? configuration.owner : configuration.mirror;
  MovePlan plan{.id = draw_id<MoveId>(),
                .source = source.id,
                .source_name = source.name,
                .new_witness_name = random_.draw_chance(0.1) ? draw_node_name() : "",
                .hands_off_when_ready = action != OperatorAction::manual_move,
                .is_offline = action == OperatorAction::offline_move,
                .makes_owner = random_.draw_chance(0.2),
                .initiator = "operator"};
  do {
    plan.destination_name = draw_node_name();
  } while (plan.destination_name == configuration.owner.name || plan.destination_name == configuration.mirror.name);
  log_message(LogLevel::debug, "{} seeds move {:x} of {} from {} to {}", initiator, plan.id.value,
              format_configuration(configuration), source.name, plan.destination_name);
  const SeedRequest seed{get_owner_target(configuration), plan, configuration.owner};
  const Result<VolumeStatus> seeded = co_await transport.call(configuration.owner.name, seed, kVerbOptions);
  if (action != OperatorAction::manual_move || (!seeded && !is_outcome_unknown(seeded.error().code))) co_return;
  for (int attempt = 0; attempt < 3; ++attempt) {
    co_await sleep_for(random_.draw_duration(1ms, 4 * scenario_.action_interval));
    const Configuration latest = oracle_.get_volumes().at(configuration.volume).get_latest();
    const Verb verb = random_.draw_chance(0.7) ? Verb::handoff : Verb::abort;
    co_await send_verb(transport, latest.owner, {get_owner_target(latest), verb, plan.id, {}, {}, initiator});
  }
}

Task<> Operators::run_intent(Transport& transport, std::optional<bool> SetIntentRequest::* intent) {
  const std::string& node_name = draw_node_name();
  for (const bool is_set : {true, false}) {
    SetIntentRequest request;
    request.*intent = is_set;
    log_message(LogLevel::debug, "sets an intent of {} to {}", node_name, is_set);
    while (!co_await transport.call(node_name, request)) co_await sleep_for(1s);
    co_await sleep_for(random_.draw_duration(10ms, scenario_.max_fault_duration));
  }
}

Task<Done> retire_nodes(Transport& transport, std::vector<NodeId> ids, std::string skipped_name) {
  Retirement retirement{.node_ids = ids, .survivors = transport.list_nodes()};
  std::erase_if(retirement.survivors, [&](const NodeEntry& entry) { return entry.name == skipped_name; });
  if (!skipped_name.empty()) retirement.vacant_names = {skipped_name};
  while (!require_answers(co_await set_intent(transport, retirement.survivors, {.banned_nodes = ids})))
    co_await sleep_for(1s);
  while (!co_await commit_retirement(transport, retirement)) co_await sleep_for(1s);
  log_message(LogLevel::info, "retired {} ids", ids.size());
  co_return Done{};
}

}  // namespace fhv::simulation
