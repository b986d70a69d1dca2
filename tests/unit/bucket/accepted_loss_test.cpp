// An accepted loss can remove mutations from the middle of a bucket's history.

#include "bucket_fixture.h"
#include "ownership/shards.h"
#include "volume/bucket/records.h"

namespace fhv::bucket {
namespace {

class BucketLoss : public BucketTest {
 protected:
  void remove_extent(std::uint64_t object, std::uint64_t offset, std::uint64_t length) {
    bucket_.apply_operation(
        {.type = Operation::Type::punch_extent, .object = object, .offset = offset, .length = length});
  }
  template <typename Read>
  bool is_corrupt(Read read) {
    const auto result = execute(std::move(read));
    return !result && result.error().code == ErrorCode::corrupt;
  }
  std::vector<KeyValue> list_tables(std::initializer_list<Table> tables) {
    std::vector<KeyValue> rows;
    for (const Table table : tables)
      std::ranges::copy(bucket_.list_rows(make_key(table), get_prefix_end(make_key(table))), std::back_inserter(rows));
    return rows;
  }
  std::vector<KeyValue> list_blob_rows() {
    return list_tables({Table::blobs, Table::expirations, Table::transient_blobs});
  }
  // Undoes the later changes of `rows` in an accepted loss, which keeps the latest StateRecord.
  void revert_rows(const std::vector<KeyValue>& rows) {
    for (const KeyValue& row : rows)
      bucket_.apply_operation({.type = Operation::Type::put_key, .key = row.key, .data = row.value});
    Configuration& configuration = bucket_.edit_configuration();
    configuration.reported_loss.accepted_generation = ++configuration.generation;
  }
  // Also reclaims all that expires within a day.
  void revert_and_reclaim(const std::vector<KeyValue>& rows) {
    revert_rows(rows);
    reclaim_after(0);
    reclaim_after(kDayMs);
  }

