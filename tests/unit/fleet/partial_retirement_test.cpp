// Members that never return, while further nodes are unresponsive (R21), and claims that lose a member.

#include "fleet/tenant_scope.h"
#include "io/timeouts.h"
#include "lost_disk_fixture.h"
#include "protocol/claim_messages.h"

namespace fhv {
namespace {

const RetirementAssertions kLoneCopyAssertions{.are_nodes_powered_off = true, .are_volumes_undeleted = true};

class PartialRetirement : public LostDiskFixture {
 protected:
  void SetUp() override {
    start_cluster(12, 12, 1);
    configuration = scan().volumes.begin()->second.configuration;
    for (const SimulatedHost& host : cluster->hosts) {
      if (other_nodes.size() < 4 && find_role(configuration, host.get_member()->id) == Role::none)
        other_nodes.push_back(*host.get_member());
    }
    for (const Member& node : other_nodes) stop_node(node);
  }

  Result<Retirement> retire_nodes(std::vector<std::string> names, const RetirementAssertions& assertions = {}) {
    Result<Retirement> retirement = caller->run_task(prepare_retirement(get_transport(), names, false, assertions));
    if (retirement) {
      EXPECT_TRUE(caller->run_task(commit_retirement(get_transport(), *retirement)));
    }
    return retirement;
  }

  bool is_readable() { return caller->run_task(execute_command(block::Read{.length = 512}, {})).has_value(); }

  std::vector<Member> other_nodes;  // They are down.
};

TEST_F(PartialRetirement, ResumesAVolumeWhoseOtherMembersRestarted) {
  for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness}) stop_node(member);
  start_node(configuration.mirror);
  start_node(configuration.witness);
  ASSERT_FALSE(is_readable());

  EXPECT_EQ(retire_nodes({configuration.owner.name}).error().code, ErrorCode::unreachable);
  const Result<Retirement> retirement = retire_nodes({configuration.owner.name}, {.are_nodes_powered_off = true});

