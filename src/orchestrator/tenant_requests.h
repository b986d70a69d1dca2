#pragma once

// The requests on tenants that the command line and the HTTP API share.

#include "client/client.h"
#include "fleet/view.h"
#include "orchestrator/json.h"
#include "protocol/usage_entry.h"

namespace fhv {

struct TenantSummary {
  bool is_suspended = false;  // Each volume and shard is.
  // Of the key volume; absent if that did not answer.
  std::optional<std::uint64_t> total_quota = 0;
  std::optional<std::uint64_t> bucket_quota = 0;
  std::array<std::uint64_t, 3> volume_counts{};  // By VolumeKind.
  std::uint64_t provisioned_bytes = 0;           // The sizes of the disks and trees.
  std::uint64_t allocated_bytes = 0;
  std::uint64_t snapshot_bytes = 0;
  UsageCounters usage;
  bool is_complete = true;  // A complete copy of each volume and shard has answered.
};

struct TenantReport {
  std::map<std::string, TenantSummary> tenants;
  std::vector<std::string> unreachable_names;
};

// Reports `tenant`, or all if that is empty. A tenant exists if it has a volume, a key volume or any usage.
Task<Result<TenantReport>> report_tenants(Transport& transport, std::string tenant);
// {"tenants", "unreachable"}.
Json format_tenants(const TenantReport& report);
// The only tenant of `report`, with "unreachable".
Json format_tenant(const TenantReport& report);

Task<Status> suspend_tenant(Transport& transport, std::string tenant, bool is_suspended, std::string initiator);

// Fails with `not_found` if `tenant` is known not to exist.
Task<Status> check_tenant_exists(Transport& transport, std::string tenant);

struct QuotaChange {
  std::optional<std::uint64_t> bucket_quota;
  std::optional<std::uint64_t> total_quota;
};

// Applies `change` unless it is empty, and yields {"tenant", "quota", "used_bytes"}, with
// "provisioned_bytes" for a total quota.
Task<Result<Json>> change_tenant_quota(Transport& transport, std::string tenant, QuotaChange change,
                                       std::string initiator);

}  // namespace fhv
