#include "simulation/call_checker.h"

#include "replication/command.h"
#include "simulation/scenario.h"

namespace fhv::simulation {
namespace {

template <typename Request>
Request decode_request(const ReceivedCall& call) {
  return decode<Request>(call.body).value();
}

VolumeId get_volume(const ExchangeRequest& request) { return request.configuration.volume; }
VolumeId get_volume(const auto& request) { return request.target.volume; }

}  // namespace

CallChecker::CallChecker(SimulatedCluster& cluster, Oracle& oracle, Report& report)
    : cluster_(cluster), oracle_(oracle), report_(report) {
  cluster.network.set_call_observer([this](const ReceivedCall& call) { return observe_call(call); });
  oracle.mutation_listener = [this](VolumeId volume, const Mutation& mutation) { observe_mutation(volume, mutation); };
}

ReplyObserver CallChecker::observe_call(const ReceivedCall& call) {
  const SimulatedHost& host = cluster_.get_host(call.server_name);
  if (host.is_crashing()) return nullptr;
  ReplyObserver check;
  VolumeId volume;
  const auto observe_request =
      [&]<typename Request>(ReplyObserver (CallChecker::*observe)(const SimulatedHost&, const Request&)) {
        const auto request = decode_request<Request>(call);
        volume = get_volume(request);
        if (oracle_.is_observed(volume)) check = (this->*observe)(host, request);
      };
  switch (static_cast<Method>(call.method)) {
    case Method::io:
      observe_request(&CallChecker::observe_io);
      break;
    case Method::verb:
      observe_request(&CallChecker::observe_verb);
      break;
    case Method::scan:
      check = observe_scan(host);
      break;
    case Method::exchange:
      observe_request(&CallChecker::observe_exchange);
      break;
    case Method::start_generation: {
      const Configuration started = decode_request<StartGenerationRequest>(call).configuration;
      if (oracle_.is_observed(started.volume)) oracle_.extend_history(started.volume, started.start_sequence);
      break;
    }
    case Method::subscribe:
      check = observe_subscription(decode_request<SubscribeRequest>(call));
      break;
    case Method::forward:
      observe_request(&CallChecker::observe_forward);
      break;
    default:
      break;
  }
  if (!check && !is_log_enabled(LogLevel::debug)) return nullptr;
  return [this, &host, volume, check = std::move(check), client_name = call.client_name,
          method = call.method](const Result<Bytes>& reply) {
    if (!reply) log_message(LogLevel::debug, "method {} from {} fails: {}", method, client_name, reply.error().message);
    if (check && !host.is_crashing() && oracle_.is_observed(volume)) check(reply);
  };
}

CallChecker::Arrival CallChecker::capture_arrival(const SimulatedHost& host, const Target& target) {
  Arrival arrival{&host, target, cluster_.simulator.get_time()};
  const auto record = oracle_.find_record(host, target.volume);
  if (!record) return arrival;
  const VolumeHistory& history = oracle_.get_volumes().at(target.volume);
  arrival.is_current = record->configuration.generation == target.generation && host.get_member()->id == target.node;
  arrival.is_superseded = history.get_latest().generation > target.generation;
  arrival.is_detached =
      is_sealed(*record) || record->is_detached || history.detached_generations.contains(target.generation);
  return arrival;
}

ReplyObserver CallChecker::observe_io(const SimulatedHost& host, const IoRequest& request) {
  std::uint64_t& served_epoch = served_epochs_[{request.client, request.target.generation}];
  return [this, arrival = capture_arrival(host, request.target), id = request.request_id, epoch = request.client_epoch,
          is_fenced = request.client_epoch < served_epoch, &served_epoch](const Result<Bytes>& reply) {
    if (reply) served_epoch = std::max(served_epoch, epoch);
    const std::string& name = arrival.host->get_name();
    const Generation generation = arrival.target.generation;
    const bool is_refused = !reply && !is_outcome_unknown(reply.error().code);
    if (!arrival.is_current && !is_refused) {
      report_.record_violation("stale request absorbed: {} accepts I/O for generation {}", name, generation);
    } else if (is_fenced && !is_refused) {
      report_.record_violation("abandoned request absorbed: {} accepts client epoch {}", name, epoch);
    } else if (arrival.is_detached && (!is_refused || cluster_.simulator.get_time() != arrival.time)) {
      report_.record_violation("I/O while detached: {} does not refuse it at once at generation {}", name, generation);
    } else if (reply && id) {
      check_acknowledgement(arrival, *id);
    } else if (reply && arrival.is_superseded) {
      report_.record_violation("read from a superseded owner: {} at generation {}", name, generation);
    } else if (reply && cluster_.simulator.draw_chance(0.05)) {
      oracle_.check_content(*arrival.host, arrival.target.volume);
    }
  };
}

void CallChecker::observe_mutation(VolumeId volume, const Mutation& mutation) {
  for (const Operation& operation : mutation.operations) {
    if (operation.type != Operation::Type::put_key || !operation.key.starts_with(make_slot_key({}, 0).substr(0, 2)))
      continue;
    const std::uint64_t number = decode<SlotValue>(operation.data).value().number;
    if (request_sequences_.try_emplace({operation.key, number}, mutation.sequence).second) continue;
    report_.record_violation("request executed twice: sequence {} of {}", mutation.sequence,
                             format_configuration(oracle_.get_volumes().at(volume).get_latest()));
  }
}

// P1. A repeated request may be answered for a mutation that the generation started with.
void CallChecker::check_acknowledgement(const Arrival& arrival, const RequestId& id) {
  VolumeHistory& history = oracle_.get_volumes().at(arrival.target.volume);
  const Configuration& configuration = history.configurations.at(arrival.target.generation);
  // The durable holders of a mutation omit a node on which it survived a crash without a sync.
  oracle_.extend_history(configuration.volume, configuration.start_sequence);
  const auto executed = request_sequences_.find({make_slot_key(id.client, id.slot), id.number});
  if (executed == request_sequences_.end()) {
    report_.record_violation("acknowledged before commit: request {} under {}", id.number,
                             format_configuration(configuration));
    return;
  }
  const Sequence sequence = executed->second;
  const std::set<std::string>& holders = history.durable_holders[{sequence, history.mutation_hashes[sequence]}];
  for (const Member* copy : {&configuration.owner, &configuration.mirror}) {
    if (sequence <= configuration.start_sequence || holders.contains(copy->name)) continue;
    report_.record_violation("acknowledged before durable: sequence {} on {} under {}", sequence, copy->name,
                             format_configuration(configuration));
  }
  Sequence& acknowledged = history.acknowledged_sequences[configuration.generation];
  acknowledged = std::max(acknowledged, sequence);
  const auto successor = history.configurations.upper_bound(configuration.generation);
  if (successor != history.configurations.end() && !successor->second.is_deleted &&
      successor->second.start_sequence < sequence) {
    report_.record_violation("acknowledged write lost: {} omits sequence {}", format_configuration(successor->second),
                             sequence);
  }
}

// P2: a verb succeeds only at the current generation, and only once however often it is delivered.
ReplyObserver CallChecker::observe_verb(const SimulatedHost& host, const VerbRequest& request) {
  return [this, arrival = capture_arrival(host, request.target), request](const Result<Bytes>& reply) {
    if (!reply) return;
    const std::string& name = arrival.host->get_name();
    const Generation generation = request.target.generation;
    const bool names_no_move = request.verb == Verb::abort && !request.move;  // It applies to whichever is current.
    // One action can send a verb to several shards.
    const std::string sender_and_target = fmt::format("{} {} {}", request.initiator, name, request.target.volume.value);
    const bool is_repeat = !names_no_move && request.initiator.starts_with(kUniqueInitiatorPrefix) &&
                           !successful_verbs_.emplace(sender_and_target, request.verb).second;
    if (!arrival.is_current || is_repeat) {
      report_.record_violation("stale request absorbed: {} accepts verb {} of {} for generation {}", name,
                               std::to_underlying(request.verb), request.initiator, generation);
    }
    VolumeHistory& history = oracle_.get_volumes().at(request.target.volume);
    if (request.verb == Verb::abort && request.move) history.aborted_moves.insert(request.move);
    if (request.verb != Verb::detach) return;
    history.detached_generations.insert(generation);
    history.held_generations.insert(generation);
  };
}

ReplyObserver CallChecker::observe_subscription(const SubscribeRequest& request) {
  if (!request.move.plan.is_offline) return nullptr;
  return [this, request](const Result<Bytes>& reply) {
    if (!reply) return;
    VolumeHistory& history = oracle_.get_volumes().at(request.target.volume);
    history.offline_moves[request.target.generation] = {request.move.plan.id, request.destination.id};
  };
}

// P4, as a scan reports it.
ReplyObserver CallChecker::observe_scan(const SimulatedHost& host) {
  std::map<VolumeId, Generation> generations;
  for (const auto& [id, history] : oracle_.get_volumes()) {
    if (!history.is_unobserved) generations[id] = history.get_latest().generation;
  }
  return [this, &host, generations = std::move(generations)](const Result<Bytes>& reply) mutable {
    if (!reply) return;
    const ScanReply scan = decode<ScanReply>(*reply).value();
    for (const VolumeStatus& status : scan.volumes) {
      if (!status.is_authoritative || status.configuration.generation >= generations[status.configuration.volume])
        continue;
      report_.record_violation("superseded copy is authoritative: {} reports {}", host.get_name(),
                               format_configuration(status.configuration));
    }
  };
}

// A promise or a vote is on stable storage before any other node hears of it.
void CallChecker::check_durable_promise(const SimulatedHost& host, const ExchangeRequest& request) {
  const auto record = oracle_.find_durable_record(host, request.configuration.volume);
  const Generation generation = request.configuration.generation;
  if (record && record->configuration.generation > generation) return;
  // R13: a member whose old disk lacks a vote of a majority has adopted it from the other voter.
  const auto majority = majority_ballots_.find({request.configuration.volume, generation, host.get_member()->id});
  if (majority != majority_ballots_.end() && !(record && record->vote && record->vote->ballot >= majority->second)) {
    report_.record_violation("vote forgotten: round {} on {} for {}", majority->second.round, host.get_name(),
                             format_configuration(request.configuration));
  }
  if (record && record->configuration.generation == generation && record->promise >= request.ballot &&
      (request.action == Action::prepare || (record->vote && record->vote->ballot >= request.ballot))) {
    return;
  }
  report_.record_violation("vote not durable: round {} on {} for {}", request.ballot.round, host.get_name(),
                           format_configuration(request.configuration));
}

ReplyObserver CallChecker::observe_exchange(const SimulatedHost& host, const ExchangeRequest& request) {
  const VolumeId volume = request.configuration.volume;
  const Generation generation = request.configuration.generation;
  if (const auto declared = undeclared_ballots_.extract({volume, generation - 1, request.sender.boot})) {
    Ballot& ballot = majority_ballots_[{volume, generation - 1, request.sender.id}];
    ballot = std::max(ballot, declared.mapped());
  }
  if (request.action != Action::prepare && request.action != Action::accept) return nullptr;
  const SimulatedHost& sender = cluster_.get_host(request.sender.name);
  if (sender.get_member() == request.sender) check_durable_promise(sender, request);
  return [this, &host, &sender, request, volume, generation](const Result<Bytes>& reply) {
    if (!reply || !decode<ExchangeReply>(*reply).value().is_granted) return;
    check_durable_promise(host, request);
    if (request.action != Action::accept || sender.get_member() != request.sender) return;
    // R28: a confirmed copy skips the witness, so it can forget a vote with it until it has declared the result.
    const bool may_forget =
        request.receiver == request.configuration.witness.id && sender.node_options.max_keeper_count > 0;
    for (const NodeId voter : {request.sender.id, request.receiver}) {
      Ballot& ballot = may_forget && voter == request.sender.id
                           ? undeclared_ballots_[{volume, generation, request.sender.boot}]
                           : majority_ballots_[{volume, generation, voter}];
      ballot = std::max(ballot, request.ballot);
    }
  };
}

// The prepare step of a move. The generation never serves again (R4), and the destination must be durably complete.
ReplyObserver CallChecker::observe_forward(const SimulatedHost& host, const ForwardRequest& request) {
  if (!request.final_sequence) return nullptr;
  const VolumeId volume = request.target.volume;
  oracle_.get_volumes().at(volume).detached_generations.insert(request.target.generation);
  return [this, &host, volume, generation = request.target.generation, move = request.move,
          final_sequence = *request.final_sequence](const Result<Bytes>& reply) {
    const auto record = oracle_.find_record(host, volume);
    if (record && record->configuration.generation != generation) return;  // The owner has stopped waiting.
    if (!reply || !record->incoming_move || record->incoming_move->id != move) return;
    const CopyState& copy = host.get_durable_image().get_copy(volume).state;
    if (copy.get_last_sequence() < final_sequence || (!copy.gaps.empty() && copy.gaps.front().after < final_sequence)) {
      report_.record_violation("prepared without the data: {} lacks sequence {}", host.get_name(), final_sequence);
    }
    oracle_.check_content(host, volume);
  };
}

}  // namespace fhv::simulation
