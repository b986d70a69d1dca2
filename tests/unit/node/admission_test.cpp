#include "node/admission.h"

#include <gtest/gtest.h>

#include "support/simulated_cluster.h"

namespace fhv {
namespace {

// A tenant sends a request every 10 ms.
class AdmissionTest : public testing::Test {
 protected:
  AdmissionTest() {
    node_->spawn(send_requests());
    run_for(10s);
  }
  ~AdmissionTest() override { node_->cancel_tasks(); }

  Task<> send_requests() {
    while (tenant_latency_) {
      admission_.record_tenant_latency(draw_jitter(*tenant_latency_));
      co_await sleep_for(10ms);
    }
  }

  Task<> run_operation(WorkClass work_class, Duration duration) {
    TaskScope operation;
    co_await admission_.admit_operation(work_class, operation);
    started_classes_.push_back(work_class);
    co_await sleep_for(duration);
  }

  void queue_operations(WorkClass work_class, int count, Duration duration = 50ms) {
    for (int index = 0; index < count; ++index) node_->spawn(run_operation(work_class, duration));
  }

  void run_for(Duration duration) { cluster_.simulator.run_for(duration); }
  std::ptrdiff_t count_started(WorkClass work_class) const { return std::ranges::count(started_classes_, work_class); }

  SimulatedCluster cluster_{{}};
  std::unique_ptr<SimulatedCaller> node_ = cluster_.create_caller("node");
  Admission admission_;
  std::optional<Duration> tenant_latency_ = 2ms;
  std::vector<WorkClass> started_classes_;
};

TEST_F(AdmissionTest, NodeWithoutTenantsRunsSixteenOperationsAtOnce) {
  tenant_latency_.reset();
  run_for(10s);
  queue_operations(WorkClass::drain, 100);
  run_for(1ms);
  EXPECT_EQ(count_started(WorkClass::drain), 16);
}

TEST_F(AdmissionTest, WindowOpensWhileLatencyIsUsual) {
  queue_operations(WorkClass::drain, 300);
  run_for(1500ms);
  EXPECT_EQ(count_started(WorkClass::drain), 300);
}

TEST_F(AdmissionTest, UrgentClassOvertakesEarlierOperations) {
  queue_operations(WorkClass::balance, 50);
  queue_operations(WorkClass::drain, 50);
  queue_operations(WorkClass::repair, 50);
  cluster_.simulator.run_until([&] { return count_started(WorkClass::repair) == 50; }, 1s);
  EXPECT_EQ(count_started(WorkClass::repair), 50);
  EXPECT_EQ(count_started(WorkClass::balance), 1);
}

TEST_F(AdmissionTest, RaisedLatencyLeavesEachClassItsMinimumRateUntilItFalls) {
  tenant_latency_ = 20ms;
  for (const WorkClass work_class : {WorkClass::repair, WorkClass::drain, WorkClass::role_return, WorkClass::balance})
    queue_operations(work_class, 100);
  run_for(10100ms);
  EXPECT_NEAR(count_started(WorkClass::repair), 21, 1);
  EXPECT_EQ(count_started(WorkClass::drain), 20);
  EXPECT_EQ(count_started(WorkClass::role_return), 10);
  EXPECT_EQ(count_started(WorkClass::balance), 5);
  tenant_latency_ = 2ms;
  run_for(3s);
  EXPECT_EQ(started_classes_.size(), 400);
}

TEST_F(AdmissionTest, OperationsThatNeverEndDoNotBlockTheWindow) {
  tenant_latency_.reset();
  run_for(10s);
  queue_operations(WorkClass::repair, 48, 1h);
  run_for(2100ms);
  EXPECT_EQ(count_started(WorkClass::repair), 48);
}

}  // namespace
}  // namespace fhv
