#pragma once

#include "node/generations/generation_changer.h"
#include "node/moves/move_machine.h"

namespace fhv {

// The owner's part in a move: it admits one destination, streams mutations to it, and commits or aborts. MoveMachine
// makes the decisions, and this class performs their effects.
class MoveSource {
 public:
  MoveSource(Volume& volume, OwnerPipeline& pipeline, GenerationChanger& changer);

  // Null if there is none.
  const OutgoingMove* get_move() const { return machine_.get_move(); }
  // Empty unless a move in progress replaces the owner.
  std::string_view get_next_owner_name() const;
  // Continues the previous generation's move, unless that has ended.
  void inherit_move(const OutgoingMove& move);
  Result<SubscribeReply> handle_subscribe(const SubscribeRequest& request);
  // Only a waiting client makes a slow handoff roll back early.
  void record_waiting_client() { machine_.record_waiting_client(get_time()); }
  // For a generation that an offline move has detached.
  void start_detach_watch() { volume_.spawn(run_detach_watch()); }

  // Operations of the GenerationChanger.
  Task<Status> run_handoff(VerbRequest request, Provenance provenance);
  Task<Status> run_abort(MoveId move, Provenance provenance);

  // Fails with `busy` during an offline move, also if its destination has not subscribed to this owner yet.
  Status check_no_offline_move() const;
  // Precondition: there is a move.
  std::unexpected<Error> refuse_as_busy() const;

 private:
  SubscriptionContext make_subscription_context(bool is_plan_valid) const;
  void apply_effects(const SubscriptionEffects& effects, const SubscribeRequest& request);
  Status check_current_move(MoveId move) const;
  void record_start(MoveId move);
  Task<Status> record_abort(MoveId move, Provenance provenance, std::optional<Member> destination = {});
  Task<> open_vote_channels();
  Task<Result<EmptyReply>> prepare_destination();
  Task<> run_move_watch(MoveId move);
  Task<> run_detach_watch();
  bool can_start_operation() const { return pipeline_.is_active() && !changer_.is_operation_running(); }
  void start_abort(MoveId move);

  Volume& volume_;
  NodeContext& node_;
  OwnerPipeline& pipeline_;
  GenerationChanger& changer_;
  MoveMachine machine_;
  Signal move_changed_;
};

}  // namespace fhv
