// What a bucket stores beside its used bytes, and the leases that keep it.

#include "bucket_fixture.h"
#include "ownership/shards.h"
#include "volume/bucket/records.h"
#include "volume/footprint.h"

namespace fhv::bucket {
namespace {

class BucketOverhead : public BucketTest {
 protected:
  BlobId put_unwritten_blob(std::uint64_t size) {
    const BlobId blob = execute_ok(StageBlob{"key", size}).reply.blob;
    execute_ok(PutObject{.key = "key", .blob = blob});
    return blob;
  }
};

TEST_F(BucketOverhead, DeletionOfAnAbsentKeyStoresNothingButConflicts) {
  execute_ok(DeleteObjects{{"absent"}});
  EXPECT_EQ(bucket_.max_operation_count, 0U);
  const Operation slot{.type = Operation::Type::put_key, .key = std::string(1, kReservedKeyPrefix)};
  const Operation put{.type = Operation::Type::put_key, .key = make_key(Table::objects, "absent")};
  EXPECT_EQ(compute_footprint(VolumeKind::bucket, encode(Command{{}, DeleteObjects{{"absent"}}}), {slot}),
            compute_footprint(VolumeKind::bucket, encode(Command{{}, PutObject{"absent"}}), {put, slot}));
}

TEST_F(BucketOverhead, TombstonesStopPutsUntilTheyExpire) {
  const std::string key(kMaxObjectKeySize, 'k');
  constexpr std::uint64_t kMaxCount = kMinOverheadLimit / (2 * kMaxObjectKeySize);
  std::uint64_t count = 0;
  for (; count <= kMaxCount && get_outcome(PutObject{key}) == Outcome::ok; ++count) execute_ok(DeleteObjects{{key}});
  EXPECT_GT(count, kMaxCount * 9 / 10);
  EXPECT_EQ(get_outcome(PutObject{key}), Outcome::overhead_exceeded);
  reclaim_after(2 * kTombstonePeriodMs);
  execute_ok(PutObject{key});
}

TEST_F(BucketOverhead, OnlyVersionsThatGetsKeepStopPuts) {
  // Eight versions fit, beside the tombstones of their entries in Table::transient_blobs.
  constexpr std::uint64_t kSize = kMinOverheadLimit / 8 - kKiB;
  for (int index = 0; index < 20; ++index) put_unwritten_blob(kSize);
  for (int retired_count = 0; retired_count <= 9; ++retired_count) execute_ok(RenewBlob{put_unwritten_blob(kSize)});
  EXPECT_EQ(get_outcome(StageBlob{"key", kSize}), Outcome::overhead_exceeded);
  reclaim_after(kReaderLeaseMs);
  reclaim_after(kReaderLeaseMs);
  put_unwritten_blob(kSize);
}

TEST_F(BucketOverhead, ReaderLeaseOutlastsAPartitionAndAClockJump) {
  const BlobId blob = put_unwritten_blob(2 * kChunkSize);
  execute_ok(RenewBlob{blob});
  execute_ok(DeleteObjects{{"key"}});
  for (int second = 0; second < 19; ++second) reclaim_after(1000);
  execute_ok(RenewBlob{blob});
  reclaim_after(600'000);
  execute_ok(RenewBlob{blob});
  for (std::uint64_t age_ms = 600'000; age_ms < kMaxRetirementMs; age_ms += 5000) {
    std::ignore = execute(RenewBlob{blob});
    reclaim_after(5000);
  }
  expect_empty();
}

TEST_F(BucketOverhead, OverwriteAtTheQuotaGoesToADataShard) {
  Configuration& configuration = bucket_.edit_configuration();
  configuration.properties.shard_size = kMiB;
  configuration.properties.size_bytes = kMiB;
  append_shard_group(configuration, 2, 1);
  execute_ok(PutObject{"key"}, make_data(kMiB, 'a'));
  const BlobReply first = execute_ok(StageBlob{"key", kMiB / 2}).reply;
  const BlobReply second = execute_ok(StageBlob{"key", kMiB}).reply;
  ASSERT_TRUE(first.shard_blob && second.shard_blob);
  execute_ok(PutObject{.key = "key", .blob = first.blob});
  execute_ok(PutObject{"other"});
  EXPECT_EQ(get_outcome(PutObject{.key = "key", .blob = second.blob}), Outcome::quota_exceeded);
  EXPECT_EQ(execute_ok(GetBucket{}).reply.used_bytes, kMiB / 2 + kMinimumCharge);
}

TEST_F(BucketOverhead, KeyVolumeGrantsNoReserveDuringAShortage) {
  const auto request = [&](std::uint64_t id, std::uint64_t returned_bytes, std::uint64_t missing_bytes) {
    return execute_ok(RequestAllowance{{id}, {{returned_bytes, returned_bytes}}, missing_bytes}).reply;
  };
  execute_ok(SetTenantQuota{100 * kMiB});
  const std::uint64_t reserved_bytes = request(1, 0, kKiB).granted_bytes;
  EXPECT_FALSE(request(2, 0, 95 * kMiB).is_sufficient);
  request(1, reserved_bytes, 0);
  EXPECT_TRUE(request(1, reserved_bytes, kKiB).is_sufficient);
  EXPECT_TRUE(request(2, 0, 95 * kMiB).is_sufficient);
}

TEST_F(BucketOverhead, KeyVolumeLimitsTheRateOfCreations) {
  using enum AdmitCreation::Verdict;
  const auto request = [&] { return execute_ok(AdmitCreation{1, 0}).reply.verdict; };
  for (std::uint64_t count = 0; count < kCreationBurstCount; ++count) ASSERT_EQ(request(), admitted);
  EXPECT_EQ(request(), too_frequent);
  reclaim_after(kCreationIntervalMs);
  EXPECT_EQ(request(), admitted);
  EXPECT_EQ(request(), too_frequent);
}

TEST_F(BucketTest, KeyAndHeadersAreChargedIfTheyExceedTheData) {
  const std::string key(kKiB, 'k');
  const Attributes attributes{.headers = {{"n", std::string(7 * kKiB - 1, 'v')}}};
  bucket_.edit_configuration().properties.size_bytes = 20 * kKiB;
  execute_ok(PutObject{key, attributes}, make_data(100, 'a'));
  const BlobId upload = execute_ok(CreateUpload{key, attributes}).reply.blob;
  EXPECT_EQ(execute_ok(GetBucket{}).reply.used_bytes, 16 * kKiB);
  EXPECT_EQ(get_outcome(PutObject{"other", attributes}), Outcome::quota_exceeded);
  EXPECT_EQ(get_outcome(CreateUpload{"other", attributes}), Outcome::quota_exceeded);
  execute_ok(PutObject{key, attributes});
  execute_ok(AbortUpload{key, upload});
  execute_ok(PutObject{"other", attributes}, make_data(9 * kKiB, 'a'));
  execute_ok(DeleteObjects{{key}});
  EXPECT_EQ(execute_ok(GetBucket{}).reply.used_bytes, 9 * kKiB);
}

}  // namespace
}  // namespace fhv::bucket
