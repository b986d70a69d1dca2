#pragma once

#include <map>
#include <set>

#include "node/leases/lease_session_table.h"

namespace fhv {

// The open leases that clients have at this node, with a session or without.
class OpenLeases {
 public:
  // `stored_volumes` are those whose leases the node may have lost when it restarted.
  OpenLeases(std::set<VolumeId> stored_volumes, Duration host_uptime);

  LeaseSessionTable& get_sessions() { return sessions_; }
  void renew_lease(const RenewOpenLeaseRequest& request, const std::string& user_name);
  // Yields the user of a lease of `volume` with `scope`, or nullopt once none is left and any lost one would have
  // returned. See CheckOpenLeasesRequest.
  Task<Result<std::optional<std::string>>> wait_for_user(VolumeId volume, LeaseScope scope);

 private:
  struct TimedLease {
    Instant renewal_time;
    std::string user_name;
  };
  using Key = std::pair<std::pair<VolumeId, LeaseScope>, ClientId>;

  LeaseSessionTable sessions_;
  std::map<Key, TimedLease> leases_;
  Instant next_sweep_time_;
  const Instant recovery_end_time_;  // By then, the clients of stored_volumes_ have reconnected.
  const std::set<VolumeId> stored_volumes_;
};

}  // namespace fhv
