#pragma once

#include "orchestrator/drain_control.h"

namespace fhv {

// An orchestrator's own view cannot prove that nodes can be erased. This checks that in the background, for as long as
// a dashboard asks, and caches the results. `transport` must outlive it.
class DrainConfirmations {
 public:
  explicit DrainConfirmations(Transport& transport) : transport_(transport) {}

  // Returns the last result of check_drain_end for `node_names`, on which no volume of `view` depends, or `busy` until
  // there is one. A result is discarded after a pause in the calls, or when other nodes are unresponsive in `view`.
  Status get_result(const FleetView& view, const std::set<std::string>& node_names);

 private:
  struct Entry {
    Status result = make_error(ErrorCode::busy, "the end of the drain is being checked");
    Instant request_time = get_time();
    Instant due_time = get_time();
  };
  // The names of the drained nodes, and of all unresponsive ones.
  using Key = std::pair<std::set<std::string>, std::vector<std::string>>;

  Task<> run_due_checks();

  Transport& transport_;
  std::map<Key, Entry> entries_;
  TaskScope checks_;
};

}  // namespace fhv
