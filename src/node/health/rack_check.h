#pragma once

#include "node/volume_table.h"

namespace fhv {

// A silent node has often failed with its host or its rack. In a large fleet most pairs of nodes share one volume,
// whose first request would wait for a verdict of its own. So this has the other copies in that rack checked in
// advance.
class RackCheck {
 public:
  RackCheck(NodeContext& node, const VolumeTable& volumes) : node_(node), volumes_(volumes) {}

  void handle_silent_peer(const Member& peer);

 private:
  Task<> run_check(Member peer, Member witness);

  NodeContext& node_;
  const VolumeTable& volumes_;
  std::map<std::string, Instant> next_check_times_;  // By rack.
  TaskScope scope_;
};

}  // namespace fhv
