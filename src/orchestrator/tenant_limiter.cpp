#include "orchestrator/tenant_limiter.h"

#include <algorithm>

namespace fhv {
namespace {

constexpr Duration kBurstDuration = 10s;

}  // namespace

Task<Result<std::shared_ptr<void>>> TenantLimiter::admit_request(std::string tenant, std::size_t node_count) {
  TenantState& state = tenants_[tenant];
  if (state.request_count == kMaxRequestsPerTenant)
    co_return make_error(ErrorCode::busy, "tenant '{}' already has {} requests in progress", tenant,
                         state.request_count);
  ++state.request_count;
  const std::shared_ptr<void> counted(nullptr, [&state](void*) { --state.request_count; });
  state.debt_end =
      std::max(state.debt_end, get_time()) + Duration(1s) * static_cast<std::int64_t>(node_count) / kNodeCallsPerSecond;
  if (const Instant start_time = state.debt_end - kBurstDuration; start_time > get_time())
    co_await sleep_until(start_time);
  while (state.running_count == kMaxRunningPerTenant || running_count_ == kMaxRunningCount) co_await ended_.wait();
  ++state.running_count;
  ++running_count_;
  co_return std::shared_ptr<void>(nullptr, [this, &state, counted](void*) {
    --state.running_count;
    --running_count_;
    ended_.notify_all();
  });
}

}  // namespace fhv
