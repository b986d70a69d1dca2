#include "replication/repair.h"

#include "base/log.h"
#include "base/metrics.h"

namespace fhv {
namespace {

constexpr std::size_t kChunkBytes = 256 * kKiB;

Task<Status> read_range(Store& store, VolumeId volume, ChangeRange range) {
  while (range.start < range.end) {
    Result<ChangeBatch> batch = co_await store.read_changes(volume, range, kChunkBytes);
    if (!batch) co_return std::unexpected(std::move(batch.error()));
    range.start = std::move(batch->next);
  }
  co_return Status{};
}

// Fails with `corrupt` if the source's range is damaged too.
Task<Status> pull_range(Store& store, Transport& transport, const Configuration& configuration, const Member& source,
                        ChangeRange range) {
  const VolumeId volume = configuration.volume;
  range.through = store.get_copy(volume).applied;
  PullChangesRequest request{{volume, source.id, configuration.generation}, std::move(range), kChunkBytes};
  while (request.range.start < request.range.end) {
    Result<PullChangesReply> reply = co_await transport.call(source.name, request, {Channel::data, kRepairTimeout});
    if (!reply) {
      co_return make_error(reply.error().code == ErrorCode::corrupt ? ErrorCode::corrupt : ErrorCode::unreachable,
                           "node {} did not supply the range: {}", source.name, reply.error().message);
    }
    const CopyState& copy = store.get_copy(volume);
    // Content that was deleted meanwhile must not return, which its tombstone prevents only above the horizon.
    if (copy.applied < request.range.through || copy.tombstone_horizon > request.range.through) {
      co_return make_error(ErrorCode::wrong_state, "the copy of volume '{}' changed during its repair",
                           configuration.properties.name);
    }
    co_await store.merge(volume, std::move(reply->batch.changes));
    request.range.start = std::move(reply->batch.next);
  }
  co_return Status{};
}

// Returns the prefix of `range` that has about `byte_count` bytes of content.
ChangeChunk find_prefix(Store& store, VolumeId volume, const ChangeRange& range, std::uint64_t byte_count) {
  const Result<std::vector<ChangeChunk>> chunks = store.split_changes(volume, range, byte_count, 1);
  return chunks ? chunks->front() : ChangeChunk{range.end};
}

// Returns a key or the start of a sector within `range`, or nullopt if its content is a single one of those.
std::optional<Address> find_midpoint(Store& store, VolumeId volume, const ChangeRange& range) {
  const ChangeChunk whole = find_prefix(store, volume, range, kMaxMutationSize);
  Address midpoint = find_prefix(store, volume, range, std::max<std::uint64_t>(whole.byte_count / 2, 1)).end;
  midpoint.offset -= midpoint.offset % kSectorSize;
  if (midpoint <= range.start) midpoint.offset += kSectorSize;
  return range.start < midpoint && midpoint < range.end ? std::optional(midpoint) : std::nullopt;
}

}  // namespace

Task<Status> repair_range(Store& store, Transport& transport, Configuration configuration, Member source, Address start,
                          Address end, std::function<void()> on_source_damage) {
  const VolumeId volume = configuration.volume;
  log_message(LogLevel::warning, "volume '{}': checksum mismatch at object {} offset {}; repairing from {}",
              configuration.properties.name, start.object, start.offset, source.name);
  ++get_metric(MetricType::counter, "fhv_checksum_repairs_total", "Ranges rewritten after a checksum mismatch.");
  Status result;
  std::vector<ChangeRange> damaged_ranges{{.start = std::move(start), .end = std::move(end)}};
  while (!damaged_ranges.empty()) {
    const ChangeRange range = std::move(damaged_ranges.back());
    damaged_ranges.pop_back();
    Status pulled = co_await pull_range(store, transport, configuration, source, range);
    if (pulled) continue;
    if (pulled.error().code != ErrorCode::corrupt) co_return pulled;
    if (on_source_damage) on_source_damage();
    // The source can be damaged at other addresses, so the halves that are damaged here are pulled separately.
    const std::optional<Address> midpoint = find_midpoint(store, volume, range);
    if (!midpoint) {
      result = make_error(ErrorCode::unreachable, "{}", pulled.error().message);
      continue;
    }
    for (const ChangeRange& half :
         {ChangeRange{.start = *midpoint, .end = range.end}, ChangeRange{.start = range.start, .end = *midpoint}}) {
      if (!co_await read_range(store, volume, half)) damaged_ranges.push_back(half);
    }
  }
  co_return result;
}

Task<Result<ScrubResult>> scrub_chunk(Store& store, Transport& transport, Configuration configuration, Member source,
                                      Address start) {
  const VolumeId volume = configuration.volume;
  ChangeRange range{.start = std::move(start)};
  const Result<std::vector<ChangeChunk>> chunks = store.split_changes(volume, range, kChunkBytes, 1);
  if (!chunks) co_return std::unexpected(chunks.error());
  range.end = chunks->front().end;
  Status status = co_await read_range(store, volume, range);
  if (!status) {
    status = co_await repair_range(store, transport, configuration, source, range.start, range.end, nullptr);
    co_await store.sync();  // A restart forgets the report of the damage.
    if (status) status = co_await read_range(store, volume, range);
  }
  co_return ScrubResult{range.end, chunks->front().byte_count, std::move(status)};
}

}  // namespace fhv
