#pragma once

#include "node/moves/destination_machine.h"
#include "node/moves/move_errors.h"
#include "node/moves/move_limits.h"
#include "node/moves/move_timeline.h"
#include "node/moves/role_return.h"
#include "node/moves/superseded_copy.h"
#include "node/volume.h"

namespace fhv {

// What a node does with a volume of which it is not a copy: it builds a seed for a move, which may be its own return to
// a role, and deletes the data when no move is left. DestinationMachine makes a move's decisions, and this class
// performs their effects. It outlives generations; its tasks do not.
class Destination {
 public:
  explicit Destination(Volume& volume) : volume_(volume), node_(volume.get_node()) {}

  // Restarts the tasks for the record as it is now. Neither is callable from those tasks. With `is_subscribed`, the
  // owner has just accepted a subscription of the move.
  void start(bool is_subscribed = false);
  void stop();
  // For each generation in which the node is a copy. It also forgets the returns of an earlier displacement.
  void forget_seed();
  // Logs the steps of the incoming move, if `next` completes it.
  void log_completed_move(const Configuration& next);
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
  using StreamState = DestinationMachine::StreamState;
  struct HandoffAdmission {
    Future<Done> granted;
    TaskScope scope;  // Empty unless the handoff waits or counts as running.
  };

  // Precondition: the volume has an incoming move.
  const MovePlan& get_plan() const { return *volume_.get_record().incoming_move; }
  bool is_ready() const { return machine_.is_ready(volume_.get_copy()); }
  bool can_hand_off() const { return is_ready() && !node_.refuses_copies(); }

  // destination.cpp: the lifetime of a move, and its subscriptions and verbs.
  void begin_move(const MovePlan& plan, std::uint64_t total_bytes);
  void clear_move();
  Task<> run_tasks(bool is_subscribed);
  Task<> run_move(bool is_subscribed);
  SubscribeRequest make_subscription() const;
  Task<Result<SubscribeReply>> send_subscription(SubscribeRequest request);
  void record_subscription(const SubscribeRequest& request, const Result<SubscribeReply>& reply);
  Task<> search_for_owner(Instant& next_search_time);
  Task<bool> wait_for_handoff(HandoffAdmission& admission, Duration commit_latency);
  Task<> request_handoff();
  Task<> send_verb(Verb verb);

  // destination_stream.cpp: the forwarded mutations.
  Status store_mutations(std::vector<Mutation> mutations);
  Status check_final_sequence(Sequence final_sequence) const;
  void handle_suspension();
  Task<> sync_forwarded_bytes();

  // destination_transfer.cpp: the pull of the old data, and its comparison.
  void start_transfer();
  Task<> run_transfer();
  Task<> fill_gaps(const MovePlan& plan);
  Task<> compare_behind_cursor();
  Task<> compare_with_sources();

  Volume& volume_;
  NodeContext& node_;
  DestinationMachine machine_;
  MoveErrors errors_;
  MoveTimeline timeline_;
  TransferJob job_;
  MoveLimits limits_{volume_, job_};
  RoleReturn role_return_{volume_};
  SupersededCopy superseded_copy_{volume_};
  Duration sync_latency_{};  // At the move's start, or at the seed's end.
  bool is_resync_ = false;   // See MoveStatus::resync_ms.
  Signal changed_;
  TaskScope sync_scope_;
  TaskScope transfer_scope_;
  TaskScope scope_;
};

}  // namespace fhv
