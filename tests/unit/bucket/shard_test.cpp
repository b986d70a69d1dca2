// The commands of a root and its data shards, sent as a gateway sends them.

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "support/manual_scheduler.h"
#include "support/memory_bucket.h"
#include "volume/bucket/records.h"

namespace fhv::bucket {
namespace {

constexpr std::uint64_t kShardSize = kMiB;
constexpr std::size_t kBlobSize = 256 * kKiB;
constexpr std::uint64_t kMaxRecordBytes = 64;  // Of an empty shard, in itself and in the root.

Bytes make_data(std::size_t size, char value) { return Bytes::copy_from(std::string(size, value)); }

class BucketShardTest : public testing::Test {
 protected:
  BucketShardTest() {
    root_.edit_configuration().properties.shard_size = kShardSize;
    execute_ok(root_, PutObject{"filler"}, make_data(kShardSize, 'f'));
  }

  template <typename Operation>
  auto execute(MemoryBucket& volume, Operation operation, Bytes data = {}, std::optional<KeyId> key = std::nullopt) {
    return scheduler_.run_task(execute_operation(volume, std::move(operation), std::move(data), key));
  }
  template <typename Operation>
  ClientResult<typename Operation::Reply> execute_ok(MemoryBucket& volume, Operation operation, Bytes data = {}) {
    auto result = execute(volume, std::move(operation), std::move(data)).value();
    EXPECT_EQ(result.outcome, Outcome::ok);
    return result;
  }
  // As a gateway of release 0.2 does.
  template <typename Operation>
  Result<IoReply> execute_without_shards(Operation operation) {
    return scheduler_.run_task(root_.execute({encode(Command{{}, std::move(operation)}), {}, Operation::kIsMutation}));
  }

  MemoryBucket& get_shard(const ShardBlob& blob) { return shards_.at(blob.shard - 1); }
  void add_shard() {
    Configuration& root = root_.edit_configuration();
    const std::uint32_t index = count_shards(root.properties);
    append_shard_group(root, index + 1, index);
    ++root.generation;
    shards_.emplace_back().edit_configuration().properties = make_shard_properties(root.volume, root.properties, index);
  }
  BlobReply stage_blob(const StageBlob& command) {
    const auto staged = execute(root_, command).value();
    if (staged.outcome != Outcome::shards_full) return staged.reply;
    add_shard();
    return execute_ok(root_, command).reply;
  }
  BlobReply write_blob(const StageBlob& command, char value) {
    const BlobReply staged = stage_blob(command);
    if (!staged.shard_blob && command.size <= kMaxRootOnlySize) {
      execute_ok(root_, WriteChunk{staged.blob}, make_data(command.size, value));
      return staged;
    }
    const ShardBlob blob = staged.shard_blob.value();
    execute_ok(get_shard(blob), OpenShardBlob{blob.id, command.size});
    execute_ok(get_shard(blob), WriteShardChunk{blob.id}, make_data(command.size, value));
    execute_ok(get_shard(blob), SealShardBlob{blob.id});
    return staged;
  }
  ShardBlob put_object(const std::string& key, char value) {
    const BlobReply staged = write_blob({key, kBlobSize}, value);
    execute_ok(root_, PutObject{.key = key, .blob = staged.blob});
    return *staged.shard_blob;
  }
  template <typename Reply>
  std::string resolve_data(const ClientResult<Reply>& result) {
    if (!result.reply.redirect) return std::string(result.data.view());
    const auto [blob, segment] = *result.reply.redirect;
    return std::string(execute_ok(get_shard(blob), ReadShardChunk{blob.id, segment}).data.view());
  }
  std::string read_object(GetObject command) {
    const auto object = execute_ok(root_, std::move(command));
    std::string content = resolve_data(object);
    for (const Segment& segment : object.reply.remainder) {
      content += resolve_data(execute_ok(root_, ReadChunk{object.reply.info.blob, segment}));
    }
    return content;
  }
  void expire_blobs(std::uint64_t delay_ms) {
    scheduler_.advance_time(std::chrono::milliseconds(delay_ms));
    while (execute_ok(root_, ReclaimSpace{}).reclaim_delay_ms == 0) {
    }
  }
  void free_blobs(const Releases& releases) {
    MemoryBucket& shard = shards_.at(releases.shard - 1);
    for (auto result = execute_ok(shard, FreeShardBlobs{releases.ids}); result.reclaim_delay_ms;) {
      result = execute_ok(shard, ReclaimSpace{});
    }
  }
  void reclaim_after(std::uint64_t delay_ms) {
    expire_blobs(delay_ms);
    while (execute_ok(root_, GetBucket{}).has_releases) {
      const Releases releases = execute_ok(root_, ListReleases{}).reply;
      free_blobs(releases);
      execute_ok(root_, ConfirmReleases{releases});
    }
  }
  void expect_no_leak() {
    for (const ListEntry& entry : execute_ok(root_, ListEntries{}).reply.entries) {
      execute_ok(root_, DeleteObjects{{entry.name}});
    }
    reclaim_after(kUploadIdleMs);
    EXPECT_EQ(execute_ok(root_, GetBucket{}).reply.used_bytes, 0U);
    EXPECT_LE(root_.get_allocated_bytes(), kMaxRecordBytes * (1 + shards_.size()));
    for (MemoryBucket& shard : shards_) EXPECT_LE(shard.get_allocated_bytes(), kMaxRecordBytes);
  }

