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

// Answered with the receiver's own file, or with no entry if that has the same names as the sender's.
struct ListNodesRequest {
  static constexpr std::uint16_t kMethod = 0x8001;
  struct Reply {
    std::vector<NodeEntry> nodes;
  };
  std::string names_digest;
};

// Serves these requests to every credential. `transport` must outlive `dispatcher`.
void add_directory_handler(Dispatcher& dispatcher, Transport& transport);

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
  std::vector<NodeEntry> list_supplied_nodes() const;

 private:
  struct CachedLookup {
    Lookup lookup;
    Instant expiry_time = Instant::min();
  };

  Task<> run_lookup(std::string name);
  Task<> compare_inventory(std::string informant, ListNodesRequest request);

  Transport& transport_;
  std::function<std::vector<std::string>()> list_informants_;
  std::map<std::string, CachedLookup> lookups_;
  Instant next_discovery_time_ = Instant::min();
  TaskScope scope_;
};

}  // namespace fhv
