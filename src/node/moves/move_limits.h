#pragma once

#include "node/volume.h"

namespace fhv {

// Applies the operator's pause and rate limit, which are stored on a move's source, to the destination's transfer.
// While the source is unresponsive the last known ones apply. None applies once a failover or a maintenance has
// replaced it, since the move then restores redundancy.
class MoveLimits {
 public:
  MoveLimits(Volume& volume, TransferJob& job) : volume_(volume), job_(job) {}

  // Precondition of these three: the volume has an incoming move.
  // Gives the job the class that applies until the owner or the source has answered.
  void begin_move(const MovePlan& plan);
  void handle_subscription_reply(const SubscribeReply& reply);
  // With `claims_share`, the source counts the move among those that divide its rate.
  Task<> fetch_limits(bool claims_share);
  Task<> run_updates();

  // True if the source has answered, and is not cordoned.
  bool is_source_in_service() const { return is_source_in_service_; }

 private:
  void apply_limits(const ProbeReply& source);

  Volume& volume_;
  TransferJob& job_;
  bool has_limits_from_owner_ = false;  // The last subscription brought them.
  bool is_source_in_service_ = false;
};

}  // namespace fhv
