#include "node/leases/open_leases.h"

#include "io/timeouts.h"

namespace fhv {
namespace {

constexpr Duration kPollInterval = 10ms;

}  // namespace

OpenLeases::OpenLeases(std::set<VolumeId> stored_volumes, Duration host_uptime)
    : recovery_end_time_(get_time() + kLeaseDuration + kConnectionLossDetectionTime -
                         std::min(host_uptime, kConnectionLossDetectionTime)),
      stored_volumes_(std::move(stored_volumes)) {}

void OpenLeases::renew_lease(const RenewOpenLeaseRequest& request, const std::string& user_name) {
  const Instant now = get_time();
  if (now >= next_sweep_time_) {
    std::erase_if(leases_, [&](const auto& entry) { return now - entry.second.renewal_time >= kLeaseDuration; });
    next_sweep_time_ = now + kLeaseDuration;
  }
  if (request.is_open) {
    leases_[{{request.volume, request.scope}, request.client}] = {now, user_name};
  } else {
    leases_.erase({{request.volume, request.scope}, request.client});
  }
}

Task<Result<std::optional<std::string>>> OpenLeases::wait_for_user(VolumeId volume, LeaseScope scope) {
  const std::pair subject(volume, scope);
  const Instant start = get_time();
  const Instant recovery_end_time = stored_volumes_.contains(volume) ? recovery_end_time_ : start;
  if (recovery_end_time - start > kLeaseDuration) {
    co_return make_error(ErrorCode::busy,
                         "a member's host has just booted, and its clients may not have reconnected: wait {} s",
                         (recovery_end_time - start) / 1s);
  }
  // The clients' next requests reveal a revoked credential, and the lack of an acknowledgement a dead host.
  sessions_.record_change(volume);
  for (;; co_await sleep_for(kPollInterval)) {
    const LeaseSessionTable::Usage usage = sessions_.get_usage(volume, scope);
    if (usage.user_name && get_time() - start >= kLeaseRenewalInterval) co_return usage.user_name;
    bool has_lease = usage.has_lease || get_time() < recovery_end_time;
    for (auto entry = leases_.lower_bound({subject, {}}); entry != leases_.end() && entry->first.first == subject;
         ++entry) {
      if (entry->second.renewal_time > start) co_return entry->second.user_name;
      has_lease |= get_time() - entry->second.renewal_time < kLeaseDuration;
    }
    if (!has_lease) co_return std::nullopt;
  }
}

}  // namespace fhv
