#include "orchestrator/rolling_restart.h"

#include <fmt/ranges.h>

#include "base/try.h"
#include "fleet/completeness.h"
#include "fleet/erasure.h"
#include "fleet/maintenance.h"
#include "fleet/scan.h"
#include "io/partial_effect.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

constexpr Duration kPollInterval = 250ms;

using NodeGroups = std::map<std::string, std::vector<NodeEntry>>;

NodeGroups group_by_host(const std::vector<NodeEntry>& nodes) {
  NodeGroups groups;
  for (const NodeEntry& node : nodes) groups[get_host_name(node)].push_back(node);
  return groups;
}

std::size_t count_members(const VolumeView& volume, const std::set<std::string>& node_names) {
  return std::ranges::count_if(std::array{Role::owner, Role::mirror, Role::witness}, [&](Role role) {
    return node_names.contains(get_member(volume.configuration, role).name);
  });
}

bool is_in_maintenance(const NodeTable& nodes, const NodeEntry& node) {
  const Result<NodeStatus> status = nodes.get_status(node.name);
  return status && status->intent.is_in_maintenance;
}

class Restarter {
 public:
  Restarter(Transport& transport, RollingRestart restart, RestartProgress& progress)
      : transport_(transport), restart_(std::move(restart)), progress_(progress) {}

  Task<Status> restart_nodes() {
    const NodeTable nodes = co_await query_nodes(transport_, restart_.nodes);
    FHV_TRY(co_return, nodes.require_any_answer());
    std::vector<NodeEntry> interrupted;
    NodeGroups racks;
    for (const NodeEntry& node : restart_.nodes)
      (is_in_maintenance(nodes, node) ? interrupted : racks[node.rack]).push_back(node);
    if (!interrupted.empty()) FHV_TRY(co_return, co_await restart_group("the nodes in maintenance", interrupted));
    for (const auto& [rack, entries] : racks) FHV_TRY(co_return, co_await restart_group("rack " + rack, entries));
    co_return Status();
  }

 private:
  template <typename Check>
  Task<Status> wait_for(Check check) {
    for (const Instant deadline = get_time() + restart_.timeout;; co_await sleep_for(kPollInterval)) {
      Status status = co_await check();
      if (status || get_time() >= deadline) co_return status;
    }
  }

  Task<Status> limit_time(Task<Status> task) {
    const std::optional<Status> status = co_await await_with_timeout(std::move(task), restart_.timeout);
    co_return status.value_or(make_error(ErrorCode::timeout, "it has not ended after {} s", restart_.timeout / 1s));
  }

  // The volumes of a node in maintenance lack a copy by design, and set_maintenance checks their other members.
  Task<Status> check_redundancy(const std::vector<NodeEntry>& nodes) {
    view_ = co_await scan_fleet(transport_, {.proves_absence = true});
    FHV_TRY(co_return, check_complete_view(view_));
    std::set<std::string> exempt_names;
    for (const NodeEntry& node : nodes) {
      if (is_in_maintenance(view_.nodes, node)) exempt_names.insert(node.name);
    }
    for (const VolumeView* volume : list_live_volumes(view_)) {
      if (is_redundant(*volume) || is_stranded_orphan(view_, *volume) || count_members(*volume, exempt_names) > 0)
        continue;
      co_return make_error(ErrorCode::busy, "volume '{}' lacks a complete copy or its witness; see 'fhv status'",
                           get_display_name(volume->configuration.properties));
    }
    co_return Status();
  }

  bool needs_restart(const NodeStatus& status) const {
    return restart_.version.empty() || get_version(status) != restart_.version;
  }

