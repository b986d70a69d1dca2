// The steps of a slice's transfer between a root and one range shard, in orders that only faults produce.

#include "bucket_fixture.h"
#include "client/bucket_settings.h"
#include "gateway/s3/lifecycle_runner.h"
#include "node/ranges/slice_transfer.h"
#include "volume/bucket/lifecycle_rules.h"

namespace fhv::bucket {
namespace {

using Verdict = AttachSlice::Verdict;

// Forwards each call to `volume` over a link of `bytes_per_second`, and opens `shard` as any of its shards.
class LinkedVolume final : public VolumeClient {
 public:
  LinkedVolume(VolumeClient& volume, VolumeClient& shard, std::int64_t bytes_per_second = INT64_MAX)
      : volume_(volume), shard_(shard), bytes_per_second_(bytes_per_second) {}
  Task<Result<IoReply>> execute(IoCall call) override {
    co_await sleep_for(Duration(1s) * std::ssize(call.command) / bytes_per_second_);
    co_return co_await volume_.execute(std::move(call));
  }
  Task<Status> wait_until_attached(Duration timeout) override { return volume_.wait_until_attached(timeout); }
  const Configuration& get_configuration() const override { return volume_.get_configuration(); }
  Task<Result<std::shared_ptr<VolumeClient>>> open_shard(VolumeId) override {
    co_return std::shared_ptr<VolumeClient>(std::shared_ptr<void>(), &shard_);
  }

 private:
  VolumeClient& volume_;
  VolumeClient& shard_;
  const std::int64_t bytes_per_second_;
};

class BucketSplit : public BucketTest {
 protected:
  BucketSplit() {
    bucket_.edit_configuration().properties.size_bytes = 0;
    Configuration& root = bucket_.edit_configuration();
    append_shard_group(root, 2, 1, ShardType::range);
    shard_.edit_configuration() = {
        .volume = {3}, .generation = 1, .properties = make_shard_properties(root.volume, root.properties, 1)};
    EXPECT_TRUE(scheduler_.run_task(copy_settings(bucket_, shard_)));
  }

  template <typename Operation>
  auto execute_on_shard(Operation operation) {
    return scheduler_.run_task(execute_operation(shard_, std::move(operation))).value();
  }
  BlobId stage_local_blob() {
    const BlobId blob = execute_ok(StageBlob{.key = "key", .size = kMaxRootOnlySize, .is_required = true}).reply.blob;
    execute_ok(WriteChunk{blob, 0, "key"}, make_data(kMaxRootOnlySize, 'k'));
    return blob;
  }
  // Detaches the root's keys from `start` on, and returns the only page of that slice.
  AttachSlice detach_slice(std::string start) {
    const BoundsVersion version = execute_ok(DescribeRange{}).reply.state.version;
    const RangeState state = execute_ok(DetachSlice{version, 1, std::move(start)}).reply.state;
    execute_ok(PinSlice{state.version});
    const auto page = execute_ok(ReadSlice{state.version});
    return {{0, state.version, state.outgoing}, page.reply.records, page.data, true, true};
  }

