#pragma once

#include "rpc/transport.h"

namespace fhv {

// How one node's cluster directory compares with the caller's.
struct FileComparison {
  std::string node_name;
  std::optional<Error> error;  // Why the node did not answer. Its files then count as equal.
  bool has_other_inventory = false;
  bool has_other_credential = false;
  std::string reload_error;         // Why it ignores a file on its disk, with which it would not start.
  bool is_reached_by_peer = false;  // It is running, despite `error`.
};

// Asks every node that any inventory lists. Precondition: `transport` has the administrator's credential, as the nodes
// do.
Task<std::vector<FileComparison>> compare_cluster_files(Transport& transport);

}  // namespace fhv
