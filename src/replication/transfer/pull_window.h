#pragma once

#include "base/bytes.h"
#include "io/scheduler.h"

namespace fhv {

// What a host's tenants receive, compared with its transfers.
enum class TenantLoad : std::uint8_t {
  light,     // Almost nothing.
  busy,      // A late reply may mean that they wait for a CPU too.
  starving,  // They leave transfers too little of the link, so the window grows despite the queue.
};

// One node's part of the bytes that its host may have requested and not yet received. It holds the queue in front of
// the host's link at a short target, so bulk data waits in the sources' memory and not in a switch. Performs no I/O.
class PullWindow {
 public:
  // Delays::queue_delay must be measured anew once both get_probe_interval and so many requested bytes have passed.
  static constexpr std::size_t kProbeIntervalBytes = 8 * kKiB;

  struct Request {
    std::size_t byte_count = 0;
    std::uint64_t prior_received_bytes = 0;
  };
  struct Delays {
    Duration latency;      // From the request to its reply.
    Duration reply_delay;  // The part of that beyond an idle round trip.
    Duration queue_delay;  // The part of that in the network's queues towards this host.
  };

  // The size of the next request, or 0 if the window is full. For that request, the host's window is at least
  // `reserved_bytes`: tenants who fill a source's link cause a queue that closes it otherwise. This node's part of
  // those is at most `max_reserved_part`.
  std::size_t get_request_size(std::size_t reserved_bytes = 0, std::size_t max_reserved_part = SIZE_MAX) const;
  Request start_request(std::size_t byte_count);
  // Returns the bytes of a request to the window, whether or not its reply has arrived.
  void release_request(const Request& request) { outstanding_bytes_ -= request.byte_count; }
  // Precedes release_request.
  void record_reply(const Request& request, const Delays& delays);

  struct Probe {
    Duration queue_delay;      // As in Delays.
    Duration outbound_delay;   // The same for the other direction.
    Duration base_round_trip;  // The least of all sources.
  };
  // Reports the result of a probe, or nullopt while probes get no replies.
  void record_probe(std::optional<Probe> probe);
  Duration get_probe_interval() const;

  // `share` is this node's part of the host's rate, and `sibling_rate` what the host's other nodes receive.
  void set_share(double share, std::uint64_t sibling_rate, TenantLoad tenant_load);
  // Forgets the rate, which may change while the link is idle.
  void restart();

  // The values of Delays::queue_delay and Delays::reply_delay above which the window shrinks. The second is
  // a minimum.
  Duration get_queue_target() const;
  Duration get_reply_target() const;
  std::uint64_t get_rate() const { return static_cast<std::uint64_t>(rate_); }  // Bytes per second.
  std::uint64_t get_host_rate() const { return static_cast<std::uint64_t>(rate_ + sibling_rate_); }

 private:
  static constexpr double kInitialRate = 200e3;
  static constexpr double kInitialWindowBytes = 4 * kKiB;
  static constexpr double kMaximumAcceleration = 1;

  double get_fragment_size() const;
  Duration limit_outlier(Duration queue_delay) const;
  double scale_to_rate(double bytes, double exponent) const;

  double window_bytes_ = kInitialWindowBytes;
  double acceleration_ = kMaximumAcceleration;  // Growth per round trip.
  double starvation_floor_bytes_ = 0;
  std::optional<double> slack_seconds_;  // Added to the reply target. Absent without probes.
  double outbound_seconds_ = 0;          // A moving average.
  double allowance_seconds_ = 0;         // The part of that which both targets include.
  TenantLoad tenant_load_ = TenantLoad::light;
  double share_ = 1;
  double rate_ = kInitialRate;
  double sibling_rate_ = 0;
  std::size_t outstanding_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace fhv
