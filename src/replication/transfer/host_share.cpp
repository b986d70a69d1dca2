#include "replication/transfer/host_share.h"

#include <map>

namespace fhv {
namespace {

constexpr Duration kPollInterval = 100ms;
// Tenants go first until they receive this many times as much as the transfers.
constexpr std::uint64_t kStarvationRatio = 4;
// A request counts once all of it has arrived, which on a slow link takes many polls.
constexpr std::uint64_t kAveragedPollCount = 32;
constexpr std::uint64_t kLightLoadDivisor = 128;

std::vector<std::string> list_siblings(const std::vector<NodeEntry>& nodes, const std::string& node_name) {
  std::vector<std::string> names;
  const auto self = std::ranges::find(nodes, node_name, &NodeEntry::name);
  if (self == nodes.end()) return names;
  const std::string host_name = get_host_name(*self);
  for (const NodeEntry& node : nodes) {
    if (node.name != node_name && get_host_name(node) == host_name) names.push_back(node.name);
  }
  return names;
}

// `states` starts with this node's.
double compute_share(const std::vector<WindowState>& states) {
  double total_bytes = 0;
  double repair_count = 0;
  for (const WindowState& state : states) {
    total_bytes += static_cast<double>(state.remaining_bytes);
    repair_count += state.has_repair;
  }
  const double part = (static_cast<double>(states.front().remaining_bytes) + 1) / (total_bytes + 1);
  return (part + kRepairWeight * states.front().has_repair) / (1 + kRepairWeight * repair_count);
}

}  // namespace

Task<> run_host_share(Transport& transport, std::string node_name, std::function<WindowState()> get_state,
                      ShareObserver set_share) {
  const std::vector<std::string> sibling_names = list_siblings(transport.list_nodes(), node_name);
  std::uint64_t previous_foreground_bytes = UINT64_MAX;
  std::uint64_t recent_tenant_bytes = 0;  // A moving sum.
  for (std::size_t previous_count = 0;;) {
    const Instant start = get_time();
    std::vector<Task<Result<WindowState>>> polls;
    polls.reserve(sibling_names.size());
    for (const std::string& name : sibling_names)
      polls.push_back(transport.call(name, GetWindowRequest{}, {.timeout = kPollInterval}));
    std::vector<WindowState> states(1);
    WindowState siblings;
    for (Result<WindowState>& state : co_await await_all(std::move(polls))) {
      if (!state) continue;
      siblings.rate += state->rate;
      siblings.foreground_bytes += state->foreground_bytes;
      states.push_back(*state);
    }
    states.front() = get_state();
    const std::uint64_t foreground_bytes = siblings.foreground_bytes + states.front().foreground_bytes;
    const std::uint64_t bulk_bytes = (siblings.rate + states.front().rate) / (1s / kPollInterval);
    const bool is_comparable = std::exchange(previous_count, states.size()) == states.size();
    const std::uint64_t tenant_bytes = foreground_bytes - std::min(foreground_bytes, previous_foreground_bytes);
    if (is_comparable) recent_tenant_bytes += tenant_bytes - recent_tenant_bytes / kAveragedPollCount;
    TenantLoad tenant_load = TenantLoad::busy;
    if (is_comparable && tenant_bytes * kLightLoadDivisor < bulk_bytes) tenant_load = TenantLoad::light;
    if (is_comparable &&
        std::max(tenant_bytes, recent_tenant_bytes / kAveragedPollCount) > kStarvationRatio * bulk_bytes)
      tenant_load = TenantLoad::starving;
    previous_foreground_bytes = foreground_bytes;
    set_share(compute_share(states), siblings.rate, tenant_load);
    // The nodes of a host read one clock, so they poll together.
    co_await sleep_until(start + kPollInterval - start.time_since_epoch() % kPollInterval);
  }
}

}  // namespace fhv
