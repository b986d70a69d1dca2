#pragma once

#include <deque>
#include <functional>
#include <list>
#include <unordered_map>

#include "ownership/shards.h"
#include "protocol/client_messages.h"
#include "replication/command.h"
#include "replication/cut_hold.h"
#include "replication/fair_share.h"
#include "replication/owner_transaction.h"
#include "replication/rate_limiter.h"
#include "replication/recent_writes.h"
#include "replication/seed_stream.h"
#include "replication/space_credit.h"
#include "replication/tombstone_schedule.h"
#include "replication/write_queue.h"

namespace fhv {

class CachedReads;

// Called from the pipeline's own tasks, and never after stop. A callback may call stop but must not destroy the
// pipeline.
struct OwnerPipelineEvents {
  std::function<void()> on_active;
  std::function<void()> on_mirror_suspected;  // A request is unanswered, or its connection has failed.
  // The mirror has refused a request, or answers none although it is not found unresponsive. The generation must end.
  std::function<void(const Error&)> on_failure;
  std::function<void()> on_unrepairable_corruption;
  std::function<void(std::size_t byte_count)> on_charge;  // For each request that counts towards the limits.
  std::function<void()> on_snapshot_work;  // After the commit of a command for which snapshot::starts_work holds.
  std::function<void()> on_commit;
  std::function<bool(NodeId)> is_node_banned;
  std::function<void(Duration)> on_latency;  // How long a commit or a confirmation has taken.
};

// The owner's read and write path for one generation (R7 to R11). Precondition: the local copy has no gaps.
class OwnerPipeline {
 public:
  OwnerPipeline(Store& store, PeerLinks& links, NeighbourTracker& neighbours, Configuration configuration,
                Duration tombstone_retention, OwnerPipelineEvents events);

  // Starts the generation on the mirror and sends it the unapplied tail (R12).
  void start(LimitDebt inherited_debt = {}, VolumeClock inherited_clock = {});
  // Permanently ends I/O. Mutations that are not committed get the outcome `unknown`.
  void stop();
  // While paused, new and waiting requests are refused (P5); those already logged finish.
  void pause();
  // Yields true once every logged mutation is committed, or false after stop.
  Task<bool> wait_until_drained();

  // True once both copies hold the generation and its start sequence.
  bool is_active() const { return is_active_ && !is_stopped_; }
  bool is_serving() const { return is_active() && !is_paused_; }
  // True if a mutation or a read waits for the mirror.
  bool has_waiting_request() const { return !commit_waiters_.empty() || !confirmations_.empty() || queued_count_ > 0; }
  bool is_mirror_complete() const { return is_mirror_complete_; }
  void mark_mirror_complete() { is_mirror_complete_ = true; }
  // Reports what the witness has just said of its space.
  void observe_witness_space(bool is_full);
  Sequence get_committed_sequence() const { return committed_; }
  std::uint64_t get_written_bytes() const { return written_bytes_; }
  // How long this generation has served since a request that may have opened or renewed a mount's session.
  Duration get_time_without_renewal() const;

  // For a root: counts what another shard has served towards the limits. Returns when the next request may start.
  Instant charge_shard(std::uint64_t request_count, std::uint64_t byte_count);
  // Replaces the limits of the configuration, and starts no request before `next_start`.
  void set_limits(RateLimits limits, Instant next_start);
  // When the limits let this pipeline's next request start.
  Instant get_next_start() const;
  // A further shard has none, since its root accounts for it.
  LimitDebt get_limit_debt() const;
  const VolumeClock& get_clock() const { return clock_; }

  // Called when a request's mutation is logged, which a repeated request's is not.
  using LogObserver = std::function<void(Sequence sequence, const Bytes& result)>;
  // The caller keeps the pipeline and `observe_log` alive until the task finishes.
  Task<Result<IoReply>> execute(IoRequest request, const LogObserver* observe_log = nullptr);
  // Commits the result of `plan`, which must not suspend and must be safe to repeat, as the mutation that follows the
  // tail at its last call. It overtakes waiting writes. After `unknown`, the pipeline has stopped.
  Task<Status> commit_operations(std::function<Result<std::vector<Operation>>(Transaction&)> plan);
  // A request's data waits while the copy's extent bytes, with the uncommitted ones, are at or above `byte_count`.
  void set_extent_limit(std::uint64_t byte_count);
  // The lengths of the remote extents that this generation has committed.
  std::uint64_t get_added_remote_bytes() const { return added_remote_bytes_; }
  // Yields true if the mirror confirmed, after this call, that the generation is unsealed (R8).
  Future<bool> confirm_generation();
  // The same question for a scan, which must change nothing: a failure does not end the generation.
  Task<bool> check_authority(Duration timeout);

