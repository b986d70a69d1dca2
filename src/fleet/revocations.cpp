#include "fleet/revocations.h"

#include "fleet/fleet_broadcast.h"

namespace fhv {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kRefreshTimeout = 300ms;
constexpr std::size_t kInformantCount = 5;
constexpr std::size_t kAwaitedAnswerCount = 2;  // One of them can have just returned from an outage.

}  // namespace

Task<RevocationReport> spread_revocations(Transport& transport, Revocations revocations) {
  RevocationReport report;
  const SyncFleetStateRequest request{.revocations = std::move(revocations)};
  for (const auto& [name, reply] :
       co_await broadcast_fleet_state(transport, list_entry_names(transport.list_nodes()), request)) {
    if (reply) {
      ++report.stored_count;
    } else {
      (reply.error().code == ErrorCode::unsupported ? report.outdated_names : report.unreachable_names).push_back(name);
    }
  }
  co_return report;
}

Task<const Revocations*> RevocationCache::fetch_revocations() {
  if (get_time() >= refresh_time_ + kRefreshInterval) {
    refresh_time_ = get_time();
    refreshed_ = {};
    std::vector<NodeEntry> nodes = transport_.list_nodes();
    const auto awaited_count = std::make_shared<std::size_t>(std::min(kAwaitedAnswerCount, nodes.size()));
    for (std::size_t index = 0; index < std::min(kInformantCount, nodes.size()); ++index) {
      std::swap(nodes[index], nodes[index + draw_random() % (nodes.size() - index)]);
      calls_.spawn(ask_node(nodes[index].name, awaited_count, refreshed_));
    }
  }
  const Future<Done> refreshed = refreshed_;
  co_await refreshed.wait_until(refresh_time_ + kRefreshTimeout);
  co_return &revocations_;
}

Task<> RevocationCache::ask_node(std::string name, std::shared_ptr<std::size_t> awaited_count, Future<Done> refreshed) {
  const auto reply =
      co_await transport_.call(name, SyncFleetStateRequest{.known_digest = compute_revocations_digest(revocations_)});
  if (reply && reply->revocations) add_revocations(*reply->revocations);
  if ((reply || reply.error().code == ErrorCode::unsupported) && --*awaited_count == 0) refreshed.set_value({});
}

}  // namespace fhv
