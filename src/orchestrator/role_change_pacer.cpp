#include "orchestrator/role_change_pacer.h"

#include "protocol/peer_messages.h"

namespace fhv {
namespace {

// For each machine. An action whose reply takes longer than kReplyTimeout no longer counts, so unresponsive nodes slow
// the other changes but do not stop them.
constexpr int kMaxRunningCount = 16;
constexpr int kMaxRunningPacedCount = 4;
constexpr Duration kReplyTimeout = 2s;

// All of a node's changes at once would occupy its event loop, and delay its tenants, for over 100 ms
// (journal/handoff-interruption.md). Beyond a burst they are therefore spread, over at most kMaxSpreadDuration.
constexpr Duration kNodeSpacing = 10ms;
constexpr Duration kBurstDuration = 5 * kNodeSpacing;
constexpr Duration kMaxSpreadDuration = 1s;

// The interval between paced changes is this multiple of the median queueing delay beyond the tolerance.
constexpr int kDelayFactor = 20;
constexpr Duration kDelayTolerance = 300us;  // The wake-ups of idle CPUs vary by this much.
constexpr Duration kMaxInterval = 100ms;
constexpr std::size_t kSampleCount = 9;

// The nodes on one loopback address count as separate hosts, but share their CPUs.
std::string get_machine_name(const NodeEntry& node) {
  return node.host.empty() ? node.address.substr(0, node.address.rfind(':')) : node.host;
}

Duration get_median(const std::deque<Duration>& samples) {
  std::vector sorted(samples.begin(), samples.end());
  std::ranges::sort(sorted);
  return sorted.empty() ? Duration() : sorted[sorted.size() / 2];
}

Task<Done> report_completion(Task<> task) {
  co_await task;
  co_return Done{};
}

}  // namespace

void RoleChangePacer::replace_changes(std::vector<RoleChange> changes) {
  for (auto& [name, machine] : machines_) machine.queue.clear();
  for (RoleChange& change : changes) {
    Machine& machine = machines_[get_machine_name(change.leaving_node)];
    machine.node_names.insert(change.leaving_node.name);
    machine.queue.push_back(std::move(change));
    machine.peak_queue_size = std::max(machine.peak_queue_size, machine.queue.size());
  }
  std::erase_if(machines_,
                [](const auto& entry) { return entry.second.queue.empty() && entry.second.running_count == 0; });
  for (auto& [name, machine] : machines_) {
    machine.changed.notify_all();
    if (machine.starter.is_empty()) machine.starter.spawn(start_changes(machine));
  }
}

void RoleChangePacer::count_transfers(const NodeTable& nodes) {
  credit_bytes_ %= kLargeMoveBytes;
  for (const NodeView& node : nodes) {
    racks_[node.entry.name] = node.entry.rack;
    if (!node.status) continue;
    const std::uint64_t byte_count = node.status->bulk_bytes_received;
    std::uint64_t& previous_count = received_bytes_.try_emplace(node.entry.name, byte_count).first->second;
    // Transfers from before the first change do not show that the links can take more.
    if (!machines_.empty()) credit_bytes_ += byte_count - std::min(byte_count, previous_count);
    previous_count = byte_count;
  }
}

bool RoleChangePacer::is_paced(const RoleChange& change) const {
  return std::max(change.moved_bytes, credit_bytes_) < kLargeMoveBytes;
}

Instant RoleChangePacer::get_start_time(const Machine& machine) const {
  if (!is_paced(machine.queue.front()))
    return machine.running_count < kMaxRunningCount ? machine.spacing_time : Instant::max();
  if (machine.running_count >= kMaxRunningPacedCount) return Instant::max();
  const Duration interval = kDelayFactor * (get_median(machine.queueing_delays) - kDelayTolerance);
  return std::max(machine.spacing_time, machine.last_start_time + std::clamp<Duration>(interval, 0s, kMaxInterval));
}

Task<> RoleChangePacer::start_changes(Machine& machine) {
  while (!machine.queue.empty()) {
    const Instant now = get_time();
    if (const Instant start_time = get_start_time(machine); now < start_time) {
      co_await machine.changed.wait_until(start_time);
      continue;
    }
    RoleChange change = std::move(machine.queue.front());
    machine.queue.pop_front();
    const Duration spacing =
        std::min<Duration>(kNodeSpacing / machine.node_names.size(), kMaxSpreadDuration / machine.peak_queue_size);
    machine.spacing_time = std::max(machine.spacing_time, now - kBurstDuration) + spacing;
    machine.last_start_time = now;
    if (change.moved_bytes < kLargeMoveBytes && !is_paced(change)) credit_bytes_ -= kLargeMoveBytes;
    if (is_paced(change) && machine.sampler.is_empty() && !machine.queue.empty()) {
      std::vector names{change.action.node_name};
      if (change.is_leaving_node_responsive) names.push_back(change.leaving_node.name);
      machine.sampler.spawn(sample_queueing_delay(machine, std::move(names)));
    }
    running_changes_.spawn(run_change(machine, std::move(change.action)));
  }
}

Task<> RoleChangePacer::run_change(Machine& machine, PlannedAction action) {
  ++machine.running_count;
  const Future<Done> replied = start_task(running_changes_, report_completion(run_action_(std::move(action))));
  co_await replied.wait_for(kReplyTimeout);
  --machine.running_count;
  machine.changed.notify_all();
}

// A probe waits for the links and for the node's event loop, as a tenant's request does, but not for a disk.
Task<> RoleChangePacer::sample_queueing_delay(Machine& machine, std::vector<std::string> node_names) {
  Duration delay{};
  for (const std::string& name : node_names) {
    const Instant start_time = get_time();
    if (!co_await transport_.call(name, ProbeRequest{}, {.timeout = kReplyTimeout})) co_return;
    const Duration round_trip = get_time() - start_time;
    Duration& minimum = min_round_trips_.try_emplace(racks_[name], round_trip).first->second;
    minimum = std::min(minimum, round_trip);
    delay += round_trip - minimum;
  }
  machine.queueing_delays.push_back(delay);
  if (machine.queueing_delays.size() > kSampleCount) machine.queueing_delays.pop_front();
}

}  // namespace fhv
