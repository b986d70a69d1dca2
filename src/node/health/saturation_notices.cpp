#include "node/health/saturation_notices.h"

#include "base/metrics.h"

namespace fhv {
namespace {

constexpr Duration kSampleInterval = 2s;
// Three notices in a row may be lost.
constexpr Duration kNoticeInterval = kSaturationLifetime / 5;

// It never suspends: on such a host, each pass of the event loop can take a fraction of a second.
void send_notices(NodeContext& node, const VolumeTable& volumes) {
  std::set<std::string> peer_names;
  for (const auto& [id, volume] : volumes.get_volumes()) {
    if (volume->is_active_copy()) peer_names.insert(volume->get_other_copy().name);
  }
  for (const std::string& name : peer_names) node.transport.send_saturation_notice(name, node.self.id);
}

}  // namespace

Task<> run_saturation_notices(NodeContext& node, const VolumeTable& volumes) {
  Metric& saturation = get_metric(MetricType::gauge, "fhv_host_saturated",
                                  "1 while the host's CPUs are busy and it loses packets, which delays failovers.");
  for (Instant next_notice_time = get_time();; co_await sleep_for(kSampleInterval)) {
    const bool is_saturated = node.options.measure_saturation();
    saturation = is_saturated ? 1 : 0;
    if (!is_saturated || get_time() < next_notice_time) continue;
    next_notice_time = get_time() + kNoticeInterval;
    node.monitor.record_own_saturation();
    send_notices(node, volumes);
  }
}

}  // namespace fhv
