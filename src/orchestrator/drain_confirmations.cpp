#include "orchestrator/drain_confirmations.h"

#include "fleet/scan.h"

namespace fhv {
namespace {

constexpr Duration kMaxRequestInterval = 10s;
constexpr Duration kRetryInterval = 5s;
// A successful check reads every archived record of the fleet. It is repeated for what no key shows: the inventories.
constexpr Duration kRefreshInterval = 1min;

}  // namespace

DrainConfirmations::Key DrainConfirmations::make_key(const FleetView& view, const ErasureRequest& request) {
  Key key{.request = request, .unresponsive_names = view.nodes.list_unreachable()};
  for (const NodeView& node : view.nodes) {
    if (node.status && node.status->intent.is_draining) key.draining_names.push_back(node.entry.name);
  }
  for (const auto& [id, volume] : view.volumes) {
    if (is_live(volume) &&
        (!volume.damage.empty() || volume.lost_mutation_count > 0 || volume.state == VolumeState::unknown))
      key.impaired_volumes.push_back(id);
  }
  return key;
}

Status DrainConfirmations::get_result(const FleetView& view, const ErasureRequest& request) {
  std::erase_if(entries_,
                [](const auto& entry) { return get_time() > entry.second.request_time + kMaxRequestInterval; });
  Entry& entry = entries_[make_key(view, request)];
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
    Status result = co_await check_erasable(transport_, view, key.request);
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) continue;
    entry->second.due_time = get_time() + (result ? kRefreshInterval : kRetryInterval);
    entry->second.result = std::move(result);
  }
}

}  // namespace fhv
