// Both copies of a volume are damaged within one chunk of a transfer (R14).

#include "damage_fixture.h"
#include "fleet/snapshots.h"
#include "node/metadata.h"
#include "orchestrator/summary.h"
#include "protocol/peer_messages.h"

namespace fhv {
namespace {

using DoubleDamage = DamageFixture;

TEST_F(DoubleDamage, ReadSucceedsAndBothCopiesAreRepairedIfAdjacentBlocksAreDamaged) {
  damage_block(configuration.owner, 5);
  damage_block(configuration.mirror, 6);
  const Result<IoReply> reply = read_blocks(5, 2);
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(Bytes::concatenate(reply->data).view(), std::string(kBlockSize, 'f') + std::string(kBlockSize, 'g'));
  cluster->simulator.run_for(10s);
  EXPECT_EQ(caller->run_task(verify_volume(get_transport(), configuration)).value().difference, "");
  EXPECT_EQ(scan().volumes.at(configuration.volume).configuration.generation, configuration.generation);
}

TEST_F(DoubleDamage, BlockThatBothCopiesLostDoesNotBlockTheRepairOfOthers) {
  for (const std::uint64_t index : {1, 3, 9, 70}) damage_block(configuration.owner, index);
  for (const std::uint64_t index : {2, 3, 12}) damage_block(configuration.mirror, index);
  EXPECT_NE(caller->run_task(verify_volume(get_transport(), configuration)).value().difference, "");
  cluster->simulator.run_for(60s);
  for (const Member& copy : {configuration.owner, configuration.mirror})
    EXPECT_EQ(list_damaged_blocks(copy), std::vector<std::uint64_t>{3}) << copy.name;
  EXPECT_TRUE(read_blocks(4, 12));
  EXPECT_FALSE(read_blocks(3, 1));
}

TEST_F(DoubleDamage, ReadOfABlockThatBothCopiesLostFailsWithoutAFailover) {
  damage_block(configuration.owner, 3);
  for (const std::uint64_t index : {3, 70}) damage_block(configuration.mirror, index);
  const Result<IoReply> reply = read_blocks(3, 1);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::corrupt);
  expect_original_copies();
  EXPECT_TRUE(read_blocks(4, kBlockCount - 4));
  write_block(3);
  expect_original_content();
}

TEST_F(DoubleDamage, ReadRepairsABlockAdjacentToOneThatBothCopiesLost) {
  for (const std::uint64_t index : {3, 4}) damage_block(configuration.owner, index);
  damage_block(configuration.mirror, 3);
  const Result<IoReply> reply = read_blocks(4, 1);
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(Bytes::concatenate(reply->data).view(), std::string(kBlockSize, 'e'));
  expect_original_copies();
}

TEST_F(DoubleDamage, CrashedOwnerResumesItsRoleDespiteABlockThatBothCopiesLost) {
  damage_block(configuration.owner, 3);
  for (const std::uint64_t index : {3, 70}) damage_block(configuration.mirror, index);
  stop_node(configuration.owner);
  write_block(0);
  cluster->simulator.run_for(2min);
  start_node(configuration.owner);
  cluster->simulator.run_for(1min);
  EXPECT_FALSE(read_blocks(3, 1));
  cluster->simulator.run_for(1min);
  EXPECT_TRUE(is_redundant(scan().volumes.at(configuration.volume)));
  EXPECT_TRUE(read_blocks(4, kBlockCount - 4));
}

TEST_F(DoubleDamage, NewMirrorIsFilledFromADamagedOwnerAndADamagedSupersededCopy) {
  for (const std::uint64_t index : {1, 3, 5}) damage_block(configuration.owner, index);
  for (const std::uint64_t index : {2, 4, 6}) damage_block(configuration.mirror, index);
  replace_mirror();
  expect_original_content();
}

TEST_F(DoubleDamage, NewMirrorIsFilledIfTheSupersededCopyIsDamagedInOverwrittenData) {
  damage_block(configuration.mirror, 2);
  damage_block(configuration.owner, 3);
  stop_node(configuration.mirror);
  replace_mirror();
  write_block(2);
  start_node(configuration.mirror);
  expect_original_content();
}

TEST_F(DoubleDamage, DifferentDamagedKeysAreRepairedWithoutAFailover) {
  damage_keys(configuration.owner, 0, 2);
  damage_keys(configuration.mirror, 1, 2);
  write_block(0);  // A new client's first write scans the request slots.
  expect_original_copies();
  ASSERT_TRUE(caller->run_task(verify_volume(get_transport(), configuration)));
  cluster->simulator.run_for(1min);
  for (const Member& copy : {configuration.owner, configuration.mirror})
    EXPECT_EQ(list_damaged_blocks(copy), std::vector<std::uint64_t>{}) << copy.name;
  expect_original_content();
}

TEST_F(DoubleDamage, KeysThatBothCopiesLostCauseNoFailover) {
  for (const Member& copy : {configuration.owner, configuration.mirror}) damage_keys(copy, 0, 1);
  const Result<IoReply> reply = caller->run_task(execute_command(block::Write{}, Bytes::allocate_zeroed(kBlockSize)));
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::corrupt);
  expect_original_copies();
  EXPECT_TRUE(read_blocks(0, kBlockCount));
}