  static constexpr std::uint64_t kDayMs = 86'400'000;
};

TEST_F(BucketLoss, RootRefusesToReadAHole) {
  const BlobId blob = stage_blob(3 * kChunkSize, '\0');
  execute_ok(PutObject{.key = "key", .blob = blob});
  remove_extent(blob, kChunkSize - 4 * kKiB, 8 * kKiB);
  EXPECT_TRUE(is_corrupt(GetObject{"key"}));
  EXPECT_TRUE(is_corrupt(ReadChunk{blob, {kChunkSize, kChunkSize}}));
  EXPECT_EQ(execute_ok(ReadChunk{blob, {2 * kChunkSize, kChunkSize}}).data.size(), kChunkSize);
}

TEST_F(BucketLoss, RootRefusesAnObjectWithoutItsManifest) {
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 1, 100, 'a');
  execute_ok(CompleteUpload{"key", upload, 1, {{0, 100}}});
  bucket_.apply_operation({.type = Operation::Type::delete_key, .key = make_key(Table::manifests, upload)});
  EXPECT_TRUE(is_corrupt(GetObject{"key"}));
}

TEST_F(BucketLoss, ReaderOfALostCompletionGetsNoBytesOfTheNextOne) {
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  const std::vector<KeyValue> open_rows = bucket_.list_rows("a", "z");
  const auto complete_upload = [&](char value) {
    scheduler_.advance_time(1s);
    put_part(upload, 1, 100, value);
    execute_ok(CompleteUpload{"key", upload, 1, {{0, 100}}});
    return ReadChunk{upload, {0, 100}, "key", execute_ok(GetObject{"key"}).reply.info.published_unix_ms};
  };
  const ReadChunk lost_read = complete_upload('a');
  for (const KeyValue& row : bucket_.list_rows("a", "z"))
    bucket_.apply_operation({.type = Operation::Type::delete_key, .key = row.key});
  for (const KeyValue& row : open_rows)
    bucket_.apply_operation({.type = Operation::Type::put_key, .key = row.key, .data = row.value});
  Configuration& configuration = bucket_.edit_configuration();
  configuration.reported_loss.accepted_generation = ++configuration.generation;
  EXPECT_EQ(execute_ok(complete_upload('b')).data, make_data(100, 'b'));
  EXPECT_EQ(get_outcome(lost_read), Outcome::blob_expired);
}

TEST_F(BucketLoss, KeysMustBeAddedAgain) {
  Configuration& configuration = bucket_.edit_configuration();
  configuration.properties.tenant = "acme";
  const PutKey tenant_key{{1}, "FHVT0000000000000001-acme"};
  const PutKey bucket_key{{2}, "FHVB0000000000000002-bucket"};
  for (const PutKey& key : {tenant_key, bucket_key}) execute_ok(key);
  configuration.reported_loss.accepted_generation = ++configuration.generation;
  EXPECT_EQ(get_outcome(GetBucket{}, {}, tenant_key.id), Outcome::key_unknown);
  EXPECT_EQ(get_outcome(GetBucket{}, {}, bucket_key.id), Outcome::key_unknown);
  const std::vector<KeyEntry> entries = execute_ok(ListKeys{}).reply.keys;
  EXPECT_EQ(entries.at(0).state, KeyState::active);
  EXPECT_EQ(entries.at(1).state, KeyState::suspended);
  for (const PutKey& key : {tenant_key, bucket_key}) {
    execute_ok(key);
    EXPECT_EQ(get_outcome(GetBucket{}, {}, key.id), Outcome::ok);
  }
}

TEST_F(BucketLoss, BucketWithAnUncountedObjectIsNotEmpty) {
  execute_ok(PutObject{"key"});
  bucket_.apply_operation({.type = Operation::Type::delete_key, .key = make_key(Table::state)});
  ASSERT_EQ(get_outcome(CloseBucket{}), Outcome::bucket_not_empty);
  execute_ok(DeleteObjects{{"key"}});
  const BucketInfo info = execute_ok(GetBucket{}).reply;
  EXPECT_EQ(info.object_count, 0U);
  EXPECT_EQ(info.used_bytes, 0U);
}

TEST_F(BucketLoss, BucketWhoseCountedObjectIsLostCanBeClosed) {
  execute_ok(PutObject{"key"});
  bucket_.apply_operation({.type = Operation::Type::delete_key, .key = make_key(Table::objects, "key")});
  EXPECT_EQ(get_outcome(CloseBucket{}), Outcome::ok);
}

TEST_F(BucketLoss, RecountIsExactBesideWritesOnBothSidesOfItsCursor) {
  for (int index = 1000; index < 1600; ++index) execute_ok(PutObject{std::to_string(index)});
  const BlobId discarded_blob = stage_blob(2 * kChunkSize, 'a');
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  bucket_.apply_operation({.type = Operation::Type::delete_key, .key = make_key(Table::objects, "1001")});
  Configuration& configuration = bucket_.edit_configuration();
  configuration.reported_loss.accepted_generation = ++configuration.generation;
  EXPECT_EQ(execute_ok(ReclaimSpace{}).reclaim_delay_ms, 0U);
  EXPECT_TRUE(execute_ok(GetBucket{}).reply.may_include_lost_writes);

  execute_ok(DeleteObjects{{"1000", "1255", "1256", "1599"}});
  for (const char* key : {"0", "1002", "2"}) execute_ok(PutObject{key});
  execute_ok(DiscardBlob{discarded_blob});
  put_part(upload, 1, kChunkSize, 'a');
  reclaim_after(0);
  const BucketInfo info = execute_ok(GetBucket{}).reply;
  EXPECT_FALSE(info.may_include_lost_writes);
  EXPECT_EQ(info.object_count, 597U);
  EXPECT_EQ(info.used_bytes, 598 * kMinimumCharge + kChunkSize);
}

TEST_F(BucketLoss, RecountEndsAnUploadWhoseCreationIsLost) {
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 1, kChunkSize, 'a');
  for (const Table table : {Table::uploads, Table::expirations}) {
    for (const KeyValue& row : bucket_.list_rows(make_key(table), get_prefix_end(make_key(table))))
      bucket_.apply_operation({.type = Operation::Type::delete_key, .key = row.key});
  }
  Configuration& configuration = bucket_.edit_configuration();
  configuration.reported_loss.accepted_generation = ++configuration.generation;
  reclaim_after(0);
  expect_empty();
}

TEST_F(BucketLoss, RecountRemovesTheRowOfAnUploadWhoseAbortIsLost) {
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  execute_ok(AbortUpload{"key", upload});
  bucket_.apply_operation(
      {.type = Operation::Type::put_key, .key = make_upload_key("key", upload), .data = encode(UploadRecord{})});
  Configuration& configuration = bucket_.edit_configuration();
  configuration.reported_loss.accepted_generation = ++configuration.generation;
  reclaim_after(0);
  EXPECT_TRUE(execute_ok(ListEntries{.lists_uploads = true}).reply.entries.empty());
}