  Task<Status> restart_group(std::string label, std::vector<NodeEntry> nodes) {
    restart_.report_step(label + ": waiting for redundancy");
    if (const Status status = co_await wait_for([&] { return check_redundancy(nodes); }); !status) {
      co_return progress_.restarted_names.empty() ? status
                                                  : make_partial_failure(status.error(), "stopped before " + label);
    }
    std::erase_if(nodes, [&](const NodeEntry& node) {
      const Result<NodeStatus> status = view_.nodes.get_status(node.name);
      if (!status) progress_.unreachable_names.push_back(node.name);
      return !status || !(needs_restart(*status) || status->intent.is_in_maintenance);
    });
    if (nodes.empty()) co_return Status();
    const std::set<std::string> names = get_node_names(nodes);
    const NodeGroups hosts = group_by_host(nodes);
    const auto has_two_members = [&](const VolumeView* volume) { return count_members(*volume, names) > 1; };
    const bool has_begun = is_in_maintenance(view_.nodes, nodes.front());
    if (hosts.size() > 1 && !has_begun &&
        (restart_.is_by_host || std::ranges::any_of(list_live_volumes(view_), has_two_members))) {
      for (const auto& [host, entries] : hosts) FHV_TRY(co_return, co_await restart_group("host " + host, entries));
      co_return Status();
    }
    const Status status = co_await restart_under_maintenance(label, nodes);
    if (status) co_return status;
    co_return make_partial_failure(
        status.error(), fmt::format("stopped at {}, which may be in maintenance; repeat the command, or end that with "
                                    "'fhv node maintenance --end'",
                                    label));
  }

  Task<Status> restart_under_maintenance(const std::string& label, const std::vector<NodeEntry>& nodes) {
    restart_.report_step(label + ": starting the maintenance");
    FHV_TRY(co_return, co_await limit_time(set_maintenance(transport_, nodes, true)));
    const NodeTable before = co_await query_nodes(transport_, nodes);
    std::vector<NodeEntry> restarted;
    for (const NodeEntry& node : nodes) {
      FHV_TRY_VALUE(co_return, status, before.get_status(node.name));
      if (needs_restart(status)) restarted.push_back(node);
    }
    restart_.report_step(label + ": restarting");
    std::vector<Task<Status>> restarts;
    for (auto& [host, entries] : group_by_host(restarted))
      restarts.push_back(restart_.restart_host(std::move(entries)));
    FHV_TRY(co_return, co_await limit_time(await_first_failure(std::move(restarts), restarted.size())));
    FHV_TRY(co_return, co_await wait_for([&] { return check_new_boots(before, restarted); }));
    for (const NodeEntry& node : restarted) {
      const NodeStatus status = *returned_.get_status(node.name);
      if (status.node.id != before.get_status(node.name)->node.id)
        co_return make_error(ErrorCode::wrong_node, "node {} has returned with an empty data directory", node.name);
      if (!restart_.version.empty() && needs_restart(status)) {
        co_return make_error(ErrorCode::wrong_state, "node {} has returned with version {}, not {}", node.name,
                             get_version(status), restart_.version);
      }
      progress_.restarted_names.push_back(node.name);
    }
    restart_.report_step(label + ": ending the maintenance");
    co_return co_await limit_time(set_maintenance(transport_, nodes, false));
  }

  Task<Status> check_new_boots(const NodeTable& before, const std::vector<NodeEntry>& nodes) {
    returned_ = co_await query_nodes(transport_, nodes);
    for (const NodeEntry& node : nodes) {
      FHV_TRY_VALUE(co_return, status, returned_.get_status(node.name));
      if (status.node == before.get_status(node.name)->node)
        co_return make_error(ErrorCode::wrong_state, "node {} has not restarted", node.name);
    }
    co_return Status();
  }

  Transport& transport_;
  const RollingRestart restart_;
  RestartProgress& progress_;
  FleetView view_;      // Of the last check_redundancy.
  NodeTable returned_;  // Of the last check_new_boots.
};

}  // namespace

Task<Status> restart_in_turn(Transport& transport, RollingRestart restart, RestartProgress& progress) {
  Restarter restarter(transport, std::move(restart), progress);
  co_return co_await restarter.restart_nodes();
}

}  // namespace fhv
