#pragma once

#include "client/client.h"
#include "client/owner_tracker.h"
#include "protocol/lease_messages.h"

namespace fhv {

// Renews one client's open lease on a volume while any hold has HoldMode::open, and ends it with the last hold.
class OpenLease {
 public:
  OpenLease(Transport& transport, OwnerTracker& tracker, LeaseScope scope = {})
      : transport_(transport), tracker_(tracker), lease_scope_(scope) {}
  // The result must not outlive this object.
  std::shared_ptr<void> acquire_hold(HoldMode mode);
  // Renews the lease without a hold, unless it has just done so.
  void renew_once();
  bool is_idle() const { return hold_count_ == 0 && scope_.is_empty(); }

 private:
  Task<> run_renewals();
  Task<> send_renewal(std::string node_name, bool is_open);

  Transport& transport_;
  OwnerTracker& tracker_;
  const LeaseScope lease_scope_;
  Instant next_single_renewal_time_ = Instant::min();
  const ClientId id_ = draw_id<ClientId>();
  std::size_t hold_count_ = 0;
  std::size_t open_hold_count_ = 0;
  bool is_running_ = false;
  Signal changed_;
  TaskScope scope_;
};

}  // namespace fhv
