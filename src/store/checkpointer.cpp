#include "store/checkpointer.h"

#include "base/metrics.h"

namespace fhv::store {
namespace {

constexpr int kRecentDropTicks = 8;
// A checkpoint takes several fsyncs, rewrites part of the index and deletes files, all of which delay the log. A store
// that is being written and has free space therefore takes one just to free more only after this many ticks.
constexpr int kBusyCheckpointTicks = 8;
constexpr std::uint64_t kMaxBufferedBytes = 32 * kMiB;
// A checkpoint lets RocksDB compact the deletions that scans keep stepping over.
constexpr std::uint64_t kMaxSkippedDeletions = 1'000'000;
// At this multiple of the limits, the log waits for the running checkpoint, which bounds memory and replay time.
constexpr std::uint64_t kPauseFactor = 4;
// An idle store keeps less than this in its tables' buffers.
constexpr std::uint64_t kMaxIdleBufferedBytes = kMiB;

std::uint64_t get_buffered_bytes(ContentIndex& index) {
  return index.get_extent_table().get_buffered_bytes() + index.get_key_table().get_buffered_bytes();
}

}  // namespace

Checkpointer::Checkpointer(Components components, std::uint64_t committed_number, const DiskStoreOptions& options)
    : components_(components),
      log_(components.streams.get_log()),
      committed_number_(committed_number),
      max_log_bytes_(options.checkpoint_log_bytes),
      tick_interval_(options.maintenance_interval),
      checkpoint_position_(log_.get_end()),
      tick_position_(log_.get_end()),
      marker_position_(log_.get_end()),
      has_committed_metadata_(components.catalog.has_metadata()) {
  components_.files.set_index_bytes(components_.database.get_file_bytes());
  scope_.spawn(run());
}

void Checkpointer::record_activity() {
  if (!std::exchange(is_active_, true) || exceeds_limits(1)) wake_.notify_all();
  if (is_committing_ && exceeds_limits(kPauseFactor)) log_.set_paused(true);
}

void Checkpointer::record_copy_deletion() {
  drop_tick_count_ = kRecentDropTicks;
  is_requested_ = true;
  record_activity();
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
         get_buffered_bytes(index) > factor * kMaxBufferedBytes || (factor == 1 && skipped > kMaxSkippedDeletions);
}

std::vector<SegmentId> Checkpointer::find_unreferenced_segments() const {
  return components_.index.get_segment_usage().find_unreferenced(
      [this](SegmentId segment) { return components_.streams.is_sealed(segment); });
}

Task<> Checkpointer::run() {
  co_await components_.files.restore_reserve_file();
  Instant tick_time = get_time() + tick_interval_;
  for (;;) {
    if (get_time() >= tick_time) {
      co_await handle_tick();
      while (!is_active_) co_await wake_.wait();
      tick_time = get_time() + tick_interval_;
    } else if (exceeds_limits(1) || committed_number_ < required_number_) {
      co_await take_checkpoint();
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
  const StoreUsage usage = streams.get_usage();
  // Garbage collection needs a checkpoint of its victims. The first metadata is committed early, so that no damage to
  // the log makes a used store look new.
  const bool has_sealed_segment = log_.get_end() - checkpoint_position_ > files.get_layout().segment_size / 2;
  const bool is_space_low = usage.free_bytes < usage.capacity_bytes / 4;
  const bool may_free_space =
      is_log_idle_ || is_space_low || get_time() >= checkpoint_time_ + kBusyCheckpointTicks * tick_interval_;
  if ((may_free_space &&
       (is_requested_ || catalog.has_uncommitted_drop(committed_number_) || !find_unreferenced_segments().empty())) ||
      (has_sealed_segment && (is_log_idle_ || is_space_low)) ||
      (is_log_idle_ && get_buffered_bytes(index) > kMaxIdleBufferedBytes) ||
      (!has_committed_metadata_ && catalog.has_metadata())) {
    is_active_ = true;
    co_await take_checkpoint();
  }
  if (is_log_idle_) {
    log_.release_buffers();
    streams.get_bulk().release_buffers();
  }
  files.trim_recycled_segments(is_log_idle_);
  co_await files.restore_reserve_file();
  files.set_index_bytes(co_await worker.run([&database] { return database.get_file_bytes(); }));
  progress_.notify_all();
}

Task<> Checkpointer::take_checkpoint() {
  auto& [database, index, catalog, files, streams, worker] = components_;
  // The index has no form for a deferred punch. At twice the limits, memory matters more than the event loop's latency.
  while (catalog.has_deferred_punches() && !exceeds_limits(2)) co_await sleep_for(0s);
  require_success(catalog.complete_all_punches());
  const std::vector<SegmentId> unreferenced = find_unreferenced_segments();
  for (const SegmentId segment : unreferenced) index.get_segment_usage().remove_segment(segment);
  require_success(index.take_status());
  is_requested_ = false;
  checkpoint_time_ = get_time();
  has_committed_metadata_ = catalog.has_metadata();
  checkpoint_position_ = log_.get_end();
  const Layout& layout = files.get_layout();
  const std::uint64_t number = catalog.save(checkpoint_position_, layout.get_segment(streams.get_bulk().get_end()) + 1);
  co_await commit_buffers({index.get_extent_table().freeze(), index.get_key_table().freeze()});
  committed_number_ = number;
  ++get_metric(MetricType::counter, "fhv_store_checkpoints_total", "Checkpoints of the store index.");
  progress_.notify_all();
  files.retire_segments(unreferenced);
}

Task<> Checkpointer::commit_buffers(WriteBuffers buffers) {
  auto& [database, index, catalog, files, streams, worker] = components_;
  // The checkpoint refers to data in the log, and must not be ahead of it.
  co_await log_.sync();
  is_committing_ = true;
  for (;;) {
    const Status status = co_await worker.run([&database, buffers] { return database.commit(buffers); });
    if (status) break;
    if (status.error().code != ErrorCode::no_space) terminate_process(status.error());
    co_await files.recover_space(status.error());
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

}  // namespace fhv::store
