// An orchestrator marks a host that is slower than its peers, and only such a host.

#include "simulated_fleet.h"

namespace fhv {
namespace {

constexpr std::uint64_t kLinkRate = 12 * kMiB;
constexpr Duration kHealthySyncLatency = 200us;

class SlowHost : public SimulatedFleet {
 protected:
  void SetUp() override {
    start_cluster(6, 6, 6);
    for (const SimulatedHost& host : cluster->hosts) cluster->network.set_link_rate(host.get_name(), kLinkRate);
    orchestrator = start_orchestrator("orchestrator");
    tenants = cluster->create_caller("tenants");
    for (const VolumeSpec& spec : specs) tenants->spawn(write_repeatedly(spec.properties.name, 4 * kKiB, 50ms));
    run_for(10s);
    usual_latency = std::exchange(max_latency, {});
    initial_copy_count = count_copies("n1");
    ASSERT_GT(initial_copy_count, 0);
  }

  Task<> write_repeatedly(std::string name, std::size_t byte_count, Duration interval) {
    const std::unique_ptr<Client> client = create_client(tenants->get_transport(), {1min});
    const auto volume = co_await client->open_volume(name);
    const Bytes payload = Bytes::copy_from(std::string(byte_count, 'd'));
    for (const block::Command write = block::Write{.offset = kDataSize};; co_await sleep_for(draw_jitter(interval))) {
      const Instant start_time = get_time();
      EXPECT_TRUE(co_await (*volume)->execute({encode(write), payload, true}));
      max_latency = std::max(max_latency, get_time() - start_time);
    }
  }

  void run_for(Duration duration) { cluster->simulator.run_for(duration); }
  void set_sync_latency(const std::string& name, Duration latency) {
    cluster->get_host(name).get_store().set_sync_latency(latency);
  }
  void starve_process(Duration duration, Duration pause_time = 190ms, Duration run_time = 10ms) {
    SimulatedProcess& process = cluster->get_host("n1").get_process();
    for (int index = 0; index < duration / (pause_time + run_time); ++index) {
      process.freeze(/*stops_clock=*/false);
      run_for(pause_time);
      process.resume();
      run_for(run_time);
    }
  }
  NodeStatus get_status(const std::string& name) {
    return caller->call_node(name, GetNodeRequest{}, {.timeout = 1min}).value();
  }
  std::uint32_t count_copies(const std::string& name) {
    const NodeStatus status = get_status(name);
    return status.owner_count + status.mirror_count;
  }
  std::string find_volume_on(const std::string& node_name) {
    for (const auto& [id, volume] : scan().volumes) {
      if (has_copy_on(volume.configuration, node_name)) return volume.configuration.properties.name;
    }
    return {};
  }

  // Returns the nodes that are or have been marked.
  std::string format_marks() {
    std::string text;
    for (const SimulatedHost& host : cluster->hosts) {
      const Slowness slowness = get_status(host.get_name()).intent.slowness;
      if (slowness.cause != SlowCause::none || slowness.end_time_ms != 0)
        text += fmt::format("{} {};", host.get_name(), get_cause_name(slowness.cause));
    }
    return text;
  }

  void expect_avoided(std::string_view cause) {
    EXPECT_EQ(format_marks(), fmt::format("n1 {};", cause));
    EXPECT_EQ(count_copies("n1"), 0);
    max_latency = {};
    run_for(5s);
    EXPECT_LE(max_latency, 2 * usual_latency);
  }

  Duration measure_time_until_cleared() {
    Duration duration{};
    for (; is_slow(get_status("n1").intent) && duration < 10min; duration += 1s) run_for(1s);
    return duration;
  }

  std::unique_ptr<SimulatedCaller> orchestrator, tenants;
  Duration max_latency{}, usual_latency{};
  std::uint32_t initial_copy_count = 0;
};

TEST_F(SlowHost, SlowDiskIsAvoidedAndGetsNoNewCopy) {
  set_sync_latency("n1", 50ms);
  run_for(10s);
  expect_avoided("disk");
  for (int index = 0; index < 6; ++index)
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), make_spec(fmt::format("new{}", index)), "test")));
  const Status pinned =
      caller->run_task(create_volume(get_transport(), {make_spec("pinned").properties, "n1"}, "test"));
  EXPECT_EQ(pinned ? "" : pinned.error().message, "node 'n1' is slow; 'fhv node uncordon n1' clears that mark");
  run_for(90s);
  expect_avoided("disk");
  for (const auto& [id, volume] : scan().volumes) {
    EXPECT_TRUE(is_redundant(volume));
    EXPECT_TRUE(!volume.configuration.properties.name.starts_with("new") || volume.configuration.generation == 1);
  }
}

