#include "node/registry/usage_meter.h"

#include "node/generations/lost_tail.h"
#include "node/node_context.h"
#include "ownership/acceptor.h"
#include "replication/owner_pipeline.h"

namespace fhv {

UsageMeter::UsageMeter(EntryService& entries, NodeContext& node) : entries_(entries), node_(node.self.id) {
  node.install_observers.emplace_back([this](const Configuration& next) { count_inherited_mutations(next); });
  entries_.set_flush_function([this] { flush_usage(); });
  // The last ones may not have been copied. If this disk is old, the holders return later ones.
  for (const std::string& key : entries_.get_table().list_keys()) {
    if (key.starts_with(std::to_underlying(EntryType::usage)) && key == make_usage_key(get_usage_tenant(key), node_))
      entries_.queue_entry(key);
  }
}

UsageMeter::~UsageMeter() {
  flush_usage();
  entries_.set_flush_function({});
}

void UsageMeter::add_usage(const std::string& tenant, const UsageCounters& usage) {
  if (tenant.empty() || usage.get_version() == 0) return;
  pending_usage_[tenant] += usage;
  schedule_flush();
}

void UsageMeter::add_mutation(const Configuration& configuration, const std::shared_ptr<OwnerPipeline>& pipeline,
                              Sequence sequence, const UsageCounters& usage) {
  if (configuration.properties.tenant.empty() || usage.get_version() == 0) return;
  LoggedMutations& mutations = logged_mutations_[configuration.volume];
  if (mutations.generation != configuration.generation)
    mutations = {configuration.generation, configuration.properties.tenant, pipeline};
  mutations.usages.emplace_back(sequence, usage);
  // The request is cancelled if its connection closes.
  schedule_flush();
}

bool UsageMeter::count_mutations(LoggedMutations& mutations, Sequence through) {
  auto end = mutations.usages.begin();
  for (; end != mutations.usages.end() && end->first <= through; ++end) pending_usage_[mutations.tenant] += end->second;
  mutations.usages.erase(mutations.usages.begin(), end);
  return mutations.usages.empty();
}

bool UsageMeter::count_committed(LoggedMutations& mutations) {
  const std::shared_ptr<OwnerPipeline> pipeline = mutations.pipeline.lock();
  return pipeline && count_mutations(mutations, pipeline->get_committed_sequence());
}

void UsageMeter::count_committed_mutations(VolumeId volume) {
  const auto found = logged_mutations_.find(volume);
  if (found == logged_mutations_.end()) return;
  if (count_committed(found->second)) logged_mutations_.erase(found);
  schedule_flush();
}

void UsageMeter::count_inherited_mutations(const Configuration& successor) {
  const auto entry = logged_mutations_.extract(successor.volume);
  if (!entry) return;
  LoggedMutations& mutations = entry.mapped();
  count_committed(mutations);
  count_mutations(mutations, std::min(find_decided_sequence({.generation = mutations.generation}, successor),
                                      find_discard_limit(mutations.generation, successor)));
  schedule_flush();
}

void UsageMeter::schedule_flush() {
  if (scope_.is_empty()) scope_.spawn(run_delayed_flush());
}

Task<> UsageMeter::run_delayed_flush() {
  co_await sleep_for(kFlushInterval);
  flush_usage();
}

void UsageMeter::flush_usage() {
  for (auto entry = logged_mutations_.begin(); entry != logged_mutations_.end();)
    entry = count_committed(entry->second) ? logged_mutations_.erase(entry) : std::next(entry);
  for (auto& [tenant, usage] : std::exchange(pending_usage_, {})) {
    std::string key = make_usage_key(tenant, node_);
    if (const AdminEntry* stored = entries_.get_table().find_entry(key))
      usage += decode<UsageCounters>(stored->value).value_or(UsageCounters{});
    entries_.write_entry(
        {std::move(key), usage.get_version(), static_cast<EntryGroup>(node_.value >> 8), {}, encode(usage)});
  }
}

}  // namespace fhv
