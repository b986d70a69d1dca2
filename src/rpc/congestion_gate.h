#pragma once

#include <functional>
#include <map>

#include "io/future.h"

namespace fhv {

// Postpones the new connection attempts to a host while its packets take seconds and no handshake finishes. Each
// attempt would add a dozen packets to that queue, and those of all peers would keep it full for good
// (journal/decisions/saturated-hosts.md). One echo request at growing intervals replaces them.
//
// Only late replies close the gate, so it does not affect a host that is dead, partitioned or frozen, or that UDP does
// not reach. They must span kMinDuration: a busy host has stalls of seconds, between which attempts succeed.
class CongestionGate {
 public:
  // A server of 0.5 allows 5 s for the two round trips that follow TCP's.
  static constexpr Duration kMaxRoundTrip = 2s;
  // No call waits longer for TCP's handshake, so the gate closes only on calls that would fail anyway.
  static constexpr Duration kClosingRoundTrip = 4s;
  static constexpr Duration kSlowAttemptTime = 3s;
  static constexpr Duration kMinDuration = 10s;
  static constexpr Duration kMaxCheckInterval = 20s;

  // `send_echo_request(address)` must lead to record_round_trip if a reply arrives.
  explicit CongestionGate(std::function<void(const std::string&)> send_echo_request)
      : send_echo_request_(std::move(send_echo_request)) {}

  // Yields at once unless the host of `address` is congested.
  Task<> wait_for_path(std::string address);
  // For the duration of an attempt that follows a timeout. Sends one echo request after kSlowAttemptTime.
  Task<> watch_attempt(std::string address);
  // True while the latest echo replies from the host of `address` were later than kClosingRoundTrip.
  bool is_congested(const std::string& address) const;
  // `round_trip` excludes the delays of both processes.
  void record_round_trip(const std::string& address, Duration round_trip);
  // For a completed handshake, and ends the host's congestion.
  void record_success(const std::string& address);

 private:
  struct Congestion {
    Instant start_time;
    Instant expiry_time;  // Without a further reply.
    Instant next_check_time;
    bool is_closed = false;
  };

  std::function<void(const std::string&)> send_echo_request_;
  std::map<std::string, Congestion, std::less<>> congested_hosts_;
  Signal congestion_ended_;
};

}  // namespace fhv