TEST_F(SlowHost, SlowLinkStaysMarkedWithoutTraffic) {
  cluster->network.set_link_rate("n1", kLinkRate / 25);
  run_for(10s);
  expect_avoided("link");
  run_for(40s);
  expect_avoided("link");
  cluster->network.set_link_rate("n1", kLinkRate);
  EXPECT_LT(measure_time_until_cleared(), 30s);
}

TEST_F(SlowHost, StarvedProcessIsAvoided) {
  starve_process(10s);
  expect_avoided("cpu");
}

TEST_F(SlowHost, ContentionForTheCpuDoesNotRenameASlowDisk) {
  set_sync_latency("n1", 400ms);
  starve_process(10s, 20ms, 20ms);
  EXPECT_EQ(format_marks(), "n1 disk;");
}

TEST_F(SlowHost, MildlySlowDiskDoesNotRenameASlowLink) {
  set_sync_latency("n1", 8ms);
  cluster->network.set_link_rate("n1", kLinkRate / 100);
  run_for(15s);
  EXPECT_EQ(format_marks(), "n1 link;");
}

TEST_F(SlowHost, LatencyOfABusyLinkDoesNotHastenTheMarkOfAMildlySlowDisk) {
  const std::string name = find_volume_on("n1");
  for (int index = 0; index < 24; ++index) tenants->spawn(write_repeatedly(name, 128 * kKiB, 1ms));
  set_sync_latency("n1", 8ms);
  run_for(20s);
  EXPECT_GT(max_latency, 200ms);
  EXPECT_EQ(format_marks(), "");
}

TEST_F(SlowHost, MarkFollowsAChangeOfItsCause) {
  starve_process(10s);
  ASSERT_EQ(format_marks(), "n1 cpu;");
  set_sync_latency("n1", 50ms);
  run_for(15s);
  EXPECT_EQ(format_marks(), "n1 disk;");
  EXPECT_EQ(get_status("n1").intent.slowness.relapse_count, 0);
}

TEST_F(SlowHost, StarvedProcessKeepsAnIdleVolumeUntilItsFirstRequestOrForAMinute) {
  for (const char* name : {"idle", "owned", "mirrored"}) {
    const bool is_owner = std::string_view(name) != "mirrored";
    const VolumeSpec spec{make_spec(name).properties, is_owner ? "n1" : "n2", is_owner ? "n2" : "n1"};
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  }
  starve_process(10s);
  ASSERT_EQ(format_marks(), "n1 cpu;");
  EXPECT_EQ(count_copies("n1"), 3);
  for (const char* name : {"owned", "mirrored"}) tenants->spawn(write_repeatedly(name, 4 * kKiB, 1h));
  starve_process(5s);
  EXPECT_EQ(count_copies("n1"), 1);
  starve_process(60s);
  EXPECT_EQ(count_copies("n1"), 0);
}

TEST_F(SlowHost, HealthyPeriodDoublesWithEachRelapse) {
  for (const Duration expected_period : {15s, 30s, 60s}) {
    set_sync_latency("n1", 50ms);
    run_for(10s);
    ASSERT_EQ(count_copies("n1"), 0);
    set_sync_latency("n1", kHealthySyncLatency);
    orchestrator.reset();
    orchestrator = start_orchestrator("orchestrator");
    const Duration duration = measure_time_until_cleared();
    EXPECT_GE(duration, expected_period);
    EXPECT_LE(duration, expected_period + 10s);
    run_for(15s);
    ASSERT_EQ(count_copies("n1"), initial_copy_count);
  }
  tenants.reset();
  expect_redundant_data();
}

TEST_F(SlowHost, OneStallMarksNothing) {
  SimulatedHost& host = cluster->get_host("n1");
  for (const Duration duration : {1s, 3s, 6s}) {
    host.get_process().freeze(/*stops_clock=*/false);
    run_for(duration);
    host.get_process().resume();
    run_for(10s);
    host.get_store().set_stalled(true);
    run_for(duration);
    host.get_store().set_stalled(false);
    run_for(10s);
  }
  EXPECT_EQ(format_marks(), "");
}

