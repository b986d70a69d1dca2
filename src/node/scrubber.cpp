#include "node/scrubber.h"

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

void add_range(std::map<Address, Address>& ranges, const Address& start, const Address& end) {
  Address& pending_start = ranges.try_emplace(end, start).first->second;
  pending_start = std::min(pending_start, start);
}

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

Task<> scrub_volume(Volume& volume, std::uint64_t total_bytes) {
  for (Address cursor; cursor.space != Address::Space::end && can_scrub(volume);) {
    Result<ScrubResult> result = co_await scrub_next_chunk(volume, cursor);
    if (!result) co_return;
    cursor = std::move(result->next);
    const double fraction = std::min(1.0, static_cast<double>(result->byte_count) / static_cast<double>(total_bytes));
    const auto delay = std::chrono::duration_cast<Duration>(volume.get_node().options.scrub_period * fraction * 0.9);
    co_await sleep_for(std::max(delay, kMinimumChunkDelay));
  }
}

}  // namespace

Scrubber::Scrubber(NodeContext& node, const VolumeTable& volumes) : node_(node), volumes_(volumes) {
  node_.store.set_damage_observer([this](VolumeId volume, ExtentRange range) {
    report_damage(volume, {Address::Space::extents, {}, range.object, range.offset},
                  {Address::Space::extents, {}, range.object, range.offset + range.length});
  });
  if (node_.options.scrub_period > 0s) scope_.spawn(run_periodic_scrub());
}

Scrubber::~Scrubber() { node_.store.set_damage_observer({}); }

void Scrubber::report_damage(VolumeId volume, const Address& start, const Address& end) {
  Volume* found = volumes_.find_volume(volume);
  if (found == nullptr) return;
  const auto [entry, is_new] = reported_ranges_.try_emplace(volume);
  add_range(entry->second, start, end);
  if (is_new) scope_.spawn(repair_reported_ranges(*found, entry->second));
}

Task<> Scrubber::run_periodic_scrub() {
  while (true) {
    co_await sleep_for(draw_jitter(node_.options.scrub_period / 10));
    std::vector<Volume*> order;
    for (const auto& [id, volume] : volumes_.get_volumes()) order.push_back(volume.get());
    if (order.empty()) continue;
    // A node that restarts more often than once per period still reaches every volume.
    std::ranges::rotate(order, order.begin() + static_cast<std::ptrdiff_t>(draw_random() % order.size()));
    const std::uint64_t total_bytes = volumes_.get_node_status().allocated_bytes + 1;
    for (Volume* volume : order) co_await scrub_volume(*volume, total_bytes);
  }
}

Task<> Scrubber::repair_reported_ranges(Volume& volume, Ranges& ranges) {
  Backoff backoff(kMinimumRetryDelay, kMaximumRetryDelay);
  // The ranges take turns, so that neither a long one nor one that the other copy lacks too delays the others.
  for (Address end; !ranges.empty() && volume.get_copy().allocated_bytes > 0;) {
    co_await sleep_for(kMinimumChunkDelay);
    const auto next = ranges.upper_bound(end);
    const auto range = next == ranges.end() ? ranges.begin() : next;
    end = range->first;
    const Address start = range->second;
    Result<ScrubResult> result = make_error(ErrorCode::wrong_state, "the copy is inactive or incomplete");
    if (can_scrub(volume)) result = co_await scrub_next_chunk(volume, start);
    const bool is_repaired = result && result->status;
    // A report can have extended the range meanwhile.
    if (result && range->second == start && (is_repaired || result->next < end)) {
      // A chunk that stays damaged becomes a range of its own.
      if (!is_repaired) add_range(ranges, start, result->next);
      range->second = std::move(result->next);
      if (range->second >= end) ranges.erase(range);
    }
    if (!is_repaired) co_await volume.get_change_signal().wait_until(get_time() + backoff.draw_delay());
  }
  reported_ranges_.erase(volume.get_configuration().volume);
}

}  // namespace fhv
