#pragma once

#include "fleet/view.h"

namespace fhv {

// Precedes accept_volume_loss. Gives new, empty copies to each shard of volume `name` whose copies are both retired and
// whose witness answers, and waits until it reports its loss. The root is not such a shard.
Task<Status> restart_lost_shards(Transport& transport, std::string name, std::string initiator);

}  // namespace fhv
