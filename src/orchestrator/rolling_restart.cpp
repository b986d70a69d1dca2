#include "orchestrator/rolling_restart.h"

#include <fmt/ranges.h>

#include "base/try.h"
#include "fleet/completeness.h"
#include "fleet/erasure.h"
#include "fleet/maintenance.h"
#include "fleet/scan.h"
#include "io/partial_effect.h"
#include "orchestrator/restart_lock.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kLockPollInterval = 1s;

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
      : transport_(transport),
        restart_(std::move(restart)),
        progress_(progress),
        lock_(transport, restart_.process_name) {}

  Task<Status> restart_under_lock() {
    FHV_TRY(co_return, (co_await query_nodes(transport_, restart_.nodes)).require_any_answer());
    FHV_TRY(co_return, co_await wait_for_lock());
    const Status status = co_await restart_nodes();
    co_await lock_.release_lock();
    co_return status;
  }

 private:
  Task<Status> wait_for_lock() {
    Status status = co_await lock_.acquire_lock();
    if (!status) restart_.report_step("waiting for the lock: " + status.error().message);
    for (const Instant deadline = get_time() + restart_.timeout; !status && get_time() < deadline;) {
      co_await sleep_for(draw_jitter(kLockPollInterval));
      status = co_await lock_.acquire_lock();
    }
    co_return status;
  }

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

  template <typename Check>
  Task<Status> wait_for(Check check) {
    for (const Instant deadline = get_time() + restart_.timeout;; co_await sleep_for(kPollInterval)) {
      Status status = co_await check();
      FHV_TRY(co_return, lock_.check_ownership());
      if (status || get_time() >= deadline) co_return status;
    }
  }

  // Cancels `task` at the timeout, at the loss of the lock, or at an interruption.
  Task<Status> run_step(Task<Status> task) {
    FHV_TRY(co_return, check_may_continue());
    TaskScope scope;
    const Future<Status> result = start_task(scope, std::move(task));
    for (const Instant deadline = get_time() + restart_.timeout; !co_await result.wait_for(kPollInterval);) {
      FHV_TRY(co_return, check_may_continue());
      if (get_time() >= deadline)
        co_return make_error(ErrorCode::timeout, "it has not ended after {} s", restart_.timeout / 1s);
    }
    co_return result.get_value();
  }

  Status check_may_continue() const { return interruption_ ? lock_.check_ownership() : interruption_; }

  // 'fhv node maintenance --end' takes no lock, and nodes of version 0.5 keep none.
  Task<> watch_maintenance(const NodeTable& before, std::vector<NodeEntry> nodes) {
    while (interruption_) {
      co_await sleep_for(kPollInterval);
      for (const NodeView& node : co_await query_nodes(transport_, nodes)) {
        if (!node.status || node.status->intent.is_in_maintenance || !before.find_status(node.status->node)) continue;
        interruption_ =
            make_error(ErrorCode::wrong_state, "another command has ended the maintenance of node {}", node.entry.name);
      }
    }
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
    FHV_TRY(co_return, co_await wait_for_lock());
    FHV_TRY(co_return, co_await run_step(set_maintenance(transport_, nodes, true)));
    const NodeTable before = co_await query_nodes(transport_, nodes);
    // The maintenance of an earlier command can cover several hosts or racks.
    NodeGroups batches;
    for (const NodeEntry& node : nodes) {
      FHV_TRY_VALUE(co_return, status, before.get_status(node.name));
      if (needs_restart(status)) batches[restart_.is_by_host ? get_host_name(node) : node.rack].push_back(node);
    }
    restart_.report_step(label + ": restarting");
    for (const auto& [name, batch] : batches) FHV_TRY(co_return, co_await restart_batch(before, batch));
    restart_.report_step(label + ": ending the maintenance");
    co_return co_await run_step(set_maintenance(transport_, nodes, false));
  }

  Task<Status> restart_batch(const NodeTable& before, const std::vector<NodeEntry>& restarted) {
    TaskScope watch;
    watch.spawn(watch_maintenance(before, restarted));
    lock_.set_restarting_nodes(get_node_names(restarted));
    std::vector<Task<Status>> restarts;
    for (auto& [host, entries] : group_by_host(restarted))
      restarts.push_back(restart_.restart_host(std::move(entries)));
    FHV_TRY(co_return, co_await run_step(await_first_failure(std::move(restarts), restarted.size())));
    FHV_TRY(co_return, co_await wait_for([&] { return check_new_boots(before, restarted); }));
    lock_.set_restarting_nodes({});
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
    co_return Status();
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
  RestartLock lock_;
  Status interruption_;  // Set by watch_maintenance.
  FleetView view_;       // Of the last check_redundancy.
  NodeTable returned_;   // Of the last check_new_boots.
};

}  // namespace

Task<Status> restart_in_turn(Transport& transport, RollingRestart restart, RestartProgress& progress) {
  Restarter restarter(transport, std::move(restart), progress);
  co_return co_await restarter.restart_under_lock();
}

}  // namespace fhv
