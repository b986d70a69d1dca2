#include "node/scrubber.h"

#include "base/log.h"
#include "base/metrics.h"
#include "node/evacuation.h"
#include "replication/repair.h"

namespace fhv {
namespace {

// Keeps the scrub's cost small even with a period that is too short for the data.
constexpr Duration kMinimumChunkDelay = 1ms;

Task<> scrub_volume(Volume& volume, std::uint64_t total_bytes) {
  NodeContext& node = volume.get_node();
  for (Address cursor; cursor.space != Address::Space::end;) {
    if (!volume.is_active_copy() || !volume.is_complete()) co_return;
    const Generation generation = volume.get_configuration().generation;
    Result<ScrubResult> result =
        co_await scrub_chunk(node.store, node.transport, volume.get_configuration(), volume.get_other_copy(), cursor);
    if (!result) {
      log_message(LogLevel::warning, "volume '{}': the scrub failed: {}", volume.get_name(), result.error().message);
      ++get_metric(MetricType::counter, "fhv_scrub_failures_total", "Damaged ranges that the scrub could not repair.");
      const bool is_unchanged = volume.get_configuration().generation == generation;
      if (result.error().code == ErrorCode::corrupt && is_unchanged) volume.spawn(evacuate_copy(volume, false));
      co_return;
    }
    get_metric(MetricType::counter, "fhv_scrubbed_bytes_total", "Bytes verified by the scrub.") += result->byte_count;
    cursor = std::move(result->next);
    const double fraction = std::min(1.0, static_cast<double>(result->byte_count) / static_cast<double>(total_bytes));
    const auto delay = std::chrono::duration_cast<Duration>(node.options.scrub_period * fraction * 0.9);
    co_await sleep_for(std::max(delay, kMinimumChunkDelay));
  }
}

}  // namespace

Task<> run_scrubber(NodeContext& node, const VolumeTable& volumes) {
  while (true) {
    co_await sleep_for(draw_jitter(node.options.scrub_period / 10));
    std::vector<Volume*> order;
    for (const auto& [id, volume] : volumes.get_volumes()) order.push_back(volume.get());
    if (order.empty()) continue;
    // A node that restarts more often than once per period still reaches every volume.
    std::ranges::rotate(order, order.begin() + static_cast<std::ptrdiff_t>(draw_random() % order.size()));
    const std::uint64_t total_bytes = volumes.get_node_status().allocated_bytes + 1;
    for (Volume* volume : order) co_await scrub_volume(*volume, total_bytes);
  }
}

}  // namespace fhv
