#pragma once

// Copies of cluster.toml reach the machines at different times. A process that is sent to a node which its own copy
// lacks asks other nodes for that entry.

#include <map>

#include "rpc/transport.h"

namespace fhv {

// Answered from the receiver's own file only, so an entry is forgotten once no file has it. Fails with `not_found`.
struct FindNodeRequest {
  static constexpr std::uint16_t kMethod = 0x8000;  // Apart from the numbers of protocol/methods.h.
  using Reply = NodeEntry;
  std::string name;
};

// Answered with the receiver's own file, or with no entry if that has the sender's digest.
struct ListNodesRequest {
  static constexpr std::uint16_t kMethod = 0x8001;
  struct Reply {
    std::vector<NodeEntry> nodes;
  };
  std::string names_digest;  // Since version 0.4.0 it covers the hosts and the racks too.
};

// Serves these requests to every credential. `transport` must outlive `dispatcher`.
void add_directory_handler(Dispatcher& dispatcher, Transport& transport);

// Compares the inventory that `transport` has at construction with those of other nodes.
class InventoryComparison {
 public:
  using Entries = Result<std::vector<NodeEntry>>;
  explicit InventoryComparison(Transport& transport);

  // Yields the entries of `informant` that the inventory lacks, or has with another host or rack, and makes the former
  // callable. It sends the request before returning. This object must outlive the task.
  Task<Entries> fetch_differing_entries(const std::string& informant, CallOptions options = {}) const;

 private:
  Task<Entries> receive_entries(std::string informant, Task<Result<ListNodesRequest::Reply>> call) const;

  Transport& transport_;
  std::vector<NodeEntry> nodes_;  // Sorted by name.
  ListNodesRequest request_;
};

// Caches the entries that other nodes have supplied. `transport` must outlive it.
class NodeDirectory {
 public:
  using Lookup = Future<std::optional<NodeEntry>>;
  // `list_informants` returns the names of the nodes to ask.
  NodeDirectory(Transport& transport, std::function<std::vector<std::string>()> list_informants)
      : transport_(transport), list_informants_(std::move(list_informants)) {}

  // Callers share the result, so they read it with get_value instead of moving it out.
  Lookup look_up_node(const std::string& name);
  // As in Transport. The list can also have nodes that the inventory has gained since.
  void start_discovery();
  void supply_node(const NodeEntry& node, const std::string& informant);
  std::vector<NodeEntry> list_supplied_nodes() const;

 private:
  struct CachedLookup {
    Lookup lookup;
    Instant expiry_time = Instant::min();
  };

  Task<> run_lookup(std::string name);
  Task<> run_discovery();

  Transport& transport_;
  std::function<std::vector<std::string>()> list_informants_;
  std::map<std::string, CachedLookup> lookups_;
  Instant next_discovery_time_ = Instant::min();
  TaskScope scope_;
};

}  // namespace fhv
