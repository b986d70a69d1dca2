#include "store/reclaimer.h"

#include <cmath>

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "store/part_checksums.h"
#include "store/time_slice.h"

namespace fhv::store {
namespace {

// A segment is collected once at most this fraction of it is live. Collecting at fraction f rewrites f / (1 - f) bytes
// per freed byte, so the limit is low unless the disk is idle or short of space. Under uniformly random overwrites, the
// segments take 2.4 times the live data at a limit of 0.125, and 1.85 times at 0.25.
constexpr double kSpaciousLiveFraction = 0.125;
constexpr double kBusyLiveFraction = 0.25;
constexpr double kIdleLiveFraction = 0.45;
constexpr double kFullLiveFraction = 0.9;
// The limit rises linearly from spacious to busy as the free space falls from twice this fraction of the capacity to
// this fraction, and from busy to full as it falls on to zero.
constexpr double kLowSpaceFraction = 0.25;
// Any garbage is worth collecting while less than this part of the slack, or this amount, is writable.
constexpr std::uint64_t kWritableSlackDivisor = 3;
constexpr std::uint64_t kMaxWritableTarget = 256 * kMiB;
constexpr double kUrgentLiveFraction = 1 - 1.0 / SegmentUsage::kRankCount;
constexpr int kCollectorCount = 2;
constexpr std::uint64_t kRelocationBatchSize = kMiB;
// The index pages of this many extents are loaded together.
constexpr std::size_t kRelocationsPerLoad = 32;
// A segment whose collection has failed, or has met unreadable sectors, is collected again after this many ticks.
constexpr int kUnreadableRetryTicks = 60;

constexpr std::array<std::pair<Family, KeyKind>, 4> kCopyKeyKinds = {{{Family::extents, KeyKind::extent},
                                                                      {Family::keys, KeyKind::live_key},
                                                                      {Family::keys, KeyKind::tombstone_queue},
                                                                      {Family::keys, KeyKind::deleted_key}}};

// Returns the live bytes that the committed extents of `copy` have in each segment.
Result<std::vector<StreamRange>> sum_live_bytes(const Database& database, const Layout& layout, CopyId copy) {
  Table table(database, Family::extents);
  std::map<SegmentId, std::uint64_t> sums;
  for (PageCursor cursor(table, nullptr, copy, {}); cursor.is_valid(); cursor.advance()) {
    for (const Extent& extent : cursor.get_extents()) {
      if (!extent.has_data()) continue;
      split_range({extent.position, extent.range.length}, layout.get_segment_payload_size(),
                  [&](StreamRange part) { sums[layout.get_segment(part.position)] += part.length; });
    }
  }
  std::vector<StreamRange> ranges;
  ranges.reserve(sums.size());
  for (const auto& [segment, size] : sums) ranges.push_back({layout.get_segment_start(segment), size});
  return make_result(table.take_status(), std::move(ranges));
}

}  // namespace

Reclaimer::Reclaimer(Components components, Checkpointer& checkpointer, IndexLoader& loader,
                     std::vector<DamagedRange> damaged_ranges)
    : components_(components), checkpointer_(checkpointer), loader_(loader) {
  for (int count = 0; count < kCollectorCount; ++count) scope_.spawn(run_collector());
  scope_.spawn(report_recovered_damage(std::move(damaged_ranges)));
  scope_.spawn(run_copy_deletion());
  scope_.spawn(run_tombstone_removal());
  scope_.spawn(run_deferred_punches());
  scope_.spawn(run_layer_merges());
  scope_.spawn(run_layer_checkpoints());
}

double Reclaimer::get_space_shortage() const {
  const Space space = components_.files.get_space();
  return 1 - space.writable_bytes / (kLowSpaceFraction * space.capacity_bytes + 1);
}

double Reclaimer::get_max_live_fraction() const {
  const Space space = components_.files.get_space();
  // No writer can use the space, and the reserve pays for the checkpoints, so a victim must free a lot.
  if (space.overwrite_bytes == 0) return kIdleLiveFraction;
  const std::uint64_t target_bytes = std::min(space.slack_bytes / kWritableSlackDivisor, kMaxWritableTarget);
  if (space.writable_bytes + components_.files.get_relocated_bytes() < target_bytes ||
      space.writable_bytes < checkpointer_.get_awaited_bytes()) {
    return kUrgentLiveFraction;
  }
  const double shortage = get_space_shortage();
  // Drops come in series when a node is drained, and what one leaves in a segment is likely to be dropped next.
  if (shortage < 0 && checkpointer_.has_recent_drop()) return 0;
  const double limit = std::lerp(kBusyLiveFraction, shortage < 0 ? kSpaciousLiveFraction : kFullLiveFraction,
                                 std::min(std::abs(shortage), 1.0));
  return checkpointer_.is_log_idle() ? std::max(limit, kIdleLiveFraction) : limit;
}

Task<> Reclaimer::run_collector() {
  SegmentUsage& usage = components_.index.get_segment_usage();
  for (;;) {
    co_await checkpointer_.get_progress_signal().wait();
    const auto is_sealed = [this](SegmentId segment) { return components_.streams.is_sealed(segment); };
    for (;;) {
      // Relocation takes space before it frees any.
      const double affordable_fraction = static_cast<double>(components_.files.get_space().relocation_bytes) /
                                         static_cast<double>(components_.files.get_layout().segment_size);
      const auto victim = usage.take_victim(std::min(get_max_live_fraction(), affordable_fraction),
                                            checkpointer_.get_committed_number(),
                                            get_time() - checkpointer_.get_tick_interval() / 4, is_sealed);
      if (!victim) break;
      const SegmentUsage::Pin pin(usage, {components_.files.get_layout().get_segment_start(*victim), 1});
      if (const Status status = co_await collect_segment(*victim); !status) {
        log_message(LogLevel::warning, "cannot collect segment {:x}: {}", *victim, status.error().message);
        // Unless the node lacks a resource, the same victim would fail again, and keep the others waiting.
        if (const ErrorCode code = status.error().code; code == ErrorCode::busy || code == ErrorCode::no_space) {
          usage.return_victim(*victim);
        } else {
          scope_.spawn(return_victim_later(*victim));
        }
        break;
      }
      checkpointer_.record_activity();
    }
  }
}

Task<Status> Reclaimer::collect_segment(SegmentId segment) {
  auto extents = co_await find_live_extents(components_, segment, kRelocationBatchSize);
  if (!extents) co_return std::unexpected(extents.error());
  co_await add_part_checksums(*extents);
  for (std::span<const LiveExtent> remaining = *extents; !remaining.empty();) {
    std::size_t count = 0;
    for (std::uint64_t size = 0; count < remaining.size() && size < kRelocationBatchSize; ++count) {
      size += remaining[count].extent.range.length;
    }
    co_await checkpointer_.wait_for_capacity();
    if (Status status = co_await relocate_extents(remaining.first(count)); !status) co_return status;
    remaining = remaining.subspan(count);
  }
  co_return Status();
}

// Tenants' writes are paced by the collection once space is tight.
IoClass Reclaimer::get_io_class() const {
  if (components_.files.get_space().is_tight()) return IoClass::tenant;
  return get_space_shortage() > 0 ? IoClass::repair : IoClass::collection;
}

Task<std::vector<LiveExtent>> Reclaimer::find_outer_siblings(std::span<const LiveExtent> extents) {
  const Layout& layout = components_.files.get_layout();
  std::vector<LiveExtent> siblings;
  std::set<std::pair<CopyId, Position>> visited_parents;
  for (const LiveExtent& live : extents) {
    const Extent& part = live.extent;
    if (!part.has_parent()) continue;
    const auto [start, length] = part.get_parent_data();
    if (layout.get_segment(start) == layout.get_segment(start + length - 1)) continue;
    if (!visited_parents.emplace(live.copy, start).second) continue;
    const LiveExtent parent{live.copy, {{part.range.object, part.range.offset - part.parent.offset, length}}};
    co_await load_pages({&parent, 1});
    if (!components_.catalog.is_live(live.copy)) continue;
    for (const Extent& other : components_.index.get_extent_index().find_extents(live.copy, parent.extent.range)) {
      if (!other.has_data()) continue;
      split_extent(other, layout.get_segment_payload_size(), [&](const Extent& sibling) {
        if (sibling.shares_parent(part) && layout.get_segment(sibling.position) != layout.get_segment(part.position))
          siblings.push_back({live.copy, sibling});
      });
    }
    require_success(components_.index.take_status());
  }
  co_return siblings;
}

Task<> Reclaimer::add_part_checksums(std::span<LiveExtent> extents) {
  std::vector<LiveExtent> siblings = co_await find_outer_siblings(extents);
  std::vector<Extent*> targets;
  std::vector<Extent> parts;
  for (const std::span<LiveExtent> group : {extents, std::span(siblings)}) {
    for (auto& [copy, extent] : group) {
      if (!extent.has_parent()) continue;
      targets.push_back(&extent);
      parts.push_back(extent);
    }
  }
  // The parents exceed the segment by at most two extents.
  const std::vector<std::uint32_t> checksums =
      co_await compute_part_checksums(components_, std::move(parts), UINT64_MAX, get_io_class());
  for (std::size_t index = 0; index < targets.size(); ++index) {
    targets[index]->checksum = checksums[index];
    targets[index]->parent = {};
  }
  co_await load_pages(siblings);
  for (const auto& [copy, extent] : siblings) {
    if (extent.checksum == 0 || !components_.catalog.is_live(copy)) continue;
    components_.index.get_extent_index().relocate_extent(copy, extent, extent.position);
    require_success(components_.index.take_status());
  }
}

Task<Status> Reclaimer::relocate_extents(std::span<const LiveExtent> batch) {
  // In address order, so that neighbors which were written separately become contiguous.
  std::vector<LiveExtent> extents(batch.begin(), batch.end());
  std::ranges::sort(extents, {}, [](const LiveExtent& live) {
    return std::tuple(live.copy, live.extent.range.object, live.extent.range.offset);
  });
  std::vector<ReadPiece> pieces;
  std::uint64_t size = 0;
  for (const LiveExtent& live : extents) {
    pieces.push_back({{live.extent.position, live.extent.range.length}, size});
    size += live.extent.range.length;
  }
  const IoClass io_class = get_io_class();
  Result<Payload> data = co_await components_.streams.read_payload(pieces, size, io_class);
  if (is_corrupt(data)) co_return co_await relocate_damaged_extents(extents, data.error());
  if (!data) co_return std::unexpected(data.error());
  const auto write = components_.streams.get_bulk().write_payload(std::move(*data), io_class);
  components_.files.set_relocated_bytes(components_.files.get_relocated_bytes() + size);
  FHV_TRY_VALUE(co_return, target, co_await write);
  get_metric(MetricType::counter, "fhv_store_relocated_bytes_total", "Bytes moved by garbage collection.") += size;
  TimeSlice slice;
  for (std::size_t index = 0; index < extents.size(); ++index) {
    if (index % kRelocationsPerLoad == 0)
      co_await load_pages(std::span(extents).subspan(index, std::min(kRelocationsPerLoad, extents.size() - index)));
    if (slice.is_expired()) co_await slice.yield_to_loop();
    if (!components_.catalog.is_live(extents[index].copy)) continue;
    components_.index.get_extent_index().relocate_extent(extents[index].copy, extents[index].extent,
                                                         target.get_range().position + pieces[index].output_offset);
    require_success(components_.index.take_status());
  }
  checkpointer_.record_activity();
  co_return Status();
}

Task<> Reclaimer::load_pages(std::span<const LiveExtent> extents) {
  return loader_.load_entries([this, extents] {
    for (const auto& [copy, extent] : extents) {
      if (components_.catalog.is_live(copy))
        components_.index.get_extent_index().load_extents(copy, extent.range, SIZE_MAX);
      std::ignore = components_.index.take_status();
    }
  });
}

// Bisects `extents` down to the damaged frames.
Task<Status> Reclaimer::relocate_damaged_extents(std::span<const LiveExtent> extents, Error error) {
  const SegmentId segment = components_.files.get_layout().get_segment(extents.front().extent.position);
  if (components_.streams.get_media_errors().has_failed_open(segment)) {
    scope_.spawn(return_victim_later(segment));
    for (const LiveExtent& live : extents) report_damage(live, error);
    co_return Status();
  }
  std::vector<LiveExtent> parts(extents.begin(), extents.end());
  if (extents.size() == 1) {
    parts.clear();
    split_extent(extents[0].extent, kFramePayloadSize,
                 [&](const Extent& part) { parts.push_back({extents[0].copy, part}); });
  }
  if (parts.size() > 1) {
    const std::span<const LiveExtent> all = parts;
    if (Status status = co_await relocate_extents(all.first(all.size() / 2)); !status) co_return status;
    co_return co_await relocate_extents(all.subspan(all.size() / 2));
  }
  co_return co_await handle_damaged_frame(parts[0]);
}

// Bytes that fail their checksum are marked as lost, so that reads keep failing until a merge repairs them. Bytes that
// the disk does not deliver may be intact, so they stay where they are.
Task<Status> Reclaimer::handle_damaged_frame(LiveExtent live) {
  const ExtentRange& range = live.extent.range;
  const std::vector<ReadPiece> pieces{{{live.extent.position, range.length}}};
  const Result<Bytes> data =
      co_await components_.streams.read_pieces(pieces, Bytes::allocate(range.length), ErrorCode::io_error);
  if (!components_.catalog.is_live(live.copy)) co_return Status();
  if (is_corrupt(data)) {
    components_.index.get_extent_index().relocate_extent(live.copy, live.extent, Extent::kLost);
    require_success(components_.index.take_status());
  } else {
    scope_.spawn(return_victim_later(components_.files.get_layout().get_segment(live.extent.position)));
  }
  if (!data) report_damage(live, data.error());
  co_return Status();
}

void Reclaimer::report_damage(const LiveExtent& live, const Error& error) {
  const ExtentRange& range = live.extent.range;
  log_message(LogLevel::error, "garbage collection found {} damaged bytes at offset {} of object {}: {}", range.length,
              range.offset, range.object, error.message);
  for (auto& [volume, copy] : components_.catalog.get_copies()) {
    if (damage_observer_ && std::ranges::count(copy.list_contents(), live.copy, &ContentSummary::id) > 0)
      damage_observer_(volume, range);
  }
}

Task<> Reclaimer::return_victim_later(SegmentId segment) {
  if (!unreadable_segments_.insert(segment).second) co_return;
  SegmentUsage& usage = components_.index.get_segment_usage();
  {
    const SegmentUsage::Pin pin(usage, {components_.files.get_layout().get_segment_start(segment), 1});
    co_await sleep_for(kUnreadableRetryTicks * checkpointer_.get_tick_interval());
    usage.return_victim(segment);
  }
  unreadable_segments_.erase(segment);
  checkpointer_.record_activity();
}

Task<> Reclaimer::report_recovered_damage(std::vector<DamagedRange> ranges) {
  if (ranges.empty()) co_return;
  do {
    co_await sleep_for(checkpointer_.get_tick_interval());
  } while (!damage_observer_);
  for (const auto& [volume, range] : ranges) damage_observer_(volume, range);
}

Task<> Reclaimer::run_copy_deletion() {
  auto& [database, index, catalog, files, streams, worker] = components_;
  const Layout& layout = files.get_layout();
  SegmentUsage& usage = index.get_segment_usage();
  for (;;) {
    std::vector<std::pair<Family, KeyRange>> ranges;
    while (const auto copy = catalog.find_dropped_copy(checkpointer_.get_committed_number())) {
      const auto sums = require_success(
          co_await worker.run([&database, &layout, copy] { return sum_live_bytes(database, layout, *copy); }));
      usage.queue_removals(sums);
      catalog.forget_dropped_copy(*copy);
      for (const auto& [family, kind] : kCopyKeyKinds) {
        ranges.emplace_back(family, get_key_range(kind, *copy));
        (family == Family::keys ? index.get_key_table() : index.get_extent_table()).discard_range(ranges.back().second);
      }
      checkpointer_.record_copy_deletion();
    }
    const std::uint64_t deleting_number = catalog.get_next_checkpoint_number();
    for (; usage.has_queued_removals(); co_await sleep_for(0s)) usage.run_removal_step();
    do {
      co_await checkpointer_.get_progress_signal().wait();
    } while (!ranges.empty() && checkpointer_.get_committed_number() < deleting_number);
    for (const auto& range : ranges) {
      const Status status =
          co_await worker.run([&database, range] { return database.compact_range(range.first, range.second); });
      if (!status) log_message(LogLevel::warning, "cannot compact a dropped copy: {}", status.error().message);
      checkpointer_.record_activity();
    }
  }
}

Task<> Reclaimer::run_tombstone_removal() {
  for (;;) {
    co_await checkpointer_.get_progress_signal().wait();
    for (const VolumeId volume : components_.catalog.find_expired_tombstones()) {
      for (;;) {
        co_await loader_.load_entries([&] { components_.catalog.prefetch_tombstones(volume); });
        if (!require_success(components_.catalog.remove_tombstones(volume))) break;
        checkpointer_.record_activity();
        co_await checkpointer_.wait_for_capacity();
        co_await sleep_for(0s);
      }
    }
  }
}

Task<> Reclaimer::run_deferred_punches() {
  Catalog& catalog = components_.catalog;
  for (;; co_await sleep_for(0s)) {
    while (!catalog.has_deferred_punches()) co_await catalog.get_punch_signal().wait();
    co_await loader_.load_entries([&] { catalog.prefetch_punch_step(); });
    if (!catalog.has_deferred_punches()) continue;
    require_success(catalog.run_punch_step());
    checkpointer_.record_activity();
    co_await checkpointer_.wait_for_capacity();
  }
}

Task<> Reclaimer::run_layer_merges() {
  // The volumes take turns for this many steps, so that a large layer does not delay the others.
  constexpr int kStepsPerTurn = 64;
  Catalog& catalog = components_.catalog;
  for (;;) {
    const std::vector<VolumeId> volumes = catalog.find_deleted_layers();
    if (volumes.empty()) co_await checkpointer_.get_progress_signal().wait();
    for (const VolumeId volume : volumes) {
      for (int count = 0; count < kStepsPerTurn; ++count) {
        co_await sleep_for(0s);
        co_await loader_.load_entries([&] { catalog.prefetch_deleted_layer(volume); });
        if (!require_success(catalog.merge_deleted_layer(volume))) break;
        checkpointer_.record_activity();
        co_await checkpointer_.wait_for_capacity();
      }
    }
  }
}

// A segment whose data has moved to a layer can be collected only once a checkpoint holds its summary.
Task<> Reclaimer::run_layer_checkpoints() {
  for (;;) {
    if (components_.catalog.get_layer_checkpoint_number() > checkpointer_.get_committed_number() &&
        (get_space_shortage() > 0 || checkpointer_.is_log_idle())) {
      co_await checkpointer_.require_checkpoint();
      co_await sleep_for(checkpointer_.get_tick_interval());
    } else {
      co_await checkpointer_.get_progress_signal().wait();
    }
  }
}

}  // namespace fhv::store
