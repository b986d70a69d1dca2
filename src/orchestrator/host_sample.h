#pragma once

// Active measurements of one host, and the rules that compare it with its peers (journal/decisions/slow-hosts.md).

#include <span>

#include "protocol/health_messages.h"
#include "protocol/status.h"
#include "rpc/transport.h"

namespace fhv {

struct NodeSample {
  std::string name;
  HealthSample health;
  bool has_cpu_mark = false;  // It then counts as slow until it has free CPU time.
};

struct EchoSample {
  double loss_share = 0;
  double round_trip_seconds = 0;  // The mean, by the kernels' timestamps.
};

struct HostSample {
  std::vector<NodeSample> nodes;   // Never empty.
  std::optional<EchoSample> echo;  // Absent if no echo request was answered, as where UDP is blocked.

  // Bytes per second, in the busier direction.
  double get_traffic_rate() const;
  // The mean over the nodes.
  SampleLoad get_added_load() const;
  // 0 without an echo.
  double get_round_trip_seconds() const { return echo.value_or(EchoSample()).round_trip_seconds; }
};

// Of SlowNode::is_gross.
inline constexpr int kGrossSlownessFactor = 10;

struct SlowNode {
  std::string name;
  SlowCause cause = SlowCause::none;
  std::string evidence;      // For the log.
  bool is_gross = false;     // So far from the peers that no contention for the host explains it.
  double delay_seconds = 0;  // What this cause can add to one request, by the measurement itself.
  bool is_marginal = false;  // It cannot by itself have doubled the latency of the host's requests.
};

// Takes about a second. `node_names` are on one host, and not empty. Yields nullopt if one of them does not
// answer, since the host's load is then unknown. Each node without a mark adds `load`.
Task<std::optional<HostSample>> sample_host(Transport& transport, std::vector<std::string> node_names,
                                            SampleLoad load = {});
// Yields the bytes per second at which the node's link carries a burst, besides its other traffic. The burst occupies
// the link for about 10 ms. Yields nullopt if the node refuses connections.
Task<std::optional<double>> measure_burst_rate(Transport& transport, std::string node_name);

// The nodes of `host` that are slow by their CPU, their disk or packet loss, unless their own load explains that.
// A node with several causes has the one with the longest delay. Without `peers`, these rules compare the host with an
// ideal one.
std::vector<SlowNode> find_slow_nodes(const HostSample& host, std::span<const HostSample> peers);
// False if a node waits for a CPU often enough to distort the measurements of a disk or a link.
bool has_free_cpu(const HostSample& host);
// True if packets queue on the host's link. Only the link's rate shows whether it is slow or busy.
bool has_link_queue(const HostSample& host, std::span<const HostSample> peers);
// The upper one of an even number, and 0 of none.
double compute_median(std::vector<double> values);

}  // namespace fhv
