#include "node/health/rack_check.h"

#include <set>

#include "node/health/indirect_probe.h"
#include "protocol/echo_messages.h"

namespace fhv {
namespace {

constexpr Duration kCheckInterval = 10s;
constexpr Duration kReportInterval = 30s;
// A rack's first failovers have waiting clients, and further verdicts at one instant would add to their burst.
constexpr Duration kMaxCheckDelay = 4s;
// After this long the outage is probably a reboot. The rack's nodes will be busy when they return, so no volume should
// depend on them then.
constexpr Duration kIdleFailoverDelay = 12s;

}  // namespace

void RackCheck::add_handler(Dispatcher& dispatcher) {
  dispatcher.add_handler<CheckRackRequest>(
      Identity::Role::administrator,
      [this](CheckRackRequest request, const Identity&) { return handle_request(std::move(request.rack)); });
}

Task<Result<EmptyReply>> RackCheck::handle_request(std::string rack) {
  if (get_time() >= next_check_times_[rack]) check_rack(rack, node_.transport.list_nodes());
  co_return EmptyReply{};
}

void RackCheck::handle_silent_peer(const Member& peer) {
  const std::vector<NodeEntry> entries = node_.transport.list_nodes();
  const auto silent = std::ranges::find(entries, peer.name, &NodeEntry::name);
  if (silent == entries.end()) return;
  inform_keepers(silent->rack);
  if (get_time() >= next_check_times_[silent->rack]) check_rack(silent->rack, entries);
}

void RackCheck::check_rack(const std::string& rack, const std::vector<NodeEntry>& entries) {
  next_check_times_[rack] = get_time() + kCheckInterval;
  std::set<std::string_view> unchecked_names;
  for (const NodeEntry& entry : entries) {
    if (entry.rack == rack) unchecked_names.insert(entry.name);
  }
  for (const auto& [id, volume] : volumes_.get_volumes()) {
    if (volume->is_active_copy() && unchecked_names.erase(volume->get_other_copy().name) > 0)
      scope_.spawn(run_check(rack, volume->get_other_copy(), volume->get_configuration().witness));
  }
}

Task<> RackCheck::run_check(std::string rack, Member peer, Member witness) {
  co_await sleep_for(Duration(draw_random() % kMaxCheckDelay.count()));
  const Instant failover_time = get_time() + kIdleFailoverDelay;
  // A probe would cost a healthy peer a connection.
  if (!node_.monitor.is_silent(peer.id) && co_await is_echo_answered(node_.transport, peer.name)) co_return;
  if (!co_await node_.monitor.anticipate_verdict(peer, witness)) co_return;
  inform_keepers(rack);
  co_await sleep_until(failover_time);
  if (node_.monitor.is_silent(peer.id)) node_.monitor.suspect_peer(peer, witness, /*has_waiting_client=*/false);
}

void RackCheck::inform_keepers(const std::string& rack) {
  if (get_time() < next_report_times_[rack]) return;
  next_report_times_[rack] = get_time() + kReportInterval;
  for (const Member& keeper : node_.disk_check.list_responsive_keepers())
    std::ignore = node_.transport.start_request(keeper.name, CheckRackRequest{rack});
}

}  // namespace fhv
