#pragma once

// The commands on a key volume that keep its tenant's total quota (journal/decisions/tenants.md). Disks and trees count
// with their sizes, and the buckets' quota is what those leave. An owner of release 0.4 rejects them as malformed.

#include <optional>

#include "base/ids.h"

namespace fhv::bucket {

// A hold sets bytes aside for a creation or a growth that is in progress. Once it ends or expires they count as
// provisioned, whatever the outcome was, until a recount.
using HoldId = StrongId<struct HoldIdTag>;
inline constexpr std::uint64_t kHoldLifetimeMs = 120'000;

struct TenantQuota {
  std::uint64_t total_quota = 0;        // 0 is none.
  std::uint64_t bucket_quota = 0;       // 0 is unlimited.
  std::uint64_t provisioned_bytes = 0;  // At least the sum of the sizes of the disks and trees.
  std::uint64_t added_bytes = 0;        // The sum of all holds that have ended.
  bool is_hold_refused = false;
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
};

}  // namespace fhv::bucket