TEST_F(BucketLoss, RevertedObjectCountsAsChangedAtTheLoss) {
  execute_ok(PutObject{"key"}, make_data(1, 'a'));
  const std::vector<KeyValue> rows = list_tables({Table::objects});
  scheduler_.advance_time(10s);
  execute_ok(PutObject{"key"}, make_data(1, 'b'));
  EXPECT_EQ(execute_ok(GetObject{"key"}).reply.rollback_unix_ms, 0U);
  revert_rows(rows);
  const std::uint64_t loss_ms = get_unix_milliseconds();
  EXPECT_EQ(execute_ok(GetObject{"key"}).reply.rollback_unix_ms, loss_ms);
  reclaim_after(0);
  scheduler_.advance_time(10s);
  EXPECT_EQ(execute_ok(GetObject{"key"}).reply.rollback_unix_ms, loss_ms);
  execute_ok(PutObject{"key"});
  EXPECT_EQ(execute_ok(GetObject{"key"}).reply.rollback_unix_ms, 0U);
}

TEST_F(BucketLoss, BlobWhoseReclamationIsLostIsFreed) {
  stage_blob(2 * kChunkSize, 'a');
  const std::vector<KeyValue> staged_rows = list_blob_rows();
  reclaim_after(kDayMs);
  expect_empty();
  revert_and_reclaim(staged_rows);
  expect_empty();
}

TEST_F(BucketLoss, BlobWhoseObjectsDeletionIsLostIsFreed) {
  const BlobId blob = stage_blob(2 * kChunkSize, 'a');
  execute_ok(PutObject{.key = "key", .blob = blob});
  const std::vector<KeyValue> published_rows = list_blob_rows();
  execute_ok(DeleteObjects{{"key"}});
  execute_ok(PutObject{"key"});
  revert_and_reclaim(published_rows);
  execute_ok(DeleteObjects{{"key"}});
  EXPECT_TRUE(list_tables({Table::blobs}).empty());
  EXPECT_LT(bucket_.get_allocated_bytes(), kKiB);
}

TEST_F(BucketLoss, RecountRetiresNoBlobOfAnyVersion) {
  std::vector<BlobId> blobs;
  for (const auto status : {VersioningStatus::enabled, VersioningStatus::enabled, VersioningStatus::suspended}) {
    execute_ok(PutObject{.key = "key", .blob = blobs.emplace_back(stage_blob(2 * kChunkSize, 'a'))});
    execute_ok(SetVersioning{status});
  }
  revert_rows({});
  // The second pass, over the objects, would publish a retired blob again, so it must not be reached.
  for (int index = 0; index < 300; ++index) execute_ok(PutObject{std::to_string(index)});
  execute_ok(ReclaimSpace{});
  for (const BlobId blob : blobs) EXPECT_FALSE(execute_ok(ReadChunk{blob}).reply.is_retired);
}

TEST_F(BucketLoss, BlobWhoseExpirationIsLostIsFreed) {
  stage_blob(2 * kChunkSize, 'a');
  bucket_.apply_operation({.type = Operation::Type::delete_key, .key = list_tables({Table::expirations}).at(0).key});
  revert_and_reclaim({});
  expect_empty();
}

TEST_F(BucketLoss, RecountRemovesAnExpirationWithoutABlob) {
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  const std::vector<KeyValue> expirations = list_tables({Table::expirations});
  execute_ok(AbortUpload{"key", upload});
  revert_and_reclaim(expirations);
  expect_empty();
}

TEST_F(BucketLoss, ObjectKeepsABlobWhosePublicationIsLost) {
  const BlobId blob = stage_blob(2 * kChunkSize, 'a');
  const std::vector<KeyValue> staged_rows = list_blob_rows();
  execute_ok(PutObject{.key = "key", .blob = blob});
  reclaim_after(kDayMs);
  revert_and_reclaim(staged_rows);
  EXPECT_TRUE(read_object({"key"}) == std::string(2 * kChunkSize, 'a'));
  EXPECT_EQ(execute_ok(GetBucket{}).reply.used_bytes, 2 * kChunkSize);
}

