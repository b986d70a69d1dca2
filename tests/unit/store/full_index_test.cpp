// Another program takes the last free block at each step of a checkpoint.

#include "crash_fixture.h"

namespace fhv {
namespace {

struct FailedStep {
  const char* name;
  Request::Kind kind;
  const char* file_name_part;
};

class FullIndexCrashTest : public CrashTest, public testing::WithParamInterface<FailedStep> {
 protected:
  bool is_failed_step(const Request& request) const {
    return history_.phase == History::Phase::modifying && request.kind == GetParam().kind &&
           request.name.contains(GetParam().file_name_part);
  }
};

// The first table fails too, so the first failure of the step is in a resumed flush.
TEST_P(FullIndexCrashTest, StoreKeepsRunningAndLosesNothing) {
  history_.modification_count = 400;
  bool has_failed_table = false;
  int step_count = 0;
  const int status = run_worker("ModifiesStore", [&](const Request& request) -> Response {
    if (request.name.ends_with(".sst") && history_.phase == History::Phase::modifying &&
        !std::exchange(has_failed_table, true)) {
      return {ENOSPC};
    }
    if (!is_failed_step(request)) return {};
    ++step_count;
    return {step_count % 3 != 0 && step_count < 9 ? ENOSPC : 0};
  });
  ASSERT_EQ(status, EXIT_SUCCESS) << read_worker_log();
  EXPECT_GE(step_count, 3);
  file_system_.lose_power(KeptState::nothing);
  expect_recovery();
}

TEST_F(CrashWorker, DISABLED_VotesAndCloses) {
  open_store();
  history_->phase = History::Phase::modifying;
  const Future<Done> checkpoint = store_->take_checkpoint();
  ASSERT_TRUE(wait_until([&] { return history_->commit_count >= 3; }));
  store_->put_metadata("vote", make_random_bytes(100));
  sync_store();
  EXPECT_FALSE(checkpoint.is_ready());
  store_.reset();
  std::_Exit(HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS);
}

TEST_P(FullIndexCrashTest, StoreVotesAndClosesWhileTheStepKeepsFailing) {
  const int status = run_worker("VotesAndCloses", [&](const Request& request) -> Response {
    if (!is_failed_step(request)) return {};
    ++history_.commit_count;
    return {ENOSPC};
  });
  EXPECT_EQ(status, EXIT_SUCCESS) << read_worker_log();
}

// Flushes and compactions then fail at different steps while both run.
TEST_F(CrashTest, StoreKeepsRunningWhileRandomRequestsOfTheIndexMeetAFullDisk) {
  history_.modification_count = 600;
  int failure_count = 0;
  const int status = run_worker("ModifiesStore", [&](const Request& request) -> Response {
    const std::string_view name = request.name;
    const bool is_index = name.ends_with(".sst") || name.ends_with(".dbtmp") || name.starts_with("MANIFEST");
    if (!is_index || history_.phase != History::Phase::modifying) return {};
    const bool should_fail = request.kind != Request::Kind::unlink && failure_count < 20 && random_() % 16 == 0;
    failure_count += should_fail ? 1 : 0;
    return {should_fail ? ENOSPC : 0, std::chrono::microseconds(random_() % 2000)};
  });
  ASSERT_EQ(status, EXIT_SUCCESS) << read_worker_log();
  EXPECT_GT(failure_count, 0);
  file_system_.lose_power();
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(Steps, FullIndexCrashTest,
                         testing::Values(FailedStep{"CreateManifest", Request::Kind::create, "MANIFEST"},
                                         FailedStep{"WriteManifest", Request::Kind::write, "MANIFEST"},
                                         FailedStep{"SyncManifest", Request::Kind::sync, "MANIFEST"},
                                         FailedStep{"CreateCurrent", Request::Kind::create, ".dbtmp"},
                                         FailedStep{"WriteCurrent", Request::Kind::write, ".dbtmp"},
                                         FailedStep{"SyncCurrent", Request::Kind::sync, ".dbtmp"},
                                         FailedStep{"RenameCurrent", Request::Kind::rename, "CURRENT"},
                                         FailedStep{"SyncDirectory", Request::Kind::sync, "index"}),
                         [](const auto& step) { return step.param.name; });

}  // namespace
}  // namespace fhv
