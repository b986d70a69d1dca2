#include "simulation/oracle.h"

#include <ranges>

#include "node/metadata.h"
#include "ownership/shards.h"
#include "simulation/sharding.h"
#include "store/snapshots.h"

namespace fhv::simulation {
namespace {

constexpr std::string_view kRecordKeyPrefix = "volume/";

std::string make_record_key(VolumeId volume) { return fmt::format("{}{:016x}", kRecordKeyPrefix, volume.value); }

std::optional<VolumeId> parse_record_key(const std::string& key) {
  if (!key.starts_with(kRecordKeyPrefix)) return std::nullopt;
  return VolumeId{std::stoull(key.substr(kRecordKeyPrefix.size()), nullptr, 16)};
}

std::size_t hash_mutation(const Mutation& mutation) { return std::hash<std::string_view>{}(encode(mutation).view()); }

// Independent of tombstones, and of how extents are split.
std::map<Address, std::string> flatten_content(const StampedContent& content, bool omits_reserved_keys) {
  std::map<Address, std::string> values;
  Address previous_end;
  for (const auto& [address, entry] : content.get_entries()) {
    const Operation& operation = entry.change.operation;
    if (is_tombstone(operation) || (omits_reserved_keys && is_reserved_key(operation.key))) continue;
    const bool continues_extent = !is_key_operation(operation) && address == previous_end;
    std::string& value = continues_extent ? values.rbegin()->second : values[address];
    value += operation.data.view();
    if (is_remote_extent(operation))
      value.append(operation.length, static_cast<char>(std::hash<std::string>{}(operation.key)));
    previous_end = get_end_address(operation);
  }
  return values;
}

// Unreadable bytes have no value, but must have the right stamp. Convergence requires their repair.
bool has_expected_content(const MemoryCopy& copy, Sequence snapshot, const StampedContent& expected) {
  const StampedContent stored = copy.flatten_layers(snapshot, {}, {Address::Space::end});
  StampedContent content = stored;
  for (const auto& [start, entry] : stored.get_entries()) {
    if (!entry.is_corrupt) continue;
    expected.visit_entries(start, get_end_address(entry.change.operation), [&](const auto& intact) {
      if (intact.change.sequence == entry.change.sequence) content.store_change(intact.change);
      return true;
    });
  }
  return flatten_content(content, snapshot != kHead) == flatten_content(expected, snapshot != kHead);
}

void record_mutation(VolumeHistory& history, const Mutation& mutation) {
  for (const Operation& operation : mutation.operations) history.content.store_change({mutation.sequence, operation});
  for (const Operation& operation : mutation.operations) {
    for (auto& [snapshot, content] : history.snapshots) {
      if (const Change change{mutation.sequence, operation}; get_version_stamp(change) <= snapshot)
        content.store_change(change);
    }
    if (!is_snapshot_set_operation(operation)) continue;
    const std::vector<Sequence> sequences = decode_snapshot_sequences(operation.data).value();
    history.snapshots[mutation.sequence] = history.content;
    std::erase_if(history.snapshots,
                  [&](const auto& entry) { return !std::ranges::binary_search(sequences, entry.first); });
  }
}

std::size_t count_machines(const SimulatedCluster& cluster, const Configuration& configuration) {
  std::set<std::string> machines;
  for (const NodeEntry& entry : cluster.network.get_inventory()) {
    if (has_copy_on(configuration, entry.name) || configuration.witness.name == entry.name)
      machines.insert(get_host_name(entry));
  }
  return machines.size();
}

// True if a superseded copy takes over from a retired one. It is then the last holder of the data, wherever it is.
bool is_last_holder(SimulatedCluster& cluster, const Configuration& previous, const Configuration& configuration) {
  const auto& metadata = cluster.get_host(configuration.mirror.name).get_image().metadata;
  const NodeId replaced = configuration.mirror.id == previous.mirror.id ? previous.owner.id : previous.mirror.id;
  return std::ranges::count(previous.backfill_sources, configuration.owner.id, &Member::id) > 0 &&
         metadata.contains("node") &&
         std::ranges::count(decode<NodeMetadata>(metadata.at("node")).value().intent.retired_nodes, replaced) > 0;
}

void check_machines(SimulatedCluster& cluster, const VolumeHistory& history, const Configuration& configuration,
                    Report& report) {
  const std::size_t machine_count = count_machines(cluster, configuration);
  if (machine_count == 3) return;
  const auto previous = history.configurations.find(configuration.generation - 1);
  const bool has_distinct_names =
      std::set{configuration.owner.name, configuration.mirror.name, configuration.witness.name}.size() == 3;
  if (has_distinct_names && configuration.generation > 1 && previous != history.configurations.end() &&
      (count_machines(cluster, previous->second) <= machine_count ||
       is_last_holder(cluster, previous->second, configuration))) {
    return;
  }
  report.record_violation("members share a machine: {}", format_configuration(configuration));
}

}  // namespace

bool VolumeHistory::is_discarded(Sequence sequence) const {
  return std::ranges::any_of(get_latest().discarded_ranges, [&](const DiscardedRange& range) {
    return range.after < sequence && sequence <= range.through;
  });
}

class Oracle::HostObserver final : public StoreObserver {
 public:
  HostObserver(Oracle& oracle, SimulatedHost& host) : oracle_(oracle), host_(host) { host.store_observer = this; }

