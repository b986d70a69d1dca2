// Versions, locks and lifecycle rules on one range, with wrong clocks and at their limits.

#include "bucket_fixture.h"
#include "volume/bucket/lifecycle_rules.h"

namespace fhv::bucket {
namespace {

constexpr Duration kYear = std::chrono::days(365);

class BucketVersions : public BucketTest {
 protected:
  BucketVersions() { execute_ok(SetVersioning{VersioningStatus::enabled, LockRules{}}); }

  VersionId put_version(std::string key, std::optional<ObjectLock> lock = std::nullopt) {
    const PutObject command{.key = std::move(key), .attributes = {.lock = lock}, .start_unix_ms = get_true_time_ms()};
    return execute_ok(command, make_data(2 * kKiB, 'x')).reply.version.value();
  }
  VersionId put_retained_version(RetentionMode mode) {
    return put_version("key", ObjectLock{{mode, get_true_time_ms() + 10 * kDayMs}});
  }
  // The sender's clock is as wrong as the owner's.
  bool try_delete(VersionId id, bool bypasses_governance = true) {
    const DeleteObjects command{{"key"}, {}, {id}, {get_unix_milliseconds(), bypasses_governance}};
    return !execute_ok(command).reply.results.at(0).is_locked;
  }
  void put_rule(LifecycleRule rule) {
    execute_ok(PutSetting{{std::string(kLifecycleSetting), encode(LifecycleRules{{std::move(rule)}})}});
  }
  // Returns the number of steps.
  int run_pass() {
    for (int step_count = 1;; ++step_count) {
      if (execute_ok(ApplyLifecycle{1, get_unix_milliseconds()}).reply.delay_ms != 0) return step_count;
    }
  }
  std::uint64_t count_versions() { return execute_ok(GetBucket{}).reply.object_count; }
  std::uint64_t get_true_time_ms() const { return get_time().time_since_epoch() / 1ms; }
};

TEST_F(BucketVersions, ClockJumpEndsNoComplianceRetention) {
  const VersionId id = put_retained_version(RetentionMode::compliance);
  execute_ok(DeleteObjects{{"key"}});
  put_rule({.expiration_day_count = 1, .removes_sole_markers = true, .noncurrent_day_count = 1});
  scheduler_.wall_clock_offset = kYear;
  for (int day = 0; day < 9; ++day) {
    scheduler_.advance_time(24h);
    run_pass();
    EXPECT_FALSE(try_delete(id));
  }
  EXPECT_EQ(get_outcome(GetObject{.key = "key", .version = id}), Outcome::ok);
  for (int day = 0; day < 4; ++day) {
    scheduler_.advance_time(24h);
    run_pass();
  }
  EXPECT_EQ(count_versions(), 0U);
}

TEST_F(BucketVersions, FastClockOfTheFirstOwnerEndsNoRetention) {
  scheduler_.wall_clock_offset = kYear;
  const VersionId id = put_retained_version(RetentionMode::compliance);
  scheduler_.advance_time(9 * 24h);
  EXPECT_FALSE(try_delete(id));
  scheduler_.advance_time(25h);
  EXPECT_TRUE(try_delete(id));
}

TEST_F(BucketVersions, OnlyGovernanceIsBypassed) {
  const VersionId governed = put_retained_version(RetentionMode::governance);
  EXPECT_FALSE(try_delete(governed, false));
  EXPECT_TRUE(try_delete(governed));
  EXPECT_FALSE(try_delete(put_version("key", ObjectLock{.has_legal_hold = true})));
  put_retained_version(RetentionMode::compliance);
  const ObjectInfo info = execute_ok(GetObject{"key"}).reply.info;
  const std::uint64_t until_ms = info.attributes.lock->retention.until_unix_ms;
  const auto change_retention = [&](Retention retention) {
    return get_outcome(
        UpdateObject{.key = "key", .expected_info = info, .retention = retention, .authority = {UINT64_MAX, true}});
  };
  EXPECT_EQ(change_retention({}), Outcome::object_locked);
  EXPECT_EQ(change_retention({RetentionMode::governance, until_ms + 1}), Outcome::object_locked);
  EXPECT_EQ(change_retention({RetentionMode::compliance, until_ms - 1}), Outcome::object_locked);
  EXPECT_EQ(change_retention({RetentionMode::compliance, until_ms + 1}), Outcome::ok);
}

TEST_F(BucketVersions, LockOutlastsTheLossOfTheSetting) {
  const VersionId id = put_retained_version(RetentionMode::compliance);
  bucket_.apply_operation({Operation::Type::delete_key, make_key(Table::settings, kVersioningSetting)});
  execute_ok(PutObject{"key"});
  execute_ok(DeleteObjects{{"key"}});
  EXPECT_FALSE(try_delete(id));
  EXPECT_EQ(read_object({.key = "key", .version = id}), std::string(2 * kKiB, 'x'));
}

TEST_F(BucketVersions, VersionsAndMarkersUseQuota) {
  for (std::uint64_t count = 0; count < kQuota / kMiB; ++count) execute_ok(PutObject{"key"}, make_data(kMiB, 'x'));
  EXPECT_EQ(get_outcome(PutObject{"key"}), Outcome::quota_exceeded);
  EXPECT_EQ(get_outcome(DeleteObjects{{"key"}}), Outcome::ok);
  EXPECT_EQ(get_outcome(DeleteObjects{{"key"}}), Outcome::quota_exceeded);
}

TEST_F(BucketVersions, PassKeepsTheNewestVersionsInBoundedSteps) {
  std::vector<VersionId> ids(400);
  for (VersionId& id : ids) id = put_version("key");
  put_rule({.noncurrent_day_count = 2, .kept_version_count = 3});
  scheduler_.advance_time(48h);
  run_pass();
  EXPECT_EQ(count_versions(), ids.size());
  scheduler_.advance_time(24h);
  EXPECT_GT(run_pass(), 4);
  EXPECT_LT(bucket_.max_operation_count, 200U);
  EXPECT_EQ(count_versions(), 4U);
  EXPECT_EQ(get_outcome(GetObject{.key = "key", .version = ids[ids.size() - 4]}), Outcome::ok);
}

TEST_F(BucketVersions, PassCountsVersionsBelowAnyNumberOfMarkers) {
  for (int index = 0; index < 20; ++index) put_version("key");
  for (int index = 0; index < 3000; ++index) execute_ok(DeleteObjects{{"key"}});
  put_rule({.noncurrent_day_count = 1, .kept_version_count = 3});
  scheduler_.advance_time(48h);
  run_pass();
  EXPECT_EQ(count_versions(), 3003U);
}

TEST_F(BucketVersions, PassCountsVersionsBelowMarkersThatItsRuleDoesNotSelect) {
  for (int index = 0; index < 20; ++index) put_version("key");
  for (int index = 0; index < 3000; ++index) execute_ok(DeleteObjects{{"key"}});
  put_rule({.min_size = 1, .noncurrent_day_count = 1, .kept_version_count = 3});
  scheduler_.advance_time(48h);
  run_pass();
  EXPECT_EQ(count_versions(), 3003U);
}

TEST_F(BucketVersions, VersionThatIsDeletedBetweenTwoStepsNoLongerCounts) {
  std::vector<VersionId> ids(3);
  for (VersionId& id : ids) id = put_version("key");
  for (int index = 0; index < 3000; ++index) execute_ok(DeleteObjects{{"key"}});
  const VersionId counted_id = put_version("key");
  put_version("key");
  put_rule({.noncurrent_day_count = 1, .kept_version_count = 2});
  scheduler_.advance_time(48h);
  for (int index = 0; index < 2; ++index)
    ASSERT_EQ(execute_ok(ApplyLifecycle{1, get_unix_milliseconds()}).reply.delay_ms, 0U);
  ASSERT_TRUE(try_delete(counted_id));
  run_pass();
  EXPECT_EQ(get_outcome(GetObject{.key = "key", .version = ids[0]}), Outcome::no_such_version);
  EXPECT_EQ(get_outcome(GetObject{.key = "key", .version = ids[1]}), Outcome::ok);
  EXPECT_EQ(get_outcome(GetObject{.key = "key", .version = ids[2]}), Outcome::ok);
}

TEST_F(BucketVersions, ReservedVersionFollowsTheWritesSinceItsReservation) {
  const StageBlob stage{.key = "key", .size = 1, .is_required = true, .reserves_version = true};
  const BlobReply earlier = execute_ok(stage).reply;
  scheduler_.advance_time(1s);
  const BlobReply later = execute_ok(stage).reply;
  scheduler_.advance_time(1s);
  const VersionId concurrent_id = put_version("key");
  const PutObject publication{.key = "key", .blob = later.blob, .version = later.reserved_version};
  EXPECT_EQ(execute_ok(publication).reply.version, later.reserved_version.value());
  EXPECT_EQ(get_outcome(PutObject{.key = "key", .blob = earlier.blob, .version = earlier.reserved_version}),
            Outcome::version_outdated);
  const VersionId next_id = put_version("key");
  const BlobReply last = execute_ok(stage).reply;
  execute_ok(PutObject{.key = "key", .blob = last.blob, .version = last.reserved_version});
  std::vector<std::optional<VersionId>> listed_ids;
  for (const ListEntry& entry : execute_ok(ListEntries{.lists_versions = true}).reply.entries)
    listed_ids.push_back(entry.version);
  EXPECT_EQ(listed_ids, (decltype(listed_ids){last.reserved_version, next_id, later.reserved_version, concurrent_id}));
}

TEST_F(BucketVersions, UploadIsDatedAfterAVersionThatIsDeletedBeforeItsCompletion) {
  put_version("key");
  scheduler_.advance_time(10s);
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 1, 1, 'a');
  const VersionId deleted_id = put_version("key");
  const std::uint64_t deleted_ms = execute_ok(GetObject{"key"}).reply.info.modified_unix_ms;
  scheduler_.advance_time(10s);
  ASSERT_TRUE(try_delete(deleted_id));
  const PartsReply parts = execute_ok(ListParts{"key", upload}).reply;
  const CompleteUpload completion{"key", upload, parts.revision, {parts.parts.at(0).segment}};
  EXPECT_EQ(execute_ok(completion).reply.modified_unix_ms / 1000, deleted_ms / 1000 + 1);
}

TEST_F(BucketVersions, PassReadsOnlyItsPrefixAndHasOneRunner) {
  for (int index = 0; index < 1200; ++index) put_version(fmt::format("kept/{}", index));
  put_rule({.prefix = "log/", .expiration_day_count = 1});
  EXPECT_EQ(run_pass(), 1);
  put_rule({.expiration_day_count = 1});
  EXPECT_EQ(execute_ok(ApplyLifecycle{2, get_unix_milliseconds()}).reply.delay_ms, 0U);
  EXPECT_EQ(run_pass(), 1);
  scheduler_.advance_time(1min);
  EXPECT_EQ(run_pass(), 2);
}

TEST_F(BucketVersions, AcceptedLossSuspendsGrantsAndInvalidatesCachedSettings) {
  const SettingsEpoch epoch = execute_ok(GetSettings{}).reply.epoch;
  const auto get_outcome_at = [&](SettingsEpoch stated) {
    return scheduler_.run_task(execute_operation(bucket_, GetBucket{}, {}, std::nullopt, nullptr, stated))->outcome;
  };
  EXPECT_EQ(get_outcome_at(epoch), Outcome::ok);
  EXPECT_EQ(get_outcome_at({}), Outcome::settings_differ);
  bucket_.edit_configuration().generation = bucket_.edit_configuration().reported_loss.accepted_generation = 2;
  EXPECT_EQ(get_outcome_at(epoch), Outcome::settings_differ);
  execute_ok(PutSetting{{"tagging"}});
  EXPECT_TRUE(execute_ok(GetSettings{}).reply.are_grants_suspended);
  execute_ok(PutSetting{{"policy"}, /*resumes_grants=*/true});
  EXPECT_FALSE(execute_ok(GetSettings{}).reply.are_grants_suspended);
}

TEST_F(BucketVersions, UploadIsDatedAfterADeleteMarkerThatPrecedesItsCompletion) {
  put_version("key");
  scheduler_.advance_time(5s);
  const BlobId upload = execute_ok(CreateUpload{"key"}).reply.blob;
  put_part(upload, 1, 100, 'a');
  scheduler_.advance_time(5s);
  execute_ok(DeleteObjects{{"key"}});
  const std::uint64_t marker_ms = execute_ok(GetObject{"key"}).reply.info.modified_unix_ms;
  scheduler_.advance_time(5s);
  EXPECT_EQ(execute_ok(CompleteUpload{"key", upload, 1, {{0, 100}}}).reply.modified_unix_ms / 1000,
            marker_ms / 1000 + 1);
}

TEST_F(BucketVersions, SearchFindsAComplianceLockThatAnEarlierReleaseHasStored) {
  for (int index = 0; index < 600; ++index) put_version(fmt::format("a{}", index / 2));
  for (int index = 0; index < 600; ++index) put_version(fmt::format("b{}", index));
  const std::uint64_t until_ms = get_true_time_ms() + 10 * kDayMs;
  put_retained_version(RetentionMode::compliance);
  put_version("key", ObjectLock{{RetentionMode::governance, until_ms + kDayMs}});
  const std::string state_key = make_key(Table::state);
  auto state = decode<StateRecord>(bucket_.list_rows(state_key, get_prefix_end(state_key)).at(0).value).value();
  EXPECT_EQ(std::exchange(state.features.value().compliance_until_ms, 0), until_ms);
  bucket_.apply_operation({.key = state_key, .data = encode(state)});
  const auto search_versions = [&] {
    for (FindComplianceLock command{get_true_time_ms(), ""};;) {
      const FindComplianceLock::Reply reply = execute_ok(command).reply;
      if (reply.until_unix_ms != 0 || reply.next_cursor.empty()) return reply.until_unix_ms;
      command.cursor = reply.next_cursor;
    }
  };
  EXPECT_EQ(search_versions(), until_ms);
  scheduler_.advance_time(10 * 24h);
  EXPECT_EQ(search_versions(), 0U);
}

}  // namespace
}  // namespace fhv::bucket
