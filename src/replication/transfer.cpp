#include "replication/transfer.h"

#include <algorithm>

#include "replication/copy.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxRunningJobs = 4;
constexpr std::size_t kChunkBytes = 256 * kKiB;
constexpr std::uint32_t kSplitCount = 256;
constexpr std::size_t kMaxPullBytes = 8 * kMiB;
constexpr int kPullsPerSource = 2;
constexpr Duration kPausePollInterval = 200ms;
constexpr Duration kSourceRetryDelay = 3s;
constexpr CallOptions kPullOptions{Channel::bulk, 20s};

std::tuple<bool, std::uint64_t> get_priority(const TransferJob& job) { return {job.is_repair, job.total_bytes}; }

}  // namespace

// Transfers the next chunks of one gap, from all sources at once.
class TransferEngine::GapFill {
 public:
  GapFill(TransferEngine& engine, TransferJob& job, Gap gap) : engine_(engine), job_(job), gap_(std::move(gap)) {}

  Task<Status> run() {
    if (Status planned = co_await plan_chunks(); !planned || chunks_.empty()) co_return planned;
    TaskScope workers;
    for (TransferSource* source : sources_) {
      for (int index = 0; index < kPullsPerSource; ++index) workers.spawn(run_worker(*source));
    }
    co_await workers.join();
    co_return finished_count_ > 0 ? Status{} : std::unexpected(last_error_);
  }

 private:
  Target make_target(const Member& source) const { return {job_.volume, source.id, job_.generation}; }

  Task<Status> plan_chunks() {
    Sequence best_covered = gap_.after;
    for (TransferSource& source : job_.sources) {
      if (source.retry_time > get_time()) continue;
      if (!chunks_.empty()) {
        if (!source.is_fallback) sources_.push_back(&source);
        continue;
      }
      const SplitChangesRequest request{
          make_target(source.member), {gap_.after, gap_.through, gap_.cursor}, kChunkBytes, kSplitCount};
      Result<SplitChangesReply> reply = co_await engine_.transport_.call(source.member.name, request, {.timeout = 2s});
      if (!reply) {
        last_error_ = std::move(reply.error());
        source.retry_time = get_time() + kSourceRetryDelay;
        continue;
      }
      best_covered = std::max(best_covered, reply->covered_through);
      chunks_ = std::move(reply->chunks);
      if (!chunks_.empty()) sources_.push_back(&source);
    }
    is_finished_.resize(chunks_.size());
    if (!chunks_.empty()) co_return Status{};
    if (best_covered == gap_.after || best_covered >= gap_.through) co_return std::unexpected(last_error_);
    // No node holds the whole gap, but a superseded copy holds its start (R12).
    replace_gap({{gap_.after, best_covered, gap_.cursor}, {best_covered, gap_.through, gap_.cursor}});
    co_return Status{};
  }

  Task<> run_worker(TransferSource& source) {
    while (next_index_ < chunks_.size() && !job_.is_paused) {
      if (limiter_.get_next_start() > get_time()) {
        co_await sleep_until(limiter_.get_next_start());
        continue;
      }
      const std::size_t index = next_index_++;
      limiter_.charge(chunks_[index].byte_count, job_.rate_limit);
      if (Status pulled = co_await pull_chunk(source.member, index); !pulled) {
        last_error_ = std::move(pulled.error());
        // The chunk is left to the next round, which starts at the cursor.
        next_index_ = chunks_.size();
        source.retry_time = get_time() + kSourceRetryDelay;
        co_return;
      }
      is_finished_[index] = true;
      advance_cursor();
    }
  }

  Task<Status> pull_chunk(const Member& source, std::size_t index) {
    PullChangesRequest request{
        make_target(source),
        {gap_.after, gap_.through, index == 0 ? gap_.cursor : chunks_[index - 1].end, chunks_[index].end},
        2 * kChunkBytes};
    while (request.range.start < request.range.end) {
      Result<PullChangesReply> reply = co_await engine_.transport_.call(source.name, request, kPullOptions);
      if (!reply) co_return std::unexpected(std::move(reply.error()));
      std::size_t byte_count = 0;
      for (const Change& change : reply->batch.changes) byte_count += get_payload_size(change.operation);
      if (byte_count > engine_.store_.get_usage().free_bytes) {
        co_return make_error(ErrorCode::no_space, "the destination has no space for {} more bytes", byte_count);
      }
      engine_.store_.raise_tombstone_horizon(job_.volume, std::min(reply->tombstone_horizon, gap_.through));
      co_await engine_.store_.merge(job_.volume, std::move(reply->batch.changes));
      engine_.received_bytes_ += byte_count;
      job_.copied_bytes += byte_count;
      job_.last_progress = get_time();
      request.range.start = std::move(reply->batch.next);
    }
    co_return Status{};
  }

