#include "store/checkpointer.h"

#include "base/metrics.h"
#include "store/time_slice.h"

namespace fhv::store {
namespace {

constexpr int kRecentDropTicks = 8;
// A checkpoint takes several fsyncs, rewrites part of the index and deletes files, all of which delay the log. A store
// that is being written and has free space therefore takes one just to free more only after this many ticks.
constexpr int kBusyCheckpointTicks = 8;
// While writes demand space, the need for a checkpoint is examined this often per tick.
constexpr int kDemandPollsPerTick = 100;
// Between these, the limit is this fraction of the capacity, so that the reserve covers kPauseFactor times as much.
constexpr std::uint64_t kMinBufferedBytes = kMiB;
constexpr std::uint64_t kMaxBufferedBytes = 32 * kMiB;
constexpr std::uint64_t kBufferedBytesDivisor = 256;
// A checkpoint lets RocksDB compact the deletions that scans keep stepping over.
constexpr std::uint64_t kMaxSkippedDeletions = 1'000'000;
// At this multiple of the limits, the log waits for the running checkpoint, which bounds memory and replay time.
constexpr std::uint64_t kPauseFactor = 4;
// An idle store keeps less than this in its tables' buffers.
constexpr std::uint64_t kMaxIdleBufferedBytes = kMiB;
constexpr Duration kBlockedCommitPollInterval = 10ms;
// Saving a page takes about 2 µs.
constexpr std::size_t kPagesPerStep = 8;

std::uint64_t get_buffered_bytes(ContentIndex& index) {
  return index.get_extent_table().get_buffered_bytes() + index.get_key_table().get_buffered_bytes() +
         index.get_extent_index().get_unsaved_bytes();
}

}  // namespace

Checkpointer::Checkpointer(Components components, std::uint64_t committed_number, const DiskStoreOptions& options)
    : components_(components),
      log_(components.streams.get_log()),
      committed_number_(committed_number),
      max_log_bytes_(options.checkpoint_log_bytes),
      max_buffered_bytes_(std::clamp(components.files.get_space().capacity_bytes / kBufferedBytesDivisor,
                                     kMinBufferedBytes, kMaxBufferedBytes)),
      tick_interval_(options.maintenance_interval),
      checkpoint_position_(log_.get_end()),
      tick_position_(log_.get_end()),
      marker_position_(log_.get_end()),
      has_committed_metadata_(components.catalog.has_metadata()) {
  components_.files.set_index_bytes(components_.database.get_file_bytes());
  components_.database.get_space_waiter().set_enabled(true);
  scope_.spawn(run());
}

void Checkpointer::record_activity() {
  components_.files.set_buffered_bytes(frozen_bytes_ + get_buffered_bytes(components_.index));
  if (!std::exchange(is_active_, true) || exceeds_limits(1) || should_punch_log()) wake_.notify_all();
  if (is_committing_ && exceeds_limits(kPauseFactor)) log_.set_paused(true);
}

void Checkpointer::record_copy_deletion() {
  drop_tick_count_ = kRecentDropTicks;
  is_requested_ = true;
  record_activity();
}

void Checkpointer::record_space_demand(std::uint64_t awaited_bytes) {
  if (!has_space_demand() || !is_active_) wake_.notify_all();
  is_active_ = true;
  awaited_bytes_ = awaited_bytes;
  demand_end_time_ = get_time() + tick_interval_;
}

Task<> Checkpointer::wait_for_capacity() {
  while (exceeds_limits(2)) co_await progress_.wait();
}

Task<Done> Checkpointer::require_checkpoint() {
  required_number_ = components_.catalog.get_next_checkpoint_number();
  is_active_ = true;
  wake_.notify_all();
  while (committed_number_ < required_number_) co_await progress_.wait();
  co_return Done{};
}

bool Checkpointer::exceeds_limits(std::uint64_t factor) const {
  ContentIndex& index = components_.index;
  const std::uint64_t skipped =
      index.get_extent_table().get_skipped_count() + index.get_key_table().get_skipped_count();
  return log_.get_end() - checkpoint_position_ > factor * max_log_bytes_ ||
         get_buffered_bytes(index) > factor * max_buffered_bytes_ || (factor == 1 && skipped > kMaxSkippedDeletions);
}

std::vector<SegmentId> Checkpointer::find_unreferenced_segments() const {
  return components_.index.get_segment_usage().find_unreferenced(
      [this](SegmentId segment) { return components_.streams.is_sealed(segment); });
}

bool Checkpointer::should_free_segments() const {
  if (!has_space_demand()) return false;
  const std::uint64_t segment_size = components_.files.get_layout().segment_size;
  const std::uint64_t writable_bytes = components_.files.get_space().writable_bytes;
  // Garbage collection cannot take the segments that were written since the last checkpoint.
  return 2 * find_unreferenced_segments().size() * segment_size > writable_bytes ||
         log_.get_end() - checkpoint_position_ > std::max(writable_bytes, segment_size);
}

StreamRange Checkpointer::get_punchable_range() const {
  const Layout& layout = components_.files.get_layout();
  const Position start = std::max({layout.get_segment_start(layout.get_segment(log_.get_end())),
                                   components_.catalog.get_log_data_end(), punched_position_});
  return {start, log_.get_end() - start};
}

bool Checkpointer::should_punch_log() const {
  SegmentFiles& files = components_.files;
  return files.is_file_system_full() &&
         get_punchable_range().length > std::max(files.get_reserve().get_size() / 8, kMinSegmentSize);
}

Task<> Checkpointer::run() {
  co_await components_.files.restore_reserve();
  Instant tick_time = get_time() + tick_interval_;
  for (;;) {
    if (get_time() >= tick_time) {
      co_await handle_tick();
      // An idle tick clears is_active_, even if require_checkpoint has just set it.
      while (!is_active_ && committed_number_ >= required_number_) co_await wake_.wait();
      tick_time = get_time() + tick_interval_;
    } else if (exceeds_limits(1) || committed_number_ < required_number_ || should_free_segments() ||
               should_punch_log()) {
      co_await take_checkpoint();
    } else if (has_space_demand()) {
      progress_.notify_all();
      co_await wake_.wait_until(std::min(tick_time, get_time() + tick_interval_ / kDemandPollsPerTick));
    } else {
      co_await wake_.wait_until(tick_time);
    }
  }
}

Task<> Checkpointer::handle_tick() {
  auto& [database, index, catalog, files, streams, worker] = components_;
  is_log_idle_ = std::exchange(tick_position_, log_.get_end()) == log_.get_end();
  drop_tick_count_ = std::max(drop_tick_count_ - 1, 0);
  is_active_ = !is_log_idle_ || has_recent_drop();
  index.get_extent_table().release_iterators();
  index.get_key_table().release_iterators();
  if (is_log_idle_ && log_.get_end() != marker_position_) {
    co_await log_.sync();
    log_.write_record(MarkerRecord{});
    co_await log_.sync();
    marker_position_ = tick_position_ = log_.get_durable_end();
  }
  const Space space = files.get_space();
  // Garbage collection needs a checkpoint of its victims. The first metadata is committed early, so that no damage to
  // the log makes a used store look new.
  const bool has_sealed_segment = log_.get_end() - checkpoint_position_ > files.get_layout().segment_size / 2;
  const bool is_space_low = space.writable_bytes < space.capacity_bytes / 4;
  const bool may_free_space =
      is_log_idle_ || is_space_low || get_time() >= checkpoint_time_ + kBusyCheckpointTicks * tick_interval_;
  if ((may_free_space &&
       (is_requested_ || catalog.has_uncommitted_drop(committed_number_) || !find_unreferenced_segments().empty())) ||
      (is_space_low && files.get_relocated_bytes() > 0) || (has_sealed_segment && (is_log_idle_ || is_space_low)) ||
      (is_log_idle_ && get_buffered_bytes(index) > kMaxIdleBufferedBytes) ||
      (!has_committed_metadata_ && catalog.has_metadata())) {
    is_active_ = true;
    co_await take_checkpoint();
  }
  if (is_log_idle_) log_.release_buffers();
  files.trim_recycled_segments(is_log_idle_);
  co_await files.restore_reserve(is_log_idle_);
  files.set_index_bytes(co_await worker.run([&database] { return database.get_file_bytes(); }));
  progress_.notify_all();
}

Task<std::vector<SegmentId>> Checkpointer::prepare_checkpoint() {
  SegmentUsage& usage = components_.index.get_segment_usage();
  ExtentIndex& extents = components_.index.get_extent_index();
  std::vector<SegmentId> removed;
  do {
    for (; usage.has_queued_removals(); co_await sleep_for(0s)) usage.run_removal_step();
    for (;; co_await sleep_for(0s)) {
      const std::vector<SegmentId> segments = find_unreferenced_segments();
      for (const SegmentId segment : segments) usage.remove_segment(segment);
      removed.insert(removed.end(), segments.begin(), segments.end());
      if (segments.size() < SegmentUsage::kSegmentsPerStep) break;
    }
    TimeSlice slice;
    for (auto count = usage.get_save_step_count(); count > 0; --count) {
      usage.save_step();
      if (slice.is_expired()) co_await slice.yield_to_loop();
    }
    // Each step also saves twice as many pages as were changed since the last one, so the writes cannot outrun it.
    for (std::size_t old_count = extents.get_unsaved_count(); extents.get_unsaved_count() > kPagesPerStep;) {
      extents.save_pages(kPagesPerStep + 2 * subtract_saturating(extents.get_unsaved_count(), old_count));
      old_count = extents.get_unsaved_count();
      if (old_count > kPagesPerStep && slice.is_expired()) co_await slice.yield_to_loop();
    }
  } while (usage.has_queued_removals());
  co_return removed;
}

Task<> Checkpointer::take_checkpoint() {
  auto& [database, index, catalog, files, streams, worker] = components_;
  const std::uint64_t relocated_bytes = files.get_relocated_bytes();
  const std::vector<SegmentId> unreferenced = co_await prepare_checkpoint();
  require_success(index.take_status());
  const StreamRange dead_range = should_punch_log() ? get_punchable_range() : StreamRange{};
  is_requested_ = false;
  checkpoint_time_ = get_time();
  has_committed_metadata_ = catalog.has_metadata();
  checkpoint_position_ = log_.get_end();
  const Layout& layout = files.get_layout();
  const std::uint64_t number = catalog.save(checkpoint_position_, layout.get_segment(streams.get_bulk().get_end()) + 1);
  frozen_bytes_ = get_buffered_bytes(index);
  files.set_buffered_bytes(frozen_bytes_);
  co_await commit_buffers({index.get_extent_table().freeze(), index.get_key_table().freeze()});
  committed_number_ = number;
  ++get_metric(MetricType::counter, "fhv_store_checkpoints_total", "Checkpoints of the store index.");
  frozen_bytes_ = 0;
  files.set_buffered_bytes(get_buffered_bytes(index));
  files.retire_segments(unreferenced);
  files.set_relocated_bytes(files.get_relocated_bytes() - relocated_bytes);
  progress_.notify_all();
  if (dead_range.length > 0) {
    punched_position_ = dead_range.position + dead_range.length - kBlockPayloadSize;  // The last block was partial.
    co_await files.punch_range(dead_range);
  }
  co_await files.restore_reserve();
}

Task<> Checkpointer::commit_buffers(WriteBuffers buffers) {
  auto& [database, index, catalog, files, streams, worker] = components_;
  // The checkpoint refers to data in the log, and must not be ahead of it.
  co_await log_.sync();
  is_committing_ = true;
  const ScopedAmount suspension = files.get_reserve().suspend_growth();
  // The log would take the space that was released for the checkpoint.
  if (co_await files.prepare_checkpoint_space()) log_.set_paused(true);
  for (;;) {
    const Status status = co_await attempt_commit(buffers);
    if (status) break;
    if (status.error().code != ErrorCode::no_space) terminate_process(status.error());
    co_await recover_space(status.error());
  }
  is_committing_ = false;
  log_.set_paused(false);
  index.get_extent_table().release_frozen();
  index.get_key_table().release_frozen();
  // Freeing the buffers takes milliseconds, so the worker does it.
  files.set_index_bytes(co_await worker.run([&database, buffers = std::move(buffers)]() mutable {
    buffers = {};
    return database.get_file_bytes();
  }));
}

// Frees space for as long as the commit is blocked in the database's SpaceWaiter.
Task<Status> Checkpointer::attempt_commit(WriteBuffers buffers) {
  Database& database = components_.database;
  SpaceWaiter& waiter = database.get_space_waiter();
  waiter.request_retry();  // A compaction may be waiting for the space that has just been released.
  TaskScope scope;
  const Future<Status> result =
      start_task(scope, components_.worker.run([&database, buffers] { return database.commit(buffers); }));
  while (!co_await result.wait_for(kBlockedCommitPollInterval)) {
    if (std::optional<Error> error = waiter.find_error()) {
      co_await recover_space(std::move(*error));
      waiter.request_retry();
    }
  }
  co_return result.get_value();
}

Task<> Checkpointer::recover_space(Error error) {
  // Once the reserve is empty, the checkpoint may fail for long, and votes must not wait for it.
  log_.set_paused(components_.files.get_reserve().get_size() > 0 || exceeds_limits(kPauseFactor));
  co_await components_.files.recover_checkpoint_space(std::move(error));
}

}  // namespace fhv::store
