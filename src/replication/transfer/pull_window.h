#pragma once

#include "io/scheduler.h"
#include "protocol/peer_messages.h"

namespace fhv {

// One node's part of the bytes that its host may have requested and not yet received. It grows while replies meet no
// queue and shrinks otherwise, so bulk data waits in the sources' memory and not in a switch. Performs no I/O.
class PullWindow {
 public:
  struct Request {
    std::size_t byte_count = 0;
    std::uint64_t prior_received_bytes = 0;
  };

  // The size of the next request, or 0 if the window is full.
  std::size_t get_request_size() const;
  Request start_request(std::size_t byte_count);
  // Returns the bytes of a request to the window, whether or not its reply has arrived.
  void release_request(const Request& request) { outstanding_bytes_ -= request.byte_count; }
  // Precedes release_request. `delay` is the part of `latency` that exceeds its source's least. Returns true if the
  // reply was on time.
  bool record_reply(const Request& request, Duration latency, Duration delay);

  // Divides the host's window anew. `share` is this node's part of it, and `siblings` the sum of the host's other
  // nodes. If `is_starved`, tenants leave transfers too little of the link, and the window grows despite the queue.
  void set_share(double share, const WindowState& siblings, bool is_starved);
  // Forgets the rate, which may change while the link is idle.
  void restart();

  std::uint64_t get_window_bytes() const { return static_cast<std::uint64_t>(window_bytes_); }
  std::uint64_t get_rate() const { return static_cast<std::uint64_t>(rate_); }  // Bytes per second.

 private:
  static constexpr double kInitialRate = 200e3;
  static constexpr double kMinimumWindowBytes = 4 * kKiB;

  double get_fragment_size() const;

  double window_bytes_ = kMinimumWindowBytes;
  double starvation_floor_bytes_ = 0;
  double share_ = 1;
  double assigned_bytes_ = 0;  // By the last division.
  double rate_ = kInitialRate;
  double sibling_rate_ = 0;
  std::size_t outstanding_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
  std::uint64_t late_count_ = 0;  // Consecutive replies.
};

}  // namespace fhv
