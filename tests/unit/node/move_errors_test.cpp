#include "node/moves/move_errors.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

const Instant kStart = Instant{} + 1h;
const Error kFullError{.code = ErrorCode::no_space, .message = "full"};

CopyState make_incomplete_copy(std::uint64_t through) { return {.gaps = {{.through = Sequence{through}}}}; }

TEST(MoveErrors, CountsAttemptsThatFailAtOneCursorAsIdleTime) {
  MoveErrors errors;
  const CopyState copy = make_incomplete_copy(9);
  errors.record_transfer_failure(kFullError, {.last_progress = kStart}, copy, kStart + 1s);
  const TransferJob job{.last_progress = kStart + 4s};
  errors.record_transfer_failure({.code = ErrorCode::wrong_state, .message = "retry delay"}, job, copy, kStart + 5s);
  EXPECT_EQ(errors.get_message(), "full");
  EXPECT_EQ(errors.get_idle_time(job, copy, kStart + 6s), 6s);
  EXPECT_EQ(errors.get_idle_time(job, make_incomplete_copy(12), kStart + 6s), 2s);
}

TEST(MoveErrors, ExpiresAnErrorOnlyAfterTheEndOfItsFault) {
  struct TestCase {
    const char* name;
    TransferJob job;
    Duration age = 10s;
    bool has_cursor_advanced = false;
    bool has_node_progressed = false;
    bool expects_expiry = false;
  };
  const TransferJob running_job{.is_running = true, .last_progress = kStart + 1s};
  const TestCase test_cases[] = {
      {.name = "recent", .job = {.is_paused = true}, .age = 9s},
      {.name = "paused", .job = {.is_paused = true}, .expects_expiry = true},
      {.name = "running at the same cursor", .job = running_job, .has_node_progressed = true},
      {.name = "running beyond it", .job = running_job, .has_cursor_advanced = true, .expects_expiry = true},
      {.name = "queued on a stalled node"},
      {.name = "queued on a working node", .has_node_progressed = true, .expects_expiry = true},
  };
  for (const TestCase& test_case : test_cases) {
    MoveErrors errors;
    errors.record_transfer_failure(kFullError, {}, make_incomplete_copy(9), kStart);
    errors.expire_error(test_case.job, make_incomplete_copy(test_case.has_cursor_advanced ? 12 : 9),
                        kStart + test_case.age, [&](Instant) { return test_case.has_node_progressed; });
    EXPECT_EQ(errors.get_message().empty(), test_case.expects_expiry) << test_case.name;
  }
}

TEST(MoveErrors, ReportsAFailedSubscriptionFirstAndTimesTheDisconnectionFromItsStart) {
  MoveErrors errors;
  errors.record_error(kFullError, kStart);
  errors.set_subscription_error("timeout");
  errors.record_connection_state(/*is_connected=*/false, kStart);
  errors.record_connection_state(/*is_connected=*/false, kStart + 2s);
  EXPECT_EQ(errors.get_message(), "timeout");
  EXPECT_EQ(errors.get_disconnected_time(kStart + 3s), 3s);
  errors.set_subscription_error("");
  errors.record_connection_state(/*is_connected=*/true, kStart + 4s);
  EXPECT_EQ(errors.get_message(), "full");
  EXPECT_EQ(errors.get_disconnected_time(kStart + 5s), 0s);
}

}  // namespace
}  // namespace fhv
