#pragma once

#include <deque>

#include "replication/rate_limiter.h"
#include "replication/transfer/engine.h"

namespace fhv {

// Transfers the first gap of a job's copy. One source splits the gap into chunks, and all sources take them
// from one queue. The gap's cursor follows the chunks that are merged.
class GapFill {
 public:
  GapFill(TransferEngine& engine, TransferJob& job);

  // Succeeds once the gap is closed or split, or the job is paused or deferred.
  Task<Status> run();

 private:
  // The pulls from one source.
  struct Pipeline {
    JobSource& source;
    std::shared_ptr<Flow> flow = std::make_shared<Flow>();
    int pull_count = 0;
    int depth = 1;  // The limit of pull_count.
  };
  // The pull of one chunk.
  struct Worker {
    JobSource& source;
    Pipeline& pipeline;
    std::shared_ptr<FetchOrder> fetch;  // The last one.
    ~Worker() { abandon_fetch(); }
    void abandon_fetch() const {
      if (fetch) fetch->is_abandoned = true;
    }
  };
  struct Chunk {
    ChangeRange range;  // The part that has not been received.
    std::uint64_t byte_count = 0;
    const Worker* worker = nullptr;
    Instant claim_time;
    int merge_count = 0;     // In progress.
    bool may_stream = true;  // Until a streamed payload could not be read or written.
    bool is_received() const { return range.start >= range.end; }
  };
  // What a pull has brought. Its extent data is either in `changes`, or already written to `stored`.
  struct Arrival {
    PackedChanges changes;
    std::unique_ptr<IncomingPayload> stored;
    std::size_t byte_count = 0;
  };

  Task<Status> plan_chunks();
  std::uint32_t count_planned_chunks() const;
  Task<> start_pulls();
  bool may_start_pull(const Pipeline& pipeline) const;
  Task<> run_pull(Pipeline& pipeline, std::shared_ptr<Chunk> chunk);
  bool is_usable(const JobSource& source) const;
  bool is_preferred(const JobSource& source) const;
  bool may_follow_backfill(const JobSource& source) const;
  void record_progress(const JobSource& source);
  static bool may_take_over(const JobSource& source, const Chunk& chunk);
  std::shared_ptr<Chunk> choose_chunk(const JobSource& source) const;
  Task<Status> pull_chunk(Worker& worker, std::shared_ptr<Chunk> chunk);
  Status check_merge_space(const PackedChanges& changes, std::size_t byte_count) const;
  void update_weights();
  StoreUsage get_usage() const;
  Task<Result<Arrival>> receive_changes(Worker& worker, const Chunk& chunk, const ChangeRange& range,
                                        PullChangesReply& reply);
  Task<Result<FetchedPayload>> fetch_payload(Worker& worker, const Chunk& chunk, const PullChangesReply& reply,
                                             std::shared_ptr<PayloadWriter> writer);
  Task<Result<std::vector<Change>>> fetch_lost_extents(const JobSource& damaged, const std::vector<Change>& changes);
  Task<> merge_changes(JobSource& source, std::shared_ptr<Chunk> chunk, Arrival arrival);
  void advance_cursor();
  void replace_gap(std::vector<Gap> replacement);
  void handle_failure(JobSource& source, Error error);

  TransferEngine& engine_;
  Store& store_;
  TransferJob& job_;
  const Gap gap_;
  Address planned_end_;
  std::deque<std::shared_ptr<Chunk>> chunks_;  // From the cursor on.
  bool is_finished_ = false;
  std::deque<Pipeline> pipelines_;
  Instant last_staying_time_;  // When a staying source last made progress.
  RateLimiter limiter_;
  Error last_error_{ErrorCode::wrong_state, "no reachable node holds the missing data"};
  Signal changed_;
  TaskScope scope_;
};

}  // namespace fhv
