// Verdicts on a host that has announced its saturation.

#include "../orchestrator/simulated_fleet.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

// The volume has the owner n0 and the mirror n1, whose rack also has n4 and n7.
class SaturatedHost : public SimulatedFleet {
 protected:
  void SetUp() override {
    cluster = std::make_unique<SimulatedCluster>(SimulatedCluster::Options{.node_count = 9, .rack_count = 3});
    for (SimulatedHost& host : cluster->hosts)
      host.node_options.measure_saturation = [this, &host] { return saturated_name == host.get_name(); };
    cluster->start_hosts();
    caller = cluster->create_caller("operator");
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), {make_spec("disk").properties, "n0", "n1"}, "test")));
    cluster->simulator.run_for(10s);
  }

  void saturate_host(std::string name) {
    saturated_name = std::move(name);
    cluster->simulator.run_for(3s);
  }

  void freeze_host(const std::string& name) { cluster->get_host(name).get_process().freeze(false); }

  Configuration get_configuration() {
    return caller->call_node("n0", LocateRequest{.name = "disk"}).value().configuration;
  }

  // Returns whether the volume has failed over `duration` after a client has reported the mirror.
  bool fails_over_within(Duration duration) {
    const Configuration current = get_configuration();
    EXPECT_TRUE(caller->call_node("n0", ReportUnresponsiveRequest{{current.volume, current.owner.id, 1}}));
    cluster->simulator.run_for(duration);
    return get_configuration().generation > 1;
  }

  std::string saturated_name;
};

TEST_F(SaturatedHost, MayBeSilentForLonger) {
  saturate_host("n1");
  freeze_host("n1");
  EXPECT_FALSE(fails_over_within(3s));
  cluster->get_host("n1").get_process().resume();
  EXPECT_FALSE(fails_over_within(1min));
}

// tests/known_bugs runs this as an expected failure.
TEST_F(SaturatedHost, DISABLED_MayBeSilentForFiveSeconds) {
  saturate_host("n1");
  freeze_host("n1");
  EXPECT_FALSE(fails_over_within(5s));
}

TEST_F(SaturatedHost, FailsOverIfItStaysSilent) {
  saturate_host("n1");
  freeze_host("n1");
  EXPECT_TRUE(fails_over_within(4s));
}

TEST_F(SaturatedHost, KeepsItsIdleVolumesThroughASilence) {
  const VolumeSpec spec{make_spec("idle").properties, "n0", "n1"};
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  const auto get_idle_generation = [&] {
    return caller->call_node("n0", LocateRequest{.name = "idle"}).value().configuration.generation;
  };
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(10s);
  saturate_host("n1");
  freeze_host("n1");
  EXPECT_TRUE(fails_over_within(4s));
  cluster->simulator.run_for(6s);
  cluster->get_host("n1").get_process().resume();
  cluster->simulator.run_for(1min);
  EXPECT_EQ(get_idle_generation(), 1);
  freeze_host("n1");
  cluster->simulator.run_for(25s);
  EXPECT_GT(get_idle_generation(), 1);
}

TEST_F(SaturatedHost, FailsOverAsUsualIfItsRackIsSilentToo) {
  saturate_host("n1");
  for (const NodeEntry& node : get_rack("r1")) freeze_host(node.name);
  EXPECT_TRUE(fails_over_within(2s));
}

TEST_F(SaturatedHost, FailsOverAtOnceAfterACrash) {
  saturate_host("n1");
  cluster->get_host("n1").crash(false);
  EXPECT_TRUE(fails_over_within(200ms));
}

TEST_F(SaturatedHost, FailsOverAsUsualOnceItsSaturationHasEnded) {
  saturate_host("n1");
  saturated_name.clear();
  cluster->simulator.run_for(20s);
  freeze_host("n1");
  EXPECT_TRUE(fails_over_within(2s));
}

TEST_F(SaturatedHost, PostponesTheReturnOfItsRoleWithinABound) {
  cluster->get_host("n1").crash(false);
  ASSERT_TRUE(fails_over_within(1s));
  saturate_host("n1");
  cluster->get_host("n1").start();
  cluster->simulator.run_for(25s);
  EXPECT_NE(get_configuration().mirror.name, "n1");
  cluster->simulator.run_for(25s);
  EXPECT_EQ(get_configuration().mirror.name, "n1");
}

TEST_F(SaturatedHost, InformsAllItsPeersAlthoughItSeldomRuns) {
  for (const char* owner : {"n2", "n3", "n5", "n6", "n8"}) {
    const VolumeSpec spec{make_spec(fmt::format("on-{}", owner)).properties, owner, "n1"};
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  }
  saturated_name = "n1";
  freeze_host("n1");
  cluster->simulator.run_for(3s);
  cluster->get_host("n1").get_process().resume();
  cluster->simulator.run_for(1ms);
  freeze_host("n1");
  const Configuration last = caller->call_node("n8", LocateRequest{.name = "on-n8"}).value().configuration;
  ASSERT_TRUE(caller->call_node("n8", ReportUnresponsiveRequest{{last.volume, last.owner.id, 1}}));
  cluster->simulator.run_for(3s);
  EXPECT_EQ(caller->call_node("n8", LocateRequest{.name = "on-n8"}).value().configuration.generation, 1);
}

TEST_F(SaturatedHost, DoesNotBlameAPeerThatTheWitnessHears) {
  saturate_host("n0");
  cluster->network.block_link("n0", "n1");
  EXPECT_FALSE(fails_over_within(3s));
}

TEST_F(SaturatedHost, ReplacesAPeerThatTheWitnessDoesNotHearEither) {
  saturate_host("n0");
  freeze_host("n1");
  EXPECT_TRUE(fails_over_within(2s));
}

}  // namespace
}  // namespace fhv
