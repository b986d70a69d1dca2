#pragma once

#include "naming/hint_holders.h"
#include "node/volume_table.h"
#include "protocol/hint_messages.h"

namespace fhv {

// Sends the location hints of this node's copies to their holders: after its start, after each generation that it owns,
// and every kHintRefreshInterval, which refills a restarted holder. Nothing waits for it.
class HintPublisher {
 public:
  HintPublisher(NodeContext& node, const VolumeTable& volumes);
  void handle_install(const Configuration& configuration);

 private:
  using Hints = std::map<VolumeId, LocationHint>;

  Task<> run_publications();
  void distribute_hints();
  Task<> send_hints(std::string holder_name);
  Duration draw_batching_delay() const;

  NodeContext& node_;
  const VolumeTable& volumes_;
  std::size_t node_count_;
  Hints changed_hints_;
  Instant publication_time_ = Instant::max();
  std::map<std::string, Hints> unsent_hints_;  // By holder, while send_hints runs.
  Signal changed_;
  TaskScope scope_;
};

}  // namespace fhv
