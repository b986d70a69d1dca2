#pragma once

#include <array>
#include <deque>

#include "store/disk_scheduler.h"
#include "store/open_segments.h"

namespace fhv::store {

// Appends to the log's stream with group commit. Several writes can be in flight; they count as durable in stream
// order.
class StreamWriter {
 public:
  struct Options {
    SegmentId first_segment = 0;
    std::shared_ptr<File> first_file;
  };
  StreamWriter(SegmentFiles& files, DiskScheduler& scheduler, Options options);

  Position get_end() const { return end_; }
  Position get_durable_end() const { return durable_end_ * kFramePayloadSize; }
  Duration get_sync_stall() const {
    return syncs_.empty() ? Duration() : get_recent_time() - syncs_.front().start_time;
  }

  // Copies `data`. No write starts until sync is called or a large batch has accumulated.
  void append(std::string_view data);
  // Yields once everything appended so far is on stable storage. Pads the stream with zeros to a block boundary.
  Future<Done> sync();
  // `observer` gets the end of each sync, rounded up to a block, before that sync completes.
  void set_sync_observer(Store::SyncObserver observer) { sync_observer_ = std::move(observer); }
  // No write starts while paused.
  void set_paused(bool is_paused);
  void release_buffers() { free_buffers_.clear(); }

 private:
  struct PendingSync {
    Position end = 0;
    Instant start_time;
    Future<Done> completed;
  };
  struct PendingWrite {
    FrameIndex end = 0;
    bool is_complete = false;
  };

  char* get_frame(FrameIndex frame);
  void finish_frame(FrameIndex index);
  std::uint64_t get_unsubmitted_size() const { return end_ - submitted_end_ * kFramePayloadSize; }
  bool can_start_write() const;
  Task<> run_flusher();
  void submit_writes();
  Task<> write_batch(StreamRange frames, ByteChain chain, PendingWrite& write);
  Task<> write_frames(FrameIndex first, ByteChain chain);
  void complete_writes();
  void report_sync(Position end) const;
  void start_prewrite();
  Task<> prewrite(StreamRange frames);

  SegmentFiles& files_;
  const Layout& layout_;
  DiskScheduler& scheduler_;
  Position end_;
  FrameIndex submitted_end_;
  FrameIndex durable_end_;
  alignas(16) std::array<char, kFrameSize> open_frame_{};  // The frame that holds end_.
  // Each covers an aligned run of frames, starting with the run that holds durable_end_.
  std::deque<Bytes> buffers_;
  std::vector<Bytes> free_buffers_;
  std::deque<PendingSync> syncs_;
  Store::SyncObserver sync_observer_;
  std::deque<PendingWrite> writes_;
  OpenSegments segments_;
  Instant last_write_time_;
  bool is_paused_ = false;

  std::uint64_t write_count_ = 0;
  std::uint64_t mean_write_size_ = 0;
  Duration mean_write_interval_{};
  FrameIndex prewritten_end_ = 0;
  std::optional<FrameIndex> prewrite_start_;  // Set while zeros are in flight, from here to prewritten_end_.
  Signal prewrite_completed_;

  Signal state_changed_;
  TaskScope scope_;
};

}  // namespace fhv::store
