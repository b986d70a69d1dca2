#pragma once

#include "node/generations/branch_guard.h"
#include "node/generations/interruption_log.h"
#include "node/generations/volume_exchange.h"
#include "node/node_context.h"
#include "node/repair/backfill.h"
#include "node/roles/commit_reports.h"
#include "ownership/acceptor.h"
#include "ownership/shards.h"
#include "protocol/admin_messages.h"
#include "replication/rate_limiter.h"
#include "replication/volume_clock.h"

namespace fhv {

class CopyWatch;
class Destination;
class MirrorRole;
class OwnerRole;
class Proposer;

// One node's state for one volume. It holds the record, and the objects that act on it under the current generation.
//
// Installing a later generation destroys those objects and cancels every task started with spawn, so such a task never
// sees the configuration change. A request handler is not such a task: after each suspension it must look again.
class Volume {
 public:
  Volume(NodeContext& node, Record record);
  ~Volume();

  // Starts whatever the record calls for. Call it once.
  void start();
  // Has no effect unless `next` is later than the current configuration, and the branch guard accepts it. Not callable
  // from a spawned task.
  void install(const Configuration& next);
  // For spawned tasks: installs `next`, and so resumes only if the branch guard refuses it.
  Task<> learn(Configuration next);
  void spawn(Task<> task) { generation_scope_.spawn(std::move(task)); }

  // Has the other copy probed, and replaced if it is unresponsive. Precondition: this node is a copy.
  void suspect_other_copy(bool has_waiting_client);

  // See replication/copy.h.
  bool join_stream(const StreamStart& start);
  // To be called after a copy has been quarantined.
  void restart_quarantine_release();

  NodeContext& get_node() const { return node_; }
  const Record& get_record() const { return record_; }
  const Configuration& get_configuration() const { return record_.configuration; }
  // For messages. A shard is authorized and indexed under its root's name.
  std::string get_name() const { return get_display_name(get_configuration().properties); }
  const std::string& get_root_name() const { return get_configuration().properties.name; }
  const CopyState& get_copy() const { return node_.store.get_copy(get_configuration().volume); }
  // Role::none once the volume is deleted.
  Role get_role() const;
  // Precondition: this node is a copy.
  const Member& get_other_copy() const;
  bool is_in_listed_boot() const;
  // An unsealed copy in its listed boot, which is the only kind that takes part in I/O.
  bool is_active_copy() const { return is_copy(get_role()) && is_in_listed_boot() && !is_sealed(record_); }
  bool is_complete() const;
  // True if the copy has no gap, and no later mutation can have been committed, acknowledged or read.
  bool holds_every_commit() const;
  // The node has no role, data or move. It keeps the record only to refute older ones.
  bool is_residual() const;
  // A residual record with nothing left to do, which is therefore equivalent to its stored record.
  bool can_archive() const;
  // The highest sequence that this node knows to be committed, beyond what the configuration says.
  Sequence get_committed_sequence() const;
  void learn_commit(Sequence committed);
  // Changes the record in memory only, and returns true if it did. Unlike learn_commit, it disregards what the node
  // knows from a seed, which ends with that seed.
  bool raise_committed_sequence(Sequence committed) {
    return committed > std::exchange(record_.committed_sequence, std::max(record_.committed_sequence, committed));
  }
  void learn_started_moves(const std::vector<MoveId>& moves);

  // Changes the record in memory and logs it. It is durable after the next sync of the store.
  template <typename Function>
  void update_record(Function change) {
    change(record_);
    handle_record_change();
  }

  Proposer* get_proposer() const { return proposer_.get(); }       // Null unless this node is a member.
  CopyWatch* get_copy_watch() const { return copy_watch_.get(); }  // Null unless it is a copy.
  OwnerRole* get_owner() const { return owner_.get(); }            // Null unless it is an active copy with that role.
  MirrorRole* get_mirror() const { return mirror_.get(); }
  Destination& get_destination() const { return *destination_; }
  VolumeExchange& get_peers() { return peers_; }
  BranchGuard& get_branch_guard() { return branch_guard_; }
  Backfill& get_backfill() { return backfill_; }
  CommitReceiver& get_commit_receiver() { return commit_receiver_; }
  InterruptionLog& get_interruption_log() { return interruption_log_; }
  // Excludes what this node has served as the owner of the current generation. A change of the limits clears it.
  LimitDebt& get_limit_debt() { return limit_debt_; }
  // An owner's pipeline has the current one.
  VolumeClock& get_clock() { return clock_; }

  // The consecutive generations whose streams this owner has failed to start on the current mirror.
  int& get_failed_start_count() { return failed_start_count_; }

  // See VolumeStatus::damage.
  const std::string& get_damage() const { return damage_; }
  void set_damage(std::string damage) { damage_ = std::move(damage); }

  LocalState get_state() const;
  VolumeStatus get_status(bool includes_history = false) const;
  // Notified when the generation or the state changes.
  Signal& get_change_signal() { return changed_; }
  // For a tenant's request that this copy takes part in. On a slow node, it notifies the change signal.
  void record_request() {
    ++request_count_;
    if (is_slow(node_.intent)) changed_.notify_all();
  }
  std::uint64_t get_request_count() const { return request_count_; }

  // Returns an error that carries the current status (R5).
  template <typename... Arguments>
  std::unexpected<Error> refuse(ErrorCode code, fmt::format_string<Arguments...> format,
                                Arguments&&... arguments) const {
    return attach_status(make_error(code, format, std::forward<Arguments>(arguments)...).error());
  }
  std::unexpected<Error> refuse_in_state(std::string_view action) const;
  std::unexpected<Error> attach_status(Error error) const;
  Status check_generation(Generation generation) const;

 private:
  void start_generation();
  void handle_record_change();
  void settle_tail(const Configuration& next);
  Task<> run_install(Configuration next, Future<Done> refused);

  NodeContext& node_;
  Record record_;
  VolumeExchange peers_;
  Backfill backfill_;
  std::string damage_;
  // This process has been a copy of every generation since the one that started with this sequence, so it has logged
  // every later mutation that was committed (R7).
  std::optional<Sequence> copy_start_sequence_;
  int failed_start_count_ = 0;
  std::uint64_t request_count_ = 0;
  InterruptionLog interruption_log_;
  LimitDebt limit_debt_;
  VolumeClock clock_;
  Signal changed_;
  CommitReceiver commit_receiver_{*this};
  BranchGuard branch_guard_{*this};
  std::unique_ptr<Destination> destination_;
  std::unique_ptr<Proposer> proposer_;
  std::unique_ptr<CopyWatch> copy_watch_;
  std::unique_ptr<OwnerRole> owner_;
  std::unique_ptr<MirrorRole> mirror_;
  TaskScope generation_scope_;
  TaskScope quarantine_scope_;
  TaskScope install_scope_;
};

}  // namespace fhv
