#include "replication/transfer/source.h"

#include <algorithm>

#include "base/try.h"
#include "replication/change_checksum.h"
#include "replication/copy.h"
#include "replication/intact_changes.h"
#include "replication/transfer/change_codec.h"
#include "store/background_job.h"
#include "store/cached_reads.h"
#include "store/packed_changes.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxPullBytes = 8 * kMiB;
constexpr std::size_t kMaxSplitCount = 4096;
// What a reply itself carries bypasses the receiver's window: this much, and descriptors up to this part of a payload.
constexpr std::size_t kMaxInlineBytes = kKiB;
constexpr std::size_t kPayloadBytesPerInlineByte = 32;
constexpr std::size_t kMaxStagedBytes = 512 * kMiB;
constexpr Duration kStagedLifetime = 30s;
constexpr int kExpiryCheckCount = 4;  // Per lifetime.

// Otherwise the descriptors are staged too.
bool may_send_descriptors(const ChangeBatch& batch, std::size_t payload_size) {
  return payload_size > kMaxInlineBytes &&
         estimate_plain_size(batch.changes) <= kMaxInlineBytes + payload_size / kPayloadBytesPerInlineByte;
}

// Yields the result of the task that `start_read` returns, once `check` has succeeded in the step that started it.
template <typename T>
Task<Result<Result<T>>> read_after_check(Store& store, const auto& check, const auto& start_read) {
  for (CachedReads reads(store);; co_await reads.get_load()) {
    FHV_TRY(co_return, check());
    auto read = reads.try_read(start_read);
    if (!reads.has_missed()) co_return Result<Result<T>>(std::in_place, co_await read);
  }
}

// A batch that stops before a damaged key has no lost extent. The next pull then fails at that key.
std::vector<AddressRange> list_damaged_ranges(const ChangeRange& range, const Result<ChangeBatch>& batch) {
  if (!batch) return {{range.start, range.end}};
  return list_lost_ranges(batch->changes);
}

// Only the versions of its last key can take a batch of keys far beyond the requested size. This removes the oldest of
// them, and returns PullChangesReply::omitted_through.
Sequence omit_excess_versions(ChangeBatch& batch) {
  std::size_t byte_count = 0;
  for (auto change = batch.changes.begin(); change != batch.changes.end(); ++change) {
    const Operation& operation = change->operation;
    if (byte_count > kMaxPullBytes && operation.type == Operation::Type::put_key &&
        operation.key == std::prev(change)->operation.key) {
      const Sequence omitted_through = change->sequence;
      batch.next = {.key = operation.key};
      batch.changes.erase(change, batch.changes.end());
      return omitted_through;
    }
    byte_count += get_payload_size(operation);
  }
  return 0;
}

}  // namespace

Task<Result<SplitChangesReply>> TransferSource::serve_split(SplitChangesRequest request) {
  const ChangeRange& range = request.range;
  const VolumeId volume = request.target.volume;
  SplitChangesReply reply{get_covered_sequence(store_.get_copy(volume), range)};
  if (reply.covered_through < range.through) co_return reply;
  reply.allocated_bytes = store_.get_copy(volume).allocated_bytes;
  const std::size_t chunk_bytes = std::max<std::size_t>(request.chunk_bytes, 1);
  const std::size_t max_count = std::clamp<std::size_t>(request.max_count, 1, kMaxSplitCount);
  // The chunks are only addresses, so they stay valid whatever happens to the copy meanwhile.
  const auto split_range = [&] { return store_.split_changes(volume, range, chunk_bytes, max_count); };
  Result<std::vector<ChangeChunk>> chunks;
  if (const auto key_split = store_.start_key_split(volume, range, chunk_bytes, max_count)) {
    chunks = co_await *key_split;
  } else {
    chunks = co_await run_cached_read(store_, split_range);
  }
  if (!chunks) co_return std::unexpected(std::move(chunks.error()));
  reply.chunks = std::move(*chunks);
  co_return reply;
}

// Yields nullopt if the range starts with few keys, or has a damaged one.
Task<std::optional<PullChangesReply>> TransferSource::serve_key_pull(PullChangesRequest request,
                                                                     std::size_t max_bytes) {
  const auto listing = store_.start_key_listing(request.target.volume, request.range, max_bytes);
  if (!listing) co_return std::nullopt;
  PullChangesReply reply{.tombstone_horizon = store_.get_copy(request.target.volume).tombstone_horizon};
  Result<ChangeBatch> batch = co_await *listing;
  if (!batch) co_return std::nullopt;
  reply.batch = std::move(*batch);
  auto encode_keys = [request, reply = std::move(reply)]() mutable {
    if (request.accepts_partial_key) reply.omitted_through = omit_excess_versions(reply.batch);
    reply.checksum = compute_checksum(request.range, reply.batch);
    Bytes payload;
    if (!reply.batch.changes.empty())
      payload = Bytes::concatenate(encode_changes(std::exchange(reply.batch.changes, {})));
    return std::pair(std::move(reply), std::move(payload));
  };
  auto encoded = co_await run_in_background(store_, std::move(encode_keys));
  if (!encoded.second.empty()) stage_payload(encoded.first, std::move(encoded.second));
  co_return std::move(encoded.first);
}

