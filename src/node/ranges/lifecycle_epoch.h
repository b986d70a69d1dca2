#pragma once

// A gateway of release 0.5 sends a range shard its lifecycle steps without the root's settings epoch, which the shard
// requires (R38). The shard's owner then reads that epoch for it.

#include "ownership/configuration.h"
#include "protocol/client_messages.h"
#include "rpc/transport.h"

namespace fhv::bucket {

bool is_lifecycle_step_without_epoch(const VolumeProperties& properties, const IoRequest& request);

// Yields the `command` of such a step with the epoch that the root of `shard` has now, which is after the step's
// sender_unix_ms. Fails if the root does not serve, or if its tenant is suspended. `transport` must outlive the task.
Task<Result<Bytes>> add_settings_epoch(Transport& transport, Configuration shard, Bytes command);

}  // namespace fhv::bucket
