#include "node/ranges/range_balancer.h"

#include "client/bucket_settings.h"
#include "volume/bucket/deletion_check.h"

namespace fhv::bucket {
namespace {

// Thresholds of RangeStatus::fill_percent.
constexpr std::uint64_t kMergeFill = 6;
constexpr std::uint64_t kLastKeyFill = 25;
constexpr std::uint64_t kMaxMergedFill = 50;
constexpr std::uint64_t kMaxRecipientFill = 70;  // An oversized range fills each further shard this far.
constexpr std::uint64_t kEndSplitFill = 85;      // The rest is for the objects that arrive out of order.
constexpr std::uint64_t kSplitFill = 100;

// A slice is refused, and occupies both owners, for about 10 us per record. So it is only as large as it must be to
// outpace the mutations that the range has admitted during the previous one, unless the range is far above its size.
constexpr std::uint64_t kMinSliceRecordCount = 64;
constexpr std::uint64_t kSliceRecordsPerMutation = 4;
constexpr std::uint64_t kOversizedFill = 200;
constexpr std::uint64_t kOversizedSliceRecordCount = 512;

// A shard that has just received keys is probably about to fill.
constexpr std::uint64_t kMergeDelayMs = 3000;
constexpr Duration kMinBackoff = 5ms;
constexpr Duration kMaxBackoff = 5s;
constexpr Duration kProbeTimeout = 2s;
constexpr int kMaxProbeCount = 8;
// If this many spare shards in a row are not reusable, hardly any is.
constexpr int kMaxOccupiedSpareCount = 64;
// A bucket with this many spare shards that are unavailable or lack space would gain nothing from a further one.
constexpr int kMaxUnusableSpareCount = 3;

Task<Result<RangeStatus>> describe_shard(VolumeClient& root, std::uint32_t index) {
  FHV_TRY_VALUE(co_return, shard, co_await open_bucket_shard(root, index));
  co_return co_await run_operation(*shard, DescribeRange{});
}

}  // namespace

Task<Result<Progress>> RangeBalancer::run_step() {
  FHV_TRY_VALUE(co_return, status, co_await run_operation(range_, DescribeRange{}));
  const RangeState& state = status.state;
  const bool is_root = !has_parent(range_.get_configuration().properties);
  has_urgent_work_ = !status.is_idle();
  if (state.is_deleted && !is_root) FHV_TRY(co_return, co_await report_deletion());
  if (status.is_closed) co_return Progress::idle;
  if (!status.is_confirmed() && !is_root) {
    FHV_TRY(co_return, co_await open_root());
    FHV_TRY_VALUE(co_return, root_status, co_await run_operation(*root_, DescribeRange{}));
    // The repair may have ended since the first read.
    FHV_TRY_VALUE(co_return, later_status, co_await run_operation(range_, DescribeRange{}));
    if (root_status.is_closed) co_return Progress::idle;
    if (!root_status.state.is_fenced() && !later_status.is_confirmed())
      FHV_TRY(co_return, co_await run_operation(*root_, FenceRange{}));
  }
  if (!status.is_confirmed() || state.is_fenced()) co_return Progress::waiting;
  if (!state.outgoing.is_empty()) {
    FHV_TRY_VALUE(co_return, recipient, co_await open_recipient(state.recipient));
    FHV_TRY(co_return, co_await transfer_slice(range_, *recipient, state, /*sends_pages=*/false, observe_step_));
  } else if (!state.stale.empty()) {
    FHV_TRY(co_return, co_await run_operation(range_, TrimRange{}));
  } else if (status.needs_recount) {
    FHV_TRY(co_return, co_await run_operation(range_, ReclaimSpace{}));
  } else if (state.is_splitting && status.is_idle()) {
    const DetachSlice command{.version = state.version, .recipient = state.recipient, .is_split = true};
    co_return co_await give_slices(command);
  } else if (!state.is_published && state.version != BoundsVersion()) {
    FHV_TRY(co_return, co_await publish_bounds(state));
  } else if (state.version != reclaimed_version_ && state.version != BoundsVersion()) {
    FHV_TRY(co_return, co_await start_reclamation());
    reclaimed_version_ = state.version;
  } else {
    co_return status.is_idle() ? co_await choose_transfer(status) : Progress::idle;
  }
  co_return Progress::advanced;
}

Task<Result<Progress>> RangeBalancer::choose_transfer(const RangeStatus& status) {
  const bool needs_evacuation = status.needs_evacuation && !status.state.bounds.is_empty();
  const bool is_nearly_empty = status.fill_percent < kMergeFill && !status.state.bounds.is_empty() &&
                               !needs_evacuation && has_parent(range_.get_configuration().properties);
  if (is_nearly_empty && status.ms_since_arrival < kMergeDelayMs) co_return Progress::waiting;
  FHV_TRY(co_return, co_await observe_last_key(status));
  const bool is_full =
      status.object_count > 1 && status.fill_percent >= (is_growing_at_end_ ? kEndSplitFill : kSplitFill);
  if (!is_nearly_empty && !is_full && !needs_evacuation) co_return Progress::idle;
  if (get_time() < next_transfer_time_) co_return Progress::waiting;
  FHV_TRY(co_return, co_await open_root());
  const Result<Progress> progress = co_await (is_nearly_empty ? merge_range(status) : split_range(status, is_full));
  transfer_backoff_ = progress == Progress::advanced
                          ? Duration()
                          : std::clamp(transfer_backoff_ + transfer_backoff_ / 4, kMinBackoff, kMaxBackoff);
  next_transfer_time_ = get_time() + transfer_backoff_;
  co_return progress;
}

// Among random keys, few arrive above the last one. The test is repeated for each further percent.
Task<Status> RangeBalancer::observe_last_key(const RangeStatus& status) {
  if (status.fill_percent < kEndSplitFill) is_growing_at_end_ = false;
  if (status.fill_percent < kLastKeyFill) previous_last_key_.reset();
  if (status.fill_percent < (previous_last_key_ ? kEndSplitFill : kLastKeyFill) || is_growing_at_end_ ||
      std::exchange(observed_fill_percent_, status.fill_percent) == status.fill_percent)
    co_return Status();
  const FindLastKey command{previous_last_key_.value_or("")};
  FHV_TRY_VALUE(co_return, last, co_await run_operation(range_, command));
  is_growing_at_end_ = last.appended_count >= std::clamp<std::uint64_t>(status.object_count / 8, 1, kMaxAppendedCount);
  if (!previous_last_key_) {
    previous_last_key_ = last.key;
    transfer_backoff_ = {};
    next_transfer_time_ = Instant::min();
  }
  co_return Status();
}

Task<Result<Progress>> RangeBalancer::split_range(const RangeStatus& status, bool keeps_keys) {
  FHV_TRY_VALUE(co_return, spare, co_await find_spare_shard());
  if (spare == 0) co_return Progress::waiting;
  FHV_TRY_VALUE(co_return, recipient, co_await open_recipient(spare));
  FHV_TRY(co_return, co_await copy_settings(*root_, *recipient));
  DetachSlice command{.version = status.state.version, .recipient = spare, .is_split = keeps_keys};
  if (keeps_keys && is_growing_at_end_) {
    const FindLastKey search;
    FHV_TRY_VALUE(co_return, last, co_await run_operation(range_, search));
    if (status.state.bounds.contains(get_next_key(last.key))) command.start = get_next_key(last.key);
    command.is_split = !command.start;
  }
  const Result<Progress> progress = co_await give_slices(command);
  if (progress != Progress::advanced) co_return progress;
  is_growing_at_end_ = false;
  previous_last_key_.reset();
  observed_fill_percent_ = 0;
  co_return progress;
}

// Slices follow the order of the keys, so the upper neighbour can take only what fits into one.
Task<Result<Progress>> RangeBalancer::merge_range(const RangeStatus& status) {
  const KeyBounds& bounds = status.state.bounds;
  FHV_TRY_VALUE(co_return, entries, co_await read_range_directory(*root_));
  std::ranges::sort(entries, {}, [](const RangeEntry& entry) { return entry.bounds.start; });
  // Another attempt follows unless each neighbour was found too full.
  int unchecked_count = (bounds.start.empty() ? 0 : 1) + (bounds.end == kKeySpaceEnd ? 0 : 1);
  for (const RangeEntry& entry : entries) {
    if (entry.bounds.is_empty() || !can_join(bounds, entry.bounds)) continue;
    const std::optional<RangeStatus> neighbour = co_await probe_recipient(entry.shard);
    if (!neighbour || neighbour->state.bounds != entry.bounds) continue;
    --unchecked_count;
    const bool is_upper = entry.bounds.start == bounds.end;
    if (neighbour->fill_percent >= kMaxMergedFill || neighbour->needs_evacuation ||
        (is_upper && status.object_count > kMaxAppendedCount))
      continue;
    const DetachSlice command{status.state.version, entry.shard, is_upper ? std::optional(bounds.start) : std::nullopt};
    co_return co_await give_slices(command);
  }
  co_return unchecked_count > 0 ? Progress::waiting : Progress::idle;
}

Task<Result<std::uint32_t>> RangeBalancer::find_spare_shard() {
  FHV_TRY_VALUE(co_return, entries, co_await read_range_directory(*root_));
  std::vector<std::uint32_t> spares = list_shard_indexes(root_->get_configuration().properties, ShardType::range);
  const auto shard_count = static_cast<std::uint32_t>(spares.size());
  std::erase_if(entries, [](const RangeEntry& entry) { return entry.bounds.is_empty(); });
  std::erase_if(
      spares, [&](std::uint32_t index) { return std::ranges::binary_search(entries, index, {}, &RangeEntry::shard); });
  int unusable_count = 0;
  int occupied_count = 0;
  // Ranges that split at the same time draw different shards.
  for (int probe_count = 0; probe_count < kMaxProbeCount && occupied_count < kMaxOccupiedSpareCount && !spares.empty();
       spares.pop_back()) {
    std::swap(spares[draw_random() % spares.size()], spares.back());
    const std::optional<RangeStatus> spare = co_await probe_recipient(spares.back());
    const bool is_empty = spare && spare->state.bounds.is_empty();
    if (is_empty && !spare->is_reusable) {
      ++occupied_count;
      continue;
    }
    if (is_empty && spare->has_space) co_return spares.back();
    ++probe_count;
    if (!spare || is_empty) ++unusable_count;
  }
  if (unusable_count >= kMaxUnusableSpareCount)
    co_return make_error(ErrorCode::no_space, "{} spare shards are unavailable or lack space", unusable_count);
  if (spares.empty() || occupied_count == kMaxOccupiedSpareCount)
    FHV_TRY(co_return, co_await run_operation(*root_, RecordProgress{.requested_range_shard_count = shard_count + 1}));
  co_return 0;
}

Task<std::optional<RangeStatus>> RangeBalancer::probe_recipient(std::uint32_t index) {
  std::optional<Result<RangeStatus>> answer = co_await await_with_timeout(describe_shard(*root_, index), kProbeTimeout);
  const bool is_ready = answer && *answer && (*answer)->is_idle();
  co_return is_ready ? std::optional(std::move(**answer)) : std::nullopt;
}

Task<Result<Progress>> RangeBalancer::give_slices(DetachSlice command) {
  FHV_TRY_VALUE(co_return, recipient, co_await open_recipient(command.recipient));
  // A slice is refused until its recipient decides, so that must be serving.
  FHV_TRY(co_return, co_await run_operation(*recipient, DescribeRange{}));
  Progress progress = Progress::waiting;
  command.record_count = kMinSliceRecordCount;
  for (bool is_finished = false; !is_finished; progress = Progress::advanced) {
    FHV_TRY_VALUE(co_return, detached, co_await run_operation(range_, command));
    if (detached.state.outgoing.is_empty()) break;
    FHV_TRY_VALUE(co_return, result,
                  co_await transfer_slice(range_, *recipient, detached.state, /*sends_pages=*/true, observe_step_));
    if (!result.is_accepted) break;
    command.version = result.donor.state.version;
    const std::uint64_t mutation_count = result.donor.position.sequence - detached.position.sequence;
    command.record_count =
        std::max(kSliceRecordsPerMutation * mutation_count,
                 result.donor.fill_percent >= kOversizedFill ? kOversizedSliceRecordCount : kMinSliceRecordCount);
    is_finished = command.is_split
                      ? result.recipient_fill_percent >= std::min(result.donor.fill_percent, kMaxRecipientFill)
                      : command.start || result.donor.state.bounds.is_empty() ||
                            result.recipient_fill_percent >= kMaxRecipientFill;
    // Only a split records its recipient for a later step.
    while (!is_finished && !result.donor.state.stale.empty() && result.donor.is_repaired()) {
      FHV_TRY_VALUE(co_return, trimmed, co_await run_operation(range_, TrimRange{}));
      result.donor = std::move(trimmed);
    }
    if (!is_finished && !result.donor.is_idle()) co_return Progress::advanced;
  }
  if (command.is_split) FHV_TRY(co_return, co_await run_operation(range_, RecordProgress{.ends_split = true}));
  co_return progress;
}

Task<Status> RangeBalancer::publish_bounds(const RangeState& state) {
  FHV_TRY(co_return, co_await open_root());
  const PublishRange command{{get_shard_index(range_.get_configuration().properties), state.bounds, state.version}};
  FHV_TRY(co_return, co_await run_operation(*root_, command));
  FHV_TRY(co_return, co_await run_operation(range_, RecordProgress{.published_version = state.version}));
  co_return Status();
}

Task<Status> RangeBalancer::start_reclamation() {
  FHV_TRY_VALUE(co_return, result, co_await execute_operation(range_, GetBucket{}));
  if (!result.reclaim_delay_ms && !result.has_releases) co_return Status();
  // The reclaimer's mutations are concurrent, which range_ does not permit.
  const Configuration& configuration = range_.get_configuration();
  FHV_TRY_VALUE(co_return, root, co_await range_.open_shard(get_root_id(configuration)));
  FHV_TRY_VALUE(co_return, range, co_await open_bucket_shard(*root, get_shard_index(configuration.properties)));
  reclaimer_.observe_result({root, range.get()}, result);
  co_return Status();
}

// The caller of a forced deletion skips a root that does not serve, and can stop before it has deleted that.
Task<Status> RangeBalancer::report_deletion() {
  Status status = co_await open_root();
  if (status) {
    const Result<NoReply> closed =
        co_await run_operation(*root_, CloseBucket{.attempt = kDecidedClosingAttempt, .is_forced = true});
    if (!closed) status = std::unexpected(closed.error());
  }
  co_return status || status.error().code == ErrorCode::not_found ? Status() : status;
}

Task<Status> RangeBalancer::open_root() {
  if (root_) co_return Status();
  const Configuration& configuration = range_.get_configuration();
  FHV_TRY_VALUE(co_return, root,
                co_await (has_parent(configuration.properties) ? range_.open_shard(get_root_id(configuration))
                                                               : open_bucket_shard(range_, 0)));
  root_ = std::move(root);
  co_return Status();
}

Task<Result<std::shared_ptr<VolumeClient>>> RangeBalancer::open_recipient(std::uint32_t index) {
  FHV_TRY(co_return, co_await open_root());
  co_return co_await open_bucket_shard(*root_, index);
}

}  // namespace fhv::bucket
