#include "node/fleet_query.h"

#include "base/log.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

constexpr CallOptions kQueryCall{.timeout = 2s};
constexpr std::size_t kMaxSilentNodeCount = 2;

}  // namespace

Task<> query_fleet_for_successor(Volume& volume) {
  NodeContext& node = volume.get_node();
  const LocateRequest request{.volume = volume.get_configuration().volume, .includes_history = true};
  std::set<std::string> answered_names{node.self.name};
  for (Backoff backoff(100ms, 10s);;) {
    std::vector<std::pair<std::string, Task<Result<VolumeStatus>>>> calls;
    for (const NodeEntry& entry : node.transport.list_nodes()) {
      if (answered_names.contains(entry.name)) continue;
      calls.emplace_back(entry.name, node.transport.call(entry.name, request, kQueryCall));
    }
    std::size_t silent_count = 0;
    for (auto& [name, call] : calls) {
      Result<VolumeStatus> status = co_await call;
      if (status ? node.is_banned(status->node.id) : status.error().code != ErrorCode::not_found) {
        ++silent_count;
        continue;
      }
      answered_names.insert(name);
      if (status && status->configuration.generation > volume.get_configuration().generation) {
        co_await volume.learn(std::move(status->configuration));
      }
    }
    // Retired nodes can remain in the inventory, which does not list ids.
    if (silent_count <= kMaxSilentNodeCount + node.intent.retired_nodes.size()) co_return;
    log_message(LogLevel::warning, "volume '{}': {} silent nodes may know a successor of generation {}",
                volume.get_name(), silent_count, volume.get_configuration().generation);
    co_await sleep_for(backoff.draw_delay());
  }
}

}  // namespace fhv
