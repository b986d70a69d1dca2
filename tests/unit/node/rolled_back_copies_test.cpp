// Both copies of a generation return with old disks, or never return (R13, R18).

#include "protocol/client_messages.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

class RolledBackCopies : public VolumeFixture {
 protected:
  void save_disks() {
    for (const char* name : {"n0", "n1"}) disks[name] = cluster->get_host(name).get_durable_image();
  }

  void stop_and_roll_back_copies() {
    for (const auto& [name, disk] : disks) {
      stop_node(name);
      cluster->get_host(name).replace_disk(disk);
    }
  }

  void replace_all_members() {
    move_copy("n0", "n3");
    move_copy("n1", "n4");
    const VerbRequest request{
        .target = get_owner_target(get_configuration()), .verb = Verb::replace_witness, .node_name = "n5"};
    ASSERT_TRUE(caller->call_node("n3", request));
    run_for(10min);  // The announcements to the previous witness end.
  }

  Configuration get_local_configuration(const std::string& name) {
    return caller->call_node(name, LocateRequest{.volume = volume_id}).value().configuration;
  }

  std::map<std::string, StoreImage> disks;
};

TEST_F(RolledBackCopies, LearnTheGenerationThatTheWitnessMissed) {
  save_disks();
  stop_node("n2");
  replace_all_members();
  stop_and_roll_back_copies();
  cluster->start_hosts();
  run_for(10s);
  const FleetView view = caller->run_task(scan_fleet(get_transport(), {.confirms_authority = true}));
  EXPECT_EQ(view.volumes.at(volume_id).authoritative, std::vector<std::string>{"n3"});
  EXPECT_EQ(get_local_configuration("n0").owner.name, "n3");
}

TEST_F(RolledBackCopies, LearnTheDeletionThatTheWitnessMissed) {
  save_disks();
  stop_node("n2");
  ASSERT_TRUE(caller->call_node("n0", VerbRequest{get_owner_target(get_configuration()), Verb::erase}));
  run_for(1s);
  stop_and_roll_back_copies();
  cluster->start_hosts();
  run_for(10s);
  EXPECT_TRUE(get_local_configuration("n0").is_deleted);
}

TEST_F(RolledBackCopies, RestartedMembersResumeWithoutTheOtherNodes) {
  for (SimulatedHost& host : cluster->hosts) host.crash(true);
  for (const char* name : {"n0", "n1", "n2"}) start_node(name);
  EXPECT_TRUE(has_expected_data());
}

TEST_F(RolledBackCopies, StopIfTheyLackAWriteFromJustBeforeTheirCrash) {
  ASSERT_TRUE(write_data());
  save_disks();
  run_for(20ms);
  ASSERT_TRUE(write_data());
  run_for(1ms);
  stop_and_roll_back_copies();
  cluster->start_hosts();
  run_for(10s);
  EXPECT_EQ(get_view().lost_mutation_count, 1);
}

TEST_F(RolledBackCopies, StopAlthoughTheWitnessHasRestartedSinceTheWrite) {
  ASSERT_TRUE(write_data());
  save_disks();
  ASSERT_TRUE(write_data());
  run_for(6s);
  stop_and_roll_back_copies();
  StoreImage witness_disk = cluster->get_host("n2").get_durable_image();
  stop_node("n2");
  cluster->get_host("n2").replace_disk(std::move(witness_disk));
  cluster->start_hosts();
  run_for(10s);
  EXPECT_EQ(get_view().lost_mutation_count, 1);
}

TEST_F(RolledBackCopies, WitnessThatMissedTheActivationDoesNotCancelTheClaimOfALiveVolume) {
  const std::vector<NodeId> copy_ids{get_node("n0").id, get_node("n1").id};
  Configuration claim = get_configuration();
  ASSERT_TRUE(caller->call_node("n0", VerbRequest{get_owner_target(claim), Verb::erase}));
  volume_id = claim.volume = VolumeId{7};
  claim.generation = 0;
  for (const char* name : {"n0", "n1", "n2"}) ASSERT_TRUE(caller->call_node(name, ClaimRequest{{claim}}));
  filter.is_rejected = [](const ReceivedCall& call) {
    return call.client_name == "n2" || (call.server_name == "n2" && call.client_name != "operator");
  };
  ASSERT_FALSE(caller->call_node("n0", ResolveClaimsRequest{{volume_id}}).value().errors.front());
  replace_all_members();
  stop_node("n0");
  stop_node("n1");
  set_node_intent("n2", {.retired_nodes = copy_ids});
  run_for(5min);
  EXPECT_FALSE(get_local_configuration("n2").is_deleted);
  filter.is_rejected = nullptr;
  run_for(2min);
  EXPECT_EQ(get_local_configuration("n2").owner.name, "n3");
}

}  // namespace
}  // namespace fhv
