#include "node/registry/usage_meter.h"

namespace fhv {

UsageMeter::UsageMeter(EntryService& entries, NodeId node) : entries_(entries), node_(node) {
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
  if (scope_.is_empty()) scope_.spawn(run_delayed_flush());
}

Task<> UsageMeter::run_delayed_flush() {
  co_await sleep_for(kFlushInterval);
  flush_usage();
}

void UsageMeter::flush_usage() {
  for (auto& [tenant, usage] : std::exchange(pending_usage_, {})) {
    std::string key = make_usage_key(tenant, node_);
    if (const AdminEntry* stored = entries_.get_table().find_entry(key))
      usage += decode<UsageCounters>(stored->value).value_or(UsageCounters{});
    entries_.write_entry(
        {std::move(key), usage.get_version(), static_cast<EntryGroup>(node_.value >> 8), {}, encode(usage)});
  }
}

}  // namespace fhv
