#include "client/client.h"
#include "lost_disk_fixture.h"
#include "volume/block/commands.h"

namespace fhv {
namespace {

class TombstoneExpiry : public LostDiskFixture {
 protected:
  Task<Result<IoReply>> write_sector() {
    const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
    const auto volume = co_await client->open_volume("v0");
    if (!volume) co_return std::unexpected(volume.error());
    co_return co_await (*volume)->execute(
        {encode(block::Command{block::Write{}}), Bytes::allocate_zeroed(kSectorSize), true});
  }

  void swap_roles() {
    const Configuration current = scan().volumes.at(configuration.volume).configuration;
    const VerbRequest request{.target = {current.volume, current.owner.id, current.generation},
                              .verb = Verb::handoff,
                              .node_name = current.mirror.name};
    ASSERT_TRUE(caller->call_node(current.owner.name, request));
  }
};

TEST_F(TombstoneExpiry, HorizonAdvancesWhileRolesSwapEveryThreeMinutes) {
  constexpr Sequence kGenerationCount = 10;
  for (Sequence sequence = 1; sequence <= kGenerationCount; ++sequence) {
    swap_roles();
    ASSERT_TRUE(caller->run_task(write_sector()));
    cluster->simulator.run_for(3min);
  }
  // The last generation that began 10 minutes before the last one is the fifth from the end.
  for (const Member& member : {configuration.owner, configuration.mirror}) {
    const CopyState& copy = cluster->get_host(member.name).get_image().get_copy(configuration.volume).state;
    EXPECT_EQ(copy.get_last_sequence(), kGenerationCount);
    EXPECT_EQ(copy.tombstone_horizon, kGenerationCount - 5) << member.name;
  }
}

}  // namespace
}  // namespace fhv
