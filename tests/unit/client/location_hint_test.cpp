// How many nodes a gateway contacts to find a volume, and that lost or outdated hints give no wrong answer.

#include "base/try.h"
#include "gateway_fixture.h"
#include "naming/hint_holders.h"
#include "protocol/hint_messages.h"

namespace fhv {
namespace {

constexpr std::size_t kNodeCount = 100;

class LocationHintTest : public GatewayFixture {
 protected:
  explicit LocationHintTest(std::size_t node_count = kNodeCount) : GatewayFixture(node_count) {
    open_disks(1);
    // This creator has the whole inventory, so it extends the name index to the fleet.
    EXPECT_TRUE(admin->run_task(create_volume(admin->get_transport(), {{"other", {}, kMiB}}, "test")));
  }

  // Uses a new client.
  Result<Configuration> open_volume(const std::string& name, VolumeId id = {}) {
    transport.reset_counts();
    return gateway->run_task([](Transport& counted, std::string key, VolumeId volume) -> Task<Result<Configuration>> {
      const std::unique_ptr<Client> opener = create_client(counted, {});
      Task<Result<std::shared_ptr<VolumeClient>>> opening =
          volume ? opener->open_volume_by_id(volume) : opener->open_volume(key);
      FHV_TRY_VALUE(co_return, handle, co_await opening);
      co_return handle->get_configuration();
    }(transport, name, id));
  }

  void restart_holders(const std::string& name) {
    for (const std::string& holder : HintHolders(transport.list_nodes()).select_by_name(name))
      cluster.get_host(holder).crash(/*loses_power=*/false);
    cluster.start_hosts();
  }
};

TEST_F(LocationHintTest, OpeningContactsTheHoldersAndTheOwner) {
  const VolumeId id = open_volume("d0").value().volume;
  EXPECT_LE(transport.called_nodes.size(), kHintCopyCount + 1);
  EXPECT_EQ(open_volume("", id).value().properties.name, "d0");
  EXPECT_LE(transport.called_nodes.size(), kHintCopyCount + 1);
}

class LargeFleetHintTest : public LocationHintTest {
 protected:
  LargeFleetHintTest() : LocationHintTest(500) {}

