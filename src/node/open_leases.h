#pragma once

#include <map>
#include <set>

#include "io/task.h"
#include "protocol/lease_messages.h"

namespace fhv {

// The open leases that clients have renewed at this node.
class OpenLeases {
 public:
  // `stored_volumes` are those whose leases the node may have lost when it restarted.
  explicit OpenLeases(std::set<VolumeId> stored_volumes) : stored_volumes_(std::move(stored_volumes)) {}
  void renew_lease(const RenewOpenLeaseRequest& request, const std::string& user_name);
  // Yields the user of the next renewal, or nullopt once no lease of `volume` with `scope` is left, and any lost one
  // would have been renewed.
  Task<std::optional<std::string>> wait_for_user(VolumeId volume, LeaseScope scope);

 private:
  struct Lease {
    Instant renewal_time;
    std::string user_name;
  };
  using Key = std::pair<std::pair<VolumeId, LeaseScope>, ClientId>;

  std::map<Key, Lease> leases_;
  Instant next_sweep_time_;
  const Instant start_time_ = get_time();
  const std::set<VolumeId> stored_volumes_;
};

}  // namespace fhv
