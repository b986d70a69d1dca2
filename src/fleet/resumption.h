#pragma once

// Resumes the volumes whose restarted members wait for a node that has not returned (R33). Unlike a retirement, it bans
// nothing, so that node can still return with its data.

#include "fleet/view.h"

namespace fhv {

struct WaitingVolume {
  VolumeId id;
  std::string name;
  std::string missing_name;  // Of the member that it waits for.
  std::string obstacle;      // Why it does not resume; empty if it does.
};

// Yields the volumes that wait for one of `node_names`, those with an obstacle first. Unless `is_dry_run`, the caller
// asserts that no other machine was reverted, and the volumes without an obstacle have resumed. Fails with
// `wrong_state` if all those nodes answer, and no volume waits for a former disk of one.
Task<Result<std::vector<WaitingVolume>>> resume_without_nodes(Transport& transport, std::set<std::string> node_names,
                                                              bool is_dry_run);

}  // namespace fhv
