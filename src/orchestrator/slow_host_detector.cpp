#include "orchestrator/slow_host_detector.h"

#include <ranges>
#include <set>

#include "base/log.h"
#include "protocol/admin_messages.h"
#include "protocol/slow_mark.h"

namespace fhv {
namespace {

constexpr Duration kPassInterval = 500ms;
// Further suspects wait. In an overloaded fleet every host is one, and the samples must not add to that load.
constexpr std::size_t kMinExaminationCount = 4, kMaxExaminationCount = 16, kHostsPerExamination = 16;
constexpr Duration kExaminationPause = 1s, kMarkedExaminationPause = 3s;
// A congested link can fail the monitor's probes, so a node is still sampled for this long afterwards.
constexpr Duration kMaxSilence = 10s;

// A node is marked after this many slow rounds, or after two that span kMinSlowDuration. One stall spans only one.
constexpr int kSlowRoundCount = 4;
constexpr Duration kMinSlowDuration = 4s;
constexpr int kMaxOtherRoundCount = 2;
// A mark leaves the host's volumes with one complete copy for a while, and contention for a host mostly passes within
// seconds. So a finding that is not gross must last, unless it explains that the host's requests take
// kHarmfulLatency. They also do on the partners of a slow host, and on a host that is slow for another cause.
constexpr Duration kHarmfulLatency = 50ms;
constexpr Duration kMinStreakDuration = 1min, kMaxStreakGap = 20s, kStreakExaminationPause = 5s;
// The failovers and returns of several hosts load the others unevenly.
constexpr Duration kMassOutageHoldTime = 1min;

constexpr std::size_t kPeerCount = 6, kMinPeerCount = 2, kLinkPeerCount = 3, kLoadedPeerCount = 3;
constexpr Duration kMaxPeerSampleAge = 1500ms;  // From the start of the sample.
// Between the starts of the samples that confirm a finding. Storage that hosts share slows them down together.
constexpr Duration kMaxSampleOffset = 50ms;
// An added load delays the peers' tenants. This is below get_healthy_period, so that one sample ends no mark.
constexpr Duration kMaxLoadedPeerSampleAge = 10s;
// Bursts delay the peers' tenants, so their link rate is measured again only before a verdict, or after a long time.
constexpr Duration kMaxLinkRateAgeForMark = 5s, kMaxLinkRateAge = 1min;

constexpr std::size_t kHostsPerMarkedHost = 33;
constexpr Duration kMarkVisibilityDelay = 15s;
constexpr CallOptions kMarkCall{.timeout = 10s};

bool is_cpu_shortage(const SlowNode& node) { return node.cause == SlowCause::cpu; }

bool explains_harm(const SlowNode& node, Duration request_latency, Duration median_latency) {
  // In a busy or distant fleet, the requests of healthy hosts take kHarmfulLatency too.
  if (node.is_marginal && request_latency < kSlownessFactor * median_latency) return false;
  // The measurement of a link is a rate, and its tenants' queue can have any length.
  const std::chrono::duration<double> max_latency(kGrossSlownessFactor * node.delay_seconds);
  return request_latency >= kHarmfulLatency && (node.cause == SlowCause::link || request_latency <= max_latency);
}

bool can_sample_node(const NodeHealth& health) {
  return health.last_status->recent_latency_us && !health.has_crashed && !has_hung_disk(*health.last_status) &&
         get_time() < health.unresponsive_since.value_or(get_time()) + kMaxSilence;
}

}  // namespace

SlowHostDetector::SlowHostDetector(Transport& transport, const NodeMonitor& monitor)
    : transport_(transport), monitor_(monitor) {
  tasks_.spawn(run_passes());
}

Task<> SlowHostDetector::run_passes() {
  while (true) {
    co_await sleep_for(kPassInterval);
    update_hosts();
    std::erase_if(next_examination_times_, [](const auto& entry) { return get_time() >= entry.second; });
    std::erase_if(mark_times_, [](const auto& entry) { return get_time() >= entry.second + kMarkVisibilityDelay; });
    std::erase_if(streaks_, [](const auto& entry) { return get_time() >= entry.second.end_time + kMaxStreakGap; });
    std::erase_if(loaded_peer_samples_,
                  [](const auto& entry) { return entry.second.is_older_than(kMaxLoadedPeerSampleAge); });
    const bool is_held = has_recent_mass_outage();
    std::vector<std::pair<Duration, std::string>> suspects;
    std::size_t examination_count = 0;
    for (const auto& [name, host] : hosts_) {
      if (const auto next = next_examination_times_.find(name); next != next_examination_times_.end()) {
        examination_count += next->second == Instant::max() && !host.has_mark ? 1 : 0;
      } else if (host.has_mark) {
        tasks_.spawn(examine_host(name));
      } else if (!is_held && host.latency >= kSuspectLatencyUs * 1us) {
        suspects.emplace_back(host.latency, name);
      }
    }
    // The partners of a slow host are suspects too, but only a part of their requests is slow.
    std::ranges::sort(suspects, std::greater());
    const std::size_t limit =
        std::clamp(hosts_.size() / kHostsPerExamination, kMinExaminationCount, kMaxExaminationCount);
    for (const auto& [latency, name] : suspects) {
      if (examination_count++ < limit && may_mark_host(name)) tasks_.spawn(examine_host(name));
    }
  }
}

void SlowHostDetector::update_hosts() {
  hosts_.clear();
  struct Reports {
    Duration sum{};
    Duration max{};
  };
  std::map<std::string_view, Reports> reported_latencies;  // By mirror, of the owners that name it.
  for (const NodeHealth& health : std::views::values(monitor_.get_nodes())) {
    if (const std::optional<NodeStatus>& status = health.last_status;
        status && !health.unresponsive_since && status->recent_latency_us >= kSuspectLatencyUs) {
      Reports& reports = reported_latencies[status->slowest_mirror_name];
      const Duration latency = *status->recent_latency_us * 1us;
      reports = {reports.sum + latency, std::max(reports.max, latency)};
    }
  }
  for (const NodeEntry& entry : transport_.list_nodes()) {
    const auto found = monitor_.get_nodes().find(entry.name);
    if (found == monitor_.get_nodes().end() || !found->second.last_status || !can_sample_node(found->second)) {
      recovery_times_.erase(entry.name);
      continue;
    }
    const NodeHealth& health = found->second;
    const NodeStatus& status = *health.last_status;
    MonitoredHost& host = hosts_[get_host_name(entry)];
    host.node_names.push_back(entry.name);
    const Reports& reports = reported_latencies[entry.name];
    host.request_latency = std::max<Duration>({host.request_latency, reports.max, health.probe_duration,
                                               *status.recent_latency_us * 1us, status.disk_stall_ms * 1ms});
    host.latency = std::max({host.latency, host.request_latency, reports.sum});
    host.has_mark |= is_slow(status.intent);
    host.is_responsive &= !health.unresponsive_since;
  }
  std::vector<double> latencies_us;
  latencies_us.reserve(hosts_.size());
  for (const MonitoredHost& host : std::views::values(hosts_))
    latencies_us.push_back(static_cast<double>(host.request_latency / 1us));
  median_latency_ = static_cast<std::int64_t>(compute_median(std::move(latencies_us))) * 1us;
}

std::vector<std::string> SlowHostDetector::get_node_names(const std::string& host_name) const {
  const auto host = hosts_.find(host_name);
  return host == hosts_.end() ? std::vector<std::string>() : host->second.node_names;
}

Slowness SlowHostDetector::get_slowness(const std::string& node_name) const {
  const auto node = monitor_.get_nodes().find(node_name);
  const bool is_known = node != monitor_.get_nodes().end() && node->second.last_status;
  return is_known ? node->second.last_status->intent.slowness : Slowness();
}

bool SlowHostDetector::has_recent_mass_outage() const {
  std::set<std::string> host_names;
  for (const NodeEntry& entry : transport_.list_nodes()) {
    const auto found = monitor_.get_nodes().find(entry.name);
    if (found != monitor_.get_nodes().end() && get_time() < found->second.transition_time + kMassOutageHoldTime)
      host_names.insert(get_host_name(entry));
  }
  return host_names.size() > 1 || monitor_.has_new_mass_outage();
}

// Each mark moves load to the other hosts, so a wrong verdict must not be able to spread. A host that an operator is
// draining loses its load anyway.
bool SlowHostDetector::may_mark_host(const std::string& host_name) const {
  const auto is_draining = [&](const std::string& node_name) {
    const auto node = monitor_.get_nodes().find(node_name);
    return node != monitor_.get_nodes().end() && node->second.last_status &&
           node->second.last_status->intent.is_draining;
  };
  const std::size_t marked_count = std::ranges::count_if(hosts_, [&](const auto& entry) {
    const auto& [name, host] = entry;
    return name != host_name && (host.has_mark || mark_times_.contains(name)) &&
           !std::ranges::all_of(host.node_names, is_draining);
  });
  return marked_count < std::max<std::size_t>(hosts_.size() / kHostsPerMarkedHost, 1);
}

Task<> SlowHostDetector::examine_host(std::string host_name) {
  next_examination_times_[host_name] = Instant::max();
  Duration pause = hosts_.at(host_name).has_mark ? kMarkedExaminationPause : kExaminationPause;
  struct Tally {
    int round_count = 0;
    int mild_round_count = 0;
    Duration duration{};
  };
  std::map<std::pair<std::string, SlowCause>, Tally> tallies;  // By node and cause, unless the node has that mark.
  std::vector<SlowNode> confirmed_nodes;
  for (int other_round_count = 0; confirmed_nodes.empty() && other_round_count < kMaxOtherRoundCount;) {
    if (!tallies.empty()) co_await await_new_peer_samples();
    const Instant start_time = get_time();
    const Findings findings = co_await run_round(host_name, !tallies.empty());
    bool is_slow_round = false;
    for (const SlowNode& node : findings.value_or(std::vector<SlowNode>())) {
      if (get_slowness(node.name).cause == node.cause) continue;
      is_slow_round = true;
      Tally& tally = tallies[{node.name, node.cause}];
      tally.duration += get_time() - start_time;
      const bool is_harmful =
          hosts_.contains(host_name) && explains_harm(node, hosts_.at(host_name).request_latency, median_latency_);
      tally.mild_round_count += node.is_gross || is_harmful ? 0 : 1;
      if (++tally.round_count >= (tally.duration >= kMinSlowDuration ? 2 : kSlowRoundCount))
        confirmed_nodes.push_back(node);
    }
    co_await clear_expired_marks(host_name, findings);
    if (tallies.empty()) break;
    other_round_count += is_slow_round ? 0 : 1;
  }
  for (const std::string& name : get_node_names(host_name)) {
    if (std::ranges::count(confirmed_nodes, name, &SlowNode::name) == 0) streaks_.erase(name);
  }
  const std::size_t postponed_count = std::erase_if(confirmed_nodes, [&](const SlowNode& node) {
    const Tally& tally = tallies.at({node.name, node.cause});
    return 3 * tally.mild_round_count > tally.round_count && !extend_streak(node);
  });
  if (postponed_count > 0) pause = kStreakExaminationPause;
  if (!confirmed_nodes.empty()) co_await mark_nodes(host_name, std::move(confirmed_nodes));
  next_examination_times_[host_name] = get_time() + pause;
}

bool SlowHostDetector::extend_streak(const SlowNode& node) {
  const auto [streak, is_new] = streaks_.try_emplace(node.name);
  if (is_new) log_message(LogLevel::info, "node {} will be marked if this lasts: {}", node.name, node.evidence);
  streak->second.end_time = get_time();
  return get_time() >= streak->second.start_time + kMinStreakDuration;
}

// Unless `expects_fault`, the peers are sampled only if the host's own sample is not faultless.
Task<SlowHostDetector::Findings> SlowHostDetector::run_round(std::string host_name, bool expects_fault) {
  const std::vector<std::string> node_names = get_node_names(host_name);
  if (node_names.empty()) co_return std::nullopt;
  std::optional<Future<std::vector<HostSample>>> peer_samples;
  if (expects_fault) peer_samples = fetch_peer_samples(kMaxPeerSampleAge);
  std::optional<HostSample> host = co_await sample_host(transport_, node_names);
  if (!host) co_return std::nullopt;
  for (NodeSample& node : host->nodes) node.has_cpu_mark = get_slowness(node.name).cause == SlowCause::cpu;
  // Without its tenants, a slow link has no queue.
  const bool has_link_mark = std::ranges::any_of(
      node_names, [&](const std::string& name) { return get_slowness(name).cause == SlowCause::link; });
  std::vector<HostSample> peers;
  if (!find_slow_nodes(*host, peers).empty() || has_link_queue(*host, peers)) {
    if (!peer_samples) peer_samples = fetch_peer_samples(kMaxPeerSampleAge);
    co_await peer_samples->wait_until(Instant::max());
    peers = peer_samples->get_value();
    std::erase_if(peers,
                  [&](const HostSample& peer) { return std::ranges::count(node_names, peer.nodes[0].name) > 0; });
    if (peers.size() < kMinPeerCount) co_return std::nullopt;
  }
  std::vector<SlowNode> slow_nodes = find_slow_nodes(*host, peers);
  co_await excuse_added_load(host_name, *host, slow_nodes);
  const auto outweighs_link = [&](const SlowNode& node) {
    return node.delay_seconds >= host->get_round_trip_seconds();
  };
  if (std::ranges::any_of(slow_nodes, outweighs_link) || !(has_link_mark || has_link_queue(*host, peers)))
    co_return slow_nodes;
  Findings link_findings = co_await check_link_rate(*host, has_link_mark ? kMaxLinkRateAge : kMaxLinkRateAgeForMark);
  // A host that waits for a CPU also answers a burst late.
  if (link_findings && std::ranges::any_of(slow_nodes, is_cpu_shortage)) {
    for (SlowNode& node : *link_findings) node.is_marginal = true;
  }
  co_return slow_nodes.empty() || (link_findings && !link_findings->empty()) ? link_findings : slow_nodes;
}

Task<> SlowHostDetector::excuse_added_load(std::string host_name, const HostSample& host,
                                           std::vector<SlowNode>& slow_nodes) {
  const SampleLoad load = host.get_added_load();
  // A load does not explain packet loss.
  const auto depends_on_load = [](const SlowNode& node) { return node.cause != SlowCause::packet_loss; };
  if (load == SampleLoad() || std::ranges::none_of(slow_nodes, depends_on_load)) co_return;
  const auto [entry, is_new] = loaded_peer_samples_.try_emplace(host_name);
  if (is_new) entry->second = {start_task(tasks_, sample_peers(kLoadedPeerCount, load)), get_time()};
  const Future<std::vector<HostSample>> peers = entry->second.result;
  co_await peers.wait_until(Instant::max());
  if (peers.get_value().size() < kMinPeerCount) co_return;
  const std::vector<SlowNode> remaining_nodes = find_slow_nodes(host, peers.get_value());
  std::erase_if(slow_nodes, [&](const SlowNode& node) {
    return depends_on_load(node) && std::ranges::count(remaining_nodes, node.name, &SlowNode::name) == 0;
  });
}

// A link's rate is at least its traffic plus the rate of a burst beside that, so a busy link does not count as slow.
Task<SlowHostDetector::Findings> SlowHostDetector::check_link_rate(const HostSample& host, Duration max_reference_age) {
  const auto fetch_peer_rate = [this](Duration max_age) {
    if (peer_link_rate_.is_older_than(max_age))
      peer_link_rate_ = {start_task(tasks_, measure_peer_link_rate()), get_time()};
    return peer_link_rate_.result;
  };
  double rate = host.get_traffic_rate();
  double peer_rate = co_await fetch_peer_rate(kMaxLinkRateAge);
  if (peer_rate == 0) peer_rate = co_await fetch_peer_rate(kMaxLinkRateAgeForMark);
  if (kSlownessFactor * rate < peer_rate) {
    const std::optional<double> burst_rate = co_await measure_burst_rate(transport_, host.nodes[0].name);
    if (!burst_rate) co_return std::nullopt;
    rate += *burst_rate;
  }
  if (kSlownessFactor * rate < peer_rate) peer_rate = co_await fetch_peer_rate(max_reference_age);
  if (peer_rate == 0) co_return std::nullopt;
  std::vector<SlowNode> slow_nodes;
  if (kSlownessFactor * rate >= peer_rate) co_return slow_nodes;
  const std::string evidence =
      fmt::format("its link carries {:.0f} Mbit/s, against {:.0f} Mbit/s on its peers", rate * 8e-6, peer_rate * 8e-6);
  const bool is_gross = has_free_cpu(host) && kGrossSlownessFactor * rate < peer_rate;
  for (const NodeSample& node : host.nodes)
    slow_nodes.push_back({node.name, SlowCause::link, evidence, is_gross, host.get_round_trip_seconds()});
  co_return slow_nodes;
}

Task<> SlowHostDetector::mark_nodes(std::string host_name, std::vector<SlowNode> nodes) {
  if (!may_mark_host(host_name) || has_recent_mass_outage()) co_return;
  mark_times_[host_name] = get_time();
  std::vector<Task<Result<NodeStatus>>> calls;
  for (const SlowNode& node : nodes) {
    log_message(LogLevel::warning, "node {} on host {} is slow: {}", node.name, host_name, node.evidence);
    const SetIntentRequest request{.receiver_names = {node.name}, .slow_cause = node.cause};
    calls.push_back(transport_.call(node.name, request, kMarkCall));
  }
  co_await await_all(std::move(calls));  // The next examination repeats a call that has failed.
}

Task<> SlowHostDetector::clear_expired_marks(std::string host_name, const Findings& findings) {
  const std::vector<std::string> node_names = get_node_names(host_name);
  // The nodes of a host share its CPUs.
  const bool lacks_cpu_time = findings && std::ranges::any_of(*findings, is_cpu_shortage);
  for (const std::string& name : node_names) {
    const Slowness slowness = get_slowness(name);
    if (slowness.cause == SlowCause::none || !findings || std::ranges::count(*findings, name, &SlowNode::name) > 0 ||
        (slowness.cause == SlowCause::cpu && lacks_cpu_time)) {
      recovery_times_.erase(name);
      continue;
    }
    const Duration healthy_duration = get_time() - recovery_times_.try_emplace(name, get_time()).first->second;
    if (healthy_duration < get_healthy_period(slowness)) continue;
    const SetIntentRequest request{.receiver_names = {name}, .slow_cause = SlowCause::none};
    if (!co_await transport_.call(name, request, kMarkCall)) continue;
    recovery_times_.erase(name);
    log_message(LogLevel::info, "node {} is no longer slow: it has been healthy for {} s", name, healthy_duration / 1s);
  }
}

Task<> SlowHostDetector::await_new_peer_samples() {
  if (get_time() > peer_samples_.start_time + kMaxSampleOffset) {
    const Future<std::vector<HostSample>> earlier_samples = peer_samples_.result;
    co_await earlier_samples.wait_until(Instant::max());
  }
  std::ignore = fetch_peer_samples(kMaxSampleOffset);
}

Future<std::vector<HostSample>> SlowHostDetector::fetch_peer_samples(Duration max_age) {
  if (peer_samples_.is_older_than(max_age))
    peer_samples_ = {start_task(tasks_, sample_peers(kPeerCount, {})), get_time()};
  return peer_samples_.result;
}

Task<std::vector<HostSample>> SlowHostDetector::sample_peers(std::size_t peer_count, SampleLoad load) {
  std::vector<const MonitoredHost*> candidates;
  for (const MonitoredHost& host : std::views::values(hosts_)) {
    if (host.is_responsive && !host.has_mark) candidates.push_back(&host);
  }
  std::vector<Task<std::optional<HostSample>>> tasks;
  for (; tasks.size() < peer_count && !candidates.empty(); candidates.pop_back()) {
    std::swap(candidates[draw_random() % candidates.size()], candidates.back());
    tasks.push_back(sample_host(transport_, candidates.back()->node_names, load));
  }
  std::vector<HostSample> samples;
  for (std::optional<HostSample>& sample : co_await await_all(std::move(tasks))) {
    if (sample) samples.push_back(std::move(*sample));
  }
  co_return samples;
}

// Yields 0 if too few peers answer.
Task<double> SlowHostDetector::measure_peer_link_rate() {
  const Future<std::vector<HostSample>> samples = fetch_peer_samples(kMaxPeerSampleAge);
  co_await samples.wait_until(Instant::max());
  std::vector<double> rates;
  for (const HostSample& peer : samples.get_value()) {
    if (rates.size() == kLinkPeerCount) break;
    if (has_link_queue(peer, samples.get_value())) continue;
    // A burst displaces other traffic, so their sum could overrate the peer.
    if (const std::optional<double> burst_rate = co_await measure_burst_rate(transport_, peer.nodes[0].name))
      rates.push_back(std::max(peer.get_traffic_rate(), *burst_rate));
  }
  co_return rates.size() < kMinPeerCount ? 0 : compute_median(std::move(rates));
}

}  // namespace fhv
