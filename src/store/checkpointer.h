#pragma once

#include "store/components.h"

namespace fhv::store {

// Commits the tables, frees the segments that nothing refers to, and releases resources when the store becomes idle.
// It has a timer only while the store is in use.
class Checkpointer {
 public:
  Checkpointer(Components components, std::uint64_t committed_number, const DiskStoreOptions& options);
  ~Checkpointer() { components_.database.get_space_waiter().set_enabled(false); }

  // To be called after each read and each change to the log or the tables.
  void record_activity();
  // To be called when a dropped copy has left the tables. A checkpoint follows within a few ticks.
  void record_copy_deletion();
  // To be called for each write while space is tight. For a tick, checkpoints then free segments as soon as that pays.
  // `awaited_bytes` is the size of a write that waits for room, or 0.
  void record_space_demand(std::uint64_t awaited_bytes);
  std::uint64_t get_awaited_bytes() const { return has_space_demand() ? awaited_bytes_ : 0; }
  // Yields once the uncommitted changes are within their memory limit.
  Task<> wait_for_capacity();
  // Yields once a checkpoint holds every earlier change.
  Task<Done> require_checkpoint();

  std::uint64_t get_committed_number() const { return committed_number_; }
  Duration get_tick_interval() const { return tick_interval_; }
  // Whether the log did not grow during the last tick.
  bool is_log_idle() const { return is_log_idle_; }
  // Whether a copy was dropped during the last few ticks. The ticks continue until this is false.
  bool has_recent_drop() const { return drop_tick_count_ > 0; }
  // Notified after each checkpoint and each tick, and more often while writes demand space.
  Signal& get_progress_signal() { return progress_; }

 private:
  // Whether the uncommitted changes exceed `factor` times the amount that starts a checkpoint.
  bool exceeds_limits(std::uint64_t factor) const;
  std::vector<SegmentId> find_unreferenced_segments() const;
  bool has_space_demand() const { return get_time() < demand_end_time_; }
  bool should_free_segments() const;
  // Returns the end of the log's open segment that holds no extent data and has not been punched.
  StreamRange get_punchable_range() const;
  // On a full file system, the blocks of checkpointed records are freed, so that votes never use up the reserve.
  bool should_punch_log() const;
  Task<> run();
  Task<> handle_tick();
  // Does in steps what takes time in proportion to the changed segments. Yields the segments that it has removed.
  Task<std::vector<SegmentId>> prepare_checkpoint();
  Task<> take_checkpoint();
  Task<> commit_buffers(WriteBuffers buffers);
  Task<Status> attempt_commit(WriteBuffers buffers);
  Task<> recover_space(Error error);

  Components components_;
  LogWriter& log_;
  std::uint64_t committed_number_;
  std::uint64_t required_number_ = 0;
  std::uint64_t max_log_bytes_;
  std::uint64_t max_buffered_bytes_;
  std::uint64_t frozen_bytes_ = 0;  // Of the checkpoint in progress.
  std::uint64_t awaited_bytes_ = 0;
  Instant demand_end_time_ = Instant::min();
  Position punched_position_ = 0;
  Duration tick_interval_;
  Position checkpoint_position_;
  Instant checkpoint_time_;
  Position tick_position_;
  Position marker_position_;
  bool has_committed_metadata_;
  int drop_tick_count_ = 0;
  bool is_active_ = true;
  bool is_log_idle_ = false;
  bool is_requested_ = false;
  bool is_committing_ = false;
  Signal wake_;
  Signal progress_;
  TaskScope scope_;
};

}  // namespace fhv::store
