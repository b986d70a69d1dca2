// A bucket whose owners' wall clocks differ.

#include "bucket_fixture.h"

namespace fhv::bucket {
namespace {

class BucketClock : public BucketTest {
 protected:
  void change_owner(Duration wall_clock_offset) {
    bucket_.edit_configuration().generation += 1;
    scheduler_.wall_clock_offset = wall_clock_offset;
  }
  std::uint64_t put_after(Duration delay) {
    scheduler_.advance_time(delay);
    return execute_ok(PutObject{"key"}).reply.modified_unix_ms;
  }
};

TEST_F(BucketClock, FasterOwnerEndsNoLeaseAtOnce) {
  const BlobId blob = stage_blob(2 * kChunkSize, 'a');
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  change_owner(std::chrono::days(8));
  reclaim_after(0);
  reclaim_after(kLeaseMs / 4);
  execute_ok(RenewBlob{blob});
  execute_ok(ListParts{"key", upload});
  reclaim_after(kUploadIdleMs);
  expect_empty();
}

TEST_F(BucketClock, JumpOfTheOwnersClockNeitherEndsNorExtendsALifetime) {
  put_after(1s);
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 1, 100, 'a');
  scheduler_.wall_clock_offset = std::chrono::days(30);
  stage_blob(2 * kChunkSize, 'a');
  execute_ok(DeleteObjects{{"key"}});
  scheduler_.wall_clock_offset = 0s;
  EXPECT_EQ(execute_ok(ListParts{"key", upload}).reply.parts.size(), 1U);
  reclaim_after(kUploadIdleMs);
  expect_empty();
}

TEST_F(BucketClock, JumpOfTheOwnersClockPostdatesNoLaterObjectOfAnotherKey) {
  const std::uint64_t start_ms = put_after(1s);
  scheduler_.wall_clock_offset = 1h;
  const std::uint64_t postdated_ms = put_after(0s);
  scheduler_.wall_clock_offset = 0s;
  EXPECT_GT(put_after(10s) / 1000, postdated_ms / 1000);
  EXPECT_LE(execute_ok(PutObject{"other"}).reply.modified_unix_ms, start_ms + 11'000);
}

TEST_F(BucketClock, ModificationTimesAdvanceOnASlowerOwnerAndConverge) {
  const std::uint64_t start_ms = put_after(0s);
  change_owner(2min);
  const std::uint64_t first_ms = put_after(0s);
  change_owner(0s);
  execute_ok(DeleteObjects{{"key"}});
  const std::uint64_t second_ms = put_after(3s);
  EXPECT_GT(second_ms / 1000, first_ms / 1000);
  EXPECT_GT(put_after(2s) / 1000, second_ms / 1000);
  EXPECT_EQ(put_after(1h), start_ms + (1h + 5s) / 1ms);
}

TEST_F(BucketClock, SlowGatewayDatesNoObjectBeforeADeletedPredecessorOrItsCopy) {
  const std::uint64_t first_ms = put_after(0s);
  const auto recreate_object = [&] {
    scheduler_.advance_time(5s);
    execute_ok(DeleteObjects{{"key"}});
    return execute_ok(PutObject{.key = "key", .start_unix_ms = first_ms - 60'000}).reply.modified_unix_ms;
  };
  EXPECT_EQ(recreate_object() / 1000, first_ms / 1000 + 1);
  execute_ok(RecordCopy{"key"});
  const std::uint64_t copy_ms = execute_ok(PutObject{"copy"}).reply.modified_unix_ms;
  EXPECT_EQ(recreate_object() / 1000, copy_ms / 1000 + 1);
}

TEST_F(BucketClock, SlowGatewayDatesNoObjectBeforeTheCreationOfItsBucket) {
  const std::uint64_t creation_ms = put_after(0s);
  Configuration& configuration = bucket_.edit_configuration();
  configuration.history = {{.generation = 1, .unix_ms = creation_ms}};
  configuration.properties.created_unix_ms = creation_ms - 60'000;
  scheduler_.advance_time(5s);
  const auto put_object = [&](const char* key, std::uint64_t start_ms) {
    return execute_ok(PutObject{.key = key, .start_unix_ms = start_ms}).reply.modified_unix_ms;
  };
  EXPECT_EQ(put_object("slow", creation_ms - 55'000), (creation_ms / 1000 + 1) * 1000);
  EXPECT_EQ(put_object("delayed", creation_ms + 1), creation_ms + 1);
}

TEST_F(BucketClock, FastClockAtTheCreationDoesNotPostdateADelayedPut) {
  const std::uint64_t start_ms = put_after(0s);
  bucket_.edit_configuration().history = {{.generation = 1, .unix_ms = start_ms + 1h / 1ms}};
  scheduler_.advance_time(5s);
  EXPECT_EQ(execute_ok(PutObject{.key = "delayed", .start_unix_ms = start_ms}).reply.modified_unix_ms, start_ms);
}

TEST_F(BucketClock, DeletionOfAnotherKeyDoesNotPostdateADelayedPut) {
  const std::uint64_t start_ms = put_after(0s);
  put_after(3s);
  execute_ok(DeleteObjects{{"key"}});
  EXPECT_EQ(execute_ok(PutObject{.key = "delayed", .start_unix_ms = start_ms}).reply.modified_unix_ms, start_ms);
}

TEST_F(BucketClock, AnyDeletionBoundsAPutThatStartedBeforeTheTombstonePeriod) {
  const std::uint64_t deleted_ms = put_after(0s);
  execute_ok(DeleteObjects{{"key"}});
  scheduler_.advance_time(5s);
  const PutObject command{.key = "delayed", .start_unix_ms = deleted_ms - kTombstonePeriodMs};
  EXPECT_EQ(execute_ok(command).reply.modified_unix_ms / 1000, deleted_ms / 1000 + 1);
}

TEST_F(BucketClock, UploadIsDatedAfterTheCopyOfADeletedPredecessor) {
  put_after(0s);
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 1, 100, 'a');
  scheduler_.advance_time(5s);
  execute_ok(RecordCopy{"key"});
  const std::uint64_t copy_ms = execute_ok(PutObject{"copy"}).reply.modified_unix_ms;
  execute_ok(DeleteObjects{{"key"}});
  scheduler_.advance_time(5s);
  EXPECT_EQ(execute_ok(CompleteUpload{"key", upload, 1, {{0, 100}}}).reply.modified_unix_ms / 1000, copy_ms / 1000 + 1);
}

TEST_F(BucketClock, UploadIsDatedAfterACopyInTheSecondOfItsDeletedSource) {
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 1, 100, 'a');
  const std::uint64_t copy_ms = put_after(5s);
  execute_ok(RecordCopy{"key"});
  execute_ok(DeleteObjects{{"key"}});
  scheduler_.advance_time(5s);
  EXPECT_EQ(execute_ok(CompleteUpload{"key", upload, 1, {{0, 100}}}).reply.modified_unix_ms / 1000, copy_ms / 1000 + 1);
}

TEST_F(BucketClock, UploadIsDatedAfterTheCopyOfAPredecessorThatWasReplacedBeforeItsDeletion) {
  put_after(0s);
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 1, 100, 'a');
  scheduler_.advance_time(5s);
  execute_ok(RecordCopy{"key"});
  const std::uint64_t copy_ms = put_after(0s);
  execute_ok(DeleteObjects{{"key"}});
  scheduler_.advance_time(5s);
  EXPECT_EQ(execute_ok(CompleteUpload{"key", upload, 1, {{0, 100}}}).reply.modified_unix_ms / 1000, copy_ms / 1000 + 1);
}

TEST_F(BucketClock, IdleTimeOfAnUploadStartsAgainAfterASuspension) {
  // The suspensions end before and after the upload's first deadline.
  for (const std::uint64_t suspension_ms : {kUploadIdleMs - kDayMs, 3 * kUploadIdleMs}) {
    const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
    bucket_.edit_configuration().properties.is_suspended = true;
    for (std::uint64_t elapsed_ms = 0; elapsed_ms < suspension_ms; elapsed_ms += kDayMs) {
      if (execute_ok(GetBucket{}).reclaim_delay_ms == 0) reclaim_after(0);
      scheduler_.advance_time(24h);
    }
    bucket_.edit_configuration().properties.is_suspended = false;
    reclaim_after(0);
    reclaim_after(kUploadIdleMs - 1);
    EXPECT_EQ(get_outcome(ListParts{"key", upload}), Outcome::ok);
    reclaim_after(1);
    expect_empty();
  }
}

}  // namespace
}  // namespace fhv::bucket
