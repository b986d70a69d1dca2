#include "node/scrubber.h"

#include <ranges>

#include "base/log.h"
#include "base/metrics.h"
#include "node/evacuation.h"
#include "replication/repair.h"

namespace fhv {
namespace {

// Keeps the scrub's cost small even with a period that is too short for the data.
constexpr Duration kMinimumChunkDelay = 1ms;
constexpr Duration kMinimumRetryDelay = 100ms;
constexpr Duration kMaximumRetryDelay = 30s;

bool can_scrub(const Volume& volume) { return volume.is_active_copy() && volume.is_complete(); }

// Gives up the copy if it cannot be repaired. Precondition: can_scrub(volume).
Task<Result<ScrubResult>> scrub_next_chunk(Volume& volume, Address cursor) {
  NodeContext& node = volume.get_node();
  const Generation generation = volume.get_configuration().generation;
  Result<ScrubResult> result = co_await scrub_chunk(node.store, node.transport, volume.get_configuration(),
                                                    volume.get_other_copy(), std::move(cursor));
  if (result && result->status) {
    get_metric(MetricType::counter, "fhv_scrubbed_bytes_total", "Bytes verified by the scrub.") += result->byte_count;
    co_return result;
  }
  const Error& error = result ? result->status.error() : result.error();
  log_message(LogLevel::warning, "volume '{}': the scrub failed: {}", volume.get_name(), error.message);
  ++get_metric(MetricType::counter, "fhv_scrub_failures_total", "Damaged ranges that the scrub could not repair.");
  const bool is_unchanged = volume.get_configuration().generation == generation;
  if (error.code == ErrorCode::corrupt && is_unchanged) volume.spawn(evacuate_copy(volume, false));
  co_return result;
}

}  // namespace

Scrubber::Scrubber(NodeContext& node, VolumeTable& volumes) : node_(node), volumes_(volumes) {
  node_.store.set_damage_observer([this](VolumeId volume, ExtentRange range) {
    report_damage(volume, {Address::Space::extents, {}, range.object, range.offset},
                  {Address::Space::extents, {}, range.object, range.offset + range.length});
  });
  if (node_.options.scrub_period > 0s) scope_.spawn(run_periodic_scrub());
}

Scrubber::~Scrubber() { node_.store.set_damage_observer({}); }

Scrubber::PendingRange& Scrubber::add_range(Ranges& ranges, const Address& start, const Address& end) {
  PendingRange& range = ranges.try_emplace(end, PendingRange{start}).first->second;
  range.start = std::min(range.start, start);
  return range;
}

void Scrubber::report_damage(VolumeId volume, const Address& start, const Address& end) {
  if (volumes_.find_volume(volume) == nullptr) return;
  const auto [entry, is_new] = reported_ranges_.try_emplace(volume);
  add_range(entry->second, start, end);
  if (is_new) scope_.spawn(repair_reported_ranges(volume, entry->second));
}

Task<> Scrubber::scrub_volume(VolumeId id, std::uint64_t total_bytes) {
  for (Address cursor; cursor.space != Address::Space::end;) {
    VolumeTable::Pin pin = volumes_.get_pin();
    Volume& volume = *volumes_.find_volume(id);
    if (!can_scrub(volume)) co_return;
    Result<ScrubResult> result = co_await scrub_next_chunk(volume, cursor);
    if (!result) co_return;
    cursor = std::move(result->next);
    const double fraction = std::min(1.0, static_cast<double>(result->byte_count) / static_cast<double>(total_bytes));
    const auto delay = std::chrono::duration_cast<Duration>(node_.options.scrub_period * fraction * 0.9);
    pin.reset();
    co_await sleep_for(std::max(delay, kMinimumChunkDelay));
  }
}

Task<> Scrubber::run_periodic_scrub() {
  while (true) {
    co_await sleep_for(draw_jitter(node_.options.scrub_period / 10));
    std::vector<VolumeId> order;
    for (const auto& [id, volume] : volumes_.get_volumes()) {
      if (is_copy(volume->get_role())) order.push_back(id);
    }
    if (order.empty()) continue;
    // A node that restarts more often than once per period still reaches every volume.
    std::ranges::rotate(order, order.begin() + static_cast<std::ptrdiff_t>(draw_random() % order.size()));
    const std::uint64_t total_bytes = volumes_.get_node_status().allocated_bytes + 1;
    for (const VolumeId id : order) co_await scrub_volume(id, total_bytes);
  }
}

Task<> Scrubber::repair_reported_ranges(VolumeId id, Ranges& ranges) {
  Backoff backoff(kMinimumRetryDelay, kMaximumRetryDelay);
  // The ranges take turns, so that neither a long one nor one that the other copy lacks too delays the others.
  for (Address end; !ranges.empty() && node_.store.get_copy(id).allocated_bytes > 0;) {
    co_await sleep_for(kMinimumChunkDelay);
    const VolumeTable::Pin pin = volumes_.get_pin();
    Volume& volume = *volumes_.find_volume(id);
    const auto is_due = [](const auto& entry) { return entry.second.retry_time <= get_time(); };
    auto range = std::find_if(ranges.upper_bound(end), ranges.end(), is_due);
    if (range == ranges.end()) range = std::ranges::find_if(ranges, is_due);
    if (range == ranges.end()) {
      const Instant retry_time =
          std::ranges::min(ranges | std::views::values, {}, &PendingRange::retry_time).retry_time;
      if (!co_await volume.get_change_signal().wait_until(retry_time)) continue;
      for (auto& [range_end, pending] : ranges) pending.retry_time = {};
      continue;
    }
    end = range->first;
    const Address start = range->second.start;
    Result<ScrubResult> result = make_error(ErrorCode::wrong_state, "the copy is inactive or incomplete");
    if (can_scrub(volume)) result = co_await scrub_next_chunk(volume, start);
    const Address next = result ? std::min(result->next, end) : end;
    // A report can have extended the range meanwhile.
    if (range->second.start == start) range->second.start = next;
    if (!result || !result->status) add_range(ranges, start, next).retry_time = get_time() + backoff.draw_delay();
    if (range->second.start >= end) ranges.erase(range);
  }
  reported_ranges_.erase(id);
}

}  // namespace fhv
