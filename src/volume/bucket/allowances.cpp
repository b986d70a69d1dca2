// A tenant's quota, which its key volume divides among its buckets on demand, and a root among its range shards.

#include "ownership/shards.h"
#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

// A grant includes a reserve of this fraction of the free quota, so that few writes depend on the key volume.
constexpr std::uint64_t kReserveDivisor = 8;
constexpr std::uint64_t kUnlimitedFreeBytes = 8 * kTiB;
// For this long after a refusal, grants have no reserve, so the refused caller gets what it collects.
constexpr std::uint64_t kShortageDurationMs = 5000;

// Returns `left` - `right`, or 0 if that is negative. Either can be negative itself, in two's complement.
std::uint64_t get_excess(std::uint64_t left, std::uint64_t right) {
  return static_cast<std::int64_t>(left - right) > 0 ? left - right : 0;
}

// What a key volume or a root can grant.
struct Budget {
  std::uint64_t free_bytes = kUnlimitedFreeBytes;
  std::uint64_t free_quota_bytes = kUnlimitedFreeBytes;  // As if a root's own allowance were unlimited.
  bool is_overhead_exceeded = false;
  bool needs_overhead_admission = false;  // By a root's key volume.
};

Budget compute_budget(Bucket& bucket) {
  const StateRecord& state = bucket.get_state();
  const VolumeProperties& properties = bucket.get_transaction().get_properties();
  Budget budget;
  if (!has_range_shards(properties)) {
    if (state.tenant_quota != 0)
      budget.free_bytes = budget.free_quota_bytes =
          get_excess(state.tenant_quota, state.reserved_bytes + count_bucket_holds(bucket));
    budget.is_overhead_exceeded = exceeds_overhead_limit(state.tenant_overhead_bytes, state.tenant_quota);
    return budget;
  }
  const std::uint64_t accounted_bytes = bucket.get_accounted_bytes();
  if (properties.size_bytes != 0) budget.free_quota_bytes = get_excess(properties.size_bytes, accounted_bytes);
  if (awaits_first_recall(bucket)) budget.free_quota_bytes = 0;
  if (state.allowance)
    budget.free_bytes = state.is_allowance_suspended ? 0 : get_excess(state.allowance->get_size(), accounted_bytes);
  budget.free_bytes = std::min(budget.free_bytes, budget.free_quota_bytes);
  if (const Handled<void> fits = bucket.check_overhead(); !fits) {
    budget.is_overhead_exceeded = fits.error() == Outcome::overhead_exceeded;
    budget.needs_overhead_admission = !budget.is_overhead_exceeded;
  }
  return budget;
}

bool has_shortage(Bucket& bucket) {
  const std::optional<std::uint64_t> shortage_ms = bucket.get_state().shortage_ms;
  return shortage_ms && bucket.get_time_ms() - *shortage_ms < kShortageDurationMs;
}

// All range shards of a bucket can be busy at once.
std::uint64_t get_reserve(const VolumeProperties& properties, std::uint64_t free_bytes) {
  if (!has_range_shards(properties)) return free_bytes / kReserveDivisor;
  return std::min(free_bytes / std::max<std::uint64_t>(kReserveDivisor, 2ULL * count_shards(properties)),
                  get_shard_size(properties));
}

}  // namespace

void recount_allowances(Bucket& bucket) {
  StateRecord& state = bucket.get_state();
  state.reserved_bytes = state.tenant_overhead_bytes = 0;
  const std::string table = make_key(Table::allowances);
  for (const KeyValue& row : bucket.get_transaction().scan_keys(table, get_prefix_end(table), kMaxShardCount)) {
    const AllowanceRecord record = bucket.parse<AllowanceRecord>(row.value).value_or(AllowanceRecord{});
    state.reserved_bytes += record.allowance.get_size();
    state.tenant_overhead_bytes += record.overhead_bytes;
  }
}

Handled<SettleAllowance::Reply> handle_command(Bucket& bucket, SettleAllowance& command) {
  reclaim_expired_blobs(bucket);
  StateRecord& state = bucket.get_state();
  Allowance allowance = state.allowance.value_or(Allowance{});
  allowance.granted_bytes = std::max(allowance.granted_bytes, command.granted_bytes);
  state.is_allowance_suspended = command.is_suspended.value_or(state.is_allowance_suspended);
  const std::uint64_t used_bytes = bucket.get_accounted_bytes();
  if (state.is_allowance_suspended) allowance.returned_bytes += get_excess(allowance.get_size(), used_bytes);
  state.allowance = allowance;
  const std::uint64_t overhead_bytes = bucket.get_overhead_bytes();
  const bool is_admitted = command.admits_overhead || command.is_suspended == false;
  state.overhead.admitted_bytes =
      is_admitted ? overhead_bytes : std::min(state.overhead.admitted_bytes, overhead_bytes);
  return SettleAllowance::Reply{allowance.granted_bytes, allowance.returned_bytes, used_bytes, overhead_bytes};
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
  allowance.granted_bytes += get_excess(used_end, allowance.granted_bytes);
  const std::uint64_t added_bytes =
      command.missing_bytes - std::min(command.missing_bytes, allowance.granted_bytes - used_end);
  record.overhead_bytes = command.report->overhead_bytes;
  state.tenant_overhead_bytes += record.overhead_bytes;
  state.reserved_bytes += allowance.get_size();
  const Budget budget = compute_budget(bucket);
  RequestAllowance::Reply reply{.is_overhead_exceeded = budget.is_overhead_exceeded};
  const bool fits_quota = added_bytes <= budget.free_quota_bytes && !budget.is_overhead_exceeded;
  reply.is_sufficient = fits_quota && added_bytes <= budget.free_bytes && !budget.needs_overhead_admission;
  reply.needs_tenant_allowance = fits_quota && !reply.is_sufficient;
  if (added_bytes > (command.is_contended ? budget.free_bytes : budget.free_quota_bytes) &&
      !awaits_first_recall(bucket))
    state.shortage_ms = bucket.get_time_ms();
  // A root uses what it has not granted, so it only asks whether that suffices.
  if (has_range_shards(bucket.get_transaction().get_properties()) &&
      command.volume == bucket.get_transaction().get_volume_id())
    return reply;
  if (added_bytes != 0 && reply.is_sufficient) {
    const std::uint64_t grant =
        added_bytes + (has_shortage(bucket)
                           ? 0
                           : get_reserve(bucket.get_transaction().get_properties(), budget.free_bytes - added_bytes));
    allowance.granted_bytes += grant;
    state.reserved_bytes += grant;
  }
  bucket.store(key, record);
  reply.granted_bytes = allowance.granted_bytes;
  return reply;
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
