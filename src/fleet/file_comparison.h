#pragma once

#include "rpc/transport.h"

namespace fhv {

// How one node's cluster directory compares with the caller's.
struct FileComparison {
  std::string node_name;
  std::optional<Error> error;  // Why the node did not answer. The flags are then false.
  bool has_other_inventory = false;
  bool has_other_credential = false;
};

// Asks every node of the inventory. Precondition: `transport` has the administrator's credential, as the nodes do.
Task<std::vector<FileComparison>> compare_cluster_files(Transport& transport);

}  // namespace fhv
