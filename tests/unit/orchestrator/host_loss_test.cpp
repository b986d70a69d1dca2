// What the loss, the reboot and the absence of a host cost in time and bytes, on a virtual clock.

#include "fleet/resumption.h"
#include "orchestrator/summary.h"
#include "simulated_fleet.h"
#include "support/function_filter.h"

namespace fhv {
namespace {

class HostLoss : public SimulatedFleet {
 protected:
  void TearDown() override { orchestrator.reset(); }

  void start_fleet(std::size_t node_count, std::size_t rack_count, std::uint64_t rate) {
    start_cluster(node_count, rack_count, 4 * node_count);
    orchestrator = start_orchestrator("orchestrator");
    run_for(40s);
    set_link_rates(rate);
  }
  void set_link_rates(std::uint64_t rate) {
    link_rate = rate;
    for (const SimulatedHost& host : cluster->hosts) cluster->network.set_link_rate(host.get_name(), rate);
  }
  void run_for(Duration duration) { cluster->simulator.run_for(duration); }
  void cut_power(const std::string& name) {
    cluster->get_host(name).crash(true);
    stopped_names.insert(name);
  }
  void restore_power() {
    cluster->start_hosts();
    stopped_names.clear();
  }
  FleetView scan_running_nodes() {
    return caller->run_task(scan_fleet(get_transport(), {.skipped_nodes = stopped_names}));
  }

  std::size_t count_copies(const std::string& name) {
    const NodeStatus status = scan_running_nodes().nodes.get_status(name).value();
    return status.owner_count + status.mirror_count;
  }
  Duration compute_roofline(std::size_t copy_count, std::size_t link_count) const {
    return static_cast<std::int64_t>(1000 * copy_count * data_size / (link_count * link_rate)) * 1ms;
  }
  std::uint64_t count_sent_bytes() {
    std::uint64_t byte_count = 0;
    for (const NodeView& node : scan_running_nodes().nodes) {
      if (node.status && node.entry.rack != "r1") byte_count += node.status->transfer_bytes_sent;
    }
    return byte_count;
  }
  // Counts those without complete copies in two racks.
  std::size_t count_exposed_volumes() {
    const FleetView view = scan_running_nodes();
    return std::ranges::count_if(list_live_volumes(view), [&](const VolumeView* volume) {
      std::set<std::string> racks;
      for (const std::string& name : volume->complete_copies) racks.insert(view.nodes.find_node(name)->entry.rack);
      return racks.size() < 2;
    });
  }
  void expect_recovery() {
    set_link_rates(kGiB);
    run_for(2min);
    for (const auto& [id, volume] : scan_running_nodes().volumes) EXPECT_FALSE(volume.configuration.displacement);
    expect_redundant_data();
  }

