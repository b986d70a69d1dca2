#include "shard_fixture.h"

namespace fhv {
namespace {

class ShardPlacement : public ShardFixture {
 protected:
  std::size_t count_nodes_with_copies() {
    std::set<std::string> names;
    for (const auto& [id, volume] : scan().volumes) {
      if (volume.configuration.properties.name == "disk")
        names.insert({volume.configuration.owner.name, volume.configuration.mirror.name});
    }
    return names.size();
  }
};

TEST_F(ShardPlacement, CreationGrowthAndDrainsKeepTheCopiesOnDifferentHosts) {
  start_cluster(16, 16, 0);
  // By their fill alone, the last four nodes would get every shard.
  for (int index = 0; index < 12; index += 2) {
    VolumeSpec spec = make_spec(fmt::format("v{}", index));
    spec.owner_name = fmt::format("n{}", index);
    spec.mirror_name = fmt::format("n{}", index + 1);
    ASSERT_TRUE(create_disk(spec));
  }
  ASSERT_TRUE(create_disk(make_sharded_spec(3 * kShardSize)));
  EXPECT_EQ(count_nodes_with_copies(), 6);
  ASSERT_TRUE(update_disk({.size_bytes = 6 * kShardSize}));
  EXPECT_EQ(count_nodes_with_copies(), 12);
  const std::vector<std::string> names{get_shard(0).owner.name, get_shard(1).owner.name, get_shard(4).mirror.name};
  ASSERT_TRUE(caller->run_task(drain_nodes(get_transport(), select_nodes(get_transport(), "", names).value(), {}, {})));
  EXPECT_EQ(count_nodes_with_copies(), 12);
}

}  // namespace
}  // namespace fhv
