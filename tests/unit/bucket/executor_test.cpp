#include <set>

#include "bucket_fixture.h"

namespace fhv::bucket {
namespace {

TEST_F(BucketTest, ConfirmsOnlyCurrentVersions) {
  const auto put_object = [&](const std::string& key, std::size_t size) {
    execute_ok(PutObject{key}, make_data(size, 'a'));
    return CheckVersions::Object{
        key, get_content_version(bucket_.get_configuration().volume, execute_ok(GetObject{key}).reply.info)};
  };
  const CheckVersions command{{put_object("replaced", 4 * kKiB), put_object("replaced", 4 * kKiB),
                               put_object("deleted", 4 * kKiB), put_object("inline", 1)}};
  execute_ok(DeleteObjects{{"deleted"}});
  EXPECT_EQ(execute_ok(command).reply.is_current, (std::vector<std::uint8_t>{0, 1, 0, 0}));
  EXPECT_EQ(get_outcome(command, {}, KeyId{1}), Outcome::key_unknown);
  EXPECT_EQ(execute(CheckVersions{std::vector(kMaxCheckCount + 1, command.objects[0])}).error().code,
            ErrorCode::invalid_argument);
}

TEST_F(BucketTest, StoresAndFreesEverySizeClass) {
  for (const std::size_t size : {0UL, 1UL, kMaxInlineSize, kMaxInlineSize + 1, kChunkSize}) {
    execute_ok(PutObject{"key"}, make_data(size, 'a'));
    EXPECT_EQ(read_object({"key"}), std::string(size, 'a'));
    EXPECT_EQ(execute_ok(GetBucket{}).reply.used_bytes, std::max(size, kMinimumCharge));
  }
  execute_ok(DeleteObjects{{"key", "key", "missing"}});
  EXPECT_EQ(get_outcome(GetObject{"key"}), Outcome::no_such_object);
  expect_empty();
}

TEST_F(BucketTest, OmitsDataOnlyForTheCurrentVersionOfThisVolume) {
  execute_ok(PutObject{"key"}, make_data(kMaxInlineSize + 1, 'a'));
  const ContentVersion version =
      get_content_version(bucket_.get_configuration().volume, execute_ok(GetObject{"key"}).reply.info);
  const auto is_omitted = [&](ContentVersion cached) {
    return read_object({.key = "key", .cached_version = cached}).empty();
  };
  EXPECT_TRUE(is_omitted(version));
  EXPECT_FALSE(is_omitted({VolumeId{version.volume.value + 1}, version.blob, version.modified_unix_ms}));
  EXPECT_FALSE(is_omitted({version.volume, version.blob, version.modified_unix_ms + 1}));
  execute_ok(PutObject{"key"}, make_data(kMaxInlineSize + 1, 'b'));
  EXPECT_FALSE(is_omitted(version));
}

TEST_F(BucketTest, EvaluatesConditionsAtPublication) {
  EXPECT_EQ(get_outcome(PutObject{"key", {}, {.if_match = "a"}}), Outcome::no_such_object);
  const BlobId blob = stage_blob(kChunkSize + 1, 'b');
  execute_ok(PutObject{"key", {"a"}, {.requires_absence = true}});
  EXPECT_EQ(get_outcome(PutObject{"key", {}, {.requires_absence = true}, blob}), Outcome::precondition_failed);
  EXPECT_EQ(get_outcome(DeleteObjects{{"key"}, {.if_match = "b"}}), Outcome::precondition_failed);
  execute_ok(PutObject{"key", {"b"}, {.if_match = "a"}, blob});
  EXPECT_EQ(get_outcome(WriteChunk{blob}, make_data(1, 'c')), Outcome::blob_expired);
  execute_ok(DiscardBlob{blob});
  EXPECT_EQ(read_object({"key"}), std::string(kChunkSize + 1, 'b'));
}

TEST_F(BucketTest, KeepsReplacedBlobOnlyWhileRenewed) {
  const BlobId blob = stage_blob(2 * kChunkSize, 'a');
  EXPECT_EQ(get_outcome(ReadChunk{blob, {0, 1}}), Outcome::blob_expired);
  execute_ok(PutObject{.key = "key", .blob = blob});
  EXPECT_EQ(execute_ok(DeleteObjects{{"key"}}).reclaim_delay_ms, kRetirementGraceMs);
  reclaim_after(kRetirementGraceMs - 1);
  execute_ok(RenewBlob{blob});
  reclaim_after(kReaderLeaseMs - 1);
  const auto chunk = execute_ok(ReadChunk{blob, {kChunkSize, 2}});
  EXPECT_TRUE(chunk.reply.is_retired);
  EXPECT_EQ(chunk.data.view(), "aa");
  reclaim_after(1);
  reclaim_after(kReaderLeaseMs - 1);
  execute_ok(ReadChunk{blob, {0, 1}});
  reclaim_after(1);
  EXPECT_EQ(get_outcome(ReadChunk{blob, {0, 1}}), Outcome::blob_expired);
  expect_empty();
}

TEST_F(BucketTest, KeepsReplacedBlobForTheShorterGracePeriodIfSpaceIsShort) {
  for (const auto& [free_bytes, grace_ms] : {std::pair(kTiB, kRetirementGraceMs), {kGiB, kMinRetirementGraceMs}}) {
    bucket_.free_bytes = free_bytes;
    const BlobId blob = stage_blob(2 * kChunkSize, 'a');
    execute_ok(PutObject{.key = "key", .blob = blob});
    execute_ok(DeleteObjects{{"key"}});
    // Another get's lease does not shorten it.
    execute_ok(RenewBlob{.blob = blob, .reader = 1});
    execute_ok(RenewBlob{.blob = blob, .reader = 1, .is_release = true});
    reclaim_after(grace_ms - 1);
    execute_ok(ReadChunk{blob, {0, 1}});
    reclaim_after(1);
    EXPECT_EQ(get_outcome(ReadChunk{blob, {0, 1}}), Outcome::blob_expired);
  }
}

TEST_F(BucketTest, ReclaimsAbandonedBlobsAndUploads) {
  const BlobId blob = stage_blob(2 * kChunkSize, 'a');
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 1, 100, 'b');
  stage_blob(100, 'c', upload);
  reclaim_after(kLeaseMs);
  EXPECT_EQ(get_outcome(PutObject{.key = "key", .blob = blob}), Outcome::blob_expired);
  EXPECT_EQ(execute_ok(ListParts{"key", upload}).reply.parts.size(), 1U);
  reclaim_after(kUploadIdleMs);
  EXPECT_EQ(get_outcome(ListParts{"key", upload}), Outcome::no_such_upload);
  expect_empty();
}

TEST_F(BucketTest, CompletesUploadAndFreesOtherParts) {
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 3, 2, 'c');
  put_part(upload, 2, kMiB, 'x');
  put_part(upload, 1, kMiB, 'y');
  const BlobId late_blob = stage_blob(kMiB, 'z', upload);
  const std::uint64_t old_revision = execute_ok(ListParts{"key", upload}).reply.revision;
  put_part(upload, 1, 3, 'a');
  const PartsReply listed = execute_ok(ListParts{"key", upload}).reply;
  CompleteUpload command{"key", upload, old_revision, {listed.parts[0].segment, listed.parts[2].segment}};
  EXPECT_EQ(get_outcome(command), Outcome::upload_changed);
  command.revision = listed.revision;
  execute_ok(command);
  EXPECT_EQ(get_outcome(PutPart{"key", upload, late_blob, 4}), Outcome::no_such_upload);
  reclaim_after(kLeaseMs);

