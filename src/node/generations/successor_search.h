#pragma once

#include <map>

#include "protocol/admin_messages.h"

namespace fhv {

// Asks every node once for later generations, without waiting for unresponsive nodes to return (R13). Concurrent
// searches share their requests, so a restart of the whole fleet costs a few requests per pair of nodes.
class SuccessorSearch {
 public:
  SuccessorSearch(Transport& transport, std::function<bool(NodeId)> is_banned)
      : transport_(transport), is_banned_(std::move(is_banned)) {}

  // Yields the name of a node that is not banned and that stores a generation above `generation`.
  Task<std::optional<std::string>> find_holder(VolumeId volume, Generation generation);

 private:
  struct LatestRecord {
    Generation generation = 0;
    std::string node_name;
  };
  struct Round {
    std::map<VolumeId, LatestRecord> records;
    Future<Done> finished;
  };

  Task<> run_rounds();

  Transport& transport_;
  std::function<bool(NodeId)> is_banned_;
  std::shared_ptr<Round> next_round_;  // Null unless a search waits for a round to start.
  TaskScope scope_;
};

}  // namespace fhv
