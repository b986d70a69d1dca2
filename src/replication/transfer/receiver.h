#pragma once

#include "replication/transfer/fetcher.h"
#include "rpc/transport_thread.h"

namespace fhv {

// Fetches the payloads of one node, on threads of low priority. Each thread is a **lane** with its own connections and
// its own part of the node's pull window. A node uses one lane until that is nearly saturated, since a busy thread
// needs fewer wake-ups. Every method is for the event loop, which gets one notification per payload.
class Receiver {
 public:
  explicit Receiver(Transport& transport);
  ~Receiver();

  // See Fetcher::fetch_payload. Only FetchOrder::is_abandoned stops it.
  Future<Result<FetchedPayload>> start_fetch(const std::shared_ptr<FetchOrder>& order);
  // The latency of a source's fragments at the end of its last fetch, or a typical one.
  Duration get_latency(const std::string& source_name) const;

  // As in PullWindow, for the whole node.
  void set_share(double share, std::uint64_t sibling_rate, TenantLoad tenant_load);
  void restart();
  std::uint64_t get_rate() const;
  std::uint64_t get_host_rate() const { return get_rate() + sibling_rate_; }

 private:
  class Lane;
  struct Latencies {
    std::map<std::string, Duration> by_source;
    Duration typical{};
  };

  Lane* choose_lane();
  void adjust_lane_count();
  void divide_share();

  Transport& transport_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  std::size_t active_count_ = 1;  // Only the first lanes get new payloads.
  Instant load_time_;             // Of the last adjustment.
  double share_ = 1;
  std::uint64_t sibling_rate_ = 0;
  TenantLoad tenant_load_ = TenantLoad::light;
  std::shared_ptr<Latencies> latencies_ = std::make_shared<Latencies>();
};

}  // namespace fhv