  ASSERT_TRUE(retirement) << retirement.error().message;
  EXPECT_EQ(retirement->missed_nodes.size(), other_nodes.size());
  EXPECT_FALSE(retirement->volumes.at(0).is_cross_checked);
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(PartialRetirement, LetsNoMemberContinueAlone) {
  stop_node(configuration.owner);
  stop_node(configuration.witness);
  const std::vector names{configuration.owner.name, configuration.witness.name};
  EXPECT_EQ(retire_nodes(names, kLoneCopyAssertions).error().code, ErrorCode::unreachable);
  EXPECT_EQ(scan().nodes.get_status(configuration.mirror.name).value().intent.banned_nodes.size(), 0);
  // As if the mirror had learned this generation after the command's scan.
  const SetIntentRequest request{.excluded_nodes = {configuration.owner.id, configuration.witness.id}};
  ASSERT_TRUE(caller->call_node(configuration.mirror.name, request));
  EXPECT_FALSE(is_readable());

  for (const Member& node : other_nodes) start_node(node);
  ASSERT_TRUE(retire_nodes(names, kLoneCopyAssertions));
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(PartialRetirement, NeedsNoAnswerFromNodesThatWereRetiredEarlier) {
  for (const Member& node : other_nodes) ASSERT_TRUE(retire_nodes({node.name}));
  stop_node(configuration.owner);
  const Result<Retirement> retirement = retire_nodes({configuration.owner.name}, {.are_nodes_powered_off = true});
  ASSERT_TRUE(retirement) << retirement.error().message;
  EXPECT_TRUE(retirement->missed_nodes.empty());
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(PartialRetirement, CopyContinuesAloneOnceTheNodesThatWereRetiredEarlierAreNamedAgain) {
  for (const Member& node : other_nodes) ASSERT_TRUE(retire_nodes({node.name}));
  stop_node(configuration.owner);
  stop_node(configuration.witness);
  std::vector names{configuration.owner.name, configuration.witness.name};
  ASSERT_FALSE(retire_nodes(names, kLoneCopyAssertions));
  std::ranges::transform(other_nodes, std::back_inserter(names), &Member::name);
  ASSERT_TRUE(retire_nodes(names, kLoneCopyAssertions));
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

class AbandonedClaim : public LostDiskFixture, public testing::WithParamInterface<Role> {
 protected:
  void SetUp() override {
    LostDiskFixture::SetUp();
    claim = {.volume = {1},
             .properties = make_spec("claimed").properties,
             .owner = configuration.owner,
             .mirror = configuration.mirror,
             .witness = configuration.witness};
    members = {claim.owner, claim.mirror, claim.witness};
    for (const Member& member : members) ASSERT_FALSE(caller->call_node(member.name, ClaimRequest{{claim}})->errors[0]);
  }

  Configuration claim;
  std::vector<Member> members;
};

TEST_P(AbandonedClaim, IsNotCancelledIfTheNewNodeOfAnErasedMemberKnowsItsActivation) {
  std::map<std::string, StoreImage> old_disks = copy_disks();
  ASSERT_FALSE(caller->call_node(claim.owner.name, ResolveClaimsRequest{{claim.volume}})->errors[0]);
  cluster->simulator.run_for(1s);
  const Member erased = get_member(claim, GetParam());
  std::erase(members, erased);
  restart_with_disk(erased, {});
  ASSERT_TRUE(caller->call_node(erased.name, InformRequest{claim.volume, members.front()}));
  for (const Member& member : members) stop_node(member);
  for (const Member& member : members) restart_with_disk(member, old_disks[member.name]);
  cluster->simulator.run_for(2min);

  const FleetView view = scan();
  for (const RecordSummary& record : view.volumes.at(claim.volume).records)
    EXPECT_NE(record.state, LocalState::deleted);
}

TEST_P(AbandonedClaim, FreesItsNameAfterAnErasedMemberAndAPowerLoss) {
  for (const Member& member : members) cluster->get_host(member.name).crash(true);
  cluster->get_host(get_member(claim, GetParam()).name).replace_disk({});
  cluster->start_hosts();

  const Status created = caller->run_task(create_volume(get_transport(), make_spec("claimed"), "test"));

  EXPECT_TRUE(created) << created.error().message;
}

// Otherwise an operator takes the fleet for redundant, and the next lost disk leaves the claim without a majority.
TEST_P(AbandonedClaim, IsListedFromTheLossOfAMemberUntilItsCancellation) {
  const auto is_listed = [&] {
    const FleetView view = scan();
    return std::ranges::any_of(list_tenant_volumes(view, ""), [&](const ShardSet& set) {
      return set.get_root().configuration.volume == claim.volume && set.get_worst_state() == VolumeState::degraded;
    });
  };
  EXPECT_FALSE(is_listed());
  const Member erased = get_member(claim, GetParam());
  stop_node(erased);
  EXPECT_TRUE(is_listed());
  restart_with_disk(erased, {});
  EXPECT_TRUE(is_listed());

  cluster->simulator.run_for(2 * kCreatorTimeout);
  EXPECT_FALSE(is_listed());
  std::erase(members, erased);
  restart_with_disk(members.front(), {});
  const Status created = caller->run_task(create_volume(get_transport(), make_spec("claimed"), "test"));
  EXPECT_TRUE(created) << created.error().message;
}

TEST_P(AbandonedClaim, SurvivesTheLossOfAMemberWhileItIsRenewed) {
  const Member erased = get_member(claim, GetParam());
  restart_with_disk(erased, {});
  for (Duration age{}; age < 3 * kCreatorTimeout; age += kClaimRenewalInterval) {
    for (const Member& copy : {claim.owner, claim.mirror})
      ASSERT_TRUE(caller->call_node(copy.name, RenewClaimsRequest{{claim.volume}}));
    cluster->simulator.run_for(kClaimRenewalInterval);
  }
  EXPECT_EQ(scan().volumes.at(claim.volume).configuration.generation, 0);
}

INSTANTIATE_TEST_SUITE_P(, AbandonedClaim, testing::Values(Role::owner, Role::mirror, Role::witness));

}  // namespace
}  // namespace fhv
