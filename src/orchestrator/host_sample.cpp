#include "orchestrator/host_sample.h"

#include "base/log.h"
#include "protocol/peer_messages.h"

namespace fhv {
namespace {

constexpr int kEchoCount = 100;
constexpr Duration kEchoInterval = 8ms;
constexpr Duration kEchoTimeout = 200ms;
constexpr CallOptions kSampleCall{.timeout = 5s};
constexpr CallOptions kBurstCall{Channel::data, 1s};
constexpr std::size_t kMinBurstBytes = 16 * kKiB, kMaxBurstBytes = 4 * kMiB;
constexpr Duration kBurstDuration = 10ms;
constexpr int kLongBurstCount = 2;  // One can be long by chance.

constexpr double kMinStarvedShare = 0.25, kMaxMarginalStarvedShare = 0.5;
constexpr double kMinSyncSeconds = 0.004;
constexpr double kMinGrossSyncSeconds = kGrossSyncLatencyUs / 1e6;
constexpr double kMinGrossStarvedShare = 0.8;
constexpr std::uint64_t kMinGrossLoopDelayUs = 100'000;
constexpr double kMaxFreeCpuStarvedShare = 0.1;
constexpr double kMinLossShare = 0.02;
constexpr double kMinQueueSeconds = 0.001;
// With a longer round trip, a full queue can be the cause of a loss.
constexpr double kMaxLossRoundTripSeconds = 0.002;
constexpr double kRetransmissionSeconds = 0.2;  // Linux's least timeout.
// A node whose event loop is blocked for longer withholds its echoes.
constexpr std::uint64_t kMaxEchoLoopDelayUs = 200'000;

// A load explains a delay if it exceeds the node's own usual one and its peers' by these factors, and is not trivial.
constexpr double kRisenLoadFactor = 1.25, kHighLoadFactor = 1.5;
constexpr double kMinBusyCpuShare = 0.1;
constexpr double kMinBusyDiskShare = 0.5;
constexpr double kMinWorkSeconds = 0.0005;  // Of a disk, per unit of HealthSample::work_rate.
constexpr double kMinBusyTrafficRate = 50e6;

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double get_time_share(const HealthSample& node, std::uint64_t time_us) {
  return static_cast<double>(time_us) / static_cast<double>(std::max<std::uint64_t>(node.duration_us, 1));
}
double get_starved_share(const HealthSample& node) { return get_time_share(node, node.starved_time_us); }
double get_cpu_share(const HealthSample& node) { return get_time_share(node, node.cpu_time_us); }
double get_sync_seconds(const HealthSample& node) {
  return static_cast<double>(node.sync_latency_us.value_or(0)) / 1e6;
}
double get_loop_delay_seconds(const HealthSample& node) { return static_cast<double>(node.max_loop_delay_us) / 1e6; }
double get_work_rate(const HealthSample& node) { return static_cast<double>(node.work_rate); }

template <typename Projection>
double sum_over_nodes(const HostSample& host, Projection get_value) {
  double sum = 0;
  for (const NodeSample& node : host.nodes) sum += static_cast<double>(std::invoke(get_value, node.health));
  return sum;
}

double compute_node_median(std::span<const HostSample> hosts, double (*get_value)(const HealthSample&)) {
  std::vector<double> values;
  for (const HostSample& host : hosts) {
    for (const NodeSample& node : host.nodes) values.push_back(get_value(node.health));
  }
  return compute_median(std::move(values));
}

template <typename Projection>
double compute_host_median(std::span<const HostSample> hosts, Projection get_value) {
  std::vector<double> values;
  for (const HostSample& host : hosts) values.push_back(std::invoke(get_value, host));
  return compute_median(std::move(values));
}

bool has_load_risen(const HostSample& host) {
  return sum_over_nodes(host, get_work_rate) > kRisenLoadFactor * sum_over_nodes(host, &HealthSample::usual_work_rate);
}

bool is_cpu_busy(const HostSample& host, std::span<const HostSample> peers) {
  const double peer_share = compute_node_median(peers, get_cpu_share) * static_cast<double>(host.nodes.size());
  return has_load_risen(host) &&
         sum_over_nodes(host, get_cpu_share) > std::max(kMinBusyCpuShare, kHighLoadFactor * peer_share);
}

bool is_disk_busy(const NodeSample& node, std::span<const HostSample> peers) {
  const double work_seconds = std::max(kMinWorkSeconds, compute_node_median(peers, get_sync_seconds));
  return has_load_risen({.nodes = {node}}) &&
         get_work_rate(node.health) >
             std::max(kMinBusyDiskShare / work_seconds, kHighLoadFactor * compute_node_median(peers, get_work_rate));
}

// Returns the evidence, or an empty string.
std::string describe_packet_loss(const HostSample& host, std::span<const HostSample> peers) {
  const auto is_blocked = [](const NodeSample& node) { return node.health.max_loop_delay_us > kMaxEchoLoopDelayUs; };
  if (!host.echo || host.echo->round_trip_seconds > kMaxLossRoundTripSeconds ||
      std::ranges::any_of(host.nodes, is_blocked)) {
    return {};
  }
  const double peer_share =
      compute_host_median(peers, [](const HostSample& peer) { return peer.echo.value_or(EchoSample()).loss_share; });
  // A switch with small buffers drops a busy host's packets without a long queue.
  const double busy_rate =
      std::max(kMinBusyTrafficRate, kHighLoadFactor * compute_host_median(peers, &HostSample::get_traffic_rate));
  if (host.echo->loss_share < std::max(kMinLossShare, kSlownessFactor * peer_share) ||
      (has_load_risen(host) && host.get_traffic_rate() > busy_rate)) {
    return {};
  }
  return fmt::format("{:.0f}% of the echo requests are lost, against {:.0f}% on its peers", 100 * host.echo->loss_share,
                     100 * peer_share);
}

std::optional<SlowNode> find_cpu_shortage(const NodeSample& node, const HostSample& host,
                                          std::span<const HostSample> peers) {
  const double share = get_starved_share(node.health), peer_share = compute_node_median(peers, get_starved_share);
  const bool is_outlier = share >= kSlownessFactor * peer_share || kSlownessFactor * (1 - share) <= 1 - peer_share;
  // The added load of a marked node omits the kernel's work for its tenants, so it waits less than it would with them.
  const double min_share = node.has_cpu_mark ? kMaxFreeCpuStarvedShare : kMinStarvedShare;
  if (share < min_share || !is_outlier || is_cpu_busy(host, peers)) return std::nullopt;
  return SlowNode{node.name,
                  SlowCause::cpu,
                  fmt::format("it waits for a CPU {:.0f}% of the time, against {:.0f}% on its peers", 100 * share,
                              100 * peer_share),
                  share >= kMinGrossStarvedShare && node.health.max_loop_delay_us >= kMinGrossLoopDelayUs,
                  get_loop_delay_seconds(node.health),
                  /*is_marginal=*/share < kMaxMarginalStarvedShare};
}

std::optional<SlowNode> find_slow_disk(const NodeSample& node, const HostSample& host,
                                       std::span<const HostSample> peers) {
  const double peer_seconds = compute_node_median(peers, get_sync_seconds);
  double seconds = get_sync_seconds(node.health);
  if (const double starved_share = get_starved_share(node.health); starved_share >= kMinStarvedShare) {
    // Only the time in which the node had a CPU counts, and only if no single wait for a CPU explains it.
    seconds *= 1 - starved_share;
    if (seconds < get_loop_delay_seconds(node.health)) return std::nullopt;
  }
  if (seconds < std::max(kMinSyncSeconds, kSlownessFactor * peer_seconds) || is_disk_busy(node, peers))
    return std::nullopt;
  return SlowNode{
      node.name, SlowCause::disk,
      fmt::format("a durable write takes {:.1f} ms, against {:.1f} ms on its peers", 1e3 * seconds, 1e3 * peer_seconds),
      has_free_cpu(host) && seconds >= std::max(kMinGrossSyncSeconds, kGrossSlownessFactor * peer_seconds), seconds};
}

Task<std::optional<EchoSample>> sample_echoes(Transport& transport, std::string node_name) {
  const std::vector<Future<TransitTimes>> answers(kEchoCount);
  for (Instant send_time = get_time(); const Future<TransitTimes>& answer : answers) {
    transport.send_timed_echo_request(node_name, answer);
    // After a delay of this process, a burst of requests could overflow a buffer.
    send_time = std::max(send_time + kEchoInterval, get_time());
    co_await sleep_until(send_time);
  }
  co_await sleep_for(kEchoTimeout);
  co_await sleep_for(0s);  // After a late wake-up, the answers may still be in the socket.
  int answer_count = 0;
  Duration total_time{};
  for (const Future<TransitTimes>& answer : answers) {
    if (!answer.is_ready()) continue;
    ++answer_count;
    total_time += answer.get_value().outbound + answer.get_value().inbound;
  }
  if (answer_count == 0) co_return std::nullopt;
  co_return EchoSample{static_cast<double>(kEchoCount - answer_count) / kEchoCount,
                       convert_to_seconds(total_time) / answer_count};
}

}  // namespace

double HostSample::get_traffic_rate() const {
  return std::max(sum_over_nodes(*this, &HealthSample::sent_byte_rate),
                  sum_over_nodes(*this, &HealthSample::received_byte_rate));
}

SampleLoad HostSample::get_added_load() const {
  SampleLoad sum;
  for (const NodeSample& node : nodes) {
    sum.cpu_us_per_second += node.health.added_load.cpu_us_per_second;
    sum.sync_rate += node.health.added_load.sync_rate;
  }
  return {sum.cpu_us_per_second / nodes.size(), sum.sync_rate / nodes.size()};
}

double compute_median(std::vector<double> values) {
  std::ranges::sort(values);
  return values.empty() ? 0 : values[values.size() / 2];
}

Task<std::optional<HostSample>> sample_host(Transport& transport, std::vector<std::string> node_names,
                                            SampleLoad load) {
  std::vector<Task<Result<HealthSample>>> calls;
  calls.reserve(node_names.size());
  for (const std::string& name : node_names)
    calls.push_back(transport.call(name, SampleHealthRequest{load}, kSampleCall));
  HostSample sample;
  sample.echo = co_await sample_echoes(transport, node_names.front());
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const Result<HealthSample> reply = co_await calls[index];
    if (!reply) {
      log_message(LogLevel::debug, "cannot sample node {}: {}", node_names[index], reply.error().message);
      co_return std::nullopt;
    }
    const EchoSample echo = sample.echo.value_or(EchoSample{.loss_share = 1});
    log_message(LogLevel::debug,
                "sample of node {}: sync {:.4f} s, CPU share {:.2f}, starved share {:.2f}, work rate {} (usually {}), "
                "loss share {:.2f}, round trip {:.4f} s",
                node_names[index], get_sync_seconds(*reply), get_cpu_share(*reply), get_starved_share(*reply),
                reply->work_rate, reply->usual_work_rate, echo.loss_share, echo.round_trip_seconds);
    sample.nodes.push_back({node_names[index], *reply});
  }
  co_return sample;
}