  MemoryBucket shard_;
};

TEST_F(BucketSplit, KeyIsServedByAtMostOneRangeAtEachStep) {
  execute_ok(PutObject{"a"}, make_data(10, 'a'));
  execute_ok(PutObject{"key"}, make_data(4 * kKiB, 'k'));
  const AttachSlice page = detach_slice("b");
  EXPECT_EQ(get_outcome(PutObject{"key"}), Outcome::wrong_range);
  EXPECT_EQ(execute_on_shard(GetObject{"key"}).outcome, Outcome::wrong_range);
  EXPECT_EQ(execute_on_shard(page).reply.verdict, Verdict::accepted);
  EXPECT_EQ(execute_on_shard(GetObject{"key"}).data, make_data(4 * kKiB, 'k'));
  EXPECT_EQ(get_outcome(GetObject{"key"}), Outcome::wrong_range);
  execute_ok(FinishSlice{page.slice.version, true});
  EXPECT_EQ(read_object({"a"}), std::string(10, 'a'));
  EXPECT_EQ(execute_on_shard(GetObject{"a"}).outcome, Outcome::wrong_range);
  EXPECT_LT(bucket_.get_allocated_bytes(), kKiB);
}

TEST_F(BucketSplit, LockedVersionNeedsTheSettingsAndTheClockOfItsDonor) {
  execute_ok(SetVersioning{VersioningStatus::enabled, LockRules{RetentionMode::compliance, 1}});
  const auto id = execute_ok(PutObject{.key = "key", .start_unix_ms = get_unix_milliseconds()}).reply.version;
  execute_ok(DeleteObjects{{"key"}});
  scheduler_.wall_clock_offset = std::chrono::days(30);
  const AttachSlice refused = detach_slice("b");
  EXPECT_EQ(execute_on_shard(refused).reply.verdict, Verdict::refused);
  execute_ok(FinishSlice{refused.slice.version, false});
  EXPECT_TRUE(scheduler_.run_task(copy_settings(bucket_, shard_)));
  EXPECT_EQ(execute_on_shard(detach_slice("b")).reply.verdict, Verdict::accepted);
  const DeleteObjects deletion{{"key"}, {}, {id}, {UINT64_MAX}};
  EXPECT_TRUE(execute_on_shard(deletion).reply.results.at(0).is_locked);
  scheduler_.advance_time(25h);
  EXPECT_FALSE(execute_on_shard(deletion).reply.results.at(0).is_locked);
}

TEST_F(BucketSplit, LatePageFollowsTheFirstVerdict) {
  execute_ok(PutObject{"key"}, make_data(10, 'o'));
  const AttachSlice refused = detach_slice("b");
  EXPECT_EQ(execute_on_shard(AttachSlice{refused.slice}).reply.verdict, Verdict::refused);
  execute_ok(FinishSlice{refused.slice.version, false});
  EXPECT_EQ(execute_on_shard(refused).reply.verdict, Verdict::refused);
  EXPECT_EQ(execute_on_shard(GetObject{"key"}).outcome, Outcome::wrong_range);

  const AttachSlice accepted = detach_slice("b");
  EXPECT_EQ(execute_on_shard(accepted).reply.verdict, Verdict::accepted);
  execute_on_shard(DeleteObjects{{"key"}});
  EXPECT_EQ(execute_on_shard(accepted).reply.verdict, Verdict::accepted);
  EXPECT_EQ(execute_on_shard(AttachSlice{accepted.slice}).reply.verdict, Verdict::accepted);
  EXPECT_EQ(execute_on_shard(GetObject{"key"}).outcome, Outcome::no_such_object);
}

TEST_F(BucketSplit, BlobThatIsFreedBeforeTheTrimIsNotPinnedAgain) {
  execute_ok(PutObject{.key = "key", .blob = stage_local_blob()});
  const AttachSlice page = detach_slice("b");
  EXPECT_EQ(execute_on_shard(page).reply.verdict, Verdict::accepted);
  execute_on_shard(DeleteObjects{{"key"}});
  scheduler_.advance_time(std::chrono::milliseconds(2 * kRetirementGraceMs));
  execute_on_shard(ReclaimSpace{});
  const Releases releases = execute_on_shard(ListReleases{}).reply;
  ASSERT_EQ(releases.ids.size(), 1U);
  execute_ok(FreeShardBlobs{releases.ids});
  execute_ok(FinishSlice{page.slice.version, true});
  EXPECT_TRUE(execute_ok(ListShardBlobs{.lists_pinned = true}).reply.blobs.empty());
  EXPECT_LT(bucket_.get_allocated_bytes(), kKiB);
}

TEST_F(BucketSplit, DonorDoesNotEndABlobInTransit) {
  const BlobId blob = stage_local_blob();
  const AttachSlice page = detach_slice("b");
  EXPECT_EQ(execute_on_shard(page).reply.verdict, Verdict::accepted);
  EXPECT_EQ(execute_on_shard(PutObject{.key = "key", .blob = blob}).outcome, Outcome::ok);
  reclaim_after(2 * kLeaseMs);
  const ShardSegment location = execute_on_shard(GetObject{"key"}).reply.redirect.value();
  EXPECT_EQ(execute_ok(ReadShardChunk{location.blob.id, location.segment}).data, make_data(kMaxRootOnlySize, 'k'));
}

TEST_F(BucketSplit, RecountDoesNotFreeADepartedBlobThatLacksItsRow) {
  const BlobId blob = stage_local_blob();
  const AttachSlice page = detach_slice("b");
  EXPECT_EQ(execute_on_shard(page).reply.verdict, Verdict::accepted);
  EXPECT_EQ(execute_on_shard(PutObject{.key = "key", .blob = blob}).outcome, Outcome::ok);
  bucket_.apply_operation({.type = Operation::Type::delete_key, .key = make_transient_key("key", blob)});
  execute_ok(FinishSlice{page.slice.version, true});
  const std::string state_key = make_key(Table::state);
  auto state = decode<StateRecord>(bucket_.list_rows(state_key, get_prefix_end(state_key)).at(0).value).value();
  state.counted_generation.reset();
  bucket_.apply_operation({.key = state_key, .data = encode(state)});
  reclaim_after(2 * kLeaseMs);
  EXPECT_TRUE(execute_ok(ListReleases{}).reply.ids.empty());
  const ShardSegment location = execute_on_shard(GetObject{"key"}).reply.redirect.value();
  EXPECT_EQ(execute_ok(ReadShardChunk{location.blob.id, location.segment}).data, make_data(kMaxRootOnlySize, 'k'));
}

TEST_F(BucketSplit, PutsWaitOnceTheObjectsExceedTheSplitCountByAQuarter) {
  execute_ok(PutObject{"first"});
  const std::string state_key = make_key(Table::state);
  auto state = decode<StateRecord>(bucket_.list_rows(state_key, get_prefix_end(state_key)).at(0).value).value();
  state.object_count = get_split_object_count(kDefaultShardSize) / 4 * 5 - 1;
  bucket_.apply_operation({.key = state_key, .data = encode(state)});
  EXPECT_EQ(get_outcome(PutObject{.key = "last", .may_wait = true}), Outcome::ok);
  EXPECT_EQ(get_outcome(PutObject{.key = "further", .may_wait = true}), Outcome::range_full);
  EXPECT_EQ(get_outcome(PutObject{.key = "first", .may_wait = true}), Outcome::ok);
}

TEST_F(BucketSplit, FencedRangeDecidesNoSlice) {
  execute_ok(PutObject{"key"});
  const AttachSlice page = detach_slice("b");
  execute_on_shard(FenceRange{execute_ok(FenceRange{}).reply.state.fence});
  EXPECT_EQ(execute_on_shard(page).reply.verdict, Verdict::undecided);
  EXPECT_EQ(execute_on_shard(GetObject{"key"}).outcome, Outcome::wrong_range);
}

TEST_F(BucketSplit, SpareShardWithASlowClockTakesThatOfItsDonor) {
  scheduler_.advance_time(std::chrono::days(100));
  execute_ok(SetVersioning{VersioningStatus::enabled, LockRules{RetentionMode::compliance, 1}});
  const auto id = execute_ok(PutObject{.key = "key", .start_unix_ms = get_unix_milliseconds()}).reply.version;
  EXPECT_TRUE(scheduler_.run_task(copy_settings(bucket_, shard_)));
  scheduler_.wall_clock_offset = -std::chrono::days(40);
  execute_on_shard(GetBucket{});
  scheduler_.wall_clock_offset = 0s;
  EXPECT_EQ(execute_on_shard(detach_slice("b")).reply.verdict, Verdict::accepted);
  const DeleteObjects deletion{{"key"}, {}, {id}, {UINT64_MAX}};
  scheduler_.advance_time(23h);
  EXPECT_TRUE(execute_on_shard(deletion).reply.results.at(0).is_locked);
  scheduler_.advance_time(2h);
  EXPECT_FALSE(execute_on_shard(deletion).reply.results.at(0).is_locked);
}

TEST_F(BucketSplit, SliceWithManyVersionsLeavesItsDataBehindOnASlowLink) {
  constexpr int kVersionCount = 1000;
  execute_ok(SetVersioning{VersioningStatus::enabled});
  EXPECT_TRUE(scheduler_.run_task(copy_settings(bucket_, shard_)));
  std::vector<std::optional<VersionId>> ids(kVersionCount);
  const auto make_content = [](int index) { return make_data(32 * kKiB, static_cast<char>(index)); };
  for (int index = 0; index < kVersionCount; ++index)
    ids[index] = execute_ok(PutObject{"key"}, make_content(index)).reply.version;
  const RangeState state = execute_ok(DetachSlice{{}, 1, "b"}).reply.state;
  LinkedVolume recipient(shard_, shard_, 2 * kMiB);
  const SliceObserver ignore_step = [](std::string_view) {};
  const Instant start_time = get_time();
  TaskScope scope;
  const auto result = start_task(scope, transfer_slice(bucket_, recipient, state, true, ignore_step));
  while (!result.is_ready()) scheduler_.advance_time(10ms);
  EXPECT_TRUE(result.get_value().value().is_accepted);
  EXPECT_LT(get_time() - start_time, 2s);  // The data would take 15 s of this simulated time.
  while (!execute_ok(TrimRange{}).reply.state.stale.empty()) continue;
  for (int index = 0; index < kVersionCount; ++index) {
    const auto object = execute_on_shard(GetObject{.key = "key", .version = ids[index]});
    const std::optional<ShardSegment>& location = object.reply.redirect;
    ASSERT_EQ(location ? execute_ok(ReadShardChunk{location->blob.id, location->segment}).data : object.data,
              make_content(index));
  }
}

TEST_F(BucketSplit, RangeReportsItsCopyOfTheSettingsOnlyWithTheSuspensionOfGrants) {
  execute_ok(PutSetting{{"name", make_data(1, 'a')}});
  execute_ok(RecordProgress{.suspends_grants = true});
  EXPECT_TRUE(scheduler_.run_task(copy_settings(bucket_, shard_)));
  EXPECT_TRUE(execute_on_shard(GetSettings{}).reply.are_grants_suspended);
  EXPECT_EQ(encode(execute_on_shard(GetSettings{}).reply), encode(execute_ok(GetSettings{}).reply));
  execute_ok(PutSetting{{"name", make_data(1, 'b')}});
  SettingsPage page = execute_ok(ReadSettings{}).reply;
  page.are_grants_suspended.reset();  // As a gateway of release 0.5 forwards it.
  execute_on_shard(ApplySettings{page});
  EXPECT_EQ(execute_on_shard(GetSettings{}).reply.epoch, SettingsEpoch());
}

// "key" is due in the root. The shard has the keys from "x" on, and has ended today's pass.
class SliceDuringPass : public BucketSplit {
 protected:
  SliceDuringPass() {
    const LifecycleRules rules{{{.expiration_day_count = 1}}};
    execute_ok(PutSetting{{std::string(kLifecycleSetting), encode(rules)}});
    EXPECT_TRUE(scheduler_.run_task(copy_settings(bucket_, shard_)));
    execute_ok(PutObject{"key"});
    finish_slice(detach_slice("x"));
    scheduler_.advance_time(60h);
    start_pass(shard_);
  }

