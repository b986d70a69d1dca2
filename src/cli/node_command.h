#pragma once

#include "cli/command.h"

namespace fhv {

// The options of `node run` that `cluster up` passes on to every node.
inline std::vector<Parameter> list_node_tuning_parameters() {
  return {
      {.name = "--capacity",
       .help = "The space that a node may use (default: all that its file system has free)",
       .type = ValueType::size},
      {.name = "--backfill-grace",
       .help = "How long a failed copy may take to return before its data is recopied (default 60s)",
       .type = ValueType::duration},
      {.name = "--scrub-period",
       .help = "The time for one background pass over all stored data; 0 disables it (default 7d)",
       .type = ValueType::duration},
  };
}

}  // namespace fhv
