#include "client/bucket_reclaimer.h"

namespace fhv::bucket {
namespace {

constexpr std::uint64_t kRetryDelayMs = 2000;

}  // namespace

// Reads first, since another gateway may have done the work.
Task<> Reclaimer::reclaim_space(const BucketRange& range) {
  const auto state = co_await execute_operation(*range.volume, GetBucket{});
  if (!state && is_retryable(state.error())) schedule_check(range, kRetryDelayMs);
  if (!state) co_return;
  if (state->reclaim_delay_ms != 0) co_return observe_result(range, *state);
  const auto result = co_await execute_operation(*range.volume, ReclaimSpace{});
  if (result) co_return observe_result(range, *result);
  schedule_check(range, kRetryDelayMs);
}

void Reclaimer::schedule_check(const BucketRange& range, std::optional<std::uint64_t> delay_ms) {
  Schedule& schedule = schedules_[range.get_id()];
  if (!delay_ms) {
    if (get_time() < schedule.next_idle_check) return;
    schedule.next_idle_check = get_time() + std::chrono::milliseconds(kLeaseMs);
  }
  const Instant deadline = get_time() + std::chrono::milliseconds(delay_ms.value_or(0));
  if (deadline >= schedule.deadline) return;
  schedule.deadline = deadline;
  schedule.changed.notify_all();
  if (!std::exchange(schedule.is_running, true)) scope_.spawn(run_checks(range, schedule));
}

Task<> Reclaimer::run_checks(BucketRange range, Schedule& schedule) {
  while (schedule.deadline != Instant::max()) {
    if (co_await schedule.changed.wait_until(schedule.deadline)) continue;
    schedule.deadline = Instant::max();
    co_await reclaim_space(range);
  }
  schedule.is_running = false;
}

void Reclaimer::discard_blob(BucketRange range, DiscardBlob command) {
  scope_.spawn(send_release(std::move(range), std::move(command)));
}

void Reclaimer::release_reader(BucketRange range, RenewBlob lease) {
  lease.is_release = true;
  scope_.spawn(send_release(std::move(range), std::move(lease)));
}

template <typename Operation>
Task<> Reclaimer::send_release(BucketRange range, Operation operation) {
  auto result = co_await execute_operation(*range.volume, operation);
  if (!result && co_await range.volume->wait_until_attached(10s)) {
    result = co_await execute_operation(*range.volume, operation);
  }
  if (result) observe_result(range, *result);
}

}  // namespace fhv::bucket