  std::unique_ptr<SimulatedCaller> orchestrator;
  std::set<std::string> stopped_names;
  FunctionFilter filter;
  std::uint64_t link_rate = 0;
};

TEST_F(HostLoss, IdleVolumesHaveTwoCopiesAfterTenSecondsAndOneAndAHalfRooflines) {
  start_fleet(10, 5, 512 * kKiB);
  const std::size_t copy_count = count_copies("n1");
  cut_power("n1");
  EXPECT_EQ(summarize_fleet(scan_running_nodes()).single_copy_count, copy_count);
  run_for(10s + compute_roofline(copy_count, 9) * 3 / 2);
  EXPECT_EQ(count_exposed_volumes(), 0);
  expect_recovery();
}

TEST_F(HostLoss, IdleVolumesFailOverWithinFourSecondsOfAFreeze) {
  start_fleet(10, 5, kGiB);
  cluster->get_host("n1").get_process().freeze(/*stops_clock=*/false);
  stopped_names.insert("n1");
  run_for(4s);
  for (const auto& [id, volume] : scan_running_nodes().volumes) EXPECT_FALSE(has_copy_on(volume.configuration, "n1"));
  cluster->get_host("n1").get_process().resume();
  stopped_names.clear();
  expect_recovery();
}

TEST_F(HostLoss, FailoverInTwoRacksKeepsTheCopiesApartAndSendsEachOnce) {
  start_fleet(8, 2, kMiB);
  const std::uint64_t lost_bytes = count_copies("n1") * data_size, initial_bytes = count_sent_bytes();
  cut_power("n1");
  run_for(11s);
  EXPECT_EQ(count_exposed_volumes(), 0);
  EXPECT_LT(count_sent_bytes() - initial_bytes, lost_bytes * 11 / 10);
  expect_recovery();
}

TEST_F(HostLoss, RackGetsTheGracePeriod) {
  start_fleet(12, 4, kGiB);
  for (const NodeEntry& entry : get_rack("r1")) cluster->get_host(entry.name).crash(false);
  const std::uint64_t initial_bytes = count_sent_bytes();
  ASSERT_EQ(caller->run_task(access_volumes(false)), specs.size());
  run_for(45s);
  EXPECT_EQ(count_sent_bytes(), initial_bytes);
  run_for(30s);
  EXPECT_EQ(count_exposed_volumes(), 0);
}

TEST_F(HostLoss, HostThatReturnsAfterLosingItsWitnessRolesKeepsItsCopies) {
  constexpr Duration kOutageDuration = 90s;
  data_size = 16 * kMiB;
  start_cluster(5, 5, 1);
  run_for(1s);
  const Configuration initial = scan().volumes.begin()->second.configuration;
  orchestrator = start_orchestrator("orchestrator");
  set_link_rates(data_size / (10 * kOutageDuration / 1s));
  cut_power(initial.owner.name);
  run_for(kOutageDuration);
  ASSERT_EQ(find_role(scan_running_nodes().volumes.at(initial.volume).configuration, initial.owner.id), Role::none);
  restore_power();
  run_for(30s);
  const FleetView view = scan();
  EXPECT_EQ(view.volumes.at(initial.volume).complete_copies, (std::vector{initial.owner.name, initial.mirror.name}));
  EXPECT_LT(view.nodes.get_status(initial.owner.name)->transfer_bytes_received, kKiB);
  expect_recovery();
}

TEST_F(HostLoss, BackfillPausesForOneGracePeriodWhileTheDisplacedNodeAnswers) {
  data_size = 4 * kMiB;
  start_cluster(5, 5, 1);
  run_for(1s);
  const Configuration initial = scan().volumes.begin()->second.configuration;
  const auto count_missing_bytes = [&] { return get_backfill_bytes(scan_running_nodes().volumes.at(initial.volume)); };
  // That node would accept its copy, but its return never starts.
  filter.is_rejected = [](const ReceivedCall& call) { return call.method == std::to_underlying(Method::subscribe); };
  cluster->network.set_call_filter(&filter);
  orchestrator = start_orchestrator("orchestrator");
  set_link_rates(128 * kKiB);
  cut_power(initial.owner.name);
  run_for(15s);
  restore_power();
  run_for(5s);
  const std::uint64_t missing_bytes = count_missing_bytes();
  EXPECT_GT(missing_bytes, 0);
  EXPECT_LT(missing_bytes, data_size);
  run_for(45s);
  EXPECT_EQ(count_missing_bytes(), missing_bytes);
  run_for(60s);
  EXPECT_EQ(count_exposed_volumes(), 0);
}

// The parameter is the failed host.
class HostLossDuringDrain : public HostLoss, public testing::WithParamInterface<const char*> {};

TEST_P(HostLossDuringDrain, CostsTenSecondsAndLeavesNoVolumeInOneRack) {
  data_size = kMiB;
  start_fleet(10, 5, 400 * kKiB);
  const Duration roofline = compute_roofline(count_copies("n0") + count_copies("n5") + count_copies(GetParam()), 7);
  const Instant start_time = cluster->simulator.get_time();
  const Future<Status> result;
  caller->spawn([](Task<Status> task, Future<Status> future) -> Task<> {
    future.set_value(co_await task);
  }(drain_nodes(get_transport(), get_rack("r0"), {}, {}), result));
  run_for(2s);
  cut_power(GetParam());
  ASSERT_TRUE(cluster->simulator.run_until([&] { return result.is_ready(); }, 5min));
  ASSERT_TRUE(result.get_value()) << result.get_value().error().message;
  EXPECT_LT((cluster->simulator.get_time() - start_time) / 1ms, (10s + roofline * 3 / 2) / 1ms);
  const FleetView view = scan_running_nodes();
  const auto get_rack_name = [&](const Member& copy) { return view.nodes.find_node(copy.name)->entry.rack; };
  for (const auto& [id, volume] : view.volumes)
    EXPECT_NE(get_rack_name(volume.configuration.owner), get_rack_name(volume.configuration.mirror));
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(Hosts, HostLossDuringDrain, testing::Values("n1", "n2", "n8"));

TEST_F(HostLoss, ConcurrentDrainsLeaveNoMembersInOneRack) {
  start_cluster(10, 5, 40);
  set_link_rates(kMiB);
  std::vector<Task<Status>> drains;
  for (const char* rack : {"r0", "r1"}) drains.push_back(drain_nodes(get_transport(), get_rack(rack), {}, {}));
  for (const Status& status : caller->run_task(await_all(std::move(drains)))) EXPECT_TRUE(status);
  EXPECT_EQ(summarize_fleet(scan()).shared_rack_count, 0);
}

class MissingHost : public HostLoss {
 protected:
  void restart_without(const std::set<std::string>& names) {
    run_for(40s);
    for (SimulatedHost& host : cluster->hosts) {
      if (host.is_running()) host.crash(true);
    }
    for (SimulatedHost& host : cluster->hosts) {
      if (!names.contains(host.get_name())) host.start();
    }
    stopped_names = names;
    run_for(30s);
  }
  // Returns the obstacle of each waiting volume.
  std::vector<std::string> skip_stopped_nodes(bool is_dry_run = false) {
    std::vector<std::string> obstacles;
    const auto volumes = caller->run_task(resume_without_nodes(get_transport(), stopped_names, is_dry_run));
    std::ranges::transform(volumes.value(), std::back_inserter(obstacles), &WaitingVolume::obstacle);
    return obstacles;
  }
};

TEST_F(MissingHost, SkipResumesItsVolumesAndItReturnsWithItsData) {
  start_cluster(10, 5, 20);
  const std::size_t copy_count = count_copies("n1");
  restart_without({"n1"});
  EXPECT_EQ(skip_stopped_nodes(/*is_dry_run=*/true), std::vector<std::string>(copy_count));
  EXPECT_EQ(caller->run_task(access_volumes(false)), specs.size() - copy_count);
  EXPECT_EQ(skip_stopped_nodes(), std::vector<std::string>(copy_count));
  EXPECT_EQ(caller->run_task(access_volumes(false)), specs.size());
  restore_power();
  expect_recovery();
  EXPECT_EQ(count_copies("n1"), copy_count);
  EXPECT_LT(scan().nodes.get_status("n1")->transfer_bytes_received, data_size);
}

TEST_F(MissingHost, SkipResumesTheVolumesOfANodeThatAnswersWithANewDisk) {
  start_cluster(5, 5, 10);
  const std::size_t copy_count = count_copies("n1");
  restart_without({"n1"});
  cluster->get_host("n1").replace_disk({});
  cluster->get_host("n1").start();
  run_for(10s);
  EXPECT_EQ(skip_stopped_nodes(), std::vector<std::string>(copy_count));
  EXPECT_EQ(caller->run_task(access_volumes(false)), specs.size());
}

TEST_F(MissingHost, SkipResumesAFleetOfThreeHosts) {
  start_cluster(3, 3, 6);
  restart_without({"n1"});
  EXPECT_EQ(skip_stopped_nodes(), std::vector<std::string>(specs.size()));
  EXPECT_EQ(caller->run_task(access_volumes(false)), specs.size());
}

TEST_F(MissingHost, SkipDoesNotResumeASingleMember) {
  start_cluster(6, 6, 1);
  const Configuration initial = scan().volumes.begin()->second.configuration;
  restart_without({initial.owner.name, initial.witness.name});
  EXPECT_TRUE(skip_stopped_nodes().at(0).contains("are missing"));
  for (const std::string& name : stopped_names) {
    const VerbRequest request{.target = {initial.volume, initial.mirror.id, initial.generation},
                              .verb = Verb::skip_member,
                              .node_name = name};
    EXPECT_FALSE(caller->call_node(initial.mirror.name, request, {.timeout = 1min}));
  }
  EXPECT_EQ(caller->run_task(access_volumes(false)), 0);
}

TEST_F(MissingHost, SkipDoesNotResumeACopyThatIsKnownToBeOld) {
  start_cluster(6, 6, 1);
  const Configuration initial = scan().volumes.begin()->second.configuration;
  SimulatedHost& mirror = cluster->get_host(initial.mirror.name);
  const StoreImage old_image = mirror.get_durable_image();
  cut_power(initial.witness.name);
  data_size *= 2;
  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  mirror.crash(false);
  mirror.replace_data_disk(old_image);
  restart_without({initial.owner.name});
  EXPECT_TRUE(skip_stopped_nodes().at(0).contains("has an old disk"));
  restore_power();
  expect_recovery();
}

}  // namespace
}  // namespace fhv
