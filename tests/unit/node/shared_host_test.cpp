// Failovers and moves where each host runs two nodes.

#include "protocol/peer_messages.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

// Nodes i and i + 6 share a host.
class SharedHost : public VolumeFixture {
 protected:
  void SetUp() override { start_volume({.node_count = 9, .rack_count = 6, .node = node_options, .machine_count = 6}); }

  void cordon_all_except(const std::string& name) {
    for (const NodeEntry& entry : get_transport().list_nodes())
      set_node_intent(entry.name, {.is_cordoned = entry.name != name});
  }

  // Only the hosts of the owner and the witness still reach each other.
  void isolate_two_hosts() {
    for (const char* inside : {"n0", "n6", "n2", "n8"}) {
      for (const char* outside : {"n1", "n7", "n3", "n4", "n5"}) cluster->network.block_link(inside, outside);
    }
  }

  // For the nodes, n7 answers at the address of n3. It is on the host of the mirror.
  void reuse_address() {
    filter.rewrite_reply = [node = get_node("n7")](const ReceivedCall& call, const Bytes& body) {
      const auto replace_node = [&](auto reply) {
        reply->node = node;
        return encode(*reply);
      };
      if (call.server_name != "n3" || call.client_name == "operator") return body;
      if (call.method == std::to_underlying(Method::probe)) return replace_node(decode<ProbeReply>(body));
      return call.method == std::to_underlying(Method::get_node) ? replace_node(decode<NodeStatus>(body)) : body;
    };
  }
};

using SharedHostWithoutKeepers = WithoutKeepers<SharedHost>;

TEST_F(SharedHostWithoutKeepers, SpareOnTheHostOfTheWitnessServesOnlyWithARecorder) {
  cordon_all_except("n8");
  isolate_two_hosts();
  EXPECT_FALSE(write_data());
  ASSERT_EQ(format_members(), "n0 n8 n1");
  cluster->network.unblock_link("n0", "n4");
  run_for(10s);
  EXPECT_TRUE(write_data());
}

TEST_F(SharedHost, NodeAtTheAddressOfAnotherDoesNotBecomeTheSpare) {
  cordon_all_except("n3");
  reuse_address();
  stop_node("n0");
  EXPECT_TRUE(write_data());
  EXPECT_EQ(format_members(), "n1 n2 n0");
}

TEST_F(SharedHost, NodeAtTheAddressOfAnotherDoesNotBecomeTheWitness) {
  reuse_address();
  const VerbRequest request{
      .target = get_owner_target(get_configuration()), .verb = Verb::replace_witness, .node_name = "n3"};
  EXPECT_EQ(get_error_code(caller->call_node("n0", request)), ErrorCode::unreachable);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

}  // namespace
}  // namespace fhv