  void observe_metadata(const std::string& key) override {
    if (const std::optional<VolumeId> volume = parse_record_key(key)) oracle_.observe_record(host_, *volume);
  }
  void observe_apply(VolumeId volume, const Mutation& mutation) override {
    oracle_.observe_apply(host_, volume, mutation);
  }
  void observe_drop(VolumeId volume) override { oracle_.check_drop(host_, volume); }
  void observe_durable_metadata(const std::string& key) override {
    if (const std::optional<VolumeId> volume = parse_record_key(key)) oracle_.observe_durable_copy(host_, *volume);
  }
  void observe_durable_copy(VolumeId volume) override { oracle_.observe_durable_copy(host_, volume); }

 private:
  Oracle& oracle_;
  SimulatedHost& host_;
};

Oracle::Oracle(SimulatedCluster& cluster, Report& report) : cluster_(cluster), report_(report) {
  for (SimulatedHost& host : cluster.hosts) observers_.push_back(std::make_unique<HostObserver>(*this, host));
}

Oracle::~Oracle() = default;

std::shared_ptr<const Record> Oracle::decode_record(const StoreImage& image, VolumeId volume) {
  const auto stored = image.metadata.find(make_record_key(volume));
  if (stored == image.metadata.end()) return nullptr;
  auto& [bytes, record] = decoded_records_[{&image, volume}];
  if (bytes.data() != stored->second.data()) {
    bytes = stored->second;
    record = std::make_shared<Record>(decode<Record>(bytes).value());
  }
  return record;
}

std::shared_ptr<const Record> Oracle::find_record(const SimulatedHost& host, VolumeId volume) {
  return decode_record(host.get_image(), volume);
}

std::shared_ptr<const Record> Oracle::find_durable_record(const SimulatedHost& host, VolumeId volume) {
  return decode_record(host.get_durable_image(), volume);
}

std::size_t Oracle::count_deletion_records(VolumeId volume) {
  return std::ranges::count_if(cluster_.hosts, [&](const SimulatedHost& host) {
    const auto record = find_durable_record(host, volume);
    return record && record->configuration.is_deleted;
  });
}

bool Oracle::lists_exempt_pair(const Configuration& configuration) const {
  return !exempt_pair_.empty() && std::ranges::all_of(exempt_pair_, [&](const std::string& name) {
    return has_copy_on(configuration, name) || configuration.witness.name == name;
  });
}

void Oracle::exempt_volumes_of_pair(std::vector<std::string> names) {
  exempt_pair_ = std::move(names);
  for (auto& [id, history] : volumes_) history.is_unobserved = lists_exempt_pair(history.get_latest());
}

bool Oracle::is_live_outside_exempt_pair(VolumeId volume) {
  bool is_activated = false;
  for (const SimulatedHost& host : cluster_.hosts) {
    const auto record = find_record(host, volume);
    if (!record || std::ranges::count(exempt_pair_, host.get_name()) != 0) continue;
    if (record->configuration.is_deleted) return false;
    is_activated |= record->configuration.generation > 0;
  }
  return is_activated;
}

void Oracle::observe_record(SimulatedHost& host, VolumeId volume) {
  if (!is_observed(volume)) return;
  const auto record = find_record(host, volume);
  if (is_log_enabled(LogLevel::debug)) {
    const CopyState& copy = host.get_image().get_copy(volume).state;
    log_message(LogLevel::debug, "record {} promise {} vote [{}]{}{}, applied {}+{} gaps {}",
                format_configuration(record->configuration), record->promise.round,
                record->vote ? format_configuration(record->vote->successor) : "",
                record->is_detached ? " detached" : "",
                record->incoming_move ? fmt::format(" incoming {:x}", record->incoming_move->id.value) : "",
                copy.applied, copy.tail.size(), copy.gaps.size());
  }
  // A clone's history starts with the content that its owner has when it votes for the activation.
  if (record->configuration.generation == 0 && record->vote && record->configuration.owner == host.get_member() &&
      volumes_[volume].last_sequence == 0) {
    volumes_[volume].content = host.get_image().get_copy(volume).content;
    volumes_[volume].last_sequence = host.get_image().get_copy(volume).state.applied;
    // So does that of an imported volume, which has a snapshot of that content.
    for (const Sequence sequence : host.get_image().get_copy(volume).state.snapshots.sequences)
      volumes_[volume].snapshots[sequence] = volumes_[volume].content;
  }
  if (record->vote && record->vote->successor.is_deleted) {
    std::vector<Configuration>& votes = volumes_[volume].deletion_votes[host.get_name()];
    if (std::ranges::count(votes, record->vote->successor) == 0) votes.push_back(record->vote->successor);
  }
  observe_configuration(volumes_[volume], record->configuration);
  check_authority(volume);
  volumes_[volume].is_unobserved = lists_exempt_pair(volumes_[volume].get_latest());
  if (record_listener) record_listener(host, volume);
}

// Returns the deletion with the generation and time of `restated` if two hosts have voted for it, or else nullptr.
const Configuration* VolumeHistory::find_chosen_deletion(const Configuration& restated) const {
  const Configuration* first_vote = nullptr;
  for (const auto& [host_name, votes] : deletion_votes) {
    for (const Configuration& vote : votes) {
      if (vote.generation != restated.generation || vote.history.back().unix_ms != restated.history.back().unix_ms)
        continue;
      if (first_vote != nullptr && *first_vote == vote) return first_vote;
      if (first_vote == nullptr) first_vote = &vote;
    }
  }
  return nullptr;
}

void Oracle::observe_configuration(VolumeHistory& history, const Configuration& configuration) {
  // A node that restates a deletion from its position file has only its generation and time, and must invent none.
  const bool is_restated_deletion =
      configuration.is_deleted && configuration.history.back().initiator == "position file";
  // The node can have crashed before it saved the original in its record.
  if (is_restated_deletion && !history.configurations.contains(configuration.generation)) {
    if (const Configuration* chosen = history.find_chosen_deletion(configuration))
      observe_configuration(history, *chosen);
  }
  const auto [known, is_new] = history.configurations.try_emplace(configuration.generation, configuration);
  const bool is_known = is_restated_deletion
                            ? !is_new && known->second.is_deleted &&
                                  known->second.history.back().unix_ms == configuration.history.back().unix_ms
                            : known->second == configuration;
  if (!is_known) {
    report_.record_violation("two successors: {} and {}", format_configuration(known->second),
                             format_configuration(configuration));
  }
  if (!is_new || configuration.generation == 0) return;
  report_.increment_counter(fmt::format("generation.{}", get_cause_name(configuration.history.back().cause)));
  check_shard_map(*this, configuration, report_);
  if (configuration.is_deleted) return;
  check_machines(cluster_, history, configuration, report_);
  for (const auto& [generation, sequence] : history.acknowledged_sequences) {
    if (generation >= configuration.generation || sequence <= configuration.start_sequence) continue;
    report_.record_violation("acknowledged write lost: {} omits sequence {}", format_configuration(configuration),
                             sequence);
  }
  check_detachment(history, configuration);
  if (history.aborted_moves.contains(configuration.history.back().move))
    report_.record_violation("aborted move commits: {}", format_configuration(configuration));
  for (const auto& [generation, sequence] : history.acknowledged_sequences) {
    if (history.is_discarded(sequence) && !history.is_loss_accepted)
      report_.record_violation("acknowledged write discarded: {} omits sequence {}",
                               format_configuration(configuration), sequence);
  }
  if (configuration.generation == 1 && !has_parent(configuration.properties)) check_name(configuration);
  const auto previous = history.configurations.find(configuration.generation - 1);
  if (previous != history.configurations.end() && configuration.owner == previous->second.mirror &&
      std::ranges::count(configuration.discarded_ranges, configuration.generation, &DiscardedRange::generation) > 0)
    report_.increment_counter("discards_by_mirror");
  if (previous != history.configurations.end() &&
      std::ranges::count(previous->second.backfill_sources, configuration.owner.id, &Member::id) != 0 &&
      !configuration.history.back().move) {
    report_.increment_counter("base_merges");
  }
}

void Oracle::check_detachment(VolumeHistory& history, const Configuration& configuration) {
  const bool was_held = history.held_generations.contains(configuration.generation - 1);
  if (configuration.is_detached) {
    if (was_held || !configuration.detaching_move) history.held_generations.insert(configuration.generation);
    return;
  }
  const Cause cause = configuration.history.back().cause;
  if (cause == Cause::attach || cause == Cause::move || cause == Cause::swap) return;
  if (was_held) report_.record_violation("attached without a verb: {}", format_configuration(configuration));
  const auto previous = history.configurations.find(configuration.generation - 1);
  if (previous == history.configurations.end() || !previous->second.is_detached) return;
  for (const auto& move : {previous->second.detaching_move, history.offline_moves[previous->first]}) {
    if (move && std::ranges::count(configuration.ended_moves, move->id) == 0 &&
        !is_copy(find_role(configuration, move->destination))) {
      report_.record_violation("attached during an offline move: {}", format_configuration(configuration));
    }
  }
}

void Oracle::check_name(const Configuration& configuration) {
  for (const auto& [id, other] : volumes_) {
    if (id == configuration.volume || !other.is_live() || has_parent(other.get_latest().properties)) continue;
    if (other.get_latest().properties.name != configuration.properties.name) continue;
    report_.record_violation("name owned twice: {} and {}", format_configuration(other.get_latest()),
                             format_configuration(configuration));
  }
}

bool Oracle::is_unsealed_in_listed_boot(const Member& member, const Configuration& configuration) {
  const SimulatedHost& host = cluster_.get_host(member.name);
  const auto record = find_record(host, configuration.volume);
  return record && record->configuration.generation == configuration.generation && !is_sealed(*record) &&
         host.get_member() == member;
}

// The definition of R15. Only a record change can make a copy authoritative.
void Oracle::check_authority(VolumeId volume) {
  std::set<Generation> generations;
  for (const SimulatedHost& host : cluster_.hosts) {
    const auto record = find_record(host, volume);
    if (!record || record->configuration.owner.name != host.get_name()) continue;
    const Configuration& configuration = record->configuration;
    if (is_unsealed_in_listed_boot(configuration.owner, configuration) &&
        is_unsealed_in_listed_boot(configuration.mirror, configuration)) {
      generations.insert(configuration.generation);
    }
  }
  const Configuration& latest = volumes_[volume].get_latest();
  if (!generations.empty() && *generations.begin() != latest.generation) {
    report_.record_violation("superseded copy is authoritative: generation {} beside {}", *generations.begin(),
                             format_configuration(latest));
  }
}

void Oracle::observe_apply(const SimulatedHost& host, VolumeId volume, const Mutation& mutation) {
  if (!is_observed(volume)) return;
  VolumeHistory& history = volumes_[volume];
  const Sequence sequence = mutation.sequence;
  const std::size_t hash = hash_mutation(mutation);
  // A node that has not learned of a discard can still apply its tail. It drops that copy when it learns.
  if (history.is_discarded(sequence) || history.may_branch) return;
  const auto undecided = history.undecided_mutations.find(sequence);
  const bool is_known = sequence <= history.last_sequence;
  if (is_known ? history.mutation_hashes[sequence] != hash
               : undecided != history.undecided_mutations.end() && hash_mutation(undecided->second) != hash) {
    report_.record_violation("histories diverge: {} applies sequence {} of {} beside {} others", host.get_name(),
                             sequence, format_configuration(history.get_latest()), history.last_sequence);
  }
  if (is_known) return;
  history.undecided_mutations.emplace(sequence, mutation);
  if (history.durable_holders[{sequence, hash}].size() >= 2) extend_history(volume, sequence);
}

void Oracle::extend_history(VolumeId volume, Sequence through) {
  VolumeHistory& history = volumes_[volume];
  while (!history.undecided_mutations.empty() && history.undecided_mutations.begin()->first <= through) {
    const Mutation mutation =
        std::move(history.undecided_mutations.extract(history.undecided_mutations.begin()).mapped());
    if (history.is_discarded(mutation.sequence)) continue;
    history.mutation_hashes.erase(history.mutation_hashes.lower_bound(mutation.sequence),
                                  history.mutation_hashes.end());
    history.mutation_hashes[history.last_sequence = mutation.sequence] = hash_mutation(mutation);
    record_mutation(history, mutation);
    if (mutation_listener) mutation_listener(volume, mutation);
  }
}

void Oracle::observe_durable_copy(const SimulatedHost& host, VolumeId volume) {
  if (!is_observed(volume)) return;
  const auto record = find_durable_record(host, volume);
  if (!record) return;
  VolumeHistory& history = volumes_[volume];
  const CopyState& copy = host.get_durable_image().get_copy(volume).state;
  if (!copy.tail.empty()) {
    history.durable_holders[{copy.get_last_sequence(), hash_mutation(copy.tail.back())}].insert(host.get_name());
  }
  const Configuration& configuration = record->configuration;
  if (!copy.gaps.empty() && copy.gaps.back().after > 0 &&
      history.resynchronizations.emplace(host.get_name(), copy.gaps.back().through).second) {
    report_.increment_counter("resynchronizations");
  }
  if (copy.gaps.empty() && copy.get_last_sequence() >= configuration.start_sequence &&
      (configuration.owner.name == host.get_name() || configuration.mirror.name == host.get_name())) {
    history.complete_copies[configuration.generation].insert(host.get_name());
  }
}

// R6: while a node is listed as a backfill source, its data stays until both copies have been complete.
void Oracle::check_drop(const SimulatedHost& host, VolumeId volume) {
  if (!is_observed(volume) || !volumes_.contains(volume)) return;  // A quarantined copy has an id of its own.
  VolumeHistory& history = volumes_[volume];
  const std::optional<Member> member = host.get_member();
  if (!member || host.get_image().get_copy(volume).state.get_last_sequence() == 0 || !history.is_live() ||
      history.is_loss_accepted || history.may_branch)
    return;
  report_.increment_counter("dropped_copies");
  for (auto entry = history.configurations.rbegin(); entry != history.configurations.rend(); ++entry) {
    const auto& [generation, configuration] = *entry;
    const bool was_copy = is_copy(find_role(configuration, member->id));
    if (!was_copy && history.complete_copies[generation].size() == 2) return;
    if (!was_copy) continue;
    // A copy that missed deletions which can no longer be listed starts again from nothing.
    const bool is_outdated = std::ranges::any_of(cluster_.hosts, [&](const SimulatedHost& other) {
      const CopyState& copy = host.get_image().get_copy(volume).state;
      const Sequence horizon = other.get_image().get_copy(volume).state.tombstone_horizon;
      return copy.get_last_sequence() < horizon ||
             std::ranges::any_of(copy.gaps, [&](const Gap& gap) { return gap.after < horizon; });
    });
    if (is_outdated || !history.complete_copies[generation].contains(host.get_name())) continue;
    // A node drops the data of a deleted volume just before it stores the record that says so.
    cluster_.simulator.schedule({}, [this, &host, &history, generation] {
      if (!history.is_live()) return;
      report_.record_violation("copy deleted early: {} drops its copy of generation {} under {}", host.get_name(),
                               generation, format_configuration(history.get_latest()));
    });
    return;
  }
}

void Oracle::check_content(const SimulatedHost& host, VolumeId volume) {
  const VolumeHistory& history = volumes_[volume];
  const MemoryCopy& copy = host.get_image().get_copy(volume);
  if (history.is_loss_accepted || !copy.state.gaps.empty() || copy.state.applied != history.last_sequence) return;
  report_.increment_counter("compared_copies");
  if (!history.snapshots.empty()) report_.increment_counter("snapshots.compared", history.snapshots.size());
  const auto is_equal = [&](const auto& entry) { return has_expected_content(copy, entry.first, entry.second); };
  if (!std::ranges::equal(copy.state.snapshots.sequences, history.snapshots | std::views::keys) ||
      !std::ranges::all_of(history.snapshots, is_equal)) {
    report_.record_violation("wrong snapshot: the copy on {} differs from the history of {} at sequence {}",
                             host.get_name(), format_configuration(history.get_latest()), copy.state.applied);
  }
  if (has_expected_content(copy, kHead, history.content)) return;
  report_.record_violation("wrong content: the copy on {} differs from the history of {} at sequence {}",
                           host.get_name(), format_configuration(history.get_latest()), copy.state.applied);
}

std::string format_configuration(const Configuration& configuration) {
  std::string text = fmt::format("{}/{:03x} g{} {} {} {} start {}", get_display_name(configuration.properties),
                                 configuration.volume.value >> 52, configuration.generation, configuration.owner.name,
                                 configuration.mirror.name, configuration.witness.name, configuration.start_sequence);
  if (!configuration.history.empty()) text += fmt::format(" ({})", get_cause_name(configuration.history.back().cause));
  for (const Member& source : configuration.backfill_sources) text += " source " + source.name;
  return text + (configuration.is_detached ? " detached" : "") + (configuration.is_deleted ? " deleted" : "");
}

}  // namespace fhv::simulation