  // Replaces the seed stream with one that starts at the committed sequence.
  void start_seed_stream(const Member& destination, MoveId move, bool extends_stall_limit);
  void stop_seed_stream();
  // The shortest wait for both disks in this generation, or zero. A drain's load would raise a recent one.
  Duration get_commit_latency() const { return commit_latency_; }
  SeedStream* get_seed_stream() { return seed_stream_.get(); }
  // Throttles writers until the seed stream's backlog is short. Yields false if that stream or this pipeline ends.
  Task<bool> converge_seed_stream();

 private:
  enum class Priority : std::uint8_t {
    tenant,
    maintenance,  // Exempt from the volume's limits.
    control,      // Also exempt from its fair share.
    cut,          // Never waits.
  };

  // From the best to the worst.
  enum class RepairOutcome : std::uint8_t {
    supplied,    // By the mirror.
    incomplete,  // What remains unreadable is lost.
    unanswered,  // A node that may hold the data did not answer.
  };

  // The recent outcomes of the requests on one channel to the mirror.
  struct MirrorChannel {
    Instant last_reply_time;
    // For how long requests have been unanswered since that reply. It omits the time in which this node did not run,
    // or in which the mirror's link delivered the requests ahead of them.
    Duration silent_duration{};
    Instant update_time;  // Of silent_duration.
    Duration draw_resend_delay() const;
  };

  Result<Priority> observe_request(const IoRequest& request);
  Task<> report_snapshot_work(Sequence sequence);
  bool must_wait(bool is_mutation, Priority priority) const;
  bool exceeds_fair_share(bool is_mutation) const;
  // True if the mirror's space could refuse a mutation, and was last reported long before `arrival_time`.
  bool is_mirror_usage_outdated(Instant arrival_time, std::uint64_t byte_count) const;
  // True if a write fits an incomplete mirror, where even overwrites allocate, only without the uncommitted ones.
  bool may_overfill_mirror(std::uint64_t byte_count) const;
  // The most credit that the mirror could grant at its last reply.
  std::uint64_t get_credit_limit() const;
  // Returns the credit that `operations` need, which have passed check_space.
  Result<std::uint64_t> measure_credit(const std::vector<Operation>& operations);
  // Yields once the mirror has granted `byte_count`, or has reported less space.
  Task<> wait_for_credit(std::uint64_t byte_count);
  // Yields true if the window of the mirror's link has admitted a mutation of `byte_count`.
  Task<bool> wait_for_link(std::size_t byte_count);
  // Charges the time since `start_time` to the volume's share of a pass of the event loop.
  void charge_loop_time(Instant start_time);
  Task<> renew_time_slice();
  Status check_admission(const IoRequest& request);
  // Yields nullopt after it has waited for the index, for credit or for another connection's reservation. The request
  // must then be admitted again.
  Task<std::optional<Result<IoReply>>> execute_mutation(const IoRequest& request, Priority priority,
                                                        CachedReads& index_reads, const LogObserver* observe_log);
  void append_mutation(Mutation mutation);
  Task<> run_periodic_maintenance();
  // Commits `run_page` with each cursor that it returns, starting and ending with an empty one. It stops early during a
  // restore, without space, or at a damaged index.
  Task<> commit_pages(std::function<std::string(OwnerTransaction&, const std::string& cursor)> run_page);
  Task<Result<IoReply>> execute_read(const IoRequest& request, Priority priority);
  // Yields true if the read now succeeds.
  Task<bool> repair_index(DamagedRead read);
  Task<RepairOutcome> repair_extents(std::vector<ExtentRange> ranges, Priority priority);
  Task<RepairOutcome> repair_addresses(AddressRange addresses, Priority priority);
  // Only for damage in a range that the mirror has just supplied, so that the client can repeat its request there.
  Task<> give_up_copy();
  // The space that both copies have for this volume's next mutation.
  StoreUsage get_usage();
  Instant get_debt_end() const;
  void inherit_debt(LimitDebt debt);
  void charge_limits(const IoRequest& request, std::size_t byte_count);

