// The order of the transfers into one node, and when a lost copy is rebuilt.

#include <ranges>

#include "fleet/maintenance.h"
#include "protocol/peer_messages.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

class TransferOrder : public VolumeFixture {
 protected:
  static constexpr std::uint64_t kLinkRate = 500'000;

  void add_volumes(int count, const std::string& owner_name, const std::string& mirror_name) {
    for (int index = 0; index < count; ++index) {
      specs.push_back({make_spec(fmt::format("other{}", index)).properties, owner_name, mirror_name});
      ASSERT_TRUE(caller->run_task(create_volume(get_transport(), specs.back(), "test")));
    }
  }

  void write_volumes() { ASSERT_EQ(caller->run_task(access_volumes(true)), specs.size()); }

  // Moves the mirror of v0 off a cordoned node.
  void expect_prompt_drain_to(const std::string& destination_name) {
    set_node_intent("n1", {.is_cordoned = true});
    const Instant start_time = cluster->simulator.get_time();
    move_copy("n1", destination_name);
    EXPECT_LT(cluster->simulator.get_time() - start_time, 5s);
  }

  // Returns the time until a write of one byte to v0 has succeeded.
  Duration time_write() {
    const Instant start_time = cluster->simulator.get_time();
    EXPECT_TRUE(caller->run_task([](Transport& transport) -> Task<bool> {
      const std::unique_ptr<Client> client = create_client(transport, {5min});
      const auto volume = co_await client->open_volume("v0");
      const block::Command write = block::Write{.offset = 100 * kMiB};
      co_return volume&& co_await (*volume)->execute({encode(write), Bytes::copy_from("x"), true});
    }(get_transport())));
    return cluster->simulator.get_time() - start_time;
  }
};

TEST_F(TransferOrder, MergeThatBlocksWritesPrecedesReturns) {
  set_node_intent("n0", {.is_cordoned = true});
  add_volumes(64, "n3", "n1");
  set_node_intent("n0", {.is_cordoned = false});
  write_volumes();
  set_node_intent("n1", {.is_in_maintenance = true});
  run_for(5s);
  const std::vector<VolumeSpec> all_specs = std::exchange(specs, {specs.begin() + 1, specs.end()});
  write_volumes();
  specs = all_specs;
  time_write();
  cluster->network.block_link("n1", "n0");  // So v0 does not return.
  cluster->network.set_link_rate("n1", kLinkRate);
  set_node_intent("n1", {.is_in_maintenance = false});
  run_for(10s);
  stop_node("n0");
  EXPECT_LT(time_write(), 3s);
  EXPECT_EQ(get_configuration().owner.name, "n1");
}

TEST_F(TransferOrder, DrainPrecedesMovesOffNodesInService) {
  add_volumes(64, "n4", "n5");
  write_volumes();
  cluster->network.set_link_rate("n3", kLinkRate);
  for (const VolumeSpec& spec : specs | std::views::drop(1)) {
    const RawVerb seed{.verb = "seed", .volume_name = spec.properties.name, .node_name = "n3", .generation = 1};
    ASSERT_TRUE(caller->run_task(send_raw_verb(get_transport(), seed)));
  }
  expect_prompt_drain_to("n3");
}

TEST_F(TransferOrder, DrainPrecedesReturnsOfRedundantVolumes) {
  add_volumes(64, "n4", "n3");
  write_volumes();
  stop_node("n3");
  write_volumes();
  run_for(30s);
  cluster->network.set_link_rate("n3", kLinkRate);
  start_node("n3");
  run_for(10s);
  expect_prompt_drain_to("n3");
}

// Each parameter is a number of returns. They occupy the node's running jobs, or exceed kMaxIncomingMoveCount.
class DisconnectedReturns : public TransferOrder, public testing::WithParamInterface<int> {};

