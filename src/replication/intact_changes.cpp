#include "replication/intact_changes.h"

#include "base/try.h"

namespace fhv {
namespace {

// A failing disk is slow, and a pull must return within its timeout.
constexpr Duration kMaxBisectionTime = 2s;

template <typename T>
bool is_corrupt(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::corrupt;
}

// Precondition: [start, end) lies within `extent`.
void clip_extent(Operation& extent, std::uint64_t start, std::uint64_t end) {
  if (end - start != std::max(extent.length, extent.data.size())) extent.checksum = 0;
  if (extent.data.empty()) {
    extent.length = end - start;
  } else {
    extent.data = extent.data.slice(start - extent.offset, end - start);
  }
  extent.offset = start;
}

void append_lost_extent(std::vector<Change>& changes, Change lost) {
  lost.operation.type = Operation::Type::lose_extent;
  lost.operation.checksum = 0;
  if (!changes.empty() && is_lost_extent(changes.back()) && changes.back().sequence == lost.sequence &&
      get_address_range(changes.back().operation).end == get_address_range(lost.operation).start) {
    changes.back().operation.length += lost.operation.length;
  } else {
    changes.push_back(std::move(lost));
  }
}

// Appends the part of the listed `extent` before result.next to `result`, bisecting it down to the unreadable sectors.
// It selects by stamp, so bytes that are overwritten meanwhile are omitted. After `deadline`, it lowers result.next to
// the end of the next unreadable sector.
Task<Status> read_sectors(Store& store, VolumeId volume, Change extent, Instant deadline, ChangeBatch& result) {
  const auto [start, end] = get_address_range(extent.operation);
  for (ChangeRange range{.after = extent.sequence - 1, .through = extent.sequence, .start = start};
       range.start < std::min(end, result.next);) {
    range.end = std::min(end, result.next);
    Result<ChangeBatch> batch = co_await store.read_changes(volume, range, extent.operation.length);
    if (batch) {
      std::ranges::move(batch->changes, std::back_inserter(result.changes));
      range.start = std::move(batch->next);
      continue;
    }
    if (!is_corrupt(batch)) co_return std::unexpected(std::move(batch.error()));
    const std::uint64_t offset = range.start.offset;
    const std::uint64_t midpoint =
        std::max((offset + (range.end.offset - offset) / 2) / kSectorSize, offset / kSectorSize + 1) * kSectorSize;
    Change first = extent;
    clip_extent(first.operation, offset, std::min(midpoint, range.end.offset));
    range.start.offset += first.operation.length;
    if (midpoint >= range.end.offset) {
      append_lost_extent(result.changes, std::move(first));
      if (get_time() >= deadline) result.next = range.start;
    } else {
      FHV_TRY(co_return, co_await read_sectors(store, volume, std::move(first), deadline, result));
    }
  }
  co_return Status{};
}

// Removes the extents and tombstones from batch.next on.
void clip_batch(ChangeBatch& batch) {
  std::erase_if(batch.changes,
                [&](const Change& change) { return get_address_range(change.operation).start >= batch.next; });
  for (auto& [stamp, operation] : batch.changes) {
    if (get_address_range(operation).end > batch.next) clip_extent(operation, operation.offset, batch.next.offset);
  }
}

}  // namespace

Result<ChangeBatch> list_intact_changes(Store& store, VolumeId volume, const ChangeRange& range,
                                        std::size_t max_bytes) {
  for (;; max_bytes /= 2) {
    Result<ChangeBatch> batch = store.list_changes(volume, range, max_bytes);
    if (!is_corrupt(batch) || max_bytes <= 1) return batch;
  }
}

Task<Result<ChangeBatch>> read_intact_changes(Store& store, VolumeId volume, ChangeRange range, std::size_t max_bytes) {
  const Instant deadline = get_time() + kMaxBisectionTime;
  if (Result<ChangeBatch> batch = co_await store.read_changes(volume, range, max_bytes); !is_corrupt(batch)) {
    co_return batch;
  }
  FHV_TRY_VALUE(co_return, readable, list_intact_changes(store, volume, range, max_bytes));
  range.end = std::move(readable.next);
  FHV_TRY_VALUE(co_return, chunks,
                store.split_changes(volume, range, std::max<std::size_t>(max_bytes, kSectorSize), 1));
  range.end = std::move(chunks.front().end);
  FHV_TRY_VALUE(co_return, batch, store.list_changes(volume, range, max_bytes));
  for (Change& change : std::exchange(batch.changes, {})) {
    if (change.operation.type == Operation::Type::write_extent) {
      FHV_TRY(co_return, co_await read_sectors(store, volume, std::move(change), deadline, batch));
    } else {
      batch.changes.push_back(std::move(change));
    }
  }
  clip_batch(batch);
  co_return batch;
}

std::vector<AddressRange> list_lost_ranges(const std::vector<Change>& changes) {
  std::vector<AddressRange> ranges;
  for (const Change& change : changes) {
    if (is_lost_extent(change)) ranges.push_back(get_address_range(change.operation));
  }
  return ranges;
}

std::vector<Change> select_live_parts(const std::vector<Change>& changes, std::vector<AddressRange> excluded) {
  std::ranges::sort(excluded, {}, &AddressRange::start);
  // The ends then ascend too, and the ranges still cover the same addresses.
  for (std::size_t index = 1; index < excluded.size(); ++index)
    excluded[index].end = std::max(excluded[index].end, excluded[index - 1].end);
  std::vector<Change> parts;
  for (const Change& change : changes) {
    const bool is_extent = change.operation.type == Operation::Type::write_extent ||
                           change.operation.type == Operation::Type::remote_extent;
    if (!is_extent && change.operation.type != Operation::Type::put_key) continue;
    for (auto [start, end] = get_address_range(change.operation); start < end;) {
      const auto next_excluded = std::ranges::upper_bound(excluded, start, {}, &AddressRange::end);
      const bool is_cut = next_excluded != excluded.end() && next_excluded->start < end;
      if (!is_cut || start < next_excluded->start) {
        Operation& part = parts.emplace_back(change).operation;
        if (is_extent) clip_extent(part, start.offset, (is_cut ? next_excluded->start : end).offset);
      }
      start = is_cut ? next_excluded->end : end;
    }
  }
  return parts;
}

std::optional<ChangeRange> find_omitted_range(const ChangeRange& range, const PullChangesReply& reply) {
  if (reply.omitted_through == 0) return std::nullopt;
  return ChangeRange{range.after, reply.omitted_through, reply.batch.next, {.key = reply.batch.next.key + '\0'}};
}

AddressRange get_address_range(const Operation& operation) {
  if (operation.type == Operation::Type::put_key || operation.type == Operation::Type::delete_key)
    return {{.key = operation.key}, {.key = operation.key + '\0'}};
  const std::uint64_t length = operation.data.empty() ? operation.length : operation.data.size();
  return make_address_range({operation.object, operation.offset, length});
}

AddressRange make_address_range(const ExtentRange& range) {
  return {{Address::Space::extents, {}, range.object, range.offset},
          {Address::Space::extents, {}, range.object, range.offset + range.length}};
}

std::string describe_address(const Address& address) {
  if (address.space == Address::Space::keys) return fmt::format("key {:?}", address.key);
  return fmt::format("offset {} of object {}", address.offset, address.object);
}

}  // namespace fhv
