#pragma once

// The fleet's I/O over a short period, by volume.

#include "protocol/io_sample_messages.h"
#include "rpc/transport.h"

namespace fhv {

struct IoRates {
  double requests_per_second = 0;
  double bytes_per_second = 0;
  LatencyHistogram latency;
};

// Sums the shards of a volume, and its successive owners.
struct VolumeActivity {
  std::string name;
  std::string tenant;
  std::vector<std::string> node_names;  // The one with the highest mean latency first.
  IoRates reads;
  IoRates writes;
  std::uint64_t running_count = 0;
};

struct FleetActivity {
  std::vector<VolumeActivity> volumes;     // Sorted by name.
  std::vector<std::string> missing_nodes;  // Unreachable, or of a version that does not measure.
};

// Takes `duration`. Fails if no node answers.
Task<Result<FleetActivity>> sample_fleet_io(Transport& transport, Duration duration);

}  // namespace fhv
