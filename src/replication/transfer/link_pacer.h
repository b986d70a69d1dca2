#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>
#include <map>

#include "io/task.h"
#include "protocol/peer_messages.h"
#include "replication/transfer/rate_estimator.h"

namespace fhv {

// Releases bulk fragments onto one direction of a node's link, so that they wait here and not in the network's queue.
// Foreground traffic is charged first. Flows share the rest by weight (self-clocked fair queueing).
class LinkPacer {
 public:
  // `get_foreground_bytes` returns a running total of the other traffic in this direction. `on_burst`, if given, gets
  // the time for which a foreground burst stops all releases.
  explicit LinkPacer(std::function<std::uint64_t()> get_foreground_bytes,
                     std::function<void(Duration)> on_burst = nullptr)
      : get_foreground_bytes_(std::move(get_foreground_bytes)), on_burst_(std::move(on_burst)) {}

  // Yields when `byte_count` bytes of `flow` may be put on the link.
  Task<> acquire(TransferFlow flow, std::size_t byte_count);
  // Lets other flows overtake this one for `duration`.
  void hold_flow(std::uint64_t flow_id, Duration duration);
  // Charges the foreground traffic so far. Releases do this themselves.
  void charge_foreground();
  void add_delivery(const Delivery& delivery) { estimator_.add_delivery(get_time(), delivery); }
  const RateEstimator& get_estimator();
  // The time that the active flows need for their remaining bytes.
  Duration get_backlog();
  // The part of the demand of all flows that belongs to `flow`, from 0 to 1.
  double get_share(const TransferFlow& flow);

 private:
  struct FlowState {
    std::uint64_t remaining_bytes = 0;
    double demand = 0;
    double finish_tag = 0;
    Instant last_use;
    Instant hold_end;
    int waiter_count = 0;
  };
  struct Request : boost::intrusive::set_base_hook<Waiter::AutoUnlink> {
    double finish_tag = 0;
    std::size_t byte_count = 0;
    const FlowState* flow = nullptr;
    Signal released;
    bool operator<(const Request& other) const { return finish_tag < other.finish_tag; }
  };

  void refresh_flows();
  // `relative_demand` is 1 for the flow with the highest demand.
  static double get_weight(const TransferFlow& flow, double relative_demand);
  Duration get_cost(std::size_t byte_count) const;
  Task<> run_dispatcher();

  std::function<std::uint64_t()> get_foreground_bytes_;
  std::function<void(Duration)> on_burst_;
  RateEstimator estimator_;
  std::map<std::uint64_t, FlowState> flows_;
  Instant next_refresh_;
  std::uint64_t backlog_bytes_ = 0;
  double total_demand_ = 0;
  double largest_demand_ = 0;
  double virtual_time_ = 0;
  boost::intrusive::multiset<Request, boost::intrusive::constant_time_size<false>> requests_;
  Instant next_release_;
  Instant idle_start_;  // When the last released fragment's time ended.
  Instant last_charge_;
  std::uint64_t charged_foreground_bytes_ = 0;
  Duration yield_budget_{};
  double foreground_share_ = 0;  // Of the link's time, averaged over seconds.
  Signal request_added_;
  TaskScope scope_;
};

}  // namespace fhv
