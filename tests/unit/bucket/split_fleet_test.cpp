// What the owners of a split bucket finish without a gateway or an operator, and what a scan finds.

#include "client/bucket_settings.h"
#include "fleet/split_buckets.h"
#include "gateway_fixture.h"

namespace fhv::s3 {
namespace {

constexpr std::uint64_t kShardSize = 64 * kKiB;

class SplitFleet : public SimulatedFleet {
 protected:
  SplitFleet() {
    start_cluster(5, 5, 0);
    const VolumeSpec spec{{.name = "data", .kind = VolumeKind::bucket, .shard_size = kShardSize}};
    EXPECT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
    process.emplace(*cluster, "client");
    root = process->caller->run_task(process->client->open_volume("data")).value();
  }
  ~SplitFleet() override {
    const ProcessContext context(process->caller->get_process());
    root.reset();
  }

  // Bypasses the gateway, so that only the owners know of the effect.
  template <typename Operation>
  auto execute(std::uint32_t index, Operation operation, Bytes data = {}) {
    VolumeClient& range = *process->caller->run_task(bucket::open_bucket_shard(*root, index)).value();
    return process->caller->run_task(bucket::execute_operation(range, std::move(operation), std::move(data))).value();
  }
  // Shard 1 then has the lowest keys.
  void split_root() {
    for (const char* key : {"d", "b", "c", "e", "a"})
      execute(0, bucket::PutObject{key}, Bytes::copy_from(std::string(kShardSize / 4, 'x')));
    cluster->simulator.run_for(2s);
    ASSERT_TRUE(execute(1, bucket::DescribeRange{}).reply.serves_key("a"));
  }
  VolumeView scan_root() {
    const FleetView view = caller->run_task(scan_fleet(get_transport(), {.confirms_authority = true}));
    return view.volumes.at(root->get_configuration().volume);
  }

  std::optional<GatewayProcess> process;
  std::shared_ptr<VolumeClient> root;
};

TEST_F(SplitFleet, ScanListsTheOwnersOfOverlappingRanges) {
  split_root();
  EXPECT_EQ(scan_root().authoritative.size(), 1U);
  const HistoryPosition epoch{root->get_configuration().generation, 0};
  execute(1, bucket::FenceRange{epoch});
  execute(1, bucket::SetBounds{epoch, 0, bucket::make_full_bounds()});
  const VolumeView volume = scan_root();
  EXPECT_EQ(volume.authoritative.size(), 2U);
  EXPECT_TRUE(volume.damage.starts_with("shards 1 and 0 both serve the key")) << volume.damage;
}

TEST_F(SplitFleet, RouterLocatesANewRangeBeforeARequestNeedsIt) {
  split_root();
  GatewayProcess other(*cluster, "other");
  const ProcessContext context(other.caller->get_process());
  const std::shared_ptr<VolumeClient> other_root = other.caller->run_task(other.client->open_volume("data")).value();
  bucket::RangeRouter router(other_root);
  router.connect_new_ranges();
  cluster->simulator.run_for(1s);
  EXPECT_EQ(router.find_range("a"), 1U);
  const Instant start_time = cluster->simulator.get_time();
  EXPECT_TRUE(other.caller->run_task(bucket::open_bucket_shard(*other_root, 1)));
  EXPECT_EQ(cluster->simulator.get_time(), start_time);
}

TEST_F(SplitFleet, ClosingOneRangeByForceDeletesTheBucket) {
  split_root();
  execute(1, bucket::CloseBucket{.is_forced = true});
  cluster->simulator.run_for(1min);
  EXPECT_TRUE(scan_root().configuration.is_deleted);
}

TEST_F(SplitFleet, RecipientFreesABlobThatExpiresAfterItsArrival) {
  const bucket::StageBlob stage{.key = "a", .size = kShardSize / 8, .is_required = true};
  const bucket::BlobId blob = execute(0, stage).reply.blob;
  execute(0, bucket::WriteChunk{blob, 0, "a"}, Bytes::copy_from(std::string(stage.size, 'x')));
  split_root();
  const bucket::ListShardBlobs listing{.lists_pinned = true};
  EXPECT_EQ(execute(0, listing).reply.blobs.size(), 1U);
  cluster->simulator.run_for(2 * std::chrono::milliseconds(bucket::kLeaseMs));
  EXPECT_EQ(execute(0, listing).reply.blobs.size(), 0U);
}

class LockedFleet : public SplitFleet {
 protected:
  void enable_object_lock() {
    execute(0, bucket::SetVersioning{bucket::VersioningStatus::enabled, bucket::LockRules{}});
    ASSERT_TRUE(process->caller->run_task(bucket::publish_settings(*root)));
  }
  void put_locked_version(std::uint32_t index) {
    const ProcessContext context(caller->get_process());
    const bucket::ObjectLock lock{{bucket::RetentionMode::compliance, get_unix_milliseconds() + 5min / 1ms}};
    ASSERT_EQ(execute(index, bucket::PutObject{"a", {.lock = lock}}).outcome, bucket::Outcome::ok);
  }
  Status close_bucket(ComplianceCheck check) {
    return caller->run_task(close_bucket_by_force(get_transport(), scan_root().configuration, {}, check));
  }
  void expect_deletion_only_after_retention(std::uint32_t index) {
    const auto delete_bucket = [&] {
      return caller->run_task(delete_volume(get_transport(), "data", "test", {}, DeletionMode::forced));
    };
    const Status refused = delete_bucket();
    ASSERT_FALSE(refused);
    EXPECT_TRUE(refused.error().message.contains("locked in compliance mode until")) << refused.error().message;
    EXPECT_EQ(execute(index, bucket::PutObject{"a"}).outcome, bucket::Outcome::ok);
    cluster->simulator.run_for(6min);
    EXPECT_TRUE(delete_bucket());
  }
};

TEST_F(LockedFleet, LockThatFollowsTheSearchOfASplitBucketStopsItsClosing) {
  split_root();
  enable_object_lock();
  put_locked_version(1);
  // The search has run before the lock, or even before object lock was enabled.
  EXPECT_FALSE(close_bucket(ComplianceCheck::searched));
  EXPECT_FALSE(close_bucket(ComplianceCheck::pending));
  expect_deletion_only_after_retention(1);
}

TEST_F(LockedFleet, ClosingOfTheEarlierReleaseIsRefused) {
  split_root();
  enable_object_lock();
  put_locked_version(1);
  for (const std::uint32_t index : {0, 1}) {
    VolumeClient& range = *process->caller->run_task(bucket::open_bucket_shard(*root, index)).value();
    const auto closed = process->caller->run_task(bucket::run_operation(range, bucket::CloseBucket{.is_forced = true}));
    ASSERT_FALSE(closed);
    EXPECT_TRUE(closed.error().message.contains("delete it with release 0.6")) << closed.error().message;
  }
  expect_deletion_only_after_retention(1);
}

TEST_F(LockedFleet, OwnerOfAWholeBucketChecksItsLocks) {
  const auto send_erase = [&](ComplianceCheck check) {
    const Configuration current = scan_root().configuration;
    const VerbRequest request{
        .target = get_owner_target(current), .verb = Verb::erase, .deletes_snapshots = true, .compliance_check = check};
    return caller->call_node(current.owner.name, request);
  };
  enable_object_lock();
  execute(0, bucket::PutObject{"unlocked"});
  EXPECT_FALSE(send_erase(ComplianceCheck::pending));
  put_locked_version(0);
  EXPECT_FALSE(send_erase(ComplianceCheck::searched));
  expect_deletion_only_after_retention(0);
}

}  // namespace
}  // namespace fhv::s3
