#pragma once

#include <map>
#include <set>

#include "rpc/transport.h"

namespace fhv {

// Lets one reconciler at a time start the role changes of a draining node, since several would send the same ones. A
// command precedes the orchestrators. Only efficiency depends on the result: without an answer, every reconciler acts.
class DrainElection {
 public:
  // `transport` must outlive the election.
  DrainElection(Transport& transport, bool is_command) : transport_(transport), is_command_(is_command) {}

  void set_draining_nodes(const std::set<std::string>& node_names);
  // A node has accepted a role change. Without that the bids soon end, so a reconciler that is cut off blocks no other.
  void record_progress() { progress_time_ = get_time(); }
  bool is_outbid(const std::string& node_name) const;

 private:
  struct Node {
    Instant outbid_until = Instant::min();
    TaskScope bids;
  };

  Task<> run_bids(std::string node_name, Node& node);

  Transport& transport_;
  const bool is_command_;
  std::uint64_t bid_ = 0;
  Instant progress_time_;
  std::map<std::string, Node> nodes_;
};

}  // namespace fhv
