#pragma once

// The commands on a key volume that keep its tenant's total quota (journal/decisions/tenants.md). Disks and trees count
// with their sizes, and the buckets' quota is what those leave. An owner of release 0.4 rejects them as malformed.

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace fhv::bucket {

// A hold sets bytes aside for a creation or a growth that is in progress. Once it ends or expires they count as
// provisioned, whatever the outcome was, until a recount. Under a quota of the buckets alone, only a bucket's growth
// takes a hold, which counts until it ends or expires.
using HoldId = StrongId<struct HoldIdTag>;
inline constexpr std::uint64_t kHoldLifetimeMs = 120'000;
// A recount scans the fleet, so a tenant's refused puts cause at most one in this time.
inline constexpr std::uint64_t kRecountIntervalMs = 10'000;

inline constexpr std::size_t kMaxHeldVolumeCount = 1024;    // Per hold.
inline constexpr std::size_t kMaxChargeChangeCount = 1024;  // Per recount.

// A hold's part for a volume that a scan can find before the hold ends. A recount leaves those bytes to the hold.
struct HeldVolume {
  std::string name;
  std::uint64_t byte_count = 0;
};

// At least what a volume's snapshots count. A recount uses it while that volume is unavailable.
struct SnapshotCharge {
  VolumeId volume;
  std::uint64_t byte_count = 0;
};

struct TenantQuota {
  std::uint64_t total_quota = 0;        // 0 is none.
  std::uint64_t bucket_quota = 0;       // 0 is unlimited.
  std::uint64_t provisioned_bytes = 0;  // At least the sum of the sizes of the disks and trees.
  std::uint64_t added_bytes = 0;        // The sum of all holds that have ended.
  bool is_hold_refused = false;
  bool is_recount_due = false;  // The caller is to recount. Only for UpdateTenantQuota::offers_recount.
  // Only for GetTenantQuota::precedes_recount. An owner of release 0.5 stores neither.
  std::vector<HeldVolume> held_volumes;
  std::vector<SnapshotCharge> snapshot_charges;
};

struct GetTenantQuota {
  static constexpr bool kIsMutation = false;
  using Reply = TenantQuota;
  bool precedes_recount = false;
};

struct QuotaHold {
  HoldId id;
  std::uint64_t byte_count = 0;
  std::vector<HeldVolume> volumes;
  VolumeId snapshot_volume;  // If set, the end of the hold adds to that volume's SnapshotCharge.
};

// It only raises a charge that is no longer `previous_bytes`, since a hold has then ended during the scan.
struct ChargeChange {
  SnapshotCharge charge;
  std::uint64_t previous_bytes = 0;
};

struct SizeRecount {
  std::uint64_t provisioned_bytes = 0;  // From a scan.
  std::uint64_t added_bytes = 0;        // As read before that scan.
  std::vector<ChargeChange> charge_changes;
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
