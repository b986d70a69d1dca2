#include "store/disk_scheduler.h"

#include <gtest/gtest.h>

#include "store/frame.h"
#include "support/manual_scheduler.h"

namespace fhv::store {
namespace {

constexpr std::uint64_t kJobBytes = kMiB;
constexpr Duration kTenantServiceTime = 50us;

// A disk that serves requests in the order of arrival, and then adds a fixed latency.
class DiskSchedulerTest : public testing::Test {
 protected:
  Task<> run_request(Duration service_time) {
    free_time_ = std::max(free_time_, get_time()) + service_time;
    co_await sleep_until(free_time_ + fixed_latency_);
  }

  Task<> run_jobs(IoClass io_class) {
    for (;;) {
      const DiskScheduler::Permit permit = co_await scheduler_.request_permit(io_class);
      std::vector<std::uint64_t> sizes;
      split_range({0, kJobBytes}, permit.get_limits().read_bytes,
                  [&](StreamRange part) { sizes.push_back(part.length); });
      for (const std::uint64_t size : sizes) co_await run_request(job_time_ * size / kJobBytes);
      ++job_counts_[io_class];
    }
  }

  void start_jobs(IoClass io_class) {
    for (int count = 0; count < 32; ++count) scope_.spawn(run_jobs(io_class));
  }

  Task<> run_tenant() {
    for (;; co_await sleep_for(1ms)) {
      const Instant start_time = get_time();
      scheduler_.record_tenant_activity();
      co_await run_request(kTenantServiceTime);
      scheduler_.record_tenant_latency(DiskScheduler::RequestKind::read, start_time);
      latencies_.push_back(get_time() - start_time);
    }
  }

  // Measures one second, after one in which the window settles.
  void run_measurement() {
    clock_.advance_time(1s);
    latencies_.clear();
    job_counts_.clear();
    clock_.advance_time(1s);
    std::ranges::sort(latencies_);
  }

  ManualScheduler clock_;
  DiskScheduler scheduler_;
  Duration job_time_ = 1ms;
  Duration fixed_latency_ = 100us;
  Instant free_time_;
  std::map<IoClass, int> job_counts_;
  std::vector<Duration> latencies_;
  TaskScope scope_;
};

TEST_F(DiskSchedulerTest, FavorsHigherClassesAndStarvesNone) {
  for (const IoClass io_class : {IoClass::scrub, IoClass::collection, IoClass::drain, IoClass::repair}) {
    start_jobs(io_class);
  }
  run_measurement();
  EXPECT_GT(job_counts_[IoClass::repair], 7 * job_counts_[IoClass::drain]);
  EXPECT_GT(job_counts_[IoClass::drain], 1.5 * job_counts_[IoClass::collection]);
  EXPECT_GT(job_counts_[IoClass::collection], 1.5 * job_counts_[IoClass::scrub]);
  EXPECT_GT(job_counts_[IoClass::scrub], 10);
  EXPECT_TRUE(scheduler_.request_permit(IoClass::tenant).is_ready());
}

TEST_F(DiskSchedulerTest, KeepsTheDiskBusyAndItsQueueShortBesideATenant) {
  start_jobs(IoClass::drain);
  scope_.spawn(run_tenant());
  run_measurement();
  EXPECT_GT(job_counts_[IoClass::drain], 900);
  // Eight jobs would add 8 ms.
  EXPECT_LT(latencies_[latencies_.size() * 98 / 100], kTenantServiceTime + fixed_latency_ + 1100us);
}

TEST_F(DiskSchedulerTest, DoesNotBlameJobsForTheLatencyOfTheDisk) {
  fixed_latency_ = 4ms;
  job_time_ = 100us;
  scope_.spawn(run_tenant());
  run_measurement();
  start_jobs(IoClass::drain);
  run_measurement();
  // Each job takes 4.1 ms, so the minimum window would allow 120.
  EXPECT_GT(job_counts_[IoClass::drain], 1500);
}

TEST_F(DiskSchedulerTest, KeepsAllJobsRunningInMemoryWhenTenantsAreLate) {
  scheduler_ = DiskScheduler(/*is_in_memory=*/true);
  fixed_latency_ = 4ms;
  job_time_ = 100us;
  start_jobs(IoClass::drain);
  scope_.spawn(run_tenant());
  run_measurement();
  EXPECT_GT(job_counts_[IoClass::drain], 1500);
}

TEST_F(DiskSchedulerTest, ReleasesThePermitOfACancelledRequest) {
  start_jobs(IoClass::drain);
  scope_.cancel();
  start_jobs(IoClass::scrub);
  run_measurement();
  EXPECT_GT(job_counts_[IoClass::scrub], 990);
}

}  // namespace
}  // namespace fhv::store
