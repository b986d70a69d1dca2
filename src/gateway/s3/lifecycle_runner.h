#pragma once

#include <unordered_map>
#include <unordered_set>

#include "client/bucket_reclaimer.h"

namespace fhv::s3 {

// Sends the steps of the ranges' lifecycle passes. Each range stores its progress and admits one runner at a time, so
// this keeps no durable state, and any number of gateways can run it.
class LifecycleRunner {
 public:
  // `reclaimer` frees what has expired, and must outlive it.
  explicit LifecycleRunner(bucket::Reclaimer& reclaimer) : reclaimer_(reclaimer) {}

  // Runs the pass of `range` after `delay_ms`, unless the next of run_expiry_scans comes first.
  void schedule_pass(const bucket::BucketRange& range, std::uint64_t delay_ms);
  // Runs the pass of every range now.
  Task<> start_passes(std::shared_ptr<VolumeClient> root);
  // Removes the setting kLifecyclePauseSetting in the background.
  void resume_rules(const std::shared_ptr<VolumeClient>& root);

 private:
  struct Schedule {
    Instant deadline = Instant::max();
    Signal changed;
  };

  Task<> start_pass(std::shared_ptr<VolumeClient> root, std::uint32_t index);
  Task<> run_steps(bucket::BucketRange range, Schedule& schedule);
  Task<> run_resumption(std::shared_ptr<VolumeClient> root);

  bucket::Reclaimer& reclaimer_;
  const std::uint64_t id_ = draw_random() | 1;
  std::unordered_map<VolumeId, Schedule> schedules_;
  std::unordered_set<VolumeId> resuming_roots_;
  std::size_t active_step_count_ = 0;
  Signal step_ended_;
  TaskScope scope_;
};

}  // namespace fhv::s3
