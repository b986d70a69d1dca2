#include "rpc/congestion_gate.h"

#include <algorithm>

#include "base/log.h"
#include "base/metrics.h"
#include "io/timeouts.h"

namespace fhv {
namespace {

constexpr Duration kMinCheckInterval = 1s;
// The interval is this part of the congestion's duration.
constexpr int kCheckIntervalDivisor = 4;
// Two requests in a row may be lost, or the round trip may double, before a host no longer counts as congested.
constexpr int kExpiryFactor = 3;

static_assert(2 * CongestionGate::kMaxRoundTrip < kAuthenticationTimeout);
static_assert(CongestionGate::kMaxCheckInterval < kClientKeepAliveIdleTime,
              "a client must renew its leases on a rebooted host no later than its keepalive would make it");

// The nodes of a host share its queues.
std::string_view get_host(std::string_view address) { return address.substr(0, address.rfind(':')); }

Duration compute_check_interval(Instant start_time) {
  return std::clamp((get_time() - start_time) / kCheckIntervalDivisor, kMinCheckInterval,
                    CongestionGate::kMaxCheckInterval);
}

}  // namespace

Task<> CongestionGate::wait_for_path(std::string address) {
  while (true) {
    const auto entry = congested_hosts_.find(get_host(address));
    if (entry == congested_hosts_.end() || !entry->second.is_closed) co_return;
    Congestion& congestion = entry->second;
    if (get_time() >= congestion.expiry_time) {
      congested_hosts_.erase(entry);
      co_return congestion_ended_.notify_all();
    }
    if (get_time() >= congestion.next_check_time) {
      congestion.next_check_time = get_time() + draw_jitter(compute_check_interval(congestion.start_time));
      send_echo_request_(address);
    }
    co_await congestion_ended_.wait_until(std::min(congestion.next_check_time, congestion.expiry_time));
  }
}

Task<> CongestionGate::watch_attempt(std::string address) {
  co_await sleep_for(kSlowAttemptTime);
  send_echo_request_(address);
}

bool CongestionGate::is_congested(const std::string& address) const {
  const auto entry = congested_hosts_.find(get_host(address));
  return entry != congested_hosts_.end() && get_time() < entry->second.expiry_time;
}

void CongestionGate::record_success(const std::string& address) {
  const auto entry = congested_hosts_.find(get_host(address));
  if (entry == congested_hosts_.end()) return;
  congested_hosts_.erase(entry);
  congestion_ended_.notify_all();
}

void CongestionGate::record_round_trip(const std::string& address, Duration round_trip) {
  if (round_trip <= kMaxRoundTrip) return record_success(address);
  const std::string_view host = get_host(address);
  auto entry = congested_hosts_.find(host);
  if (entry == congested_hosts_.end() || get_time() >= entry->second.expiry_time) {
    if (round_trip <= kClosingRoundTrip) return;
    entry = congested_hosts_.insert_or_assign(std::string(host), Congestion{.start_time = get_time()}).first;
  }
  Congestion& congestion = entry->second;
  congestion.expiry_time = get_time() + kExpiryFactor * (round_trip + compute_check_interval(congestion.start_time));
  if (congestion.is_closed || round_trip <= kClosingRoundTrip || get_time() < congestion.start_time + kMinDuration)
    return;
  congestion.is_closed = true;
  // The reply can be the last of a queue that is empty now.
  congestion.next_check_time = get_time();
  ++get_metric(MetricType::counter, "fhv_rpc_congestions_total",
               "Times that a host's round trip became too long for new connections");
  log_message(LogLevel::info, "postponing connections to {}, whose round trip is {} ms", host, round_trip / 1ms);
}

}  // namespace fhv
