#pragma once

#include "node/volume.h"
#include "replication/index_comparison.h"

namespace fhv {

// What a node does with a volume of which it is not a copy: it builds a seed for a move, takes back a role that it lost
// to a failover, and deletes data that is no longer needed. It outlives generations; its tasks do not.
class Destination {
 public:
  explicit Destination(Volume& volume) : volume_(volume), node_(volume.get_node()) {}

  // Restarts the tasks for the record as it is now. Neither is callable from those tasks.
  void start();
  void stop();
  void notify_intent_change() { changed_.notify_all(); }

  // Precondition: the node is not a copy and has no move. Yields the owner's answer to the first subscription.
  Task<Status> admit_move(MovePlan plan, std::uint64_t total_bytes);
  // Has no effect unless `move` is the current one.
  void end_move(MoveId move);
  // The caller has checked the request's target, and syncs the store before it replies if this returns true.
  Result<bool> handle_forward(ForwardRequest request);

  std::optional<MoveStatus> get_move_status() const;
  std::uint64_t get_reserved_bytes() const;

 private:
  // The first failed attempt since the cursor last advanced.
  struct TransferFailure {
    std::vector<Gap> gaps;
    Instant last_progress;
  };
  struct HandoffAdmission {
    Future<Done> granted;
    TaskScope scope;  // Empty unless the handoff waits or counts as running.
  };
  // A busy volume's stream is suspended once per move, until the old data has arrived. Its overwrites are then sent
  // once, and paced with the other bulk data, which costs less than forwarding each of them. It is also suspended while
  // the disk is far behind.
  enum class StreamState : std::uint8_t { absent, live, suspended, restarting };

  void begin_move(const MovePlan& plan, std::uint64_t total_bytes);
  void clear_move();
  StreamAction get_stream_action() const;
  SubscribeRequest make_subscription() const;
  bool is_ready() const;
  bool can_hand_off() const { return is_ready() && !node_.refuses_copies(); }
  bool must_abort_move() const;
  void apply_limits(const ProbeReply& source);
  void follow_stream();
  void count_forwarded_bytes(std::size_t byte_count);
  void suspend_stream();
  bool must_delay_stream();
  Task<> sync_forwarded_bytes();

  Task<> run_tasks();
  Task<> run_move();
  Task<Result<SubscribeReply>> send_subscription(SubscribeRequest request);
  Task<> run_transfer();
  Task<> fill_gaps(const MovePlan& plan);
  DataComparison select_compared_data() const;
  Task<> compare_behind_cursor();
  Task<> compare_with_sources();
  void record_error(const Error& error);
  bool is_error_obsolete() const;
  void record_transfer_failure(const Error& error);
  bool is_failure_current() const;
  Duration get_idle_time() const;
  Task<> run_limit_updates();
  Task<> fetch_limits(bool claims_share);
  Task<bool> wait_for_admission(HandoffAdmission& admission);
  Task<> request_handoff();
  Task<> send_verb(Verb verb);
  Task<> find_later_generation();
  bool can_reclaim_role() const;
  Task<> reclaim_role(TaskScope& admitted_return);
  Task<> run_displacement_watch();
  Task<> retain_partial_seed();
  Task<> delete_superseded_copy();

  Volume& volume_;
  NodeContext& node_;
  TransferJob job_;
  std::string subscription_error_;  // Empty if the last subscription succeeded.
  std::string last_error_;          // Of the transfer, the comparison or a verb.
  Instant last_error_time_;
  std::optional<Instant> disconnection_time_;  // Since then, the owner has not answered or its stream has not arrived.
  std::optional<TransferFailure> failure_;
  Address compared_end_;                          // Up to here, the seed is known to equal a source.
  DataComparison earlier_comparison_{.end = {}};  // The data that was compared before the stream was last suspended.
  // Data up to this stamp is from when the node was a copy, so its comparison reads only the index. Absent counts as 0.
  std::optional<Sequence> retained_sequence_;
  bool has_restarted_seed_ = false;  // After a difference. It happens at most once per move.
  bool has_disk_stalled_ = false;    // At any subscription of the current move.
  bool has_return_failed_ = false;   // For lack of space, during the current displacement.
  bool has_started_return_ = false;
  int stalled_return_count_ = 0;  // The returns of the current displacement that ended while the disk stalled.
  std::optional<MovePlan> last_plan_;
  std::optional<Instant> retention_end_;  // Of the seed that last_plan_ left.
  bool has_limits_from_owner_ = false;    // The last subscription brought them. An owner of version 0.1 never does.
  bool is_source_in_service_ = false;     // It has answered, and is not cordoned.
  StreamState stream_state_ = StreamState::absent;
  std::uint64_t forwarded_bytes_ = 0;
  std::size_t unsynced_bytes_ = 0;  // Forwarded since the last sync started.
  std::size_t syncing_bytes_ = 0;
  int disk_suspension_count_ = 0;  // Of the current move's stream, because the disk fell behind.
  Duration sync_latency_{};        // At the move's start, or at the seed's end.
  Signal changed_;
  TaskScope sync_scope_;
  TaskScope transfer_scope_;
  TaskScope scope_;
};

}  // namespace fhv
