#pragma once

#include <functional>

#include "fleet/view.h"

namespace fhv {

struct RollingRestart {
  std::vector<NodeEntry> nodes;
  std::string process_name;  // Names this restart in the messages of those that wait for it.
  bool is_by_host = false;   // Otherwise only a rack that holds two members of a volume is restarted host by host.
  std::string version;       // Unless empty, nodes that have it are skipped, and the others must return with it.
  Duration timeout{};        // For each wait: for the lock, redundancy, a maintenance, a restart, and the roles.
  // Restarts the nodes, which are on one host. The hosts of a rack are restarted concurrently. Once the
  // task is cancelled, it must stop no node.
  std::function<Task<Status>(std::vector<NodeEntry>)> restart_host;
  std::function<void(const std::string& step)> report_step;
};

struct RestartProgress {
  std::vector<std::string> restarted_names;
  std::vector<std::string> unreachable_names;  // They are skipped, since no volume depends on them.
};

// Restarts one rack at a time, under maintenance, and begins each only while every volume is redundant. It waits for
// any other rolling restart to end. It stops at the first failure, which can leave one rack in maintenance; a
// later call begins with that.
Task<Status> restart_in_turn(Transport& transport, RollingRestart restart, RestartProgress& progress);

}  // namespace fhv