  void finish_slice(const AttachSlice& page) {
    execute_ok(FinishSlice{page.slice.version, execute_on_shard(page).reply.verdict == Verdict::accepted});
  }
  void start_pass(VolumeClient& range) {
    runner_.schedule_pass({root_, &range}, 0);
    scheduler_.advance_time(10s);
  }

  const std::shared_ptr<VolumeClient> root_ = std::make_shared<LinkedVolume>(bucket_, shard_);
  const StepObserver observer_;
  Reclaimer reclaimer_{observer_};
  s3::LifecycleRunner runner_{reclaimer_};
};

TEST_F(SliceDuringPass, RecipientRepeatsItsPassForKeysThatTheDonorHasNotVisited) {
  finish_slice(detach_slice("b"));
  start_pass(bucket_);
  EXPECT_EQ(execute_on_shard(GetObject{"key"}).outcome, Outcome::no_such_object);
}

TEST_F(SliceDuringPass, RecipientVisitsKeysThatWereInTransitDuringTheDonorsWholePass) {
  const RangeState state = execute_ok(DetachSlice{execute_ok(DescribeRange{}).reply.state.version, 1, "b"}).reply.state;
  start_pass(bucket_);
  const auto page = execute_ok(ReadSlice{state.version});
  finish_slice({{0, state.version, state.outgoing}, page.reply.records, page.data, true, true});
  scheduler_.advance_time(10s);
  EXPECT_EQ(execute_on_shard(GetObject{"key"}).outcome, Outcome::no_such_object);
}

TEST_F(SliceDuringPass, DonorVisitsARefusedSlice) {
  const AttachSlice page = detach_slice("b");
  start_pass(bucket_);
  finish_slice({page.slice});
  scheduler_.advance_time(10s);
  EXPECT_EQ(get_outcome(GetObject{"key"}), Outcome::no_such_object);
}

// The shard has "key", and a rule by which that is due. It misses every later change of the root.
class OutdatedRange : public BucketSplit {
 protected:
  OutdatedRange() {
    const LifecycleRules rules{{{.expiration_day_count = 1}}};
    execute_ok(PutSetting{{std::string(kLifecycleSetting), encode(rules)}});
    EXPECT_TRUE(scheduler_.run_task(copy_settings(bucket_, shard_)));
    execute_ok(PutObject{"key"});
    EXPECT_EQ(execute_on_shard(detach_slice("b")).reply.verdict, Verdict::accepted);
    scheduler_.advance_time(72h);
  }

