// What snapshots hold counts against the shard size, and its space is used again once they are deleted.

#include <numeric>

#include "client/snapshot_client.h"
#include "fleet/snapshots.h"
#include "gateway_fixture.h"

namespace fhv::s3 {
namespace {

constexpr std::uint64_t kShardSize = 3 * kObjectSize;
constexpr std::uint64_t kLiveBytes = 5 * kObjectSize;
constexpr int kRoundCount = 4;

// The parameter is true for a bucket with a range shard, whose root does not count the blobs itself.
class SnapshotSpace : public SimulatedFleet, public testing::WithParamInterface<bool> {
 protected:
  explicit SnapshotSpace(std::uint64_t shard_size = kShardSize) {
    start_cluster(5, 5, 0);
    const VolumeSpec spec{{.name = "data", .kind = VolumeKind::bucket, .shard_size = shard_size}};
    EXPECT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
    process.emplace(*cluster, "client");
    root = process->caller->run_task(process->client->open_volume("data")).value();
    const bucket::PutKey put{access_key.id, format_access_key(access_key)};
    EXPECT_TRUE(process->caller->run_task(bucket::execute_operation(*root, put)));
    const PropertyChange growth{.min_shard_count = 2, .shard_type = ShardType::range};
    if (GetParam()) EXPECT_TRUE(caller->run_task(update_volume(get_transport(), "data", growth, "test")));
  }
  ~SnapshotSpace() override {
    const ProcessContext context(process->caller->get_process());
    root.reset();
  }

  template <typename Command>
  void change_snapshot(int round) {
    const Command command{fmt::format("s{}", round), {static_cast<std::uint64_t>(round + 1)}};
    ASSERT_TRUE(process->caller->run_task(snapshot::execute_command(*root, command)));
    cluster->simulator.run_for(5s);
  }
  // Returns once the replaced blobs are freed.
  void overwrite_objects(std::uint64_t size, char value) {
    for (std::uint64_t index = 0; index < kLiveBytes / size; ++index) {
      const std::string key = std::to_string(index);
      if (size == kObjectSize) {
        ASSERT_TRUE(process->caller->run_task(put_object(*process->gateway, access_key, key, value)));
      } else {
        BucketHandle handle(*process->gateway, access_key, "data");
        ASSERT_TRUE(process->caller->run_task(
            handle.execute(bucket::PutObject{key}, Bytes::copy_from(std::string(size, value)))));
      }
    }
    cluster->simulator.run_for(2 * std::chrono::milliseconds(bucket::kRetirementGraceMs));
  }
  std::vector<std::uint64_t> list_shard_bytes() {
    std::vector<std::uint64_t> byte_counts;
    const FleetView view = caller->run_task(scan_fleet(get_transport()));
    for (const auto& [id, volume] : view.volumes) {
      if (get_root_id(volume.configuration) == root->get_configuration().volume)
        byte_counts.push_back(volume.allocated_bytes);
    }
    return byte_counts;
  }
  void overwrite_under_snapshots(std::uint64_t size) {
    for (int round = 0; round < kRoundCount; ++round) {
      change_snapshot<snapshot::Create>(round);
      overwrite_objects(size, static_cast<char>('b' + round));
      EXPECT_LT(std::ranges::max(list_shard_bytes()), 2 * kShardSize) << "round " << round;
    }
    for (int round = 0; round < kRoundCount; ++round) change_snapshot<snapshot::Delete>(round);
  }

  void check_space(std::uint64_t size) {
    overwrite_objects(size, 'a');
    overwrite_under_snapshots(size);
    const std::size_t shard_count = list_shard_bytes().size();
    overwrite_under_snapshots(size);
    const std::vector<std::uint64_t> byte_counts = list_shard_bytes();
    EXPECT_LE(byte_counts.size(), shard_count + 1);
    EXPECT_LT(std::reduce(byte_counts.begin(), byte_counts.end()), kLiveBytes + kLiveBytes / 16);
    for (std::uint64_t index = 0; index < kLiveBytes / size; ++index) {
      EXPECT_TRUE(process->caller->run_task(get_object(*process->gateway, access_key, std::to_string(index))).value() ==
                  std::string(size, 'a' + kRoundCount));
    }
  }

  const AccessKey access_key{.id = {1}, .name = "data"};
  std::optional<GatewayProcess> process;
  std::shared_ptr<VolumeClient> root;
};

TEST_P(SnapshotSpace, LargeObjectsOverfillNoShardAndReuseTheSpaceOfDeletedSnapshots) { check_space(kObjectSize); }

TEST_P(SnapshotSpace, SmallObjectsOverfillNoShardAndReuseTheSpaceOfDeletedSnapshots) {
  check_space(bucket::kMaxRootOnlySize);
}

class OneObjectPerShard : public SnapshotSpace {
 protected:
  OneObjectPerShard() : SnapshotSpace(kObjectSize) {}
};

TEST_P(OneObjectPerShard, PutsSucceedAfterARestoreToBeforeManyFullShards) {
  constexpr int kObjectCount = 130;  // The root draws from its first 96 shards with room.
  const auto put_objects = [&](int count) {
    for (int index = 0; index < count; ++index) {
      const S3Status put =
          process->caller->run_task(put_object(*process->gateway, access_key, std::to_string(index), 'a'));
      ASSERT_TRUE(put) << put.error().message;
    }
  };
  put_objects(4);
  change_snapshot<snapshot::Create>(0);
  put_objects(kObjectCount);
  change_snapshot<snapshot::Create>(1);
  ASSERT_TRUE(caller->run_task(snapshot::restore_snapshot(get_transport(), {"data", "s0"})));
  put_objects(12);
}

TEST_P(SnapshotSpace, DataShardCountsItsSnapshotsOnlyForAGatewayThatReportsThem) {
  overwrite_objects(kObjectSize, 'a');
  change_snapshot<snapshot::Create>(0);
  const std::uint32_t index = list_shard_indexes(root->get_configuration().properties, ShardType::data).front();
  VolumeClient& shard = *process->caller->run_task(bucket::open_bucket_shard(*root, index)).value();
  const auto execute = [&](auto operation) {
    return process->caller->run_task(bucket::execute_operation(shard, operation)).value();
  };
  overwrite_objects(kObjectSize, 'b');
  const bucket::BucketInfo info = execute(bucket::GetBucket{}).reply;
  ASSERT_GT(info.snapshot_bytes, 0U);
  bucket::OpenShardBlob command{{UINT32_MAX, 1}, 1, info.used_bytes + 1, /*counts_snapshots=*/true};
  EXPECT_EQ(execute(command).outcome, bucket::Outcome::shards_full);
  command.counts_snapshots = false;
  EXPECT_EQ(execute(command).outcome, bucket::Outcome::ok);
}

INSTANTIATE_TEST_SUITE_P(Buckets, SnapshotSpace, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Buckets, OneObjectPerShard, testing::Bool());

}  // namespace
}  // namespace fhv::s3