TEST_F(DoubleDamage, DrainCarriesABlockThatBothCopiesLost) {
  for (const std::uint64_t index : {3, 9}) damage_block(configuration.owner, index);
  for (const std::uint64_t index : {3, 70}) damage_block(configuration.mirror, index);
  const auto orchestrator = start_orchestrator("orchestrator");
  for (const Member& copy : {configuration.owner, configuration.mirror}) {
    start_drain(copy);
    cluster->simulator.run_for(1min);
    EXPECT_EQ(find_role(get_view().configuration, copy.id), Role::none);
    EXPECT_FALSE(has_data(copy));
  }
  const Configuration moved = get_view().configuration;
  for (const Member& copy : {moved.owner, moved.mirror}) {
    EXPECT_EQ(list_damaged_blocks(copy), std::vector<std::uint64_t>{3});
    stop_node(copy);
    start_node(copy);
    cluster->simulator.run_for(1min);
  }
  EXPECT_EQ(get_view().damage, "LOST on both copies until overwritten: 4096 bytes at offset 12288 of object 0");
  EXPECT_TRUE(format_fleet_metrics(scan()).contains("\nfhv_fleet_volumes_damaged 1\n"));
  EXPECT_EQ(read_blocks(3, 1).error().code, ErrorCode::corrupt);
  write_block(3);
  expect_original_content();
  EXPECT_TRUE(format_fleet_metrics(scan()).contains("\nfhv_fleet_volumes_damaged 0\n"));
  EXPECT_EQ(get_view().damage, "");
}

TEST_F(DoubleDamage, NewMirrorIsCompletedFromADamagedOwnerAndTheReturningCopySuppliesTheLostBlock) {
  damage_block(configuration.owner, 3);
  stop_node(configuration.mirror);
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(10min);
  EXPECT_TRUE(is_redundant(get_view()));
  EXPECT_NE(get_view().damage, "");
  EXPECT_TRUE(read_blocks(4, kBlockCount - 4));
  start_node(configuration.mirror);
  expect_original_content();
  EXPECT_EQ(get_view().damage, "");
  EXPECT_FALSE(has_data(configuration.mirror));
}

TEST_F(DoubleDamage, BlocksThatTheOwnerSalvagesDuringTheMirrorsComparisonAreNoDifference) {
  for (std::uint64_t index = 1; index < kBlockCount; index += 4) damage_block(configuration.owner, index);
  stop_node(configuration.mirror);
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(10min);
  start_node(configuration.mirror);
  expect_original_content();
  EXPECT_EQ(get_view().damage, "");
  EXPECT_FALSE(has_data(configuration.mirror));
}

