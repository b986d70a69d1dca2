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

}  // namespace

Task<Status> repair_range(Store& store, Transport& transport, Configuration configuration, Member source, Address start,
                          Address end) {
  const VolumeId volume = configuration.volume;
  log_message(LogLevel::warning, "volume '{}': checksum mismatch at object {} offset {}; repairing from {}",
              configuration.properties.name, start.object, start.offset, source.name);
  ++get_metric(MetricType::counter, "fhv_checksum_repairs_total", "Ranges rewritten after a checksum mismatch.");
  PullChangesRequest request{{volume, source.id, configuration.generation},
                             {0, store.get_copy(volume).applied, std::move(start), std::move(end)},
                             kChunkBytes};
  while (request.range.start < request.range.end) {
    Result<PullChangesReply> reply = co_await transport.call(source.name, request, {Channel::data, kRepairTimeout});
    if (!reply) {
      co_return make_error(ErrorCode::unreachable, "node {} did not supply the range: {}", source.name,
                           reply.error().message);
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

Task<Result<ScrubResult>> scrub_chunk(Store& store, Transport& transport, Configuration configuration, Member source,
                                      Address start) {
  const VolumeId volume = configuration.volume;
  ChangeRange range{.start = std::move(start)};
  const Result<std::vector<ChangeChunk>> chunks = store.split_changes(volume, range, kChunkBytes, 1);
  if (!chunks) co_return std::unexpected(chunks.error());
  range.end = chunks->front().end;
  Status status = co_await read_range(store, volume, range);
  if (!status) {
    status = co_await repair_range(store, transport, configuration, source, range.start, range.end);
    if (status) status = co_await read_range(store, volume, range);
  }
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return ScrubResult{range.end, chunks->front().byte_count};
}

}  // namespace fhv
