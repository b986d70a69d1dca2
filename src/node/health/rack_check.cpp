#include "node/health/rack_check.h"

#include <set>

namespace fhv {
namespace {

constexpr Duration kCheckInterval = 30s;
// A rack's first failovers have waiting clients, and further verdicts at one instant would add to their burst.
constexpr Duration kMaxCheckDelay = 4s;
// After this long the outage is probably a reboot. The rack's nodes will be busy when they return, so no volume should
// depend on them then.
constexpr Duration kIdleFailoverDelay = 12s;

}  // namespace

void RackCheck::handle_silent_peer(const Member& peer) {
  const std::vector<NodeEntry> entries = node_.transport.list_nodes();
  const auto silent = std::ranges::find(entries, peer.name, &NodeEntry::name);
  if (silent == entries.end() || get_time() < next_check_times_[silent->rack]) return;
  next_check_times_[silent->rack] = get_time() + kCheckInterval;
  std::set<std::string_view> unchecked_names;
  for (const NodeEntry& entry : entries) {
    if (entry.rack == silent->rack) unchecked_names.insert(entry.name);
  }
  for (const auto& [id, volume] : volumes_.get_volumes()) {
    if (volume->is_active_copy() && unchecked_names.erase(volume->get_other_copy().name) > 0)
      scope_.spawn(run_check(volume->get_other_copy(), volume->get_configuration().witness));
  }
}

Task<> RackCheck::run_check(Member peer, Member witness) {
  co_await sleep_for(Duration(draw_random() % kMaxCheckDelay.count()));
  node_.monitor.anticipate_verdict(peer, witness);
  co_await sleep_for(kIdleFailoverDelay);
  if (node_.monitor.is_silent(peer.id)) node_.monitor.suspect_peer(peer, witness, /*has_waiting_client=*/false);
}

}  // namespace fhv
