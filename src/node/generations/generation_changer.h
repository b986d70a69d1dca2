#pragma once

#include "node/volume.h"
#include "replication/owner_pipeline.h"

namespace fhv {

// Runs the owner's operations, one at a time, and provides their common steps: the detach and the proposal of a
// successor. An operation that bumps the generation never resumes, since the install cancels it.
class GenerationChanger {
 public:
  // Edits a draft of the successor.
  using SuccessorEdit = std::function<void(Configuration&)>;

  GenerationChanger(Volume& volume, OwnerPipeline& pipeline);

  bool is_operation_running() const { return is_operation_running_; }
  // Precondition: no operation is running. `result` is set if the operation ends within the generation.
  void spawn_operation(Task<Status> operation, const Future<Status>& result = {});

  // Detaches, and proposes the edited successor at the handoff ballot. Resumes only on failure.
  Task<Status> change_generation(Provenance provenance, SuccessorEdit edit);
  // Stops admission, and yields true once the final sequence is fixed.
  Task<bool> detach_pipeline();
  // Precondition: the pipeline does not serve. Resumes only on failure.
  Task<Status> propose_successor(const Provenance& provenance, const SuccessorEdit& edit);
  // Detaches, and records that in both copies, so that it outlasts a failover. `on_recorded` is called once this
  // node's record has changed.
  Task<Status> run_detach(std::optional<DetachingMove> move, std::function<void()> on_recorded = {});
  // Yields the current identity of node `node_name`, if it can become a witness. Precondition: an operation is running.
  Task<Result<Member>> resolve_witness(std::string node_name);
  // The node that the running operation has resolved, or "". Its drain waits for that operation.
  const std::string& get_proposed_witness_name() const { return proposed_witness_name_; }
  Provenance make_provenance(Cause cause, std::string initiator = {}) const;

  void observe_witness(const Member& witness);
  // Bumps the generation if the witness restarted, so that it can vote without a catch-up (R13).
  void update_witness_boot();

 private:
  Task<> run_operation(Task<Status> operation, Future<Status> result);
  bool can_update_witness_boot() const;
  Task<> run_witness_update();

  Volume& volume_;
  NodeContext& node_;
  OwnerPipeline& pipeline_;
  Member witness_;  // In its latest known boot.
  bool is_operation_running_ = false;
  bool is_witness_update_queued_ = false;
  std::string proposed_witness_name_;
  TaskScope admitted_update_;
};

}  // namespace fhv
