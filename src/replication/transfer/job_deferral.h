#pragma once

#include <list>

#include "io/scheduler.h"

namespace fhv {

struct TransferJob;

// Jobs start by class, with those that catch up first, and then in order of arrival. None waits for jobs of a lower
// priority, and one that is a large part of the node's work does not wait at all, since it would end last. `jobs`
// includes `job`.
bool may_run_job(const TransferJob& job, const std::list<TransferJob*>& jobs);

// True if the running jobs keep the link busy for seconds without `job`, a drain's move that has not started.
// The planner can then give it to a host that has run out of moves, and no byte is copied twice. `jobs` includes `job`.
bool should_hold_job(const TransferJob& job, const std::list<TransferJob*>& jobs, std::uint64_t transfer_rate,
                     Instant now);

// A finished move adds its volume's writes to the destination's link, and so slows every later one. If the writes of a
// node's jobs are a notable part of `transfer_rate`, the volumes with the most writes per byte therefore go last: a job
// is deferred while less busy ones have more bytes left than it and the busier ones. `jobs` includes `job`.
// See journal/decisions/drain-at-peak-load.md.
bool should_defer_job(const TransferJob& job, const std::list<TransferJob*>& jobs, std::uint64_t transfer_rate,
                      Instant now);

}  // namespace fhv
