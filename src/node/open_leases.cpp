#include "node/open_leases.h"

namespace fhv {
namespace {

constexpr Duration kPollInterval = 10ms;

}  // namespace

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

Task<std::optional<std::string>> OpenLeases::wait_for_user(VolumeId volume, LeaseScope scope) {
  const std::pair subject(volume, scope);
  for (const Instant start = get_time();; co_await sleep_for(kPollInterval)) {
    bool has_lease = stored_volumes_.contains(volume) && get_time() - start_time_ < kLeaseDuration;
    for (auto entry = leases_.lower_bound({subject, {}}); entry != leases_.end() && entry->first.first == subject;
         ++entry) {
      if (entry->second.renewal_time > start) co_return entry->second.user_name;
      has_lease |= get_time() - entry->second.renewal_time < kLeaseDuration;
    }
    if (!has_lease) co_return std::nullopt;
  }
}

}  // namespace fhv
