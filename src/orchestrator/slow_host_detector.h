#pragma once

#include "orchestrator/host_sample.h"
#include "orchestrator/node_monitor.h"

namespace fhv {

// Marks the nodes that are much slower than their peers, and clears the mark once they have been healthy for a period
// that doubles with each relapse. The mark is NodeIntent::slowness, on which the nodes and the planners act.
//
// The statuses that the monitor polls anyway select the suspects, so a healthy fleet costs no further message. A
// suspect and a few random peers then get the same active measurements. All state here is a cache: any number of
// detectors may run, and a restart only prolongs a mark.
class SlowHostDetector {
 public:
  // `transport` and `monitor` must outlive the detector.
  SlowHostDetector(Transport& transport, const NodeMonitor& monitor);

 private:
  struct MonitoredHost {
    std::vector<std::string> node_names;  // Those that can be sampled.
    Duration request_latency{};           // The highest that the statuses show.
    Duration latency{};                   // The same, with the sum of what its partners report. It ranks the suspects.
    bool has_mark = false;
    bool is_responsive = true;
  };
  // A measurement of random peers, which concurrent examinations share.
  template <typename T>
  struct Reference {
    Future<T> result = Future<T>::make_ready({});
    Instant start_time = Instant::min();

    bool is_older_than(Duration age) const { return result.is_ready() && get_time() > start_time + age; }
  };
  // The consecutive examinations that have found a node slow, but not enough to mark it at once.
  struct Streak {
    Instant start_time = get_time();
    Instant end_time = get_time();
  };
  using Findings = std::optional<std::vector<SlowNode>>;  // Absent if a measurement has failed.

  Task<> run_passes();
  void update_hosts();
  std::vector<std::string> get_node_names(const std::string& host_name) const;
  Slowness get_slowness(const std::string& node_name) const;
  bool has_recent_mass_outage() const;
  bool may_mark_host(const std::string& host_name) const;

  Task<> examine_host(std::string host_name);
  Task<Findings> run_round(std::string host_name, bool expects_fault);
  // Removes from `slow_nodes` those that are as fast as peers under the load that `host` has added to its sample.
  Task<> excuse_added_load(std::string host_name, const HostSample& host, std::vector<SlowNode>& slow_nodes);
  Task<Findings> check_link_rate(const HostSample& host, Duration max_reference_age);
  // Returns true once the streak of `node` is long enough for a mark.
  bool extend_streak(const SlowNode& node);
  Task<> mark_nodes(std::string host_name, std::vector<SlowNode> nodes);
  Task<> clear_expired_marks(std::string host_name, const Findings& findings);

  // Returns just after the start of the peers' samples, which concurrent examinations then share.
  Task<> await_new_peer_samples();
  Future<std::vector<HostSample>> fetch_peer_samples(Duration max_age);
  Task<std::vector<HostSample>> sample_peers(std::size_t peer_count, SampleLoad load);
  Task<double> measure_peer_link_rate();

  Transport& transport_;
  const NodeMonitor& monitor_;
  std::map<std::string, MonitoredHost> hosts_;
  Duration median_latency_{};                              // Of their request_latency.
  std::map<std::string, Instant> next_examination_times_;  // By host. Instant::max() during an examination.
  std::map<std::string, Instant> mark_times_;              // By host, while the statuses may not show the mark yet.
  std::map<std::string, Instant> recovery_times_;          // By marked node: since then, it has been healthy.
  std::map<std::string, Streak> streaks_;                  // By node.
  Reference<std::vector<HostSample>> peer_samples_;
  std::map<std::string, Reference<std::vector<HostSample>>> loaded_peer_samples_;  // By marked host.
  Reference<double> peer_link_rate_;
  TaskScope tasks_;
};

}  // namespace fhv