Task<std::optional<double>> measure_burst_rate(Transport& transport, std::string node_name) {
  co_await transport.open_channel(node_name, kBurstCall.channel).wait_for(kBurstCall.timeout);
  double rate = 0;
  int long_burst_count = 0;
  for (std::size_t byte_count = kMinBurstBytes; byte_count <= kMaxBurstBytes && long_burst_count < kLongBurstCount;) {
    const ProbeRequest request{.padding = std::string(byte_count, '\0')};
    const Instant start_time = get_time();
    const Result<ProbeReply> reply = co_await transport.call(node_name, request, kBurstCall);
    const Duration duration = std::max<Duration>(get_time() - start_time, 1us);
    if (!reply && duration < kBurstCall.timeout) co_return std::nullopt;
    // The padding crosses the link in each direction. After a timeout, this is an upper bound.
    rate = std::max(rate, 2 * static_cast<double>(byte_count) / convert_to_seconds(duration));
    if (!reply) break;
    if (duration >= kBurstDuration) {
      ++long_burst_count;
    } else {
      byte_count *= 2;
    }
  }
  co_return rate;
}

std::vector<SlowNode> find_slow_nodes(const HostSample& host, std::span<const HostSample> peers) {
  const std::string packet_loss = describe_packet_loss(host, peers);
  std::vector<SlowNode> slow_nodes;
  for (const NodeSample& node : host.nodes) {
    std::vector<SlowNode> findings;
    for (const auto find_cause : {find_slow_disk, find_cpu_shortage}) {
      if (std::optional<SlowNode> finding = find_cause(node, host, peers)) findings.push_back(std::move(*finding));
    }
    if (!packet_loss.empty())
      findings.push_back({node.name, SlowCause::packet_loss, packet_loss, /*is_gross=*/true, kRetransmissionSeconds});
    if (!findings.empty()) slow_nodes.push_back(std::ranges::max(findings, {}, &SlowNode::delay_seconds));
  }
  return slow_nodes;
}

bool has_free_cpu(const HostSample& host) {
  return std::ranges::all_of(
      host.nodes, [](const NodeSample& node) { return get_starved_share(node.health) < kMaxFreeCpuStarvedShare; });
}

bool has_link_queue(const HostSample& host, std::span<const HostSample> peers) {
  const double peer_seconds = compute_host_median(peers, &HostSample::get_round_trip_seconds);
  return host.get_round_trip_seconds() >= std::max(kMinQueueSeconds, kSlownessFactor * peer_seconds);
}

}  // namespace fhv
