#pragma once

#include <deque>
#include <functional>

#include "orchestrator/node_monitor.h"
#include "orchestrator/plan.h"
#include "orchestrator/start_interval.h"

namespace fhv {

// Decides when the actions that take roles from a machine start (journal/decisions/drain-start-rate.md).
//
// A role change costs several connections and dozens of messages, whatever the volume's size. The pull window paces
// only the data, so the changes with little data are paced here, by the queueing delay that they add to probes of their
// nodes. That delay is proportional to the time that a message takes of the scarcest link or CPU, and rises with its
// load.
class RoleChangePacer {
 public:
  // The control traffic of a role change is a few percent of this.
  static constexpr std::uint64_t kLargeMoveBytes = kMiB;

  struct RoleChange {
    PlannedAction action;
    NodeEntry leaving_node;
    bool is_leaving_node_responsive = false;
    std::uint64_t moved_bytes = 0;
  };
  // Sends the action, and yields at its reply.
  using RunFunction = std::function<Task<>(PlannedAction)>;

  // `transport` and `monitor` must outlive the pacer.
  RoleChangePacer(Transport& transport, const NodeMonitor& monitor, RunFunction run_action)
      : transport_(transport), monitor_(monitor), run_action_(std::move(run_action)) {}

  // Discards the changes that have not started, so that none follows an outdated plan. Each machine's start in order.
  void replace_changes(std::vector<RoleChange> changes);
  // Each kLargeMoveBytes that transfers have received since the last call let one more change start without a delay.
  void count_transfers(const NodeTable& nodes);

 private:
  struct Machine {
    std::deque<RoleChange> queue;
    std::size_t peak_queue_size = 0;   // Since the machine was last idle.
    std::set<std::string> node_names;  // Likewise.
    int running_count = 0;
    Instant last_start_time = Instant::min();
    Instant spacing_time = Instant::min();  // The earliest time of the next start, at any queueing delay.
    StartInterval interval;
    Instant creation_time = get_time();
    Instant next_baseline_time = Instant::min();
    Signal changed;
    TaskScope sampler;
    TaskScope starter;

    bool is_idle() const { return queue.empty() && running_count == 0; }
  };

  bool is_paced(const RoleChange& change) const;
  Instant get_start_time(const Machine& machine) const;
  Task<> start_changes(Machine& machine);
  Task<> run_change(Machine& machine, PlannedAction action);
  Task<> measure_baseline(Machine& machine);
  Task<std::optional<Duration>> measure_round_trip(const RoleChange& change);
  Task<> sample_round_trips(Machine& machine);

  Transport& transport_;
  const NodeMonitor& monitor_;
  RunFunction run_action_;
  std::map<std::string, std::uint64_t> received_bytes_;  // By node name, at the last count_transfers.
  std::uint64_t credit_bytes_ = 0;
  std::map<std::string, Machine> machines_;
  TaskScope running_changes_;
};

}  // namespace fhv