Task<Result<PullChangesReply>> TransferSource::serve_pull(PullChangesRequest request,
                                                          std::function<void(const AddressRange&)> report_damage) {
  const ChangeRange& range = request.range;
  const VolumeId volume = request.target.volume;
  if (request.may_stage && payloads_->get_held_bytes() > kMaxStagedBytes) {
    co_return make_error(ErrorCode::no_space, "the source has {} bytes waiting to be sent",
                         payloads_->get_held_bytes());
  }
  const std::size_t max_bytes = std::clamp<std::size_t>(request.max_bytes, 1, kMaxPullBytes);
  const IoClass io_class = request.is_repair || !request.may_stage ? IoClass::repair : IoClass::drain;
  PullChangesReply reply;
  const Sequence applied = store_.get_copy(volume).applied;
  // Neither the wait for the index nor several reads are a snapshot, and a dropped copy would read as empty.
  // Tombstones can be removed meanwhile, so each check also records the horizon.
  const auto check_copy = [&]() -> Status {
    const CopyState& copy = store_.get_copy(volume);
    reply.tombstone_horizon = copy.tombstone_horizon;
    if (copy.applied >= applied && get_covered_sequence(copy, range) >= range.through) return {};
    return make_error(ErrorCode::wrong_state, "{} in ({}, {}]", kLackedChangesText, range.after, range.through);
  };
  if (request.may_stage && check_copy()) {
    if (std::optional<PullChangesReply> keys = co_await serve_key_pull(request, max_bytes)) co_return std::move(*keys);
  }
  Result<PackedChanges> packed;
  bool needs_bytes = true;
  if (request.accepts_streamed_changes) {
    const auto start_read = [&] { return store_.read_streamed_changes(volume, range, max_bytes, io_class); };
    FHV_TRY_VALUE(co_return, streamed, co_await read_after_check<StreamedChanges>(store_, check_copy, start_read));
    if (streamed && may_send_descriptors(streamed->batch, streamed->payload->get_size())) {
      reply.checksum = compute_checksum(range, streamed->batch);
      reply.is_streamed = true;
      reply.batch = std::move(streamed->batch);
      stage_payload(reply, std::move(streamed->payload));
      co_return reply;
    }
    needs_bytes = !streamed || streamed->payload->get_size() > 0;
    if (!needs_bytes) packed->batch = std::move(streamed->batch);
  }
  if (needs_bytes) {
    const auto start_read = [&] { return store_.read_packed_changes(volume, range, max_bytes, io_class); };
    FHV_TRY_VALUE(co_return, read, co_await read_after_check<PackedChanges>(store_, check_copy, start_read));
    packed = std::move(read);
  }
  // For a receiver whose streamed payload was unreadable.
  if (packed && request.accepts_packed_changes &&
      may_send_descriptors(packed->batch, get_total_size(packed->payload))) {
    reply.checksum = compute_checksum(range, packed->batch);
    reply.payload_checksum = packed->payload_checksum;
    reply.batch = std::move(packed->batch);
    stage_payload(reply, Bytes::concatenate(packed->payload));
    co_return reply;
  }
  // A few keys, and tiny or damaged extents take this path, which handles the bytes on the event loop.
  Result<ChangeBatch> batch =
      packed ? Result<ChangeBatch>(unpack_changes(std::move(*packed))) : std::unexpected(packed.error());
  if (!batch && batch.error().code == ErrorCode::corrupt) {
    Result<ChangeBatch> intact = co_await read_intact_changes(store_, volume, range, max_bytes);
    ChangeRange prefix = range;
    if (intact) prefix.end = intact->next;
    for (const AddressRange& damaged : list_damaged_ranges(range, intact)) {
      report_damage(damaged);
      prefix.end = std::min(prefix.end, damaged.start);
    }
    if (request.accepts_lost_extents) {
      batch = std::move(intact);
    } else if (prefix.start < prefix.end) {
      // A clone gets what precedes the damage, so that its sources can take turns.
      batch = co_await store_.read_changes(volume, prefix, max_bytes);
    }
    FHV_TRY(co_return, check_copy());
  }
  if (!batch) co_return std::unexpected(std::move(batch.error()));
  if (request.accepts_partial_key) reply.omitted_through = omit_excess_versions(*batch);
  reply.checksum = compute_checksum(range, *batch);
  reply.batch = std::move(*batch);
  const std::size_t inline_size = estimate_plain_size(reply.batch.changes);
  if (!request.may_stage || inline_size <= kMaxInlineBytes) {
    inline_bytes_ += inline_size;
    co_return reply;
  }
  stage_payload(reply, Bytes::concatenate(encode_changes(std::exchange(reply.batch.changes, {}))));
  co_return reply;
}

void TransferSource::add_handlers(Dispatcher& dispatcher) {
  dispatcher.add_bulk_handler<FetchFragmentRequest>(
      [payloads = payloads_](const FetchFragmentRequest& request) { return payloads->serve_fragment(request); });
}

void TransferSource::stage_payload(PullChangesReply& reply, PayloadTable::Content payload) {
  reply.staged_size = PayloadTable::get_size(payload);
  reply.staged_id = payloads_->add_payload(std::move(payload));
  if (scope_.is_empty()) scope_.spawn(run_expiry());
}

Task<> TransferSource::run_expiry() {
  while (payloads_->get_held_bytes() > 0) {
    co_await sleep_for(kStagedLifetime / kExpiryCheckCount);
    payloads_->remove_unused_payloads(kExpiryCheckCount);
  }
}

}  // namespace fhv
