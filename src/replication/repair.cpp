#include "replication/repair.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "replication/change_checksum.h"
#include "replication/intact_changes.h"
#include "replication/quarantine.h"
#include "store/cached_reads.h"
#include "store/extent.h"
#include "store/packed_changes.h"

namespace fhv {
namespace {

constexpr std::size_t kChunkBytes = 256 * kKiB;
constexpr std::uint32_t kVerifiedChunkBytes = 4 * store::kMaxChecksummedSize;
constexpr Duration kSpaceCheckInterval = 1s;
constexpr CallOptions kPullOptions{Channel::data, 10s};

Task<Result<ChangeBatch>> pull_chunk(const RepairSource& source, ChangeRange range,
                                     std::uint32_t max_bytes = kChunkBytes) {
  PullChangesRequest request{
      .target = source.target, .max_bytes = max_bytes, .accepts_lost_extents = true, .accepts_partial_key = true};
  if (source.quarantine_id) request.target.volume = source.quarantine_id;
  ChangeBatch batch;
  for (std::optional<ChangeRange> remainder = std::move(range); remainder;) {
    request.range = std::move(*remainder);
    FHV_TRY_VALUE(co_return, reply, co_await source.transport->call(source.node_name, request, kPullOptions));
    FHV_TRY(co_return, verify_checksum(reply.checksum, compute_checksum(request.range, reply.batch), source.node_name));
    remainder = find_omitted_range(request.range, reply);
    std::ranges::move(reply.batch.changes, std::back_inserter(batch.changes));
    batch.next = std::move(reply.batch.next);
    batch.snapshots = std::move(reply.batch.snapshots);
  }
  co_return batch;
}

bool has_verified_data(const Change& change) {
  const Operation& operation = change.operation;
  return operation.checksum != 0 &&
         operation.checksum == compute_extent_checksum(compute_payload_checksum({&operation.data, 1}));
}

// Content that was deleted after `through` must not return, which its tombstone prevents only above the horizon.
Task<Status> merge_repair(const RepairSource& source, Sequence through, std::vector<Change> changes) {
  const CopyState& copy = source.store->get_copy(source.target.volume);
  if (copy.applied < through || copy.tombstone_horizon > through) {
    co_return make_error(ErrorCode::wrong_state, "the copy changed during its repair at sequence {}", through);
  }
  std::uint64_t byte_count = 0;
  for (const auto& [stamp, operation] : changes) {
    if (operation.type == Operation::Type::write_extent) byte_count += operation.data.size();
  }
  // The store would wait for the space indefinitely.
  const auto check_space = [&]() -> Status {
    if (byte_count <= source.store->get_usage().get_write_limit()) return {};
    return make_error(ErrorCode::no_space, "the node has no space to repair {} bytes", byte_count);
  };
  FHV_TRY(co_return, check_space());
  const Future<Done> merged = source.store->merge(source.target.volume, std::move(changes));
  while (!co_await merged.wait_for(kSpaceCheckInterval)) FHV_TRY(co_return, check_space());
  co_return Status{};
}

// True if `error`, of a pull, proves that the source cannot supply the stamps that were asked for. A refusal with a
// status is about the source's generation, and most with `busy` are about its load.
bool proves_absence(const RepairSource& source, const Error& error) {
  return (error.code == ErrorCode::busy && error.message.contains(kLackedChangesText)) ||
         (error.code == ErrorCode::wrong_state && error.detail.empty()) || error.code == ErrorCode::corrupt ||
         (error.code == ErrorCode::not_found && source.quarantine_id);
}

// Yields the lose_extent changes of `range`. Fails with `corrupt` if the index is damaged.
Task<Result<std::vector<Change>>> list_lost_extents(Store& store, VolumeId volume, AddressRange addresses) {
  std::vector<Change> lost_extents;
  for (ChangeRange range{.start = addresses.start, .end = addresses.end}; range.start < range.end;) {
    FHV_TRY_VALUE(co_return, batch, co_await read_intact_changes(store, volume, range, kChunkBytes));
    std::ranges::copy_if(batch.changes, std::back_inserter(lost_extents), is_lost_extent);
    range.start = std::move(batch.next);
  }
  co_return lost_extents;
}

}  // namespace

RepairSource make_repair_source(Store& store, Transport& transport, const Configuration& configuration,
                                const Member& member) {
  return {&store, &transport, {configuration.volume, member.id, configuration.generation}, member.name};
}

Task<Result<RepairProgress>> repair_chunk(RepairSource source, AddressRange addresses, RepairedData data) {
  const VolumeId volume = source.target.volume;
  const ChangeRange range{
      .through = source.store->get_copy(volume).applied, .start = addresses.start, .end = addresses.end};
  const bool is_verified = data == RepairedData::verified;
  Result<ChangeBatch> batch = co_await pull_chunk(source, range, is_verified ? kVerifiedChunkBytes : kChunkBytes);
  if (!batch && batch.error().code == ErrorCode::corrupt) {
    // The source's index is damaged here, so the repair continues where the local one stops being readable.
    FHV_TRY_VALUE(co_return, local, list_intact_changes(*source.store, volume, range, kChunkBytes));
    co_return RepairProgress{std::move(local.next), true};
  }
  if (!batch) {
    co_return make_error(ErrorCode::unreachable, "node {} did not supply the range: {}", source.node_name,
                         batch.error().message);
  }
  const bool is_source_damaged = std::erase_if(batch->changes, is_lost_extent) > 0;
  if (data == RepairedData::uncontradicted) {
    std::erase_if(batch->changes,
                  [](const Change& change) { return change.operation.checksum != 0 && !has_verified_data(change); });
  }
  if (is_verified) {
    std::erase_if(batch->changes, std::not_fn(has_verified_data));
    // The end of a chunk can divide an extent, whose parts have no checksum in release 0.5. The next chunk has all of
    // it.
    Address overlap_start = batch->next;
    overlap_start.offset -= std::min(overlap_start.offset, store::kMaxChecksummedSize);
    if (batch->next < range.end && overlap_start > range.start) batch->next = std::move(overlap_start);
  }
  if (!batch->changes.empty()) {
    log_message(LogLevel::warning, "volume {:016x}: checksum mismatch after {}; repairing from {}", volume.value,
                describe_address(range.start), source.node_name);
    ++get_metric(MetricType::counter, "fhv_checksum_repairs_total", "Ranges rewritten after a checksum mismatch.");
    FHV_TRY(co_return, co_await merge_repair(source, range.through, std::move(batch->changes)));
  }
  co_return RepairProgress{std::move(batch->next), is_source_damaged};
}

Task<Result<RepairProgress>> repair_range(RepairSource source, AddressRange range, RepairedData data) {
  bool is_source_damaged = false;
  while (range.start < range.end) {
    FHV_TRY_VALUE(co_return, progress, co_await repair_chunk(source, range, data));
    is_source_damaged |= progress.is_source_damaged;
    range.start = std::move(progress.next);
  }
  co_return RepairProgress{std::move(range.end), is_source_damaged};
}

Task<Result<std::vector<Change>>> fetch_lost_extent(RepairSource source, Change lost) {
  FHV_CHECK(is_lost_extent(lost));
  const AddressRange addresses = get_address_range(lost.operation);
  std::vector<Change> parts;
  for (ChangeRange range{0, lost.sequence, addresses.start, addresses.end}; range.start < range.end;) {
    Result<ChangeBatch> batch = co_await pull_chunk(source, range);
    if (!batch) {
      if (!proves_absence(source, batch.error())) co_return std::unexpected(std::move(batch.error()));
      // A copy with a gap below the stamp serves only the narrow range, and one with a higher horizon only the wide
      // one.
      if (std::exchange(range.after, lost.sequence - 1) == lost.sequence - 1) break;
      continue;
    }
    for (Change& change : batch->changes) {
      if (change.sequence == lost.sequence && change.operation.type == Operation::Type::write_extent)
        parts.push_back(std::move(change));
    }
    range.start = std::move(batch->next);
  }
  co_return parts;
}

Task<Result<Address>> merge_tombstones(RepairSource source, ChangeRange range) {
  FHV_TRY_VALUE(co_return, batch, co_await pull_chunk(source, range));
  std::erase_if(batch.changes, [](const Change& change) {
    return change.operation.type != Operation::Type::delete_key &&
           change.operation.type != Operation::Type::punch_extent;
  });
  if (batch.snapshots) source.store->merge_snapshots(source.target.volume, *batch.snapshots);
  if (!batch.changes.empty()) co_await source.store->merge(source.target.volume, std::move(batch.changes));
  co_return std::move(batch.next);
}

Task<Result<std::vector<AddressRange>>> fetch_lost_ranges(RepairSource source, ChangeRange range) {
  std::vector<AddressRange> lost_ranges;
  while (range.start < range.end) {
    FHV_TRY_VALUE(co_return, batch, co_await pull_chunk(source, range));
    std::ranges::move(list_lost_ranges(batch.changes), std::back_inserter(lost_ranges));
    range.start = std::move(batch.next);
  }
  co_return lost_ranges;
}

Task<Status> salvage_range(RepairSource source, AddressRange range) {
  const Sequence applied = source.store->get_copy(source.target.volume).applied;
  FHV_TRY_VALUE(co_return, lost_extents, co_await list_lost_extents(*source.store, source.target.volume, range));
  const auto [first_id, second_id] = get_quarantine_ids(source.target.volume);
  for (const VolumeId id : {VolumeId{}, first_id, second_id}) {
    source.quarantine_id = id;
    for (const Change& lost : lost_extents) {
      FHV_TRY_VALUE(co_return, parts, co_await fetch_lost_extent(source, lost));
      if (!parts.empty()) FHV_TRY(co_return, co_await merge_repair(source, applied, std::move(parts)));
    }
  }
  co_return Status{};
}

Task<ScrubResult> scrub_chunk(RepairSource source, AddressRange range) {
  Store& store = *source.store;
  const VolumeId volume = source.target.volume;
  const ChangeRange selection{.start = range.start, .end = range.end};
  const auto read = co_await run_cached_read(store, [&] { return store.read_changes(volume, selection, kChunkBytes); });
  Result<ChangeBatch> batch = co_await read;
  if (batch) {
    ScrubResult result{.next = std::move(batch->next)};
    for (const Change& change : batch->changes) result.byte_count += get_payload_size(change.operation);
    co_return result;
  }
  // Without a readable index, the source determines the end of the chunk.
  const Result<std::vector<ChangeChunk>> chunks = store.split_changes(volume, selection, kChunkBytes, 1);
  if (chunks) range.end = chunks->front().end;
  ScrubResult result{.next = range.end, .byte_count = kChunkBytes};
  if (batch.error().code != ErrorCode::corrupt) {
    result.status = std::unexpected(std::move(batch.error()));
    co_return result;
  }
  Result<RepairProgress> repaired = co_await (chunks ? repair_range(source, range) : repair_chunk(source, range));
  if (!repaired) {
    result.status = make_error(ErrorCode::unreachable, "{}", repaired.error().message);
    co_return result;
  }
  result.next = range.end = repaired->next;
  co_await store.sync();  // A restart forgets the report of the damage.
  const Result<std::vector<Change>> lost_extents = co_await list_lost_extents(store, volume, range);
  if (!lost_extents) {
    const bool may_give_up = !repaired->is_source_damaged && lost_extents.error().code == ErrorCode::corrupt;
    result.status =
        make_error(may_give_up ? ErrorCode::corrupt : ErrorCode::unreachable, "{}", lost_extents.error().message);
  } else if (repaired->is_source_damaged) {
    for (const Change& lost : *lost_extents) result.lost_ranges.push_back(get_address_range(lost.operation));
  } else if (!lost_extents->empty()) {
    result.status = make_error(ErrorCode::corrupt, "{} is unreadable after its repair",
                               describe_address(get_address_range(lost_extents->front().operation).start));
  }
  co_return result;
}

}  // namespace fhv
