#pragma once

// A cluster whose processes all run on this machine. Besides cluster.toml and the credentials, its directory holds
// local.json (LocalSettings), data/<node>/, logs/<process>.log and run/<process>.pid.

#include <map>
#include <optional>

#include "cli/local/network.h"
#include "cli/local/process.h"
#include "io/descriptor.h"
#include "rpc/cluster.h"

namespace fhv {

inline constexpr std::string_view kOrchestratorName = "orchestrator";

struct LocalSettings {
  std::string id;                    // Random; part of the names of network namespaces.
  std::string loopback_host;         // Random in 127.0.0.0/8, so no other cluster takes a stopped node's port.
  std::uint64_t rack_count = 0;      // 0 is one rack per node.
  std::uint64_t link_rate = 0;       // Bits per second; 0 is unthrottled.
  std::uint64_t nodes_per_link = 1;  // Consecutive nodes of a rack share one address and one throttled link.
  std::uint32_t subnet_index = 0;
  std::map<std::string, std::uint64_t> link_rate_overrides;  // By the name of the link's first node.
  std::map<std::string, std::string> node_options;           // Passed to `node run`.
  std::map<std::string, std::string> orchestrator_options;   // Passed to `orchestrator run`.
};

struct LocalCluster {
  std::filesystem::path directory;
  LocalSettings settings;
  Inventory inventory;

  // True if `cluster up` created `directory`.
  static bool exists(const std::filesystem::path& directory);
  static Result<LocalCluster> load(const std::filesystem::path& directory);
  // Returns a cluster with no nodes. Writes nothing.
  static Result<LocalCluster> create(const std::filesystem::path& directory);
  Status save() const;

  // Extends the inventory to `node_count` nodes.
  Status add_nodes(std::size_t node_count);
  // Fails with `invalid_argument` for a name that is not in the inventory.
  Result<std::size_t> find_node_index(const std::string& name) const;
  // A link has the index of its first node.
  std::size_t get_link_index(std::size_t node_index) const;
  std::vector<std::string> list_process_names() const;
  Daemon get_daemon(const std::string& name) const;
  std::filesystem::path get_data_directory(const std::string& name) const { return directory / "data" / name; }
  // The network namespace of a node; empty if links are not throttled.
  std::string get_network_namespace(const std::string& name) const;
  ThrottledNetwork get_network() const { return {settings.id, settings.subnet_index}; }
  std::vector<Link> list_links() const;

  // Creates what is missing of the network, and starts those of `names` that are stopped, which it returns.
  Result<std::vector<std::string>> start_processes(const std::vector<std::string>& names);
  // Fails if a process exits first, or if none becomes ready for a minute.
  Status wait_until_serving(const std::vector<std::string>& names) const;
  // Makes every node choose its keepers among all nodes. Until then, an early one can depend on a single other node.
  Status wait_for_keepers() const;
  // Stops every process and removes the network.
  Status stop_all() const;

 private:
  Status prepare_network();
  ProgramCall get_program_call(const std::string& name) const;
};

}  // namespace fhv
