#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/error.h"
#include "io/task.h"

namespace fhv {

// Bounds the load of tenants' API tokens on the fleet, since most requests ask every node.
class TenantLimiter {
 public:
  static constexpr std::size_t kMaxRequestsPerTenant = 16;  // Running or waiting.
  static constexpr std::size_t kMaxRunningPerTenant = 4;
  static constexpr std::size_t kMaxRunningCount = 32;
  static constexpr std::int64_t kNodeCallsPerSecond = 4000;  // Per tenant.

  // Yields once the request may run, which it does until the result is destroyed. That must precede the destruction of
  // this object. Fails with `busy` if the tenant has too many requests.
  Task<Result<std::shared_ptr<void>>> admit_request(std::string tenant, std::size_t node_count);

 private:
  struct TenantState {
    std::size_t request_count = 0;
    std::size_t running_count = 0;
    Instant debt_end = Instant::min();
  };

  std::map<std::string, TenantState> tenants_;  // Only an operator's secret makes a further one.
  std::size_t running_count_ = 0;
  Signal ended_;
};

}  // namespace fhv
