#include "node/fleet_query.h"

#include "base/log.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

constexpr CallOptions kQueryCall{.timeout = 2s};
// A later generation has three records, and the disk that revived this one may have lost one of them.
constexpr std::size_t kMaxUnresponsiveNodeCount = 1;

}  // namespace

Task<> query_fleet_for_successor(Volume& volume, std::set<std::string> answered_names,
                                 std::size_t initial_retired_count) {
  NodeContext& node = volume.get_node();
  const LocateRequest request{.volume = volume.get_configuration().volume, .includes_history = true};
  for (Backoff backoff(100ms, 10s);;) {
    std::vector<std::pair<std::string, Task<Result<VolumeStatus>>>> calls;
    for (const NodeEntry& entry : node.transport.list_nodes()) {
      if (answered_names.contains(entry.name)) continue;
      calls.emplace_back(entry.name, node.transport.call(entry.name, request, kQueryCall));
    }
    std::size_t unresponsive_count = 0;
    for (auto& [name, call] : calls) {
      Result<VolumeStatus> status = co_await call;
      if (status ? node.is_banned(status->node.id) : status.error().code != ErrorCode::not_found) {
        ++unresponsive_count;
        continue;
      }
      answered_names.insert(name);
      if (status && status->configuration.generation > volume.get_configuration().generation) {
        co_await volume.learn(std::move(status->configuration));
      }
    }
    // A retirement scans the fleet and informs this node first, and the nodes that it retires can stay in the
    // inventory.
    if (unresponsive_count <= kMaxUnresponsiveNodeCount || node.intent.retired_nodes.size() > initial_retired_count)
      co_return;
    log_message(LogLevel::warning, "volume '{}': {} unresponsive nodes may know a successor of generation {}",
                volume.get_name(), unresponsive_count, volume.get_configuration().generation);
    co_await sleep_for(backoff.draw_delay());
  }
}

}  // namespace fhv
