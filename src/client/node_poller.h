#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/poll_messages.h"
#include "rpc/transport.h"

namespace fhv {

// Sends the polls of all of a client's volumes in batches per node, so that their rate does not grow with the number of
// stalled volumes, and falls under overload: a node gets no call while one is overdue, and a pause follows each failed
// or slow call.
class NodePoller {
 public:
  explicit NodePoller(Transport& transport) : transport_(transport) {}

  // A time about `interval` from now that is the same for all callers, so that their repeated polls share a batch.
  Instant align_deadline(const std::string& node_name, Duration interval);
  // Sets poll.wait_ms to last until `deadline`. Fails with `not_found` if the node has no record, or as the call does.
  Future<Result<VolumeStatus>> start_poll(const std::string& node_name, VolumePoll poll, Instant deadline);
  // True if the node's latest call has failed, or one is overdue by more than the recent congestion explains.
  bool is_unresponsive(const std::string& node_name) const;
  // The delay of the node's latest reply, if that is recent.
  Duration get_latency(const std::string& node_name) const;
  // The longest recent delay of a reply from any node.
  Duration get_peak_latency() const { return get_time() < peak_latency_expiry_ ? peak_latency_ : Duration(); }
  // Limits the concurrent searches for a relay to one owner. The slot is held until the result is destroyed.
  Task<std::shared_ptr<void>> acquire_relay_slot(std::string owner_name);

 private:
  struct QueuedPoll {
    VolumePoll poll;
    Instant deadline;
    Future<Result<VolumeStatus>> result;
  };
  struct NodeState {
    std::deque<QueuedPoll> queue;
    std::multiset<Instant> call_deadlines;  // When the replies to the calls in progress are due.
    Instant next_call_time;
    Duration latency{};
    Duration failure_backoff{};  // Not 0 if the latest call has failed.
    Signal changed;
  };
  struct RelaySlots {
    std::size_t used_count = 0;
    Signal released;
  };

  Task<> run_calls(std::string node_name);
  Task<> run_call(std::string node_name, NodeState& node, std::vector<QueuedPoll> batch);
  void record_latency(NodeState& node, Duration latency);

  Transport& transport_;
  std::optional<std::uint64_t> phase_seed_;
  Duration peak_latency_{};  // Of any node, until peak_latency_expiry_.
  Instant peak_latency_expiry_;
  std::map<std::string, NodeState> nodes_;  // Those that were polled recently.
  std::map<std::string, RelaySlots> relay_slots_;
  TaskScope scope_;
};

}  // namespace fhv
