#include "node/generations/recorder.h"

#include "base/log.h"
#include "ownership/recorder.h"
#include "placement/topology.h"
#include "protocol/peer_drain.h"

namespace fhv {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr Duration kWitnessDelay = 100ms;  // The witness of a healthy move answers sooner, so no other node is asked.
constexpr Duration kKeeperDelay = 200ms;   // The same after a failover, for a keeper.
// A late answer is as good as that of a further recorder, and costs a congested fleet nothing more.
constexpr Duration kRecordTimeout = 10s;
constexpr Duration kFirstRetryDelay = 500ms;
constexpr Duration kOptionalRecordTimeout = 500ms;
constexpr Duration kRelayDelay = 1s;
constexpr std::size_t kInitialBatchSize = 2;  // Each recorder keeps its record for good.
constexpr std::size_t kMaxBatchSize = 16;

struct Candidates {
  std::vector<std::string> names;  // Other than the witness, on neither copy's host, and best first.
  bool is_witness_eligible = true;
  bool survives_witness_failure = false;  // Some candidate is not retired, drained or in the witness's failure domain.
};

// An operator may switch a drained node off. A node with a new disk knows of a retirement only from the table.
bool is_drained(const NodeContext& node, const std::string& name) {
  const PeerDrain* drain = node.disk_check.get_drains().find_drain(name);
  return node.disk_check.is_drained(name) || (drain != nullptr && drain->state == PeerDrain::State::vacated);
}

// The replaced copy, which has become the witness, has usually just failed, and its rack may have too. The copies'
// racks would be retired with them.
Candidates list_candidates(const NodeContext& node, const Configuration& configuration) {
  std::vector<NodeEntry> entries = node.transport.list_nodes();
  const Topology topology(entries);
  // The registrars count too, so that an outdated inventory does not make the recorder optional.
  for (const Member& registrar : node.registrar.get_record().chosen.registrars) {
    if (!topology.find_location(registrar.name) && !has_copy_on(configuration, registrar.name))
      entries.push_back({.name = registrar.name});
  }
  const auto get_copy_proximity = [&](std::string_view name) {
    return std::max(topology.get_proximity(name, configuration.owner.name),
                    topology.get_proximity(name, configuration.mirror.name));
  };
  const std::string& witness_name = configuration.witness.name;

  Candidates candidates{.is_witness_eligible = get_copy_proximity(witness_name) != Proximity::same_host};
  // The order depends on the volume only, so that its generations reuse their recorders.
  std::vector<std::tuple<bool, bool, std::size_t, std::string_view>> ranks;
  for (const NodeEntry& entry : entries) {
    const Proximity copy_proximity = get_copy_proximity(entry.name);
    if (entry.name == witness_name || copy_proximity == Proximity::same_host) continue;
    const bool fails_with_witness = topology.is_same_failure_domain(entry.name, witness_name);
    const bool may_be_down = fails_with_witness || std::ranges::count(node.intent.vacant_names, entry.name) > 0 ||
                             is_drained(node, entry.name);
    candidates.survives_witness_failure |= !may_be_down;
    ranks.emplace_back(may_be_down, copy_proximity == Proximity::same_rack,
                       std::hash<std::string>{}(entry.name) ^ configuration.volume.value, entry.name);
  }
  std::ranges::sort(ranks);
  for (const auto& rank : ranks) candidates.names.emplace_back(std::get<std::string_view>(rank));
  return candidates;
}

// Returns a keeper in none of the members' racks. Its id is known and its connection is open, so it costs one call.
std::optional<Member> choose_keeper(const NodeContext& node, const Configuration& configuration) {
  std::vector<Member> keepers = node.disk_check.list_responsive_keepers();
  std::ranges::sort(keepers, {}, [&](const Member& keeper) { return keeper.id.value ^ configuration.volume.value; });
  const std::vector<NodeEntry> entries = node.transport.list_nodes();
  for (const Member& keeper : keepers) {
    const Topology topology(entries, configuration, {keeper.name});
    const auto is_apart = [&](const Member* member) {
      return topology.get_proximity(keeper.name, member->name) == Proximity::different_racks;
    };
    if (topology.find_location(keeper.name) && !is_drained(node, keeper.name) &&
        std::ranges::all_of(std::array{&configuration.owner, &configuration.mirror, &configuration.witness}, is_apart))
      return keeper;
  }
  return std::nullopt;
}

Task<> request_record(Volume& volume, Member recorder, Future<Done> recorded) {
  VolumeExchange& peers = volume.get_peers();
  if (co_await peers.exchange(recorder, peers.make_exchange(recorder, Action::notify), kRecordTimeout))
    recorded.set_value({});
}

Task<> request_record_by_name(Volume& volume, std::string name, Future<Done> recorded) {
  const std::optional<Member> recorder = co_await volume.get_node().probe_node(std::move(name), kRecordTimeout);
  if (recorder) co_await request_record(volume, *recorder, recorded);
}

// An owner that reaches only its new mirror is not failed over, since that mirror finds it responsive.
Task<> request_record_through_mirror(Volume& volume, std::string name, Future<Done> recorded) {
  NodeContext& node = volume.get_node();
  const RelayRecordRequest request{std::move(name), volume.get_configuration()};
  const Member& mirror = request.configuration.mirror;
  Result<ExchangeReply> reply = co_await node.transport.call(mirror.name, request);
  if (!reply || !node.check_peer(mirror) || !node.check_peer(reply->node)) co_return;
  if (reply->later_configuration) co_return co_await volume.learn(std::move(*reply->later_configuration));
  recorded.set_value({});
}

}  // namespace