  void freeze_holders(Duration duration, std::size_t first_index = 0) {
    const std::vector<std::string> holders = HintHolders(transport.list_nodes()).select_by_name("d0");
    for (const std::string& holder : std::span(holders).subspan(first_index)) {
      SimulatedProcess& process = cluster.get_host(holder).get_process();
      process.freeze(false);
      admin->spawn([](SimulatedProcess& frozen, Duration delay) -> Task<> {
        co_await sleep_for(delay);
        frozen.resume();
      }(process, duration));
    }
  }
};

TEST_F(LargeFleetHintTest, OpeningSweepsOnlyIfTheHoldersStaySilent) {
  freeze_holders(5s);
  ASSERT_TRUE(open_volume("d0"));
  EXPECT_LE(transport.called_nodes.size(), kHintCopyCount + 1);
  freeze_holders(1h);
  EXPECT_TRUE(open_volume("d0"));
}

TEST_F(LargeFleetHintTest, OpeningWaitsForSilentHoldersIfTheThirdLacksTheHint) {
  const std::string holder = HintHolders(transport.list_nodes()).select_by_name("d0").front();
  cluster.get_host(holder).crash(/*loses_power=*/false);
  cluster.start_hosts();
  freeze_holders(5s, /*first_index=*/1);
  ASSERT_TRUE(open_volume("d0"));
  EXPECT_LT(transport.called_nodes.size(), 100);  // Each attempt also reads the name index.
}

TEST_F(LocationHintTest, NameIndexAloneProvesAbsence) {
  ASSERT_TRUE(admin->run_task(delete_volume(admin->get_transport(), "d0", "test")));
  for (const char* name : {"absent", "d0"}) {
    EXPECT_EQ(open_volume(name).error().code, ErrorCode::not_found);
    EXPECT_LE(transport.called_nodes.size(), 28);
  }
}

TEST_F(LocationHintTest, RecreatedNameLeadsToTheNewVolume) {
  ASSERT_TRUE(admin->run_task(delete_volume(admin->get_transport(), "d0", "test")));
  ASSERT_TRUE(admin->run_task(create_volume(admin->get_transport(), {{"d0", {}, kSectorSize}}, "test")));
  EXPECT_EQ(open_volume("d0").value().properties.size_bytes, kSectorSize);
  EXPECT_LT(transport.called_nodes.size(), 32);
}

TEST_F(LocationHintTest, VolumeWithoutHintsIsFoundAndTheHintsReturn) {
  cluster.simulator.run_for(10s);
  restart_holders("d0");
  EXPECT_TRUE(open_volume("d0"));
  EXPECT_GE(transport.called_nodes.size(), 32);
  cluster.simulator.run_for(kHintRefreshInterval);
  EXPECT_TRUE(open_volume("d0"));
  EXPECT_LE(transport.called_nodes.size(), kHintCopyCount + 1);
}

TEST_F(LocationHintTest, VolumeWithoutHintsOrRunningMembersIsNotAbsent) {
  ASSERT_TRUE(admin->run_task(create_volume(admin->get_transport(), {{"disk", {}, kMiB}, "n50", "n51"}, "test")));
  const Configuration disk = open_volume("disk").value();
  cluster.simulator.run_for(10s);
  restart_holders("disk");  // First, since a member can be a holder.
  for (const Member& member : {disk.owner, disk.mirror, disk.witness})
    cluster.get_host(member.name).get_process().freeze(false);
  EXPECT_EQ(open_volume("disk").error().code, ErrorCode::unreachable);
  EXPECT_EQ(open_volume("", disk.volume).error().code, ErrorCode::unreachable);
}

TEST_F(LocationHintTest, TwoDeadHoldersAndADeadOwnerCauseNoSweep) {
  const std::vector<std::string> holders = HintHolders(transport.list_nodes()).select_by_name("d0");
  for (const std::string& name : std::set<std::string>{holders[0], holders[1], "n0"})
    cluster.get_host(name).crash(/*loses_power=*/true);
  EXPECT_TRUE(open_volume("d0"));
  EXPECT_LE(transport.called_nodes.size(), kHintCopyCount + 3);
}

TEST_F(LocationHintTest, StalledVolumeFollowsItsHintAfterEveryCachedMemberIsGone) {
  for (const char* name : {"n0", "n1", "n2"}) drain_node(name, /*is_erased=*/true);
  cluster.simulator.run_for(5s);
  start_writes();
  EXPECT_LT(wait_for_writes(), 1s);
  EXPECT_LE(transport.called_nodes.size(), kHintCopyCount + 6);
}

TEST_F(LocationHintTest, TenantReadsOnlyItsOwnHintsAndPublishesNone) {
  const std::string holder = HintHolders(transport.list_nodes()).select_by_name("d0").front();
  const QueryHintsRequest query{{"d0"}, {disks[0]->get_configuration().volume}};
  cluster.network.set_identity("gateway", {.name = "tenant", .volumes = {"d0"}});
  EXPECT_EQ(gateway->call_node(holder, query).value().hints.size(), 1);
  cluster.network.set_identity("gateway", {.name = "tenant", .volumes = {"other"}});
  EXPECT_EQ(gateway->call_node(holder, query).value().hints.size(), 0);
  EXPECT_EQ(gateway->call_node(holder, PublishHintsRequest{}).error().code, ErrorCode::permission_denied);
  EXPECT_EQ(open_volume("d0").error().code, ErrorCode::permission_denied);
}

TEST(HintHoldersTest, CopiesAreInDifferentRacksAndOneStaysWhenARackIsAdded) {
  std::vector<NodeEntry> nodes;
  for (int index = 0; index < 630; ++index) {
    const std::string rack = fmt::format("r{:02}", index / 30);
    nodes.push_back({fmt::format("{}n{}", rack, index), "", rack, fmt::format("h{}", index / 6)});
  }
  const HintHolders before({nodes.begin(), nodes.end() - 30}), after(nodes);
  for (std::uint64_t id = 1; id <= 1000; ++id) {
    const std::vector<std::string> names = before.select_by_id({id});
    std::set<std::string> racks;
    for (const std::string& name : names) racks.insert(name.substr(0, 3));
    EXPECT_EQ(racks.size(), kHintCopyCount);
    EXPECT_NE(std::ranges::find_first_of(names, after.select_by_id({id})), names.end());
  }
}

}  // namespace
}  // namespace fhv