  ManualScheduler scheduler_;
  MemoryBucket root_;
  std::deque<MemoryBucket> shards_;
};

TEST_F(BucketShardTest, FillsEachShardAndReusesFreedOnes) {
  for (char value = 'a'; value < 'm'; ++value) EXPECT_EQ(put_object({value}, value).shard, 1U + (value - 'a') / 4);
  for (char value = 'a'; value < 'm'; ++value) EXPECT_EQ(read_object({{value}}), std::string(kBlobSize, value));
  EXPECT_LT(root_.get_allocated_bytes(), kShardSize + kBlobSize);
  execute_ok(root_, DeleteObjects{{"e"}});
  EXPECT_EQ(execute(root_, StageBlob{"key", kBlobSize})->outcome, Outcome::shards_full);
  reclaim_after(kRetirementGraceMs);
  EXPECT_EQ(put_object("key", 'z').shard, 2U);
  expect_no_leak();
}

TEST_F(BucketShardTest, KeepsDataInTheRootWhenNoShardCanTakeIt) {
  EXPECT_TRUE(execute_ok(root_, PutObject{"key"}, make_data(kBlobSize, 'a')).reply.needs_shard);
  EXPECT_FALSE(execute_ok(root_, PutObject{"key"}, make_data(kMaxRootOnlySize, 'a')).reply.needs_shard);
  const auto is_in_root = [&](const StageBlob& command) {
    const BlobReply staged = execute_ok(root_, command).reply;
    return staged.blob != 0 && !staged.shard_blob;
  };
  EXPECT_TRUE(is_in_root({.key = "key", .size = 2 * kMiB, .may_overfill = true}));
  root_.edit_configuration().properties.is_kept_whole = true;
  EXPECT_TRUE(is_in_root({"key", 2 * kMiB}));
  root_.edit_configuration().properties.is_kept_whole = false;
  add_shard();
  EXPECT_TRUE(is_in_root({.key = "key", .size = 2 * kMiB, .may_overfill = true, .avoided_shards = {1}}));
  EXPECT_EQ(execute_ok(root_, StageBlob{"key", kMaxRootOnlySize}).reply.blob, 0U);
  expire_blobs(kLeaseMs);  // Extends the leases that preceded add_shard's generation, once.
  expect_no_leak();
}

TEST_F(BucketShardTest, StopsAskingForShardsThatAllLackSpace) {
  StageBlob command{"key", 2 * kMiB};
  while (shards_.size() < 20 && execute(root_, command)->outcome == Outcome::shards_full) {
    add_shard();
    command.avoided_shards.push_back(shards_.size());
  }
  EXPECT_EQ(shards_.size(), 8U);
}

TEST_F(BucketShardTest, SpreadsTheUploadsPartsOverTheRootAndShards) {
  const BlobId upload = execute_ok(root_, CreateUpload{"key"}).reply.blob;
  std::string expected;
  for (std::uint32_t number = 1; number <= 100; ++number) {
    const char value = static_cast<char>(number);
    const std::size_t size = number % 10 == 0 ? 100 : kBlobSize + number;
    for (const char written : {'x', value}) {  // The first version of each part is replaced.
      const BlobId blob = write_blob({"key", size, upload}, written).blob;
      execute_ok(root_, PutPart{"key", upload, blob, number});
    }
    if (number != 7) expected.append(size, value);
  }
  const PartsReply parts = execute_ok(root_, ListParts{"key", upload}).reply;
  CompleteUpload completion{"key", upload, parts.revision};
  for (const Part& part : parts.parts) {
    if (part.number != 7) completion.segments.push_back(part.segment);
  }
  execute_ok(root_, completion);
  reclaim_after(kLeaseMs);
  std::uint64_t shard_bytes = 0;
  for (MemoryBucket& shard : shards_) shard_bytes += shard.get_allocated_bytes();
  EXPECT_LT(shard_bytes, expected.size() + kBlobSize / 2);
  EXPECT_TRUE(read_object({"key"}) == expected);
  EXPECT_TRUE(read_object({"key", true, ByteRange{kBlobSize - 5, 3 * kBlobSize}}) ==
              expected.substr(kBlobSize - 5, 2 * kBlobSize + 6));
  EXPECT_EQ(execute(root_, ReadChunk{upload, {parts.parts[0].segment.offset - 1, 2}}).error().code,
            ErrorCode::invalid_argument);
  expect_no_leak();
}

TEST_F(BucketShardTest, NeverReadsOrWritesAFreedBlob) {
  const BlobReply unopened = stage_blob({"key", kBlobSize}), opened = stage_blob({"key", kBlobSize});
  MemoryBucket& shard = shards_.front();
  const ShardBlobId id = opened.shard_blob->id;
  execute_ok(shard, OpenShardBlob{id, kBlobSize});
  EXPECT_EQ(execute(shard, ReadShardChunk{id, {0, 1}})->outcome, Outcome::blob_expired);
  const ShardBlob published = put_object("key", 'a');
  EXPECT_EQ(execute(shard, WriteShardChunk{published.id}, make_data(1, 'b'))->outcome, Outcome::blob_expired);
  execute_ok(root_, DeleteObjects{{"key"}});
  reclaim_after(kLeaseMs);
  for (const ShardBlobId freed : {unopened.shard_blob->id, id, published.id}) {
    EXPECT_EQ(execute(shard, OpenShardBlob{freed, kBlobSize})->outcome, Outcome::blob_expired);
    EXPECT_EQ(execute(shard, WriteShardChunk{freed}, make_data(1, 'b'))->outcome, Outcome::blob_expired);
    EXPECT_EQ(execute(shard, SealShardBlob{freed})->outcome, Outcome::blob_expired);
    EXPECT_EQ(execute(shard, ReadShardChunk{freed, {0, 1}})->outcome, Outcome::blob_expired);
  }
  EXPECT_EQ(execute(root_, PutObject{.key = "key", .blob = opened.blob})->outcome, Outcome::blob_expired);
  expect_no_leak();
}

TEST_F(BucketShardTest, IssuesNewIdsWhenTheRootReusesASequence) {
  add_shard();
  MemoryBucket rewound;
  rewound.edit_configuration() = root_.get_configuration();
  ++rewound.edit_configuration().generation;
  execute_ok(rewound, PutObject{"filler"}, make_data(kShardSize, 'f'));
  const BlobReply lost = write_blob({"key", kBlobSize}, 'a');
  const BlobReply current = execute_ok(rewound, StageBlob{"key", kBlobSize}).reply;
  ASSERT_EQ(current.shard_blob->id.sequence, lost.shard_blob->id.sequence);
  EXPECT_EQ(execute(rewound, PutObject{.key = "key", .blob = lost.blob})->outcome, Outcome::blob_expired);
  EXPECT_EQ(execute(shards_.front(), ReadShardChunk{current.shard_blob->id, {0, 1}})->outcome, Outcome::blob_expired);
}

TEST_F(BucketShardTest, RefusesCommandsForTheOtherRoleOrWithAKey) {
  const ShardBlob blob = put_object("key", 'a');
  EXPECT_EQ(execute(root_, OpenShardBlob{blob.id, 1}).error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(execute(get_shard(blob), PutObject{"key"}).error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(execute(get_shard(blob), ReadShardChunk{blob.id, {kBlobSize, 1}}).error().code,
            ErrorCode::invalid_argument);
  execute_ok(root_, PutKey{KeyId{1}, "access key"});
  EXPECT_EQ(execute(root_, ConfirmReleases{}, {}, KeyId{1}).error().code, ErrorCode::invalid_argument);
}

// Each gateway runs one step at a time, and may pause beyond its lease or stop for good between any two.
// An accepted loss leaves some rows as they were before the lost mutations, and others as later mutations wrote them.
class BucketLossTest : public BucketShardTest {
 protected:
  std::vector<KeyValue> list_rows(Table table) {
    return root_.list_rows(make_key(table), get_prefix_end(make_key(table)));
  }
  void restore_rows(const std::vector<KeyValue>& rows) {
    ASSERT_FALSE(rows.empty());
    for (const KeyValue& row : rows) root_.apply_operation({.key = row.key, .data = row.value});
  }
  void release_object(const std::string& key) {
    execute_ok(root_, DeleteObjects{{key}});
    expire_blobs(kRetirementGraceMs);
  }
  bool has_releases() { return execute_ok(root_, GetBucket{}).has_releases; }
};

TEST_F(BucketLossTest, OutdatedExpirationDoesNotFreeAPublishedBlob) {
  const BlobReply staged = write_blob({"key", kBlobSize}, 'a');
  const std::vector<KeyValue> expirations = list_rows(Table::expirations);
  execute_ok(root_, PutObject{.key = "key", .blob = staged.blob});
  restore_rows(expirations);
  reclaim_after(kUploadIdleMs);
  EXPECT_TRUE(list_rows(Table::expirations).empty());
  EXPECT_EQ(read_object({"key"}), std::string(kBlobSize, 'a'));
  expect_no_leak();
}

TEST_F(BucketLossTest, ExpirationWithoutItsBlobDoesNotStopReclamation) {
  put_object("key", 'a');
  execute_ok(root_, DeleteObjects{{"key"}});
  const std::string key = list_rows(Table::expirations).at(0).key;
  // No blob has id 0, so this entry precedes the one that expires at the same time.
  restore_rows({{make_key(Table::expirations, parse_number(key.substr(1)), 0), {}}});
  scheduler_.advance_time(std::chrono::milliseconds(kRetirementGraceMs));
  execute_ok(root_, ReclaimSpace{});
  ASSERT_TRUE(list_rows(Table::expirations).empty());
  expect_no_leak();
}

TEST_F(BucketLossTest, EmptyConfirmationLowersACountOfReleasesThatIsTooHigh) {
  put_object("key", 'a');
  release_object("key");
  const std::vector<KeyValue> state = list_rows(Table::state);
  reclaim_after(0);
  restore_rows(state);
  ASSERT_TRUE(has_releases());
  execute_ok(root_, ConfirmReleases{});
  EXPECT_FALSE(has_releases());
}

TEST_F(BucketLossTest, CountOfReleasesThatIsTooLowIsRaisedAndDoesNotUnderflow) {
  put_object("key", 'a');
  const std::vector<KeyValue> state = list_rows(Table::state);
  release_object("key");
  restore_rows(state);
  ASSERT_FALSE(has_releases());
  execute_ok(root_, ConfirmReleases{});
  ASSERT_TRUE(has_releases());
  const Releases releases = execute_ok(root_, ListReleases{}).reply;
  ASSERT_EQ(releases.ids.size(), 1);
  restore_rows(state);
  execute_ok(root_, ConfirmReleases{releases});
  EXPECT_FALSE(has_releases());
}

TEST_F(BucketShardTest, KeepsObjectsAndLeaksNothingUnderRandomInterleavings) {
  struct Put {
    std::string key;
    char value = 0;
    BlobReply staged;
    int step = 0;
  };
  std::mt19937 random(1);
  std::vector<std::optional<Put>> puts(6);
  std::map<std::string, char> expected;
  std::vector<Releases> freed;
  int published_count = 0, expired_count = 0;
  const auto run_step = [&](Put& put) {
    const ShardBlob blob = put.staged.shard_blob.value();
    switch (put.step++) {
      case 0:
        return execute(get_shard(blob), OpenShardBlob{blob.id, kBlobSize})->outcome;
      case 1:
        return execute(get_shard(blob), WriteShardChunk{blob.id}, make_data(kBlobSize, put.value))->outcome;
      case 2:
        return execute(get_shard(blob), SealShardBlob{blob.id})->outcome;
      default:
        return execute(root_, PutObject{.key = put.key, .blob = put.staged.blob})->outcome;
    }
  };
  for (int round = 0; round < 4000; ++round) {
    std::optional<Put>& put = puts[random() % puts.size()];
    const std::string key = fmt::to_string(random() % 8);
    const unsigned choice = random() % 100;
    if (choice < 3) {
      put.reset();
    } else if (choice < 6) {
      execute_ok(root_, DeleteObjects{{key}});
      expected.erase(key);
    } else if (choice < 12) {
      expire_blobs(random() % kLeaseMs / 2);
    } else if (choice < 22) {
      const Releases releases = execute_ok(root_, ListReleases{static_cast<std::uint32_t>(random() % 4)}).reply;
      if (!releases.ids.empty()) free_blobs(freed.emplace_back(releases));
    } else if (choice < 32 && !freed.empty()) {
      const Releases& releases = freed[freed.size() - 1 - random() % std::min<std::size_t>(freed.size(), 3)];
      execute_ok(root_, ConfirmReleases{releases});
    } else if (choice < 42 && expected.contains(key)) {
      ASSERT_TRUE(read_object({key}) == std::string(kBlobSize, expected[key])) << "round " << round;
    } else if (!put) {
      put = Put{key, static_cast<char>(1 + round % 100), stage_blob({key, kBlobSize})};
    } else if (const Outcome outcome = run_step(*put); outcome != Outcome::ok) {
      ASSERT_EQ(outcome, Outcome::blob_expired);
      ++expired_count;
      put.reset();
    } else if (put->step == 4) {
      expected[put->key] = put->value;
      ++published_count;
      put.reset();
    }
  }
  EXPECT_GT(published_count, 100);
  EXPECT_GT(expired_count, 10);
  expect_no_leak();
}

}  // namespace
}  // namespace fhv::bucket
