#pragma once

#include "client/client.h"
#include "client/owner_tracker.h"

namespace fhv {

// Holds one client's open lease at the members of a volume while any hold exists, and follows them as they change.
class OpenLease final : private LeaseSessions::Holder {
 public:
  // With `is_reader`, every hold counts as HoldMode::reading.
  OpenLease(LeaseSessions& sessions, OwnerTracker& tracker, LeaseScope scope = {}, bool is_reader = false)
      : sessions_(sessions), tracker_(tracker), lease_scope_(scope), is_reader_(is_reader) {}
  ~OpenLease() override;

  // The result must not outlive this object.
  std::shared_ptr<void> acquire_hold(HoldMode mode);
  void notify_new_generation() { changed_.notify_all(); }
  bool is_idle() const { return hold_count_ == 0 && scope_.is_empty(); }

 private:
  enum class Registration : std::uint8_t { pending, accepted, failed };

  Lease describe_lease() const override;
  void handle_status(const VolumeStatus& status) override { tracker_.observe_status(status); }
  void handle_outcome(const std::string& node_name, bool is_accepted) override;
  Task<> follow_members();
  void update_registrations(bool has_new_state);
  void end_registrations();

  LeaseSessions& sessions_;
  OwnerTracker& tracker_;
  const LeaseScope lease_scope_;
  const bool is_reader_;
  const ClientId id_ = draw_id<ClientId>();
  std::size_t hold_count_ = 0;
  std::size_t open_hold_count_ = 0;
  std::size_t reader_hold_count_ = 0;
  std::map<std::string, Registration> registrations_;  // By node name.
  Signal changed_;
  TaskScope scope_;
};

// The lease of a protocol that opens nothing. It lasts for kLeaseDuration.
class StatelessLease {
 public:
  // Has no effect if the last renewal is recent.
  void renew_lease(Transport& transport, const Configuration& configuration);

 private:
  const ClientId id_ = draw_id<ClientId>();
  Instant next_renewal_time_ = Instant::min();
};

}  // namespace fhv
