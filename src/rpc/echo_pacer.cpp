#include "rpc/echo_pacer.h"

#include "io/timeouts.h"

namespace fhv {
namespace {

constexpr int kRequestsPerRoundTrip = 3;
constexpr int kExpiryFactor = 2;  // Of the round trip.

}  // namespace

bool EchoPacer::admit_request(const std::string& address, const Future<Done>& answer) {
  const auto entry = slow_paths_.find(address);
  if (entry == slow_paths_.end()) return true;
  SlowPath& path = entry->second;
  if (get_time() >= path.expiry_time) {
    slow_paths_.erase(entry);
  } else if (get_time() >= path.next_request_time) {
    path.next_request_time = get_time() + path.round_trip / kRequestsPerRoundTrip;
  } else {
    path.withheld_answers.push_back(answer);
    return false;
  }
  return true;
}

void EchoPacer::record_reply(const std::string& address, Duration round_trip, bool is_timely) {
  if (const auto entry = slow_paths_.find(address); entry != slow_paths_.end()) {
    for (const Future<Done>& answer : std::exchange(entry->second.withheld_answers, {})) {
      if (is_timely) answer.set_value({});
    }
  }
  // Up to this round trip, the density of the requests is what prevents a false verdict on a lossy path.
  if (round_trip <= kSilentPeerTimeout) {
    slow_paths_.erase(address);
  } else {
    SlowPath& path = slow_paths_[address];
    path.round_trip = round_trip;
    path.expiry_time = get_time() + kExpiryFactor * round_trip;
  }
}

}  // namespace fhv
