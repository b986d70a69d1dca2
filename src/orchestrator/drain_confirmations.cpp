#include "orchestrator/drain_confirmations.h"

#include "fleet/scan.h"

namespace fhv {
namespace {

constexpr Duration kMaxRequestInterval = 10s;
constexpr Duration kRetryInterval = 5s;
// A successful check reads every archived record of the fleet, and cordoned nodes gain nothing that it would find.
constexpr Duration kRefreshInterval = 5min;

}  // namespace

Status DrainConfirmations::get_result(const FleetView& view, const std::set<std::string>& node_names) {
  std::erase_if(entries_,
                [](const auto& entry) { return get_time() > entry.second.request_time + kMaxRequestInterval; });
  Entry& entry = entries_[{node_names, view.nodes.list_unreachable()}];
  entry.request_time = get_time();
  if (get_time() >= entry.due_time && checks_.is_empty()) checks_.spawn(run_due_checks());
  return entry.result;
}

Task<> DrainConfirmations::run_due_checks() {
  std::vector<Key> keys;
  for (const auto& [key, entry] : entries_) {
    if (get_time() >= entry.due_time) keys.push_back(key);
  }
  const FleetView view = co_await scan_fleet(transport_, {.proves_absence = true});
  for (const Key& key : keys) {
    Status result = co_await check_drain_end(transport_, view, key.first);
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) continue;
    entry->second.due_time = get_time() + (result ? kRefreshInterval : kRetryInterval);
    entry->second.result = std::move(result);
  }
}

}  // namespace fhv
