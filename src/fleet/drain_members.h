#pragma once

// Which nodes belong to a drain, including those that do not answer. Pure.

#include "fleet/view.h"

namespace fhv {

struct DrainMembers {
  // These gain no role: each has stored its own drain, or is unresponsive while other nodes store it.
  std::set<std::string> cordoned_names;
  // A drain covers these too, but they may not know of it.
  std::set<std::string> unconfirmed_names;

  bool contains(const std::string& name) const {
    return cordoned_names.contains(name) || unconfirmed_names.contains(name);
  }
};

// `last_seen_draining_names` had the intent of a drain when they last answered the caller. That counts for an
// unresponsive one, unless other nodes store a cancellation.
DrainMembers list_drain_members(const NodeTable& nodes, const std::set<std::string>& last_seen_draining_names);

// Returns the widest scope such that `node_names` has all listed nodes in that scope of each of its elements.
DrainScope get_drain_scope(const NodeTable& nodes, const std::set<std::string>& node_names);

}  // namespace fhv
