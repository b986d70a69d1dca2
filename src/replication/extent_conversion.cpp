// A remote_extent operation inserts its version wherever no newer one hides it, since a copy with a gap may lack the
// data. So it must name no version that a punch has removed, and whose tombstone can expire before it is applied.

#include "replication/extent_conversion.h"

#include "base/try.h"
#include "replication/intact_changes.h"
#include "store/remote_extent.h"

namespace fhv {
namespace {

using Versions = std::span<const OffloadedVersion>;

std::uint64_t get_end(const OffloadedVersion& version) {
  return version.extent.range.offset + version.extent.range.length;
}

// Returns the longest prefix whose ranges are adjacent.
Versions select_run(Versions versions) {
  const auto is_apart = [](const OffloadedVersion& left, const OffloadedVersion& right) {
    return left.extent.range.object != right.extent.range.object || get_end(left) != right.extent.range.offset;
  };
  const auto last = std::ranges::adjacent_find(versions, is_apart);
  return last == versions.end() ? versions : Versions(versions.begin(), last + 1);
}

// Returns the ranges of the tail's operations on the objects from `first_object` to `last_object`.
std::vector<ExtentRange> list_tail_extents(const CopyState& copy, std::uint64_t first_object,
                                           std::uint64_t last_object) {
  std::vector<ExtentRange> ranges;
  for (const Mutation& mutation : copy.tail) {
    for (const Operation& operation : mutation.operations) {
      if (operation.type == Operation::Type::put_key || operation.type == Operation::Type::delete_key) continue;
      if (operation.object >= first_object && operation.object <= last_object)
        ranges.push_back({operation.object, operation.offset, operation.length + operation.data.size()});
    }
  }
  return ranges;
}

Status visit_changes(Store& store, VolumeId volume, ChangeRange range, const auto& visit) {
  while (range.start < range.end) {
    FHV_TRY_VALUE(return, batch, store.list_changes(volume, range, kMaxValueSize));
    std::ranges::for_each(batch.changes, visit);
    range.start = std::move(batch.next);
  }
  return {};
}

// Precondition: the ranges of `run` are adjacent, and no operation of the tail overlaps them.
Status convert_run(Store& store, VolumeId volume, Versions run, Conversion& conversion) {
  const auto [object, start, first_length] = run.front().extent.range;
  const AddressRange addresses = make_address_range({object, start, get_end(run.back()) - start});
  ChangeRange range{.start = addresses.start, .end = addresses.end};
  bool has_tombstone = false;
  const auto convert_change = [&](const Change& change) {
    const Operation& stored = change.operation;
    has_tombstone |= stored.type == Operation::Type::punch_extent;
    if (stored.type != Operation::Type::write_extent) return;
    const std::uint64_t stored_end = stored.offset + stored.length;
    for (auto version = std::ranges::upper_bound(run, stored.offset, {}, get_end);
         version != run.end() && version->extent.range.offset < stored_end; ++version) {
      if (version->stamp != change.sequence) continue;
      const std::uint64_t offset = std::max(stored.offset, version->extent.range.offset);
      const RemoteExtent part{{stored.object, offset, std::min(stored_end, get_end(*version)) - offset},
                              version->extent.address + (offset - version->extent.range.offset)};
      conversion.operations.push_back(make_remote_operation(part, version->stamp));
      conversion.converted_bytes += part.range.length;
    }
  };
  FHV_TRY(return, visit_changes(store, volume, range, convert_change));
  if (!has_tombstone) return {};
  // An old tombstone of the head expires with the snapshot below it, possibly before a copy with a gap has pulled it.
  // That copy would keep the inserted version as its head, so the tombstone is renewed.
  range.after = 1;
  range.is_flattened = true;
  return visit_changes(store, volume, range, [&](const Change& change) {
    if (change.operation.type == Operation::Type::punch_extent) conversion.operations.push_back(change.operation);
  });
}

}  // namespace

Result<Conversion> plan_conversion(Store& store, VolumeId volume, Versions versions) {
  Conversion conversion;
  if (versions.empty()) return conversion;
  const CopyState& copy = store.get_copy(volume);
  const bool changes_snapshots = std::ranges::any_of(copy.tail, &Mutation::changes_snapshots);
  const auto [first, last] =
      std::ranges::minmax(versions, {}, [](const auto& version) { return version.extent.range.object; });
  const std::vector<ExtentRange> tail_extents =
      list_tail_extents(copy, first.extent.range.object, last.extent.range.object);
  std::vector<OffloadedVersion> selected;
  for (const OffloadedVersion& version : versions) {
    const auto overlaps_version = [&](const ExtentRange& range) {
      return range.object == version.extent.range.object && range.offset < get_end(version) &&
             range.offset + range.length > version.extent.range.offset;
    };
    if (changes_snapshots || std::ranges::any_of(tail_extents, overlaps_version)) {
      conversion.postponed_stamp = std::min(conversion.postponed_stamp.value_or(kHead), version.stamp);
    } else {
      selected.push_back(version);
    }
  }
  for (Versions remaining = selected; !remaining.empty();) {
    const Versions run = select_run(remaining);
    FHV_TRY(return, convert_run(store, volume, run, conversion));
    remaining = remaining.subspan(run.size());
  }
  if (conversion.converted_bytes == 0) conversion.operations.clear();
  return conversion;
}

}  // namespace fhv
