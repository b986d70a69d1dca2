#include "orchestrator/link_rate.h"

#include <algorithm>
#include <cmath>

namespace fhv {
namespace {

constexpr int kStartSampleCount = 2;  // The first sample covers only part of its interval, and is discarded.
constexpr int kMinSampleCount = 3;
constexpr int kMinAveragedCount = 4;
constexpr int kAveragedFraction = 8;  // Later, an eighth of the samples since the transfers began are averaged.
// A host that receives more than this share of the typical rate is assumed to have a typical link, and busy senders.
constexpr double kSlowLinkShare = 0.45;
constexpr double kMinSlowLinkShare = 0.1;
constexpr double kMinRateShare = 0.05;
// Rates from different times show a slow link only if they differ by this much.
constexpr double kVerySlowLinkShare = 0.25;

double get_upper_quartile(std::vector<double> rates) {
  std::ranges::sort(rates);
  return rates.empty() ? 0 : rates[rates.size() * 3 / 4];
}

// The weight of the last of `sample_count` consecutive samples in their average.
double get_sample_weight(int sample_count) {
  return 1.0 / std::clamp(sample_count - kStartSampleCount + 1, 1,
                          std::max(kMinAveragedCount, sample_count / kAveragedFraction));
}

// The nodes of a host share its link equally, whatever they have left to send. In such a fleet a large move is slow
// until the small ones have finished, on any destination, so only the host's other moves are evidence about its link.
double get_slow_link_share(const Host& host) {
  if (host.node_count == 1 || host.incoming_bytes == 0) return kSlowLinkShare;
  const double largest_share = static_cast<double>(host.get_largest_move()) / static_cast<double>(host.incoming_bytes);
  return std::max(kMinSlowLinkShare, kSlowLinkShare * (1 - largest_share));
}

}  // namespace

void LinkRateMeter::add_sample(const NodeStatus& status, Instant time) {
  const bool is_same_boot = std::exchange(node_, status.node) == status.node;
  const double seconds = std::chrono::duration<double>(time - std::exchange(time_, time)).count();
  const auto get_rate = [&](std::uint64_t& previous, std::uint64_t current) {
    return static_cast<double>(current - std::exchange(previous, current)) / std::max(seconds, 1e-3);
  };
  const double transfer = get_rate(transfer_bytes_, status.bulk_bytes_received);
  const double stored = get_rate(stored_bytes_, status.transfer_bytes_received);
  const double foreground = get_rate(foreground_bytes_, status.foreground_bytes_received);
  receiving_sample_count_ =
      is_same_boot && status.incoming_move_count > 0 && transfer > 0 ? receiving_sample_count_ + 1 : 0;
  if (!is_same_boot) {
    rates_ = {};
    return;
  }
  const double weight = get_sample_weight(receiving_sample_count_);
  const double measured_peak = receiving_sample_count_ == kMinSampleCount ? 0 : rates_.measured_peak;
  rates_ = {.transfer = std::lerp(rates_.transfer, transfer, weight),
            .foreground = std::lerp(rates_.foreground, foreground, weight),
            .is_measured = receiving_sample_count_ >= kMinSampleCount,
            .peak_transfer = std::max(rates_.peak_transfer, stored)};
  rates_.measured_peak = std::max(measured_peak, rates_.is_measured ? rates_.transfer + rates_.foreground : 0);
}

std::optional<double> estimate_receive_rates(Placement& placement, const std::map<std::string, LinkRates>& rates) {
  std::map<Host*, LinkRates> host_rates;
  for (const Candidate& candidate : placement.get_candidates()) {
    LinkRates& sum = host_rates[candidate.host];
    const auto node = rates.find(candidate.get_name());
    if (node == rates.end()) continue;
    sum.transfer += node->second.transfer;
    sum.foreground += node->second.foreground;
    sum.peak_transfer = std::max(sum.peak_transfer, node->second.peak_transfer);
    sum.measured_peak += node->second.measured_peak;
    sum.is_measured |= node->second.is_measured;
  }
  std::vector<double> link_rates;
  std::vector<double> finished_rates;
  std::size_t receiving_count = 0;
  for (const auto& [host, sum] : host_rates) {
    if (sum.is_measured) link_rates.push_back(sum.transfer + sum.foreground);
    if (host->incoming_bytes > 0) ++receiving_count;
    if (host->incoming_bytes == 0 && sum.peak_transfer > 0) finished_rates.push_back(sum.peak_transfer);
  }
  if (2 * link_rates.size() <= receiving_count) return std::nullopt;
  double typical_rate = get_upper_quartile(std::move(link_rates));
  // Once the other hosts have finished, a slow link would be the typical one.
  if (const double rate = get_upper_quartile(std::move(finished_rates)); typical_rate < kVerySlowLinkShare * rate)
    typical_rate = rate;
  for (const auto& [host, sum] : host_rates) {
    // A host whose moves were all redirected is no longer measured, and must not attract them again.
    const bool was_slow =
        host->incoming_bytes == 0 && sum.measured_peak > 0 && sum.measured_peak < kVerySlowLinkShare * typical_rate;
    const bool is_slow =
        sum.is_measured ? sum.transfer + sum.foreground < get_slow_link_share(*host) * typical_rate : was_slow;
    host->receive_rate =
        std::max({sum.transfer, is_slow ? 0 : typical_rate - sum.foreground, kMinRateShare * typical_rate});
  }
  return typical_rate;
}

}  // namespace fhv