Task<> record_generation(Volume& volume) {
  const Configuration& configuration = volume.get_configuration();
  if (!needs_recorder(configuration)) co_return;
  NodeContext& node = volume.get_node();
  const Instant start_time = get_time();
  const Future<Done> recorded;
  TaskScope requests;
  const bool is_witness_suspected = configuration.history.back().cause == Cause::failover;
  if (const std::optional<Member> keeper = is_witness_suspected ? choose_keeper(node, configuration) : std::nullopt) {
    requests.spawn(request_record(volume, *keeper, recorded));
    if (co_await recorded.wait_for(kKeeperDelay)) co_return;
  }
  std::size_t request_count = 0;
  bool has_warned = false;
  for (Backoff backoff(kFirstRetryDelay, kProbeTimeout); volume.is_active_copy();) {
    // A retired node continues no generation.
    if (node.is_retired(configuration.witness.id)) co_return;
    const Candidates candidates = list_candidates(node, configuration);
    const bool is_optional = !candidates.survives_witness_failure;
    if (is_optional && (candidates.names.empty() || get_time() >= start_time + kOptionalRecordTimeout)) co_return;
    if (candidates.is_witness_eligible) requests.spawn(request_record(volume, configuration.witness, recorded));
    if (request_count == 0 && !is_witness_suspected && co_await recorded.wait_for(kWitnessDelay)) co_return;

    const bool needs_relay = get_time() >= start_time + kRelayDelay;
    if (needs_relay && candidates.is_witness_eligible)
      requests.spawn(request_record_through_mirror(volume, configuration.witness.name, recorded));
    const std::size_t batch_size = std::clamp(request_count, kInitialBatchSize, kMaxBatchSize);
    for (std::size_t index = 0; index < std::min(batch_size, candidates.names.size()); ++index) {
      const std::string& name = candidates.names[request_count++ % candidates.names.size()];
      requests.spawn(request_record_by_name(volume, name, recorded));
      if (needs_relay) requests.spawn(request_record_through_mirror(volume, name, recorded));
    }
    const Instant optional_deadline = is_optional ? start_time + kOptionalRecordTimeout : Instant::max();
    if (co_await recorded.wait_until(std::min(get_time() + backoff.draw_delay(), optional_deadline))) co_return;
    if (get_time() > start_time + kProbeTimeout && !std::exchange(has_warned, true)) {
      log_message(LogLevel::warning,
                  "volume '{}': generation {} waits for a third host to answer, or for {} to be retired",
                  volume.get_name(), configuration.generation, configuration.witness.name);
    }
  }
}

}  // namespace fhv
