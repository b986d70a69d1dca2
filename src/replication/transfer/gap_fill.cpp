#include "replication/transfer/gap_fill.h"

#include <algorithm>

#include "base/log.h"
#include "base/try.h"
#include "replication/change_checksum.h"
#include "replication/intact_changes.h"
#include "replication/repair.h"
#include "replication/transfer/change_codec.h"

namespace fhv {
namespace {

// A chunk is one read at the source: about 20 ms of the link, within these bounds.
constexpr std::size_t kMinChunkBytes = 256 * kKiB;
// Both event loops handle a chunk in one pass, for which tenants wait: about 5 ms for 2 MiB of small extents.
constexpr std::size_t kMaxChunkBytes = 512 * kKiB;
constexpr std::size_t kMaxPullBytes = 2 * kMaxChunkBytes;
// A takeover discards part of a chunk, so a small volume has small ones.
constexpr std::uint64_t kMinChunkCount = 16;
constexpr std::uint64_t kMinSmallChunkBytes = 32 * kKiB;
constexpr double kChunkSeconds = 0.02;
constexpr std::size_t kPlannedChunkCount = 16;
// Further workers overlap the source's disk reads. They run only for a fast source, so that a slow one holds one chunk.
constexpr int kWorkersPerSource = 4;
constexpr Duration kFastChunkTime = 150ms;
// A worker with nothing to do takes over a chunk that another source has held for this long.
constexpr Duration kTakeoverAge = 1s;
// A source that loses its share gives up a chunk of which it has sent less than this part.
constexpr std::uint64_t kAbandonedChunkDivisor = 4;
constexpr Duration kStallTime = 2s;
constexpr Duration kAvoidedSourceStallTime = 10s;
constexpr Duration kSourceRetryDelay = 3s;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kRebalanceInterval = 200ms;
constexpr Duration kCursorSyncInterval = 1s;
constexpr double kRebalanceGain = 0.1;
constexpr double kMinimumShare = 0.02;
constexpr CallOptions kSplitOptions{Channel::bulk, 5s};
constexpr CallOptions kPullOptions{Channel::bulk, 30s};

// Returns the lost extents of `changes`, less those that one later change replaces whole.
std::vector<AddressRange> list_unrecovered_ranges(const std::vector<Change>& changes) {
  std::vector<AddressRange> ranges;
  for (const Change& change : changes) {
    if (is_lost_extent(change)) {
      ranges.push_back(get_address_range(change.operation));
    } else if (!ranges.empty()) {
      std::erase(ranges, get_address_range(change.operation));
    }
  }
  return ranges;
}

}  // namespace

class GapFill::Worker final : public FetchObserver {
 public:
  Worker(GapFill& fill, JobSource& source) : source(source), fill_(fill) {}

  TransferFlow get_flow() override { return fill_.get_flow(source); }
  bool handle_fragment(const FetchFragmentReply& reply) override {
    source.backlog_ms = reply.backlog_ms;
    fetched_bytes += reply.data.size();
    fill_.unmerged_bytes_ += reply.data.size();
    fill_.record_progress(source);
    fill_.rebalance_sources();
    const bool may_abandon = source.is_avoided() || fetched_bytes < chunk->byte_count / kAbandonedChunkDivisor;
    if (may_abandon && !fill_.is_preferred(source)) fill_.release_chunk(*chunk, *this);
    return chunk->worker == this;
  }

  JobSource& source;
  Chunk* chunk = nullptr;
  std::size_t fetched_bytes = 0;  // Of the pull in progress.

