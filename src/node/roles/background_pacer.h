#pragma once

// Makes the reads of backups yield to a node's tenants. See journal/decisions/background-reads.md.

#include "io/future.h"
#include "io/queue_position.h"
#include "protocol/client_messages.h"
#include "replication/fair_share.h"

namespace fhv {

// Starts the background requests of one node in arrival order. While tenants use the node, they run one at a time, and
// pauses limit them to a share of the event loop's time.
class BackgroundPacer {
 public:
  // `neighbours` must outlive it.
  explicit BackgroundPacer(const NeighbourTracker& neighbours) : neighbours_(neighbours) {}

  // `request` must not have started.
  Task<Result<IoReply>> run_request(Task<Result<IoReply>> request);

 private:
  Task<> wait_for_turn();

  const NeighbourTracker& neighbours_;
  QueuePosition::Queue waiters_;
  Future<Done> last_request_end_ = Future<Done>::make_ready({});
  Instant next_start_time_;
};

}  // namespace fhv