TEST_F(SlowHost, MildFaultIsMarkedOnlyIfItLasts) {
  for (int index = 0; index < 3; ++index) {
    set_sync_latency("n1", 8ms);
    run_for(40s);
    set_sync_latency("n1", kHealthySyncLatency);
    run_for(30s);
  }
  EXPECT_EQ(format_marks(), "");
  set_sync_latency("n1", 8ms);
  run_for(80s);
  expect_avoided("disk");
}

TEST_F(SlowHost, BriefContentionForTheCpuMarksNothing) {
  SimulatedProcess& process = cluster->get_host("n1").get_process();
  for (int index = 0; index < 1000; ++index) {
    process.freeze(/*stops_clock=*/false);
    run_for(15ms);
    process.resume();
    run_for(5ms);
  }
  EXPECT_EQ(format_marks(), "");
}

TEST_F(SlowHost, LatencyOfTheWholeFleetDoesNotHastenTheMarkOfAMildShortageOfCpuTime) {
  for (const SimulatedHost& host : cluster->hosts) set_sync_latency(host.get_name(), 60ms);
  starve_process(40s, 40ms, 50ms);
  EXPECT_EQ(format_marks(), "");
  starve_process(10s, 66ms, 33ms);
  EXPECT_EQ(format_marks(), "n1 cpu;");
}

TEST_F(SlowHost, MarkLastsUntilTheHostHasFreeCpuTime) {
  starve_process(10s);
  ASSERT_EQ(format_marks(), "n1 cpu;");
  starve_process(1min, 20ms, 70ms);
  EXPECT_EQ(format_marks(), "n1 cpu;");
  EXPECT_LT(measure_time_until_cleared(), 30s);
}

TEST_F(SlowHost, RecurringShortageOfCpuTimeIsMarkedAtMostTwice) {
  for (int index = 0; index < 4; ++index) {
    const bool is_marked = is_slow(get_status("n1").intent);
    ASSERT_EQ(is_marked, index >= 2) << "before shortage " << index;
    starve_process(10s);
    ASSERT_EQ(format_marks(), "n1 cpu;");
    run_for(90s);
  }
  EXPECT_LT(measure_time_until_cleared(), 4min);
  run_for(15s);
  EXPECT_EQ(count_copies("n1"), initial_copy_count);
}

// tests/known_bugs runs it.
TEST_F(SlowHost, DISABLED_RecurringShortageOfCpuTimeIsMarkedOnce) {
  starve_process(10s);
  run_for(90s);
  starve_process(10s);
  const bool is_expected = get_status("n1").intent.slowness.relapse_count == 0;
  EXPECT_TRUE(is_expected);
}

TEST_F(SlowHost, NothingIsMarkedSoonAfterAnOutageOfSeveralHosts) {
  for (const char* name : {"n3", "n4"}) cluster->get_host(name).get_process().freeze(/*stops_clock=*/false);
  run_for(6s);
  for (const char* name : {"n3", "n4"}) cluster->get_host(name).get_process().resume();
  set_sync_latency("n1", 50ms);
  run_for(50s);
  EXPECT_EQ(format_marks(), "");
  run_for(25s);
  EXPECT_EQ(format_marks(), "n1 disk;");
}

TEST_F(SlowHost, SlowFleetMarksNothing) {
  for (const SimulatedHost& host : cluster->hosts) {
    set_sync_latency(host.get_name(), 50ms);
    cluster->network.set_link_rate(host.get_name(), kLinkRate / 25);
  }
  run_for(40s);
  EXPECT_EQ(format_marks(), "");
}

TEST_F(SlowHost, DisksThatSlowDownTogetherMarkNothing) {
  for (int index = 0; index < 200; ++index) {
    for (const SimulatedHost& host : cluster->hosts)
      set_sync_latency(host.get_name(), index % 2 == 0 ? 40ms : kHealthySyncLatency);
    run_for(cluster->simulator.draw_duration(500ms, 3s));
  }
  EXPECT_EQ(format_marks(), "");
}

