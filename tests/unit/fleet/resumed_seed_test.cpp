// A move whose destination is away for a while continues from the data that it has.

#include "damage_fixture.h"
#include "fleet/move.h"

namespace fhv {
namespace {

class ResumedSeed : public DamageFixture {
 protected:
  // Leaves one node that may take the mirror's copy, and slows the moves off the mirror down.
  void SetUp() override {
    DamageFixture::SetUp();
    for (const SimulatedHost& host : cluster->hosts) {
      if (find_role(configuration, host.get_member()->id) == Role::none) destination = *host.get_member();
    }
    std::vector<NodeEntry> others = get_transport().list_nodes();
    std::erase_if(others, [&](const NodeEntry& node) { return node.name == destination.name; });
    caller->run_task(set_intent(get_transport(), others, {.is_cordoned = true, .drain_rate_limit = 32 * kKiB}));
  }

  const CopyState& get_seed() {
    return cluster->get_host(destination.name).get_image().get_copy(configuration.volume).state;
  }

  void run_until_half_is_copied() {
    for (int step = 0; get_seed().allocated_bytes < kBlockCount * kBlockSize / 2; ++step) {
      ASSERT_LT(step, 6000);
      cluster->simulator.run_for(10ms);
    }
    cluster->simulator.run_for(1100ms);  // The cursor is synced once a second.
    ASSERT_FALSE(get_seed().gaps.empty());
  }

  void expect_resumption_after_a_reboot() {
    run_until_half_is_copied();
    stop_node(destination);
    cluster->simulator.run_for(5min);
    write_block(0);
    start_node(destination);
    expect_original_content();
    ASSERT_EQ(get_view().configuration.mirror.id, destination.id);
    EXPECT_LT(scan().nodes.get_status(destination.name)->transfer_bytes_received, kBlockCount * kBlockSize * 2 / 3);
  }

  Member destination;
};

TEST_F(ResumedSeed, DrainContinuesAfterARebootOfFiveMinutes) {
  const auto orchestrator = start_orchestrator("orchestrator");
  start_drain(configuration.mirror);
  expect_resumption_after_a_reboot();
}

TEST_F(ResumedSeed, OperatorsMoveContinuesAfterARebootOfFiveMinutes) {
  const auto orchestrator = start_orchestrator("orchestrator");
  const auto command = cluster->create_caller("command");
  command->spawn([](Transport& transport, MoveRequest request) -> Task<> {
    co_await move_volume(transport, std::move(request));
  }(command->get_transport(), {"v0", destination.name, configuration.mirror.name}));
  expect_resumption_after_a_reboot();
}

TEST_F(ResumedSeed, SeedIsDeletedOnceAnotherNodeHasTakenTheCopy) {
  const auto orchestrator = start_orchestrator("orchestrator");
  start_drain(configuration.mirror);
  run_until_half_is_copied();
  stop_node(destination);
  std::vector<NodeEntry> others = get_transport().list_nodes();
  std::erase_if(others, [&](const NodeEntry& node) { return node.name == configuration.mirror.name; });
  caller->run_task(set_intent(get_transport(), others, {.is_cordoned = false}));
  cluster->simulator.run_for(2min);
  ASSERT_EQ(find_role(get_view().configuration, configuration.mirror.id), Role::none);
  start_node(destination);
  cluster->simulator.run_for(30s);
  EXPECT_FALSE(has_data(destination));
}

}  // namespace
}  // namespace fhv
