#pragma once

#include "node/offload/tree_offload.h"
#include "node/ranges/range_work.h"
#include "node/roles/owner_verbs.h"
#include "node/roles/shared_limits.h"
#include "node/snapshots/snapshot_work.h"

namespace fhv {

// The owner of one generation in its listed boot. It activates the pipeline and reacts to its events, and holds the
// objects that end the generation.
class OwnerRole {
 public:
  explicit OwnerRole(Volume& volume);
  ~OwnerRole();

  void start();
  void stop() { pipeline_->stop(); }
  bool is_active() const { return pipeline_->is_active(); }
  bool is_serving() const { return pipeline_->is_serving(); }
  const std::shared_ptr<OwnerPipeline>& get_pipeline() const { return pipeline_; }
  LimitReporter& get_limit_reporter() { return limit_reporter_; }
  ShareReserver& get_share_reserver() { return share_reserver_; }
  MoveSource& get_moves() { return moves_; }
  OwnerVerbs& get_verbs() { return verbs_; }
  TreeOffload& get_tree_offload() { return tree_offload_; }
  RangeWork& get_range_work() { return range_work_; }
  void describe(VolumeStatus& status) const;

  void schedule_commit_report() { commit_reporter_.schedule_report(); }
  // Called when a client is refused or waits for the attachment.
  void record_waiting_client();
  // Returns true if the history lacks what a client has seen. If `mac` is authentic, it then starts a generation that
  // refuses I/O (R20).
  bool stop_at_lost_position(HistoryPosition position, PositionMac mac);

  void mark_mirror_complete() { pipeline_->mark_mirror_complete(); }
  void observe_witness(const Member& witness) { changer_.observe_witness(witness); }
  void confirm_witness(const Member& witness);
  bool is_witness_confirmed() const { return is_witness_confirmed_; }

 private:
  // A task of the generation of which at most one instance runs.
  class SingletonTask {
   public:
    template <typename Function>
    void spawn_unless_running(Volume& volume, Function make_task) {
      if (!std::exchange(is_running_, true)) volume.spawn(run_task(make_task()));
    }

   private:
    Task<> run_task(Task<> task) {
      co_await task;
      is_running_ = false;
    }

    bool is_running_ = false;
  };

  OwnerPipelineEvents make_pipeline_events();
  Task<> run_activation();
  Task<> fill_copy(Sequence through);
  void handle_activation();
  void handle_pipeline_failure(const Error& error);
  Task<> run_successor_check();

  Volume& volume_;
  NodeContext& node_;
  std::shared_ptr<OwnerPipeline> pipeline_;
  GenerationChanger changer_;
  MoveSource moves_;
  OwnerVerbs verbs_;
  LimitReporter limit_reporter_{volume_, *pipeline_};
  ShareReserver share_reserver_{volume_, *pipeline_};
  SnapshotWork snapshot_work_{volume_};
  TreeOffload tree_offload_{volume_, *pipeline_};
  RangeWork range_work_{volume_};
  CommitReporter commit_reporter_{volume_};
  SingletonTask evacuation_;
  SingletonTask successor_check_;
  bool is_witness_confirmed_ = false;
  bool has_waiting_client_ = false;
};

}  // namespace fhv