TEST_F(SlowHost, TenantThatSaturatesALinkMarksNothing) {
  const std::string name = find_volume_on("n1");
  for (int index = 0; index < 8; ++index) tenants->spawn(write_repeatedly(name, 128 * kKiB, 1ms));
  run_for(15s);
  EXPECT_GT(max_latency, 10 * usual_latency);
  EXPECT_EQ(format_marks(), "");
}

TEST_F(SlowHost, SmallFleetHasAtMostOneMark) {
  for (const char* name : {"n1", "n2"}) set_sync_latency(name, 50ms);
  run_for(40s);
  EXPECT_EQ(std::ranges::count(format_marks(), ';'), 1);
}

TEST_F(SlowHost, DrainLeavesOutAnIdleDestinationWithASlowDisk) {
  const auto set_node_intent = [&](std::vector<std::string> names, const SetIntentRequest& request) {
    caller->run_task(set_intent(get_transport(), select_nodes(get_transport(), "", names).value(), request));
  };
  set_node_intent({"n1"}, make_drain_request({}, false));
  run_for(15s);
  set_node_intent({"n1"}, make_drain_cancellation());
  set_node_intent({"n2", "n3", "n4", "n5"}, {.is_cordoned = true});
  set_sync_latency("n1", 100ms);
  max_latency = {};
  set_node_intent({"n0"}, make_drain_request({}, false));
  for (int index = 0; get_status("n1").incoming_move_count == 0; ++index) {
    ASSERT_LT(index, 200);
    run_for(50ms);
  }
  set_node_intent({"n2", "n3", "n4", "n5"}, {.is_cordoned = false});
  run_for(15s);
  EXPECT_EQ(format_marks(), "n1 disk;");
  EXPECT_EQ(count_copies("n0") + count_copies("n1"), 0);
  EXPECT_LT(max_latency, 50ms);  // No write has waited for a sync of n1.
}

// Gives n1 the clocks of a real process.
class SlowHostWithClocks : public SlowHost {
 protected:
  SlowHostWithClocks() {
    // Only the differences within a sample count, so the nodes can share the clocks.
    node_options.get_disk_wait_time = [this] { return disk_wait_time; };
    node_options.get_cpu_time = [] { return get_time().time_since_epoch() / 50; };
    node_options.consume_cpu_time = [this](Duration duration) { consumed_cpu_time += duration; };
  }

  Duration disk_wait_time{}, consumed_cpu_time{};
};

TEST_F(SlowHostWithClocks, LoopThatWaitsForIndexReadsHasASlowDisk) {
  set_sync_latency("n1", 100ms);
  for (int index = 0; index < 100; ++index) {
    disk_wait_time += 100ms;
    starve_process(105ms, 100ms, 5ms);
  }
  EXPECT_EQ(format_marks(), "n1 disk;");
}

TEST_F(SlowHostWithClocks, HostThatIsSlowOnlyUnderLoadKeepsItsMark) {
  starve_process(10s);
  ASSERT_EQ(format_marks(), "n1 cpu;");
  // A CPU quota throttles the process only after it has run.
  for (const Instant end_time = cluster->simulator.get_time() + 1min; cluster->simulator.get_time() < end_time;) {
    std::exchange(consumed_cpu_time, {}) > 0s ? starve_process(200ms) : run_for(10ms);
  }
  EXPECT_TRUE(is_slow(get_status("n1").intent));
  EXPECT_LT(measure_time_until_cleared(), 30s);
}

TEST_F(SlowHostWithClocks, MarkEndsIfPeersAreAsSlowUnderTheSameLoad) {
  starve_process(10s);
  ASSERT_EQ(format_marks(), "n1 cpu;");
  // Every host has the same CPU quota, which the added load of a sample exceeds.
  for (const Instant end_time = cluster->simulator.get_time() + 1min; cluster->simulator.get_time() < end_time;) {
    if (std::exchange(consumed_cpu_time, {}) > 0s) {
      for (SimulatedHost& host : cluster->hosts) host.get_process().freeze(/*stops_clock=*/false);
      run_for(90ms);
      for (SimulatedHost& host : cluster->hosts) host.get_process().resume();
    }
    run_for(10ms);
  }
  EXPECT_EQ(format_marks(), "n1 none;");
}

}  // namespace
}  // namespace fhv
