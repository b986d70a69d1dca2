#include "orchestrator/role_change_pacer.h"

#include <ranges>

#include "protocol/peer_messages.h"

namespace fhv {
namespace {

// For each machine. An action whose reply takes longer than kReplyTimeout no longer counts, so unresponsive nodes slow
// the other changes but do not stop them.
constexpr int kMaxRunningCount = 16;
constexpr Duration kReplyTimeout = 2s;

// All of a node's changes at once would occupy its event loop, and delay its tenants, for over 100 ms
// (journal/decisions/handoff-interruption.md). Beyond a burst they are therefore spread, over at most
// kMaxSpreadDuration.
constexpr Duration kNodeSpacing = 10ms;
constexpr Duration kBurstDuration = 5 * kNodeSpacing;
constexpr Duration kMaxSpreadDuration = 1s;
// The first changes open the connections. Later ones are closer by this factor.
constexpr Duration kSlowStartDuration = 100ms;
constexpr int kSlowStartFactor = 4;

// A baseline can stem from another load, or predate one. An idle machine keeps its own for the next plan's changes.
constexpr Duration kMinBaselineLifetime = 2s, kBaselineLifetime = 10s;
constexpr Duration kSampleInterval = 20ms;
constexpr Duration kProbeTimeout = 1s;
constexpr std::size_t kMaxUnmeasuredCount = 4;  // So few changes start without a baseline.

// The nodes on one loopback address count as separate hosts, but share their CPUs.
std::string get_machine_name(const NodeEntry& node) {
  return node.host.empty() ? node.address.substr(0, node.address.rfind(':')) : node.host;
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
  std::erase_if(machines_, [](const auto& entry) {
    const Machine& machine = entry.second;
    return machine.is_idle() && get_time() > machine.last_start_time + kBaselineLifetime;
  });
  for (auto& [name, machine] : machines_) {
    machine.changed.notify_all();
    if (machine.starter.is_empty()) machine.starter.spawn(start_changes(machine));
  }
}

void RoleChangePacer::count_transfers(const NodeTable& nodes) {
  credit_bytes_ %= kLargeMoveBytes;
  const bool is_idle = std::ranges::all_of(std::views::values(machines_), &Machine::is_idle);
  for (const NodeView& node : nodes) {
    if (!node.status) continue;
    const std::uint64_t byte_count = node.status->bulk_bytes_received;
    std::uint64_t& previous_count = received_bytes_.try_emplace(node.entry.name, byte_count).first->second;
    // Transfers from before the first change do not show that the links can take more.
    if (!is_idle) credit_bytes_ += byte_count - std::min(byte_count, previous_count);
    previous_count = byte_count;
  }
}

bool RoleChangePacer::is_paced(const RoleChange& change) const {
  return std::max(change.moved_bytes, credit_bytes_) < kLargeMoveBytes;
}

Instant RoleChangePacer::get_start_time(const Machine& machine) const {
  if (machine.running_count >= kMaxRunningCount) return Instant::max();
  if (!is_paced(machine.queue.front())) return machine.spacing_time;
  if (monitor_.has_new_mass_outage()) return get_time() + kProbeTimeout;
  return std::max(machine.spacing_time, machine.last_start_time + machine.interval.get_interval());
}

Task<> RoleChangePacer::start_changes(Machine& machine) {
  while (!machine.queue.empty()) {
    if (get_time() >= machine.next_baseline_time && !monitor_.has_new_mass_outage() &&
        is_paced(machine.queue.front()) && machine.queue.size() > kMaxUnmeasuredCount) {
      co_await measure_baseline(machine);
      continue;
    }
    const Instant now = get_time();
    if (const Instant start_time = get_start_time(machine); now < start_time) {
      co_await machine.changed.wait_until(start_time);
      continue;
    }
    RoleChange change = std::move(machine.queue.front());
    machine.queue.pop_front();
    Duration spacing =
        std::min<Duration>(kNodeSpacing / machine.node_names.size(), kMaxSpreadDuration / machine.peak_queue_size);
    if (now > machine.creation_time + kSlowStartDuration) spacing /= kSlowStartFactor;
    machine.spacing_time = std::max(machine.spacing_time, now - kBurstDuration) + spacing;
    machine.last_start_time = now;
    if (change.moved_bytes < kLargeMoveBytes && !is_paced(change)) credit_bytes_ -= kLargeMoveBytes;
    if (is_paced(change) && machine.sampler.is_empty()) machine.sampler.spawn(sample_round_trips(machine));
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

Task<> RoleChangePacer::measure_baseline(Machine& machine) {
  machine.sampler.cancel();
  const Instant deadline = get_time() + kProbeTimeout;
  std::vector<Duration> round_trips;
  for (std::size_t index = 0; index < StartInterval::kBaselineSampleCount; ++index) {
    if (machine.queue.empty() || get_time() >= deadline || StartInterval::is_steady(round_trips)) break;
    if (const auto round_trip = co_await measure_round_trip(machine.queue[index % machine.queue.size()]))
      round_trips.push_back(*round_trip);
  }
  machine.interval.set_baseline(std::move(round_trips));
  // The first ones are repeated sooner, since a drain begins with scans and changes of keepers.
  machine.next_baseline_time =
      get_time() + std::clamp(get_time() - machine.creation_time, kMinBaselineLifetime, kBaselineLifetime);
}

Task<> RoleChangePacer::sample_round_trips(Machine& machine) {
  while (!machine.queue.empty()) {
    const Instant next_time = get_time() + kSampleInterval;
    const RoleChange& change = machine.queue[draw_random() % machine.queue.size()];
    if (const std::optional<Duration> round_trip = co_await measure_round_trip(change))
      machine.interval.add_sample(*round_trip);
    machine.changed.notify_all();
    co_await sleep_until(next_time);
  }
}

// A probe waits for the links and for the node's event loop, as a tenant's request does, but not for a disk. `change`
// is read only before the first suspension.
Task<std::optional<Duration>> RoleChangePacer::measure_round_trip(const RoleChange& change) {
  const std::string& receiver_name = change.action.node_name;
  const std::array node_names{receiver_name,
                              change.is_leaving_node_responsive ? change.leaving_node.name : receiver_name};
  const Instant start_time = get_time();
  for (const std::string& name : node_names) {
    if (!co_await transport_.call(name, ProbeRequest{}, {.timeout = kProbeTimeout})) co_return std::nullopt;
  }
  co_return get_time() - start_time;
}

}  // namespace fhv
