// Verbs for an owner that answers the other nodes, but not the operator.

#include "volume_fixture.h"

namespace fhv {
namespace {

class RelayedVerb : public VolumeFixture {
 protected:
  void disconnect_operator(const std::string& node_name) {
    cluster->network.block_link("operator", node_name);
    cluster->network.block_link(node_name, "operator");
  }
};

TEST_F(RelayedVerb, MirrorOrElseWitnessPassesAnAttachOnToTheOwner) {
  for (const std::string node_name : {"n0", "n1"}) {
    ASSERT_TRUE(send_verb({.verb = "detach", .node_name = "n0"}));
    disconnect_operator(node_name);
    const Result<VolumeStatus> status = send_verb({.verb = "attach", .node_name = "n0"});
    ASSERT_TRUE(status) << status.error().message;
    EXPECT_EQ(status->node.name, "n0");
    EXPECT_EQ(status->state, LocalState::attached);
    run_for(1s);
  }
}

TEST_F(RelayedVerb, OwnerRefusesAStaleOrRepeatedVerb) {
  disconnect_operator("n0");
  const Generation generation = get_configuration().generation;
  ASSERT_TRUE(send_verb({.verb = "detach", .node_name = "n0"}));
  EXPECT_EQ(get_error_code(send_verb({.verb = "detach", .node_name = "n0"})), ErrorCode::wrong_state);
  ASSERT_TRUE(send_verb({.verb = "attach", .node_name = "n0"}));
  EXPECT_EQ(get_error_code(send_verb({.verb = "detach", .node_name = "n0", .generation = generation})),
            ErrorCode::stale_generation);
}

TEST_F(RelayedVerb, VerbForAStoppedOwnerFailsAsUnreachable) {
  stop_node("n1");
  stop_node("n0");
  EXPECT_EQ(get_error_code(send_verb({.verb = "detach", .node_name = "n0"})), ErrorCode::unreachable);
}

}  // namespace
}  // namespace fhv
