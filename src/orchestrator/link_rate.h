#pragma once

// How fast each host receives moves, derived from the nodes' byte counters. No node is told its link's rate.

#include <map>

#include "fleet/view.h"
#include "io/scheduler.h"
#include "placement/placement.h"

namespace fhv {

// The highest rate at which one node has stored transfers between two of its statuses, in its current boot.
class LinkRateMeter {
 public:
  void add_sample(const NodeStatus& status, Instant time);
  double get_peak_rate() const { return peak_rate_; }

 private:
  Member node_;
  Instant time_;
  std::uint64_t stored_bytes_ = 0;
  double peak_rate_ = 0;
};

// Bytes per second, by host name.
using ReceiveRates = std::map<std::string, double>;

// Averages what each host receives while it has bytes left to receive. The rate thus includes every cause of delay:
// its link, its CPUs, its disks, its tenants and its sources. A host that has nothing left keeps its last rate.
class ReceiveRateMeter {
 public:
  // Counts the moves and backfills of `volumes`, which must have been refreshed in `view` at about `time`.
  void add_sample(const FleetView& view, const std::vector<VolumeId>& volumes, Instant time);
  // Omits the hosts that have not received for long enough.
  ReceiveRates get_rates() const;

 private:
  struct HostAverage {
    std::uint64_t remaining_bytes = 0;  // At the last sample.
    double busy_seconds = 0;
    // Sums that include the start and the end of its transfers.
    double total_bytes = 0;
    double total_seconds = 0;
    // Sums in which older intervals decay.
    double byte_sum = 0;
    double second_sum = 0;

    void add_interval(double byte_count, double seconds);
  };

  std::map<std::string, std::pair<Member, std::uint64_t>> counters_;  // By the names of the nodes that answered.
  std::map<std::string, HostAverage> hosts_;
  Instant time_;
  Instant busy_time_;  // Of the last sample in which any host had bytes left.
};

// Sets Host::receive_rate for each candidate's host. Returns the rate of a typical host, which those without a rate
// get. Returns nullopt, and changes nothing, if too few hosts are measured.
std::optional<double> set_receive_rates(Placement& placement, const ReceiveRates& rates);

}  // namespace fhv
