// A tenant's quota, as its key volume stores it. allowances.cpp divides the buckets' part.

#include <algorithm>

#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

struct HoldRecord {
  HoldId id;
  std::uint64_t byte_count = 0;
  std::uint64_t expiry_ms = 0;
  std::vector<HeldVolume> volumes;
  VolumeId snapshot_volume;
};

// Its key is that of the TenantRecord, followed by the volume's id.
struct ChargeRecord {
  std::uint8_t version = kFormatVersion;
  SnapshotCharge charge;
};

// The fields are as in TenantQuota.
struct TenantRecord {
  std::uint8_t version = kFormatVersion;
  std::uint64_t total_quota = 0;
  std::uint64_t provisioned_bytes = 0;
  std::uint64_t added_bytes = 0;
  std::vector<HoldRecord> holds;
  std::uint64_t next_recount_ms = 0;

  std::uint64_t count_held_bytes(std::uint64_t now_ms) const {
    std::uint64_t byte_count = 0;
    for (const HoldRecord& hold : holds) byte_count += hold.expiry_ms > now_ms ? hold.byte_count : 0;
    return byte_count;
  }
  // What the disks and trees leave to the buckets. Precondition: no hold has expired.
  std::uint64_t get_remaining_bytes(std::uint64_t now_ms) const {
    return total_quota - std::min(total_quota, provisioned_bytes + count_held_bytes(now_ms));
  }
};

TenantRecord load_tenant(Bucket& bucket) {
  return bucket.load<TenantRecord>(make_key(Table::tenant)).value_or(TenantRecord{});
}

std::uint64_t load_charged_bytes(Bucket& bucket, VolumeId volume) {
  return bucket.load<ChargeRecord>(make_key(Table::tenant, volume.value)).value_or(ChargeRecord{}).charge.byte_count;
}

void store_charge(Bucket& bucket, const SnapshotCharge& charge) {
  std::string key = make_key(Table::tenant, charge.volume.value);
  if (charge.byte_count == 0) return bucket.get_transaction().delete_key(std::move(key));
  bucket.store(std::move(key), ChargeRecord{.charge = charge});
}

void apply_recount(Bucket& bucket, TenantRecord& record, const SizeRecount& recount) {
  record.provisioned_bytes = recount.provisioned_bytes + (record.added_bytes - recount.added_bytes);
  for (const auto& [charge, previous_bytes] : recount.charge_changes) {
    const std::uint64_t stored_bytes = load_charged_bytes(bucket, charge.volume);
    if (stored_bytes == previous_bytes || stored_bytes < charge.byte_count) store_charge(bucket, charge);
  }
}

TenantQuota describe_quota(Bucket& bucket, const TenantRecord& record) {
  return {record.total_quota, bucket.get_state().tenant_quota, record.provisioned_bytes, record.added_bytes};
}

// Returns false if what `hold` adds does not fit. One without bytes only renews an existing one.
bool add_hold(Bucket& bucket, TenantRecord& record, const QuotaHold& hold) {
  const std::uint64_t expiry_ms = bucket.get_time_ms() + kHoldLifetimeMs;
  const auto known = std::ranges::find(record.holds, hold.id, &HoldRecord::id);
  const bool is_known = known != record.holds.end();
  if (is_known) known->expiry_ms = expiry_ms;
  const std::uint64_t added_bytes = hold.byte_count - std::min(hold.byte_count, is_known ? known->byte_count : 0);
  if (added_bytes == 0) return true;
  const StateRecord& state = bucket.get_state();
  const std::uint64_t quota = record.total_quota != 0 ? record.total_quota : state.tenant_quota;
  const std::uint64_t taken_bytes = state.reserved_bytes + record.count_held_bytes(bucket.get_time_ms()) +
                                    (record.total_quota != 0 ? record.provisioned_bytes : 0);
  if (quota != 0 && added_bytes > quota - std::min(quota, taken_bytes)) return false;
  if (is_known) record.holds.erase(known);
  record.holds.push_back({hold.id, hold.byte_count, expiry_ms, hold.volumes, hold.snapshot_volume});
  return true;
}

}  // namespace

std::uint64_t count_bucket_holds(Bucket& bucket) {
  const TenantRecord record = load_tenant(bucket);
  return record.total_quota == 0 ? record.count_held_bytes(bucket.get_time_ms()) : 0;
}

Handled<NoReply> handle_command(Bucket& bucket, SetTenantQuota& command) {
  if (TenantRecord record = load_tenant(bucket); std::exchange(record.total_quota, 0) != 0)
    bucket.store(make_key(Table::tenant), record);
  bucket.get_state().tenant_quota = command.quota;
  return {};
}

Handled<TenantQuota> handle_command(Bucket& bucket, GetTenantQuota& command) {
  const TenantRecord record = load_tenant(bucket);
  TenantQuota quota = describe_quota(bucket, record);
  if (!command.precedes_recount) return quota;
  for (const HoldRecord& hold : record.holds) std::ranges::copy(hold.volumes, std::back_inserter(quota.held_volumes));
  const std::string table = make_key(Table::tenant);
  for (std::string start = table + '\0';;) {
    const std::vector<KeyValue> rows = bucket.get_transaction().scan_keys(start, get_prefix_end(table), kMaxPageSize);
    for (const KeyValue& row : rows)
      quota.snapshot_charges.push_back(bucket.parse<ChargeRecord>(row.value).value_or(ChargeRecord{}).charge);
    if (rows.size() < kMaxPageSize) return quota;
    start = rows.back().key + '\0';
  }
}

Handled<TenantQuota> handle_command(Bucket& bucket, UpdateTenantQuota& command) {
  TenantRecord record = load_tenant(bucket);
  record.total_quota = command.total_quota.value_or(record.total_quota);
  std::erase_if(record.holds, [&](const HoldRecord& hold) {
    if (hold.id != command.ended_hold && hold.expiry_ms > bucket.get_time_ms()) return false;
    record.provisioned_bytes += hold.byte_count;
    record.added_bytes += hold.byte_count;
    if (const VolumeId volume = hold.snapshot_volume)
      store_charge(bucket, {volume, load_charged_bytes(bucket, volume) + hold.byte_count});
    return true;
  });
  if (const auto& recount = command.recount; recount && recount->added_bytes <= record.added_bytes)
    apply_recount(bucket, record, *recount);
  const bool is_hold_refused = command.hold && !add_hold(bucket, record, *command.hold);
  // A quota of 0 would be unlimited.
  if (record.total_quota != 0)
    bucket.get_state().tenant_quota = std::max<std::uint64_t>(record.get_remaining_bytes(bucket.get_time_ms()), 1);
  if (command.total_quota == 0) bucket.get_state().tenant_quota = 0;
  const bool is_recount_due = command.offers_recount && record.total_quota != 0 && record.provisioned_bytes != 0 &&
                              bucket.get_time_ms() >= record.next_recount_ms;
  if (is_recount_due) record.next_recount_ms = bucket.get_time_ms() + kRecountIntervalMs;
  bucket.store(make_key(Table::tenant), record);
  TenantQuota quota = describe_quota(bucket, record);
  quota.is_hold_refused = is_hold_refused;
  quota.is_recount_due = is_recount_due;
  return quota;
}

}  // namespace fhv::bucket
