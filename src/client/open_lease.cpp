#include "client/open_lease.h"

#include <array>

namespace fhv {
namespace {

std::array<std::string, 3> list_member_names(const Configuration& configuration) {
  return {configuration.owner.name, configuration.mirror.name, configuration.witness.name};
}

}  // namespace

OpenLease::~OpenLease() { end_registrations(); }

std::shared_ptr<void> OpenLease::acquire_hold(HoldMode mode) {
  ++hold_count_;
  if (mode != HoldMode::closing) ++open_hold_count_;
  if (mode == HoldMode::reading) ++reader_hold_count_;
  changed_.notify_all();
  if (scope_.is_empty()) scope_.spawn(follow_members());
  return {this, [mode](OpenLease* lease) {
            if (mode != HoldMode::closing) --lease->open_hold_count_;
            if (mode == HoldMode::reading) --lease->reader_hold_count_;
            --lease->hold_count_;
            lease->changed_.notify_all();
          }};
}

Lease OpenLease::describe_lease() const {
  const Configuration& configuration = tracker_.get_configuration();
  return {id_,
          configuration.volume,
          lease_scope_,
          open_hold_count_ > 0 ? LeaseState::open : LeaseState::closing,
          configuration.generation,
          is_reader_ || reader_hold_count_ > 0};
}

void OpenLease::handle_outcome(const std::string& node_name, bool is_accepted) {
  registrations_.at(node_name) = is_accepted ? Registration::accepted : Registration::failed;
  tracker_.record_member_outcome(node_name, is_accepted);
  changed_.notify_all();
}

// The sessions repeat a failed registration, so this loop needs no timer.
Task<> OpenLease::follow_members() {
  const Configuration& configuration = tracker_.get_configuration();
  std::pair state(LeaseState::ended, false);
  std::optional<Instant> copies_lost_since;
  while (hold_count_ > 0 && !configuration.is_deleted) {
    const Lease lease = describe_lease();
    const auto previous_state = std::exchange(state, {lease.state, lease.is_reader});
    update_registrations(/*has_new_state=*/state != previous_state);
    if (registrations_.at(configuration.owner.name) == Registration::failed &&
        registrations_.at(configuration.mirror.name) == Registration::failed) {
      if (!copies_lost_since) copies_lost_since = get_time();
      tracker_.start_search_if_due(*copies_lost_since);
    } else {
      copies_lost_since.reset();
    }
    co_await changed_.wait();
  }
  end_registrations();
}

// A former member keeps the lease until two present ones have it, so some node knows of it despite any one failure.
void OpenLease::update_registrations(bool has_new_state) {
  const std::array member_names = list_member_names(tracker_.get_configuration());
  if (has_new_state) {
    for (const auto& [name, registration] : registrations_) sessions_.update_lease(name, *this);
  }
  int accepted_count = 0;
  for (const std::string& name : member_names) {
    const auto [entry, is_new] = registrations_.try_emplace(name, Registration::pending);
    if (is_new) sessions_.update_lease(name, *this);
    if (entry->second == Registration::accepted) ++accepted_count;
  }
  if (accepted_count < 2) return;
  std::erase_if(registrations_, [&](const auto& entry) {
    if (std::ranges::count(member_names, entry.first) > 0) return false;
    sessions_.end_lease(entry.first, *this);
    return true;
  });
}

void OpenLease::end_registrations() {
  for (const auto& [name, registration] : std::exchange(registrations_, {})) sessions_.end_lease(name, *this);
}

void StatelessLease::renew_lease(Transport& transport, const Configuration& configuration) {
  const Instant now = get_time();
  if (now < next_renewal_time_) return;
  next_renewal_time_ = now + kLeaseRenewalInterval;
  const RenewOpenLeaseRequest request{configuration.volume,
                                      id_,
                                      /*is_open=*/true,
                                      {.is_stateless = true},
                                      /*records_writers=*/true};
  for (const std::string& name : list_member_names(configuration))
    std::ignore = transport.start_request(name, request, {.timeout = kLeaseRenewalInterval});
}

}  // namespace fhv