TEST_P(DisconnectedReturns, DoNotDelayADrainToTheirNode) {
  data_size = 64 * kKiB;
  for (const char* name : {"n0", "n1", "n2"}) set_node_intent(name, {.is_cordoned = true});
  add_volumes(GetParam(), "n4", "n3");
  write_volumes();
  set_node_intent("n3", {.is_in_maintenance = true});
  run_for(30s);
  write_volumes();
  filter.is_rejected = [](const ReceivedCall& call) { return call.method == std::to_underlying(Method::pull_changes); };
  set_node_intent("n3", {.is_in_maintenance = false});
  run_for(90s);
  ASSERT_EQ(scan().nodes.get_status("n3")->incoming_move_count, GetParam());
  for (const char* name : {"n4", "n5"}) cluster->network.block_link(name, "n3");
  filter.is_rejected = {};
  run_for(10s);
  expect_prompt_drain_to("n3");
}

INSTANTIATE_TEST_SUITE_P(FewAndMany, DisconnectedReturns, testing::Values(128, 300));

TEST_F(TransferOrder, BusyVolumeReturnsAfterWaitingForAnIdleOne) {
  add_volumes(1, "n4", "n1");
  write_volumes();
  stop_node("n1");
  const std::vector<VolumeSpec> all_specs = specs;
  const auto write_volume = [&](std::size_t index, std::size_t byte_count) {
    specs = {all_specs[index]};
    data_size = byte_count;
    write_volumes();
  };
  write_volume(0, 4 * kMiB);
  write_volume(1, 32 * kMiB);
  run_for(2min);
  ASSERT_EQ(get_view().complete_copies.size(), 2);
  cluster->network.set_link_rate("n1", kLinkRate);
  start_node("n1");
  for (int count = 0; count < 300; ++count) {
    write_volume(0, 32 * kKiB);
    run_for(500ms);
  }
  EXPECT_EQ(get_configuration().mirror.name, "n1");
}

class Rebuild : public VolumeFixture {
 protected:
  void mark_mirror() { set_node_intent("n1", {.slow_cause = SlowCause::link}); }

  // The witness is then the only node that could take a copy.
  void limit_witness(std::uint64_t capacity_bytes) {
    for (const char* name : {"n3", "n4", "n5"}) set_node_intent(name, {.is_cordoned = true});
    set_capacity("n2", capacity_bytes);
    run_for(10s);
  }

  void set_capacity(const std::string& name, std::uint64_t capacity_bytes) {
    stop_node(name);
    cluster->get_host(name).store_options.capacity_bytes = capacity_bytes;
    start_node(name);
  }

