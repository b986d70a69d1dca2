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

}  // namespace
}  // namespace fhv
