#include "orchestrator/node_monitor.h"

#include <set>

#include "protocol/admin_messages.h"

namespace fhv {
namespace {

// No multiple of a round period, such as that of a CPU quota. Each probe could otherwise meet a starved owner in the
// short time in which it runs, and nothing else shows its delay.
constexpr Duration kProbeInterval = 971ms;
constexpr Duration kSuspicionDelay = 500ms;
constexpr Duration kOutageSpread = 5s;
constexpr Duration kFailoverPeriod = 7s;
constexpr Duration kProbeTimeout = 2500ms;
// A connection to a host that is down or cut off fails later, after a retransmission or an address resolution.
constexpr Duration kMaxRefusalTime = 500ms;
constexpr Duration kHandshakeTime = 2ms;  // This process's share of each new connection.

void mark_unresponsive(NodeHealth& health) {
  if (health.unresponsive_since) return;
  health.unresponsive_since = health.outage_start = get_time();
  if (health.last_status) health.transition_time = get_time();
}

}  // namespace

NodeMonitor::NodeMonitor(Transport& transport) : transport_(transport) { tasks_.spawn(run_probes()); }

void NodeMonitor::set_unlisted_nodes(const NodeTable& table) {
  unlisted_nodes_.clear();
  for (const NodeView& node : table) {
    if (node.is_unlisted) unlisted_nodes_.push_back(node.entry);
  }
}

Task<> NodeMonitor::run_probes() {
  while (true) {
    std::vector<NodeEntry> entries = transport_.list_nodes();
    entries.insert(entries.end(), unlisted_nodes_.begin(), unlisted_nodes_.end());
    const Duration timeout = kProbeTimeout + static_cast<std::int64_t>(entries.size()) * kHandshakeTime;
    std::set<std::string_view> names;
    std::set<std::string> silent_hosts;
    for (const NodeEntry& entry : entries) {
      names.insert(entry.name);
      NodeHealth& health = nodes_[entry.name];
      const bool is_silent = health.is_probing || (health.unresponsive_since && !health.has_crashed);
      if (is_silent && get_time() < health.answer_time + kFailoverPeriod) silent_hosts.insert(get_host_name(entry));
      if (!std::exchange(health.is_probing, true)) tasks_.spawn(probe_node(entry.name, timeout));
    }
    has_new_mass_outage_ = silent_hosts.size() > 1;
    std::erase_if(nodes_, [&](const auto& node) { return !names.contains(node.first) && !node.second.is_probing; });
    const Instant probe_time = get_time();
    co_await sleep_until(probe_time + kSuspicionDelay);
    if (silence_observer_ && silent_hosts.empty()) report_new_silence(entries, probe_time);
    co_await sleep_until(probe_time + kProbeInterval);
  }
}

void NodeMonitor::report_new_silence(const std::vector<NodeEntry>& entries, Instant probe_time) {
  std::set<std::string> node_names, host_names;
  for (const NodeEntry& entry : entries) {
    const NodeHealth& health = nodes_.at(entry.name);
    // A node that is always slow is reported once.
    if (!health.is_probing || health.answer_time < probe_time - kProbeInterval - kSuspicionDelay ||
        health.probe_duration >= kSuspicionDelay)
      continue;
    node_names.insert(entry.name);
    host_names.insert(get_host_name(entry));
  }
  if (host_names.size() == 1) silence_observer_(node_names);
}

// Nodes that became unresponsive together tend to return together. Without this, the end of a rack's outage would leave
// its last two nodes looking like isolated failures whose grace period is over.
void NodeMonitor::extend_grace(Instant outage_start) {
  for (auto& [name, health] : nodes_) {
    if (health.unresponsive_since && std::chrono::abs(health.outage_start - outage_start) < kOutageSpread)
      health.unresponsive_since = get_time();
  }
}

Task<> NodeMonitor::spread_bans(NodeStatus status) {
  std::vector<NodeId>& known_bans = status.intent.banned_nodes;
  if (std::ranges::count(banned_nodes_, status.node.id) == 0) add_node_ids(banned_nodes_, known_bans);
  if (add_node_ids(known_bans, banned_nodes_))
    co_await transport_.call(status.node.name, SetIntentRequest{.banned_nodes = banned_nodes_});
}

Task<> NodeMonitor::probe_node(std::string name, Duration timeout) {
  const Instant start_time = get_time();
  Result<NodeStatus> status = co_await transport_.call(name, GetNodeRequest{}, {.timeout = timeout});
  NodeHealth& health = nodes_.at(name);
  health.is_probing = false;
  health.probe_duration = get_time() - start_time;
  health.has_crashed =
      !status && status.error().code == ErrorCode::unreachable && get_time() < start_time + kMaxRefusalTime;
  if (status && status->node.name == name) {
    if (status->intent.banned_nodes.size() + banned_nodes_.size() > 0) tasks_.spawn(spread_bans(*status));
    health.link_meter.add_sample(*status, get_time());
    if (!health.last_status || health.unresponsive_since) health.return_time = get_time();
    if (health.last_status && health.unresponsive_since && !has_hung_disk(*status)) health.transition_time = get_time();
    health.last_status = std::move(*status);
    if (has_hung_disk(*health.last_status)) {
      health.failure =
          fmt::format("its disk has not completed a write for {} s", health.last_status->disk_stall_ms / 1000);
      // The requests that wait for that disk would hold up their volumes until they time out.
      if (!health.unresponsive_since) transport_.disconnect(name);
      mark_unresponsive(health);
      co_return;
    }
    health.answer_time = get_time();
    if (std::exchange(health.unresponsive_since, {})) extend_grace(health.outage_start);
    co_return;
  }
  // A probe that ends long after its timeout shows that this process was frozen, and nothing about the node.
  if (get_time() > start_time + timeout + kProbeInterval) co_return;
  health.failure = status ? "another node has its address" : status.error().message;
  // After a power loss the old connection never answers again.
  if (health.unresponsive_since) transport_.disconnect(name);
  mark_unresponsive(health);
}

}  // namespace fhv
