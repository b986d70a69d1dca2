#include "replication/space_check.h"

#include "base/try.h"
#include "replication/intact_changes.h"
#include "store/snapshots.h"
#include "volume/kind_traits.h"
#include "volume/snapshot/staging.h"

namespace fhv {
namespace {

// What the keys of a request may take beyond the limits, and how much more for each deletion or punch.
constexpr std::uint64_t kKeyAllowance = 512;
constexpr std::uint64_t kRemovalAllowance = 2 * kKiB;
// The uncharged values of a mutation that uses the reserve: half of the least overdraft while that is not exhausted.
constexpr std::uint64_t kMaxUnchargedReserveBytes = 256 * kKiB;
// An extent with more holes than this counts as unallocated beyond them.
constexpr std::size_t kMaxListedExtents = 8192;

struct Demand {
  std::uint64_t extent_bytes = 0;
  std::uint64_t replaced_extent_bytes = 0;
  std::uint64_t value_bytes = 0;
  std::uint64_t added_key_bytes = 0;
  std::uint64_t uncharged_bytes = 0;  // Of values, and in neither of the above.
  std::uint64_t key_allowance = kKeyAllowance;

  std::uint64_t get_added_bytes() const {
    return extent_bytes - replaced_extent_bytes + (added_key_bytes > key_allowance ? added_key_bytes : 0);
  }
  bool may_use_reserve() const {
    return extent_bytes == 0 && value_bytes <= key_allowance && uncharged_bytes <= kMaxUnchargedReserveBytes;
  }
};

// Returns 0 if there is none. It may also be an uncommitted deletion of one.
Sequence find_newest_snapshot(const CopyState& copy) {
  const auto pending = std::find_if(copy.tail.rbegin(), copy.tail.rend(), std::mem_fn(&Mutation::changes_snapshots));
  if (pending != copy.tail.rend()) return pending->sequence;
  return copy.snapshots.sequences.empty() ? Sequence{} : copy.snapshots.sequences.back();
}

// Returns a lower bound on the bytes that `operation` replaces and that `snapshot`, the newest, does not keep.
Result<std::uint64_t> measure_freed_bytes(Store& store, VolumeId volume, const Operation& operation,
                                          Sequence snapshot) {
  const auto [start, end] = get_address_range(operation);
  FHV_TRY_VALUE(return, batch,
                      store.list_changes(volume, {snapshot, kHead, start, end, /*is_flattened=*/true}, kMaxValueSize));
  std::uint64_t byte_count = 0;
  for (const auto& [stamp, replaced] : batch.changes) {
    if (replaced.type == operation.type) byte_count += replaced.length + get_payload_size(replaced);
  }
  return std::min<std::uint64_t>(byte_count, get_payload_size(operation));
}

// Adds a put that has a reduced charge. Returns false, and adds nothing, for other operations.
// A snapshot keeps at most one version of each such record, so it is disregarded.
Result<bool> add_reduced_charge(Store& store, const Configuration& configuration, const Operation& operation,
                                Demand& demand) {
  if (operation.type != Operation::Type::put_key) return false;
  const RecordCharge charge = get_kind_traits(configuration.properties.kind).get_record_charge(operation.key);
  if (charge == RecordCharge::full) return false;
  std::uint64_t uncharged_bytes = operation.data.size();
  if (charge != RecordCharge::none) {
    FHV_TRY_VALUE(return, old_value, store.get_value(configuration.volume, operation.key));
    if (!old_value) return false;
    if (charge == RecordCharge::growth) uncharged_bytes = std::min<std::uint64_t>(uncharged_bytes, old_value->size());
  }
  demand.uncharged_bytes += uncharged_bytes;
  demand.value_bytes += operation.data.size() - uncharged_bytes;
  demand.added_key_bytes += operation.data.size() - uncharged_bytes;
  return true;
}

// Uncommitted mutations are not considered, so what one of them allocates counts twice.
Result<Demand> measure_demand(Store& store, const Configuration& configuration,
                              const std::vector<Operation>& operations) {
  const VolumeId volume = configuration.volume;
  Demand demand;
  demand.key_allowance += get_kind_traits(configuration.properties.kind).extra_key_allowance;
  const Sequence snapshot = find_newest_snapshot(store.get_copy(volume));
  for (const Operation& operation : operations) {
    const std::uint64_t size = operation.data.size();
    if (is_snapshot_set_operation(operation)) {
      demand.key_allowance += kRemovalAllowance;  // Deleting a snapshot is how a full volume gets space.
      continue;
    }
    FHV_TRY_VALUE(return, is_reduced, add_reduced_charge(store, configuration, operation, demand));
    if (is_reduced) continue;
    if (snapshot != 0 && operation.type == Operation::Type::write_extent) {
      FHV_TRY_VALUE(return, freed_bytes, measure_freed_bytes(store, volume, operation, snapshot));
      demand.extent_bytes += size;
      demand.replaced_extent_bytes += freed_bytes;
    } else if (snapshot != 0 && operation.type == Operation::Type::put_key && !is_reserved_key(operation.key)) {
      FHV_TRY_VALUE(return, freed_bytes, measure_freed_bytes(store, volume, operation, snapshot));
      demand.value_bytes += size;
      demand.added_key_bytes += get_payload_size(operation) - freed_bytes;
    } else if (operation.type == Operation::Type::write_extent) {
      FHV_TRY_VALUE(return, extents,
                          store.list_extents(volume, {operation.object, operation.offset, size}, kMaxListedExtents));
      demand.extent_bytes += size;
      for (const ExtentRange& extent : extents) demand.replaced_extent_bytes += extent.length;
    } else if (operation.type == Operation::Type::put_key) {
      FHV_TRY_VALUE(return, old_value, store.get_value(volume, operation.key));
      demand.value_bytes += size;
      demand.added_key_bytes += old_value ? size - std::min(size, old_value->size()) : get_payload_size(operation);
    } else if (snapshot::is_staged_key(operation.key)) {
      // The record that replaces it takes over its space.
      FHV_TRY_VALUE(return, staged_value, store.get_value(volume, operation.key));
      demand.key_allowance += kRemovalAllowance + operation.key.size() + staged_value.value_or(Bytes()).size();
    } else {
      demand.key_allowance += kRemovalAllowance;
    }
  }
  return demand;
}

}  // namespace

StoreUsage intersect_usage(const StoreUsage& left, const StoreUsage& right) {
  return {.free_bytes = std::min(left.free_bytes, right.free_bytes),
          .overwrite_bytes = std::min(left.get_write_limit(), right.get_write_limit()),
          .is_reserve_exhausted = left.is_reserve_exhausted || right.is_reserve_exhausted};
}

Result<std::uint64_t> measure_allocation(Store& store, const Configuration& configuration,
                                         const std::vector<Operation>& operations, bool charges_overwrites) {
  FHV_TRY_VALUE(return, demand, measure_demand(store, configuration, operations));
  return charges_overwrites && !demand.may_use_reserve() ? get_payload_size(operations) : demand.get_added_bytes();
}

Status check_space(Store& store, const Configuration& configuration, const std::vector<Operation>& operations,
                   const StoreUsage& usage) {
  const std::uint64_t payload_bytes = get_payload_size(operations);
  if (payload_bytes <= usage.free_bytes) return {};
  FHV_TRY_VALUE(
      return, space_class,
            get_kind_traits(configuration.properties.kind).classify_space(store, configuration.volume, operations));
  if (space_class == SpaceClass::exempt) return {};
  FHV_TRY_VALUE(return, demand, measure_demand(store, configuration, operations));
  const std::uint64_t added_bytes = demand.get_added_bytes();
  if (added_bytes > usage.free_bytes) {
    return make_error(ErrorCode::no_space,
                      "a write that adds {} bytes to volume '{}' exceeds the {} bytes free on its copies", added_bytes,
                      configuration.properties.name, usage.free_bytes);
  }
  if (payload_bytes <= usage.get_write_limit() || (demand.may_use_reserve() && !usage.is_reserve_exhausted)) return {};
  return make_error(ErrorCode::no_space,
                    "a write of {} bytes to volume '{}' exceeds the {} bytes that its copies can reclaim",
                    payload_bytes, configuration.properties.name, usage.get_write_limit());
}

}  // namespace fhv