  EXPECT_EQ(read_object({"key"}), "aaacc");
  EXPECT_EQ(read_object({"key", true, ByteRange{2, 3}}), "ac");
  EXPECT_EQ(read_object({"key", true, ByteRange{.last = 4}}), "aacc");
  EXPECT_EQ(read_object({.key = "key", .part_number = 2}), "cc");
  EXPECT_FALSE(execute_ok(GetObject{"key", true, ByteRange{5}}).reply.is_satisfiable);
  EXPECT_LT(bucket_.get_allocated_bytes(), kKiB);
  execute_ok(DeleteObjects{{"key"}});
  reclaim_after(kRetirementGraceMs);
  expect_empty();
}

TEST_F(BucketTest, BoundsTheWorkOfAbortingManyParts) {
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  for (std::uint32_t number = 1; number <= 2000; ++number) put_part(upload, number, 1, 'a');
  execute_ok(AbortUpload{"key", upload});
  reclaim_after(0);
  EXPECT_LT(bucket_.max_operation_count, 600U);
  expect_empty();
}

TEST_F(BucketTest, CountsStagedBlobsAgainstTheQuota) {
  const BlobId blob = execute_ok(StageBlob{"key", kQuota - kChunkSize}).reply.blob;
  execute_ok(PutObject{"key"}, make_data(kChunkSize, 'a'));
  EXPECT_EQ(get_outcome(PutObject{"other"}), Outcome::quota_exceeded);
  EXPECT_EQ(get_outcome(CreateUpload{"other"}), Outcome::quota_exceeded);
  execute_ok(PutObject{"key"}, make_data(kChunkSize, 'b'));
  execute_ok(DiscardBlob{blob});
  execute_ok(PutObject{"other"});
}

