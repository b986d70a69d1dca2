#pragma once

// Relates the roots and the shards in a FleetView, where each shard is a volume of its own. Pure.

#include <set>

#include "fleet/view.h"
#include "ownership/shards.h"
#include "protocol/admin_messages.h"

namespace fhv {

// Returns the shards of `root` by index, starting with `root`. An element is null if no node reported that shard.
std::vector<const VolumeView*> list_shards(const FleetView& view, const VolumeView& root);

// The adoption is pending while `view` lacks the root, since a silent root proves nothing.
Adoption find_adoption(const FleetView& view, const Configuration& shard);

// Returns the roots of live shards, and the shards of live roots, that `view` lacks.
std::vector<VolumeId> list_missing_relatives(const FleetView& view);

// Returns the verb that a live shard needs from its owner, if any: the deletion of an orphan, or an update to its share
// of the root's limits. If its creator has abandoned it before `unix_ms`, the verb is for the root instead, and
// changes nothing but the generation, which makes the shard an orphan.
std::optional<VerbRequest> find_shard_correction(const FleetView& view, const VolumeView& shard, std::uint64_t unix_ms);

// Returns the names of the volumes with a shard that needs a correction.
std::set<std::string> list_uncorrected_names(const FleetView& view, std::uint64_t unix_ms);

}  // namespace fhv
