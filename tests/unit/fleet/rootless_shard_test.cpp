#include "shard_fixture.h"
#include "support/partial_inventory.h"

namespace fhv {
namespace {

using RootlessShard = ShardFixture;

TEST_F(RootlessShard, DeletionSparesTheShardsOfADisplacedBucket) {
  start_cluster(16, 16, 0);
  ASSERT_TRUE(create_disk({{.name = "disk", .kind = VolumeKind::bucket, .tenant = "acme"}}));
  const Configuration root = get_shard(0);
  const std::set<std::string> root_names{root.owner.name, root.mirror.name, root.witness.name};
  std::vector<std::string> other_names;
  for (const SimulatedHost& host : cluster->hosts) {
    if (!root_names.contains(host.get_name())) other_names.push_back(host.get_name());
  }
  ASSERT_TRUE(update_disk({.min_shard_count = 2, .shard_nodes = {{other_names[0], other_names[1]}}}));
  ASSERT_TRUE(create_disk({{.name = "disk", .size_bytes = kShardSize}}));
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "disk", "test")));
  ASSERT_EQ(count_live_shards(), 2);

  PartialInventory transport(get_transport(), root_names);
  EXPECT_FALSE(caller->run_task(delete_volume(transport, "disk", "test")));
  EXPECT_EQ(count_live_shards(), 2);
}

}  // namespace
}  // namespace fhv
