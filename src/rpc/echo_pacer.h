#pragma once

#include <map>
#include <vector>

#include "io/future.h"

namespace fhv {

// Spaces the echo requests to an address whose replies take seconds. A check sends up to 20 a second, and those of all
// checks would fill half of the queue that delays them (journal/decisions/slow-handshakes.md). Only a late reply starts
// the pacing, so it does not affect the verdict on a dead host.
class EchoPacer {
 public:
  // Returns false if the request must not be sent. The next timely reply from `address` then completes `answer`.
  bool admit_request(const std::string& address, const Future<Done>& answer);
  // `is_timely` is false for a reply that is too old to complete its own request.
  void record_reply(const std::string& address, Duration round_trip, bool is_timely);

 private:
  struct SlowPath {
    Duration round_trip{};
    Instant expiry_time;  // Without a further reply.
    Instant next_request_time = Instant::min();
    std::vector<Future<Done>> withheld_answers;  // Since the last reply.
  };

  std::map<std::string, SlowPath> slow_paths_;
};

}  // namespace fhv