  Future<bool> wait_for_commit(Sequence sequence);
  void schedule_flush();
  Task<> run_flush();
  void schedule_commit_notice(std::size_t committed_bytes);
  Task<> run_commit_notice();
  Task<> run_confirmation();
  void start_stream();
  Task<> resume_stream();
  void send_mutations();
  // True if the witness may have no space for the uncommitted mutations, should it replace this node (R34).
  bool must_confirm_commits() const;
  Task<> track_replication(Future<Result<Bytes>> reply, Sequence through, bool needs_sync,
                           bool awaits_confirmation = false);
  // For a request of the stream. Yields false if the pipeline has stopped, or the request has been resent.
  Task<bool> wait_for_acknowledgement(Future<Result<Bytes>> reply);
  // Yields once `reply` is ready or the pipeline has stopped. `position` is that of a request on the mirror's link.
  Task<> wait_for_mirror(MirrorChannel& channel, Future<Result<Bytes>> reply,
                         std::optional<PeerLink::Position> position = {});
  // Returns true if the mirror has granted the request, and otherwise reports the event. Call it after wait_for_mirror.
  bool check_mirror_reply(MirrorChannel& channel, const Future<Result<Bytes>>& reply);
  Task<> wait_for_stepped_reads();
  void commit(Sequence through);
  void advance_tombstone_horizon();

  const CopyState& get_copy() const { return store_.get_copy(configuration_.volume); }
  Target get_mirror_target() const {
    return {configuration_.volume, configuration_.mirror.id, configuration_.generation};
  }

  Store& store_;
  PeerLinks& links_;
  Transport& transport_ = links_.get_transport();
  NeighbourTracker& neighbours_;
  const Configuration configuration_;
  PeerLink& mirror_link_ = links_.get_link(configuration_.mirror.name);
  OwnerPipelineEvents events_;
  bool is_active_ = false;
  bool is_paused_ = false;
  bool is_converging_ = false;  // Mutations wait while converge_seed_stream does.
  bool is_stopped_ = false;
  bool is_mirror_complete_ = false;
  StoreUsage mirror_usage_;
  Instant mirror_usage_time_;
  bool is_witness_full_ = false;
  Instant witness_report_time_ = Instant::min();
  OwnerCredit credit_;
  std::size_t awaited_credit_bytes_ = 0;
  Instant last_renewal_time_;  // Or that of the activation.
  Instant pause_time_ = Instant::max();
  MirrorChannel stream_channel_;
  MirrorChannel confirmation_channel_;
  // Counts the failures of the stream's connection. The requests of earlier epochs are resent, so their results are
  // ignored.
  std::uint64_t stream_epoch_ = 0;
  std::uint64_t acknowledged_epoch_ = 0;
  bool is_stream_interrupted_ = false;

  // committed_ <= sent_ <= the copy's last sequence, and committed_ equals its applied sequence.
  Sequence committed_ = 0;
  Sequence sent_ = 0;
  Sequence announced_commit_ = 0;
  Sequence logged_sequence_ = 0;  // The last in both logs that has awaited a confirmation.
  std::size_t uncommitted_bytes_ = 0;
  std::size_t unsent_bytes_ = 0;  // Reserved on the mirror's link.
  std::size_t queued_count_ = 0;  // Of the requests in that link's queue: 0 or 1.
  std::size_t reading_bytes_ = 0;
  std::size_t reading_count_ = 0;
  std::size_t delayed_commit_count_ = 0;  // Of those that wait for a stepped read.
  Duration used_loop_time_{};
  std::uint64_t written_bytes_ = 0;
  std::uint64_t added_remote_bytes_ = 0;
  std::uint64_t extent_limit_ = std::numeric_limits<std::uint64_t>::max();
  bool is_flush_scheduled_ = false;
  bool is_commit_notice_scheduled_ = false;
  Instant last_commit_time_ = Instant::min();
  Instant commit_notice_time_;
  Signal commit_notice_advanced_;
  PendingKeys pending_keys_;
  VolumeClock clock_;
  RecentWrites recent_writes_{{}};
  std::deque<std::pair<Sequence, Future<bool>>> commit_waiters_;
  std::list<Future<bool>> confirmations_;
  bool is_last_confirmation_unsent_ = false;
  Instant next_confirmation_time_;

  // Requests of earlier generations are refused anyway, so epochs need not outlive this one.
  std::unordered_map<ClientId, std::uint64_t> client_epochs_;
  CutHold cut_hold_;
  WriteQueue write_queue_;
  SharedWindow shared_window_;
  bool has_mirror_neighbour_ = false;
  RateLimiter iops_limiter_;
  RateLimiter bandwidth_limiter_;
  Instant own_next_start_ = Instant::min();  // The end of the debt as of this pipeline's last request.
  Instant shared_next_start_ = Instant::min();
  TombstoneSchedule tombstone_schedule_;

  Signal progress_;
  std::unique_ptr<SeedStream> seed_stream_;
  Duration commit_latency_{};
  TaskScope scope_;
};

}  // namespace fhv
