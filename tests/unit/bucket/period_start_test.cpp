// The start of an age or a retention, while the clock of the owner, the sender or the bucket's creator is wrong.

#include "bucket_fixture.h"
#include "volume/bucket/lifecycle_rules.h"

namespace fhv::bucket {
namespace {

constexpr std::chrono::days kClockError(40);
constexpr std::uint64_t kClockErrorMs = kClockError / 1ms;
constexpr std::uint32_t kDayCount = 30;

class PeriodStart : public BucketTest {
 protected:
  PeriodStart() {
    scheduler_.advance_time(std::chrono::days(100));
    bucket_.edit_configuration().properties.created_unix_ms = get_true_time_ms();
  }

  std::uint64_t get_true_time_ms() const { return get_time().time_since_epoch() / 1ms; }
  VersionId put_version(std::string key, std::uint64_t sender_unix_ms, std::optional<ObjectLock> lock = std::nullopt) {
    const PutObject command{.key = std::move(key), .attributes = {.lock = lock}, .start_unix_ms = sender_unix_ms};
    return execute_ok(command).reply.version.value_or(VersionId());
  }
  ObjectLock make_lock() const { return {{RetentionMode::compliance, get_true_time_ms() + kDayMs}}; }
  bool try_delete(VersionId id, std::uint64_t sender_unix_ms) {
    return !execute_ok(DeleteObjects{{"key"}, {}, {id}, {sender_unix_ms}}).reply.results.at(0).is_locked;
  }
  // Returns the number of expirations.
  std::uint32_t run_pass_after(std::uint32_t day_count) {
    scheduler_.advance_time(std::chrono::days(day_count));
    return execute_ok(ApplyLifecycle{1, get_true_time_ms()}).reply.expired_count;
  }
  void put_rule(LifecycleRule rule) {
    execute_ok(PutSetting{{std::string(kLifecycleSetting), encode(LifecycleRules{{std::move(rule)}})}});
  }
};

// The parameter is the lag of the sender's clock, which shares the owner's if both run on one machine.
class SlowOwner : public PeriodStart, public testing::WithParamInterface<std::uint64_t> {
 protected:
  SlowOwner() { put_version("first", get_true_time_ms()); }

  void expect_age_from_now(std::uint32_t day_count, const auto& start_age) {
    scheduler_.wall_clock_offset = -kClockError;
    start_age(get_true_time_ms() - GetParam());
    scheduler_.wall_clock_offset = 0s;
    EXPECT_EQ(run_pass_after(day_count), 0U);
    EXPECT_EQ(run_pass_after(1), 1U);
  }
};

TEST_P(SlowOwner, ShortensNoAgeOfAnObject) {
  put_rule({.prefix = "key", .expiration_day_count = kDayCount});
  expect_age_from_now(kDayCount, [&](std::uint64_t sender_ms) { put_version("key", sender_ms); });
}

TEST_P(SlowOwner, ShortensNoAgeOfAReplacedVersion) {
  execute_ok(SetVersioning{VersioningStatus::enabled});
  put_rule({.noncurrent_day_count = kDayCount});
  expect_age_from_now(kDayCount, [&](std::uint64_t sender_ms) { put_version("first", sender_ms); });
}

TEST_P(SlowOwner, ShortensNoAgeOfAVersionBelowADeleteMarker) {
  execute_ok(SetVersioning{VersioningStatus::enabled});
  put_rule({.noncurrent_day_count = kDayCount});
  expect_age_from_now(kDayCount,
                      [&](std::uint64_t sender_ms) { execute_ok(DeleteObjects{{"first"}, {}, {}, {sender_ms}}); });
}

TEST_P(SlowOwner, ShortensNoAgeOfAnUpload) {
  constexpr std::uint32_t kUploadDayCount = 3;  // Below the idle time at which any upload expires.
  put_rule({.upload_day_count = kUploadDayCount});
  expect_age_from_now(kUploadDayCount,
                      [&](std::uint64_t sender_ms) { execute_ok(CreateUpload{"key", {}, sender_ms}); });
}

INSTANTIATE_TEST_SUITE_P(, SlowOwner, testing::Values(0, kClockErrorMs));

TEST_F(PeriodStart, SlowFirstOwnerExtendsNoRetention) {
  scheduler_.wall_clock_offset = -kClockError;
  execute_ok(SetVersioning{VersioningStatus::enabled, LockRules{}});
  scheduler_.wall_clock_offset = 0s;
  const VersionId id = put_version("key", get_true_time_ms(), make_lock());
  scheduler_.advance_time(23h);
  EXPECT_FALSE(try_delete(id, get_true_time_ms()));
  scheduler_.advance_time(2h);
  EXPECT_TRUE(try_delete(id, get_true_time_ms()));
}

TEST_F(PeriodStart, FastOwnerPostponesNoExpiration) {
  execute_ok(SetVersioning{VersioningStatus::enabled});
  put_rule({.expiration_day_count = 3, .noncurrent_day_count = 3, .upload_day_count = 3});
  scheduler_.wall_clock_offset = kClockError;
  put_version("key", get_true_time_ms());
  put_version("key", get_true_time_ms());
  execute_ok(CreateUpload{.key = "key", .sender_unix_ms = get_true_time_ms()});
  scheduler_.wall_clock_offset = 0s;
  EXPECT_EQ(run_pass_after(3), 0U);
  EXPECT_EQ(run_pass_after(1), 3U);
}

TEST_F(PeriodStart, FastCreatorPostponesNoExpiration) {
  bucket_.edit_configuration().properties.created_unix_ms += kClockErrorMs;
  put_rule({.expiration_day_count = kDayCount});
  put_version("key", get_true_time_ms());
  EXPECT_EQ(run_pass_after(kDayCount), 0U);
  EXPECT_EQ(run_pass_after(1), 1U);
}

TEST_F(PeriodStart, OwnerThatWasAlwaysFastEndsNoRetention) {
  scheduler_.wall_clock_offset = kClockError;
  execute_ok(SetVersioning{VersioningStatus::enabled, LockRules{}});
  put_version("unlocked", get_true_time_ms());
  const VersionId id = put_version("key", get_true_time_ms(), make_lock());
  EXPECT_FALSE(try_delete(id, get_true_time_ms() + kClockErrorMs));
}

TEST_F(PeriodStart, WrongSenderChangesNeitherADefaultRetentionNorTheClock) {
  execute_ok(SetVersioning{VersioningStatus::enabled, LockRules{RetentionMode::compliance, kDayCount}});
  for (const std::int64_t sign : {-1, 1, -1}) {
    put_version("key", get_true_time_ms() + sign * kClockErrorMs);
    EXPECT_EQ(execute_ok(GetObject{"key"}).reply.info.attributes.lock.value().retention.until_unix_ms,
              get_true_time_ms() + kDayCount * kDayMs);
    EXPECT_EQ(execute_ok(GetBucket{}).reply.agreed_unix_ms, get_true_time_ms());
    scheduler_.advance_time(kClockError);
  }
}

}  // namespace
}  // namespace fhv::bucket
