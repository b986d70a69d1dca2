#pragma once

// The commands on a key volume that keep its tenant's total quota (journal/decisions/tenants.md). Disks and trees count
// with their sizes, and the buckets' quota is what those leave. An owner of release 0.4 rejects them as malformed.

#include <optional>

#include "base/ids.h"

namespace fhv::bucket {

// A hold sets bytes aside for a creation or a growth that is in progress. Once it ends or expires they count as
// provisioned, whatever the outcome was, until a recount. Under a quota of the buckets alone, only a bucket's growth
// takes a hold, which counts until it ends or expires.
using HoldId = StrongId<struct HoldIdTag>;
inline constexpr std::uint64_t kHoldLifetimeMs = 120'000;
// A recount scans the fleet, so a tenant's refused puts cause at most one in this time.
inline constexpr std::uint64_t kRecountIntervalMs = 10'000;

struct TenantQuota {
  std::uint64_t total_quota = 0;        // 0 is none.
  std::uint64_t bucket_quota = 0;       // 0 is unlimited.
  std::uint64_t provisioned_bytes = 0;  // At least the sum of the sizes of the disks and trees.
  std::uint64_t added_bytes = 0;        // The sum of all holds that have ended.
  bool is_hold_refused = false;
  bool is_recount_due = false;  // The caller is to recount. Only for UpdateTenantQuota::offers_recount.
};

struct GetTenantQuota {
  static constexpr bool kIsMutation = false;
  using Reply = TenantQuota;
};

struct QuotaHold {
  HoldId id;
  std::uint64_t byte_count = 0;
};

struct SizeRecount {
  std::uint64_t provisioned_bytes = 0;  // From a scan.
  std::uint64_t added_bytes = 0;        // As read before that scan.
};

struct UpdateTenantQuota {
  static constexpr bool kIsMutation = true;
  using Reply = TenantQuota;
  std::optional<std::uint64_t> total_quota;  // 0 also removes the buckets' quota.
  std::optional<QuotaHold> hold;             // A new one needs free quota. An existing one is renewed.
  HoldId ended_hold;
  std::optional<SizeRecount> recount;
  bool offers_recount = false;
};

}  // namespace fhv::bucket
