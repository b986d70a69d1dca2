#include "replication/transfer/job_deferral.h"

#include <gtest/gtest.h>

#include <deque>

#include "replication/transfer/engine.h"

namespace fhv {
namespace {

class JobDeferralTest : public testing::Test {
 protected:
  static constexpr Instant kNow{1h};

  static TransferJob make_job(std::uint64_t byte_count, double write_rate) {
    return {.total_bytes = byte_count, .write_rate = write_rate, .remaining_bytes = byte_count, .last_progress = kNow};
  }
  bool is_deferred(const TransferJob& job, std::uint64_t transfer_rate = 1000) {
    return should_defer_job(job, {&busiest_, &idle_, &busy_}, transfer_rate, kNow);
  }

  TransferJob idle_ = make_job(10'000, 0), busy_ = make_job(2000, 100), busiest_ = make_job(1000, 100);
};

TEST_F(JobDeferralTest, JobsStartInTheOrderOfTheirWritesPerByte) {
  EXPECT_FALSE(is_deferred(idle_));
  EXPECT_TRUE(is_deferred(busy_));
  idle_.remaining_bytes = 3000;
  EXPECT_FALSE(is_deferred(busy_));
  EXPECT_TRUE(is_deferred(busiest_));
  idle_.remaining_bytes = busy_.remaining_bytes = 500;
  EXPECT_FALSE(is_deferred(busiest_));
}

TEST_F(JobDeferralTest, NoJobIsDeferredOnALinkThatTheWritesHardlyUse) { EXPECT_FALSE(is_deferred(busiest_, 10'000)); }

TEST_F(JobDeferralTest, RepairsAndCatchUpsAreNotDeferred) {
  busy_.transfer_class = TransferClass::repair;
  busiest_.is_catching_up = true;
  EXPECT_FALSE(is_deferred(busy_));
  EXPECT_FALSE(is_deferred(busiest_));
}

TEST_F(JobDeferralTest, NoJobWaitsForAPausedLimitedOrStalledOne) {
  const TransferJob working = idle_;
  idle_.is_paused = true;
  EXPECT_FALSE(is_deferred(busy_));
  (idle_ = working).rate_limit = 1;
  EXPECT_FALSE(is_deferred(busy_));
  (idle_ = working).is_running = true;
  EXPECT_TRUE(is_deferred(busy_));
  idle_.last_progress = kNow - 1min;
  EXPECT_FALSE(is_deferred(busy_));
}

TEST(JobOrder, BackfillWaitsForBackfillsButNotForEarlierReturns) {
  std::vector<TransferJob> earlier_jobs(100, {.transfer_class = TransferClass::repair, .total_bytes = kMiB});
  std::list<TransferJob*> jobs;
  for (TransferJob& job : earlier_jobs) jobs.push_back(&job);
  TransferJob backfill{.transfer_class = TransferClass::backfill, .total_bytes = kMiB};
  jobs.push_back(&backfill);
  EXPECT_TRUE(may_run_job(backfill, jobs));
  EXPECT_FALSE(may_run_job(earlier_jobs.back(), jobs));
  for (TransferJob& job : earlier_jobs) job.transfer_class = TransferClass::backfill;
  EXPECT_FALSE(may_run_job(backfill, jobs));
}

TEST(JobOrder, ClassesStartInTheOrderOfTheirUrgency) {
  using enum TransferClass;
  for (const TransferClass earlier_class : {balance, drain, repair, backfill, merge}) {
    std::vector<TransferJob> earlier_jobs(100, {.transfer_class = earlier_class, .total_bytes = kMiB});
    std::list<TransferJob*> jobs;
    for (TransferJob& job : earlier_jobs) jobs.push_back(&job);
    TransferJob job{.total_bytes = kMiB};
    jobs.push_back(&job);
    for (const TransferClass later_class : {balance, drain, repair, backfill, merge}) {
      job.transfer_class = later_class;
      EXPECT_EQ(may_run_job(job, jobs), later_class > earlier_class);
    }
  }
}

class JobHoldTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kRate = 1000;

  JobHoldTest() {
    for (const char* source_name : {"a", "b", "c"}) add_move(source_name, 10 * kRate).is_running = true;
    add_move("d", 2 * kRate);
  }
  TransferJob& add_move(const std::string& source_name, std::uint64_t byte_count) {
    return jobs_.emplace_back(TransferJob{.sources = {{.member = {.name = source_name}}},
                                          .total_bytes = byte_count,
                                          .is_redirectable = true,
                                          .remaining_bytes = byte_count});
  }
  bool is_last_held(std::uint64_t rate = kRate, Instant now = {}) {
    std::list<TransferJob*> jobs;
    for (TransferJob& job : jobs_) jobs.push_back(&job);
    return should_hold_job(jobs_.back(), jobs, rate, now);
  }

  std::deque<TransferJob> jobs_;
};

TEST_F(JobHoldTest, MoveIsHeldOnlyWhileRunningOnesHaveBytesForSeconds) {
  EXPECT_TRUE(is_last_held());
  for (TransferJob& job : jobs_) job.remaining_bytes = job.is_running ? kRate / 2 : job.total_bytes;
  add_move("e", 20 * kRate);
  add_move("f", kRate);
  EXPECT_FALSE(is_last_held());
}

TEST_F(JobHoldTest, NoMoveIsHeldBehindFewSourcesOrAStalledOrLimitedOne) {
  jobs_[0].sources[0].member.name = "b";
  EXPECT_FALSE(is_last_held());
  jobs_[0].sources[0].member.name = "a";
  jobs_[0].rate_limit = 1;
  EXPECT_FALSE(is_last_held());
  jobs_[0].rate_limit = 0;
  const Instant later = Instant() + 5s;
  jobs_[1].last_progress = jobs_[2].last_progress = later;
  EXPECT_FALSE(is_last_held(kRate, later));
  jobs_[0].run_time = later;
  EXPECT_TRUE(is_last_held(kRate, later));
}

TEST_F(JobHoldTest, ShortLargeAndUnredirectableJobsAreNotHeld) {
  add_move("e", kRate / 10);
  EXPECT_FALSE(is_last_held());
  jobs_.back().total_bytes = jobs_.back().remaining_bytes = 20 * kRate;
  EXPECT_FALSE(is_last_held());
  add_move("f", 2 * kRate).is_redirectable = false;
  EXPECT_FALSE(is_last_held());
}

}  // namespace
}  // namespace fhv
