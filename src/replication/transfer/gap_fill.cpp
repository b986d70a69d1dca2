#include "replication/transfer/gap_fill.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "base/try.h"
#include "io/scoped_amount.h"
#include "replication/change_checksum.h"
#include "replication/intact_changes.h"
#include "replication/repair.h"
#include "replication/space_check.h"
#include "replication/transfer/change_codec.h"
#include "store/background_job.h"
#include "store/packed_changes.h"

namespace fhv {
namespace {

// A chunk is one read at the source: about 20 ms of the host's link, within these bounds.
constexpr std::size_t kMinChunkBytes = 256 * kKiB;
constexpr std::size_t kMaxChunkBytes = 2 * kMiB;
constexpr std::size_t kMaxPullBytes = 2 * kMaxChunkBytes;
// Smaller payloads are collected in memory, and share a write.
constexpr std::size_t kMinStreamedWriteBytes = 128 * kKiB;
constexpr std::size_t kMaxMergingBytes = 64 * kMiB;  // Per node. It bounds the memory behind a slow disk.
// A takeover discards part of a chunk, as does a generation change, so a very slow link has small ones,
// and a slow one has them for a small volume.
constexpr std::uint64_t kMinChunkCount = 16;
constexpr std::uint64_t kMinSmallChunkBytes = 32 * kKiB;
constexpr double kChunkSeconds = 0.02;
constexpr double kMaxChunkSeconds = 0.1;
// The chunks of about a second are planned at a time, since their size follows the rate.
constexpr std::size_t kMinPlannedChunkCount = 4;
constexpr std::size_t kMaxPlannedChunkCount = 48;
// Further pulls overlap the source's disk reads. They run only for a fast source, so that a slow one holds one chunk,
// and only as many as keep a chunk or two waiting for the window. A flow's weight bounds its part of them.
constexpr int kMaxPipelineDepth = 32;
constexpr int kMaxWaitingChunkCount = 2;
constexpr Duration kFastChunkTime = 150ms;
// A source with nothing to do takes over a chunk that another source has held for this long.
constexpr Duration kTakeoverAge = 1s;
// A generation change discards the progress beyond the cursor, so the chunk at the cursor is taken over before any new
// one is started, once this many later ones have been received.
constexpr int kTakeoverLeadChunkCount = 3;
// Every move of a drain can pull from the few hosts that leave.
constexpr double kLeavingWeight = 0.25;
// A source's part of a job is inversely proportional to its latency to this power.
constexpr double kLatencyExponent = 2;
constexpr double kMinimumSourceShare = 1.0 / 32;
constexpr Duration kStallTime = 2s;
constexpr Duration kSourceRetryDelay = 3s;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kCursorSyncInterval = 1s;
constexpr CallOptions kSplitOptions{Channel::background, 5s};
constexpr CallOptions kPullOptions{Channel::background, 30s};

// Returns the lost extents of `changes`, less those that one later change with the same stamp replaces whole. One with
// another stamp is of another layer.
std::vector<AddressRange> list_unrecovered_ranges(const std::vector<Change>& changes) {
  std::vector<std::pair<Sequence, AddressRange>> lost_extents;
  for (const Change& change : changes) {
    if (is_lost_extent(change)) {
      lost_extents.emplace_back(change.sequence, get_address_range(change.operation));
    } else if (!lost_extents.empty()) {
      std::erase(lost_extents, std::pair(change.sequence, get_address_range(change.operation)));
    }
  }
  std::vector<AddressRange> ranges;
  ranges.reserve(lost_extents.size());
  for (auto& [stamp, range] : lost_extents) ranges.push_back(std::move(range));
  return ranges;
}

IoClass get_io_class(const TransferJob& job) { return job.is_repair() ? IoClass::repair : IoClass::drain; }

Target get_target(const TransferJob& job, const JobSource& source) {
  return source.origin.value_or(Target{job.volume, source.member.id, job.generation});
}

// A clone receives what one snapshot sees, without the other layers.
ChangeRange get_source_range(ChangeRange range, const JobSource& source) {
  range.is_flattened = source.is_snapshot;
  return range;
}

// Sets the changes of `reply` from the staged `payload`. If they are all keys, it verifies and removes the checksum:
// the comparison later reads those from the index, which covers the way there.
Task<Status> decode_reply(Store& store, ChangeRange range, ByteChain payload, PullChangesReply& reply,
                          std::string source_name) {
  auto decode_payload = [range = std::move(range), payload = std::move(payload),
                         batch =
                             reply.batch]() mutable -> Result<std::pair<ChangeBatch, std::optional<std::uint64_t>>> {
    FHV_TRY_VALUE(return, changes, decode_changes(Bytes::concatenate(payload)));
    batch.changes = std::move(changes);
    const bool has_extents = batch.next > Address{Address::Space::extents};
    const auto checksum = has_extents ? std::nullopt : std::optional(compute_checksum(range, batch));
    return std::pair(std::move(batch), checksum);
  };
  FHV_TRY_VALUE(co_return, decoded, co_await run_in_background(store, std::move(decode_payload)));
  reply.batch = std::move(decoded.first);
  co_return decoded.second ? verify_checksum(std::exchange(reply.checksum, {}), *decoded.second, source_name)
                           : Status();
}

}  // namespace

GapFill::GapFill(TransferEngine& engine, TransferJob& job)
    : engine_(engine),
      store_(engine.store_),
      job_(job),
      gap_(store_.get_copy(job.volume).gaps.front()),
      planned_end_(gap_.cursor),
      last_staying_time_(get_time()) {}

Task<Status> GapFill::run() {
  for (JobSource& source : job_.sources) pipelines_.push_back({source});
  scope_.spawn(start_pulls());
  const auto is_unclaimed = [](const auto& chunk) { return chunk->worker == nullptr && !chunk->is_received(); };
  const auto is_merging = [](const auto& chunk) { return chunk->merge_count > 0; };
  while (!is_finished_ && !job_.is_paused && !job_.is_deferred) {
    const bool has_failed =
        std::ranges::none_of(job_.sources, [&](const JobSource& source) { return is_usable(source); });
    if (has_failed && std::ranges::none_of(chunks_, is_merging)) co_return std::unexpected(last_error_);
    const std::size_t unclaimed_count = std::ranges::count_if(chunks_, is_unclaimed);
    if (has_failed || planned_end_.space == Address::Space::end || unclaimed_count >= count_planned_chunks() / 2) {
      co_await changed_.wait_for(kPollInterval);
    } else if (Status planned = co_await plan_chunks(); !planned) {
      co_return planned;
    }
  }
  co_return Status{};
}

std::uint32_t GapFill::count_planned_chunks() const {
  return std::clamp(engine_.receiver_.get_host_rate() / kMinChunkBytes, kMinPlannedChunkCount, kMaxPlannedChunkCount);
}

Task<Status> GapFill::plan_chunks() {
  const double rate = static_cast<double>(job_.rate_limit > 0 ? job_.rate_limit : engine_.receiver_.get_host_rate());
  const std::size_t min_bytes =
      job_.total_bytes == 0 ? kMinChunkBytes
                            : std::clamp(job_.total_bytes / kMinChunkCount, kMinSmallChunkBytes, kMinChunkBytes);
  const std::size_t max_bytes =
      std::clamp(static_cast<std::size_t>(rate * kMaxChunkSeconds), kMinSmallChunkBytes, kMaxChunkBytes);
  // Behind tenants' queues, a chunk takes two long round trips whatever its size.
  const std::size_t chunk_bytes =
      std::max(std::min(std::max(static_cast<std::size_t>(rate * kChunkSeconds), min_bytes), max_bytes),
               job_.get_reserved_bytes());
  Sequence best_covered = gap_.after;
  for (JobSource& source : job_.sources) {
    if (!is_usable(source)) continue;
    const SplitChangesRequest request{get_target(job_, source),
                                      get_source_range({gap_.after, gap_.through, planned_end_}, source), chunk_bytes,
                                      count_planned_chunks()};
    Result<SplitChangesReply> reply = co_await engine_.transport_.call(source.member.name, request, kSplitOptions);
    if (reply && !reply->is_backfilling && source.state == JobSource::State::backfilling) {
      source.state = JobSource::State::working;
    }
    if (reply && reply->chunks.empty() && reply->is_backfilling && may_follow_backfill(source)) continue;
    if (!reply || reply->chunks.empty()) {
      if (reply) best_covered = std::max(best_covered, reply->covered_through);
      handle_failure(source, reply ? last_error_ : reply.error());
      continue;
    }
    if (job_.total_bytes == 0) {
      job_.total_bytes = reply->allocated_bytes;
      job_.is_deferred = engine_.lacks_space(job_);
      if (job_.is_deferred) co_return Status{};
    }
    for (ChangeChunk& chunk : reply->chunks) {
      chunks_.push_back(
          std::make_shared<Chunk>(Chunk{{gap_.after, gap_.through, planned_end_, chunk.end}, chunk.byte_count}));
      planned_end_ = std::move(chunk.end);
    }
    changed_.notify_all();
    co_return Status{};
  }
  if (best_covered == gap_.after || best_covered >= gap_.through) co_return std::unexpected(last_error_);
  // Nobody could list the deletions that follow so old a base.
  if (best_covered < store_.get_copy(job_.volume).tombstone_horizon) co_return std::unexpected(last_error_);
  // No node holds the whole gap, but a superseded copy holds its start (R12).
  scope_.cancel();
  const Address cursor = store_.get_copy(job_.volume).gaps.front().cursor;
  replace_gap({{gap_.after, best_covered, cursor}, {best_covered, gap_.through, cursor}});
  for (JobSource& source : job_.sources) source.retry_time = {};
  is_finished_ = true;
  co_return Status{};
}

bool GapFill::is_usable(const JobSource& source) const { return source.retry_time <= get_time(); }

bool GapFill::is_preferred(const JobSource& source) const {
  const JobSource& staying = job_.sources.front();
  if (source.kind == JobSource::Kind::staying) return true;
  if (source.kind == JobSource::Kind::leaving && staying.state != JobSource::State::backfilling) return true;
  return !is_usable(staying) || get_time() - last_staying_time_ > kStallTime;
}

// If the staying copy is a new mirror, the leaving one is the only source of both it and this move. The move then waits
// and pulls behind the mirror's cursor, so that the source sends each byte once (journal/decisions/drain-balance.md).
bool GapFill::may_follow_backfill(const JobSource& source) const {
  const JobSource& leaving = job_.sources.back();
  return source.kind == JobSource::Kind::staying && leaving.kind == JobSource::Kind::leaving && is_usable(leaving);
}

void GapFill::record_progress(const JobSource& source) {
  job_.last_progress = get_time();
  if (source.kind == JobSource::Kind::staying) last_staying_time_ = job_.last_progress;
}

Task<> GapFill::start_pulls() {
  for (std::size_t turn = 0;;) {
    limiter_.set_rate(job_.rate_limit);
    if (limiter_.get_next_start() > get_time()) {
      co_await sleep_until(std::min(limiter_.get_next_start(), get_time() + kPollInterval));
      last_staying_time_ = get_time();
      continue;
    }
    std::shared_ptr<Chunk> chunk;
    for (std::size_t count = 0; count < pipelines_.size() && !chunk; ++count) {
      Pipeline& pipeline = pipelines_[turn++ % pipelines_.size()];
      if (may_start_pull(pipeline)) chunk = choose_chunk(pipeline.source);
      if (chunk) scope_.spawn(run_pull(pipeline, chunk));
    }
    if (!chunk) co_await changed_.wait_for(kPollInterval);
  }
}

bool GapFill::may_start_pull(const Pipeline& pipeline) const {
  const int depth = pipeline.source.chunk_time < kFastChunkTime ? pipeline.depth : 1;
  const bool is_within_share = pipeline.pull_count < 1 + std::floor(pipeline.flow->weight * kMaxPipelineDepth);
  return pipeline.pull_count < depth && is_within_share && is_usable(pipeline.source) && is_preferred(pipeline.source);
}

// A takeover discards what was fetched, so a source that lacks the data could keep a slow one from ever finishing.
bool GapFill::may_take_over(const JobSource& source, const Chunk& chunk) {
  if (chunk.worker == nullptr || &chunk.worker->source == &source || source.state == JobSource::State::failed)
    return false;
  // A chunk whose source would finish sooner than a new start stays where it is.
  const bool is_half_done = chunk.worker->fetch && chunk.worker->fetch->received_size > chunk.byte_count / 2;
  const Duration expected = source.chunk_time == Duration::max() ? Duration() : source.chunk_time;
  return get_time() - chunk.claim_time > std::max(kTakeoverAge, 2 * expected) * (is_half_done ? 3 : 1);
}

std::shared_ptr<GapFill::Chunk> GapFill::choose_chunk(const JobSource& source) const {
  if (!chunks_.empty() && may_take_over(source, *chunks_.front()) &&
      std::ranges::count_if(chunks_, &Chunk::is_received) >= kTakeoverLeadChunkCount) {
    return chunks_.front();
  }
  auto chunk = std::ranges::find_if(chunks_, [](const auto& other) { return !other->worker && !other->is_received(); });
  if (chunk == chunks_.end() && planned_end_.space == Address::Space::end)
    chunk = std::ranges::find_if(chunks_, [&](const auto& other) { return may_take_over(source, *other); });
  return chunk == chunks_.end() ? nullptr : *chunk;
}

Task<> GapFill::run_pull(Pipeline& pipeline, std::shared_ptr<Chunk> chunk) {
  JobSource& source = pipeline.source;
  Worker worker{source, pipeline};
  const Instant start = get_time();
  if (chunk->worker != nullptr) chunk->worker->abandon_fetch();
  chunk->worker = &worker;
  chunk->claim_time = start;
  ++pipeline.pull_count;
  limiter_.charge(chunk->byte_count);
  Status pulled = co_await pull_chunk(worker, chunk);
  --pipeline.pull_count;
  source.chunk_time = get_time() - start;
  changed_.notify_all();
  if (chunk->worker != &worker) co_return;
  chunk->worker = nullptr;
  if (!pulled) {
    source.state = JobSource::State::failed;
    handle_failure(source, std::move(pulled.error()));
  } else if (source.state == JobSource::State::failed) {
    source.state = JobSource::State::working;
  }
}

Task<Status> GapFill::pull_chunk(Worker& worker, std::shared_ptr<Chunk> chunk) {
  const Member& source = worker.source.member;
  for (std::optional<ChangeRange> omitted; !chunk->is_received() && chunk->worker == &worker;) {
    const PullChangesRequest request{.target = get_target(job_, worker.source),
                                     .range = get_source_range(omitted.value_or(chunk->range), worker.source),
                                     .max_bytes = kMaxPullBytes,
                                     .may_stage = true,
                                     .accepts_lost_extents = !worker.source.origin,
                                     .accepts_packed_changes = true,
                                     .is_repair = job_.is_repair(),
                                     .accepts_partial_key = true,
                                     .accepts_streamed_changes = chunk->may_stream};
    Result<PullChangesReply> reply = co_await engine_.transport_.call(source.name, request, kPullOptions);
    if (!reply && reply.error().code == ErrorCode::busy && may_follow_backfill(worker.source)) {
      worker.source.state = JobSource::State::backfilling;
      // A source answers `busy` only while its backfill advances.
      record_progress(worker.source);
      co_await sleep_for(kPollInterval);
      continue;
    }
    if (!reply) co_return std::unexpected(std::move(reply.error()));
    Result<Arrival> arrival = co_await receive_changes(worker, *chunk, request.range, *reply);
    if (!arrival) {
      // A pull that is not streamed finds lost extents, and its write can use the store's reserve.
      const ErrorCode code = arrival.error().code;
      if (!reply->is_streamed || (code != ErrorCode::corrupt && code != ErrorCode::no_space))
        co_return std::unexpected(std::move(arrival.error()));
      chunk->may_stream = false;
      continue;
    }
    FHV_TRY_VALUE(co_return, recovered, co_await fetch_lost_extents(worker.source, reply->batch.changes));
    while (engine_.merging_bytes_ >= kMaxMergingBytes) co_await engine_.merge_finished_.wait();
    if (chunk->worker != &worker) break;
    // Nothing suspends between this check and the payload's checksum, which the store checks as it writes.
    if (reply->checksum)
      FHV_TRY(co_return, verify_checksum(reply->checksum, compute_checksum(request.range, reply->batch), source.name));
    omitted = find_omitted_range(request.range, *reply);
    std::ranges::move(recovered, std::back_inserter(reply->batch.changes));
    PackedChanges& changes = arrival->changes;
    if (reply->is_streamed || reply->payload_checksum) {
      changes.batch = std::move(reply->batch);
      arrival->byte_count = reply->staged_size;
    } else {
      changes = pack_changes(std::move(reply->batch));
      arrival->byte_count = get_total_size(changes.payload);
    }
    for (const Change& change : changes.batch.changes) arrival->byte_count += get_payload_size(change.operation);
    if (!arrival->stored) FHV_TRY(co_return, check_merge_space(changes, arrival->byte_count));
    if (const Sequence horizon = std::min(reply->tombstone_horizon, gap_.through);
        horizon > store_.get_copy(job_.volume).tombstone_horizon) {
      store_.raise_tombstone_horizon(job_.volume, horizon);
    }
    record_progress(worker.source);
    scope_.spawn(merge_changes(worker.source, chunk, std::move(*arrival)));
  }
  co_return Status{};
}

StoreUsage GapFill::get_usage() const {
  StoreUsage usage = store_.get_usage(job_.volume);
  usage.free_bytes -= std::min<std::uint64_t>(usage.free_bytes, engine_.merging_bytes_ + engine_.streaming_bytes_);
  return usage;
}

// A node that may not grow still takes what only overwrites.
Status GapFill::check_merge_space(const PackedChanges& changes, std::size_t byte_count) const {
  const StoreUsage usage = get_usage();
  if (byte_count <= usage.free_bytes) return {};
  FHV_TRY(return, check_payload_size(changes.batch, get_total_size(changes.payload)));
  std::vector<Operation> operations;
  for (Change& change : unpack_changes(changes).changes) operations.push_back(std::move(change.operation));
  const Status checked = check_space(store_, {.volume = job_.volume}, operations, usage);
  if (checked || checked.error().code != ErrorCode::no_space) return checked;
  return make_error(ErrorCode::no_space, "the destination has no space for {} more bytes", byte_count);
}

// Divides the job's weight. A source's link serves its connections equally, however much each has left, so the jobs
// that have a choice must leave a busy source before a queue forms there.
void GapFill::update_weights() {
  double total = 0;
  for (Pipeline& pipeline : pipelines_) {
    const double latency = static_cast<double>(engine_.receiver_.get_latency(pipeline.source.member.name).count() + 1);
    const double preference = pipeline.source.kind == JobSource::Kind::leaving ? kLeavingWeight : 1;
    pipeline.flow->weight = preference / std::pow(latency, kLatencyExponent);
    total += pipeline.pull_count > 0 ? pipeline.flow->weight.load() : 0;
  }
  // On a slow link, a small weight alone would delay the chunk at the cursor until a takeover discards it.
  if (const Chunk* first = chunks_.empty() ? nullptr : chunks_.front().get();
      first != nullptr && first->worker != nullptr && get_time() > first->claim_time + kFastChunkTime &&
      std::ranges::any_of(chunks_, &Chunk::is_received)) {
    Flow& flow = *first->worker->pipeline.flow;
    const double increase = std::max(total - 2 * flow.weight, 0.0);
    flow.weight += increase;
    total += increase;
  }
  const double job_weight = engine_.compute_weight(job_);
  for (Pipeline& pipeline : pipelines_)
    pipeline.flow->weight = job_weight * std::clamp(pipeline.flow->weight / total, kMinimumSourceShare, 1.0);
}

// Yields the extent data of streamed or packed changes, without their batch. Anything else goes into `reply`.
Task<Result<GapFill::Arrival>> GapFill::receive_changes(Worker& worker, const Chunk& chunk, const ChangeRange& range,
                                                        PullChangesReply& reply) {
  Arrival arrival;
  const std::size_t size = reply.staged_size;
  if (reply.staged_id == 0) co_return arrival;
  if (size > kMaxMutationSize) co_return make_error(ErrorCode::corrupt, "a pull has {} bytes", size);
  if (reply.is_streamed && size >= kMinStreamedWriteBytes &&
      size + estimate_plain_size(reply.batch.changes) <= get_usage().free_bytes) {
    const ScopedAmount streaming(engine_.streaming_bytes_, size, engine_.merge_finished_);
    arrival.stored = co_await store_.open_payload(job_.volume, size, get_io_class(job_));
    FHV_TRY(co_return, co_await fetch_payload(worker, chunk, reply, arrival.stored->get_writer()));
    co_return arrival;
  }
  FHV_TRY_VALUE(co_return, payload, co_await fetch_payload(worker, chunk, reply, nullptr));
  if (reply.is_streamed || reply.payload_checksum) {
    arrival.changes = {{}, std::move(payload.fragments), reply.payload_checksum.value_or(payload.checksum)};
    co_return arrival;
  }
  FHV_TRY(co_return,
          co_await decode_reply(store_, range, std::move(payload.fragments), reply, worker.source.member.name));
  co_return arrival;
}

Task<Result<FetchedPayload>> GapFill::fetch_payload(Worker& worker, const Chunk& chunk, const PullChangesReply& reply,
                                                    std::shared_ptr<PayloadWriter> writer) {
  if (chunk.worker != &worker) co_return make_error(ErrorCode::busy, "another source has taken the chunk over");
  Pipeline& pipeline = worker.pipeline;
  const int waiting_count = pipeline.flow->fetch_count;
  int& depth = pipeline.depth;
  if (waiting_count == 0 && pipeline.pull_count >= depth) depth = std::min(depth + 1, kMaxPipelineDepth);
  if (waiting_count > kMaxWaitingChunkCount) depth = std::max(depth - 1, 1);
  update_weights();
  pipeline.flow->reserved_bytes = job_.get_reserved_bytes();
  worker.fetch = std::make_shared<FetchOrder>(worker.source.member.name, reply.staged_id, reply.staged_size,
                                              reply.is_streamed, pipeline.flow, std::move(writer));
  const Future<Result<FetchedPayload>> result = engine_.receiver_.start_fetch(worker.fetch);
  for (std::size_t known_size = 0; !co_await result.wait_for(kPollInterval);) {
    if (const std::size_t size = worker.fetch->received_size; std::exchange(known_size, size) != size)
      record_progress(worker.source);
  }
  co_return std::move(result.get_value());
}

// Yields what the other sources hold of the lost extents among `changes`. An unresponsive superseded copy is not
// awaited, because it supplies them before it is deleted.
Task<Result<std::vector<Change>>> GapFill::fetch_lost_extents(const JobSource& damaged,
                                                              const std::vector<Change>& changes) {
  std::vector<Change> recovered;
  for (const JobSource& source : job_.sources) {
    if (&source == &damaged) continue;
    for (const Change& change : changes) {
      if (!is_lost_extent(change)) continue;
      const RepairSource other{
          &store_, &engine_.transport_, {job_.volume, source.member.id, job_.generation}, source.member.name};
      Result<std::vector<Change>> parts = co_await fetch_lost_extent(other, change);
      if (!parts && source.kind == JobSource::Kind::fallback) break;
      if (!parts) co_return std::unexpected(std::move(parts.error()));
      std::ranges::move(*parts, std::back_inserter(recovered));
    }
  }
  co_return recovered;
}

// The chunk's range advances at once, so that the next pull overlaps the merge, and returns if that fails.
Task<> GapFill::merge_changes(JobSource& source, std::shared_ptr<Chunk> chunk, Arrival arrival) {
  auto& [changes, stored, byte_count] = arrival;
  const Address start = std::exchange(chunk->range.start, changes.batch.next);
  ++chunk->merge_count;
  const ScopedAmount merging(engine_.merging_bytes_, byte_count, engine_.merge_finished_);
  const std::vector<AddressRange> lost_ranges = list_unrecovered_ranges(changes.batch.changes);
  Status merged;
  if (stored) {
    merged = co_await stored->merge_changes(std::move(changes.batch));
  } else if (!changes.batch.changes.empty()) {
    merged = co_await store_.merge_packed_changes(job_.volume, std::move(changes), get_io_class(job_));
  } else if (changes.batch.snapshots) {
    store_.merge_snapshots(job_.volume, *changes.batch.snapshots);
  }
  --chunk->merge_count;
  if (merged) {
    if (!lost_ranges.empty() && engine_.loss_observer_) engine_.loss_observer_(job_.volume, lost_ranges);
    engine_.received_bytes_ += byte_count;
    engine_.update_remaining_bytes(job_);
  } else {
    chunk->range.start = std::min(chunk->range.start, start);
    if (chunk->worker != nullptr) std::exchange(chunk->worker, nullptr)->abandon_fetch();
    chunk->may_stream = false;
    log_message(LogLevel::error, "a batch from node {} is refused: {}", source.member.name, merged.error().message);
    handle_failure(source, std::move(merged.error()));
  }
  advance_cursor();
  changed_.notify_all();
}

void GapFill::advance_cursor() {
  std::optional<Address> cursor;
  for (; !chunks_.empty() && chunks_.front()->is_received() && chunks_.front()->merge_count == 0; chunks_.pop_front()) {
    cursor = chunks_.front()->range.end;
  }
  // Keeps a partial chunk too, so that sources with different damage can take turns across attempts.
  if (!chunks_.empty() && chunks_.front()->merge_count == 0 &&
      chunks_.front()->range.start > store_.get_copy(job_.volume).gaps.front().cursor) {
    cursor = chunks_.front()->range.start;
  }
  if (!cursor) return;
  FHV_CHECK(*cursor >= store_.get_copy(job_.volume).gaps.front().cursor && *cursor <= planned_end_);
  is_finished_ = cursor->space == Address::Space::end;
  replace_gap(is_finished_ ? std::vector<Gap>{} : std::vector<Gap>{{gap_.after, gap_.through, *cursor}});
  // A node without tenant writes never syncs its log, so a crash would restart the transfer.
  if (get_time() < engine_.next_cursor_sync_) return;
  engine_.next_cursor_sync_ = get_time() + kCursorSyncInterval;
  std::ignore = store_.sync();
}

// The live stream only appends gaps, so this one stays first.
void GapFill::replace_gap(std::vector<Gap> replacement) {
  const std::vector<Gap>& gaps = store_.get_copy(job_.volume).gaps;
  FHV_CHECK(!gaps.empty() && gaps.front().after == gap_.after && gaps.front().through == gap_.through);
  replacement.insert(replacement.end(), gaps.begin() + 1, gaps.end());
  store_.set_gaps(job_.volume, std::move(replacement));
}

void GapFill::handle_failure(JobSource& source, Error error) {
  last_error_ = std::move(error);
  source.retry_time = get_time() + kSourceRetryDelay;
  changed_.notify_all();
}

}  // namespace fhv
