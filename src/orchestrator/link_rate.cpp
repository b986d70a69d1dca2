#include "orchestrator/link_rate.h"

#include <algorithm>
#include <cmath>

#include "orchestrator/plan.h"

namespace fhv {
namespace {

constexpr double kStartSeconds = 1;  // A host's pull window opens in this time, which is not measured.
constexpr double kMinAveragedSeconds = 1;
// The averaging time is this share of the time that the host has received or has left, whichever is less.
constexpr double kAveragedShare = 0.4;
// With fewer bytes left, a host waits for round trips and not for data.
constexpr std::uint64_t kMinRemainingBytes = 256 * kKiB;
constexpr double kMinRateShare = 0.01;   // Of the typical rate.
constexpr Duration kRateLifetime = 30s;  // After the last transfer of the fleet.

}  // namespace

void LinkRateMeter::add_sample(const NodeStatus& status, Instant time) {
  const bool is_same_boot = std::exchange(node_, status.node) == status.node;
  const double seconds = std::chrono::duration<double>(time - std::exchange(time_, time)).count();
  const auto byte_count = static_cast<double>(status.transfer_bytes_received -
                                              std::exchange(stored_bytes_, status.transfer_bytes_received));
  peak_rate_ = is_same_boot ? std::max(peak_rate_, byte_count / std::max(seconds, 1e-3)) : 0;
}

void ReceiveRateMeter::HostAverage::add_interval(double byte_count, double seconds) {
  if (std::exchange(busy_seconds, busy_seconds + seconds) + seconds / 2 < kStartSeconds) return;
  const double remaining_seconds = static_cast<double>(remaining_bytes) * second_sum / (byte_sum + 1);
  const double averaged_seconds =
      std::max(kMinAveragedSeconds, kAveragedShare * std::min(remaining_seconds, busy_seconds));
  const double decay = std::exp(-seconds / averaged_seconds);
  byte_sum = decay * byte_sum + byte_count;
  second_sum = decay * second_sum + seconds;
}

void ReceiveRateMeter::add_sample(const FleetView& view, const std::vector<VolumeId>& volumes, Instant time) {
  std::map<std::string_view, std::uint64_t> remaining_bytes;  // By node name.
  std::set<std::string_view> disturbed_names;                 // Of the destinations that lack a source.
  for (const VolumeId id : volumes) {
    const auto entry = view.volumes.find(id);
    if (entry == view.volumes.end()) continue;
    const VolumeView& volume = entry->second;
    if (const std::uint64_t byte_count = get_running_backfill_bytes(view.nodes, volume); byte_count > 0)
      remaining_bytes[volume.configuration.mirror.name] += byte_count;
    if (!volume.move) continue;
    remaining_bytes[volume.move->plan.destination_name] += get_uncopied_bytes(volume);
    const Configuration& configuration = volume.configuration;
    if (!view.nodes.find_status(configuration.owner) || !view.nodes.find_status(configuration.mirror) ||
        (is_witness_displaced(configuration) && get_backfill_bytes(volume) > 0))
      disturbed_names.insert(volume.move->plan.destination_name);
  }
  if (time > busy_time_ + kRateLifetime) hosts_.clear();
  if (!remaining_bytes.empty()) busy_time_ = time;

  struct Interval {
    std::uint64_t received_bytes = 0;
    std::uint64_t remaining_bytes = 0;
    bool has_outage = false;
  };
  std::map<std::string, Interval> intervals;
  const auto previous_counters = std::exchange(counters_, {});
  for (const NodeView& node : view.nodes) {
    Interval& interval = intervals[get_host_name(node.entry)];
    const auto previous = previous_counters.find(node.entry.name);
    const bool has_previous = previous != previous_counters.end();
    if (!node.status) {
      interval.has_outage |= has_previous;
      continue;
    }
    interval.has_outage |= disturbed_names.contains(node.entry.name);
    counters_[node.entry.name] = {node.status->node, node.status->bulk_bytes_received};
    if (const auto found = remaining_bytes.find(node.entry.name); found != remaining_bytes.end())
      interval.remaining_bytes += found->second;
    if (has_previous && previous->second.first == node.status->node) {
      const std::uint64_t byte_count = node.status->bulk_bytes_received;
      interval.received_bytes += byte_count - std::min(byte_count, previous->second.second);
    } else {
      interval.has_outage = true;
    }
  }
  const double seconds = std::chrono::duration<double>(time - std::exchange(time_, time)).count();
  for (const auto& [name, interval] : intervals) {
    HostAverage& host = hosts_[name];
    const bool had_bytes_left = host.remaining_bytes > 0;
    // Otherwise the host may have waited for moves during a part of the interval.
    const bool was_busy =
        host.remaining_bytes > std::max(interval.received_bytes, kMinRemainingBytes) && interval.remaining_bytes > 0;
    host.remaining_bytes = interval.remaining_bytes;
    if (had_bytes_left && seconds > 0) {
      host.total_bytes += static_cast<double>(interval.received_bytes);
      host.total_seconds += seconds;
    }
    if (was_busy && !interval.has_outage) host.add_interval(static_cast<double>(interval.received_bytes), seconds);
  }
}

ReceiveRates ReceiveRateMeter::get_rates() const {
  ReceiveRates rates;
  for (const auto& [name, host] : hosts_) {
    if (host.second_sum > 0 && host.busy_seconds >= kStartSeconds + kMinAveragedSeconds)
      rates[name] = host.byte_sum / host.second_sum;
  }
  // A fast host can finish before it is measured, and a slow one would then be the typical one.
  double highest_rate = 0;
  for (const auto& [name, rate] : rates) highest_rate = std::max(highest_rate, rate);
  for (const auto& [name, host] : hosts_) {
    if (!rates.empty() && host.remaining_bytes == 0 && host.total_bytes > highest_rate * host.total_seconds)
      rates.try_emplace(name, host.total_bytes / host.total_seconds);
  }
  return rates;
}

std::optional<double> set_receive_rates(Placement& placement, const ReceiveRates& rates) {
  if (rates.empty()) return std::nullopt;
  std::map<Host*, std::optional<double>> host_rates;
  std::vector<double> sorted_rates;
  std::size_t receiving_count = 0;
  for (const Candidate& candidate : placement.get_candidates()) {
    const auto [entry, is_new] = host_rates.try_emplace(candidate.host);
    if (!is_new) continue;
    receiving_count += candidate.host->incoming_bytes > 0;
    if (const auto rate = rates.find(get_host_name(candidate.node->entry)); rate != rates.end())
      sorted_rates.push_back(entry->second.emplace(rate->second));
  }
  if (2 * sorted_rates.size() <= receiving_count) return std::nullopt;
  std::ranges::sort(sorted_rates);
  const double typical_rate = sorted_rates[sorted_rates.size() / 2];
  if (typical_rate == 0) return std::nullopt;
  for (const auto& [host, rate] : host_rates)
    host->receive_rate = std::max(rate.value_or(typical_rate), kMinRateShare * typical_rate);
  return typical_rate;
}

}  // namespace fhv