 private:
  GapFill& fill_;
};

GapFill::GapFill(TransferEngine& engine, TransferJob& job)
    : engine_(engine),
      store_(engine.store_),
      job_(job),
      gap_(store_.get_copy(job.volume).gaps.front()),
      planned_end_(gap_.cursor),
      last_staying_time_(get_time()) {}

Task<Status> GapFill::run() {
  for (JobSource& source : job_.sources) {
    for (int index = 0; index < kWorkersPerSource; ++index) scope_.spawn(run_worker(source, index));
  }
  const auto is_unclaimed = [](const auto& chunk) { return chunk->worker == nullptr && !chunk->is_received(); };
  const auto is_merging = [](const auto& chunk) { return chunk->merge_count > 0; };
  while (!is_finished_ && !job_.is_paused) {
    const bool has_failed =
        std::ranges::none_of(job_.sources, [&](const JobSource& source) { return is_usable(source); });
    if (has_failed && std::ranges::none_of(chunks_, is_merging)) co_return std::unexpected(last_error_);
    const std::size_t unclaimed_count = std::ranges::count_if(chunks_, is_unclaimed);
    if (has_failed || planned_end_.space == Address::Space::end || unclaimed_count >= kPlannedChunkCount / 2) {
      co_await changed_.wait_for(kPollInterval);
    } else if (Status planned = co_await plan_chunks(); !planned) {
      co_return planned;
    }
  }
  co_return Status{};
}

Task<Status> GapFill::plan_chunks() {
  const double rate = job_.rate_limit > 0 ? static_cast<double>(job_.rate_limit) : engine_.fetcher_.get_rate();
  auto chunk_bytes = std::clamp(static_cast<std::size_t>(rate * kChunkSeconds), kMinChunkBytes, kMaxChunkBytes);
  if (job_.total_bytes > 0)
    chunk_bytes = std::clamp(job_.total_bytes / kMinChunkCount, kMinSmallChunkBytes, chunk_bytes);
  Sequence best_covered = gap_.after;
  for (JobSource& source : job_.sources) {
    if (!is_usable(source)) continue;
    const SplitChangesRequest request{{job_.volume, source.member.id, job_.generation},
                                      {gap_.after, gap_.through, planned_end_},
                                      chunk_bytes,
                                      kPlannedChunkCount};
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
    if (job_.total_bytes == 0) job_.total_bytes = reply->allocated_bytes;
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
  if (source.kind == JobSource::Kind::staying) return true;
  const JobSource& staying = job_.sources.front();
  if (source.is_avoided() && is_shared()) return get_time() - last_staying_time_ > kAvoidedSourceStallTime;
  const bool has_share = source.kind == JobSource::Kind::leaving && staying.state != JobSource::State::backfilling &&
                         (job_.leaving_share >= kMinimumShare || !is_shared());
  return has_share || !is_usable(staying) || get_time() - last_staying_time_ > kStallTime;
}

bool GapFill::is_shared() const {
  const auto is_working = [&](const JobSource& source) {
    return is_usable(source) && source.state == JobSource::State::working;
  };
  return job_.sources.back().kind == JobSource::Kind::leaving && std::ranges::all_of(job_.sources, is_working);
}

// If the staying copy is a new mirror, the leaving one is the only source of both it and this move. The move then waits
// and pulls behind the mirror's cursor, so that the source sends each byte once (journal/drain-balance.md).
bool GapFill::may_follow_backfill(const JobSource& source) const {
  const JobSource& leaving = job_.sources.back();
  return source.kind == JobSource::Kind::staying && leaving.kind == JobSource::Kind::leaving && is_usable(leaving);
}

void GapFill::record_progress(const JobSource& source) {
  job_.last_progress = get_time();
  if (source.kind == JobSource::Kind::staying) last_staying_time_ = job_.last_progress;
}

Task<> GapFill::run_worker(JobSource& source, int index) {
  Worker worker(*this, source);
  while (true) {
    limiter_.set_rate(job_.rate_limit);
    if (limiter_.get_next_start() > get_time()) {
      co_await sleep_until(std::min(limiter_.get_next_start(), get_time() + kPollInterval));
      last_staying_time_ = get_time();
      continue;
    }
    const bool may_pull =
        is_usable(source) && is_preferred(source) && (index == 0 || source.chunk_time < kFastChunkTime);
    const std::shared_ptr<Chunk> chunk = may_pull ? claim_chunk(worker) : nullptr;
    if (!chunk) {
      co_await (index == 0 ? changed_.wait_for(kPollInterval) : changed_.wait());
      continue;
    }
    const Instant start = get_time();
    limiter_.charge(chunk->byte_count);
    changed_.notify_all();
    Status pulled = co_await pull_chunk(worker, chunk);
    unmerged_bytes_ -= std::exchange(worker.fetched_bytes, 0);
    source.chunk_time = get_time() - start;
    if (chunk->worker != &worker) continue;
    chunk->worker = nullptr;
    if (!pulled) {
      source.state = JobSource::State::failed;
      handle_failure(source, std::move(pulled.error()));
    } else if (source.state == JobSource::State::failed) {
      source.state = JobSource::State::working;
    }
  }
}

std::shared_ptr<GapFill::Chunk> GapFill::claim_chunk(const Worker& worker) {
  auto chunk = std::ranges::find_if(chunks_, [](const auto& other) { return !other->worker && !other->is_received(); });
  // A takeover discards what was fetched, so a source that lacks the data could keep a slow one from ever finishing.
  if (chunk == chunks_.end() && planned_end_.space == Address::Space::end &&
      worker.source.state != JobSource::State::failed) {
    chunk = std::ranges::find_if(chunks_, [&](const auto& other) {
      if (other->worker == nullptr || &other->worker->source == &worker.source) return false;
      // A chunk whose source would finish sooner than a new start stays where it is.
      const Duration age = get_time() - other->claim_time;
      const bool is_half_done = other->worker->fetched_bytes > other->byte_count / 2;
      const Duration expected = worker.source.chunk_time == Duration::max() ? Duration() : worker.source.chunk_time;
      return age > std::max(kTakeoverAge, 2 * expected) * (is_half_done ? 3 : 1);
    });
  }
  if (chunk == chunks_.end()) return nullptr;
  (*chunk)->worker = &worker;
  (*chunk)->claim_time = get_time();
  return *chunk;
}

void GapFill::release_chunk(Chunk& chunk, const Worker& worker) {
  if (chunk.worker != &worker) return;
  chunk.worker = nullptr;
  changed_.notify_all();
}

Task<Status> GapFill::pull_chunk(Worker& worker, std::shared_ptr<Chunk> chunk) {
  const Member& source = worker.source.member;
  worker.chunk = chunk.get();
  while (!chunk->is_received() && chunk->worker == &worker) {
    const PullChangesRequest request{
        {job_.volume, source.id, job_.generation}, chunk->range, kMaxPullBytes, true, true};
    Result<PullChangesReply> reply = co_await engine_.transport_.call(source.name, request, kPullOptions);
    if (!reply && reply.error().code == ErrorCode::busy && may_follow_backfill(worker.source)) {
      worker.source.state = JobSource::State::backfilling;
      // A source answers `busy` only while its backfill advances.
      record_progress(worker.source);
      co_await sleep_for(kPollInterval);
      continue;
    }
    if (!reply) co_return std::unexpected(std::move(reply.error()));
    if (reply->staged_id != 0) {
      if (reply->staged_size > kMaxMutationSize)
        co_return make_error(ErrorCode::corrupt, "a pull has {} bytes", reply->staged_size);
      const Result<Bytes> payload =
          co_await engine_.fetcher_.fetch_staged(source.name, reply->staged_id, reply->staged_size, worker);
      Result<std::vector<Change>> changes = payload ? decode_changes(*payload) : std::unexpected(payload.error());
      if (!changes) co_return std::unexpected(std::move(changes.error()));
      reply->batch.changes = std::move(*changes);
    }
    FHV_TRY_VALUE(co_return, recovered, co_await fetch_lost_extents(worker.source, reply->batch.changes));
    co_await engine_.merge_window_.wait_for_space();
    if (chunk->worker != &worker) break;
    // Nothing suspends between this check and the store's own checksums.
    FHV_TRY(co_return, verify_checksum(reply->checksum, compute_checksum(request.range, reply->batch), source.name));
    std::ranges::move(recovered, std::back_inserter(reply->batch.changes));
    std::size_t byte_count = 0;
    for (const Change& change : reply->batch.changes) byte_count += get_payload_size(change.operation);
    if (byte_count + merging_bytes_ > store_.get_usage().free_bytes) {
      co_return make_error(ErrorCode::no_space, "the destination has no space for {} more bytes", byte_count);
    }
    if (const Sequence horizon = std::min(reply->tombstone_horizon, gap_.through);
        horizon > store_.get_copy(job_.volume).tombstone_horizon) {
      store_.raise_tombstone_horizon(job_.volume, horizon);
    }
    record_progress(worker.source);
    unmerged_bytes_ -= std::exchange(worker.fetched_bytes, 0);
    chunk->range.start = std::move(reply->batch.next);
    scope_.spawn(merge_changes(chunk, std::move(reply->batch.changes), byte_count));
  }
  co_return Status{};
}

// Yields what the other sources hold of the lost extents among `changes`. A silent superseded copy is not awaited,
// because it supplies them before it is deleted.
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

Task<> GapFill::merge_changes(std::shared_ptr<Chunk> chunk, std::vector<Change> changes, std::size_t byte_count) {
  ++chunk->merge_count;
  merging_bytes_ += byte_count;
  const MergeWindow::Merge merge(engine_.merge_window_, byte_count);
  const std::vector<AddressRange> lost_ranges = list_unrecovered_ranges(changes);
  if (!changes.empty()) co_await store_.merge(job_.volume, std::move(changes));
  if (!lost_ranges.empty() && engine_.loss_observer_) engine_.loss_observer_(job_.volume, lost_ranges);
  --chunk->merge_count;
  merging_bytes_ -= byte_count;
  engine_.received_bytes_ += byte_count;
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
  // A node without tenant writes never syncs its log, so a crash would restart the transfer (F30).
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

TransferFlow GapFill::get_flow(const JobSource& source) const {
  const std::uint64_t held_bytes = store_.get_copy(job_.volume).allocated_bytes + merging_bytes_ + unmerged_bytes_;
  const auto remaining_bytes =
      static_cast<double>(job_.total_bytes - std::min(job_.total_bytes, held_bytes) + kMinChunkBytes);
  const bool is_leaving = source.kind == JobSource::Kind::leaving;
  const bool has_two_sources = is_shared();
  const double share = is_leaving ? job_.leaving_share : 1 - job_.leaving_share;
  // If the staying copy cannot help, the other flows of the leaving one have to give way.
  const bool is_only_source = is_leaving && !has_two_sources;
  return {job_.volume.value ^ source.member.id.value,
          static_cast<std::uint64_t>(remaining_bytes * (has_two_sources ? share : 1)), job_.is_repair || is_only_source,
          job_.is_catching_up,
          static_cast<std::uint32_t>(1000 * remaining_bytes / static_cast<double>(job_.total_bytes + kMinChunkBytes))};
}

// Every destination takes the same small gradient step, so the fleet's senders converge on one finishing time.
void GapFill::rebalance_sources() {
  const JobSource& staying = job_.sources.front();
  const JobSource& leaving = job_.sources.back();
  if (job_.last_progress < next_rebalance_ || !is_shared()) return;
  next_rebalance_ = job_.last_progress + kRebalanceInterval;
  if (!staying.backlog_ms || !leaving.backlog_ms) return;
  const auto staying_ms = static_cast<double>(*staying.backlog_ms);
  const auto leaving_ms = static_cast<double>(*leaving.backlog_ms);
  const double step = kRebalanceGain * (staying_ms - leaving_ms) / (staying_ms + leaving_ms + 1);
  job_.leaving_share = leaving.is_avoided() ? 0 : std::clamp(job_.leaving_share + step, 0.0, 1.0);
}

}  // namespace fhv
