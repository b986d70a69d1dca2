#include "node/fleet_query.h"

#include "base/log.h"
#include "placement/topology.h"
#include "protocol/client_messages.h"
#include "rpc/node_directory.h"

namespace fhv {
namespace {

constexpr CallOptions kQueryCall{.timeout = 2s};
// A later generation has records on three hosts, and the disk that revived this one may have lost one of them.
constexpr std::size_t kMaxUnresponsiveHostCount = 1;
// Each volume has a query of its own, so in a large fleet it reads only a random sample of the inventories.
constexpr std::size_t kInventorySampleSize = 16;

using Names = std::vector<std::string>;

// A node that the inventory lacks is a host of its own.
std::size_t count_hosts(Transport& transport, const Names& names) {
  const Topology topology(transport.list_nodes());
  std::set<std::size_t> host_indexes;
  std::size_t unlisted_count = 0;
  for (const std::string& name : names) {
    if (const std::optional<Location> location = topology.find_location(name)) {
      host_indexes.insert(location->host_index);
    } else {
      ++unlisted_count;
    }
  }
  return host_indexes.size() + unlisted_count;
}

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
      log_message(
          LogLevel::warning,
          "volume '{}': {} unresponsive nodes may know a successor of generation {}, such as {}: start or retire them",
          volume_.get_name(), unresponsive_names.size(), volume_.get_configuration().generation, *missing);
      co_await sleep_for(backoff.draw_delay());
    }
  }

 private:
  // Yields the unresponsive nodes. An old disk often comes with an old cluster.toml, so it also asks those that only
  // the peers list.
  Task<Names> query_all_nodes() {
    const InventoryComparison comparison(node_.transport);
    std::set<std::string> known_names = answered_names_;
    for (NodeEntry& entry : node_.transport.list_nodes()) known_names.insert(std::move(entry.name));
    for (Names names(known_names.begin(), known_names.end()); !names.empty();) {
      co_await query_records(names);
      for (std::string& name : co_await fetch_unlisted_names(comparison, std::exchange(names, {}))) {
        if (known_names.insert(name).second) names.push_back(std::move(name));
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
  Task<Names> fetch_unlisted_names(const InventoryComparison& comparison, Names informants) {
    std::erase_if(informants,
                  [&](const std::string& name) { return !answered_names_.contains(name) || name == node_.self.name; });
    std::vector<Task<InventoryComparison::Entries>> calls;
    calls.reserve(kInventorySampleSize);
    for (std::size_t index = 0; index < std::min(kInventorySampleSize, informants.size()); ++index) {
      std::swap(informants[index], informants[index + draw_random() % (informants.size() - index)]);
      calls.push_back(comparison.fetch_differing_entries(informants[index], kQueryCall));
    }
    Names names;
    for (std::size_t index = 0; index < calls.size(); ++index) {
      InventoryComparison::Entries entries = co_await calls[index];
      if (entries) {
        std::ranges::transform(*entries, std::back_inserter(names), &NodeEntry::name);
      } else {
        answered_names_.erase(informants[index]);
      }
    }
    co_return names;
  }

  Volume& volume_;
  NodeContext& node_;
  std::set<std::string> answered_names_;
};

}  // namespace

Task<> query_fleet_for_successor(Volume& volume, std::set<std::string> answered_names,
                                 std::size_t initial_retired_count) {
  FleetQuery query(volume, std::move(answered_names));
  // A retirement scans the fleet and informs this node first.
  co_await query.query_until([&](const Names& unresponsive_names) {
    return count_hosts(volume.get_node().transport, unresponsive_names) <= kMaxUnresponsiveHostCount ||
           volume.get_node().intent.retired_nodes.size() > initial_retired_count;
  });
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
