#pragma once

// How fast each host can receive moves, derived from the nodes' byte counters. No node is told its link's
// rate.

#include <map>

#include "placement/placement.h"

namespace fhv {

// In bytes per second.
struct LinkRates {
  double transfer = 0;       // Received.
  double foreground = 0;     // Received: tenants' writes, and requests of every other kind.
  bool is_measured = false;  // Transfers have arrived for long enough that `transfer` excludes their start.
  double peak_transfer = 0;  // Stored, in the best sample of this boot. It is known after one second.
  double measured_peak = 0;  // The highest sum of `transfer` and `foreground` in the last period of `is_measured`.
};

// Averages one node's counters. The averaging time grows with the duration of its transfers, as does the cost of a
// decision that is based on the result.
class LinkRateMeter {
 public:
  void add_sample(const NodeStatus& status, Instant time);
  const LinkRates& get_rates() const { return rates_; }

 private:
  Member node_;
  Instant time_;
  std::uint64_t transfer_bytes_ = 0;
  std::uint64_t stored_bytes_ = 0;
  std::uint64_t foreground_bytes_ = 0;
  int receiving_sample_count_ = 0;  // Consecutive samples with incoming transfers.
  LinkRates rates_;
};

// Sets Host::receive_rate for each candidate's host, from the rates by node name. Returns the rate of a typical host's
// whole link, or nullopt, and changes nothing, if too few hosts are measured.
std::optional<double> estimate_receive_rates(Placement& placement, const std::map<std::string, LinkRates>& rates);

}  // namespace fhv
