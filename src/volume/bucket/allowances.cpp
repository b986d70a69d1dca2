// A tenant's quota, which its key volume divides among its buckets on demand.

#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

// A grant includes a reserve of this fraction of the free quota, so that few writes depend on the key volume.
constexpr std::uint64_t kReserveDivisor = 8;
constexpr std::uint64_t kUnlimitedFreeBytes = 8 * kTiB;

}  // namespace

Handled<SettleAllowance::Reply> handle_command(Bucket& bucket, SettleAllowance& command) {
  StateRecord& state = bucket.get_state();
  Allowance allowance = state.allowance.value_or(Allowance{});
  allowance.granted_bytes = std::max(allowance.granted_bytes, command.granted_bytes);
  state.is_allowance_suspended = command.is_suspended.value_or(state.is_allowance_suspended);
  if (state.is_allowance_suspended)
    allowance.returned_bytes += allowance.get_size() - std::min(allowance.get_size(), state.used_bytes);
  state.allowance = allowance;
  return SettleAllowance::Reply{allowance.granted_bytes, allowance.returned_bytes, state.used_bytes};
}

Handled<NoReply> handle_command(Bucket& bucket, SetTenantQuota& command) {
  bucket.get_state().tenant_quota = command.quota;
  return {};
}

Handled<RequestAllowance::Reply> handle_command(Bucket& bucket, RequestAllowance& command) {
  StateRecord& state = bucket.get_state();
  const std::string key = make_key(Table::allowances, command.volume.value);
  AllowanceRecord record = bucket.load<AllowanceRecord>(key).value_or(AllowanceRecord{});
  Allowance& allowance = record.allowance;
  state.reserved_bytes -= allowance.get_size();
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
  const bool is_sufficient = added_bytes <= free_bytes;
  if (added_bytes != 0 && is_sufficient)
    allowance.granted_bytes += added_bytes + (free_bytes - added_bytes) / kReserveDivisor;
  state.reserved_bytes += allowance.get_size();
  bucket.store(key, record);
  return RequestAllowance::Reply{allowance.granted_bytes, is_sufficient};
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

}  // namespace fhv::bucket
