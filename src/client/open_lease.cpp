#include "client/open_lease.h"

#include <array>

namespace fhv {
namespace {

std::array<std::string, 3> list_member_names(const Configuration& configuration) {
  return {configuration.owner.name, configuration.mirror.name, configuration.witness.name};
}

}  // namespace

std::shared_ptr<void> OpenLease::acquire_hold(HoldMode mode) {
  ++hold_count_;
  if (mode == HoldMode::open && open_hold_count_++ == 0) changed_.notify_all();
  if (!std::exchange(is_running_, true)) scope_.spawn(run_renewals());
  return {this, [mode](OpenLease* lease) {
            if (mode == HoldMode::open) --lease->open_hold_count_;
            if (--lease->hold_count_ == 0) lease->changed_.notify_all();
          }};
}

void OpenLease::renew_once() {
  const Instant now = get_time();
  if (now < next_single_renewal_time_) return;
  next_single_renewal_time_ = now + kLeaseRenewalInterval;
  for (std::string& name : list_member_names(tracker_.get_configuration()))
    scope_.spawn(send_renewal(std::move(name), /*is_open=*/true));
}

Task<> OpenLease::run_renewals() {
  std::map<std::string, Instant> last_times_as_member;
  do {
    const Configuration& configuration = tracker_.get_configuration();
    const bool is_open = hold_count_ > 0 && !configuration.is_deleted;
    const Instant now = get_time();
    for (const std::string& name : list_member_names(configuration)) last_times_as_member[name] = now;
    std::erase_if(last_times_as_member, [&](const auto& entry) {
      const bool is_kept = is_open && now - entry.second < kLeaseDuration;
      if (!is_kept || open_hold_count_ > 0) scope_.spawn(send_renewal(entry.first, is_kept));
      return !is_kept;
    });
    if (is_open) co_await changed_.wait_for(kLeaseRenewalInterval);
  } while (!last_times_as_member.empty());
  is_running_ = false;
}

Task<> OpenLease::send_renewal(std::string node_name, bool is_open) {
  const Generation generation = tracker_.get_configuration().generation;
  const RenewOpenLeaseRequest request{tracker_.get_configuration().volume, id_, is_open, lease_scope_,
                                      /*records_writers=*/true};
  const Result<VolumeStatus> status = co_await transport_.call(node_name, request, {.timeout = kLeaseRenewalInterval});
  if (status) tracker_.observe_status(*status);
  if (tracker_.get_configuration().generation != generation) changed_.notify_all();
}

}  // namespace fhv