TEST_F(BucketLoss, ObjectKeepsABlobThatExpiresBeforeTheRecountReachesIt) {
  for (int index = 0; index < 1000; ++index) execute_ok(PutObject{std::to_string(index)});
  const BlobId blob = stage_blob(2 * kChunkSize, 'a');
  const std::vector<KeyValue> staged_rows = list_blob_rows();
  execute_ok(PutObject{.key = "key", .blob = blob});
  revert_rows(staged_rows);
  reclaim_after(kDayMs);
  EXPECT_TRUE(read_object({"key"}) == std::string(2 * kChunkSize, 'a'));
}

TEST_F(BucketLoss, ObjectKeepsABlobWhoseRetirementIsKept) {
  execute_ok(PutObject{.key = "key", .blob = stage_blob(2 * kChunkSize, 'a')});
  const std::vector<KeyValue> objects = list_tables({Table::objects});
  execute_ok(DeleteObjects{{"key"}});
  revert_and_reclaim(objects);
  EXPECT_TRUE(read_object({"key"}) == std::string(2 * kChunkSize, 'a'));
}

TEST_F(BucketLoss, ObjectKeepsAPartWhosePutPartIsLost) {
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  const BlobId part = stage_blob(100, 'a', upload);
  std::vector<KeyValue> staged_rows = list_blob_rows();
  std::erase_if(staged_rows, [&](const KeyValue& row) { return !row.key.ends_with(format_number(part)); });
  execute_ok(PutPart{"key", upload, part, 1});
  execute_ok(CompleteUpload{"key", upload, 1, {{0, 100}}});
  revert_and_reclaim(staged_rows);
  EXPECT_EQ(read_object({"key"}), std::string(100, 'a'));
  EXPECT_TRUE(list_tables({Table::expirations, Table::transient_blobs}).empty());
}

TEST_F(BucketLoss, PinnedPartOutlivesAPartRecordWhoseDeletionIsLost) {
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 1, 100, 'a');
  std::vector<KeyValue> rows = list_tables({Table::parts});
  execute_ok(CompleteUpload{"key", upload, 1, {{0, 100}}});
  // The object leaves in a slice.
  for (const KeyValue& row : list_tables({Table::blobs, Table::manifests, Table::objects}))
    bucket_.apply_operation({.type = Operation::Type::delete_key, .key = row.key});
  rows.push_back({make_shard_blob_key({upload, 0}), encode(ShardBlobRecord{.range = {upload, 0, 100}})});
  const BlobRecord index{.state = BlobRecord::State::part_index, .range = {upload}, .expiry_ms = 1};
  rows.push_back({make_key(Table::blobs, upload + 1), encode(index)});
  rows.push_back({make_key(Table::expirations, index.expiry_ms, upload + 1), {}});
  revert_and_reclaim(rows);
  EXPECT_TRUE(list_tables({Table::blobs, Table::parts}).empty());
  // Reads the pinned extent through a blob record.
  const BlobRecord blob{.state = BlobRecord::State::published, .range = {upload, 0, 100}};
  bucket_.apply_operation(
      {.type = Operation::Type::put_key, .key = make_key(Table::blobs, upload), .data = encode(blob)});
  EXPECT_FALSE(is_corrupt(ReadChunk{upload, {0, 100}}));
}

TEST_F(BucketLoss, RecountReturnsTheQuotaThatAnEarlierReleaseHasKept) {
  bucket_.apply_operation({.type = Operation::Type::put_key,
                           .key = make_key(Table::state),
                           .data = encode(StateRecord{.used_bytes = kQuota})});
  EXPECT_EQ(execute(PutObject{"key"}).value().reclaim_delay_ms, 0U);
  reclaim_after(0);
  expect_empty();
}

TEST_F(BucketLoss, DataShardRefusesToReadAHole) {
  Configuration& configuration = bucket_.edit_configuration();
  append_shard_group(configuration, 2, 1);
  configuration.properties = make_shard_properties(configuration.volume, configuration.properties, 1);
  const ShardBlobId id{1, 1};
  execute_ok(OpenShardBlob{id, 2 * kChunkSize});
  execute_ok(WriteShardChunk{id, kChunkSize}, make_data(kChunkSize, 'a'));
  execute_ok(SealShardBlob{id});
  EXPECT_TRUE(is_corrupt(ReadShardChunk{id, {0, kChunkSize}}));
  EXPECT_EQ(execute_ok(ReadShardChunk{id, {kChunkSize, 2}}).data.view(), "aa");
}

}  // namespace
}  // namespace fhv::bucket