  void advance_cursor() {
    const std::size_t previous_count = finished_count_;
    while (finished_count_ < chunks_.size() && is_finished_[finished_count_]) ++finished_count_;
    if (finished_count_ == previous_count) return;
    const Address& cursor = chunks_[finished_count_ - 1].end;
    replace_gap(cursor.space == Address::Space::end ? std::vector<Gap>{}
                                                    : std::vector<Gap>{{gap_.after, gap_.through, cursor}});
  }

  // The live stream only appends gaps, so this one stays first.
  void replace_gap(std::vector<Gap> replacement) {
    const std::vector<Gap>& gaps = engine_.store_.get_copy(job_.volume).gaps;
    replacement.insert(replacement.end(), gaps.begin() + 1, gaps.end());
    engine_.store_.set_gaps(job_.volume, std::move(replacement));
  }

  TransferEngine& engine_;
  TransferJob& job_;
  const Gap gap_;
  std::vector<TransferSource*> sources_;
  std::vector<ChangeChunk> chunks_;
  std::vector<bool> is_finished_;
  std::size_t next_index_ = 0;
  std::size_t finished_count_ = 0;
  RateLimiter limiter_;
  Error last_error_{ErrorCode::wrong_state, "no reachable node holds the missing data"};
};

Task<Status> TransferEngine::fill_gaps(TransferJob& job) {
  struct Registration {
    TransferEngine& engine;
    std::list<TransferJob*>::iterator entry;
    ~Registration() {
      (*entry)->is_running = false;
      engine.jobs_.erase(entry);
      engine.jobs_changed_.notify_all();
    }
  };
  const Registration registration{*this, jobs_.insert(jobs_.end(), &job)};
  while (!store_.get_copy(job.volume).gaps.empty()) {
    job.is_running = may_run(job);
    if (!job.is_running) {
      co_await jobs_changed_.wait_for(kPausePollInterval);
      continue;
    }
    GapFill fill(*this, job, store_.get_copy(job.volume).gaps.front());
    if (Status filled = co_await fill.run(); !filled) co_return filled;
  }
  co_return Status{};
}

bool TransferEngine::may_run(const TransferJob& job) const {
  if (job.is_paused) return false;
  const std::size_t preceding_count = std::ranges::count_if(jobs_, [&](const TransferJob* other) {
    if (other == &job || other->is_paused) return false;
    return other->is_running ? other->is_repair >= job.is_repair
                             : !job.is_running && get_priority(*other) > get_priority(job);
  });
  return preceding_count < kMaxRunningJobs;
}

Result<SplitChangesReply> TransferEngine::serve_split(const SplitChangesRequest& request) {
  const ChangeRange& range = request.range;
  SplitChangesReply reply{get_covered_sequence(store_.get_copy(request.target.volume), range.after, range.through)};
  if (reply.covered_through < range.through) return reply;
  auto chunks = store_.split_changes(request.target.volume, range, std::max<std::size_t>(request.chunk_bytes, 1),
                                     std::clamp<std::size_t>(request.max_count, 1, 4096));
  if (!chunks) return std::unexpected(std::move(chunks.error()));
  reply.chunks = std::move(*chunks);
  return reply;
}

Task<Result<PullChangesReply>> TransferEngine::serve_pull(PullChangesRequest request) {
  const ChangeRange& range = request.range;
  const CopyState& copy = store_.get_copy(request.target.volume);
  if (get_covered_sequence(copy, range.after, range.through) < range.through) {
    co_return make_error(ErrorCode::wrong_state, "the source lacks changes in ({}, {}]", range.after, range.through);
  }
  const Sequence tombstone_horizon = copy.tombstone_horizon;
  Result<ChangeBatch> batch = co_await store_.read_changes(
      request.target.volume, range, std::clamp<std::size_t>(request.max_bytes, 1, kMaxPullBytes));
  if (!batch) co_return std::unexpected(std::move(batch.error()));
  for (const Change& change : batch->changes) sent_bytes_ += get_payload_size(change.operation);
  co_return PullChangesReply{std::move(*batch), tombstone_horizon};
}

}  // namespace fhv
