#pragma once

// The document that the dashboard polls. Its size grows with the nodes, and not with the volumes.

#include "orchestrator/drain_confirmations.h"
#include "orchestrator/json.h"

namespace fhv {

// Pages count from 0. One beyond the end selects the last.
struct DashboardQuery {
  std::string
      search_text;  // Part of a volume's name or tenant in any letter case, or a member's or destination's name.
  std::string selected_name;  // The volume to describe in full.
  std::uint64_t volume_page = 0;
  std::uint64_t problem_page = 0;
  std::uint64_t move_page = 0;
  std::uint64_t shard_page = 0;  // Of the selected volume.
};

// A sharded volume is one row of each list.
Json format_dashboard(const FleetView& view, const DashboardQuery& query);
// The nodes of each rack that list_drain_members returns count as one drain.
Json format_dashboard_drains(const Reconciler& reconciler, DrainConfirmations& confirmations);
// The names of the nodes that were in maintenance when they last answered.
Json format_dashboard_maintenance(const Reconciler& reconciler);

}  // namespace fhv
