// Reads of a damaged block while the mirror lacks the old data.

#include "damage_fixture.h"

namespace fhv {
namespace {

class DegradedRead : public DamageFixture {
 protected:
  void expect_readable_block() {
    const Result<IoReply> reply = read_blocks(kBlockCount - 1, 1);
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_EQ(Bytes::concatenate(reply->data).view(),
              std::string(kBlockSize, static_cast<char>('a' + kBlockCount - 1)));
  }
};

TEST_F(DegradedRead, NodeInMaintenanceSuppliesTheBlock) {
  const std::vector<NodeEntry> entries = select_nodes(get_transport(), "", {configuration.mirror.name}).value();
  caller->run_task(set_intent(get_transport(), entries, {.is_in_maintenance = true}));
  cluster->simulator.run_for(10s);
  ASSERT_EQ(get_view().configuration.mirror.id, configuration.witness.id);
  cluster->network.set_link_rate(configuration.witness.name, 16 * kKiB);
  damage_block(configuration.owner, kBlockCount - 1);
  expect_readable_block();
  EXPECT_FALSE(is_redundant(get_view()));
}

// The last block is written while the mirror's node is down, and then damaged on the owner.
class SubstituteMirror : public DegradedRead {
 protected:
  void SetUp() override {
    DegradedRead::SetUp();
    // Keeps the substitute's backfill, which the damage starts, from reaching that block.
    report_filter.is_rejected = [&](const ReceivedCall& call) {
      return call.client_name == configuration.witness.name && call.method == std::to_underlying(Method::split_changes);
    };
    cluster->network.set_call_filter(&report_filter);
    stop_node(configuration.mirror);
    write_block(kBlockCount - 1);
    cluster->simulator.run_for(5s);
    ASSERT_EQ(get_view().configuration.mirror.id, configuration.witness.id);
    damage_block(configuration.owner, kBlockCount - 1);
  }
};

TEST_F(SubstituteMirror, SuppliesALaterWriteToARead) { expect_readable_block(); }

TEST_F(SubstituteMirror, SuppliesALaterWriteBeforeItsCopyIsDeleted) {
  start_node(configuration.mirror);
  cluster->simulator.run_for(5min);
  ASSERT_EQ(get_view().configuration.mirror.id, configuration.mirror.id);
  EXPECT_FALSE(has_data(configuration.witness));
  expect_original_content();
}

TEST_F(DegradedRead, FailureIsNotFinalWhileTheSupersededCopyIsDown) {
  cluster->network.set_link_rate(configuration.witness.name, 8 * kKiB);
  stop_node(configuration.mirror);
  replace_mirror();
  cluster->simulator.run_for(1s);
  damage_block(configuration.owner, kBlockCount - 1);
  const Result<IoReply> reply = read_blocks(kBlockCount - 1, 1);
  ASSERT_FALSE(reply);
  EXPECT_TRUE(is_retryable(reply.error())) << reply.error().message;
  start_node(configuration.mirror);
  expect_readable_block();
}

// An operator's failover leaves no displacement, and the first generation after the backfill lists no backfill source.
TEST_F(DegradedRead, SupersededWitnessIsConsultedInLaterGenerations) {
  stop_node(configuration.mirror);
  damage_block(configuration.owner, kBlockCount - 1);
  replace_mirror();
  cluster->simulator.run_for(2min);
  stop_node(configuration.witness);
  start_node(configuration.witness);
  write_block(0);
  const Configuration current = get_view().configuration;
  ASSERT_TRUE(current.backfill_sources.empty());
  ASSERT_FALSE(current.displacement);
  ASSERT_EQ(current.witness.id, configuration.mirror.id);
  const Result<IoReply> reply = read_blocks(kBlockCount - 1, 1);
  ASSERT_FALSE(reply);
  EXPECT_TRUE(is_retryable(reply.error())) << reply.error().message;
  start_node(configuration.mirror);
  expect_readable_block();
}

// Only the first mirror, which is no member any more, still has the last block.
class UnreleasedCopy : public DegradedRead {
 protected:
  void SetUp() override {
    DegradedRead::SetUp();
    report_filter.is_rejected = [](const ReceivedCall& call) {
      return call.method == std::to_underlying(Method::release_copy);
    };
    cluster->network.set_call_filter(&report_filter);
    replace_mirror();
    cluster->simulator.run_for(2min);
    const Configuration replaced = get_view().configuration;
    const SimulatedHost& witness = *std::ranges::find_if(cluster->hosts, [&](const SimulatedHost& host) {
      return find_role(replaced, host.get_member()->id) == Role::none;
    });
    const VerbRequest request{
        .target = get_owner_target(replaced), .verb = Verb::replace_witness, .node_name = witness.get_name()};
    ASSERT_TRUE(caller->call_node(replaced.owner.name, request));
    cluster->simulator.run_for(1min);
    ASSERT_TRUE(get_view().configuration.backfill_sources.empty());
    damage_block(replaced.owner, kBlockCount - 1);
    damage_block(replaced.mirror, kBlockCount - 1);
  }
};

TEST_F(UnreleasedCopy, SuppliesTheBlock) { expect_readable_block(); }

// tests/known_bugs runs it.
TEST_F(UnreleasedCopy, DISABLED_IsAwaitedWhileItsNodeIsDown) {
  stop_node(configuration.mirror);
  const Result<IoReply> reply = read_blocks(kBlockCount - 1, 1);
  const bool is_expected = !reply && is_retryable(reply.error());
  EXPECT_TRUE(is_expected);
}

TEST_F(DegradedRead, FailureIsFinalOnceTheWitnessHasDeletedItsCopy) {
  replace_mirror();
  cluster->simulator.run_for(5min);
  ASSERT_FALSE(has_data(configuration.mirror));
  damage_block(configuration.owner, kBlockCount - 1);
  damage_block(configuration.witness, kBlockCount - 1);
  const Result<IoReply> reply = read_blocks(kBlockCount - 1, 1);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::corrupt) << reply.error().message;
}

// The backfill has ended while the replaced node, which alone has the last block, was down.
class BackfilledLoss : public DegradedRead {
 protected:
  void SetUp() override {
    DegradedRead::SetUp();
    stop_node(configuration.mirror);
    damage_block(configuration.owner, kBlockCount - 1);
    write_block(0);
    cluster->simulator.run_for(2min);
    ASSERT_EQ(list_damaged_blocks(configuration.witness), std::vector{kBlockCount - 1});
  }
};

TEST_F(BackfilledLoss, IsFinalOnlyOnceTheReplacedNodeIsRetired) {
  const Result<IoReply> early_reply = read_blocks(kBlockCount - 1, 1);
  ASSERT_FALSE(early_reply);
  EXPECT_TRUE(is_retryable(early_reply.error())) << early_reply.error().message;
  retire_members({configuration.mirror}, {.are_nodes_powered_off = true});
  const Result<IoReply> late_reply = read_blocks(kBlockCount - 1, 1);
  ASSERT_FALSE(late_reply);
  EXPECT_EQ(late_reply.error().code, ErrorCode::corrupt) << late_reply.error().message;
}

TEST_F(BackfilledLoss, IsRepairedByANodeThatWaitsBehindAnotherMove) {
  const Configuration current = get_view().configuration;
  const SimulatedHost& destination = *std::ranges::find_if(cluster->hosts, [&](const SimulatedHost& host) {
    return host.is_running() && find_role(current, host.get_member()->id) == Role::none;
  });
  const SeedRequest seed{.target = {current.volume, destination.get_member()->id, current.generation},
                         .plan = {.id = MoveId{1},
                                  .source = current.owner.id,
                                  .source_name = current.owner.name,
                                  .destination_name = destination.get_name()},
                         .owner = current.owner};
  ASSERT_TRUE(caller->call_node(destination.get_name(), seed));
  start_node(configuration.mirror);
  cluster->simulator.run_for(2min);
  ASSERT_EQ(get_view().configuration.mirror.id, current.mirror.id);
  EXPECT_TRUE(list_damaged_blocks(current.owner).empty());
  EXPECT_TRUE(list_damaged_blocks(current.mirror).empty());
}

}  // namespace
}  // namespace fhv
