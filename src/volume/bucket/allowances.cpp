// A tenant's quota, which its key volume divides among its buckets on demand.

#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

// A grant includes a reserve of this fraction of the free quota, so that few writes depend on the key volume.
constexpr std::uint64_t kReserveDivisor = 8;
constexpr std::uint64_t kUnlimitedFreeBytes = 8 * kTiB;
// For this long after a refusal, grants have no reserve, so the refused caller gets what it collects.
constexpr std::uint64_t kShortageDurationMs = 5000;

}  // namespace

Handled<SettleAllowance::Reply> handle_command(Bucket& bucket, SettleAllowance& command) {
  reclaim_expired_blobs(bucket);
  StateRecord& state = bucket.get_state();
  Allowance allowance = state.allowance.value_or(Allowance{});
  allowance.granted_bytes = std::max(allowance.granted_bytes, command.granted_bytes);
  state.is_allowance_suspended = command.is_suspended.value_or(state.is_allowance_suspended);
  if (state.is_allowance_suspended)
    allowance.returned_bytes += allowance.get_size() - std::min(allowance.get_size(), state.used_bytes);
  state.allowance = allowance;
  const std::uint64_t overhead_bytes = bucket.get_overhead_bytes();
  const bool is_admitted = command.admits_overhead || command.is_suspended == false;
  state.overhead.admitted_bytes =
      is_admitted ? overhead_bytes : std::min(state.overhead.admitted_bytes, overhead_bytes);
  return SettleAllowance::Reply{allowance.granted_bytes, allowance.returned_bytes, state.used_bytes, overhead_bytes};
}

Handled<RequestAllowance::Reply> handle_command(Bucket& bucket, RequestAllowance& command) {
  StateRecord& state = bucket.get_state();
  const std::string key = make_key(Table::allowances, command.volume.value);
  AllowanceRecord record = bucket.load<AllowanceRecord>(key).value_or(AllowanceRecord{});
  Allowance& allowance = record.allowance;
  state.reserved_bytes -= allowance.get_size();
  state.tenant_overhead_bytes -= std::min(state.tenant_overhead_bytes, record.overhead_bytes);
  if (!command.report) {
    bucket.get_transaction().delete_key(key);
    return {};
  }
  // With the report's own returned_bytes, an outdated report never raises the grant above an earlier one.
  const std::uint64_t used_end = command.report->returned_bytes + command.report->used_bytes;
  allowance.returned_bytes = std::max(allowance.returned_bytes, command.report->returned_bytes);
  allowance.granted_bytes = std::max(allowance.granted_bytes, used_end);
  const std::uint64_t reserved_bytes = state.reserved_bytes + allowance.get_size();
  const std::uint64_t free_bytes =
      state.tenant_quota == 0 ? kUnlimitedFreeBytes : state.tenant_quota - std::min(state.tenant_quota, reserved_bytes);
  const std::uint64_t added_bytes =
      command.missing_bytes - std::min(command.missing_bytes, allowance.granted_bytes - used_end);
  record.overhead_bytes = command.report->overhead_bytes;
  state.tenant_overhead_bytes += record.overhead_bytes;
  const bool is_overhead_exceeded = exceeds_overhead_limit(state.tenant_overhead_bytes, state.tenant_quota);
  const bool is_sufficient = added_bytes <= free_bytes && !is_overhead_exceeded;
  if (added_bytes > free_bytes) state.shortage_ms = bucket.get_time_ms();
  if (added_bytes != 0 && is_sufficient) {
    const bool has_shortage = state.shortage_ms && bucket.get_time_ms() - *state.shortage_ms < kShortageDurationMs;
    allowance.granted_bytes += added_bytes + (has_shortage ? 0 : (free_bytes - added_bytes) / kReserveDivisor);
  }
  state.reserved_bytes += allowance.get_size();
  bucket.store(key, record);
  return RequestAllowance::Reply{allowance.granted_bytes, is_sufficient, is_overhead_exceeded};
}

Handled<ListAllowances::Reply> handle_command(Bucket& bucket, ListAllowances& command) {
  ListAllowances::Reply reply;
  const std::string start = make_key(Table::allowances, command.after.value) + '\0';
  for (const KeyValue& stored :
       bucket.get_transaction().scan_keys(start, get_prefix_end(make_key(Table::allowances)), kMaxPageSize)) {
    reply.volumes.push_back({parse_number(std::string_view(stored.key).substr(1))});
  }
  return reply;
}

Handled<AdmitCreation::Reply> handle_command(Bucket& bucket, AdmitCreation& command) {
  using enum AdmitCreation::Verdict;
  StateRecord& state = bucket.get_state();
  const std::uint64_t now_ms = bucket.get_time_ms();
  const std::uint64_t elapsed_ms = now_ms - std::min(now_ms, std::exchange(state.last_creation_ms, now_ms));
  state.creation_debt_ms -= std::min(state.creation_debt_ms, elapsed_ms);
  if (state.creation_debt_ms > (kCreationBurstCount - 1) * kCreationIntervalMs)
    return AdmitCreation::Reply{too_frequent};
  const std::optional<std::uint64_t> count = command.bucket_count ? command.bucket_count : state.bucket_count_bound;
  if (!count || *count >= command.max_bucket_count) return AdmitCreation::Reply{too_many};
  state.bucket_count_bound = *count + 1;
  state.creation_debt_ms += kCreationIntervalMs;
  return AdmitCreation::Reply{admitted};
}

}  // namespace fhv::bucket