TEST_F(BucketTest, ClosesOnlyWhenEmptyAndThenRefusesPublication) {
  const BlobId blob = stage_blob(kChunkSize + 1, 'a');
  execute_ok(PutObject{"other"});
  EXPECT_EQ(get_outcome(CloseBucket{}), Outcome::bucket_not_empty);
  execute_ok(DeleteObjects{{"other"}});
  execute_ok(CloseBucket{});
  EXPECT_EQ(get_outcome(PutObject{.key = "key", .blob = blob}), Outcome::bucket_closed);
  EXPECT_EQ(get_outcome(GetObject{"key"}), Outcome::bucket_closed);
  execute_ok(CloseBucket{});
}

TEST_F(BucketTest, RevocationWinsOverLaterAddition) {
  const KeyId key{7};
  EXPECT_EQ(get_outcome(GetBucket{}, {}, key), Outcome::key_unknown);
  execute_ok(PutKey{key});
  EXPECT_EQ(get_outcome(PutObject{"key"}, {}, key), Outcome::ok);
  EXPECT_EQ(execute(PutKey{KeyId{8}}, {}, key).error().code, ErrorCode::invalid_argument);
  execute_ok(PutKey{key, "", KeyState::revoked});
  execute_ok(PutKey{key});
  EXPECT_EQ(get_outcome(GetObject{"key"}, {}, key), Outcome::key_revoked);
}

TEST_F(BucketTest, RejectsCommandsOutsideTheLimits) {
  const BlobId blob = stage_blob(kChunkSize + 1, 'a');
  const auto expect_rejected = [](const auto& result) { EXPECT_EQ(result.error().code, ErrorCode::invalid_argument); };
  expect_rejected(execute(PutObject{std::string(kMaxObjectKeySize + 1, 'k')}));
  expect_rejected(execute(PutObject{std::string("a\0b", 3)}));
  expect_rejected(execute(PutObject{"key"}, make_data(kChunkSize + 1, 'a')));
  expect_rejected(execute(WriteChunk{blob, ~0ULL}, make_data(2, 'a')));
  expect_rejected(execute(StageBlob{"key", kMaxBlobSize + 1}));
  expect_rejected(execute(ListEntries{.max_count = kMaxPageSize + 1}));
  expect_rejected(scheduler_.run_task(bucket_.execute({.command = encode(Command{{}, PutObject{"key"}})})));
}

TEST_F(BucketTest, PagedListingMatchesAReference) {
  const auto draw_text = [](std::size_t max_length) {
    std::string text(draw_random() % (max_length + 1), '\0');
    for (char& character : text) character = "ab/\x01\xff"[draw_random() % 5];
    return text;
  };
  std::set<std::string> keys;
  while (keys.size() < 1500) keys.insert("a" + draw_text(6));
  for (const std::string& key : keys) execute_ok(PutObject{key}, make_data(kMaxInlineSize, 'a'));

  for (int iteration = 0; iteration < 300; ++iteration) {
    ListEntries command{draw_text(2), draw_text(2), draw_text(3), static_cast<std::uint32_t>(1 + draw_random() % 999)};
    std::set<std::string> expected;
    for (const std::string& key : keys) {
      const std::size_t position =
          command.delimiter.empty() ? key.npos : key.find(command.delimiter, command.prefix.size());
      const std::string name = position == key.npos ? key : key.substr(0, position + command.delimiter.size());
      if (key.starts_with(command.prefix) && name > command.after) expected.insert(name);
    }
    std::vector<std::string> listed;
    for (bool is_truncated = true; is_truncated;) {
      const ListReply page = execute_ok(command).reply;
      ASSERT_LE(page.entries.size(), command.max_count);
      ASSERT_TRUE(!page.entries.empty() || (listed.empty() && !page.is_truncated));
      for (const ListEntry& entry : page.entries) listed.push_back(command.after = entry.name);
      is_truncated = page.is_truncated;
    }
    ASSERT_EQ(listed, std::vector(expected.begin(), expected.end()));
  }
}

}  // namespace
}  // namespace fhv::bucket
