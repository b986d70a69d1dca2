#include "replication/index_comparison.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "replication/change_checksum.h"
#include "replication/intact_changes.h"
#include "store/cached_reads.h"
#include "store/snapshots.h"

namespace fhv {
namespace {

constexpr std::size_t kChunkBytes = 256 * kKiB;
constexpr CallOptions kCompareOptions{Channel::bulk, 5s};

// Joins the adjacent parts of an extent, which each copy splits differently.
void append_change(std::vector<Change>& changes, Change change) {
  if (!changes.empty() && change.operation.type == Operation::Type::write_extent) {
    Operation& last = changes.back().operation;
    if (last.type == Operation::Type::write_extent && changes.back().sequence == change.sequence &&
        last.object == change.operation.object && last.offset + last.length == change.operation.offset) {
      last.length += change.operation.length;
      return;
    }
  }
  changes.push_back(std::move(change));
}

// Hashes the live part of `listed` that lies outside `excluded`. That is sorted by its start addresses.
std::uint64_t compute_index_digest(const std::vector<Change>& listed, std::vector<AddressRange> excluded) {
  // The ends then ascend too, and the ranges still cover the same addresses.
  for (std::size_t index = 1; index < excluded.size(); ++index)
    excluded[index].end = std::max(excluded[index].end, excluded[index - 1].end);
  std::vector<Change> included;
  for (const Change& change : listed) {
    const bool is_extent = change.operation.type == Operation::Type::write_extent;
    if (!is_extent && change.operation.type != Operation::Type::put_key) continue;
    for (auto [start, end] = get_address_range(change.operation); start < end;) {
      const auto next_excluded = std::ranges::upper_bound(excluded, start, {}, &AddressRange::end);
      const bool is_cut = next_excluded != excluded.end() && next_excluded->start < end;
      if (!is_cut || start < next_excluded->start) {
        Change part = change;
        if (is_extent) {
          part.operation.offset = start.offset;
          part.operation.length = (is_cut ? next_excluded->start : end).offset - start.offset;
        }
        append_change(included, std::move(part));
      }
      start = is_cut ? next_excluded->end : end;
    }
  }
  return compute_checksum(included);
}

std::uint64_t count_snapshots(const std::vector<Sequence>& sequences, Sequence through) {
  return std::ranges::upper_bound(sequences, through) - sequences.begin();
}

// Returns the ranges of the tail's operations that overlap `addresses`.
std::vector<AddressRange> list_tail_ranges(const CopyState& copy, const AddressRange& addresses) {
  std::vector<AddressRange> ranges;
  for (const Mutation& mutation : copy.tail) {
    for (const Operation& operation : mutation.operations) {
      AddressRange range = get_address_range(operation);
      if (range.start < addresses.end && range.end > addresses.start) ranges.push_back(std::move(range));
    }
  }
  return ranges;
}

// `ranges` is sorted by its start addresses.
bool covers_range(const std::vector<AddressRange>& ranges, AddressRange uncovered) {
  for (const AddressRange& range : ranges) {
    if (range.start <= uncovered.start) uncovered.start = std::max(uncovered.start, range.end);
  }
  return uncovered.start >= uncovered.end;
}

struct Comparison {
  Address next;
  bool is_equal = false;
};

// Only a failure of the local copy is `corrupt` or `wrong_state`.
Task<Result<Comparison>> compare_with_source(const RepairSource& source, AddressRange addresses) {
  const VolumeId volume = source.target.volume;
  CompareIndexRequest request{source.target, {.start = addresses.start, .end = addresses.end}};
  std::vector<AddressRange> tail_ranges;
  const auto list_local_changes = [&]() -> Result<ChangeBatch> {
    const CopyState& copy = source.store->get_copy(volume);
    if (std::ranges::any_of(copy.gaps, [&](const Gap& gap) { return gap.cursor < addresses.end; }))
      return make_error(ErrorCode::wrong_state, "the copy has {} gaps", copy.gaps.size());
    request.range.through = copy.applied;
    tail_ranges = list_tail_ranges(copy, addresses);
    return list_intact_changes(*source.store, volume, request.range, kChunkBytes);
  };
  FHV_TRY_VALUE(co_return, local, co_await run_cached_read(*source.store, list_local_changes));
  request.range.end = local.next;
  Result<CompareIndexReply> remote = co_await source.transport->call(source.node_name, request, kCompareOptions);
  // Version 0.2 cannot compare, and a move between versions must still finish.
  if (!remote && remote.error().code == ErrorCode::unsupported) co_return Comparison{addresses.end, true};
  if (!remote) {
    co_return make_error(ErrorCode::unreachable, "node {} did not compare its copy: {}", source.node_name,
                         remote.error().message);
  }
  // Either copy may then lack versions that only the deleted snapshot saw.
  if (local.snapshots && count_snapshots(local.snapshots->sequences, request.range.through) > remote->snapshot_count)
    co_return make_error(ErrorCode::unreachable, "node {} has deleted a snapshot since sequence {}", source.node_name,
                         request.range.through);
  remote->changed.push_back({remote->next, {.space = Address::Space::end}});
  if (compute_index_digest(local.changes, remote->changed) == remote->digest) co_return Comparison{remote->next, true};
  // The local tail can replace omitted data too, and a new owner can still lack that tail.
  for (AddressRange& range : tail_ranges) {
    range.start = std::max(range.start, addresses.start);
    if (covers_range(remote->changed, range)) continue;
    co_return make_error(ErrorCode::unreachable, "node {} lacks mutations after sequence {}", source.node_name,
                         request.range.through);
  }
  co_return Comparison{remote->next, false};
}

Task<Result<Address>> repair_difference(const std::vector<RepairSource>& sources, AddressRange range) {
  const VolumeId volume = sources.front().target.volume;
  log_message(LogLevel::error, "volume {:016x}: the copy differs from that on {} after {}; fetching the range again",
              volume.value, sources.front().node_name, describe_address(range.start));
  ++get_metric(MetricType::counter, "fhv_transfer_differences_total",
               "Ranges in which a new copy differed from its source.");
  bool is_repaired = false;
  for (const RepairSource& source : sources) is_repaired |= (co_await repair_range(source, range)).has_value();
  if (!is_repaired) co_return make_error(ErrorCode::unreachable, "no node supplied {}", describe_address(range.start));
  Error error = make_error(ErrorCode::corrupt, "the copy differs from that on {} after {}", sources.front().node_name,
                           describe_address(range.start))
                    .error();
  for (const RepairSource& source : sources) {
    Result<Comparison> comparison = co_await compare_with_source(source, range);
    if (comparison && comparison->is_equal) co_return std::move(comparison->next);
    if (!comparison && &source == &sources.front()) error = std::move(comparison.error());
  }
  co_return std::unexpected(std::move(error));
}

}  // namespace

Result<CompareIndexReply> serve_index_comparison(Store& store, const CompareIndexRequest& request) {
  const Sequence through = request.range.through;
  const CopyState& copy = store.get_copy(request.target.volume);
  if (!copy.gaps.empty() || copy.applied < through || copy.tombstone_horizon > through) {
    return make_error(ErrorCode::wrong_state, "the copy cannot be compared at sequence {}", through);
  }
  const ChangeRange range{.start = request.range.start, .end = request.range.end};
  FHV_TRY_VALUE(return, batch, list_intact_changes(store, request.target.volume, range, kChunkBytes));
  CompareIndexReply reply{.next = std::move(batch.next),
                          .snapshot_count = count_snapshots(copy.snapshots.sequences, through)};
  for (const Change& change : batch.changes) {
    if (change.sequence > through) reply.changed.push_back(get_address_range(change.operation));
  }
  // A transfer omits what its source has overwritten, so either copy can lack data that only the tail replaces here.
  std::ranges::move(list_tail_ranges(copy, {range.start, reply.next}), std::back_inserter(reply.changed));
  for (const Mutation& mutation : copy.tail) {
    for (const Operation& operation : mutation.operations) {
      if (is_snapshot_set_operation(operation))
        reply.snapshot_count = count_snapshots(decode_snapshot_sequences(operation.data).value(), through);
    }
  }
  std::ranges::sort(reply.changed, {}, &AddressRange::start);
  reply.digest = compute_index_digest(batch.changes, reply.changed);
  return reply;
}

Task<std::optional<Address>> match_index_prefix(RepairSource source, AddressRange range) {
  Result<Comparison> comparison = co_await compare_with_source(source, std::move(range));
  if (!comparison || !comparison->is_equal) co_return std::nullopt;
  co_return std::move(comparison->next);
}

Task<Result<Address>> compare_index_chunk(std::vector<RepairSource>& sources, Address start) {
  FHV_CHECK(!sources.empty());
  const AddressRange range{std::move(start), {.space = Address::Space::end}};
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    Result<Comparison> comparison = co_await compare_with_source(sources.front(), range);
    if (comparison && comparison->is_equal) co_return std::move(comparison->next);
    if (comparison) {
      const AddressRange different{range.start, comparison->next};
      co_return co_await repair_difference(sources, different);
    }
    if (comparison.error().code != ErrorCode::unreachable || attempt_count == sources.size())
      co_return std::unexpected(std::move(comparison.error()));
    std::ranges::rotate(sources, sources.begin() + 1);
  }
}

}  // namespace fhv
