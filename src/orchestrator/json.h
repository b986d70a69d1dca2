#pragma once

// The JSON documents that the command line and the HTTP API share. Scripts rely on their keys: only add to them.

#include <nlohmann/json_fwd.hpp>

#include "fleet/view.h"

namespace fhv {

struct DrainStatus;
struct FleetSummary;

using Json = nlohmann::ordered_json;

// Returns {"error", "message", "generation", "state"}. The last two are null unless a node attached its status.
Json format_error(const Error& error);

Json format_move(const MoveStatus& move);
// The figures of all shards together, and "shards" with those of each.
Json format_volume(const FleetView& view, const VolumeView& root);
// Returns the text of {"volumes", "unreachable"}. A tree of 100,000 volumes would cost as much time as the scan itself.
// Unless `tenant` is empty, it has only the volumes of that tenant.
std::string dump_scan(const FleetView& view, const std::string& tenant = {});
// Returns one line. Invalid UTF-8 is replaced with U+FFFD.
std::string dump_json(const Json& document);
// {"moves"}, each with the name of its volume. The move with most bytes left is first.
Json format_moves(const FleetView& view);
// {"nodes"}. The figures of an unreachable node are null.
Json format_nodes(const NodeTable& nodes);
// The figures of summarize_fleet, with at most 100 elements in each list of volumes and 10 of the fullest nodes.
Json format_status(const FleetView& view);
Json format_status(const FleetView& view, const FleetSummary& summary);
// With at most 100 of the blocked volumes.
Json format_drain(const DrainStatus& status);
// {"name", "history"}, oldest first.
Json format_history(const Configuration& configuration);
// One node's record of a volume, as the reply to a verb.
Json format_record(const VolumeStatus& status);

// "active", "slow", "cordoned", "draining", "drain_paused", "drained", "maintenance", "disk_hung" or "unreachable".
std::string_view get_node_state_name(const NodeView& node);

}  // namespace fhv
