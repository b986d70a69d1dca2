#pragma once

#include "client/owner_tracker.h"

namespace fhv {

// Renews one client's open lease on a volume while any hold exists.
class OpenLease {
 public:
  OpenLease(Transport& transport, OwnerTracker& tracker) : transport_(transport), tracker_(tracker) {}
  // The result must not outlive this object.
  std::shared_ptr<void> acquire_hold();

 private:
  Task<> run_renewals();
  Task<> send_renewal(std::string node_name, bool is_open);

  Transport& transport_;
  OwnerTracker& tracker_;
  const ClientId id_ = draw_id<ClientId>();
  std::size_t hold_count_ = 0;
  bool is_running_ = false;
  Signal changed_;
  TaskScope scope_;
};

}  // namespace fhv
