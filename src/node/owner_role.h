#pragma once

#include "node/volume.h"
#include "replication/primary.h"

namespace fhv {

// The owner's knowledge of the volume's one move. It is not durable: the destination keeps the move, and resubscribes.
struct OutgoingMove {
  MoveStatus status;
  Member destination;
  Instant last_contact;
};

// The owner of one generation in its listed boot. It activates the primary, and runs the verbs that end the generation.
class OwnerRole {
 public:
  explicit OwnerRole(Volume& volume);
  ~OwnerRole();

  void start();
  void stop() { primary_->stop(); }
  bool is_active() const { return primary_->is_active(); }
  bool is_serving() const { return primary_->is_serving(); }
  const std::shared_ptr<Primary>& get_primary() const { return primary_; }
  void describe(VolumeStatus& status) const;
  // Called after each mutation. The witness then learns the committed sequence within seconds (R18).
  void schedule_commit_report();

  // Returns true if the history lacks what a client has seen, and then starts a generation that refuses I/O (R20).
  bool stop_at_lost_position(HistoryPosition position);

  void mark_mirror_complete() { primary_->mark_mirror_complete(); }
  // Bumps the generation if the witness restarted, so that it can vote without a catch-up (R13).
  void observe_witness(const Member& witness);
  void confirm_witness(const Member& witness);
  bool is_witness_confirmed() const { return is_witness_confirmed_; }

  const std::optional<OutgoingMove>& get_outgoing_move() const { return outgoing_move_; }
  // Called when a client is refused or waits for the attachment. Only then is a slow handoff rolled back early.
  void record_waiting_client();
  // Empty unless a move in progress replaces the owner.
  std::string_view get_next_owner_name() const;
  void inherit_move(const OutgoingMove& move);
  Result<SubscribeReply> handle_subscribe(const SubscribeRequest& request);

  // Checks the verb against the state and starts it. If it bumps the generation, the result never becomes a success:
  // the caller watches for the successor instead.
  Future<Status> start_verb(const VerbRequest& request);
  Status resolve_claim(bool activates, const std::string& initiator);

 private:
  // Edits a draft of the successor.
  using SuccessorEdit = std::function<void(Configuration&)>;

  Task<> run_activation();
  Task<> fill_copy(Sequence through);
  void handle_activation();
  void handle_primary_failure(const Error& error);
  Task<> run_evacuation();
  Task<> run_commit_reports();
  Task<> run_successor_check();
  void update_witness_boot();

  Task<Status> run_verb(VerbRequest request);
  Task<Status> run_detach(std::optional<DetachingMove> move);
  Task<Status> run_swap(Provenance provenance);
  Task<Status> run_witness_replacement(std::string node_name, Provenance provenance);
  Task<Status> run_update(VolumeProperties properties, Provenance provenance);
  Task<Result<Member>> resolve_witness(std::string node_name);

  Task<Status> run_handoff(VerbRequest request, Provenance provenance);
  Task<> open_vote_channels();
  Task<Result<EmptyReply>> prepare_destination();
  Task<Status> run_abort(MoveId move, Provenance provenance);
  Task<> run_move_watch(MoveId move);
  Task<> run_detach_watch();
  void start_offline_rollback();
  Task<Status> roll_back_offline_move(Provenance provenance);
  Status check_current_move(MoveId move) const;
  void end_move();

  // Detaches, and proposes the edited successor at the handoff ballot. Resumes only on failure.
  Task<Status> change_generation(Provenance provenance, SuccessorEdit edit);
  Task<bool> detach_primary();
  Task<Status> propose_successor(const Provenance& provenance, const SuccessorEdit& edit);
  void spawn_operation(Task<Status> operation, const Future<Status>& result);
  Task<> run_operation(Task<Status> operation, Future<Status> result);
  Provenance make_provenance(Cause cause, std::string initiator) const;

  Volume& volume_;
  NodeContext& node_;
  std::shared_ptr<Primary> primary_;
  Member witness_;  // In its latest known boot.
  bool is_witness_confirmed_ = false;
  bool is_operation_running_ = false;
  bool is_evacuating_ = false;
  bool is_reporting_commits_ = false;
  bool is_checking_successor_ = false;
  std::optional<OutgoingMove> outgoing_move_;
  std::optional<Instant> client_wait_start_;  // Since the latest handoff began.
  Signal move_changed_;
};

}  // namespace fhv
