#include "node/offload/offloader.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "node/roles/owner_role.h"
#include "store/cached_reads.h"

namespace fhv {
namespace {

constexpr std::uint64_t kMinChunksPerShard = 8;
// The small window leaves the link to the tenant, and applies until writers are about to wait.
constexpr std::size_t kSmallWindow = 2, kLargeWindow = 8;
// Planning a conversion takes about 1 ms.
constexpr std::size_t kMaxConvertedVersionCount = 256;
// Outlasts a failover of a data shard. The root then takes the writes, beyond its limit.
constexpr Duration kStallTimeout = 5s;
constexpr Duration kMinRetryDelay = 10ms, kMinGrowthRetryDelay = 1s, kMaxRetryDelay = 60s;

// True if the fleet cannot take further shards: it is full, not upgraded, or has too few responsive nodes.
bool is_growth_impossible(const Error& error) {
  return error.code == ErrorCode::no_space || error.code == ErrorCode::unsupported ||
         error.code == ErrorCode::unreachable;
}

}  // namespace

Offloader::Offloader(Volume& root, OwnerPipeline& pipeline, DataShards& shards)
    : root_(root),
      pipeline_(pipeline),
      shards_(shards),
      store_(root.get_node().store),
      volume_(root.get_configuration().volume),
      shard_size_(get_shard_size(root.get_configuration().properties)) {
  update_write_limit(0);
}

std::uint64_t Offloader::get_movable_bytes() const {
  const std::uint64_t extent_bytes = root_.get_copy().extent_bytes;
  return extent_bytes - std::min(extent_bytes, unmovable_bytes_);
}

std::size_t Offloader::get_window() const {
  return write_limit_ && get_movable_bytes() + shard_size_ / 4 >= *write_limit_ ? kLargeWindow : kSmallWindow;
}

// A root that is far above the limit, as after an upgrade or a stall, lets writers add half of what is offloaded.
void Offloader::update_write_limit(std::uint64_t converted_bytes) {
  const std::uint64_t byte_count = get_movable_bytes();
  std::uint64_t limit = byte_count + (byte_count > 2 * shard_size_ || write_limit_ ? shard_size_ / 2 : 0);
  if (write_limit_) limit = std::min(limit, *write_limit_ - std::min(*write_limit_, converted_bytes / 2));
  write_limit_ = std::max(limit, get_base_write_limit(shard_size_));
  pipeline_.set_extent_limit(*write_limit_ + unmovable_bytes_);
  progress_time_ = get_time();
}

Task<> Offloader::watch_progress() {
  while (true) {
    co_await (write_limit_ ? sleep_until(progress_time_ + kStallTimeout) : chunk_ended_.wait());
    if (get_time() >= progress_time_ + kStallTimeout) remove_write_limit();
  }
}

void Offloader::remove_write_limit() {
  write_limit_.reset();
  pipeline_.set_extent_limit(std::numeric_limits<std::uint64_t>::max());
}

void Offloader::observe_commit() {
  if (!is_running_ && has_excess()) root_.spawn(run_passes());
}

Task<> Offloader::run_passes() {
  is_running_ = true;
  update_write_limit(0);
  TaskScope watch;
  watch.spawn(watch_progress());
  while (pipeline_.is_serving() && (has_excess() || !running_chunks_.empty())) {
    co_await sleep_until(std::max(retry_time_, get_time()));
    if (!running_chunks_.empty() && (!has_excess() || running_chunks_.size() >= get_window())) {
      co_await chunk_ended_.wait_for(kMinRetryDelay);
    } else if (pass_.start >= pass_.end) {
      co_await start_pass();
    } else if (const Status status = co_await start_chunk(); !status) {
      record_failure(status.error());
      if (is_growth_impossible(status.error())) postpone_growth();
    }
  }
  update_write_limit(0);
  is_running_ = false;
}

// Each pass takes the older half of the stamps that remain, or all of them if the last one found nothing.
Task<> Offloader::start_pass() {
  if (is_pass_newest_ && !has_pass_read_data_) co_await wait_for_sent_blobs();
  if (is_pass_newest_ && !has_pass_read_data_ && !postponed_stamp_ && has_excess()) {
    if (root_.get_copy().is_punching || root_.get_copy().is_merging_layers) {
      co_await sleep_for(kMinRetryDelay);
    } else if (pass_.after > 0) {
      postpone_stamp(1);
    } else {
      const std::uint64_t extent_bytes = root_.get_copy().extent_bytes;
      unmovable_bytes_ =
          extent_bytes - std::min(extent_bytes, pipeline_.get_written_bytes() - pass_start_written_bytes_);
      update_write_limit(0);
    }
  }
  const Sequence applied = root_.get_copy().applied;
  pass_ = {.after = std::min(pass_.through, std::exchange(postponed_stamp_, {}).value_or(kHead) - 1),
           .through = is_pass_empty_ ? applied : applied - (applied - pass_.through) / 2,
           .start = {Address::Space::extents}};
  is_pass_newest_ = pass_.through == applied;
  is_pass_empty_ = true;
  has_pass_read_data_ = false;
  pass_start_written_bytes_ = pipeline_.get_written_bytes();
  for (const Mutation& mutation : root_.get_copy().tail)
    pass_start_written_bytes_ -= get_payload_size(mutation.operations);
}

Task<Status> Offloader::start_chunk() {
  const std::uint64_t chunk_bytes = std::min(shard_size_ / kMinChunksPerShard, kMaxOffloadedBytes);
  const auto split_pass = [&] { return store_.split_changes(volume_, pass_, chunk_bytes, 1); };
  FHV_TRY_VALUE(co_return, planned, co_await run_cached_read(store_, split_pass));
  Chunk chunk{pass_, planned.front().byte_count};
  chunk.range.end = planned.front().end;
  if (chunk.byte_count > 0) {
    FHV_TRY_VALUE(co_return, shard_index, co_await shards_.reserve_room(chunk.byte_count));
    chunk.shard_index = shard_index;
    is_pass_empty_ = false;
    root_.spawn(run_chunk(chunk));
  }
  pass_.start = std::move(chunk.range.end);
  co_return Status();
}

Task<> Offloader::run_chunk(Chunk chunk) {
  const std::uint64_t number = *running_chunks_.insert(++chunk_count_).first;
  running_bytes_ += chunk.byte_count;
  const Status status = co_await offload_chunk(chunk);
  running_bytes_ -= chunk.byte_count;
  running_chunks_.erase(number);
  abandoned_bytes_ += chunk.sent_bytes - chunk.converted_bytes;
  shards_.end_reservation(chunk.shard_index, chunk.byte_count - std::min(chunk.byte_count, chunk.sent_bytes));
  if (chunk.converted_bytes > 0) update_write_limit(chunk.converted_bytes);
  if (!status) {
    postpone_stamp(chunk.range.after + 1);
    record_failure(status.error());
  }
  chunk_ended_.notify_all();
}

Task<Status> Offloader::offload_chunk(Chunk& chunk) {
  for (ChangeRange range = chunk.range; range.start < range.end;) {
    FHV_TRY_VALUE(co_return, blob, co_await shards_.send_blob(chunk.shard_index, range));
    range.start = std::move(blob.next);
    if (blob.byte_count == 0) continue;
    has_pass_read_data_ = true;
    chunk.sent_bytes += blob.byte_count;
    if (blob.shard_error) co_return std::unexpected(std::move(*blob.shard_error));
    root_.get_node().observe_step("offload");
    for (std::span<const OffloadedVersion> remaining = blob.versions; !remaining.empty();) {
      const std::size_t count = std::min(remaining.size(), kMaxConvertedVersionCount);
      FHV_TRY(co_return, co_await convert_versions(chunk, remaining.first(count)));
      remaining = remaining.subspan(count);
    }
  }
  co_return Status();
}

Task<Status> Offloader::convert_versions(Chunk& chunk, std::span<const OffloadedVersion> versions) {
  static Metric& offloaded_bytes = get_metric(MetricType::counter, "fhv_offloaded_bytes_total",
                                              "Bytes that the roots of file trees have moved to data shards.");
  const std::string end_key = file::make_blob_end_key(chunk.shard_index);
  const std::uint64_t end =
      file::get_address_offset(versions.back().extent.address) + versions.back().extent.range.length;
  Conversion conversion;
  const auto plan = [&](Transaction& transaction) -> Result<std::vector<Operation>> {
    FHV_TRY_VALUE(return, planned, plan_conversion(store_, volume_, versions));
    conversion = std::move(planned);
    const std::optional<Bytes> stored_end = transaction.get_value(end_key);
    if (conversion.converted_bytes > 0 && (!stored_end || decode<std::uint64_t>(*stored_end).value_or(end) < end))
      transaction.put_value(end_key, encode(end));
    return std::move(conversion.operations);
  };
  FHV_TRY(co_return, co_await pipeline_.commit_operations(plan));
  root_.get_owner()->schedule_commit_report();
  if (conversion.postponed_stamp) postpone_stamp(*conversion.postponed_stamp);
  chunk.converted_bytes += conversion.converted_bytes;
  offloaded_bytes += static_cast<std::int64_t>(conversion.converted_bytes);
  co_return Status();
}

Task<> Offloader::wait_for_sent_blobs() {
  const std::uint64_t last_number = chunk_count_;
  while (!running_chunks_.empty() && *running_chunks_.begin() <= last_number) co_await chunk_ended_.wait();
}

// Writers would otherwise wait for kStallTimeout in every generation, and an attempt to add shards asks every node.
void Offloader::postpone_growth() {
  if (!running_chunks_.empty()) return;
  remove_write_limit();
  retry_time_ = get_time() + draw_jitter(std::clamp(get_time() - progress_time_, kMinGrowthRetryDelay, kMaxRetryDelay));
}

void Offloader::record_failure(const Error& error) {
  retry_time_ = get_time() + draw_jitter(std::clamp((get_time() - progress_time_) / 4, kMinRetryDelay, kMaxRetryDelay));
  if (pipeline_.is_serving() && std::exchange(last_failure_, error.message) != error.message)
    log_message(LogLevel::warning, "volume '{}': offloading is retried: {}", root_.get_name(), error.message);
}

}  // namespace fhv
