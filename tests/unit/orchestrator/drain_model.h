#pragma once

// A fluid model of a rack's drain, which drives the production planners (journal/decisions/drain-tail.md). A drain of
// 100 hosts takes about a second.

#include <cstddef>
#include <cstdint>

namespace fhv {

struct DrainModelOptions {
  std::uint64_t seed = 1;
  std::size_t host_count = 100;  // A multiple of `rack_count`. Rack r0 is drained.
  std::size_t rack_count = 20;
  std::size_t nodes_per_host = 6;
  std::size_t copy_count = 4700;
  double mean_copy_bytes = 6.5e6;  // The sizes are log-normal.
  double max_copy_bytes = 130e6;
  double link_rate = 7.2e6;    // Bytes per second, each way.
  double rate_spread = 0.15;   // Each host's mean rate is within this share of `link_rate`.
  double rate_noise = 0.15;    // The deviation of a host's rate over time, as a share of its mean.
  double sender_bound = 1.15;  // No host holds more than this multiple of the mean share of the staying copies.
  double sender_factor = 1;    // Of each host's sending rate. A high value leaves the receivers as the only limit.
  std::size_t slow_host_count = 0;
  double slow_host_factor = 1.0 / 3;
  double slow_start_seconds = 0;
  bool slows_sending = true;
  std::size_t running_moves_per_node = 2;  // The largest ones.
  bool has_redirects = true;
};

struct DrainModelResult {
  double seconds = 0;
  double limit_seconds = 0;    // In which the receiving links can carry all bytes.
  double tail_share = 0;       // Of `seconds`, after 90% of the hosts have finished.
  double discarded_share = 0;  // Of all bytes.
  std::size_t redirect_count = 0;
  std::size_t max_volume_redirect_count = 0;
  // The mean distance of the estimated end from the real one over the drain's second half, as a share of `seconds`.
  double estimate_error = 0;
};

DrainModelResult run_drain_model(const DrainModelOptions& options);

}  // namespace fhv
