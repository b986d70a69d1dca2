// A tenant's quota, as its key volume stores it. allowances.cpp divides the buckets' part.

#include <algorithm>

#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

struct HoldRecord {
  HoldId id;
  std::uint64_t byte_count = 0;
  std::uint64_t expiry_ms = 0;
};

// The fields are as in TenantQuota.
struct TenantRecord {
  std::uint8_t version = kFormatVersion;
  std::uint64_t total_quota = 0;
  std::uint64_t provisioned_bytes = 0;
  std::uint64_t added_bytes = 0;
  std::vector<HoldRecord> holds;

  // What the disks and trees leave to the buckets.
  std::uint64_t get_remaining_bytes() const {
    std::uint64_t taken_bytes = provisioned_bytes;
    for (const HoldRecord& hold : holds) taken_bytes += hold.byte_count;
    return total_quota - std::min(total_quota, taken_bytes);
  }
};

TenantRecord load_tenant(Bucket& bucket) {
  return bucket.load<TenantRecord>(make_key(Table::tenant)).value_or(TenantRecord{});
}

TenantQuota describe_quota(Bucket& bucket, const TenantRecord& record) {
  return {record.total_quota, bucket.get_state().tenant_quota, record.provisioned_bytes, record.added_bytes};
}

// Returns false if `hold` is new and does not fit.
bool add_hold(Bucket& bucket, TenantRecord& record, const QuotaHold& hold) {
  const std::uint64_t expiry_ms = bucket.get_time_ms() + kHoldLifetimeMs;
  if (const auto known = std::ranges::find(record.holds, hold.id, &HoldRecord::id); known != record.holds.end()) {
    known->expiry_ms = expiry_ms;
    return true;
  }
  const std::uint64_t remaining_bytes = record.get_remaining_bytes();
  const std::uint64_t free_bytes = remaining_bytes - std::min(remaining_bytes, bucket.get_state().reserved_bytes);
  if (record.total_quota != 0 && hold.byte_count > free_bytes) return false;
  record.holds.push_back({hold.id, hold.byte_count, expiry_ms});
  return true;
}

}  // namespace

Handled<NoReply> handle_command(Bucket& bucket, SetTenantQuota& command) {
  if (TenantRecord record = load_tenant(bucket); std::exchange(record.total_quota, 0) != 0)
    bucket.store(make_key(Table::tenant), record);
  bucket.get_state().tenant_quota = command.quota;
  return {};
}

Handled<TenantQuota> handle_command(Bucket& bucket, GetTenantQuota&) {
  return describe_quota(bucket, load_tenant(bucket));
}

Handled<TenantQuota> handle_command(Bucket& bucket, UpdateTenantQuota& command) {
  TenantRecord record = load_tenant(bucket);
  record.total_quota = command.total_quota.value_or(record.total_quota);
  std::erase_if(record.holds, [&](const HoldRecord& hold) {
    if (hold.id != command.ended_hold && hold.expiry_ms > bucket.get_time_ms()) return false;
    record.provisioned_bytes += hold.byte_count;
    record.added_bytes += hold.byte_count;
    return true;
  });
  if (const auto& recount = command.recount; recount && recount->added_bytes <= record.added_bytes)
    record.provisioned_bytes = recount->provisioned_bytes + (record.added_bytes - recount->added_bytes);
  const bool is_hold_refused = command.hold && !add_hold(bucket, record, *command.hold);
  // A quota of 0 would be unlimited.
  if (record.total_quota != 0)
    bucket.get_state().tenant_quota = std::max<std::uint64_t>(record.get_remaining_bytes(), 1);
  if (command.total_quota == 0) bucket.get_state().tenant_quota = 0;
  bucket.store(make_key(Table::tenant), record);
  TenantQuota quota = describe_quota(bucket, record);
  quota.is_hold_refused = is_hold_refused;
  return quota;
}

}  // namespace fhv::bucket
