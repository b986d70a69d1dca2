#include "node/recorder.h"

#include <set>

#include "base/log.h"
#include "ownership/recorder.h"

namespace fhv {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr Duration kWitnessDelay = 100ms;  // The witness of a healthy move answers sooner, so no other node is asked.
constexpr Duration kOptionalRecordTimeout = 500ms;
constexpr std::size_t kInitialBatchSize = 2;  // Each recorder keeps its record for good.
constexpr std::size_t kMaxBatchSize = 16;

struct Candidates {
  std::vector<std::string> names;  // Other than the witness, on neither copy's host, and best first.
  bool is_witness_eligible = true;
  bool survives_witness_failure = false;  // Some candidate is neither retired nor in the witness's failure domain.
};

// The replaced copy, which has become the witness, has usually just failed, and its rack may have too. The copies'
// racks would be retired with them.
Candidates list_candidates(const std::vector<NodeEntry>& entries, const Configuration& configuration,
                           const NodeIntent& intent) {
  const auto find_entry = [&](const Member& member) {
    const auto entry = std::ranges::find(entries, member.name, &NodeEntry::name);
    return entry == entries.end() ? NodeEntry{.name = member.name, .host = member.name} : *entry;
  };
  const NodeEntry owner = find_entry(configuration.owner);
  const NodeEntry mirror = find_entry(configuration.mirror);
  const NodeEntry witness = find_entry(configuration.witness);
  const std::set<std::string> copy_hosts{get_host_name(owner), get_host_name(mirror)};
  const std::string witness_host = get_host_name(witness);
  std::set<std::string_view> racks;
  for (const NodeEntry& entry : entries) racks.insert(entry.rack);

  Candidates candidates{.is_witness_eligible = !copy_hosts.contains(witness_host)};
  // The order depends on the volume only, so that its generations reuse their recorders.
  std::vector<std::tuple<bool, bool, std::size_t, std::string_view>> ranks;
  for (const NodeEntry& entry : entries) {
    const std::string host = get_host_name(entry);
    if (entry.name == witness.name || copy_hosts.contains(host)) continue;
    const bool fails_with_witness = host == witness_host || (racks.size() >= 3 && entry.rack == witness.rack);
    const bool may_be_down = fails_with_witness || std::ranges::count(intent.vacant_names, entry.name) > 0;
    candidates.survives_witness_failure |= !may_be_down;
    ranks.emplace_back(may_be_down, entry.rack == owner.rack || entry.rack == mirror.rack,
                       std::hash<std::string>{}(entry.name) ^ configuration.volume.value, entry.name);
  }
  std::ranges::sort(ranks);
  for (const auto& rank : ranks) candidates.names.emplace_back(std::get<std::string_view>(rank));
  return candidates;
}

Task<> request_record(Volume& volume, Member recorder, Future<Done> recorded) {
  if (co_await volume.get_peers().notify_peer(recorder)) recorded.set_value({});
}

Task<> request_record_by_name(Volume& volume, std::string name, Future<Done> recorded) {
  const Result<ProbeReply> probe =
      co_await volume.get_node().transport.call(name, ProbeRequest{}, {.timeout = kProbeTimeout});
  if (probe && probe->node.name == name) co_await request_record(volume, probe->node, recorded);
}

}  // namespace

Task<> record_generation(Volume& volume) {
  const Configuration& configuration = volume.get_configuration();
  if (!needs_recorder(configuration)) co_return;
  NodeContext& node = volume.get_node();
  const Instant start_time = get_time();
  const Future<Done> recorded;
  TaskScope requests;
  std::size_t request_count = 0;
  bool has_warned = false;
  for (Backoff backoff(2 * kWitnessDelay, kProbeTimeout); volume.is_active_copy();) {
    // A retired node continues no generation.
    if (node.is_retired(configuration.witness.id)) co_return;
    const Candidates candidates = list_candidates(node.transport.list_nodes(), configuration, node.intent);
    const bool is_optional = !candidates.survives_witness_failure;
    if (is_optional && (candidates.names.empty() || get_time() >= start_time + kOptionalRecordTimeout)) co_return;
    if (candidates.is_witness_eligible) requests.spawn(request_record(volume, configuration.witness, recorded));
    const bool is_witness_suspected = configuration.history.back().cause == Cause::failover;
    if (request_count == 0 && !is_witness_suspected && co_await recorded.wait_for(kWitnessDelay)) co_return;

    const std::size_t batch_size = std::clamp(request_count, kInitialBatchSize, kMaxBatchSize);
    for (std::size_t index = 0; index < std::min(batch_size, candidates.names.size()); ++index) {
      const std::string& name = candidates.names[request_count++ % candidates.names.size()];
      requests.spawn(request_record_by_name(volume, name, recorded));
    }
    if (co_await recorded.wait_for(backoff.draw_delay())) co_return;
    if (get_time() > start_time + kProbeTimeout && !std::exchange(has_warned, true)) {
      log_message(LogLevel::warning,
                  "volume '{}': generation {} waits for a third host to answer, or for {} to be retired",
                  volume.get_name(), configuration.generation, configuration.witness.name);
    }
  }
}

}  // namespace fhv
