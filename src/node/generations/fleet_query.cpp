#include "node/generations/fleet_query.h"

#include "base/log.h"
#include "placement/topology.h"
#include "protocol/client_messages.h"
#include "rpc/node_directory.h"

namespace fhv {
namespace {

constexpr CallOptions kQueryCall{.timeout = 2s};
// Each volume has a query of its own, so in a large fleet it reads only a random sample of the inventories.
constexpr std::size_t kInventorySampleSize = 16;

using Names = std::vector<std::string>;

class FleetQuery {
 public:
  FleetQuery(Volume& volume, std::set<std::string> answered_names)
      : volume_(volume), node_(volume.get_node()), answered_names_(std::move(answered_names)) {}

  // Resumes once only retired nodes are unresponsive, or `is_sufficient` accepts the unresponsive ones.
  Task<> query_until(std::function<bool(const Names&)> is_sufficient) {
    for (Backoff backoff(100ms, 10s);;) {
      const Names unresponsive_names = co_await query_all_nodes();
      const auto missing = std::ranges::find_if(unresponsive_names, [&](const std::string& name) {
        return std::ranges::count(node_.intent.vacant_names, name) == 0;
      });
      if (missing == unresponsive_names.end() || is_sufficient(unresponsive_names)) co_return;
      log_message(LogLevel::warning,
                  "volume '{}': {} unresponsive nodes may know a successor of generation {}, such as {}: start or "
                  "retire them, or update each cluster.toml that still lists removed nodes",
                  volume_.get_name(), unresponsive_names.size(), volume_.get_configuration().generation, *missing);
      co_await sleep_for(backoff.draw_delay());
    }
  }

  // A node that no inventory lists is a host of its own.
  std::size_t count_hosts(const Names& names) const {
    std::set<std::string> host_names;
    for (const std::string& name : names) {
      const auto found = host_by_node_.find(name);
      host_names.insert(found == host_by_node_.end() ? name : found->second);
    }
    return host_names.size();
  }

 private:
  // Yields the unresponsive nodes. An old disk often comes with an old cluster.toml, so it also asks those that only
  // the peers list.
  Task<Names> query_all_nodes() {
    const InventoryComparison comparison(node_.transport);
    std::set<std::string> known_names = answered_names_;
    host_by_node_.clear();
    const auto add_node = [&](const NodeEntry& entry) {
      host_by_node_.emplace(entry.name, get_host_name(entry));
      return known_names.insert(entry.name).second;
    };
    for (const NodeEntry& entry : node_.transport.list_nodes()) add_node(entry);
    for (Names names(known_names.begin(), known_names.end()); !names.empty();) {
      co_await query_records(names);
      for (const NodeEntry& entry : co_await fetch_differing_entries(comparison, std::exchange(names, {}))) {
        if (add_node(entry)) names.push_back(entry.name);
      }
    }
    Names unresponsive_names;
    std::ranges::set_difference(known_names, answered_names_, std::back_inserter(unresponsive_names));
    co_return unresponsive_names;
  }

  Task<> query_records(const Names& names) {
    const LocateRequest request{.volume = volume_.get_configuration().volume, .includes_history = true};
    std::vector<std::pair<std::string, Task<Result<VolumeStatus>>>> calls;
    for (const std::string& name : names) {
      if (!answered_names_.contains(name)) calls.emplace_back(name, node_.transport.call(name, request, kQueryCall));
    }
    for (auto& [name, call] : calls) {
      Result<VolumeStatus> status = co_await call;
      if (!status && status.error().code != ErrorCode::not_found) continue;
      // Another node can have taken over the address. Up to version 0.3.0, a `not_found` may not name its sender.
      const Result<VolumeStatus> sender = status ? status : decode<VolumeStatus>(status.error().detail);
      if (sender && (sender->node.name != name || node_.is_banned(sender->node.id))) continue;
      answered_names_.insert(name);
      if (status && status->configuration.generation > volume_.get_configuration().generation) {
        co_await volume_.learn(std::move(status->configuration));
      }
    }
  }

  // A node whose inventory cannot be read counts as unresponsive.
  Task<std::vector<NodeEntry>> fetch_differing_entries(const InventoryComparison& comparison, Names informants) {
    std::erase_if(informants,
                  [&](const std::string& name) { return !answered_names_.contains(name) || name == node_.self.name; });
    std::vector<Task<InventoryComparison::Entries>> calls;
    calls.reserve(kInventorySampleSize);
    for (std::size_t index = 0; index < std::min(kInventorySampleSize, informants.size()); ++index) {
      std::swap(informants[index], informants[index + draw_random() % (informants.size() - index)]);
      calls.push_back(comparison.fetch_differing_entries(informants[index], kQueryCall));
    }
    std::vector<NodeEntry> differing_entries;
    for (std::size_t index = 0; index < calls.size(); ++index) {
      InventoryComparison::Entries entries = co_await calls[index];
      if (entries) {
        std::ranges::move(*entries, std::back_inserter(differing_entries));
      } else {
        answered_names_.erase(informants[index]);
      }
    }
    co_return differing_entries;
  }

  Volume& volume_;
  NodeContext& node_;
  std::set<std::string> answered_names_;
  std::map<std::string, std::string> host_by_node_;  // This node's inventory takes precedence over those of its peers.
};

}  // namespace

Task<> query_fleet_for_successor(Volume& volume, std::set<std::string> answered_names,
                                 std::size_t initial_retired_count, std::size_t rolled_back_count) {
  // A later generation has records on three hosts, and each disk that revived this one may have lost one of them.
  const std::size_t max_unresponsive_host_count = rolled_back_count < 2 ? 1 : 0;
  FleetQuery query(volume, std::move(answered_names));
  // A retirement scans the fleet and informs this node first.
  co_await query.query_until([&](const Names& unresponsive_names) {
    return query.count_hosts(unresponsive_names) <= max_unresponsive_host_count ||
           volume.get_node().intent.retired_nodes.size() > initial_retired_count;
  });
}

Task<> search_for_successor(Volume& volume) {
  NodeContext& node = volume.get_node();
  const Configuration& configuration = volume.get_configuration();
  const LocateRequest request{.volume = configuration.volume, .includes_history = true};
  for (Backoff backoff(100ms, 10s);; co_await sleep_for(backoff.draw_delay())) {
    const std::optional<std::string> holder =
        co_await node.successor_search.find_holder(configuration.volume, configuration.generation);
    if (!holder) co_return;
    Result<VolumeStatus> status = co_await node.transport.call(*holder, request, kQueryCall);
    if (status && !node.is_banned(status->node.id) && status->configuration.generation > configuration.generation) {
      co_await volume.learn(std::move(status->configuration));
      co_return;  // That generation is of a forgotten branch.
    }
  }
}

Task<> confirm_last_member(Volume& volume) {
  FleetQuery query(volume, {volume.get_node().self.name});
  // The other members are retired, although a command of version 0.2.0 does not mark their names as vacant.
  co_await query.query_until([&configuration = volume.get_configuration()](const Names& unresponsive_names) {
    return std::ranges::all_of(unresponsive_names, [&](const std::string& name) {
      return has_copy_on(configuration, name) || name == configuration.witness.name;
    });
  });
}

}  // namespace fhv