// The repair outlives the owner role, which it must not consult about further sources.
TEST_F(DoubleDamage, RepairOfAReadEndsWithItsGeneration) {
  damage_block(configuration.owner, 3);
  stop_node(configuration.mirror);
  replace_mirror();
  write_block(0);
  const Configuration displaced = get_view().configuration;
  int stale_pull_count = 0;
  FunctionFilter filter;
  filter.is_rejected = [&](const ReceivedCall& call) {
    stale_pull_count += call.client_name == displaced.owner.name &&
                        call.method == std::to_underlying(PullChangesRequest::kMethod) &&
                        decode<PullChangesRequest>(call.body).value().target.generation == displaced.generation;
    return false;
  };
  cluster->network.block_link(displaced.mirror.name, displaced.owner.name);
  const IoRequest request{.target = get_owner_target(displaced),
                          .command = encode(block::Command(block::Read{3 * kBlockSize, kBlockSize}))};
  const auto reader = cluster->create_caller("reader");
  reader->spawn([](Transport& transport, std::string node_name, IoRequest read) -> Task<> {
    co_await transport.call(node_name, read, {Channel::data, 1min});
  }(reader->get_transport(), displaced.owner.name, request));
  cluster->simulator.run_for(100ms);
  cluster->network.set_call_filter(&filter);
  start_node(configuration.mirror);
  write_block(0);
  EXPECT_GT(get_view().configuration.generation, displaced.generation);
  cluster->network.unblock_link(displaced.mirror.name, displaced.owner.name);
  expect_original_content();
  EXPECT_EQ(stale_pull_count, 0);
  cluster->network.set_call_filter(nullptr);
}

TEST_F(DoubleDamage, NewMirrorRecordsALostBlockWhoseOlderVersionIsIntact) {
  ASSERT_TRUE(caller->run_task(snapshot::create_snapshot(get_transport(), {"v0", "s"})));
  write_block(3);
  damage_block(configuration.owner, 3);
  stop_node(configuration.mirror);
  const auto orchestrator = start_orchestrator("orchestrator");
  const SimulatedHost& host = cluster->get_host(configuration.witness.name);
  const auto is_complete = [&] {
    const CopyState& copy = host.get_image().get_copy(configuration.volume).state;
    return copy.applied > 0 && copy.gaps.empty();
  };
  ASSERT_TRUE(cluster->simulator.run_until(is_complete, 10min));
  MemoryStore mirror({}, host.get_image());
  const ScrubState state = load_scrub_state(mirror);
  ASSERT_EQ(state.findings.size(), 1);
  EXPECT_EQ(state.findings.front().lost_ranges.size(), 1);
}

// It has missed removed tombstones, so its seed starts from nothing.
TEST_F(DoubleDamage, CopyThatTakesItsRoleBackAfterAnHourSuppliesTheLostBlockBeforeItIsRebuilt) {
  damage_block(configuration.owner, 3);
  stop_node(configuration.mirror);
  for (int round = 0; round < 4; ++round) {
    write_block(7);
    cluster->simulator.run_for(15min);
  }
  ASSERT_NE(get_view().damage, "");
  start_node(configuration.mirror);
  expect_original_content();
  EXPECT_EQ(get_view().configuration.mirror.id, configuration.mirror.id);
  EXPECT_EQ(get_view().damage, "");
}

TEST_F(DoubleDamage, CopyThatBecomesMirrorAsItReturnsAfterAnHourSuppliesTheLostBlockBeforeItIsRebuilt) {
  damage_block(configuration.owner, 3);
  stop_node(configuration.mirror);
  for (int round = 0; round < 4; ++round) {
    write_block(7);
    cluster->simulator.run_for(15min);
  }
  ASSERT_NE(get_view().damage, "");
  start_node(configuration.mirror);
  stop_node(configuration.witness);  // It has been the mirror since the failover.
  write_block(7);
  EXPECT_EQ(get_view().configuration.mirror.id, configuration.mirror.id);
  start_node(configuration.witness);
  expect_original_content();
}

}  // namespace
}  // namespace fhv
