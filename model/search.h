#pragma once

#include <string>
#include <vector>

#include "options.h"
#include "state.h"

namespace fhv::model {

struct SearchResult {
  Violation violation = Violation::none;
  bool is_exhaustive = false;  // False after a violation, and if the table of visited states filled up.
  std::size_t state_count = 0;
  std::vector<std::string> trace;  // A shortest path to the violation.
};

// Visits every reachable state. States are identified by 64-bit fingerprints, so a collision can hide some.
SearchResult search_states(const Options& options);

}  // namespace fhv::model
