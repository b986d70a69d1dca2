// A bucket's own checks of its used bytes and its overhead.

#include "ownership/shards.h"
#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

// The store keeps a deleted key twice: as a tombstone, and in the queue that expires it.
constexpr std::uint64_t kEntriesPerTombstone = 2;
constexpr std::uint64_t kIndexEntryOverhead = 32;

Overhead advance_period(Overhead overhead, std::uint64_t now_ms) {
  const std::uint64_t period = now_ms / kTombstonePeriodMs;
  if (period == overhead.tombstone_period) return overhead;
  overhead.previous_tombstone_bytes = period == overhead.tombstone_period + 1 ? overhead.tombstone_bytes : 0;
  overhead.tombstone_bytes = 0;
  overhead.tombstone_period = period;
  return overhead;
}

}  // namespace

std::uint64_t get_charge(std::uint64_t size, std::string_view key, const Attributes& attributes) {
  const std::uint64_t metadata_size = key.size() + get_text_size(attributes.headers) + get_text_size(attributes.tags);
  return get_charge(std::max(size, metadata_size));
}

// Releases before 0.4 charged only the data.
std::uint64_t get_charge(std::string_view key, const ObjectInfo& info) {
  return info.published_unix_ms == 0 ? get_charge(info.size) : get_charge(info.size, key, info.attributes);
}

std::int64_t Bucket::get_accounted_bytes() {
  const StateRecord& state = get_state();
  const std::uint64_t reserved_bytes = has_range_shards(transaction_.get_properties()) ? state.reserved_bytes : 0;
  return static_cast<std::int64_t>(state.used_bytes + reserved_bytes + (state.split ? state.split->departed_bytes : 0));
}

bool Bucket::is_metered() {
  const StateRecord& state = get_state();
  return transaction_.get_properties().size_bytes != 0 || state.allowance ||
         (state.split && state.split->recalled_quota);
}

bool awaits_first_recall(Bucket& bucket) {
  const std::optional<SplitState>& split = bucket.get_state().split;
  return has_range_shards(bucket.get_transaction().get_properties()) && bucket.is_metered() &&
         !(split && split->recalled_quota);
}

Handled<void> Bucket::check_quota(std::uint64_t added_bytes, std::uint64_t freed_bytes) {
  if (added_bytes <= freed_bytes) return {};
  const StateRecord& state = get_state();
  const auto quota = static_cast<std::int64_t>(transaction_.get_properties().size_bytes);
  missing_bytes_ = added_bytes - freed_bytes;
  const auto needed_bytes = static_cast<std::int64_t>(get_accounted_bytes() + missing_bytes_);
  if (quota != 0 && needed_bytes > quota) return std::unexpected(Outcome::quota_exceeded);
  if (awaits_first_recall(*this)) return std::unexpected(Outcome::quota_exceeded);
  if (state.allowance && (state.is_allowance_suspended || needed_bytes > state.allowance->get_size()))
    return std::unexpected(Outcome::allowance_exhausted);
  return check_overhead();
}

// The allowances add up to at most the tenant's quota, so they also bound the overhead that is not yet reported.
Handled<void> Bucket::check_overhead() {
  const StateRecord& state = get_state();
  const std::uint64_t overhead_bytes = get_overhead_bytes();
  if (exceeds_overhead_limit(overhead_bytes, transaction_.get_properties().size_bytes))
    return std::unexpected(Outcome::overhead_exceeded);
  if (!state.allowance) return {};
  const auto capacity = static_cast<std::int64_t>(static_cast<std::uint64_t>(state.allowance->get_size()) -
                                                  (state.split ? state.split->departed_bytes : 0));
  if (overhead_bytes > state.overhead.admitted_bytes + std::max<std::int64_t>(capacity, kMaxRootOnlySize))
    return std::unexpected(Outcome::allowance_exhausted);
  return {};
}

std::uint64_t Bucket::get_overhead_bytes() {
  const Overhead overhead = advance_period(get_state().overhead, get_time_ms());
  const std::uint64_t shard_bytes =
      has_range_shards(transaction_.get_properties()) ? get_state().tenant_overhead_bytes : 0;
  return shard_bytes + overhead.retained_bytes + overhead.tombstone_bytes + overhead.previous_tombstone_bytes;
}

void Bucket::set_retained_bytes(BlobRecord& blob, std::uint64_t byte_count) {
  std::uint64_t& total_bytes = get_state().overhead.retained_bytes;
  // An owner of release 0.3 drops the total.
  total_bytes -= std::min(total_bytes, std::exchange(blob.retained_bytes, byte_count));
  total_bytes += byte_count;
}

void Bucket::delete_named_key(std::string key) {
  Overhead& overhead = get_state().overhead;
  overhead = advance_period(overhead, get_time_ms());
  overhead.tombstone_bytes += kEntriesPerTombstone * (key.size() + kIndexEntryOverhead);
  transaction_.delete_key(std::move(key));
}

}  // namespace fhv::bucket
