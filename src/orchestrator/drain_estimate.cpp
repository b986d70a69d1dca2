#include "orchestrator/drain_estimate.h"

#include <algorithm>

#include "base/size_format.h"

namespace fhv {
namespace {

constexpr int kSplitPassCount = 32;

using ByteCounts = std::map<std::string, double>;

// The bytes of one move, which its two copies can send in any proportion.
struct Split {
  double* first_load;
  double* second_load;
  double byte_count;
  double first_bytes;
};

// Coordinate descent on the sum of the squared loads. Its minimum also minimizes the highest load.
void even_out_senders(std::vector<Split>& splits) {
  for (int pass = 0; pass < kSplitPassCount; ++pass) {
    for (Split& split : splits) {
      const double change = std::clamp((*split.second_load - *split.first_load) / 2, -split.first_bytes,
                                       split.byte_count - split.first_bytes);
      split.first_bytes += change;
      *split.first_load += change;
      *split.second_load -= change;
    }
  }
}

}  // namespace

PlanEstimate estimate_plan(const FleetView& view, const Plan& plan, double link_rate, double rate_limit) {
  const auto get_host = [&](const std::string& node_name) {
    const NodeView* node = view.nodes.find_node(node_name);
    return node != nullptr ? get_host_name(node->entry) : node_name;
  };
  ByteCounts received_bytes, sent_bytes, leaving_bytes;
  std::vector<Split> splits;
  PlanEstimate estimate;
  for (const PlannedAction& action : plan.actions) {
    const auto* seed = std::get_if<SeedRequest>(&action.request);
    if (seed == nullptr) continue;
    const VolumeView& volume = view.volumes.at(action.volume);
    const auto byte_count = static_cast<double>(volume.allocated_bytes);
    ++estimate.move_count;
    received_bytes[get_host(seed->plan.destination_name)] += byte_count;
    leaving_bytes[seed->plan.source_name] += byte_count;
    if (volume.complete_copies.empty()) continue;
    double& first_load = sent_bytes[get_host(volume.complete_copies.front())];
    first_load += byte_count;
    splits.push_back({&first_load, &sent_bytes[get_host(volume.complete_copies.back())], byte_count, byte_count});
  }
  even_out_senders(splits);
  estimate.destination_host_count = received_bytes.size();
  const auto apply_limit = [&](const ByteCounts& counts, double rate, std::string_view subject, std::string_view verb) {
    for (const auto& [name, byte_count] : counts) {
      if (byte_count / rate <= estimate.seconds && !estimate.bottleneck.empty()) continue;
      estimate.seconds = byte_count / rate;
      estimate.bottleneck =
          fmt::format("{} {}, which {} {}", subject, name, verb, format_size(static_cast<std::uint64_t>(byte_count)));
    }
  };
  apply_limit(received_bytes, kExpectedLinkEfficiency * link_rate, "host", "receives");
  apply_limit(sent_bytes, kExpectedLinkEfficiency * link_rate, "host", "sends");
  if (rate_limit > 0) apply_limit(leaving_bytes, rate_limit, "the rate limit of node", "gives up");
  return estimate;
}

}  // namespace fhv
