#pragma once

#include <set>

#include "protocol/status.h"
#include "rpc/transport.h"

namespace fhv {

// Obtains the bans that a node has missed because it is new, has an old disk, or is the one that was retired (R21).
class BanFetcher {
 public:
  // `on_status` gets the status of each node that answers, and is never called from a task of the caller.
  using StatusHandler = std::function<void(const NodeStatus&)>;
  BanFetcher(Transport& transport, StatusHandler on_status) : transport_(transport), on_status_(std::move(on_status)) {}

  // Asks a few random nodes other than `own_name`. Call it once.
  void start(const std::string& own_name) { scope_.spawn(run_initial_fetch(own_name)); }
  // Ready once more of those have answered than a volume has voters, or the rest have timed out.
  const Future<Done>& get_initial_fetch() const { return initial_fetch_; }
  // Has no effect while a request to `node_name` is in progress.
  void fetch_from(const std::string& node_name);

 private:
  Task<> run_initial_fetch(std::string own_name);
  Task<> run_fetch(std::string node_name);

  Transport& transport_;
  StatusHandler on_status_;
  Future<Done> initial_fetch_;
  std::size_t answer_count_ = 0;
  std::set<std::string> pending_names_;
  TaskScope scope_;
};

}  // namespace fhv
