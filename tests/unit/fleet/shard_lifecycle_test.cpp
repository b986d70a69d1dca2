#include "shard_fixture.h"

namespace fhv {
namespace {

TEST(ShardMap, CountsTheShardsOfADisk) {
  struct TestCase {
    std::uint64_t present_size;
    std::uint64_t new_size;
    std::uint64_t expected_count;
  };
  for (const TestCase& test_case : {TestCase{0, 128 * kGiB, 1},
                                    {0, 128 * kGiB + 512, 3},
                                    {0, kMaxVolumeSize, kMaxShardCount},
                                    {100 * kGiB, 128 * kGiB, 1},
                                    {100 * kGiB, 129 * kGiB, 2},
                                    {kTiB - kGiB, kTiB, 1},
                                    {kTiB, kTiB + 65 * kGiB, 3}}) {
    EXPECT_EQ(count_needed_shards({.size_bytes = test_case.present_size}, test_case.new_size), test_case.expected_count)
        << test_case.present_size << " to " << test_case.new_size;
  }
}

TEST(ShardMap, DerivesTheStoredIds) {
  const VolumeProperties root{.shard_groups = {{.seed = 6, .end_index = 2}, {.seed = 100, .end_index = 3}}};
  EXPECT_EQ(get_shard_id({5}, root, 0).value, 5);
  EXPECT_EQ(get_shard_id({5}, root, 1).value, 0x9e3779b97f4a7c1d);
  EXPECT_EQ(get_shard_id({5}, root, 2).value, 0x3c6ef372fe94f891);
}

TEST(ShardMap, AdoptsOnlyInTheSuccessorOfTheCreatingGeneration) {
  Configuration root{.volume = {1}, .generation = 4, .properties = {.name = "disk", .size_bytes = 128 * kGiB}};
  Configuration grown = root;
  append_shard_group(grown, 2, 77);
  grown.properties.size_bytes += kGiB;
  const Configuration shard{.volume = get_shard_id(root.volume, grown.properties, 1),
                            .properties = make_shard_properties(root.volume, grown.properties, 1)};
  EXPECT_EQ(get_adoption(shard, root), Adoption::pending);
  EXPECT_EQ(apply_update(root, grown.properties), grown.properties);

  root.generation = grown.generation = 5;
  EXPECT_EQ(get_adoption(shard, grown), Adoption::adopted);
  EXPECT_EQ(get_adoption(shard, root), Adoption::orphaned);
  EXPECT_FALSE(apply_update(root, grown.properties));
  root.properties.size_bytes = grown.properties.size_bytes;
  EXPECT_FALSE(apply_update(grown, root.properties));  // It would omit the shard.
  grown.is_deleted = true;
  EXPECT_EQ(get_adoption(shard, grown), Adoption::orphaned);
}

using ShardLifecycle = ShardFixture;

TEST_F(ShardLifecycle, CreatesGrowsAndDeletesEveryShard) {
  ASSERT_TRUE(create_disk(make_sharded_spec(5 * kShardSize)));
  EXPECT_EQ(count_live_shards(), 5);
  EXPECT_EQ(caller->run_task(list_volumes(get_transport())).value().size(), 1);
  EXPECT_EQ(create_disk(make_sharded_spec(kGiB)).error().code, ErrorCode::exists);

  ASSERT_TRUE(update_disk({.size_bytes = 7 * kShardSize + 512, .iops_limit = 800}));
  EXPECT_EQ(count_live_shards(), 8);
  for (std::uint32_t index = 1; index < 8; ++index) EXPECT_EQ(get_shard(index).properties.iops_limit, 100);

  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "disk", "test")));
  EXPECT_EQ(count_live_shards(), 0);
}

TEST_F(ShardLifecycle, KeepsThePresentRangeOfAWholeDiskInItsRoot) {
  ASSERT_TRUE(create_disk({{.name = "disk", .size_bytes = 100 * kGiB}}));
  ASSERT_TRUE(update_disk({.size_bytes = 200 * kGiB}));
  EXPECT_EQ(count_live_shards(), 3);
  EXPECT_EQ(get_local_size(get_shard(0).properties), 128 * kGiB);
  EXPECT_EQ(update_disk({.shard_size = kGiB}).error().code, ErrorCode::invalid_argument);
}

TEST_F(ShardLifecycle, KeepsADiskWithARequestedOwnerWhole) {
  ASSERT_TRUE(create_disk({{.name = "disk", .size_bytes = kTiB}, "n1"}));
  ASSERT_TRUE(update_disk({.size_bytes = 2 * kTiB}));
  EXPECT_EQ(count_live_shards(), 1);
}

TEST_F(ShardLifecycle, AddsShardsToABucketOnce) {
  ASSERT_TRUE(create_disk({{.name = "disk", .kind = VolumeKind::bucket}}));
  ASSERT_TRUE(update_disk({.min_shard_count = 3}));
  ASSERT_TRUE(update_disk({.min_shard_count = 3}));
  EXPECT_EQ(count_live_shards(), 3);
}

}  // namespace
}  // namespace fhv