  // The slow n1 then needs 80 s for its merge.
  void crash_owner_during_backfill() {
    filter.is_rejected = [](const ReceivedCall& call) {
      return call.method == std::to_underlying(Method::split_changes);
    };
    mark_mirror();
    run_for(3s);
    cluster->network.set_link_rate("n1", 100'000);
    data_size = 8 * kMiB;
    ASSERT_TRUE(write_data());
    stop_node("n0");
    filter.is_rejected = {};
    ASSERT_FALSE(has_expected_data());
    ASSERT_EQ(get_configuration().owner.name, "n1");
  }

  void expect_spare_after(const SetIntentRequest& intent) {
    set_capacity("n2", kDataSize * 21 / 20);
    run_for(10s);
    set_node_intent("n1", intent);
    run_for(3s);
    const Configuration configuration = get_configuration();
    EXPECT_EQ(configuration.witness.name, "n2");
    EXPECT_NE(configuration.mirror.name, "n1");
  }

  std::uint64_t get_stored_bytes(const std::string& name) {
    return cluster->get_host(name).get_store().get_copy(volume_id).allocated_bytes;
  }
};

TEST_F(Rebuild, StartsAtOnceAfterASlowMark) {
  mark_mirror();
  run_for(3s);
  EXPECT_EQ(format_members(), "n0 n2 n1");
  EXPECT_EQ(get_view().complete_copies.size(), 2);
}

TEST_F(Rebuild, StartsIfASlowMarkOutlastsAMaintenance) {
  ASSERT_TRUE(caller->run_task(set_maintenance(get_transport(), get_entries("n1"), /*is_enabled=*/true, {})));
  mark_mirror();
  const Instant start_time = cluster->simulator.get_time();
  ASSERT_TRUE(caller->run_task(set_maintenance(get_transport(), get_entries("n1"), /*is_enabled=*/false, {})));
  EXPECT_LT((cluster->simulator.get_time() - start_time) / 1s, 15);
  EXPECT_EQ(get_view().complete_copies.size(), 2);
  set_node_intent("n1", {.slow_cause = SlowCause::none});
  run_for(15s);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(Rebuild, SlowNodeKeepsACopyThatFitsNowhereElse) {
  limit_witness(kDataSize * 21 / 20);
  mark_mirror();
  run_for(2min);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(Rebuild, SlowMarkPassesOverAWitnessThatLacksRoom) {
  expect_spare_after({.slow_cause = SlowCause::link});
  EXPECT_EQ(get_view().complete_copies.size(), 2);
}

TEST_F(Rebuild, MaintenancePassesOverAWitnessThatLacksRoom) {
  expect_spare_after({.is_in_maintenance = true});
  set_node_intent("n1", {.is_in_maintenance = false});
  run_for(10s);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(Rebuild, MaintenanceUsesAWitnessThatLacksRoomIfNoSpareExists) {
  limit_witness(kDataSize * 21 / 20);
  set_node_intent("n1", {.is_in_maintenance = true});
  run_for(3s);
  EXPECT_EQ(format_members(), "n0 n2 n1");
}

TEST_F(Rebuild, SlowNodeKeepsItsCopyIfTheSpareFails) {
  set_capacity("n2", kDataSize * 21 / 20);
  run_for(10s);
  const Generation generation = get_configuration().generation;
  int exchange_count = 0;
  // The first spare fails only during the ballot.
  filter.is_rejected = [&](const ReceivedCall& call) {
    return call.method == std::to_underlying(Method::exchange) && call.server_name > "n2" && ++exchange_count > 1;
  };
  mark_mirror();
  run_for(30s);
  filter.is_rejected = {};
  EXPECT_EQ(format_members(), "n0 n1 n2");
  EXPECT_EQ(get_configuration().generation, generation + 1);
  EXPECT_TRUE(write_data());
}

TEST_F(Rebuild, ContinuesAfterTheEndOfASlowMark) {
  data_size = 8 * kMiB;
  ASSERT_TRUE(write_data());
  cluster->network.set_link_rate("n2", kMiB);
  mark_mirror();
  run_for(3s);
  filter.is_rejected = [](const ReceivedCall& call) { return call.method == std::to_underlying(Method::subscribe); };
  set_node_intent("n1", {.slow_cause = SlowCause::none});
  run_for(15s);
  EXPECT_EQ(get_view().complete_copies.size(), 2);
}

TEST_F(Rebuild, FormerOwnerTakesOverFromASlowNodeThatMerges) {
  crash_owner_during_backfill();
  start_node("n0");
  EXPECT_TRUE(has_expected_data());
  run_for(10s);
  EXPECT_EQ(format_members(), "n0 n2 n1");
  expect_redundant_data();
}

// tests/known_bugs runs the disabled tests.
TEST_F(Rebuild, DISABLED_ServesSoonAfterTheOwnerIsLost) {
  crash_owner_during_backfill();
  const bool is_expected = has_expected_data();
  EXPECT_TRUE(is_expected);
}

TEST_F(TransferOrder, FailoverDoesNotWaitForASlowOutsider) {
  cluster->network.set_cpu_costs("n5", {.message = 200ms});
  stop_node("n0");
  EXPECT_LT(time_write(), 3s);
}

TEST_F(TransferOrder, DISABLED_FailoverDoesNotWaitForASlowWitness) {
  cluster->network.set_cpu_costs("n2", {.message = 200ms});
  stop_node("n0");
  const bool is_expected = has_expected_data();
  EXPECT_TRUE(is_expected);
}

TEST_F(Rebuild, MergeContinuesIfTheFormerOwnerFailsAgain) {
  // A spare becomes the mirror, so the witness outlasts the former owner.
  set_capacity("n2", kDataSize * 21 / 20);
  run_for(10s);
  crash_owner_during_backfill();
  bool has_ballot_begun = false;
  filter.is_rejected = [&](const ReceivedCall& call) {
    if (call.method != std::to_underlying(Method::exchange)) return false;
    has_ballot_begun |= decode<ExchangeRequest>(call.body).value().action == Action::prepare;
    return has_ballot_begun && call.server_name == "n0";
  };
  start_node("n0");
  run_for(3min);
  EXPECT_TRUE(has_ballot_begun);
  EXPECT_EQ(get_view().complete_copies.size(), 2);
  filter.is_rejected = {};
  run_for(20s);
  EXPECT_FALSE(has_copy_on(get_configuration(), "n1"));
  expect_redundant_data();
}

TEST_F(Rebuild, ReturnDoesNotFillANodeThatLacksRoom) {
  stop_node("n1");
  data_size = 8 * kMiB;
  ASSERT_TRUE(write_data());
  cluster->get_host("n1").store_options.capacity_bytes = 6 * kMiB;
  start_node("n1");
  std::uint64_t max_stored_bytes = 0;
  for (int count = 0; count < 600; ++count) {
    run_for(100ms);
    max_stored_bytes = std::max(max_stored_bytes, get_stored_bytes("n1"));
  }
  EXPECT_LT(max_stored_bytes, kMiB);
  EXPECT_FALSE(get_configuration().displacement);
  expect_redundant_data();
}

TEST_F(Rebuild, ReturnThatWaitsForSpaceEndsWithItsDisplacement) {
  stop_node("n1");
  data_size = 8 * kMiB;
  ASSERT_TRUE(write_data());
  run_for(10s);
  cluster->get_host("n1").store_options.capacity_bytes = 6 * kMiB;
  start_node("n1");
  run_for(10s);
  ASSERT_TRUE(get_view().move);
  // A spare replaces n0, since the copy does not fit on the witness.
  set_node_intent("n0", {.is_in_maintenance = true});
  run_for(3s);
  ASSERT_EQ(get_configuration().witness.name, "n1");
  set_node_intent("n0", {.is_in_maintenance = false});
  run_for(20s);
  EXPECT_FALSE(get_view().move);
  EXPECT_EQ(format_members(), "n0 n2 n1");
  expect_redundant_data();
}

TEST_F(Rebuild, DoesNotFillAWitnessThatLacksRoom) {
  data_size = 8 * kMiB;
  ASSERT_TRUE(write_data());
  limit_witness(6 * kMiB);
  stop_node("n1");
  ASSERT_TRUE(has_expected_data());
  run_for(5min);
  EXPECT_EQ(format_members(), "n0 n2 n1");
  EXPECT_LT(get_stored_bytes("n2"), kMiB);
}

TEST_F(Rebuild, UsesTheHeadroomOnlyAfterTheGracePeriod) {
  data_size = 8 * kMiB;
  ASSERT_TRUE(write_data());
  limit_witness(data_size * 27 / 25);
  stop_node("n1");
  ASSERT_TRUE(has_expected_data());
  run_for(30s);
  EXPECT_LT(get_stored_bytes("n2"), kMiB);
  run_for(1min);
  EXPECT_EQ(get_view().complete_copies.size(), 2);
}

TEST_F(Rebuild, IsNotRepeatedForEachPauseOfAMirror) {
  for (std::uint64_t offset = 8 * kMiB; offset < 48 * kMiB; offset += 8 * kMiB) {
    ASSERT_TRUE(caller->run_task([](Transport& transport, block::Command write) -> Task<bool> {
      const std::unique_ptr<Client> client = create_client(transport, {10s});
      const auto volume = co_await client->open_volume("v0");
      co_return volume&& co_await (*volume)->execute(
          {encode(write), Bytes::copy_from(std::string(8 * kMiB, 'x')), true});
    }(get_transport(), block::Write{.offset = offset})));
  }
  const std::uint64_t initial_bytes = cluster->network.get_byte_count();
  for (int count = 0; count < 3; ++count) {
    cluster->get_host("n1").get_process().freeze(/*stops_clock=*/false);
    ASSERT_TRUE(write_data());
    run_for(10s);
    cluster->get_host("n1").get_process().resume();
    run_for(15s);
  }
  run_for(1min);
  EXPECT_EQ(format_members(), "n0 n1 n2");
  EXPECT_LT(cluster->network.get_byte_count() - initial_bytes, 60 * kMiB);
}

}  // namespace
}  // namespace fhv