  void run_pass() {
    const StepObserver observer;
    Reclaimer reclaimer(observer);
    s3::LifecycleRunner runner(reclaimer);
    runner.schedule_pass({std::shared_ptr<VolumeClient>(&bucket_, [](VolumeClient*) {}), &shard_}, 0);
    scheduler_.advance_time(10s);
  }
};

TEST_F(OutdatedRange, AppliesNoWithdrawnRule) {
  execute_ok(PutSetting{{std::string(kLifecycleSetting)}});
  // A gateway of release 0.5 states no epoch.
  EXPECT_EQ(execute_on_shard(ApplyLifecycle{1, get_unix_milliseconds()}).outcome, Outcome::settings_differ);
  run_pass();
  EXPECT_EQ(execute_on_shard(GetObject{"key"}).outcome, Outcome::ok);
}

TEST_F(OutdatedRange, KeepsTheExpiredVersionOnceVersioningIsEnabled) {
  execute_ok(SetVersioning{VersioningStatus::enabled});
  run_pass();
  EXPECT_TRUE(execute_on_shard(GetObject{"key"}).reply.info.is_delete_marker);
  EXPECT_EQ(execute_on_shard(GetObject{.key = "key", .version = VersionId()}).outcome, Outcome::ok);
}

TEST_F(OutdatedRange, AppliesNoRuleWhileItsRootIsSuspended) {
  bucket_.edit_configuration().properties.is_suspended = true;
  run_pass();
  EXPECT_EQ(execute_on_shard(GetObject{"key"}).outcome, Outcome::ok);
  bucket_.edit_configuration().properties.is_suspended = false;
  run_pass();
  EXPECT_EQ(execute_on_shard(GetObject{"key"}).outcome, Outcome::no_such_object);
}

}  // namespace
}  // namespace fhv::bucket
