#pragma once

#include "fleet/view.h"
#include "protocol/admin_messages.h"

namespace fhv {

// Nodes n0, n1, ... whose records a test sets directly. Node i is in rack r<i mod rack_count>. As a Transport it
// answers the queries of a scan and nothing else.
class FakeFleet final : public Transport {
 public:
  struct FakeNode {
    NodeEntry entry;
    NodeStatus status;
    bool is_unresponsive = false;
    std::map<VolumeId, VolumeStatus> records;
    std::size_t request_count = 0;
    std::function<void()> reply_observer;  // Called once, after the node's next reply is built.
  };

  FakeFleet(std::size_t node_count, std::size_t rack_count);

  // Adds a healthy volume at generation 1, with the members' node indexes.
  Configuration add_volume(std::size_t owner, std::size_t mirror, std::size_t witness,
                           std::uint64_t allocated_bytes = 0);
  // Stores `configuration` on its three members as healthy, and leaves other nodes' records as they are.
  void store_records(const Configuration& configuration, std::uint64_t allocated_bytes = 0);
  Configuration make_successor(Configuration configuration, std::size_t owner, std::size_t mirror,
                               std::size_t witness) const;
  VolumeStatus& get_record(std::size_t node_index, const Configuration& configuration) {
    return nodes.at(node_index).records.at(configuration.volume);
  }
  // Runs a scan on a scheduler of its own.
  FleetView scan();

  Future<Result<Bytes>> start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                   CallOptions options) override;
  void disconnect(const std::string&) override {}
  std::vector<NodeEntry> list_nodes() override;

  std::vector<FakeNode> nodes;

 private:
  FakeNode& get_node(const std::string& name) { return nodes.at(std::stoul(name.substr(1))); }

  std::uint64_t volume_count_ = 0;
};

}  // namespace fhv
