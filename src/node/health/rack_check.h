#pragma once

#include "node/volume_table.h"

namespace fhv {

// A silent node has often failed with its host or its rack. In a large fleet most pairs of nodes share one volume,
// whose first request would wait for a verdict of its own. So this has the other copies in that rack checked in
// advance. A node that finds one silent asks its keepers to do the same, so that also the nodes without a request for
// that rack learn of the outage. Only the suspicion spreads, and only through nodes that have a silent peer.
class RackCheck {
 public:
  RackCheck(NodeContext& node, const VolumeTable& volumes) : node_(node), volumes_(volumes) {}

  // This object must outlive `dispatcher`.
  void add_handler(Dispatcher& dispatcher);
  void handle_silent_peer(const Member& peer);

 private:
  Task<Result<EmptyReply>> handle_request(std::string rack);
  void check_rack(const std::string& rack, const std::vector<NodeEntry>& entries);
  Task<> run_check(std::string rack, Member peer, Member witness);
  void inform_keepers(const std::string& rack);

  NodeContext& node_;
  const VolumeTable& volumes_;
  std::map<std::string, Instant> next_check_times_;  // By rack, like the next.
  std::map<std::string, Instant> next_report_times_;
  TaskScope scope_;
};

}  // namespace fhv
