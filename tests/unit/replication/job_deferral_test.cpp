#include "replication/transfer/job_deferral.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace fhv
